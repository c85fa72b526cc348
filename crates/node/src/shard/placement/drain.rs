//! Empties the shard of a node that is draining, so that handing it over costs no work.

use upwell_protocol::{BlobId, Duration, Lsn, Need, SessionId, Time};
use upwell_store::tables::RecoverySource;

use super::placer::Placer;
use crate::context::Context;
use crate::shard::execution::Executor;
use crate::shard::log::{AT_ONCE, Mark, ShardLog};
use crate::shard::upkeep::BlobReplicator;

/// How long running steps get to finish. Those that need longer are replayed elsewhere, as after a crash.
const GRACE: Duration = Duration::from_secs(20);

pub(crate) struct Drain {
    /// `None` once it is over.
    grace_until: Option<Time>,
    /// Blobs that are on this node alone. The executor makes no more of them.
    uncopied: Vec<BlobId>,
    /// The end of the log when the last work item and the last blob were seen to.
    emptied_at: Option<Lsn>,
}

impl Drain {
    pub fn begin(now: Time, shard_log: &ShardLog, executor: &mut Executor) -> Self {
        executor.drain();
        Drain {
            grace_until: Some(now + GRACE),
            uncopied: shard_log.tables().objects().lineage_blobs(),
            emptied_at: None,
        }
    }

    /// Passes on every work item that is not running. Returns the worker of an actor that is ready to go, if there is
    /// one.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        executor: &mut Executor,
        blob_replicator: &mut BlobReplicator,
        placer: &mut Placer,
    ) -> Option<SessionId> {
        self.grace_until.take_if(|until| *until <= cx.now);
        if let Some(worker) = executor.packed_actor(shard_log) {
            return Some(worker);
        }
        executor
            .worker_pool
            .evict(shard_log)
            .into_iter()
            .for_each(|work_item| placer.place(cx, shard_log, executor, work_item));
        self.copy_what_fits(cx, shard_log, blob_replicator);
        if self.uncopied.is_empty() && (self.grace_until.is_none() || executor.is_spent(shard_log)) {
            let emptied_at = *self.emptied_at.get_or_insert(shard_log.appended());
            shard_log.flush_by(Mark::Saved, emptied_at, AT_ONCE);
        }
        None
    }

    /// The rest keep their lineage, and leave other shards the room that is kept for checkpoints.
    fn copy_what_fits(&mut self, cx: &mut Context, shard_log: &mut ShardLog, blob_replicator: &mut BlobReplicator) {
        let (shard, mut copying_bytes) = (shard_log.shard, 0);
        self.uncopied.retain(|id| {
            let size_bytes = match shard_log.tables().objects().recovery_source(*id) {
                Some(RecoverySource::Lineage { blob, .. }) => blob.size_bytes,
                _ => 0,
            };
            let lacks = |size_bytes, need| cx.disks.shortage(cx.view, shard, size_bytes, need).is_some();
            match blob_replicator.progress(*id) {
                None if lacks(copying_bytes + size_bytes, Need::Data) => return false,
                Some(false) if self.grace_until.is_none() && lacks(size_bytes, Need::Upkeep) => return false,
                _ => copying_bytes += size_bytes,
            }
            !blob_replicator.preserve(cx, shard_log, *id)
        });
    }

    pub fn is_done(&self, shard_log: &ShardLog) -> bool {
        self.emptied_at.is_some_and(|lsn| shard_log.is_saved(lsn))
    }

    pub fn deadline(&self) -> Option<Time> {
        self.grace_until
    }
}
