//! The records that have been appended and not yet flushed.

use bytes::Bytes;
use serde::Serialize;
use upwell_protocol::replication::{Entry, Position};
use upwell_protocol::{BlobId, Lsn, codec};

use crate::copies::log::Log;

pub struct Batch {
    entry_bytes: usize,
    /// The end of the last entry that was closed.
    closed_at: Position,
    lsn: Lsn,
    /// Reused, so that an entry costs one allocation of just its size.
    open: Vec<u8>,
    attachments: Vec<BlobId>,
    /// The open entry may name blobs that it has yet to be given, so it must not close.
    is_held_open: bool,
    /// The records that are being appended must all be kept, or none. So the open entry must not close either.
    is_in_transaction: bool,
    closed: Vec<Entry>,
    /// What each entry says of the log before it.
    pub saved_index: u64,
}

impl Batch {
    pub fn new(after: Position, saved_index: u64, entry_bytes: usize) -> Self {
        Self {
            entry_bytes,
            closed_at: after,
            lsn: after.lsn,
            open: Vec::new(),
            attachments: Vec::new(),
            is_held_open: false,
            is_in_transaction: false,
            closed: Vec::new(),
            saved_index,
        }
    }

    /// A record that nothing will ever read is counted without being encoded.
    pub fn append<R: Serialize>(&mut self, record: &R, will_be_read: bool) -> Lsn {
        self.lsn.0 += 1;
        if will_be_read {
            codec::encode_into(record, &mut self.open);
        }
        self.close_entry_if_full();
        self.lsn
    }

    pub fn set_in_transaction(&mut self, is_in_transaction: bool) -> bool {
        let was_in_transaction = std::mem::replace(&mut self.is_in_transaction, is_in_transaction);
        self.close_entry_if_full();
        was_in_transaction
    }

    pub fn is_entry_full(&self) -> bool {
        self.open.len() >= self.entry_bytes
    }

    pub fn hold_entry_open(&mut self) {
        self.is_held_open = true;
    }

    pub fn release_entry(&mut self) {
        self.is_held_open = false;
        self.close_entry_if_full();
    }

    fn close_entry_if_full(&mut self) {
        if self.is_entry_full() && !self.is_held_open && !self.is_in_transaction {
            self.close_entry();
            self.open.shrink_to(2 * self.entry_bytes);
        }
    }

    /// Returns the index of the entry that will carry the blob.
    pub fn attach(&mut self, blob: BlobId) -> u64 {
        self.attachments.push(blob);
        self.closed_at.index + 1
    }

    /// Appends an entry with no records, unless some are waiting for a flush, which will do as well.
    pub fn flush_empty_entry(&mut self, log: &mut Log) {
        if self.lsn == self.closed_at.lsn && self.closed.is_empty() {
            self.close_entry();
            self.flush(log);
        }
    }

    /// Whether there was anything to flush.
    pub fn flush(&mut self, log: &mut Log) -> bool {
        if self.lsn > self.closed_at.lsn {
            self.close_entry();
        }
        let any = !self.closed.is_empty();
        self.closed.drain(..).for_each(|entry| log.put(entry));
        any
    }

    fn close_entry(&mut self) {
        assert!(!self.is_held_open || self.lsn == self.closed_at.lsn, "an entry closes only with its attachments");
        let mut records = Bytes::copy_from_slice(&self.open);
        self.open.clear();
        while records.len() > 2 * self.entry_bytes {
            self.add_entry(self.closed_at.lsn, records.split_to(self.entry_bytes));
        }
        self.add_entry(self.lsn, records);
    }

    fn add_entry(&mut self, lsn: Lsn, records: Bytes) {
        self.closed_at = Position { index: self.closed_at.index + 1, lsn, ..self.closed_at };
        let attachments = std::mem::take(&mut self.attachments);
        self.closed.push(Entry { at: self.closed_at, records, attachments, saved_index: self.saved_index });
    }
}
