//! Stops what is running: steps that have been cancelled, and workers that may first finish what they are doing.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::session::Reply;
use upwell_protocol::{Cancel, Duration, Failure, Lsn, SessionId, TaskId, Time, earliest};
use upwell_store::tables::{Record, StepId, WorkItem};

use super::attempt::Attempt;
use super::executor::Executor;
use super::unwinding;
use crate::context::Context;
use crate::shard::log::{Deferred, Mark, ShardLog};

/// How long an actor whose last handle has gone may take over its hooks, and then its worker over its exit.
pub(crate) const SHUTDOWN_HOOK_TIMEOUT: Duration = Duration::from_secs(30);
/// A link is brief, so one that runs for this long when it is run again cannot have had a result before.
const HANG_TIMEOUT: Duration = Duration::from_secs(30);
/// How long an evicted task has to get back to where it was, so that it can be interrupted there and clean up.
const RETURN_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for a step that has lost its worker. It has this long to find another, and as long again to catch up.
const COMEBACK_TIMEOUT: Duration = Duration::from_secs(30);
/// Its last output has often taken what a `try` just after it gives back. So it is let go on for a moment...
const GRACE: Duration = Duration::from_secs(1);
/// ...and for longer if it may still be waiting for the answer to that.
const BLOCKED_GRACE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Interruptions {
    /// Cancelled steps that may still be open, each with the worker that has been told, and of which `cancel`.
    cancelled: BTreeMap<StepId, Option<(SessionId, u64)>>,
    /// The cancellations by steps that each of those has been told of. A replay sends its own again.
    delivered: BTreeSet<(StepId, u64)>,
    /// When each of those that were evicted is no longer waited for.
    returning: BTreeMap<StepId, Time>,
    comebacks: BTreeMap<StepId, Comeback>,
    /// Workers that go once their tasks have finished.
    retiring: BTreeSet<SessionId>,
    /// Workers that go at once, and are not heard meanwhile.
    silenced: BTreeSet<SessionId>,
    /// Workers in which tasks have left files open. They are dismissed, so that they can close those.
    closing: BTreeSet<SessionId>,
    /// Workers that have been dismissed. Once they have been told, with when they go if they have not by themselves.
    departing: BTreeMap<SessionId, Option<Time>>,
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
            None if attempts.values().any(|attempt| attempt.followers().contains(&task)) => Whereabouts::Bundled,
            None => Whereabouts::Queued,
        }
    }
}

/// Whether others have seen a plain actor's call at work, and the actor's present state does not hold that yet.
fn is_owed(work_item: &WorkItem, index: u64, attempt: Option<&Attempt>) -> bool {
    let Some(step) = work_item.step(index).filter(|_| work_item.actor.is_some() && !work_item.spec().is_concurrent())
    else {
        return false;
    };
    let is_behind = |it: &Attempt| {
        it.is_pending() || it.items() < work_item.yielded(index) || (step.has_submitted() && it.outputs() == 0)
    };
    work_item.has_shown(index) && attempt.is_none_or(is_behind)
}

/// Whether an earlier attempt has got further with a task than its present one. An evicted one has rules of its own.
fn is_away(work_item: &WorkItem, attempt: Option<&Attempt>, executor: &Executor) -> bool {
    let has_run = work_item.has_shown(0)
        || work_item.has_chain()
        || work_item.step(0).is_some_and(|step| !step.inputs.is_empty());
    let is_behind = |it: &Attempt| it.is_pending() || it.is_behind_history(work_item);
    has_run && attempt.is_none_or(is_behind) && !executor.is_returning(work_item.spec().id)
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
        Comeback { worker, until: now + COMEBACK_TIMEOUT, caught_up_at: None, free_since: None }
    }

    /// When to look again, unless it is time.
    fn poll(
        &mut self,
        now: Time,
        shard_log: &ShardLog,
        work_item: &WorkItem,
        attempt: Option<&Attempt>,
    ) -> Option<Time> {
        if let Some(attempt) = attempt.filter(|it| self.worker != Some(it.session)) {
            *self = Comeback::new(now, Some(attempt.session));
        }
        let mut due = self.until;
        // It is told the ID of a repeated call only once the log is replicated.
        let is_back = |it: &&Attempt| {
            !it.is_pending() && !it.is_behind_history(work_item) && shard_log.has_reached(Mark::Replicated, it.began())
        };
        if let Some(attempt) = attempt.filter(is_back) {
            let limit = *self.caught_up_at.get_or_insert(now) + BLOCKED_GRACE;
            self.free_since = (!attempt.loan.is_blocked()).then(|| self.free_since.unwrap_or(now));
            due = self.free_since.map_or(limit, |since| since.min(limit) + GRACE);
        }
        (now < due).then_some(due.min(now + GRACE))
    }
}

