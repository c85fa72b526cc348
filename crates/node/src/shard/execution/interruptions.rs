//! Stops what is running: steps that have been cancelled, and workers that may first finish what they are doing.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::session::Reply;
use upwell_protocol::{Duration, Failure, SessionId, TaskId, Time, earliest};
use upwell_store::tables::{Job, Record, StepId};

use super::attempt::Attempt;
use super::executor::Executor;
use super::unwinding;
use crate::context::Context;
use crate::shard::log::{Ledger, Mark};

/// How long an actor whose last handle has gone may take over its hooks, and then its worker over its exit.
pub(crate) const FAREWELL_TIMEOUT: Duration = Duration::from_secs(30);
/// A link is brief, so one that runs for this long when it is run again cannot have had a result before.
const HANG_PATIENCE: Duration = Duration::from_secs(30);
/// How long a dormant task has to get back to where it was, so that it can be interrupted there and clean up.
const RETURN_PATIENCE: Duration = Duration::from_secs(10);
/// The same for a step that has lost its worker. It has this long to find another, and as long again to catch up.
const COMEBACK_PATIENCE: Duration = Duration::from_secs(30);
/// Its last output has often taken what a `try` just after it gives back. So it is let go on for a moment...
const GRACE: Duration = Duration::from_secs(1);
/// ...and for longer if it may still be waiting for the answer to that.
const BLOCKED_GRACE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Interruptions {
    /// Cancelled steps that may still be open, each with the worker that has been told, and of which `cancel`.
    cancelled: BTreeMap<StepId, Option<(SessionId, u64)>>,
    /// When each of those that were dormant is no longer waited for.
    returning: BTreeMap<StepId, Time>,
    comebacks: BTreeMap<StepId, Comeback>,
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
fn is_owed(job: &Job, index: u64, attempt: Option<&Attempt>) -> bool {
    let Some(step) = job.step(index).filter(|_| job.actor.is_some() && !job.spec().is_concurrent()) else {
        return false;
    };
    let is_behind =
        |it: &Attempt| it.is_pending || it.items < job.yielded(index) || (step.has_submitted() && it.outputs == 0);
    job.has_shown(index) && attempt.is_none_or(is_behind)
}

/// Whether an earlier attempt has got further with a task than its present one. A dormant one has rules of its own.
fn is_away(job: &Job, attempt: Option<&Attempt>, executor: &Executor) -> bool {
    let has_run = job.has_shown(0) || job.has_chain() || job.step(0).is_some_and(|step| !step.inputs.is_empty());
    let is_behind = |it: &Attempt| it.is_pending || it.is_behind_history(job);
    has_run && attempt.is_none_or(is_behind) && !executor.is_returning(job.spec().id)
}

/// A cancelled step that is being run again, so that it can be interrupted where it was and clean up.
struct Comeback {
    worker: Option<SessionId>,
    /// It is waited for no longer than this.
    until: Time,
    caught_up_at: Option<Time>,
    free_since: Option<Time>,
}

impl Comeback {
    fn new(now: Time, worker: Option<SessionId>) -> Self {
        Comeback { worker, until: now + COMEBACK_PATIENCE, caught_up_at: None, free_since: None }
    }

    /// When to look again, unless it is time.
    fn poll(&mut self, now: Time, ledger: &Ledger, job: &Job, attempt: Option<&Attempt>) -> Option<Time> {
        if let Some(attempt) = attempt.filter(|it| self.worker != Some(it.session)) {
            *self = Comeback::new(now, Some(attempt.session));
        }
        let mut due = self.until;
        // It is told the ID of a repeated call only once the log is mirrored.
        let is_back = |it: &&Attempt| {
            !it.is_pending && !it.is_behind_history(job) && ledger.has_reached(Mark::Mirrored, it.began)
        };
        if let Some(attempt) = attempt.filter(is_back) {
            let limit = *self.caught_up_at.get_or_insert(now) + BLOCKED_GRACE;
            self.free_since = (attempt.blocked == 0).then(|| self.free_since.unwrap_or(now));
            due = self.free_since.map_or(limit, |since| since.min(limit) + GRACE);
        }
        (now < due).then_some(due.min(now + GRACE))
    }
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
        self.comebacks.retain(|step, _| self.cancelled.contains_key(step));
        self.cancelled.retain(|step, told| {
            let Some(cancel) = ledger.tables().cancellation(*step) else { return false };
            if !cancel.force && self.returning.contains_key(step) {
                return true;
            }
            let attempt = executor.attempts.get(&cancel.task);
            let job = ledger.tables().job(step.job).expect("a cancelled step is open");
            if job.unwinding(step.index).is_none() && is_owed(job, step.index, attempt) {
                // Such a call is never interrupted, so it runs to its end. But its worker may have been killed to end it.
                if job.crashes() == 0 {
                    return true;
                }
                if job.can_unwind(step.index) {
                    let function = job.step(step.index).expect("it is open").spec.label.clone();
                    ledger.commit(cx, Record::Skip { step: *step, failure: Failure::Cancelled { function } });
                    return true;
                }
            }
            let is_told = told.zip(attempt).is_some_and(|((worker, _), attempt)| worker == attempt.session);
            let must_come_back = match job.unwinding(step.index) {
                Some(_) => !unwinding::is_at_once(job, step.index),
                None if job.actor.is_some() || cancel.force || (cancel.recursive && job.has_unsure_children()) => false,
                None => self.comebacks.contains_key(step) || is_away(job, attempt, executor),
            };
            if must_come_back && !is_told {
                let comeback = self.comebacks.entry(*step).or_insert(Comeback::new(cx.now, None));
                if let at @ Some(_) = comeback.poll(cx.now, ledger, job, attempt) {
                    self.look_at = earliest([self.look_at, at]);
                    return true;
                }
            }
            if let Some(order) = unwinding::order(job, step.index) {
                match attempt {
                    Some(attempt) if told.replace((attempt.session, 0)) != Some((attempt.session, 0)) => {
                        cx.reply(attempt.session, order)
                    }
                    Some(_) => {}
                    None => {
                        let has_passed_it = executor.hosts.get(&step.job).filter(|it| it.next > Some(step.index));
                        doomed = doomed.or(has_passed_it.map(|host| host.session));
                    }
                }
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
