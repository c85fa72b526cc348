//! The records that have been appended and not yet flushed.

use bytes::Bytes;
use serde::Serialize;
use upwell_protocol::replication::{Entry, Position};
use upwell_protocol::{Lsn, codec};

use crate::copies::log::Log;

pub struct Batch {
    entry_bytes: usize,
    /// The end of the last entry that was closed.
    closed_at: Position,
    lsn: Lsn,
    /// Reused, so that an entry costs one allocation of just its size.
    open: Vec<u8>,
    closed: Vec<Entry>,
}

impl Batch {
    pub fn new(after: Position, entry_bytes: usize) -> Self {
        Self { entry_bytes, closed_at: after, lsn: after.lsn, open: Vec::new(), closed: Vec::new() }
    }

    /// A record that nothing will ever read is counted without being encoded.
    pub fn append<R: Serialize>(&mut self, record: &R, will_be_read: bool) -> Lsn {
        self.lsn.0 += 1;
        if will_be_read {
            codec::encode_into(record, &mut self.open);
        }
        if self.open.len() >= self.entry_bytes {
            self.close_entry();
            self.open.shrink_to(2 * self.entry_bytes);
        }
        self.lsn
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
        self.closed_at = Position { index: self.closed_at.index + 1, lsn: self.lsn, ..self.closed_at };
        self.closed.push(Entry { at: self.closed_at, records: Bytes::copy_from_slice(&self.open) });
        self.open.clear();
    }
}