impl Interruptions {
    pub fn cancel(&mut self, now: Time, executor: &Executor, step: StepId) {
        if executor.is_returning(step.work_item) && executor.worker_of(step.work_item).is_none() {
            self.returning.entry(step).or_insert(now + RETURN_TIMEOUT);
        }
        self.cancelled.entry(step).or_default();
    }

    /// A replay has come to a wait that the cancellation of a child has ended. It is interrupted now, if it is to be.
    pub fn handle_return(&mut self, cx: &mut Context, shard_log: &ShardLog, attempt: &Attempt) {
        let (step, tables) = (attempt.step, shard_log.tables());
        let is_back = tables.work_item(step.work_item).is_some_and(|it| !attempt.is_behind_history(it));
        let Some(cancel) = tables.cancellation(step).filter(|_| is_back) else { return };
        let Some(told) = self.cancelled.get_mut(&step) else { return };
        if told.is_none_or(|(worker, _)| worker != attempt.session) {
            *told = Some((attempt.session, cancel.serial));
            self.returning.remove(&step);
            cx.reply(attempt.session, Reply::Cancel(cancel.task));
        }
    }

    pub fn retire(&mut self, executor: &mut Executor, worker: SessionId) {
        executor.worker_pool.withhold(worker);
        self.retiring.insert(worker);
    }

    /// The worker will finish its files with no gate. So it is told only once `rests_on` is replicated, which must cover
    /// all that it knows, and the end of its work.
    pub fn dismiss(&mut self, shard_log: &mut ShardLog, worker: SessionId, rests_on: Lsn) {
        self.departing.insert(worker, None);
        shard_log.wait_for(Mark::Replicated, rests_on, Deferred::Dismissal(worker));
    }

    pub fn tell_of_dismissal(&mut self, cx: &mut Context, worker: SessionId) {
        if let Some(by) = self.departing.get_mut(&worker) {
            *by = Some(cx.now + SHUTDOWN_HOOK_TIMEOUT);
            cx.reply(worker, Reply::ShutdownHook);
        }
    }

    pub fn expect_shutdown_hook(&mut self, worker: SessionId) {
        self.closing.insert(worker);
    }

    /// For an idle worker that is to go. Returns whether it will by itself.
    pub fn dismiss_if_closing(&mut self, shard_log: &mut ShardLog, executor: &mut Executor, worker: SessionId) -> bool {
        let is_closing = self.closing.contains(&worker);
        if is_closing && !self.is_departing(worker) {
            executor.worker_pool.withhold(worker);
            executor.worker_pool.forget(worker);
            self.retiring.remove(&worker);
            self.dismiss(shard_log, worker, shard_log.known_to(worker));
        }
        is_closing
    }

    /// One that has files to close, is idle, and has not been dismissed.
    pub fn next_to_close(&self, executor: &Executor) -> Option<SessionId> {
        self.closing.iter().copied().find(|it| !self.is_departing(*it) && !executor.is_busy(*it))
    }

    pub fn is_any_closing(&self) -> bool {
        self.closing.iter().any(|it| self.is_departing(*it))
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
        self.closing.remove(&worker);
        self.silenced.remove(&worker);
        self.departing.remove(&worker);
    }

