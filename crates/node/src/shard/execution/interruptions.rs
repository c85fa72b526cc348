//! Stops what is running: steps that have been cancelled, and workers that may first finish what they are doing.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::session::Reply;
use upwell_protocol::{Duration, Failure, SessionId, TaskId, Time, earliest};
use upwell_store::tables::{Job, Record, StepId};

use super::attempt::Attempt;
use super::executor::Executor;
use crate::context::Context;
use crate::shard::log::Ledger;

/// How long an actor whose last handle has gone may take over its hooks, and then its worker over its exit.
pub(crate) const FAREWELL_TIMEOUT: Duration = Duration::from_secs(30);
/// A link is brief, so one that runs for this long when it is run again cannot have had a result before.
const HANG_PATIENCE: Duration = Duration::from_secs(30);
/// How long a dormant task has to get back to where it was, so that it can be interrupted there and clean up.
const RETURN_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Interruptions {
    /// Cancelled steps that may still be open, each with the worker that has been told, and of which `cancel`.
    cancelled: BTreeMap<StepId, Option<(SessionId, u64)>>,
    /// When each of those that were dormant is no longer waited for.
    returning: BTreeMap<StepId, Time>,
    /// Workers that go once their tasks have finished.
    retiring: BTreeSet<SessionId>,
    /// Workers that go at once, and are not heard meanwhile.
    silenced: BTreeSet<SessionId>,
    /// Workers whose actors have ended, and when they go if they have not by themselves.
    departing: BTreeMap<SessionId, Time>,
    /// When a cancelled task that is being allowed to repeat its result may have run for too long to have had one.
    look_at: Option<Time>,
}

/// How far an open step has got.
enum Whereabouts {
    Queued,
    /// A worker has it, behind the task that it is running.
    Bundled,
    Sent(SessionId),
}

impl Whereabouts {
    fn of(Executor { attempts, .. }: &Executor, task: TaskId) -> Self {
        match attempts.get(&task) {
            Some(attempt) => Whereabouts::Sent(attempt.session),
            None if attempts.values().any(|attempt| attempt.followers.contains(&task)) => Whereabouts::Bundled,
            None => Whereabouts::Queued,
        }
    }
}

/// Whether others have seen a plain actor's call at work, and the actor's present state does not hold that yet.
///
/// Such a call is never interrupted, so it would have taken effect. But its worker may have been killed to end it.
fn is_owed(job: &Job, index: u64, attempt: Option<&Attempt>) -> bool {
    let Some(step) = job.step(index).filter(|_| job.actor.is_some() && !job.spec().is_concurrent()) else {
        return false;
    };
    let (has_submitted, yielded) = (step.has_submitted(), job.yielded(index));
    let is_behind = |it: &Attempt| it.is_pending || it.items < yielded || (has_submitted && it.outputs == 0);
    (has_submitted || yielded > 0 || step.is_cut) && job.crashes() == 0 && attempt.is_none_or(is_behind)
}

impl Interruptions {
    pub fn cancel(&mut self, now: Time, executor: &Executor, step: StepId) {
        if executor.is_returning(step.job) && executor.worker_of(step.job).is_none() {
            self.returning.entry(step).or_insert(now + RETURN_PATIENCE);
        }
        self.cancelled.entry(step).or_default();
    }

    pub fn retire(&mut self, executor: &mut Executor, worker: SessionId) {
        executor.staffing.withhold(worker);
        self.retiring.insert(worker);
    }

    pub fn dismiss(&mut self, cx: &mut Context, worker: SessionId) {
        cx.reply(worker, Reply::Farewell);
        self.departing.insert(worker, cx.now + FAREWELL_TIMEOUT);
    }

    pub fn silence(&mut self, worker: SessionId) {
        self.silenced.insert(worker);
    }

    pub fn is_silenced(&self, worker: SessionId) -> bool {
        self.silenced.contains(&worker)
    }

    pub fn has_departing(&self) -> bool {
        !self.departing.is_empty()
    }

    pub fn is_departing(&self, worker: SessionId) -> bool {
        self.departing.contains_key(&worker)
    }

    pub fn remove_worker(&mut self, worker: SessionId) {
        self.retiring.remove(&worker);
        self.silenced.remove(&worker);
        self.departing.remove(&worker);
    }

    /// Call this before starting jobs, so that a cancelled step is not run again. Returns a worker that must go.
    pub fn poll(&mut self, cx: &mut Context, ledger: &mut Ledger, executor: &Executor) -> Option<SessionId> {
        let mut doomed = None;
        self.returning.retain(|step, until| cx.now < *until && executor.is_returning(step.job));
        self.look_at = self.returning.values().copied().min();
        self.cancelled.retain(|step, told| {
            let Some(cancel) = ledger.tables().cancellation(*step) else { return false };
            if !cancel.force && self.returning.contains_key(step) {
                return true;
            }
            let attempt = executor.attempts.get(&cancel.task);
            if ledger.tables().job(step.job).is_some_and(|job| is_owed(job, step.index, attempt)) {
                return true;
            }
            if ledger.tables().job(step.job).is_some_and(Job::is_unsure_link) {
                let hangs_at = executor.attempts.get(&cancel.task).map(|attempt| attempt.started_at + HANG_PATIENCE);
                if hangs_at.is_none_or(|at| cx.now < at) {
                    self.look_at = earliest([self.look_at, hangs_at.or(Some(cx.now + HANG_PATIENCE))]);
                    return true;
                }
            }
            let function = || ledger.tables().step(*step).expect("a cancelled step is open").spec.label.clone();
            let may_have_overlapped = ledger.tables().job(step.job).is_some_and(|job| {
                let is_first = || job.indices().find(|index| job.is_open(*index)) == Some(step.index);
                job.has_state() && (job.spec().is_concurrent() || (!job.has_one_thread() && is_first()))
            });
            // It must not live to read the cancellation of a child whose result it may have read before.
            let must_not_go_on =
                cancel.recursive && ledger.tables().job(step.job).is_some_and(Job::has_unsure_children);
            let failure = match Whereabouts::of(executor, cancel.task) {
                // Other calls may have seen the turns that it took in an earlier run, so a replay needs them.
                Whereabouts::Queued if may_have_overlapped => return true,
                Whereabouts::Queued => Failure::Cancelled { function: function() },
                // It will be running, or queued again, in a moment.
                Whereabouts::Bundled => return true,
                Whereabouts::Sent(worker) if (cancel.force || must_not_go_on) && step.job == cancel.task => {
                    if doomed.is_some() {
                        return true;
                    }
                    doomed = Some(worker);
                    match cancel.force {
                        true => Failure::Aborted { function: function() },
                        false => Failure::Cancelled { function: function() },
                    }
                }
                Whereabouts::Sent(worker) => {
                    if told.replace((worker, cancel.serial)) != Some((worker, cancel.serial)) {
                        cx.reply(worker, Reply::Cancel(cancel.task));
                    }
                    return true;
                }
            };
            ledger.commit(cx, Record::Skip { step: *step, failure });
            false
        });
        let retired = || self.retiring.iter().copied().find(|worker| !executor.is_busy(*worker));
        let overdue = || self.departing.iter().find(|(_, by)| **by <= cx.now).map(|(worker, _)| *worker);
        doomed.or(self.silenced.first().copied()).or_else(retired).or_else(overdue)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.departing.values().copied().chain(self.look_at).min()
    }
}
