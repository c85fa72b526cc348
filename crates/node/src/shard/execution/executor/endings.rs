//! Ends steps: by their replies, or before their time.

use std::collections::{BTreeSet, VecDeque};

use upwell_protocol::session::Finish;
use upwell_protocol::{Duration, Failure, SessionId, TaskId, Time, Value};
use upwell_store::tables::{Progress, Record, StepId, WorkItem};

use super::{Assignment, Executor};
use crate::context::Context;
use crate::shard::execution::attempt::Attempt;
use crate::shard::execution::checkpoints::{Effort, retained_logs};
use crate::shard::execution::divergence::Replay;
use crate::shard::execution::outcome;
use crate::shard::log::ShardLog;
use crate::shard::upkeep::BlobReplicator;

impl Executor {
    pub fn finish(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        task: TaskId,
        mut finish: Finish,
    ) {
        let mut attempt = self.end_attempt(cx.now, shard_log, task);
        let id = attempt.step;
        let Some(step) = shard_log.tables().step(id) else { return };
        if let Some(code) = step.spec.code() {
            self.run_times.note(code, Duration::from_micros(finish.took_us.into()));
            self.long_runs.note(code, cx.now - attempt.started_at());
            self.memory_kills.note_finish(code);
        }
        if task.caller.shard != shard_log.shard
            && !self.instances.contains_key(&id.work_item)
            && self.worker_pool.local.has_brief_queue()
        {
            self.pooling.start(task.caller.shard);
        }
        let instance = self.instances.get(&id.work_item).zip(shard_log.tables().work_item(id.work_item));
        if instance.is_some() {
            self.worker_pool.local.note_actors_work(Duration::from_micros(finish.work_us.into()));
        }
        let partial = finish
            .checkpoint
            .take_if(|_| id.index > 0 && instance.is_some_and(|(it, work_item)| it.is_catching_up(work_item)));
        if let Some(blob) = partial.as_ref().and_then(Value::blob) {
            blob_replicator.let_go(shard_log, blob.id);
        }
        let replay = Replay { attempt: &mut attempt, instance: self.instances.get_mut(&id.work_item) };
        let has_checkpoint = finish.checkpoint.is_some();
        outcome::record(cx, shard_log, replay, finish);
        if has_checkpoint {
            retained_logs::trim(cx, shard_log, id.work_item, self.instances.len());
        }
        self.pump(cx, shard_log, blob_replicator, id.work_item);
    }

    /// The worker will not begin this step, because it is cancelled. Or it has run it, and the reply meets a `refusal`.
    pub fn withdraw(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        task: TaskId,
        refusal: Option<Failure>,
    ) {
        let id = self.end_attempt(cx.now, shard_log, task).step;
        self.instances
            .entry(id.work_item)
            .and_modify(|instance| instance.handle_finished(cx.now, id, Effort::default(), None));
        if let Some(step) = shard_log.tables().step(id).filter(|step| step.progress == Progress::Open) {
            let failure = refusal.unwrap_or_else(|| Failure::Cancelled { function: step.spec.label.clone() });
            shard_log.commit(cx, Record::Skip { step: id, failure });
        }
        self.pump(cx, shard_log, blob_replicator, id.work_item);
    }

    pub fn may_abort(&self, shard_log: &ShardLog, task: Option<TaskId>) -> bool {
        task.and_then(|task| self.attempts.get(&task)).is_some_and(|attempt| self.may_leave_out(shard_log, attempt))
    }

    fn may_leave_out(&self, shard_log: &ShardLog, attempt: &Attempt) -> bool {
        let instance = self.actor_on(attempt.session).and_then(|actor| self.instances.get(&actor));
        let has_one_thread =
            || shard_log.tables().work_item(attempt.step.work_item).is_some_and(WorkItem::has_one_thread);
        self.may_be_running(shard_log, attempt)
            && instance.is_none_or(|it| has_one_thread() || attempt.step.index == 0 || it.has_not_shown(attempt))
    }

    fn may_be_running(&self, shard_log: &ShardLog, attempt: &Attempt) -> bool {
        let instance = self.actor_on(attempt.session).and_then(|actor| self.instances.get(&actor));
        shard_log.tables().work_item(attempt.step.work_item).is_some_and(|it| it.is_open(attempt.step.index))
            && instance.is_none_or(|instance| instance.allows_overlap() || instance.running() == Some(attempt.step))
    }