    /// Call this before starting work items, so that a cancelled step is not run again. Returns a worker that must go.
    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog, executor: &mut Executor) -> Option<SessionId> {
        for worker in Vec::from_iter(self.retiring.intersection(&self.closing).copied()) {
            _ = !executor.is_busy(worker) && self.dismiss_if_closing(shard_log, executor, worker);
        }
        let executor = &*executor;
        let mut doomed = None;
        self.returning.retain(|step, until| cx.now < *until && executor.is_returning(step.work_item));
        self.look_at = self.returning.values().copied().min();
        self.comebacks.retain(|step, _| self.cancelled.contains_key(step));
        self.delivered.retain(|(step, _)| self.cancelled.contains_key(step));
        self.cancelled.retain(|step, told| {
            let Some(cancel) = shard_log.tables().cancellation(*step) else { return false };
            if !cancel.force && self.returning.contains_key(step) {
                return true;
            }
            let attempt = executor.attempts.get(&cancel.task);
            let work_item = shard_log.tables().work_item(step.work_item).expect("a cancelled step is open");
            if work_item.unwinding(step.index).is_none() && is_owed(work_item, step.index, attempt) {
                // Such a call is never interrupted, so it runs to its end. But its worker may have been killed to end
                // it.
                if work_item.crashes() == 0 {
                    return true;
                }
                if work_item.can_unwind(step.index) {
                    let function = work_item.step(step.index).expect("it is open").spec.label.clone();
                    shard_log.commit(cx, Record::Skip { step: *step, failure: Failure::Cancelled { function } });
                    return true;
                }
            }
            let is_told = told.zip(attempt).is_some_and(|((worker, _), attempt)| worker == attempt.session);
            let must_come_back = match work_item.unwinding(step.index) {
                Some(_) => !unwinding::is_at_once(work_item, step.index),
                None if work_item.actor.is_some()
                    || cancel.force
                    || (cancel.recursive && work_item.has_unsure_children()) =>
                {
                    false
                }
                None => self.comebacks.contains_key(step) || is_away(work_item, attempt, executor),
            };
            if must_come_back && !is_told {
                let comeback = self.comebacks.entry(*step).or_insert(Comeback::new(cx.now, None));
                if let at @ Some(_) = comeback.poll(cx.now, shard_log, work_item, attempt) {
                    self.look_at = earliest([self.look_at, at]);
                    return true;
                }
            }
            if let Some(order) = unwinding::order(work_item, step.index) {
                match attempt {
                    Some(attempt) if told.replace((attempt.session, 0)) != Some((attempt.session, 0)) => {
                        cx.reply(attempt.session, order)
                    }
                    Some(_) => {}
                    None => {
                        let has_passed_it =
                            executor.instances.get(&step.work_item).filter(|it| it.next() > Some(step.index));
                        doomed = doomed.or(has_passed_it.map(|instance| instance.session));
                    }
                }
                return true;
            }
            if shard_log.tables().work_item(step.work_item).is_some_and(WorkItem::is_unsure_link) {
                let hangs_at = executor.attempts.get(&cancel.task).map(|attempt| attempt.started_at() + HANG_TIMEOUT);
                if hangs_at.is_none_or(|at| cx.now < at) {
                    self.look_at = earliest([self.look_at, hangs_at.or(Some(cx.now + HANG_TIMEOUT))]);
                    return true;
                }
            }
            let function = || shard_log.tables().step(*step).expect("a cancelled step is open").spec.label.clone();
            let may_have_overlapped = shard_log.tables().work_item(step.work_item).is_some_and(|work_item| {
                let is_first = || work_item.indices().find(|index| work_item.is_open(*index)) == Some(step.index);
                work_item.has_state()
                    && (work_item.spec().is_concurrent() || (!work_item.has_one_thread() && is_first()))
            });
            // It must not live to read the cancellation of a child whose result it may have read before.
            let must_not_go_on = cancel.recursive
                && shard_log.tables().work_item(step.work_item).is_some_and(WorkItem::has_unsure_children);
            let failure = match Whereabouts::of(executor, cancel.task) {
                // Other calls may have seen the turns that it took in an earlier run, so a replay needs them.
                Whereabouts::Queued if may_have_overlapped => return true,
                Whereabouts::Queued => Failure::Cancelled { function: function() },
                // It will be running, or queued again, in a moment.
                Whereabouts::Bundled => return true,
                Whereabouts::Sent(worker) if (cancel.force || must_not_go_on) && step.work_item == cancel.task => {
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
                    let is_repeat =
                        cancel.serial >= Cancel::OF_A_STEP && !self.delivered.insert((*step, cancel.serial));
                    let is_latest = told.replace((worker, cancel.serial)) == Some((worker, cancel.serial));
                    if !(is_latest || (is_repeat && is_told)) {
                        cx.reply(worker, Reply::Cancel(cancel.task));
                    }
                    return true;
                }
            };
            shard_log.commit(cx, Record::Skip { step: *step, failure });
            false
        });
        let retired = || self.retiring.iter().copied().find(|worker| !executor.is_busy(*worker));
        let overdue =
            || self.departing.iter().find(|(_, by)| by.is_some_and(|by| by <= cx.now)).map(|(worker, _)| *worker);
        doomed.or(self.silenced.first().copied()).or_else(retired).or_else(overdue)
    }

    pub fn is_idle(&self) -> bool {
        self.cancelled.is_empty() && self.retiring.is_empty() && self.silenced.is_empty() && self.departing.is_empty()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.departing.values().flatten().copied().chain(self.look_at).min()
    }
}
