//! Letters to an actor: how they follow it from shard to shard, what they do to it, and how it ends.

use upwell_protocol::{ActorId, Failure, TaskId, Value};

use super::actor::Fence;
use super::delivery::Delivery;
use super::record::{Errand, Kill, Letter};
use super::{Effect, cancel, crashes, groups};

pub(super) fn send(d: &mut Delivery, actor: ActorId, errand: Errand) {
    d.send(d.tables.host(actor), Letter::ToActor { actor, errand });
}

/// For a call that has been sent, if there is a barrier behind it. To wait for its end will not do, since a concurrent
/// actor's call may last until the caller's next.
pub(super) fn send_fence(d: &mut Delivery, actor: ActorId, call: TaskId) {
    if d.tables.objects.is_pending(call.completion())
        && let Some(turn) = d.tables.objects.next_turn(actor)
    {
        send(d, actor, Errand::Fence(Fence { call, turn }));
    }
}

fn answer_fences(d: &mut Delivery, actor: ActorId, new: Option<Fence>) {
    let state = d.tables.jobs.named(actor.task).actor.as_mut().expect("it is an actor");
    state.fences.extend(new);
    state.take_entered().into_iter().for_each(|call| d.send(call.owner(), Letter::Entered(call)));
}

pub(super) fn run(d: &mut Delivery, actor: ActorId, errand: Errand) {
    // An ID that came from outside may name a task as if it were an actor.
    let Some(job) = d.tables.jobs.get_mut(&actor.task).filter(|job| job.actor.is_some()) else {
        let next = d.tables.next_hop(actor);
        if next != d.tables.shard {
            return d.send(next, Letter::ToActor { actor, errand });
        }
        let death = Failure::ActorDied { class: actor.to_string(), reason: "its last handle was dropped".into() };
        return turn_away(d, actor, errand, &death);
    };
    let state = job.actor.as_ref().expect("it is an actor");
    match (errand, state.death.clone()) {
        // Its hooks have had a handle to it.
        (Errand::End, None) if state.is_dismissed => {}
        (Errand::End, death) => {
            let says_farewell = state.spec.extras.as_ref().is_some_and(|extras| extras.says_farewell);
            if !says_farewell || death.is_some() || !job.has_state() {
                return end(d, actor);
            }
            job.dismiss(d.lsn);
            let state = job.actor.as_ref().expect("it is an actor");
            if let Some(key) = state.options().name.as_ref().map(|name| name.key.clone()) {
                d.send(actor.task.owner(), Letter::Ended { actor, key, killer: None });
            }
            d.effects.push(Effect::Called(actor.task));
        }
        (Errand::Probe { asker, lost }, _) => {
            if state.route().any(|shard| shard == lost) {
                d.send(asker, Letter::ActorLost(actor));
            }
        }
        (errand, Some(death)) => turn_away(d, actor, errand, &death),
        (errand @ (Errand::Call(_) | Errand::Kill { manner: Kill::Ping, .. }), None) if state.is_dismissed => {
            let death = state.died("its last handle was dropped");
            turn_away(d, actor, errand, &death)
        }
        (Errand::Call(call), None) if job.group().is_some() => groups::describe(d, actor.task.group(), &call.spec),
        (Errand::Call(call), None) => {
            d.tables.objects.hold_all(call.spec.holds());
            job.accept(call, d.lsn);
            d.effects.push(Effect::Called(actor.task));
            answer_fences(d, actor, None);
        }
        // A group's calls take no turns, and are answered at once.
        (Errand::Fence(_), None) if job.group().is_some() => {}
        (Errand::Fence(fence), None) => answer_fences(d, actor, Some(fence)),
        (Errand::Cancel(it), None) => cancel::arrive(d, actor.task, it),
        (Errand::Orphan, None) => {
            let death = state.died("the driver that made it has gone");
            bury(d, actor.task, death, None);
        }
        (Errand::Kill { task, manner: Kill::Ping }, None) => d.answer(task, Value::done()),
        (Errand::Kill { task, manner: Kill::Restart }, None) => {
            d.effects.push(Effect::Stopped(actor.task));
            crashes::kill(d, actor.task);
            d.answer(task, Value::done());
        }
        (Errand::Kill { task, manner: Kill::ForGood }, None) => {
            let death = state.died("it was killed by kill()");
            bury(d, actor.task, death, Some(task));
        }
    }
}

/// A dismissed actor's worker has run its hooks.
pub(super) fn bid_farewell(d: &mut Delivery, actor: ActorId) {
    d.effects.push(Effect::Dismissed(actor.task));
    end(d, actor);
}

/// No handle is left, so neither is a tombstone.
fn end(d: &mut Delivery, actor: ActorId) {
    let state = d.tables.jobs.named(actor.task).actor.as_mut().expect("it is an actor");
    state.is_dismissed = false;
    let (death, trail) = (state.died("its last handle was dropped"), state.trail.clone());
    bury(d, actor.task, death, None);
    d.tables.jobs.remove(&actor.task);
    trail.into_iter().for_each(|shard| d.send(shard, Letter::Forget(actor)));
}

fn turn_away(d: &mut Delivery, actor: ActorId, errand: Errand, death: &Failure) {
    match errand {
        Errand::Call(call) => d.fail(&call.spec, death),
        Errand::Kill { task, manner: Kill::Ping } => d.answer(task, death.clone().into()),
        Errand::Kill { task, .. } => d.answer(task, Value::done()),
        // The actor has ended, and the letter that freed its name may have been lost.
        Errand::Probe { asker, .. } => d.send(asker, Letter::ActorLost(actor)),
        Errand::Cancel(_) | Errand::Orphan | Errand::End | Errand::Fence(_) => {}
    }
}

/// Kills an actor of this shard, unless it is dead already.
pub(super) fn bury(d: &mut Delivery, id: TaskId, death: Failure, killer: Option<TaskId>) {
    let Some(job) = d.tables.jobs.get_mut(&id).filter(|job| !job.is_dead()) else { return };
    let holds: Vec<_> = job.holds().collect();
    let key = job.actor.as_ref().and_then(|actor| actor.options().name.as_ref()).map(|name| name.key.clone());
    job.bury(death.clone()).iter().for_each(|call| d.fail(call, &death));
    d.tables.lacking.remove(&id);
    d.tables.objects.release_gradually(holds, d.tables.release_ration());
    d.effects.push(Effect::Stopped(id));
    groups::disband(d, id.group());
    match key {
        Some(key) => d.send(id.owner(), Letter::Ended { actor: id.actor(), key, killer }),
        None if let Some(killer) = killer => d.answer(killer, Value::done()),
        None => {}
    }
    if d.tables.jobs.actor(id.actor()).is_some_and(|actor| actor.is_dismissed) {
        end(d, id.actor());
    }
}