    /// Fails what the worker is running, as far as a replay can do without it. If it fails anything, the worker must
    /// go.
    ///
    /// Where an actor has several threads, one may have shown what another's call has done so far. That call stays.
    pub fn abort(&mut self, cx: &mut Context, shard_log: &mut ShardLog, worker: SessionId, failure: &Failure) -> bool {
        let steps = self.steps_on(worker, |attempt| self.may_leave_out(shard_log, attempt));
        self.fail_steps(cx, shard_log, worker, steps, |_| failure.clone())
    }

    /// The same for all that it is running, since none of that can have an output snapshot. A call that was seen is
    /// unwound.
    pub fn fail_obstructed(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        worker: SessionId,
        reason: &str,
    ) -> bool {
        let steps = self.steps_on(worker, |attempt| self.may_be_running(shard_log, attempt) && !attempt.is_pending());
        self.fail_steps(cx, shard_log, worker, steps, |label| Failure::obstructed(label, reason))
    }

    /// The same for the step whose native code has written to a stored value.
    pub fn fail_for_write(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        worker: SessionId,
        writer: Option<TaskId>,
    ) -> bool {
        let writer = self.attempt(worker, writer).map(|attempt| attempt.step);
        let steps = self.steps_on(worker, |it| Some(it.step) == writer && self.may_be_running(shard_log, it));
        self.fail_steps(cx, shard_log, worker, steps, |label| {
            let function = format!("{label} (which wrote to a read-only argument or result of `get`: copy that first)");
            match writer.is_some_and(|step| step.index > 0) {
                true => Failure::CallCrashed { function, crashes: 1 },
                false => Failure::WorkerCrashed { function, crashes: 1 },
            }
        })
    }

    fn steps_on(&self, worker: SessionId, is_meant: impl Fn(&Attempt) -> bool) -> BTreeSet<StepId> {
        self.attempts.values().filter(|it| it.session == worker && is_meant(it)).map(|it| it.step).collect()
    }

    fn fail_steps(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        worker: SessionId,
        steps: BTreeSet<StepId>,
        failure_of: impl Fn(String) -> Failure,
    ) -> bool {
        let instance = self.actor_on(worker).and_then(|actor| self.instances.get(&actor));
        self.never_sent.extend(
            instance.filter(|_| !steps.is_empty()).map(|instance| (instance.work_item, instance.first_never_sent())),
        );
        for &step in &steps {
            let Some(failure) = shard_log.tables().step(step).map(|it| failure_of(it.spec.label.clone())) else {
                continue;
            };
            if instance.is_some() && step.index == 0 {
                shard_log.commit(cx, Record::Fail { work_item: step.work_item, failure });
                break;
            }
            shard_log.commit(cx, Record::Skip { step, failure });
        }
        !steps.is_empty()
    }

    /// A task is left with its resources.
    pub(super) fn remove_attempt(&mut self, shard_log: &mut ShardLog, task: TaskId) -> Attempt {
        let attempt = self.attempts.remove(&task).expect("only a running step ends");
        shard_log.private.remove_all(attempt.private_children());
        self.preparations.end(shard_log, task);
        if !self.instances.contains_key(&attempt.step.work_item) {
            self.workers.assign(attempt.session, Assignment::None);
            if attempt.loan.is_blocked() {
                self.worker_pool.unblock(&attempt);
            }
        }
        attempt
    }

    /// The next task of its dispatch batch, if there is one, inherits its worker and all that it had taken.
    pub(super) fn end_attempt(&mut self, now: Time, shard_log: &mut ShardLog, task: TaskId) -> Attempt {
        let mut attempt = self.remove_attempt(shard_log, task);
        if !self.instances.contains_key(&attempt.step.work_item) {
            let mut followers = attempt.replace_followers(VecDeque::new());
            if let Some(next) = followers.pop_front() {
                self.worker_pool.pass_on(task, next);
                self.begin_task(now, shard_log, next, attempt.session, followers);
                return attempt;
            }
            self.worker_pool.finish(now, attempt.session, task);
            if attempt.is_resumed() {
                self.worker_pool.retire(attempt.session);
            }
        }
        attempt
    }
}
