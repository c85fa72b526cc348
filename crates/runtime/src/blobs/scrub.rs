//! When to check each blob's file. Damage that nobody reads would otherwise build up until it had struck every copy.

use upwell_protocol::{BlobId, Duration, Time};

/// Most blobs are gone within this, and so are never checked.
const ROUND_GAP: Duration = Duration::from_secs(600);
const FILE_GAP: Duration = Duration::from_millis(20);
const BYTES_PER_MS: u64 = 16 << 10;

#[derive(Default)]
pub struct Rounds {
    /// What is left of the round that is under way, or else all of the next.
    left: Vec<BlobId>,
    next_at: Option<Time>,
}

impl Rounds {
    /// The blob to check now, if any. It may have been removed since its round was planned.
    pub fn next(&mut self, now: Time, blobs: impl Iterator<Item = BlobId>) -> Option<BlobId> {
        if self.next_at.is_some_and(|at| now < at) {
            return None;
        }
        let blob = self.left.pop();
        if blob.is_none() {
            self.left.extend(blobs);
            self.next_at = self.left.first().map(|_| now + ROUND_GAP);
        }
        blob
    }

    pub fn pay_for(&mut self, now: Time, size_bytes: u64) {
        self.next_at = Some(now + FILE_GAP + Duration::from_millis(size_bytes / BYTES_PER_MS));
    }

    pub fn deadline(&self) -> Option<Time> {
        self.next_at
    }
}
