//! What is sound of a damaged copy, and how the gaps are filled from the others.
//!
//! A position names one entry, or one snapshot, on every disk that has it. So a copy is whole again once the way back
//! from its tip leads to a complete snapshot, whichever disks the pieces came from.

use std::collections::BTreeMap;

use bytes::Bytes;
use upwell_protocol::replication::{Chunk, Entry, Mending, Position};

use super::log::{Log, Snapshot, weight};

pub struct Remains {
    tip: Position,
    /// Where the way back from the tip ends for now.
    gap: Position,
    /// Each with its predecessor.
    entries: BTreeMap<Position, (Position, Entry)>,
    snapshots: BTreeMap<Position, Chunks>,
}

#[derive(Default)]
struct Chunks {
    total_bytes: u64,
    by_offset: BTreeMap<u64, Bytes>,
    /// There is no gap before this offset.
    through: u64,
}

impl Chunks {
    fn rest_from(&self, offset: u64) -> Option<Bytes> {
        let mut earlier = self.by_offset.range(..=offset).rev();
        let (start, bytes) = earlier.find(|(start, bytes)| offset - **start < bytes.len() as u64)?;
        Some(bytes.slice((offset - start) as usize..))
    }

    fn join(&self) -> Bytes {
        let mut tables = Vec::new();
        while let Some(rest) = self.rest_from(tables.len() as u64) {
            tables.extend_from_slice(&rest);
        }
        tables.into()
    }
}

impl Remains {
    pub fn new(tip: Position) -> Self {
        let snapshots = [(Position::ORIGIN, Chunks::default())].into();
        Self { tip, gap: tip, entries: BTreeMap::new(), snapshots }
    }

    /// Returns whether any of it is of use, and new.
    pub fn add(&mut self, entries: Vec<(Position, Entry)>, chunks: Vec<Chunk>) -> bool {
        let mut has_grown = false;
        for Chunk { at, total_bytes, offset, bytes } in chunks {
            let chunks = self.snapshots.entry(at).or_insert_with(|| Chunks { total_bytes, ..Chunks::default() });
            let known = chunks.by_offset.entry(offset).or_default();
            if bytes.len() > known.len() {
                *known = bytes;
            }
            while let Some(rest) = chunks.rest_from(chunks.through) {
                (chunks.through, has_grown) = (chunks.through + rest.len() as u64, true);
            }
        }
        let follows = |(after, entry): &(Position, Entry)| after.index.checked_add(1) == Some(entry.at.index);
        self.entries.extend(entries.into_iter().filter(follows).map(|(after, entry)| (entry.at, (after, entry))));
        while let Some((after, _)) = self.entries.get(&self.gap) {
            (self.gap, has_grown) = (*after, true);
        }
        has_grown
    }

    /// The log, if nothing of it is wanting.
    pub fn assemble(&self) -> Option<Log> {
        let is_complete = |chunks: &&Chunks| chunks.through == chunks.total_bytes;
        let (mut at, mut chain) = (self.tip, Vec::new());
        let tables = loop {
            if let Some(chunks) = self.snapshots.get(&at).filter(is_complete) {
                break chunks.join();
            }
            let (after, entry) = self.entries.get(&at)?;
            chain.push(entry);
            at = *after;
        };
        let mut log = Log::new(Snapshot { at, tables });
        chain.into_iter().rev().for_each(|entry| log.put(entry.clone()));
        Some(log)
    }

    /// The furthest that these pieces show the log to have been saved.
    pub fn saved(&self) -> Position {
        let index = self.entries.values().map(|(_, entry)| entry.saved_index).max().unwrap_or(0);
        let entries =
            self.entries.values().flat_map(|(after, entry)| [*after, entry.at]).filter(|at| at.index <= index);
        entries.chain(self.snapshots.keys().copied()).max().unwrap_or(Position::ORIGIN)
    }

    pub fn request(&self) -> Mending {
        let snapshots = self.snapshots.iter().map(|(at, chunks)| (*at, chunks.through)).collect();
        Mending::Want { gap: self.gap, tip: self.tip, snapshots }
    }
}

/// A copy that has pieces to give, whether it is whole or not.
pub trait Source {
    /// With its predecessor.
    fn entry_at(&self, at: Position) -> Option<(Position, Entry)>;
    /// Of each snapshot, what it has from the offset that is wanted.
    fn chunks(&self, wanted: impl Fn(Position) -> Option<u64>) -> Vec<Chunk>;

    /// Answers [`Mending::Want`], with about so much of each kind.
    fn answer(&self, gap: Position, tip: Position, snapshots: &[(Position, u64)], max_bytes: usize) -> Mending {
        let (mut entries, mut at, mut size_bytes) = (Vec::new(), gap, 0);
        while let Some((after, entry)) = self.entry_at(at).filter(|_| size_bytes < max_bytes) {
            (at, size_bytes) = (after, size_bytes + weight(&entry));
            entries.push((after, entry));
        }
        let mut chunks = self.chunks(|at| {
            let through = snapshots.iter().find(|(other, _)| *other == at).map_or(0, |(_, through)| *through);
            (gap.index..=tip.index).contains(&at.index).then_some(through)
        });
        chunks.iter_mut().for_each(|chunk| chunk.bytes.truncate(max_bytes));
        Mending::Have { entries, chunks }
    }
}

impl Source for Remains {
    fn entry_at(&self, at: Position) -> Option<(Position, Entry)> {
        self.entries.get(&at).cloned()
    }

    fn chunks(&self, wanted: impl Fn(Position) -> Option<u64>) -> Vec<Chunk> {
        let chunk = |(&at, chunks): (&Position, &Chunks)| {
            let offset = wanted(at)?;
            Some(Chunk { at, total_bytes: chunks.total_bytes, offset, bytes: chunks.rest_from(offset)? })
        };
        self.snapshots.iter().filter_map(chunk).collect()
    }
}

impl Source for Log {
    fn entry_at(&self, at: Position) -> Option<(Position, Entry)> {
        let entry = self.entry(at.index).filter(|entry| entry.at == at)?;
        Some((self.position(at.index - 1)?, entry.clone()))
    }

    fn chunks(&self, wanted: impl Fn(Position) -> Option<u64>) -> Vec<Chunk> {
        let (base, size_bytes) = (self.base(), self.base().tables.len());
        let offset = wanted(base.at).filter(|offset| *offset < size_bytes as u64);
        Vec::from_iter(offset.map(|offset| base.chunk(offset as usize, size_bytes)))
    }
}
