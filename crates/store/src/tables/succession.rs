//! How names outlive the registry. When it is lost another shard inherits its place, and starts from what owners know.
//!
//! An owner hears of each name that its actors win, and each name is given back through the owner. So what it has
//! won and not given back is never another living actor's, and never a name whose actor's killer has been answered.
//! The successor answers nothing until every shard has sent it that roll, or is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, Name, ShardId, TaskId, Value};

use super::delivery::Delivery;
use super::record::ShardMessage;
use super::{Tables, job_identities, names};

pub(super) type Roll = BTreeMap<ActorId, Name>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Succession {
    /// The names of this shard's own actors, wherever those are.
    won: Roll,
    /// Whether this shard knows of any successor. It then asks no shard but the registry, and answers none in its
    /// place.
    has_happened: bool,
    /// These three are the successor's. Rolls and questions may come before it has itself heard of the loss.
    unheard: BTreeSet<ShardId>,
    rolls: BTreeMap<ShardId, Roll>,
    questions: Vec<ShardMessage>,
}

impl Succession {
    pub fn has_happened(&self) -> bool {
        self.has_happened
    }

    pub fn named_actors(&self) -> impl Iterator<Item = ActorId> {
        self.won.keys().copied()
    }

    pub fn defer(&mut self, question: ShardMessage) {
        self.questions.push(question);
    }
}

/// Whether this shard is the registry, and knows every name.
pub(super) fn may_answer(tables: &Tables) -> bool {
    tables.registry == tables.shard && tables.succession.unheard.is_empty()
}

/// The actor is still here, since it waits for this news. If it was killed meanwhile, its name is on the way back.
pub(super) fn note_win(tables: &mut Tables, actor: ActorId) {
    let living = tables.work_items.actor(actor).filter(|state| state.death.is_none());
    tables.succession.won.extend(living.and_then(|state| Some((actor, state.options().name.clone()?))));
}

pub(super) fn give_back(d: &mut Delivery, actor: ActorId, key: String, killer: Option<TaskId>) {
    let won = d.tables.succession.won.remove(&actor);
    if !job_identities::keeps_name(d.tables, actor, won) {
        d.send(d.tables.registry, ShardMessage::Unname { actor, key, killer });
    } else if let Some(killer) = killer {
        d.answer(killer, Value::done());
    }
}

/// Of an actor that is lost, or whose job has ended, if this shard owns it.
pub(super) fn free_name(d: &mut Delivery, actor: ActorId) {
    if let Some(Name { key, .. }) = d.tables.succession.won.get(&actor) {
        give_back(d, actor, key.clone(), None);
    }
}

pub(super) fn mourn_shard(d: &mut Delivery, lost: ShardId) {
    d.tables.succession.unheard.remove(&lost);
    open_if_all_heard(d);
}

pub(super) fn appoint(d: &mut Delivery, successor: ShardId, owners: Vec<ShardId>) {
    let Tables { registry, names, succession, shard_outbox, .. } = &mut *d.tables;
    (*registry, names.route, succession.has_happened) = (successor, Vec::new(), true);
    let is_unheard = |owner: &ShardId| !succession.rolls.contains_key(owner) && !shard_outbox.is_closed(*owner);
    succession.unheard = owners.into_iter().filter(is_unheard).collect();
    let roll = d.tables.succession.won.clone().into_iter().chain(d.tables.job_identities.kept_names()).collect();
    d.send(successor, ShardMessage::Roll(roll));
}

pub(super) fn take_roll(d: &mut Delivery, from: ShardId, roll: Roll) {
    d.tables.succession.unheard.remove(&from);
    d.tables.succession.rolls.insert(from, roll);
    open_if_all_heard(d);
}

fn open_if_all_heard(d: &mut Delivery) {
    if may_answer(d.tables) {
        for (actor, name) in mem::take(&mut d.tables.succession.rolls).into_values().flatten() {
            names::enter(d.tables, actor, name);
        }
        for question in mem::take(&mut d.tables.succession.questions) {
            d.send(d.tables.shard, question);
        }
    }
}
