//! Reads the copies back at start-up.
//!
//! Where a sound frame is wanting there is a *hole*. If a later frame of the same life says that the place was synced,
//! the hole is damage: it may have held any shard's last entries, so every copy anchored before it is given up rather
//! than passed off as a shorter log. Otherwise it is a torn write, and that life acknowledged nothing from there on.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use upwell_protocol::replication::{Chunk, Entry, Position};
use upwell_protocol::{ShardId, codec};

use super::frame::{self, Frame, HEADER_BYTES};
use super::{Address, Piece};
use crate::copies::log::{Log, Snapshot};

pub fn recover(segments: &BTreeMap<u32, Bytes>) -> BTreeMap<ShardId, Log> {
    let (frames, holes) = scan(segments);
    let synced_by_life: BTreeMap<u32, Address> =
        frames.iter().map(|(_, frame)| (frame.header.life, frame.header.synced)).collect();
    let (damage, tears): (Vec<Address>, Vec<Address>) = holes
        .into_iter()
        .partition(|&hole| synced_by_life.range(..=hole.segment).next_back().is_some_and(|(_, &synced)| synced > hole));
    let mut last_damage = damage.last().copied();
    let mut shards = BTreeMap::new();
    for (at, frame) in frames {
        let torn_off = tears.iter().any(|tear| (Address::start_of(frame.header.life)..at).contains(tear));
        if !torn_off && (frame.version != codec::FORMAT_VERSION || sort(at, frame.payload, &mut shards).is_none()) {
            last_damage = last_damage.max(Some(at));
        }
    }
    shards.into_iter().filter_map(|(shard, pieces)| Some((shard, pieces.assemble(last_damage)?))).collect()
}

/// Every sound frame, and the start of every hole, both in order.
fn scan(segments: &BTreeMap<u32, Bytes>) -> (Vec<(Address, Frame<'_>)>, Vec<Address>) {
    let (mut frames, mut holes) = (Vec::new(), Vec::new());
    let mut expected = segments.keys().next().map(|&first| Address::start_of(first));
    for (&segment, bytes) in segments {
        // A life begins in a new segment, so a flaw in its first frame is a hole of its own.
        let start = Address::start_of(segment);
        holes.extend(expected.replace(start).filter(|&expected| expected != start));
        let mut offset = 0;
        while offset < bytes.len() {
            let at = Address { segment, offset: offset as u32 };
            let Some(frame) = frame::read(&bytes[offset..], at) else {
                offset += 1;
                continue;
            };
            offset += HEADER_BYTES + frame.payload.len();
            let next = match frame.header.ends_segment {
                true => Address::start_of(segment + 1),
                false => Address { segment, offset: offset as u32 },
            };
            holes.extend(expected.replace(next).filter(|&expected| expected != at));
            frames.push((at, frame));
        }
    }
    (frames, holes)
}

/// `None` if the frame says what no writer would, which is damage whatever its checksum.
fn sort(at: Address, mut payload: &[u8], shards: &mut BTreeMap<ShardId, Pieces>) -> Option<()> {
    while !payload.is_empty() {
        let piece;
        (piece, payload) = codec::decode_first(payload).ok()?;
        match piece {
            Piece::Entry { after, entry, .. } if after.index.checked_add(1) != Some(entry.at.index) => return None,
            Piece::Entry { shard, after, entry } => shards.entry(shard).or_default().entries.push((at, after, entry)),
            Piece::Chunk { shard, rewrite, chunk } => shards.entry(shard).or_default().chunks.push((rewrite, chunk)),
            Piece::Anchor { shard, rewrite } => shards.entry(shard).or_default().anchor(rewrite),
        }
    }
    Some(())
}

/// What has been read of one copy, from its last anchor's rewrite on.
#[derive(Default)]
struct Pieces {
    anchored: Option<Address>,
    chunks: Vec<(Address, Chunk)>,
    entries: Vec<(Address, Position, Entry)>,
}

impl Pieces {
    fn anchor(&mut self, start: Address) {
        self.anchored = Some(start);
        self.chunks.retain(|(rewrite, _)| *rewrite == start);
        self.entries.retain(|(at, ..)| *at >= start);
    }

    /// The furthest log that the pieces make. Entries name their predecessors, so their order on disk does not matter.
    fn assemble(self, last_damage: Option<Address>) -> Option<Log> {
        let start = self.anchored.filter(|&start| last_damage < Some(start))?;
        let base = join(self.chunks.into_iter().filter(|(rewrite, _)| *rewrite == start).map(|(_, chunk)| chunk))?;
        let mut entries: BTreeMap<Position, (Position, Entry)> =
            self.entries.into_iter().map(|(_, after, entry)| (entry.at, (after, entry))).collect();
        let mut reachable = BTreeSet::from([base.at]);
        entries.retain(|&at, (after, _)| reachable.contains(after) && reachable.insert(at));

        let mut chain = Vec::new();
        let mut at = *reachable.last()?;
        while let Some((after, entry)) = entries.remove(&at) {
            chain.push(entry);
            at = after;
        }
        let mut log = Log::new(base);
        chain.into_iter().rev().for_each(|entry| log.put(entry));
        Some(log)
    }
}

/// `None` if some are gone, as happens to a deleted copy when its first segments are removed.
fn join(chunks: impl Iterator<Item = Chunk>) -> Option<Snapshot> {
    let mut tables = Vec::new();
    for chunk in chunks {
        tables.extend_from_slice(&chunk.bytes);
        if tables.len() as u64 == chunk.total_bytes {
            return Some(Snapshot { at: chunk.at, tables: tables.into() });
        }
    }
    None
}
