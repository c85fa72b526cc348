//! Blobs that travel with the records that name them, so that both are saved in one round trip.
//!
//! An entry lists its attachments, and each copy treats them as part of it. It does not report the entry until it has
//! them. When it restarts or is promoted, it gives the entry up if they have not come, as it would a torn write.
//!
//! But a blob that is absent may also have been dropped or damaged since. So that rule holds only until a later entry
//! *seals* the attachment, by saying that its entry was saved. The blob is not dropped until the seal is saved too.

use upwell_protocol::{BlobId, Map, Time};

use crate::copies::limits::ATTACHMENT_SEAL_DELAY;
use crate::copies::log::Log;

/// Those whose seal is not saved yet.
#[derive(Default)]
pub struct Attachments {
    blobs: Map<BlobId, Attached>,
    seal_at: Option<Time>,
}

struct Attached {
    index: u64,
    is_dropped: bool,
}

impl Attachments {
    pub fn inherited(log: &Log) -> Self {
        let mut attachments = Self::default();
        log.attachments().for_each(|attachment| attachments.add(attachment.blob, attachment.index));
        attachments
    }

    pub fn add(&mut self, blob: BlobId, index: u64) {
        self.blobs.insert(blob, Attached { index, is_dropped: false });
    }

    pub fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.blobs.keys().copied()
    }

    pub fn contains(&self, blob: BlobId) -> bool {
        self.blobs.contains_key(&blob)
    }

    /// Those of the entries that follow `index`.
    pub fn after(&self, index: u64) -> impl Iterator<Item = BlobId> {
        self.blobs.iter().filter(move |(_, attached)| attached.index > index).map(|(blob, _)| *blob)
    }

    /// Notes whether the blob is to be dropped. Returns whether it is one of these, and so must stay for now.
    pub fn mark(&mut self, blob: BlobId, is_dropped: bool) -> bool {
        self.blobs.get_mut(&blob).map(|attached| attached.is_dropped = is_dropped).is_some()
    }

    /// A saved entry says that the log is saved this far. Returns the blobs that can now be dropped.
    pub fn handle_sealed(&mut self, index: u64) -> Vec<BlobId> {
        let sealed = self.blobs.extract_if(|_, attached| attached.index <= index);
        sealed.filter(|(_, attached)| attached.is_dropped).map(|(blob, _)| blob).collect()
    }

    /// Whether the log has been idle for too long while it needs another entry, to carry an attachment or to seal one.
    pub fn poll(&mut self, now: Time, log: &Log, saved_index: u64) -> bool {
        let needs_entry = |index| index > log.tip().index || (log.saved_index() < index && index <= saved_index);
        if !self.blobs.values().any(|attached| needs_entry(attached.index)) {
            self.seal_at = None;
            return false;
        }
        let is_due = self.seal_at.take_if(|at| *at <= now).is_some();
        self.seal_at.get_or_insert(now + ATTACHMENT_SEAL_DELAY);
        is_due
    }

    pub fn deadline(&self) -> Option<Time> {
        self.seal_at
    }
}
