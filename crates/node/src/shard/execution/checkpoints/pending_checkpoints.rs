//! Checkpoints that are written while their workers go on: savepoints, and images of actors' processes.
//!
//! Only a worker knows what these cost it, so it chooses their moments. The node notes how far the history had got at
//! that moment, copies the bytes under the flow control for checkpoints, and only then cuts the history there.

use upwell_protocol::session::{Capture, Reply};
use upwell_protocol::{Map, Need, Purpose, SessionId, Time, Value};
use upwell_store::tables::{By, Extent, Prefix, Progress, Record, StepId, WorkItem};

use crate::context::Context;
use crate::shard::log::{ShardLog, Waiter};
use crate::shard::upkeep::BlobReplicator;

/// By worker.
#[derive(Default)]
pub(crate) struct PendingCheckpoints(Map<SessionId, PendingCheckpoint>);

struct PendingCheckpoint {
    point: Point,
    /// Once its worker has written it, with the lease that is to hold its base.
    written: Option<(Capture, By)>,
}

/// Where in its work item a checkpoint was taken.
#[derive(Clone, Copy)]
pub(crate) struct Point {
    pub step: StepId,
    /// `None` if it was before the step began.
    pub covered: Option<Prefix>,
    pub background: Extent,
    pub at: Time,
}

impl Point {
    /// Another checkpoint may have overtaken it, or its step may be over for good.
    fn is_in(&self, work_item: &WorkItem) -> bool {
        match self.covered {
            Some(_) => work_item.step(self.step.index).is_some_and(|step| step.progress != Progress::Skipped),
            None => {
                let is_overtaken = work_item.savepoint().is_some_and(|(index, _)| index >= self.step.index);
                work_item.indices().start <= self.step.index && !is_overtaken
            }
        }
    }
}

impl PendingCheckpoints {
    /// Without a `point`, the worker has chosen a moment at which it could not be resumed.
    pub fn begin(&mut self, worker: SessionId, point: Option<Point>) {
        if let Some(point) = point {
            self.0.entry(worker).or_insert(PendingCheckpoint { point, written: None });
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn is_under_way(&self, worker: SessionId) -> bool {
        self.0.contains_key(&worker)
    }

    /// Call [`PendingCheckpoints::advance`] next.
    pub fn end(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        (worker, lease): (SessionId, By),
        capture: Option<Capture>,
    ) {
        let pending_checkpoint = self.0.get_mut(&worker);
        if pending_checkpoint.as_ref().is_some_and(|pending_checkpoint| pending_checkpoint.written.is_some()) {
            return let_go(shard_log, blob_replicator, capture);
        }
        match (pending_checkpoint, capture) {
            (Some(pending_checkpoint), Some(capture)) if has_room(cx, shard_log, &capture) => {
                pending_checkpoint.written = Some((capture, lease))
            }
            (_, capture) => {
                let_go(shard_log, blob_replicator, capture);
                self.0.remove(&worker);
                cx.reply(worker, Reply::Checkpointed { is_kept: false });
            }
        }
    }

    /// Cuts the history once the worker's checkpoint is copied, and then returns where.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        worker: SessionId,
        purpose: Purpose,
    ) -> Option<Point> {
        let PendingCheckpoint { point, written: Some((capture, lease)) } = self.0.get(&worker)? else { return None };
        let (point, tables) = (*point, shard_log.tables());
        let is_base_new = capture.base.iter().all(|(id, _)| !tables.objects().contains(id.result(0)));
        let is_kept =
            is_base_new && tables.work_item(point.step.work_item).is_some_and(|work_item| point.is_in(work_item));
        if is_kept {
            let uncopied = capture
                .values()
                .filter(|it| !blob_replicator.secure(cx, shard_log, Waiter::PendingCheckpoint(worker), it, purpose));
            if uncopied.count() > 0 {
                return None;
            }
            if let Some((id, value)) = capture.base.clone() {
                shard_log.commit(cx, Record::Put { by: *lease, id, value, program: None, is_arguments: false });
            }
            let (step, state) = (point.step, capture.state.clone());
            let record = match point.covered {
                Some(covered) => Record::Savepoint { step, covered, state },
                None => Record::Checkpoint { step, background: point.background, state, is_image: true },
            };
            shard_log.commit(cx, record);
            if point.covered.is_some() && point.background != Extent::default() {
                shard_log.commit(cx, Record::CutBackground(step.work_item, point.background));
            }
            if capture.is_unrepeatable {
                shard_log.commit(cx, Record::DropRetainedLog(step.work_item));
            }
        }
        self.drop(shard_log, blob_replicator, worker);
        cx.reply(worker, Reply::Checkpointed { is_kept });
        is_kept.then_some(point)
    }

    /// Gives up one that is being copied, to make room. Returns its worker.
    pub fn give_up_one(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
    ) -> Option<SessionId> {
        let copying = self.0.iter().filter(|(_, pending_checkpoint)| pending_checkpoint.written.is_some());
        let worker = copying.map(|(worker, _)| *worker).min()?;
        self.drop(shard_log, blob_replicator, worker);
        cx.reply(worker, Reply::Checkpointed { is_kept: false });
        Some(worker)
    }

    pub fn drop(&mut self, shard_log: &mut ShardLog, blob_replicator: &mut BlobReplicator, worker: SessionId) {
        let_go(
            shard_log,
            blob_replicator,
            self.0
                .remove(&worker)
                .and_then(|pending_checkpoint| pending_checkpoint.written)
                .map(|(capture, _)| capture),
        );
    }
}

fn let_go(shard_log: &mut ShardLog, blob_replicator: &mut BlobReplicator, capture: Option<Capture>) {
    let blobs = capture.iter().flat_map(Capture::values).filter_map(Value::blob);
    blobs.for_each(|blob| blob_replicator.let_go(shard_log, blob.id));
}

/// Whether its blobs are here, and would fit on every copy. Its worker warns if they keep being turned away.
fn has_room(cx: &Context, shard_log: &ShardLog, capture: &Capture) -> bool {
    let blobs = || capture.values().filter_map(Value::blob);
    let size_bytes = blobs().map(|blob| blob.size_bytes).sum();
    let fits = cx.disks.shortage(cx.view, shard_log.shard, size_bytes, Need::Upkeep).is_none();
    fits && blobs().all(|blob| cx.blobs.is_present(blob.id))
}
