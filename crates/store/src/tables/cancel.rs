//! Finds a submission that is to be cancelled, wherever it has got to, and marks it.
//!
//! Only the node that has the work item knows whether the step is running, so it decides what the mark means. A step
//! that has not begun is *skipped*: it fails, and has no part in its actor's state.

use std::sync::Arc;

use upwell_protocol::{ActorId, Cancel, ExtraOptions, Failure, Kind, Spec, TaskId};

use super::actor::Turn;
use super::delivery::Delivery;
use super::objects::{Marks, Waiter};
use super::record::{ActorMessage, ShardMessage};
use super::work_item::{Answer, Progress, Step, StepId, WorkItem};
use super::{Effect, Tables, actor_messages, chains, progress, streams, unwinding};

const TAKES_TURNS_SINCE: u32 = 39;
/// Until then a cancellation also reached what its step had submitted as it cleaned up.
pub(super) const SPARES_CLEAN_UP_SINCE: u32 = 39;

/// At the submission's owner. One that has ended, or is not a task or a call, is left alone.
pub(super) fn seek(d: &mut Delivery, cancel: Cancel) {
    let task = cancel.task;
    streams::consume(d, task, u32::MAX);
    if let Some((_, actor)) = d.tables.call_queues.find(task) {
        if !void(d, task) {
            let turn = d.tables.objects.next_turn(actor).filter(|_| d.tables.format >= TAKES_TURNS_SINCE);
            let message = turn.map_or(ActorMessage::Cancel(cancel), |turn| ActorMessage::CancelBefore(cancel, turn));
            actor_messages::send(d, actor, message);
        }
    } else if d
        .tables
        .work_items
        .get(&task)
        .map_or(d.tables.expectations.leg(task).is_some(), |work_item| work_item.actor.is_none())
    {
        d.tables.expectations.cancels.insert(task, cancel);
        chase(d, task);
    }
}

/// At the owner, whenever it hears of a task's move. The shard message goes the way that the work item went, so it
/// cannot overtake.
pub(super) fn chase(d: &mut Delivery, task: TaskId) {
    let Some(&cancel) = d.tables.expectations.cancels.get(&task) else { return };
    match d.tables.expectations.leg(task) {
        Some(leg) if !d.tables.work_items.contains_key(&task) => {
            d.send(leg.from, ShardMessage::Chase { cancel, to: leg.to })
        }
        _ => arrive(d, task, cancel),
    }
}

/// `work_item` is the task itself, or the actor that was called.
pub(super) fn arrive(d: &mut Delivery, work_item: TaskId, cancel: Cancel) {
    if let Some(step) = find(d, work_item, cancel) {
        mark(d, step, cancel);
    }
}

/// At the actor. The call may be on an older route, and then the cancellation is kept until it has come.
pub(super) fn await_call(d: &mut Delivery, actor: ActorId, cancel: Cancel, turn: Turn) {
    if let Some(step) = find(d, actor.task, cancel) {
        mark(d, step, cancel);
    } else if d.tables.work_items.actor(actor).is_some_and(|it| !it.has_all_before(cancel.task.owner(), turn)) {
        d.tables.early_cancels.entry(actor).or_default().push((cancel, turn));
    }
}

/// The actor has taken a call, or has moved.
pub(super) fn retry_early(d: &mut Delivery, actor: ActorId) {
    for (cancel, turn) in d.tables.early_cancels.remove(&actor).unwrap_or_default() {
        actor_messages::run(d, actor, ActorMessage::CancelBefore(cancel, turn));
    }
}

/// The work item's step that is meant, if it is open and is no constructor.
fn find(d: &mut Delivery, work_item: TaskId, cancel: Cancel) -> Option<StepId> {
    let here = d.tables.work_items.get_mut(&work_item).filter(|it| it.actor.is_none() || work_item != cancel.task)?;
    let index = here.index_of(cancel.task)?;
    here.is_open(index).then_some(StepId { work_item, index })
}

pub(super) fn mark(d: &mut Delivery, id: StepId, cancel: Cancel) {
    chains::mark_if_unsure(d.tables, id.work_item);
    let work_item = d.tables.work_items.get_mut(&id.work_item).expect("the step was just found");
    if work_item.is_open(id.index) {
        let cancelled = &mut work_item.extension.get_or_insert_default().cancelled;
        let before = cancelled.get(&id.index).map(|it| (it.serial, it.force, it.recursive));
        let marked = cancelled.entry(id.index).or_insert(cancel);
        (marked.force, marked.recursive) = (marked.force || cancel.force, marked.recursive || cancel.recursive);
        if !cancel.precedes(marked) {
            marked.serial = cancel.serial;
        }
        let is_news = before != Some((marked.serial, marked.force, marked.recursive));
        d.effects.push(Effect::Cancelled(id));
        // A damaged history may name its own step as a child.
        if is_news {
            spread(d, id);
        }
    }
}

