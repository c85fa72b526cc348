//! Has what a worker was running start again, once that has gone.

use std::collections::BTreeSet;

use upwell_protocol::{Duration, SessionId, TaskId, Time};
use upwell_store::tables::{Crash, During, Record, WorkItem};

use super::Executor;
use crate::context::Context;
use crate::shard::execution::blame::Blame;
use crate::shard::execution::recording::record_crash;
use crate::shard::execution::worker_pool::keeps_resources;
use crate::shard::execution::{captures, memory_kills};
use crate::shard::log::ShardLog;
use crate::shard::upkeep::BlobReplicator;

/// An actor is never given up for being killed, so from its third death in a row each restart waits this much longer.
const BACKOFF_STEP: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

impl Executor {
    /// The worker's process has ended, and some of its requests may yet be served. It is given nothing more.
    pub fn handle_end(&mut self, worker: SessionId) {
        self.worker_pool.withhold(worker);
        self.host_on(worker).into_iter().for_each(|instance| instance.has_ended = true);
    }

    /// For a worker that has died, ahead of any judgement of that. An output snapshot is progress only against a kill
    /// from outside, since code that is bound to crash may take one each time.
    pub fn credit_progress(&mut self, cx: &mut Context, shard_log: &mut ShardLog, worker: SessionId) {
        let is_for_memory = self.memory_kills.reports.get(&worker).is_some_and(|kill| kill.is_certain);
        if is_for_memory || self.crash_evidence.is_dying(worker) {
            return;
        }
        let on_worker = self.attempts.values_mut().filter(|attempt| attempt.session == worker);
        let further = on_worker.filter_map(|it| it.has_extended_chain.take()?.then_some(it.step));
        for step in further.collect::<BTreeSet<_>>() {
            if shard_log.tables().work_item(step.work_item).is_some_and(|it| it.is_open(step.index)) {
                self.memory_kills.forget(step.work_item);
                shard_log.commit(cx, Record::GotFurther(step));
            }
        }
    }

    /// Has all that the worker was running start again. A crash counts against whatever may have caused it.
    pub fn remove_worker(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        session: SessionId,
        crashed: bool,
    ) {
        let kill = self.memory_kills.reports.remove(&session);
        let crashed = crashed && !kill.is_some_and(|kill| memory_kills::handle(cx, shard_log, self, session, kill));
        let crashed = crashed && !captures::handle_crash(cx, shard_log, self, session);
        self.worker_pool.withhold(session);
        self.pending_checkpoints.drop(shard_log, blob_replicator, session);
        let death = self.crash_evidence.take(session);
        if let Some(task) = self.workers.assignment(session).restoring_task() {
            self.workers.remove(session);
            if let Some(crash) = death.in_restore().filter(|_| crashed && shard_log.tables().work_item(task).is_some())
            {
                shard_log.commit(cx, Record::Crash { work_item: task, crash });
            }
            return self.worker_pool.await_worker(task);
        }
        let on_worker = self.attempts.iter().filter(|(_, attempt)| attempt.session == session);
        let on_worker = on_worker.map(|(task, attempt)| (*task, attempt)).collect();
        let instance = self
            .actor_on(session)
            .and_then(|actor| shard_log.tables().work_item(actor).zip(self.instances.get(&actor)));
        let actors_crash = instance
            .and_then(|(work_item, instance)| death.in_actor(work_item, instance, &on_worker))
            .filter(|_| crashed);
        let first = actors_crash
            .as_ref()
            .and_then(|it| if let During::Steps(steps) = &it.during { steps.first() } else { None });
        let culprit = on_worker.values().find(|attempt| first.is_some_and(|(index, _)| attempt.step.index == *index));
        let is_own_doing = actors_crash.as_ref().is_some_and(|it| it.is_own_doing);
        let actors_changes =
            culprit.map(|it| self.earlier_changes.add(shard_log, it, is_own_doing)).unwrap_or_default();
        let blame = Blame::new(on_worker, death);
        let mut ended = Vec::new();
        for task in blame.running() {
            self.take_back(cx.now, shard_log, task);
            let attempt = match crashed && keeps_resources(shard_log, task) {
                true => self.remove_attempt(shard_log, task),
                false => self.end_attempt(cx.now, shard_log, task),
            };
            ended.push((task, attempt));
        }
        self.worker_pool.forget(session);

        if let Some(actor) = self.workers.remove(session).actor() {
            let mut instance = self.instances.remove(&actor).expect("a hosted actor has a host");
            self.checkpoints.withdraw(actor);
            if let Some(blob) = instance.drop_checkpoint() {
                blob_replicator.let_go(shard_log, blob);
            }
            let is_loss = shard_log.tables().work_item(actor).is_some_and(WorkItem::has_state_to_lose);
            if let Some(crash) = actors_crash.or(is_loss.then_some(Crash { is_own_doing: false, during: During::Rest }))
            {
                record_crash(cx, shard_log, actor, crash, actors_changes);
                self.back_off(cx.now, shard_log, actor);
                self.worker_pool.require_new_worker(cx.now, actor);
            }
            return self.worker_pool.await_worker(actor);
        }
        if crashed {
            blame.record_suspects(cx, shard_log);
        }
        for (task, attempt) in ended {
            let is_to_blame = crashed && blame.falls_on(task) && shard_log.tables().work_item(task).is_some();
            if let Some(crash) = death.in_task(&attempt).filter(|_| is_to_blame) {
                let changes = self.earlier_changes.add(shard_log, &attempt, crash.is_own_doing);
                record_crash(cx, shard_log, task, crash, changes);
            }
            if self.worker_pool.has_started(task) {
                self.worker_pool.await_worker(task);
            } else if !self.evicted.contains_key(&task) {
                self.retry(cx, shard_log, blob_replicator, task);
            }
        }
    }

    fn back_off(&mut self, now: Time, shard_log: &ShardLog, actor: TaskId) {
        if let Some(crashes @ 3..) = shard_log.tables().work_item(actor).map(WorkItem::crashes) {
            let until = now + (BACKOFF_STEP * (crashes - 2)).min(MAX_BACKOFF);
            self.backoffs.insert(actor, until);
            self.alarms.insert((until, actor));
        }
    }
}
