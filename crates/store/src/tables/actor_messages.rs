//! Shard messages to an actor: how they follow it from shard to shard, what they do to it, and how it ends.

use upwell_protocol::session::Warning;
use upwell_protocol::{ActorId, Failure, TaskId, Value};

use super::actor::Fence;
use super::delivery::Delivery;
use super::orphan_sets::ENDS_IN_ORDER_SINCE;
use super::record::{ActorMessage, Kill, ShardMessage};
use super::{Effect, cancel, crashes, groups};

pub(super) fn send(d: &mut Delivery, actor: ActorId, actor_message: ActorMessage) {
    d.send(d.tables.host(actor), ShardMessage::ToActor { actor, actor_message });
}

/// For a call that has been sent, if there is a barrier behind it. To wait for its end will not do, since a concurrent
/// actor's call may last until the caller's next.
pub(super) fn send_fence(d: &mut Delivery, actor: ActorId, call: TaskId) {
    if d.tables.objects.is_pending(call.completion())
        && let Some(turn) = d.tables.objects.next_turn(actor)
    {
        send(d, actor, ActorMessage::Fence(Fence { call, turn }));
    }
}

fn answer_fences(d: &mut Delivery, actor: ActorId, new: Option<Fence>) {
    let state = d.tables.work_items.named(actor.task).actor.as_mut().expect("it is an actor");
    state.fences.extend(new);
    state.take_entered().into_iter().for_each(|call| d.send(call.owner(), ShardMessage::Entered(call)));
}

pub(super) fn run(d: &mut Delivery, actor: ActorId, actor_message: ActorMessage) {
    // An ID that came from outside may name a task as if it were an actor.
    let Some(work_item) = d.tables.work_items.get_mut(&actor.task).filter(|work_item| work_item.actor.is_some()) else {
        let next = d.tables.next_hop(actor);
        if next != d.tables.shard {
            return d.send(next, ShardMessage::ToActor { actor, actor_message });
        }
        let death = Failure::ActorDied { class: actor.to_string(), reason: "its last handle was dropped".into() };
        return turn_away(d, actor, actor_message, &death);
    };
    let state = work_item.actor.as_ref().expect("it is an actor");
    let has_hooks_to_run = state.has_shutdown_hook() && work_item.has_state();
    let is_busy = work_item.indices().rev().any(|index| work_item.is_open(index));
    let ends_in_order = d.tables.format >= ENDS_IN_ORDER_SINCE;
    match (actor_message, state.death.clone()) {
        // Its hooks have had a handle to it.
        (ActorMessage::End, None) if state.is_dismissed => {}
        (ActorMessage::Orphan | ActorMessage::Expel, None) if ends_in_order && state.is_dismissed => {}
        (ActorMessage::End, None) if has_hooks_to_run => dismiss(d, actor),
        (ActorMessage::Orphan | ActorMessage::Expel, None) if ends_in_order && has_hooks_to_run && !is_busy => {
            dismiss(d, actor)
        }
        (ActorMessage::End, _) => end(d, actor),
        (ActorMessage::Probe { asker, lost }, _) => {
            if state.route().any(|shard| shard == lost) {
                d.send(asker, ShardMessage::ActorLost(actor));
            }
        }
        (actor_message, Some(death)) => turn_away(d, actor, actor_message, &death),
        (actor_message @ (ActorMessage::Call(_) | ActorMessage::Kill { mode: Kill::Ping, .. }), None)
            if state.is_dismissed =>
        {
            let death = state.died("its last handle was dropped");
            turn_away(d, actor, actor_message, &death)
        }
        (ActorMessage::Call(call), None) if work_item.group().is_some() => {
            groups::describe(d, actor.task.group(), &call.spec)
        }
        (ActorMessage::Call(call), None) => {
            d.tables.objects.hold_all(call.spec.holds());
            work_item.accept(call, d.lsn);
            d.effects.push(Effect::Called(actor.task));
            answer_fences(d, actor, None);
            cancel::retry_early(d, actor);
        }
        // A group's calls take no turns, and are answered at once.
        (ActorMessage::Fence(_), None) if work_item.group().is_some() => {}
        (ActorMessage::Fence(fence), None) => answer_fences(d, actor, Some(fence)),
        (ActorMessage::Cancel(it), None) => cancel::arrive(d, actor.task, it),
        (ActorMessage::CancelBefore(it, turn), None) => cancel::await_call(d, actor, it, turn),
        (ActorMessage::Orphan, None) => {
            let death = state.died("the driver that made it has gone");
            bury(d, actor.task, death, None);
        }
        (ActorMessage::Expel, None) => {
            let (driver, class, death) = (state.spec.driver, state.spec.label.clone(), state.died("its job has ended"));
            if is_busy {
                let text = format!(
                    "The actor {class} was still busy long after the script had ended, and has been ended. To let \
                     its calls finish, get their results in the script, or submit it with a longer --linger-s."
                );
                d.send(driver.shard, ShardMessage::Warn(driver, Warning { key: format!("expelled:{class}"), text }));
            }
            bury(d, actor.task, death, None);
        }
        (ActorMessage::Kill { task, mode: Kill::Ping }, None) => d.answer(task, Value::done()),
        (ActorMessage::Kill { task, mode: Kill::Restart }, None) => {
            d.effects.push(Effect::Stopped(actor.task));
            crashes::kill(d, actor.task);
            d.answer(task, Value::done());
        }
        (ActorMessage::Kill { task, mode: Kill::ForGood }, None) => {
            let death = state.died("it was killed by kill()");
            bury(d, actor.task, death, Some(task));
        }
    }
}

