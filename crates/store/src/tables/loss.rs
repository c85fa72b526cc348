//! What follows when another shard is gone for good: all that depends on it fails, and nothing waits for ever.
//!
//! The lost shard may have acted on any letter before it went, so work that is given up on may still be running, and
//! its results may still come. Whatever this shard held for the lost one stays held: the lost one may have lent it on,
//! and those who borrow it anew from its owner must find it there.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, Cancel, Failure, Map, ObjectId, ShardId, TaskId, codec};

use super::delivery::Delivery;
use super::groups::Note;
use super::job::Job;
use super::objects::Marks;
use super::record::{Envelope, Errand, Letter};
use super::{Tables, cancel, errands, groups, names, streams, succession};

/// Where the results of this shard's submissions must come from. Calls are not here, since their lanes tell.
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

/// A submission's latest known move. Either end may have the only copy of it, since the letter may not have arrived.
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
    let unacknowledged = d.tables.post.close(lost);
    d.tables.luggage.abandon(lost, &mut d.tables.objects);
    d.tables.objects.lent_by(lost).into_iter().for_each(|id| replace_lender(d, id));
    // What is still held has just been borrowed anew, and that is the answer to wait for.
    d.tables.objects.debts.relayed_by(lost).into_iter().for_each(|id| d.end_borrow(id, lost));
    for envelope in unacknowledged {
        bounce(d, codec::decode::<Envelope>(&envelope).expect("this shard wrote the letter").letter);
    }
    sorted(d.tables.jobs.open().map(|(id, _)| *id)).into_iter().for_each(|job| bury_if_cut_off(d, job));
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
    actors.into_iter().for_each(|actor| errands::send(d, actor, Errand::Probe { asker: d.tables.shard, lost }));
}

/// The calls and kills that wait for an actor's answer, in no particular order.
fn unanswered(tables: &Tables) -> impl Iterator<Item = (TaskId, ActorId)> {
    tables.lanes.sent().chain(tables.expectations.kills.iter().map(|(task, actor)| (*task, *actor)))
}

fn replace_lender(d: &mut Delivery, id: ObjectId) {
    let Tables { objects, post, .. } = &mut *d.tables;
    if !objects.source(id).is_some_and(|lender| post.is_closed(lender)) {
        // It has been seen to already.
        return;
    }
    if post.is_closed(id.owner()) {
        objects.seal(id, Failure::Lost.into(), Marks::at(d.lsn));
    } else {
        objects.borrow_anew(id);
    }
}

/// Tells whoever is waiting for an answer to a letter to a lost shard that none will come.
pub(super) fn bounce(d: &mut Delivery, letter: Letter) {
    let fail = |d: &mut Delivery, task: TaskId| d.send(task.owner(), Letter::GiveUp(task));
    match letter {
        Letter::Job(mut job) => match job.actor.as_ref().map(|actor| actor.spec.id.actor()) {
            Some(actor) => {
                job.bury(Failure::Lost).into_iter().for_each(|call| fail(d, call.id));
                d.send(actor.owner(), Letter::ActorLost(actor));
            }
            None => fail(d, job.spec().id),
        },
        Letter::ToActor { errand: Errand::Call(call), .. } => fail(d, call.spec.id),
        Letter::ToActor { actor, errand: Errand::Probe { asker, .. } } => d.send(asker, Letter::ActorLost(actor)),
        Letter::Claim { actor, .. } => fail(d, actor.task),
        Letter::ToActor { errand: Errand::Kill { task, .. }, .. }
        | Letter::Lookup { task, .. }
        | Letter::ListNames { task, .. }
        | Letter::ListWarnings { task, .. }
        | Letter::OfferSource { task, .. }
        | Letter::Ended { killer: Some(task), .. }
        | Letter::Unname { killer: Some(task), .. } => fail(d, task),
        Letter::Group(group, Note::Watch) => groups::ended(d, group),
        Letter::Borrow(id, _) | Letter::Want(id) => replace_lender(d, id),
        Letter::ToActor { errand: Errand::End | Errand::Orphan | Errand::Cancel(_) | Errand::Fence(_), .. }
        | Letter::Entered(_)
        | Letter::Luggage(_)
        | Letter::Yielded { .. }
        | Letter::Consumed { .. }
        | Letter::Cancel(_)
        | Letter::Chase { .. }
        | Letter::Ended { killer: None, .. }
        | Letter::Unname { killer: None, .. }
        | Letter::Won(_)
        | Letter::Roll(_)
        | Letter::Results { .. }
        | Letter::Moved { .. }
        | Letter::GiveUp(_)
        | Letter::ActorLost(_)
        | Letter::Hosting(_)
        | Letter::Forget(_)
        | Letter::Hearsay(..)
        | Letter::Spent(_)
        | Letter::Group(..)
        | Letter::Estate(..)
        | Letter::Absence(..)
        | Letter::Lent(_)
        | Letter::Release(_)
        | Letter::Warn(..)
        | Letter::Value(_) => {}
    }
}

/// Calls to an actor may have vanished in any shard on its route, and later ones must not be applied without them.
pub(super) fn bury_if_cut_off(d: &mut Delivery, id: TaskId) {
    let is_cut_off = |job: &Job| job.actor.iter().flat_map(|actor| actor.route()).any(|at| d.tables.post.is_closed(at));
    if d.tables.jobs.get(&id).is_some_and(is_cut_off) {
        errands::bury(d, id, Failure::Lost, None);
    }
}

/// Takes news of where one of this shard's tasks has gone.
pub(super) fn follow(d: &mut Delivery, task: TaskId, leg: Leg) {
    let Some(known) = d.tables.expectations.abroad.get_mut(&task).filter(|known| known.hops <= leg.hops) else {
        return;
    };
    *known = leg;
    if d.tables.post.is_closed(leg.to) {
        give_up(d, task);
    }
    cancel::chase(d, task);
}

/// Fails a submission of this shard's, unless it has ended.
pub(super) fn give_up(d: &mut Delivery, task: TaskId) {
    let tables = &mut *d.tables;
    if let Some((_, actor)) = tables.lanes.find(task) {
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
    succession::mourn_actor(d, actor);
    let doomed = sorted(unanswered(d.tables).filter(|(_, target)| *target == actor).map(|(task, _)| task));
    doomed.into_iter().for_each(|task| give_up(d, task));
}
