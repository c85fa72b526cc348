//! Has a worker unwind a call that has failed, and judges the replay that leaves one out on trial.
//!
//! See [`upwell_store::tables::Unwinding`].

use upwell_protocol::session::{Reply, Unwind, Warning};
use upwell_protocol::{Duration, Failure, ObjectId, OnDivergence, TaskId, Time};
use upwell_store::tables::{Job, MAX_UNWINDINGS, Record, Step, StepId, Unwinding};

use super::actor::Host;
use super::cuts;
use super::executor::Executor;
use crate::Output;
use crate::context::Context;
use crate::shard::log::Ledger;

const DEADLY: &str = "has failed, and no worker lives through what it had done by then";
/// A replay that makes no output for this long may be waiting for something that the call on trial had done.
const TRIAL_PATIENCE: Duration = Duration::from_secs(10);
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
    pub fn of(now: Time, job: &Job) -> Option<Self> {
        let trial = Trial { end: job.indices().end, outputs: 0, fails_at: now + TRIAL_PATIENCE, looks_at: now };
        (job.has_call_on_trial() && job.current_chain().is_none()).then_some(trial)
    }
}

/// The order for a call that is to be unwound.
pub(super) fn order(job: &Job, index: u64) -> Option<Reply> {
    let unwinding = job.unwinding(index)?;
    let may_undo = job.has_one_thread() && !unwinding.was_cancelled;
    let (dropped, is_last_try) = (unwinding.dropped.clone(), unwinding.workers >= MAX_UNWINDINGS);
    Some(Reply::Unwind(job.step(index)?.spec.id, Unwind { dropped, may_undo, is_last_try }))
}

/// A cancelled call would have run to its end, so it is first given a moment for that. Any other may be about to crash.
pub(super) fn is_at_once(job: &Job, index: u64) -> bool {
    job.unwinding(index).is_some_and(|it| !it.was_cancelled || it.workers > 1)
}

/// The actor is about to let go of these. That cannot be undone, and so nor can any call that may have dropped them.
pub(super) fn note_dropped(
    cx: &mut Context,
    ledger: &mut Ledger,
    executor: &Executor,
    actor: TaskId,
    ids: &[ObjectId],
) {
    let Some((job, host)) = ledger.tables().job(actor).zip(executor.hosts.get(&actor)) else { return };
    let may_be_running = |sent: &StepId| host.allows_overlap() || host.running() == Some(*sent);
    let calls = host.in_flight.iter().copied().filter(|it| it.index > 0 && job.is_open(it.index) && may_be_running(it));
    let attempt_at = |sent: &StepId| executor.attempts.get(&job.step(sent.index)?.spec.id);
    let calls: Vec<_> = calls.filter(|sent| attempt_at(sent).is_some_and(|it| !it.is_pending)).collect();
    if !calls.is_empty() && job.held_before_open_calls(ids) {
        for step in calls {
            ledger
                .commit(cx, Record::Dropped { step, actors: ids.iter().copied().filter(|id| id.is_actor()).collect() });
        }
    }
}

/// The actor is being given a worker.
pub(super) fn count_worker(cx: &mut Context, ledger: &mut Ledger, actor: TaskId) {
    for index in Vec::from_iter(ledger.tables().job(actor).into_iter().flat_map(Job::calls_to_unwind)) {
        ledger.commit(cx, Record::Unwind(StepId { job: actor, index }));
        if let Some(job) = ledger.tables().job(actor).filter(|job| !job.is_open(index))
            && let Some(step) = job.step(index)
        {
            let class = &job.spec().label;
            let text = format!("{class}.{} {DEADLY}. So the actor is recovered without that.", step.spec.label);
            ledger.commit(cx, Record::Warn(step.spec.driver, Warning { key: format!("left-out:{class}"), text }));
        }
    }
}