/// Cancels what a step has submitted, if it is cancelled recursively. It may submit more until it is interrupted.
pub(super) fn spread(d: &mut Delivery, id: StepId) {
    let Some(cancel) = d.tables.cancellation(id).filter(|cancel| cancel.recursive) else { return };
    let Some(step) = d.tables.step(id) else { return };
    let made = step.events().filter_map(|event| if let Answer::Made(task) = event.answer { Some(task) } else { None });
    let extension = d.tables.work_items.get(&id.work_item).and_then(|work_item| work_item.extension.as_ref());
    let earlier =
        extension.and_then(|extension| extension.savepoints.get(&id.index)).into_iter().flat_map(|it| &it.unfinished);
    for task in earlier.copied().chain(made).collect::<Vec<_>>() {
        d.send(task.owner(), ShardMessage::Cancel(Cancel { task, ..cancel }));
    }
}

/// The steps of a work item that has just come here, or of a new primary's, on whose marks nobody here has acted.
pub(super) fn marked_steps(work_item: &WorkItem) -> impl Iterator<Item = StepId> {
    let indices = work_item.extension.iter().flat_map(|extension| extension.cancelled.keys());
    indices.map(|index| StepId { work_item: work_item.spec().id, index: *index })
}

/// The log may have lost its end, and with it the results that deterministic tasks have read of their children.
pub(super) fn mark_unsure_parents(tables: &mut Tables) {
    for (_, work_item) in tables.work_items.open_mut() {
        if work_item.spec().is_deterministic_task() && work_item.step(0).is_some_and(Step::has_submitted) {
            work_item.extension.get_or_insert_default().has_unsure_children = true;
        }
    }
}

/// Fails an open step without running it, or any further.
pub(super) fn skip(d: &mut Delivery, id: StepId, failure: Failure) {
    if d.tables.work_items.named(id.work_item).unwinding(id.index).is_some() {
        return;
    }
    spread(d, id);
    streams::abandon(d, id);
    let work_item = d.tables.work_items.named(id.work_item);
    if work_item.actor.is_none() {
        d.tables.lacking.remove(&id.work_item);
        return progress::fail_work_item(d, id.work_item, failure);
    }
    work_item.upset(d.lsn);
    let spec = work_item.step_mut(id.index).spec.clone();
    unwinding::give_up(d, id, &failure);
    d.fail(&spec, &failure);
}

/// The call has no part in its actor's state.
pub(super) fn leave_out(tables: &mut Tables, id: StepId) {
    let work_item = tables.work_items.named(id.work_item);
    if let Some(extension) = &mut work_item.extension {
        extension.close(id.index);
        extension.chain.iter_mut().for_each(|chain| chain.handle_skip(id.index));
        let savepoint = extension.savepoints.remove(&id.index);
        tables.objects.release_all(savepoint.iter().flat_map(|savepoint| savepoint.state.holds()));
    }
    let step = work_item.step_mut(id.index);
    step.progress = Progress::Skipped;
    step.redraw();
}

/// Fails a call that is still in its call queue, if this is one. What is left of it goes on without its arguments,
/// since the calls of a caller that has moved may be waiting for it to have had its turn.
fn void(d: &mut Delivery, task: TaskId) -> bool {
    let Some(call) = d.tables.call_queues.unsent_mut(task) else { return false };
    let Spec { id, driver, ref kind, ref label, returns, .. } = *call.spec;
    debug_assert!(matches!(kind, Kind::Call(_)));
    let (args, needs, refs, deterministic, runs_ahead) = Default::default();
    let (kind, label, extra_options) =
        (kind.clone(), label.clone(), Some(Box::new(ExtraOptions { is_void: true, ..ExtraOptions::default() })));
    let spec = Spec { id, driver, kind, label, args, needs, refs, returns, deterministic, runs_ahead, extra_options };
    let spec = std::mem::replace(&mut call.spec, Arc::new(spec));

    let (objects, failure) = (&mut d.tables.objects, Failure::Cancelled { function: spec.label.clone() });
    let awaited: usize = spec.needs.iter().map(|need| objects.stop_waiting(*need, Waiter::Submission(task))).sum();
    objects.release_all(spec.holds());
    spec.results().for_each(|result| objects.seal(result, failure.clone().into(), Marks::at(d.lsn)));
    streams::end(d, task, None);
    if let Some(lacking) = d.tables.lacking.get_mut(&task) {
        *lacking -= awaited as u32;
        if *lacking == 0 {
            d.tables.lacking.remove(&task);
            d.proceed(task);
        }
    }
    true
}
