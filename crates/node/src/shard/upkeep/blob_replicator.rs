//! Sees to it that a shard's blobs can be had again: by copying them before their records are saved, or by rebuilding
//! them.

use upwell_protocol::watch::{Subject, What};
use upwell_protocol::{Blob, BlobId, Body, CallerId, Failure, Lsn, Map, Need, Purpose, Value};
use upwell_store::tables::{Record, RecoverySource};

use super::pricing::MAX_EXCESS_RATIO;
use super::reruns::Reruns;
use super::shared_inputs::SharedInputs;
use crate::Output;
use crate::context::Context;
use crate::shard::log::{Deferred, Mark, ProvisionalBlobs, ShardLog, Visibility, Waiter};

pub(crate) struct BlobReplicator {
    /// Blobs on their way to the shard's copies that no record names yet, and whether one may.
    copying: Map<BlobId, bool>,
    pub reruns: Reruns,
    pub shared_inputs: SharedInputs,
    pub rebuilt: u64,
}

impl BlobReplicator {
    pub fn new(caller: CallerId) -> Self {
        BlobReplicator {
            copying: Map::default(),
            reruns: Reruns::new(caller),
            shared_inputs: SharedInputs::default(),
            rebuilt: 0,
        }
    }

    /// Returns whether a record may name this value now. Either way, [`BlobReplicator::let_go`] must follow in the end.
    /// A later call may make the copying more urgent.
    pub fn secure(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        waiter: Waiter,
        value: &Value,
        purpose: Purpose,
    ) -> bool {
        let new = value
            .blob()
            .filter(|blob| blob.rebuild_us == 0 && !shard_log.tables().objects().contains(blob.id.object()));
        new.is_none_or(|blob| self.copy(cx, shard_log, waiter, blob.id, purpose) || self.attach(cx, shard_log, blob))
    }

    /// Lets the record go with its blob, and not after it, which saves a round trip. Every later save of the shard then
    /// waits for the blob too, so this is only for one that is on its way. If others are waiting for saves, it is left
    /// until this node has written the blob: the copies will have had as long by the time that the record reaches them.
    fn attach(&mut self, cx: &mut Context, shard_log: &ShardLog, blob: &Blob) -> bool {
        let is_attached = cx.blobs.is_pushed(blob.id)
            && (shard_log.awaited().is_none() || cx.blobs.is_written(blob.id))
            && !cx.disks.may_lack(blob.size_bytes)
            && cx.copies.attach_blob(cx.now, blob.id);
        self.copying.insert(blob.id, is_attached);
        is_attached
    }