/// Ends an actor that is about to lose a call whose own outputs bind it. Whether other calls' do, its replay will show.
pub(super) fn end_if_hopeless(cx: &mut Context, ledger: &mut Ledger, id: TaskId) {
    let Some(job) = ledger.tables().job(id) else { return };
    let is_hopeless = |it: &Unwinding| it.workers >= MAX_UNWINDINGS && (it.was_cancelled || !it.dropped.is_empty());
    let index = job.calls_to_unwind().find(|index| job.unwinding(*index).is_some_and(is_hopeless));
    if let Some((step, actor)) = index.and_then(|index| job.step(index)).zip(job.actor.as_ref())
        && job.demand().on_divergence != Some(OnDivergence::GoOn)
    {
        let cure = "Others have seen that. Give the class on_divergence=\"warn\" to go on without it.";
        let failure = actor.died(format!("its call {} {DEADLY}. {cure}", step.spec.label));
        ledger.commit(cx, Record::Fail { job: id, failure });
    }
}

fn has_caught_up(executor: &Executor, host: &Host, job: &Job) -> bool {
    let is_past = |sent: &StepId| {
        let attempt = job.step(sent.index).and_then(|step| executor.attempts.get(&step.spec.id));
        attempt.is_none_or(|attempt| !attempt.is_behind_history(job))
    };
    host.has_caught_up(job) && host.in_flight.iter().all(is_past)
}

/// Ends the actor's trial, if it has been passed or has taken too long.
pub(super) fn review_trial(cx: &mut Context, ledger: &mut Ledger, executor: &mut Executor, actor: TaskId) {
    let Some(host) = executor.hosts.get(&actor).filter(|host| host.trial.is_some()) else { return };
    let is_passed = ledger.tables().job(actor).is_none_or(|job| has_caught_up(executor, host, job));
    let host = executor.hosts.get_mut(&actor).expect("it was just found");
    host.trial.take_if(|_| is_passed);
    let is_starting = host.is_restoring || host.stalled || host.running().is_none_or(|step| step.index == 0);
    let Some(trial) = host.trial.as_mut().filter(|_| !host.must_end) else { return };
    if std::mem::replace(&mut trial.outputs, host.outputs) != host.outputs || is_starting {
        trial.fails_at = cx.now + TRIAL_PATIENCE;
    }
    if cx.now < trial.fails_at {
        if trial.looks_at <= cx.now {
            trial.looks_at = cx.now + TRIAL_TICK;
            executor.alarms.insert((trial.looks_at, actor));
        }
    } else if cuts::turn_to_reserve(cx, ledger, actor) {
        host.must_end = true;
        cx.outbox.push(Output::Dismiss(host.session));
    }
}

/// The actor's worker is about to show something new. Returns whether that fails a trial, so that it must not be heard.
pub(crate) fn fails_trial(cx: &mut Context, ledger: &mut Ledger, executor: &Executor, actor: TaskId) -> bool {
    let host = executor.hosts.get(&actor).filter(|host| host.trial.is_some());
    host.is_some_and(|host| ledger.tables().job(actor).is_some_and(|job| !has_caught_up(executor, host, job)))
        && cuts::turn_to_reserve(cx, ledger, actor)
}

/// A task is about to make a new call. If it is cancelled and owes others, those were made as it cleaned up, and this
/// attempt has passed the place where that one was interrupted. Returns whether it has been ended for that.
pub(crate) fn ends_stray_task(cx: &mut Context, ledger: &mut Ledger, executor: &Executor, id: StepId) -> bool {
    let Some(attempt) = executor.attempts.get(&id.job).filter(|it| it.replaying && it.step == id) else { return false };
    let step = ledger.tables().cancellation(id).and_then(|_| ledger.tables().step(id));
    let owes = |step: &&Step| attempt.unrepeated(step).any(|it| it.is_call() && it.branch == attempt.branch);
    let Some(function) = step.filter(owes).map(|step| step.spec.label.clone()) else { return false };
    ledger.commit(cx, Record::Skip { step: id, failure: Failure::Cancelled { function } });
    true
}
