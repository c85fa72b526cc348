//! A work item's *chain*: an image of its process, and a delta of that with each batch of its outputs.
//!
//! While every output has come with an output snapshot, a new worker goes on from the last one, and nothing that was
//! shown runs again. The work item's history is kept beside the chain. It is replayed if an output has had to leave
//! without a snapshot, if no machine can restore the chain, or if that holds a step which is bound to crash.
//!
//! A snapshot may hold less than a replay would bring back, such as a connection. The chain is then *in reserve*: the
//! work item is replayed, and goes on from the snapshot after all if that replay differs.

use serde::{Deserialize, Serialize};
use upwell_protocol::{Conditions, Kind, ObjectId, TaskId, Value};

use super::delivery::Delivery;
use super::record::{By, Record};
use super::submissions::admit_copied;
use super::work_item::WorkItem;
use super::{Effect, Tables, waypoints};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chain {
    pub base: Value,
    pub deltas: Vec<Value>,
    /// What the process had refs to at the last output snapshot, and perhaps more.
    holds: Vec<ObjectId>,
    pub begun: Vec<Begun>,
    standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Standing {
    /// An output has left since the last output snapshot.
    Behind,
    Current,
    InReserve,
}

/// A step that an output snapshot has found running.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Begun {
    pub index: u64,
    /// How many it had made, by which a later death is judged to have come further on.
    pub outputs: u64,
}

/// As [`upwell_protocol::session::OutputSnapshot`]. The outputs that it covers come just before it, in the same entry
/// of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    pub state: Value,
    pub is_base: bool,
    pub holds: Vec<ObjectId>,
    pub has_all_holds: bool,
    pub begun: Vec<Begun>,
    pub is_reserve: bool,
}

impl Chain {
    pub(super) fn holds(&self) -> impl Iterator<Item = ObjectId> {
        self.deltas.iter().chain([&self.base]).flat_map(Value::holds).chain(self.holds.iter().copied())
    }

    /// The actor is to go on as if it had not been called, and no single call can be taken out of a process.
    pub(super) fn handle_skip(&mut self, index: u64) {
        if self.has_begun(index) {
            self.standing = Standing::Behind;
        }
    }

    /// The same, unless a replay shows that the actor cannot do without it.
    pub(super) fn handle_trial(&mut self, index: u64) {
        if self.has_begun(index) && self.standing == Standing::Current {
            self.standing = Standing::InReserve;
        }
    }

    pub(super) fn has_begun(&self, index: u64) -> bool {
        self.begun.iter().any(|begun| begun.index == index)
    }
}

impl WorkItem {
    pub(super) fn any_chain(&self) -> Option<&Chain> {
        self.extension.as_ref()?.chain.as_deref()
    }

    /// Whether a delta could be added.
    pub fn has_chain(&self) -> bool {
        self.any_chain().is_some()
    }

    fn chain_mut(&mut self) -> Option<&mut Chain> {
        self.extension.as_mut()?.chain.as_deref_mut()
    }

    /// The one that a new worker would go on from.
    pub fn current_chain(&self) -> Option<&Chain> {
        self.usable_chain(Standing::Current)
    }

    pub fn has_reserve(&self) -> bool {
        self.usable_chain(Standing::InReserve).is_some()
    }

    /// Whether no output has left since its last output snapshot.
    pub fn is_covered(&self) -> bool {
        self.current_chain().is_some() || self.has_reserve()
    }

    /// Whether it has an output snapshot in reserve with an open step that has changed the outside, and that is not
    /// among these.
    pub fn is_reserve_ahead_of(&self, begun: &[Begun]) -> bool {
        let has_changes = |index| self.is_open(index) && self.step(index).is_some_and(|it| it.has_provisional_inputs());
        let mut reserved = self.usable_chain(Standing::InReserve).into_iter().flat_map(|chain| &chain.begun);
        !self.has_call_on_trial()
            && reserved.any(|it| has_changes(it.index) && begun.iter().all(|b| b.index != it.index))
    }

    /// A savepoint takes away its step's arguments and the front of its history. So a chain that has yet to begin that
    /// step never could, and the worker goes on from the savepoint.
    fn usable_chain(&self, standing: Standing) -> Option<&Chain> {
        let mut saved =
            self.extension.iter().flat_map(|extension| extension.savepoints.keys()).filter(|it| self.is_open(**it));
        self.any_chain().filter(|chain| chain.standing == standing && saved.all(|index| chain.has_begun(*index)))
    }
}

