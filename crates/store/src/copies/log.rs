//! One copy of a shard's log, in memory.

use std::collections::VecDeque;

use bytes::Bytes;
use upwell_protocol::BlobId;
use upwell_protocol::replication::{Chunk, Entry, Position};

use super::holdings::{Holdings, Presence};

/// What an entry costs besides its records, in memory or in a frame, so that tiny ones count too.
const ENTRY_OVERHEAD_BYTES: usize = 64;

pub fn weight(entry: &Entry) -> usize {
    entry.records.len() + entry.attachments.len() * size_of::<BlobId>() + ENTRY_OVERHEAD_BYTES
}

/// How far one copy, or every copy, would outlast its process, and how far a power cut.
#[derive(Clone, Copy, PartialEq)]
pub struct Progress {
    pub replicated: Position,
    pub durable: Position,
}

impl Progress {
    pub const NONE: Self = Self { replicated: Position::ORIGIN, durable: Position::ORIGIN };

    pub fn least(self, other: Self) -> Self {
        Self { replicated: self.replicated.min(other.replicated), durable: self.durable.min(other.durable) }
    }

    pub fn most(self, other: Self) -> Self {
        Self { replicated: self.replicated.max(other.replicated), durable: self.durable.max(other.durable) }
    }
}

/// The tables as of a position.
#[derive(Clone)]
pub struct Snapshot {
    pub at: Position,
    pub tables: Bytes,
}

impl Snapshot {
    pub const EMPTY: Self = Self { at: Position::ORIGIN, tables: Bytes::new() };

    pub fn chunk(&self, offset: usize, max_bytes: usize) -> Chunk {
        let bytes = self.tables.slice(offset..self.tables.len().min(offset + max_bytes));
        Chunk { at: self.at, total_bytes: self.tables.len() as u64, offset: offset as u64, bytes }
    }
}

/// All that a log says. It shares the log's bytes.
#[derive(Debug)]
pub struct Contents {
    pub snapshot: Option<Bytes>,
    /// Concatenated encoded records, which follow the snapshot.
    pub batches: Vec<Bytes>,
    pub end: Position,
}

struct Slot {
    entry: Entry,
    /// The weight of all the entries before this one, from an arbitrary start.
    offset: usize,
}

/// A blob that an entry carries, until a later entry seals it.
#[derive(Clone, Copy)]
pub struct Attachment {
    pub index: u64,
    pub blob: BlobId,
    /// The best so far. The blob may be damaged later, but the entry may have been counted as saved by then.
    presence: Presence,
}

/// A snapshot, called the base, and the entries that follow it.
pub struct Log {
    base: Snapshot,
    slots: VecDeque<Slot>,
    first_unwritten: u64,
    /// The furthest that the base or any entry has said that the log is saved.
    saved_index: u64,
    attachments: VecDeque<Attachment>,
}

impl Log {
    pub fn new(base: Snapshot) -> Self {
        Self {
            saved_index: base.at.index,
            base,
            slots: VecDeque::new(),
            first_unwritten: 0,
            attachments: VecDeque::new(),
        }
    }

    pub fn base(&self) -> &Snapshot {
        &self.base
    }

    pub fn tip(&self) -> Position {
        self.slots.back().map_or(self.base.at, |slot| slot.entry.at)
    }

    pub fn contents(&self) -> Contents {
        Contents { end: self.tip(), ..self.whole_batches(None).expect("it has its base") }
    }

    /// Up to the end of the last whole batch. With `after`, only what follows that, if it is such an end in this log.
    pub fn whole_batches(&self, after: Option<Position>) -> Option<Contents> {
        let start = Some(after.unwrap_or(self.base.at)).filter(|at| self.contains(*at))?;
        let (mut batches, mut parts, mut previous, mut end) = (Vec::new(), Vec::new(), start, start);
        for Entry { at, records, .. } in self.entries_after(start.index) {
            if at.epoch != previous.epoch {
                parts.clear();
            }
            parts.extend((!records.is_empty()).then(|| records.clone()));
            if at.lsn != previous.lsn {
                batches.extend(if parts.len() > 1 { Some(parts.concat().into()) } else { parts.pop() });
                parts.clear();
                end = *at;
            }
            previous = *at;
        }
        let snapshot = (after.is_none() && start != Position::ORIGIN).then(|| self.base.tables.clone());
        Some(Contents { snapshot, batches, end })
    }

    /// `None` before the base and after the tip.
    pub fn position(&self, index: u64) -> Option<Position> {
        match index.checked_sub(self.base.at.index)? {
            0 => Some(self.base.at),
            count => self.slots.get(count as usize - 1).map(|slot| slot.entry.at),
        }
    }

