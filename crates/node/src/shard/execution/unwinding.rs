//! Has a worker unwind a call that has failed, and judges the replay that leaves one out on trial.
//!
//! See [`upwell_store::tables::Unwinding`].

use upwell_protocol::session::{Reply, Unwind, Warning};
use upwell_protocol::{Duration, Failure, ObjectId, OnDivergence, TaskId, Time};
use upwell_store::tables::{MAX_UNWINDINGS, Record, Step, StepId, Unwinding, WorkItem};

use super::actor::ActorInstance;
use super::executor::Executor;
use super::output_snapshots;
use crate::Output;
use crate::context::Context;
use crate::shard::log::ShardLog;

const DEADLY: &str = "has failed, and no worker lives through what it had done by then";
/// A replay that makes no output for this long may be waiting for something that the call on trial had done.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// Only the end of a step has a trial looked at, and the last thing that it repeats may be a submission.
const TRIAL_TICK: Duration = Duration::from_millis(50);

/// A replay without the calls on trial, which has yet to repeat all that others have been shown.
pub(crate) struct Trial {
    /// No step from this one on is sent meanwhile.
    pub end: u64,
    outputs: u64,
    fails_at: Time,
    looks_at: Time,
}

impl Trial {
    pub fn of(now: Time, work_item: &WorkItem) -> Option<Self> {
        let trial = Trial { end: work_item.indices().end, outputs: 0, fails_at: now + TRIAL_TIMEOUT, looks_at: now };
        (work_item.has_call_on_trial() && work_item.current_chain().is_none()).then_some(trial)
    }
}

/// The order for a call that is to be unwound.
pub(super) fn order(work_item: &WorkItem, index: u64) -> Option<Reply> {
    let unwinding = work_item.unwinding(index)?;
    let may_undo = work_item.has_one_thread() && !unwinding.was_cancelled;
    let (dropped, is_last_try) = (unwinding.dropped.clone(), unwinding.workers >= MAX_UNWINDINGS);
    Some(Reply::Unwind(work_item.step(index)?.spec.id, Unwind { dropped, may_undo, is_last_try }))
}

/// A cancelled call would have run to its end, so it is first given a moment for that. Any other may be about to crash.
pub(super) fn is_at_once(work_item: &WorkItem, index: u64) -> bool {
    work_item.unwinding(index).is_some_and(|it| !it.was_cancelled || it.workers > 1)
}

/// The actor is about to let go of these. That cannot be undone, and so nor can any call that may have dropped them.
pub(super) fn note_dropped(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    executor: &Executor,
    actor: TaskId,
    ids: &[ObjectId],
) {
    let Some((work_item, instance)) = shard_log.tables().work_item(actor).zip(executor.instances.get(&actor)) else {
        return;
    };
    let may_be_running = |sent: &StepId| instance.allows_overlap() || instance.running() == Some(*sent);
    let calls = instance
        .in_flight()
        .iter()
        .copied()
        .filter(|it| it.index > 0 && work_item.is_open(it.index) && may_be_running(it));
    let attempt_at = |sent: &StepId| executor.attempts.get(&work_item.step(sent.index)?.spec.id);
    let calls: Vec<_> = calls.filter(|sent| attempt_at(sent).is_some_and(|it| !it.is_pending())).collect();
    if !calls.is_empty() && work_item.held_before_open_calls(ids) {
        for step in calls {
            shard_log
                .commit(cx, Record::Dropped { step, actors: ids.iter().copied().filter(|id| id.is_actor()).collect() });
        }
    }
}

/// The actor is being given a worker.
pub(super) fn count_worker(cx: &mut Context, shard_log: &mut ShardLog, actor: TaskId) {
    for index in Vec::from_iter(shard_log.tables().work_item(actor).into_iter().flat_map(WorkItem::calls_to_unwind)) {
        shard_log.commit(cx, Record::Unwind(StepId { work_item: actor, index }));
        if let Some(work_item) = shard_log.tables().work_item(actor).filter(|work_item| !work_item.is_open(index))
            && let Some(step) = work_item.step(index)
        {
            let class = &work_item.spec().label;
            let text = format!("{class}.{} {DEADLY}. So the actor is recovered without that.", step.spec.label);
            shard_log.commit(cx, Record::Warn(step.spec.driver, Warning { key: format!("left-out:{class}"), text }));
        }
    }
}

