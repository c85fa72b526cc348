//! What follows when another shard is gone for good: all that depends on it fails, and nothing waits for ever.
//!
//! The lost shard may have acted on any shard message before it went, so work that is given up on may still be running,
//! and its results may still come. Whatever this shard held for the lost one stays held: the lost one may have lent it
//! on, and those who borrow it anew from its owner must find it there.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, Cancel, Failure, Map, ObjectId, ShardId, TaskId, codec};

use super::delivery::Delivery;
use super::groups::Note;
use super::objects::Marks;
use super::record::{ActorMessage, Envelope, ShardMessage};
use super::work_item::WorkItem;
use super::{Tables, actor_messages, cancel, groups, names, streams, succession};

const ENDS_OWNERLESS_TASKS_SINCE: u32 = 38;

/// Where the results of this shard's submissions must come from. Calls are not here, since their call queues tell.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Expectations {
    /// Tasks that have left, and questions to the registry.
    abroad: Map<TaskId, Leg>,
    kills: BTreeMap<TaskId, ActorId>,
    /// These have failed as lost, but their results may yet come.
    given_up: BTreeSet<TaskId>,
    /// Tasks that are to be cancelled wherever they go.
    pub cancels: BTreeMap<TaskId, Cancel>,
}

/// A submission's latest known move. Either end may have the only copy of it, since the shard message may not have
/// arrived.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Leg {
    pub from: ShardId,
    pub to: ShardId,
    pub hops: u32,
}

impl Expectations {
    pub fn expect(&mut self, task: TaskId, leg: Leg) {
        self.abroad.insert(task, leg);
    }

    pub fn leg(&self, task: TaskId) -> Option<Leg> {
        self.abroad.get(&task).copied()
    }

    /// In no particular order.
    pub fn abroad(&self) -> impl Iterator<Item = TaskId> {
        self.abroad.keys().copied()
    }

    pub fn victim_of(&self, kill: TaskId) -> Option<ActorId> {
        self.kills.get(&kill).copied()
    }

    pub fn expect_kill(&mut self, task: TaskId, actor: ActorId) {
        self.kills.insert(task, actor);
    }
}

fn sorted(ids: impl Iterator<Item = TaskId>) -> BTreeSet<TaskId> {
    ids.collect()
}

/// Notes that a submission's results are here. Returns false if they come too late.
pub(super) fn accept_results(tables: &mut Tables, task: TaskId) -> bool {
    let Expectations { abroad, kills, given_up, cancels } = &mut tables.expectations;
    cancels.remove(&task);
    abroad.remove(&task);
    kills.remove(&task);
    !given_up.remove(&task)
}

pub(super) fn record(d: &mut Delivery, lost: ShardId) {
    let unacknowledged = d.tables.shard_outbox.close(lost);
    d.tables.ref_batch.abandon(lost, &mut d.tables.objects);
    d.tables.objects.lent_by(lost).into_iter().for_each(|id| replace_lender(d, id));
    // What is still held has just been borrowed anew, and that is the answer to wait for.
    d.tables.objects.debts.relayed_by(lost).into_iter().for_each(|id| d.end_borrow(id, lost));
    for envelope in unacknowledged {
        bounce(d, codec::decode::<Envelope>(&envelope).expect("this shard wrote the letter").shard_message);
    }
    sorted(d.tables.work_items.open().map(|(id, _)| *id))
        .into_iter()
        .for_each(|work_item| bury_if_cut_off(d, work_item));
    streams::handle_loss(d);

    let Tables { expectations: Expectations { abroad, kills, .. }, registry, .. } = &*d.tables;
    let stranded = abroad.iter().filter(|(_, leg)| leg.from == lost || leg.to == lost).map(|(task, _)| *task);
    // The registry answers the kill of a named actor.
    let unanswerable = kills.keys().copied().filter(|_| lost == *registry);
    sorted(stranded.chain(unanswerable)).into_iter().for_each(|task| give_up(d, task));

    names::mourn_shard(d, lost);
    succession::mourn_shard(d, lost);
    let named = d.tables.succession.named_actors();
    let actors: BTreeSet<_> = unanswered(d.tables).map(|(_, actor)| actor).chain(named).collect();
    actors
        .into_iter()
        .for_each(|actor| actor_messages::send(d, actor, ActorMessage::Probe { asker: d.tables.shard, lost }));
}

/// The calls and kills that wait for an actor's answer, in no particular order.
fn unanswered(tables: &Tables) -> impl Iterator<Item = (TaskId, ActorId)> {
    tables.call_queues.sent().chain(tables.expectations.kills.iter().map(|(task, actor)| (*task, *actor)))
}

fn replace_lender(d: &mut Delivery, id: ObjectId) {
    let Tables { objects, shard_outbox, .. } = &mut *d.tables;
    if !objects.source(id).is_some_and(|lender| shard_outbox.is_closed(lender)) {
        // It has been seen to already.
        return;
    }
    if shard_outbox.is_closed(id.owner()) {
        objects.seal(id, Failure::Lost.into(), Marks::at(d.lsn));
    } else {
        objects.borrow_anew(id);
    }
}

