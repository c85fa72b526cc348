//! Repairs can arrive faster than a disk writes them. Those that wait do so here, so that the disk's own queue stays
//! short for the blobs that somebody awaits.

use std::collections::VecDeque;

use upwell_protocol::{BlobId, Map};

use crate::Output;
use crate::context::Outbox;

/// No further write begins while this much is being written.
const WRITING_LIMIT_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub struct RepairWrites {
    /// Each with its size.
    waiting: VecDeque<(BlobId, u64)>,
    writing: Map<BlobId, u64>,
}

impl RepairWrites {
    pub fn add(&mut self, blob: BlobId, size_bytes: u64) {
        self.waiting.push_back((blob, size_bytes));
    }

    /// The blob is on disk, or is gone.
    pub fn end(&mut self, blob: BlobId) {
        if self.writing.remove(&blob).is_none() {
            self.waiting.retain(|(other, _)| *other != blob);
        }
    }

    pub fn poll(&mut self, out: &mut Outbox) {
        while let Some((blob, size_bytes)) =
            self.waiting.pop_front_if(|_| self.writing.values().sum::<u64>() < WRITING_LIMIT_BYTES)
        {
            self.writing.insert(blob, size_bytes);
            out.push(Output::PersistBlob(blob));
        }
    }
}
