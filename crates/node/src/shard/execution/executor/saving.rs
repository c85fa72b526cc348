//! Actors' checkpoints, and the moves that wait for them.

use std::collections::BTreeSet;

use upwell_protocol::{Duration, SessionId, Time, Value};
use upwell_store::tables::{Record, WorkItem};

use super::Executor;
use crate::context::Context;
use crate::shard::execution::actor::ActorInstance;
use crate::shard::log::ShardLog;
use crate::shard::placement::is_pinned;
use crate::shard::upkeep::BlobReplicator;

impl Executor {
    pub fn drain(&mut self) {
        self.is_draining = true;
        self.alarms.extend(self.instances.keys().map(|actor| (Time(0), *actor)));
    }

    /// The worker of an actor that can move now without replaying anything that a checkpoint could cover.
    pub fn packed_actor(&self, shard_log: &ShardLog) -> Option<SessionId> {
        let leaving =
            self.instances.iter().filter(|(actor, instance)| instance.is_leaving() && !is_pinned(shard_log, **actor));
        let packed = leaving.filter(|(_, instance)| self.is_packed(instance));
        packed.map(|(_, instance)| instance.session).min()
    }

    pub fn is_packed(&self, instance: &ActorInstance) -> bool {
        instance.is_packed() && !self.pending_checkpoints.is_under_way(instance.session)
    }

    /// Whether nothing is running or about to, and only actors that cannot move are left.
    pub fn is_spent(&self, shard_log: &ShardLog) -> bool {
        let is_idle = self.attempts.is_empty()
            && self.worker_pool.has_no_queue()
            && self.workers.restoring_tasks().next().is_none();
        is_idle && self.instances.keys().all(|actor| is_pinned(shard_log, *actor))
    }

    pub fn handle_checkpoint(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        session: SessionId,
        state: Option<Value>,
        took: Duration,
    ) {
        if let Some((actor, instance)) =
            self.actor_on(session).and_then(|actor| Some((actor, self.instances.get_mut(&actor)?)))
        {
            let background = shard_log.tables().work_item(actor).map(WorkItem::background_extent).unwrap_or_default();
            instance.handle_checkpoint(
                cx.now,
                &mut self.checkpoints,
                (state, self.pending_checkpoints.is_under_way(session)),
                background,
                took,
            );
            self.pump(cx, shard_log, blob_replicator, actor);
        }
    }

    pub fn handle_image_written(&mut self, now: Time, worker: SessionId) {
        if let Some(instance) = self.actor_on(worker).and_then(|actor| self.instances.get(&actor)) {
            instance.handle_image_written(now, &mut self.checkpoints);
        }
    }

    /// Room is needed.
    pub fn give_up_retained_logs(&self, cx: &mut Context, shard_log: &mut ShardLog) {
        let running = self.instances.keys().chain(self.attempts.values().map(|attempt| &attempt.step.work_item));
        let spare = running.filter(|work_item| !shard_log.tables().is_retained_log_within(**work_item, 0)).copied();
        spare
            .collect::<BTreeSet<_>>()
            .into_iter()
            .for_each(|work_item| shard_log.commit(cx, Record::DropRetainedLog(work_item)));
    }

    /// Several checkpoints may have been let in for the same room, and each would wait for the others for ever.
    pub fn give_up_a_checkpoint(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
    ) {
        if let Some(worker) = self.pending_checkpoints.give_up_one(cx, shard_log, blob_replicator) {
            return self.alarms.extend(self.actor_on(worker).map(|actor| (cx.now, actor)));
        }
        let copying = self.instances.iter_mut().filter(|(_, instance)| instance.is_copying_checkpoint());
        let Some((&actor, instance)) = copying.min_by_key(|(actor, _)| **actor) else { return };
        instance.drop_checkpoint().into_iter().for_each(|blob| blob_replicator.let_go(shard_log, blob));
        self.checkpoints.withdraw(actor);
        self.pump(cx, shard_log, blob_replicator, actor);
    }

    /// Another shard is gone for good.
    pub fn handle_loss(&mut self, now: Time) {
        for (actor, instance) in &mut self.instances {
            instance.handle_loss();
            self.alarms.insert((now, *actor));
        }
    }
}