    /// For the values of one request, which may soon be freed. Lets its record name them without copying them yet,
    /// if it can. Returns false if the request had better wait for earlier ones to be copied.
    pub fn put_off_copying<'a>(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        waiter: Waiter,
        values: impl Iterator<Item = &'a Value>,
    ) -> bool {
        let is_new = |blob: &&Blob| {
            blob.rebuild_us == 0
                && !self.copying.contains_key(&blob.id)
                && !shard_log.tables().objects().contains(blob.id.object())
        };
        let blobs: Vec<_> = values.filter_map(Value::blob).filter(is_new).collect();
        let size_bytes: u64 = blobs.iter().map(|blob| blob.size_bytes).sum();
        let (limit_bytes, used_bytes) =
            (ProvisionalBlobs::limit_bytes(cx, shard_log.shard), shard_log.provisional.used_bytes());
        if blobs.is_empty() || size_bytes > limit_bytes || cx.disks.may_lack(used_bytes + size_bytes) {
            return true;
        }
        if used_bytes + size_bytes > limit_bytes && !shard_log.has_reached(Mark::Replicated, shard_log.appended()) {
            shard_log.wait_for(Mark::Replicated, shard_log.appended(), Deferred::Retry(waiter));
            return false;
        }
        for blob in blobs {
            if !self.copying.contains_key(&blob.id) && shard_log.provisional.add(cx, blob) {
                self.copying.insert(blob.id, true);
            }
        }
        true
    }

    /// The request that names this value must wait its turn, but its blob need not. [`BlobReplicator::let_go`] must
    /// follow.
    pub fn copy_ahead(&mut self, cx: &mut Context, shard_log: &ShardLog, value: &Value) {
        let is_new =
            |blob: &&Blob| cx.blobs.is_present(blob.id) && !shard_log.tables().objects().contains(blob.id.object());
        if let Some(blob) = value.blob().filter(is_new) {
            self.start_copying(cx, blob.id, Purpose::Awaited);
        }
    }

    fn copy(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        waiter: Waiter,
        blob: BlobId,
        purpose: Purpose,
    ) -> bool {
        let copied = self.start_copying(cx, blob, purpose);
        if !copied {
            shard_log.unpark(blob.object(), waiter);
            shard_log.park(blob.object(), waiter);
        }
        copied
    }

    /// Whether the copies have the blob yet, if they have been sent it.
    pub fn progress(&self, blob: BlobId) -> Option<bool> {
        self.copying.get(&blob).copied()
    }

    /// Returns whether the copies have the blob already.
    fn start_copying(&mut self, cx: &mut Context, blob: BlobId, purpose: Purpose) -> bool {
        let copied = *self.copying.entry(blob).or_insert_with(|| {
            cx.blobs.handle_copying(cx.now, blob, purpose, cx.view, cx.outbox);
            cx.copies.keep_blob(cx.now, blob);
            false
        });
        if !copied && purpose == Purpose::Awaited {
            cx.blobs.hasten_copying(blob, cx.view, cx.outbox);
        }
        copied
    }

    /// Copies a blob that has only lineage, if its bytes are here. Call it until it returns true.
    pub fn preserve(&mut self, cx: &mut Context, shard_log: &mut ShardLog, blob: BlobId) -> bool {
        if self.reruns.covers(blob) {
            // That ends in a copy anyway.
            return true;
        }
        if matches!(shard_log.tables().objects().recovery_source(blob), Some(RecoverySource::Lineage { .. }))
            && cx.blobs.is_present(blob)
        {
            if !self.start_copying(cx, blob, Purpose::Awaited) {
                return false;
            }
            shard_log.commit(cx, Record::Copied(blob));
        }
        self.let_go(shard_log, blob);
        true
    }

    pub fn handle_copied(&mut self, shard_log: &mut ShardLog, blob: BlobId) {
        self.copying.entry(blob).and_modify(|copied| *copied = true);
        shard_log.wake(blob.object());
    }

    /// The record that was to name this blob has been committed, or never will be.
    pub fn let_go(&mut self, shard_log: &mut ShardLog, blob: BlobId) {
        self.copying.remove(&blob);
        if !shard_log.tables().objects().contains(blob.object()) {
            self.drop_once_saved(shard_log, blob);
        }
    }

    pub fn handle_freed(&mut self, cx: &mut Context, shard_log: &mut ShardLog, blob: BlobId) {
        if blob.owner() == shard_log.shard && self.is_unused(shard_log, blob) {
            cx.copies.note_blob_freed(cx.now, blob, shard_log.appended());
            cx.blobs.copy_sizes.remove(blob);
        }
        self.drop_once_saved(shard_log, blob);
    }

    fn is_unused(&self, shard_log: &ShardLog, blob: BlobId) -> bool {
        !shard_log.tables().objects().contains(blob.object()) && !self.copying.contains_key(&blob)
    }

    /// Until the record that freed it is saved, a new primary would still need the blob, unless it was provisional.
    fn drop_once_saved(&mut self, shard_log: &mut ShardLog, blob: BlobId) {
        shard_log.wake(blob.object());
        let is_unused = self.is_unused(shard_log, blob);
        let needed_until = if is_unused && shard_log.provisional.remove(blob) { Lsn(0) } else { shard_log.appended() };
        shard_log.defer(Mark::Saved, needed_until, Deferred::DropBlob(blob));
    }

    pub fn drop_blob(&mut self, cx: &mut Context, shard_log: &ShardLog, blob: BlobId) {
        if !self.is_unused(shard_log, blob) {
            return;
        }
        if blob.owner() == shard_log.shard {
            cx.copies.drop_blob(cx.now, blob);
            self.reruns.forget_failures(blob);
        }
        cx.blobs.free(blob);
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        let is_held = |blob: BlobId| shard_log.tables().objects().contains(blob.object());
        self.shared_inputs.poll(cx.now, 1.0 + MAX_EXCESS_RATIO, is_held);
        let mut to_copy = std::mem::take(&mut self.shared_inputs.to_copy);
        to_copy.retain(|blob| !self.preserve(cx, shard_log, *blob));
        self.shared_inputs.to_copy = to_copy;
        while let Some(blobs) = self.reruns.poll(cx, shard_log) {
            blobs.into_iter().for_each(|blob| self.rebuild(cx, shard_log, blob));
        }
    }

    /// Takes the next step towards having a lost blob's bytes again. The re-run is an ordinary task, so if its own
    /// arguments are lost too, fetching them starts their rebuilds in turn.
    pub fn rebuild(&mut self, cx: &mut Context, shard_log: &mut ShardLog, id: BlobId) {
        let waiter = Waiter::Rebuild(id);
        let (producer, index, blob) = match shard_log.tables().objects().recovery_source(id) {
            Some(RecoverySource::Lineage { producer, index, blob }) => (producer, *index, *blob),
            Some(RecoverySource::Broken(failure)) => return cx.blobs.give_up(cx.now, id, failure.clone(), cx.outbox),
            Some(RecoverySource::Copied) if cx.blobs.is_nowhere(id, cx.view) => {
                return cx.blobs.give_up(cx.now, id, Failure::Lost, cx.outbox);
            }
            _ => return self.end_rebuild(cx, shard_log, id),
        };
        if cx.blobs.is_present(id) && !self.reruns.covers(id) {
            return;
        }
        let Some(rerun) = self.reruns.demand(cx.now, id, producer.id) else { return };
        let (result, function) = (rerun.id.result(index), rerun.label.clone());
        shard_log.unpark(result, waiter);
        let Ok(mut values) = shard_log.gather(cx, waiter, &[result], 0, Visibility::Nondeterministic) else { return };
        let Value { body, is_error, .. } = values.remove(0);
        match body {
            Body::Blob(Blob { id: from, digest, .. }) if digest == blob.digest => {
                if !cx.blobs.is_present(id) {
                    cx.outbox.push(Output::CopyBlob { from, to: id });
                    return shard_log.park(id.object(), waiter);
                }
                // What was lost once is copied this time, if there is room.
                let lacks_room = cx.disks.shortage(cx.view, shard_log.shard, blob.size_bytes, Need::Data).is_some();
                if self.copying.contains_key(&id) || !lacks_room {
                    if !self.copy(cx, shard_log, waiter, id, Purpose::Awaited) {
                        return;
                    }
                    shard_log.commit(cx, Record::Copied(id));
                }
                self.reruns.forget_failures(id);
                self.rebuilt += 1;
                cx.event_buffer.note(cx.now, Subject::Blob(id.object()), What::Rebuilt);
            }
            // An input is gone, or cannot be had just now. That has been tried often enough already.
            Body::Failure(failure) if failure.may_pass() => return self.give_up_for_now(cx, shard_log, id, failure),
            Body::Failure(failure @ (Failure::Diverged { .. } | Failure::Expired)) => {
                shard_log.commit(cx, Record::Broken { blob: id, failure })
            }
            // The first may be only the loss of the shard that the re-run had gone to.
            Body::Failure(failure @ Failure::Lost) if self.reruns.is_retry(id) => {
                shard_log.commit(cx, Record::Broken { blob: id, failure })
            }
            Body::Failure(Failure::Lost | Failure::Cancelled { .. } | Failure::Aborted { .. }) => {
                return self.reruns.retry(cx, shard_log, id);
            }
            body if is_error => {
                if !self.reruns.count_failure(cx.now, id) {
                    return self.reruns.retry(cx, shard_log, id);
                }
                let how = if let Body::Failure(failure) = body { failure.to_string() } else { "it raised".into() };
                let difference =
                    format!("has failed each time ({how}), so it is not deterministic. A later read tries again");
                return self.give_up_for_now(cx, shard_log, id, Failure::ReplayDiffered { function, difference });
            }
            _ => shard_log.commit(cx, Record::Broken { blob: id, failure: Failure::Diverged { function } }),
        }
        self.end_rebuild(cx, shard_log, id);
        shard_log.wait_for(Mark::Saved, shard_log.appended(), Deferred::Retry(waiter));
    }

    /// Nothing is saved, so the blob keeps its lineage.
    fn give_up_for_now(&mut self, cx: &mut Context, shard_log: &mut ShardLog, blob: BlobId, failure: Failure) {
        cx.blobs.give_up(cx.now, blob, failure, cx.outbox);
        self.end_rebuild(cx, shard_log, blob);
    }

    fn end_rebuild(&mut self, cx: &mut Context, shard_log: &mut ShardLog, blob: BlobId) {
        if self.reruns.end(cx, shard_log, blob) {
            self.let_go(shard_log, blob);
        }
    }
}
