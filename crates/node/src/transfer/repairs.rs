//! Repairs can arrive faster than a disk writes them. Those that wait do so here, so that the disk's own queue stays
//! short for the blobs that somebody awaits.

use std::collections::VecDeque;

use upwell_protocol::{BlobId, Map, Purpose};

use crate::Output;
use crate::context::Outbox;

/// No further write begins while this much is being written.
const WRITING_LIMIT_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub struct RepairWrites {
    /// Some may have ended since.
    queue: VecDeque<BlobId>,
    /// These two have each blob's size.
    waiting: Map<BlobId, u64>,
    writing: Map<BlobId, u64>,
}

impl RepairWrites {
    pub fn add(&mut self, blob: BlobId, size_bytes: u64) {
        if !self.writing.contains_key(&blob) && self.waiting.insert(blob, size_bytes).is_none() {
            self.queue.push_back(blob);
        }
    }

    /// The blob is on disk, or is gone.
    pub fn end(&mut self, blob: BlobId) {
        self.writing.remove(&blob);
        self.waiting.remove(&blob);
    }

    pub fn poll(&mut self, out: &mut Outbox) {
        while let Some(blob) = self.queue.pop_front_if(|_| self.writing.values().sum::<u64>() < WRITING_LIMIT_BYTES) {
            let Some(size_bytes) = self.waiting.remove(&blob) else { continue };
            self.writing.insert(blob, size_bytes);
            out.push(Output::PersistBlob { blob, purpose: Purpose::Repair });
        }
    }
}