pub(super) fn extend(tables: &mut Tables, id: TaskId, link: Link) {
    let Link { state, is_base, holds, has_all_holds, begun, is_reserve } = link;
    waypoints::handle_link(tables.work_items.named(id), is_base);
    let may_go_back = tables.work_items.named(id).has_gone_to_waypoint();
    let standing = if is_reserve && !may_go_back { Standing::InReserve } else { Standing::Current };
    let mut freed = Vec::from_iter(admit_copied(tables, &state));
    tables.objects.hold_all(state.holds().chain(holds.iter().copied()));
    let slot = &mut tables.work_items.named(id).extension.get_or_insert_default().chain;
    if is_base {
        let chain = Chain { base: state, deltas: Vec::new(), holds, begun, standing };
        freed.extend(slot.replace(chain.into()).iter().flat_map(|earlier| earlier.holds()));
    } else {
        let chain = slot.as_mut().expect("a delta follows a base");
        if has_all_holds && !may_go_back {
            freed.append(&mut chain.holds);
        }
        chain.deltas.push(state);
        chain.holds.extend(holds);
        (chain.begun, chain.standing) = (begun, standing);
    }
    tables.objects.release_gradually(freed, tables.release_ration());
}

/// The chain stays for its worker to add to, but keeps nothing else alive meanwhile.
pub(super) fn uncover(tables: &mut Tables, id: TaskId) {
    if let Some(chain) = tables.work_items.named(id).chain_mut() {
        chain.standing = Standing::Behind;
        let freed = std::mem::take(&mut chain.holds);
        tables.objects.release_gradually(freed, tables.release_ration());
    }
}

/// A worker that replays a work item knows nothing of its reserve, so it does not say when it has got further than
/// that.
pub(super) fn outdate_reserve(tables: &mut Tables, record: &Record) {
    if let Record::Submit { by: By::Step { step, .. }, .. } | Record::Finish { step, .. } | Record::Yield { step, .. } =
        record
        && let Some(chain) = tables.work_items.get_mut(&step.work_item).and_then(WorkItem::chain_mut)
        && chain.standing == Standing::InReserve
    {
        chain.standing = Standing::Behind;
    }
}

pub(super) fn turn_to_reserve(tables: &mut Tables, id: TaskId) {
    let work_item = tables.work_items.named(id);
    work_item.chain_mut().expect("it has one").standing = Standing::Current;
    if work_item.is_reserve_doomed() {
        waypoints::go_back(tables, id);
    }
}

pub(super) fn put_in_reserve(tables: &mut Tables, id: TaskId) {
    tables.work_items.named(id).chain_mut().expect("it has one").standing = Standing::InReserve;
}

/// It ends after so many `deltas`, the last of which had found these steps `begun`.
pub(super) fn shorten(tables: &mut Tables, id: TaskId, deltas: usize, begun: Vec<Begun>) {
    let chain = tables.work_items.named(id).chain_mut().expect("it has one");
    chain.begun = begun;
    let later = chain.deltas.split_off(deltas);
    tables.objects.release_gradually(later.iter().flat_map(Value::holds), tables.release_ration());
}

pub(super) fn discard(tables: &mut Tables, id: TaskId) {
    tables.work_items.named(id).forget_waypoints();
    if let Some(chain) = tables.work_items.named(id).extension.as_mut().and_then(|extension| extension.chain.take()) {
        tables.objects.release_gradually(chain.holds(), tables.release_ration());
    }
}

/// The chain cannot be restored. So the work item is replayed, and any node may try it again.
pub(super) fn fall_back(d: &mut Delivery, id: TaskId) {
    discard(d.tables, id);
    let work_item = d.tables.work_items.named(id);
    if let Kind::Task(demand) | Kind::Actor(demand, _) = &mut work_item.spec_mut().kind {
        demand.constraints = Conditions { unfit: Vec::new(), ..Conditions::clone(&demand.constraints) }.into();
    }
    work_item.crashes = 0;
    d.effects.push(Effect::Stopped(id));
}