    pub fn entry(&self, index: u64) -> Option<&Entry> {
        self.slots.get(index.checked_sub(self.base.at.index + 1)? as usize).map(|slot| &slot.entry)
    }

    pub fn contains(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    pub fn entries_after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.slots.range(self.slots_through(index)..).map(|slot| &slot.entry)
    }

    pub fn bytes(&self) -> usize {
        self.base.tables.len() + self.bytes_after(0)
    }

    /// The weight of the entries that follow `index`.
    pub fn bytes_after(&self, index: u64) -> usize {
        self.slots.get(self.slots_through(index)).map_or(0, |slot| self.end_offset() - slot.offset)
    }

    /// Puts the entry in its place, and gives up whatever was there or later.
    pub fn put(&mut self, entry: Entry) {
        let previous = entry.at.index - 1;
        assert!(self.position(previous).is_some(), "a log has no gaps, and its base is never taken back");
        self.truncate(previous);
        let attachment = |&blob| Attachment { index: entry.at.index, blob, presence: Presence::Absent };
        self.attachments.extend(entry.attachments.iter().map(attachment));
        self.seal(entry.saved_index.min(previous));
        self.slots.push_back(Slot { offset: self.end_offset(), entry });
    }

    fn truncate(&mut self, index: u64) {
        self.slots.truncate(self.slots_through(index));
        self.first_unwritten = self.first_unwritten.min(index + 1);
        self.saved_index = self.saved_index.min(index);
        while self.attachments.pop_back_if(|attachment| attachment.index > index).is_some() {}
    }

    fn seal(&mut self, saved_index: u64) {
        self.saved_index = self.saved_index.max(saved_index);
        while self.attachments.pop_front_if(|attachment| attachment.index <= saved_index).is_some() {}
    }

    pub fn saved_index(&self) -> u64 {
        self.saved_index
    }

    /// Those that are not sealed.
    pub fn attachments(&self) -> impl Iterator<Item = &Attachment> {
        self.attachments.iter()
    }

    pub fn note_attachments(&mut self, holdings: &Holdings) {
        self.attachments.iter_mut().for_each(|it| it.presence = it.presence.max(holdings.presence(it.blob)));
    }

    /// The end of what this copy has whole: the entry before the first whose attachment is not yet so safe.
    pub fn whole_tip(&self, presence: Presence) -> Position {
        let lacking = self.attachments.iter().find(|attachment| attachment.presence < presence);
        lacking.map_or(self.tip(), |it| self.position(it.index - 1).expect("the base seals all before it"))
    }

    /// Gives up the rest, which this copy has never said that it has.
    pub fn keep_only_whole(&mut self) {
        self.truncate(self.whole_tip(Presence::Replicated).index);
    }

    /// Makes the snapshot the base. Later entries stay if they follow from it.
    pub fn rebase(&mut self, snapshot: Snapshot) {
        if self.contains(snapshot.at) {
            self.slots.drain(..self.slots_through(snapshot.at.index));
            self.seal(snapshot.at.index);
            self.base = snapshot;
        } else {
            *self = Self::new(snapshot);
        }
    }

    /// The last position of each epoch, from the base on.
    pub fn epoch_ends(&self) -> Vec<Position> {
        let mut ends = vec![self.base.at];
        for slot in &self.slots {
            ends.pop_if(|end| end.epoch == slot.entry.at.epoch);
            ends.push(slot.entry.at);
        }
        ends
    }

    /// The last index at which both this log and the one described are known to agree.
    pub fn agreement(&self, their_base: Position, their_epoch_ends: &[Position]) -> Option<u64> {
        let shared = self.epoch_ends().into_iter().filter_map(|mine| {
            their_epoch_ends.iter().find(|theirs| theirs.epoch == mine.epoch).map(|theirs| theirs.index.min(mine.index))
        });
        shared.max().filter(|&index| index >= their_base.index && index >= self.base.at.index)
    }

    /// The lowest index that has changed since the last call. If it is not past the base, all must be written anew.
    pub fn take_first_unwritten(&mut self) -> u64 {
        let next = self.tip().index + 1;
        std::mem::replace(&mut self.first_unwritten, next)
    }

    fn slots_through(&self, index: u64) -> usize {
        (index.saturating_sub(self.base.at.index) as usize).min(self.slots.len())
    }

    fn end_offset(&self) -> usize {
        self.slots.back().map_or(0, |slot| slot.offset + weight(&slot.entry))
    }
}
