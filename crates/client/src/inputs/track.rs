//! What one input stream of a step has read at one place in its code, in order.

use serde::{Deserialize, Serialize};
use upwell_protocol::codec;

/// Entries are not tagged, since each place reads only one kind: numbers, flags or strings of bytes.
#[derive(Default)]
pub struct Track {
    /// What earlier attempts recorded, from `start` on.
    past: Vec<u8>,
    /// Where the savepoint was that this attempt began from.
    start: usize,
    /// How much of the track is behind us: replayed, or handed over to be logged.
    offset: usize,
    fresh: Vec<u8>,
    /// Numbers are kept as the difference from the one before.
    last: i64,
    /// Equal flags are kept as a count. These are the ones still to be replayed, and those not yet in `fresh`.
    replayed_run: Run,
    fresh_run: Run,
    /// It has something to be logged, if only that its past is discarded.
    pub is_changed: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Run {
    flag: bool,
    count: u64,
}

/// Where a track stood at a savepoint. What follows is logged as if there had been none, since it may not be kept.
#[derive(Serialize, Deserialize)]
pub struct Bookmark {
    offset: usize,
    last: i64,
    replayed_run: Run,
    unread: Vec<u8>,
}

impl From<Bookmark> for Track {
    fn from(Bookmark { offset, last, replayed_run, unread }: Bookmark) -> Self {
        Track { past: unread, start: offset, offset, last, replayed_run, ..Track::default() }
    }
}

impl Track {
    pub fn bookmark(&mut self) -> Bookmark {
        self.close_run();
        let unread = self.past.get(self.offset - self.start..).unwrap_or_default().to_vec();
        Bookmark { offset: self.offset + self.fresh.len(), last: self.last, replayed_run: self.replayed_run, unread }
    }

    /// A chunk replaces whatever lay at its offset or beyond, which is how an attempt disowns what it did not replay.
    pub fn load(&mut self, offset: usize, bytes: &[u8]) {
        self.past.truncate(offset.saturating_sub(self.start));
        self.past.extend(bytes.get(self.start.saturating_sub(offset)..).unwrap_or_default());
    }

    pub fn has_past(&self) -> bool {
        self.offset < self.start + self.past.len() || self.replayed_run.count > 0
    }

    /// Where the next entry goes, in a track of bytes.
    pub fn end(&self) -> usize {
        self.offset + self.fresh.len()
    }

    pub fn has_logged(&self) -> bool {
        self.offset > 0 || !self.past.is_empty()
    }

    pub fn discard_past(&mut self) {
        self.past = Vec::new();
        self.replayed_run.count = 0;
    }

    /// The log may end in the middle of an entry. Nothing that depends on that one was saved.
    fn recall<T: for<'a> Deserialize<'a>>(&mut self) -> Option<T> {
        let Ok((entry, rest)) = codec::decode_first(self.past.get(self.offset - self.start..)?) else {
            self.discard_past();
            return None;
        };
        self.offset = self.start + self.past.len() - rest.len();
        Some(entry)
    }

    pub fn recall_number(&mut self) -> Option<i64> {
        self.last = self.last.wrapping_add(self.recall()?);
        Some(self.last)
    }

    pub fn record_number(&mut self, number: i64) {
        codec::encode_into(&number.wrapping_sub(std::mem::replace(&mut self.last, number)), &mut self.fresh);
    }

    pub fn recall_bytes(&mut self) -> Option<bytes::Bytes> {
        self.recall()
    }

    pub fn record_bytes(&mut self, bytes: &[u8]) {
        codec::encode_into(&bytes.len(), &mut self.fresh);
        self.fresh.extend(bytes);
    }

    pub fn recall_flag(&mut self) -> Option<bool> {
        if self.replayed_run.count == 0 {
            self.replayed_run = self.recall()?;
        }
        self.replayed_run.count = self.replayed_run.count.checked_sub(1)?;
        Some(self.replayed_run.flag)
    }

    /// Recalls the next flag only if it and the one after it are both this. Returns whether it has.
    pub fn recall_within_run(&mut self, flag: bool) -> bool {
        let is_within = self.replayed_run.flag == flag && self.replayed_run.count > 1;
        self.replayed_run.count -= u64::from(is_within);
        is_within
    }

    pub fn record_flag(&mut self, flag: bool) {
        self.record_flags(flag, 1);
    }

    pub fn record_flags(&mut self, flag: bool, count: u64) {
        if self.fresh_run.flag != flag {
            self.close_run();
        }
        self.fresh_run = Run { flag, count: self.fresh_run.count + count };
    }

    fn close_run(&mut self) {
        if self.fresh_run.count > 0 {
            codec::encode_into(&std::mem::take(&mut self.fresh_run), &mut self.fresh);
        }
    }

    pub fn fresh_bytes(&self) -> usize {
        self.fresh.len()
    }

    /// What is new since last time, and its offset.
    pub fn take_fresh(&mut self) -> (usize, Vec<u8>) {
        self.close_run();
        self.is_changed = false;
        let offset = self.offset;
        self.offset += self.fresh.len();
        (offset, std::mem::take(&mut self.fresh))
    }
}
