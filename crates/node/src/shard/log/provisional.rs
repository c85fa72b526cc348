//! Blobs that records name already, though no copy has been sent them.
//!
//! A program that runs ahead often makes a large value, reads it and drops it before anything has to be saved. So
//! does a driver that passes large arguments to brief tasks in a batch.
//!
//! A log entry is kept whole or not at all, so a blob that is made and freed within one is in no state that could be
//! recovered, and need never be copied. Those that are still alive when the entry closes become its attachments.

use std::collections::BTreeMap;

use upwell_protocol::{Blob, BlobId, Duration, Lsn, Purpose, ShardId, Time};

use crate::context::Context;

/// Every later save of the shard waits for its attachments, so they are kept to this many of the link's windows.
const MAX_WINDOWS: u64 = 16;
/// A flush waits for blobs to be freed, but for less time than a fast link would take to copy them...
const BYTES_PER_US_OF_GRACE: u64 = 1_000;
/// ...and for this long at most.
const MAX_GRACE: Duration = Duration::from_millis(16);
/// Most such tasks end between two flushes, however small their arguments.
const BRIEF_TASK: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct ProvisionalBlobs {
    sizes_bytes: BTreeMap<BlobId, u64>,
    total_bytes: u64,
    /// The copies may close the entry only when they are told to.
    holds_entry_open: bool,
    /// When the flush that is being put off was due.
    due_since: Option<Time>,
    /// Another shard is to hear of one of them, so it will not be freed soon.
    is_hurried: bool,
    /// The attachments that are on their way, and the end of the last entry that has any.
    sent: Option<(u64, Lsn)>,
}

impl ProvisionalBlobs {
    /// How much may be provisional, or on its way.
    pub fn limit_bytes(cx: &Context, shard: ShardId) -> u64 {
        MAX_WINDOWS * cx.blobs.window_to_replicas_bytes(cx.outbox.me, shard, cx.view)
    }

    /// Whether a blob is worth keeping from the copies, for the sake of a task of this length that will free it.
    pub fn would_outlast(blob: &Blob, takes: Duration) -> bool {
        takes <= Self::grace(blob.size_bytes).max(BRIEF_TASK)
    }

    /// How long a flush waits for so many bytes to be freed.
    fn grace(size_bytes: u64) -> Duration {
        Duration::from_micros(size_bytes / BYTES_PER_US_OF_GRACE).min(MAX_GRACE)
    }

    pub fn used_bytes(&self) -> u64 {
        self.total_bytes + self.sent.map_or(0, |(size_bytes, _)| size_bytes)
    }

    /// Returns whether the shard is in a state to take attachments.
    pub fn add(&mut self, cx: &mut Context, blob: &Blob) -> bool {
        let is_held = cx.copies.hold_entry_open_for(blob.id);
        if is_held {
            self.holds_entry_open = true;
            self.total_bytes += blob.size_bytes;
            self.sizes_bytes.insert(blob.id, blob.size_bytes);
        }
        is_held
    }

    /// Returns whether the blob was one of these.
    pub fn remove(&mut self, blob: BlobId) -> bool {
        self.sizes_bytes.remove(&blob).inspect(|size_bytes| self.total_bytes -= size_bytes).is_some()
    }

    pub fn handle_mentioned(&mut self, blob: BlobId) {
        self.is_hurried |= self.sizes_bytes.contains_key(&blob);
    }

    pub fn handle_replicated(&mut self, through: Lsn) {
        self.sent.take_if(|(_, end)| *end <= through);
    }

    /// Whether a flush that is due had better wait. Behind earlier attachments it would have to anyway.
    pub fn delays_flush(&mut self, now: Time, flushed: Lsn) -> bool {
        if self.sizes_bytes.is_empty() {
            self.due_since = None;
            return false;
        }
        self.due_since.get_or_insert(now);
        self.flush_at(flushed).is_none_or(|at| now < at)
    }

    pub fn is_delaying(&self) -> bool {
        self.due_since.is_some()
    }

    /// When to stop delaying, unless that waits for a save.
    pub fn flush_at(&self, flushed: Lsn) -> Option<Time> {
        let grace = Self::grace(self.total_bytes);
        let since = self.due_since.filter(|_| self.sent.is_none_or(|(_, end)| end > flushed))?;
        Some(if self.is_hurried { since } else { since + grace })
    }

    /// Call after each record.
    pub fn attach_if_entry_is_full(&mut self, cx: &mut Context, shard: ShardId, end: Lsn) {
        if self.holds_entry_open && cx.copies.is_entry_full(shard) {
            self.attach(cx, shard, end);
        }
    }

    /// Call before anything flushes the log, which ends at `end`.
    pub fn attach(&mut self, cx: &mut Context, shard: ShardId, end: Lsn) {
        if !self.holds_entry_open {
            return;
        }
        let sent = if self.sizes_bytes.is_empty() { self.sent } else { Some((self.used_bytes(), end)) };
        let blobs = std::mem::replace(self, ProvisionalBlobs { sent, ..Self::default() }).sizes_bytes;
        for &blob in blobs.keys() {
            cx.blobs.handle_copying(cx.now, blob, Purpose::Awaited, cx.view, cx.outbox);
            cx.copies.keep_blob(cx.now, blob);
        }
        cx.copies.release_entry(cx.now, shard, blobs.into_keys());
    }
}