/// Tells whoever is waiting for an answer to a shard message to a lost shard that none will come.
pub(super) fn bounce(d: &mut Delivery, shard_message: ShardMessage) {
    let fail = |d: &mut Delivery, task: TaskId| d.send(task.owner(), ShardMessage::GiveUp(task));
    match shard_message {
        ShardMessage::WorkItem(mut work_item) => match work_item.actor.as_ref().map(|actor| actor.spec.id.actor()) {
            Some(actor) => {
                work_item.bury(Failure::Lost).into_iter().for_each(|call| fail(d, call.id));
                d.send(actor.owner(), ShardMessage::ActorLost(actor));
            }
            None => fail(d, work_item.spec().id),
        },
        ShardMessage::ToActor { actor_message: ActorMessage::Call(call), .. } => fail(d, call.spec.id),
        ShardMessage::ToActor { actor, actor_message: ActorMessage::Probe { asker, .. } } => {
            d.send(asker, ShardMessage::ActorLost(actor))
        }
        ShardMessage::Claim { actor, .. } => fail(d, actor.task),
        ShardMessage::ToActor { actor_message: ActorMessage::Kill { task, .. }, .. }
        | ShardMessage::Lookup { task, .. }
        | ShardMessage::ListNames { task, .. }
        | ShardMessage::ListWarnings { task, .. }
        | ShardMessage::OfferSource { task, .. }
        | ShardMessage::Ended { killer: Some(task), .. }
        | ShardMessage::Unname { killer: Some(task), .. } => fail(d, task),
        ShardMessage::Group(group, Note::Watch) => groups::ended(d, group),
        ShardMessage::Borrow(id, _) | ShardMessage::Want(id) => replace_lender(d, id),
        ShardMessage::ToActor {
            actor_message:
                ActorMessage::End
                | ActorMessage::Orphan
                | ActorMessage::Expel
                | ActorMessage::Cancel(_)
                | ActorMessage::CancelBefore(..)
                | ActorMessage::Fence(_),
            ..
        }
        | ShardMessage::Entered(_)
        | ShardMessage::RefBatch(_)
        | ShardMessage::Yielded { .. }
        | ShardMessage::Consumed { .. }
        | ShardMessage::Cancel(_)
        | ShardMessage::Chase { .. }
        | ShardMessage::Ended { killer: None, .. }
        | ShardMessage::Unname { killer: None, .. }
        | ShardMessage::Won(_)
        | ShardMessage::Roll(_)
        | ShardMessage::Results { .. }
        | ShardMessage::Moved { .. }
        | ShardMessage::GiveUp(_)
        | ShardMessage::ActorLost(_)
        | ShardMessage::Hosting(_)
        | ShardMessage::Forget(_)
        | ShardMessage::Hearsay(..)
        | ShardMessage::Spent(_)
        | ShardMessage::Group(..)
        | ShardMessage::OrphanSet(..)
        | ShardMessage::Absence(..)
        | ShardMessage::Parked(..)
        | ShardMessage::Lent(_)
        | ShardMessage::Release(_)
        | ShardMessage::Warn(..)
        | ShardMessage::Job(..)
        | ShardMessage::Counted(..)
        | ShardMessage::Prints(..)
        | ShardMessage::Gauges(_)
        | ShardMessage::Value(_) => {}
    }
}

/// Calls to an actor may have vanished in any shard on its route, and later ones must not be applied without them.
/// A task whose owner is lost ends too, since nobody could read its result or cancel it.
pub(super) fn bury_if_cut_off(d: &mut Delivery, id: TaskId) {
    let is_cut_off = |work_item: &WorkItem| {
        work_item.actor.iter().flat_map(|actor| actor.route()).any(|at| d.tables.shard_outbox.is_closed(at))
    };
    if d.tables.work_items.get(&id).is_some_and(is_cut_off) {
        actor_messages::bury(d, id, Failure::Lost, None);
    } else if d.tables.shard_outbox.is_closed(id.owner()) && d.tables.format >= ENDS_OWNERLESS_TASKS_SINCE {
        cancel::arrive(d, id, Cancel { task: id, force: true, recursive: false, serial: 0 });
    }
}

/// Takes news of where one of this shard's tasks has gone.
pub(super) fn follow(d: &mut Delivery, task: TaskId, leg: Leg) {
    let Some(known) = d.tables.expectations.abroad.get_mut(&task).filter(|known| known.hops <= leg.hops) else {
        return;
    };
    *known = leg;
    if d.tables.shard_outbox.is_closed(leg.to) {
        give_up(d, task);
    }
    cancel::chase(d, task);
}

/// Fails a submission of this shard's, unless it has ended.
pub(super) fn give_up(d: &mut Delivery, task: TaskId) {
    let tables = &mut *d.tables;
    if let Some((_, actor)) = tables.call_queues.find(task) {
        // The call may yet arrive, so this shard must never forget the actor and begin a later series of calls.
        tables.objects.hold(actor.object());
    } else if !tables.expectations.abroad.contains_key(&task) && !tables.expectations.kills.contains_key(&task) {
        return;
    }
    let returns = (0..).take_while(|index| tables.objects.is_pending(task.result(*index))).count();
    let (failure, shard) = ((Marks::at(d.lsn), Failure::Lost.into()), tables.shard);
    d.seal_results(task, std::iter::repeat_n(failure, returns), shard);
    d.tables.expectations.given_up.insert(task);
}

/// Fails the calls and kills that were sent to an actor that is lost, and frees its name.
pub(super) fn mourn(d: &mut Delivery, actor: ActorId) {
    succession::free_name(d, actor);
    let doomed = sorted(unanswered(d.tables).filter(|(_, target)| *target == actor).map(|(task, _)| task));
    doomed.into_iter().for_each(|task| give_up(d, task));
}