/// Ends an actor that is about to lose a call whose own outputs bind it. Whether other calls' do, its replay will show.
pub(super) fn end_if_hopeless(cx: &mut Context, shard_log: &mut ShardLog, id: TaskId) {
    let Some(work_item) = shard_log.tables().work_item(id) else { return };
    let is_hopeless = |it: &Unwinding| it.workers >= MAX_UNWINDINGS && (it.was_cancelled || !it.dropped.is_empty());
    let index = work_item.calls_to_unwind().find(|index| work_item.unwinding(*index).is_some_and(is_hopeless));
    if let Some((step, actor)) = index.and_then(|index| work_item.step(index)).zip(work_item.actor.as_ref())
        && work_item.demand().on_divergence != Some(OnDivergence::GoOn)
    {
        let cure = "Others have seen that. Give the class on_divergence=\"warn\" to go on without it.";
        let failure = actor.died(format!("its call {} {DEADLY}. {cure}", step.spec.label));
        shard_log.commit(cx, Record::Fail { work_item: id, failure });
    }
}

fn has_caught_up(executor: &Executor, instance: &ActorInstance, work_item: &WorkItem) -> bool {
    let is_past = |sent: &StepId| {
        let attempt = work_item.step(sent.index).and_then(|step| executor.attempts.get(&step.spec.id));
        attempt.is_none_or(|attempt| !attempt.is_behind_history(work_item))
    };
    instance.has_caught_up(work_item) && instance.in_flight().iter().all(is_past)
}

/// Ends the actor's trial, if it has been passed or has taken too long.
pub(super) fn review_trial(cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor, actor: TaskId) {
    let Some(instance) = executor.instances.get(&actor).filter(|instance| instance.is_on_trial()) else { return };
    let is_passed =
        shard_log.tables().work_item(actor).is_none_or(|work_item| has_caught_up(executor, instance, work_item));
    let instance = executor.instances.get_mut(&actor).expect("it was just found");
    instance.trial.take_if(|_| is_passed);
    let is_starting =
        instance.is_restoring() || instance.is_stalled() || instance.running().is_none_or(|step| step.index == 0);
    let outputs = instance.outputs();
    let Some(trial) = instance.trial.as_mut().filter(|_| !instance.findings.must_end()) else { return };
    if std::mem::replace(&mut trial.outputs, outputs) != outputs || is_starting {
        trial.fails_at = cx.now + TRIAL_TIMEOUT;
    }
    if cx.now < trial.fails_at {
        if trial.looks_at <= cx.now {
            trial.looks_at = cx.now + TRIAL_TICK;
            executor.alarms.insert((trial.looks_at, actor));
        }
    } else if output_snapshots::turn_to_reserve(cx, shard_log, actor) {
        instance.findings.end();
        cx.outbox.push(Output::Dismiss(instance.session));
    }
}

/// The actor's worker is about to show something new. Returns whether that fails a trial, so that it must not be heard.
pub(crate) fn fails_trial(cx: &mut Context, shard_log: &mut ShardLog, executor: &Executor, actor: TaskId) -> bool {
    let instance = executor.instances.get(&actor).filter(|instance| instance.is_on_trial());
    instance.is_some_and(|instance| {
        shard_log.tables().work_item(actor).is_some_and(|work_item| !has_caught_up(executor, instance, work_item))
    }) && output_snapshots::turn_to_reserve(cx, shard_log, actor)
}

/// A task is about to make a new call. If it is cancelled and owes others, those were made as it cleaned up, and this
/// attempt has passed the place where that one was interrupted. Returns whether it has been ended for that.
pub(crate) fn ends_stray_task(cx: &mut Context, shard_log: &mut ShardLog, executor: &Executor, id: StepId) -> bool {
    let Some(attempt) = executor.attempts.get(&id.work_item).filter(|it| it.is_replaying() && it.step == id) else {
        return false;
    };
    let step = shard_log.tables().cancellation(id).and_then(|_| shard_log.tables().step(id));
    let owes =
        |step: &&Step| attempt.unrepeated(step).any(|it| it.is_call() && it.input_stream == attempt.input_stream());
    let Some(function) = step.filter(owes).map(|step| step.spec.label.clone()) else { return false };
    shard_log.commit(cx, Record::Skip { step: id, failure: Failure::Cancelled { function } });
    true
}
