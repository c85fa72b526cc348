//! How long a blob stays once no copy of its shard needs it.

use std::collections::BTreeSet;

use upwell_protocol::{BlobId, Duration, Time};

use super::{BlobEvent, Blobs};
use crate::Output;
use crate::context::Outbox;

/// A popular blob stays this long after it was last wanted, for the next task or the next reader down the tree. That
/// is longer than a reader ever takes to ask again.
pub(super) const LINGER: Duration = Duration::from_secs(5);
const SWEEP_GAP: Duration = Duration::from_secs(1);

/// Blobs that may have no use, such as one whose writer died before naming it.
#[derive(Default)]
pub(crate) struct Suspects {
    blobs: BTreeSet<BlobId>,
    sweep_at: Option<Time>,
}

impl Suspects {
    /// Has the blob looked at in the next sweep.
    pub fn add(&mut self, now: Time, blob: BlobId) {
        self.blobs.insert(blob);
        self.sweep_at.get_or_insert(now + SWEEP_GAP);
    }

    pub fn poll(&mut self, now: Time) -> BTreeSet<BlobId> {
        self.sweep_at.take_if(|at| *at <= now).map(|_| std::mem::take(&mut self.blobs)).unwrap_or_default()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.sweep_at
    }
}

impl Blobs {
    /// Whether the bytes may have just come from their writer.
    pub fn is_fresh(&self, blob: BlobId) -> bool {
        self.entries.get(&blob).is_some_and(|entry| entry.present.is_some() && !entry.freed)
    }

    pub fn free(&mut self, blob: BlobId) {
        self.entries.entry(blob).and_modify(|entry| entry.freed = true);
        self.events.push_back(BlobEvent::Freed(blob));
    }

    pub fn suspect_all(&mut self, now: Time) {
        self.entries.keys().for_each(|blob| self.suspects.add(now, *blob));
    }

    /// Removes a blob that no shard here has a use for, unless it is kept. One that is popular goes in a later sweep.
    pub fn discard(&mut self, now: Time, blob: BlobId, out: &mut Outbox) {
        let Some(entry) = self.entries.get(&blob).filter(|entry| !entry.kept) else { return };
        if entry.lingers_until.max(entry.expected_until).is_some_and(|until| now < until) {
            self.suspects.add(now, blob);
        } else {
            self.pulls.stop(blob);
            self.downloads.cancel(now, blob, out);
            if self.entries.remove(&blob).is_some_and(|entry| entry.present.is_some()) {
                self.repair_writes.end(blob);
                out.push(Output::RemoveBlob(blob));
            }
        }
    }
}