/// It takes no more calls, and lives on only to run its hooks and finish its files.
fn dismiss(d: &mut Delivery, actor: ActorId) {
    let work_item = d.tables.work_items.named(actor.task);
    work_item.dismiss(d.lsn);
    let state = work_item.actor.as_ref().expect("it is an actor");
    if let Some(key) = state.options().name.as_ref().map(|name| name.key.clone()) {
        d.send(actor.task.owner(), ShardMessage::Ended { actor, key, killer: None });
    }
    d.effects.push(Effect::Called(actor.task));
}

/// A dismissed actor's worker has run its hooks.
pub(super) fn queue_shutdown_hook(d: &mut Delivery, actor: ActorId) {
    d.effects.push(Effect::Dismissed(actor.task));
    end(d, actor);
}

pub(super) fn expect_shutdown_hook(d: &mut Delivery, actor: TaskId) {
    let state = d.tables.work_items.named(actor).actor.as_mut().expect("it is an actor");
    state.spec.extra_options.get_or_insert_default().has_shutdown_hook = true;
}

/// No handle is left, or none that its program will use, so neither is a tombstone.
fn end(d: &mut Delivery, actor: ActorId) {
    let state = d.tables.work_items.named(actor.task).actor.as_mut().expect("it is an actor");
    state.is_dismissed = false;
    let (death, trail) = (state.died("its last handle was dropped"), state.trail.clone());
    bury(d, actor.task, death, None);
    d.tables.work_items.remove(&actor.task);
    trail.into_iter().for_each(|shard| d.send(shard, ShardMessage::Forget(actor)));
}

fn turn_away(d: &mut Delivery, actor: ActorId, actor_message: ActorMessage, death: &Failure) {
    match actor_message {
        ActorMessage::Call(call) => d.fail(&call.spec, death),
        ActorMessage::Kill { task, mode: Kill::Ping } => d.answer(task, death.clone().into()),
        ActorMessage::Kill { task, .. } => d.answer(task, Value::done()),
        // The actor has ended, and the shard message that freed its name may have been lost.
        ActorMessage::Probe { asker, .. } => d.send(asker, ShardMessage::ActorLost(actor)),
        ActorMessage::Cancel(_)
        | ActorMessage::CancelBefore(..)
        | ActorMessage::Orphan
        | ActorMessage::Expel
        | ActorMessage::End
        | ActorMessage::Fence(_) => {}
    }
}

/// Kills an actor of this shard, unless it is dead already.
pub(super) fn bury(d: &mut Delivery, id: TaskId, death: Failure, killer: Option<TaskId>) {
    let Some(work_item) = d.tables.work_items.get_mut(&id).filter(|work_item| !work_item.is_dead()) else { return };
    let holds: Vec<_> = work_item.holds().collect();
    let key = work_item.actor.as_ref().and_then(|actor| actor.options().name.as_ref()).map(|name| name.key.clone());
    work_item.bury(death.clone()).iter().for_each(|call| d.fail(call, &death));
    d.tables.lacking.remove(&id);
    d.tables.early_cancels.remove(&id.actor());
    d.tables.objects.release_gradually(holds, d.tables.release_ration());
    d.effects.push(Effect::Stopped(id));
    groups::disband(d, id.group());
    match key {
        Some(key) => d.send(id.owner(), ShardMessage::Ended { actor: id.actor(), key, killer }),
        None if let Some(killer) = killer => d.answer(killer, Value::done()),
        None => {}
    }
    if d.tables.work_items.actor(id.actor()).is_some_and(|actor| actor.is_dismissed) {
        end(d, id.actor());
    }
}
