//! Reads the copies back at start-up.
//!
//! Where a sound frame is wanting there is a *hole*. If a later frame of the same incarnation says that the place was
//! synced, the hole is damage: it may have held any shard's last entries. But the last frame says how far each copy
//! reached, so none is passed off as a shorter log. Otherwise it is a torn write, and that incarnation acknowledged
//! nothing from there on.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use upwell_protocol::replication::{Chunk, Entry, Position};
use upwell_protocol::{Files, ShardId, codec};

use super::frame::{self, Frame, HEADER_BYTES};
use super::{Address, DamagedPiece, Piece, splice};
use crate::copies::log::{Log, Snapshot};
use crate::copies::remains::Remains;

#[derive(Default)]
pub struct Recovered {
    pub copies: BTreeMap<ShardId, Found>,
    /// There are files, but they do not even say which copies they held.
    pub is_unreadable: bool,
    pub damaged_pieces: Vec<DamagedPiece>,
}

pub enum Found {
    /// It needs nothing before this address, and no damage follows that.
    Intact(Log, Address),
    /// Damage lies among its pieces, though it may have struck none of them.
    Damaged(Remains),
}

pub(super) fn recover(segments: &BTreeMap<u32, Bytes>) -> (Recovered, BTreeMap<ShardId, Position>) {
    let (frames, holes) = scan(segments);
    let synced_by_incarnation = synced_by_incarnation(&frames);
    let (damage, tears): (Vec<_>, Vec<_>) =
        holes.into_iter().partition(|&hole| hole < synced_in(&synced_by_incarnation, hole));
    let bytes_of = |hole: Address| {
        let next =
            frames.get(frames.partition_point(|(at, _)| *at < hole)).filter(|(at, _)| at.segment == hole.segment);
        let segment = segments.get(&hole.segment)?;
        Some(segment.slice(hole.offset as usize..next.map_or(segment.len(), |(at, _)| at.offset as usize)))
    };
    let (salvage, damaged_pieces): (Vec<_>, Vec<_>) =
        damage.iter().filter_map(|&hole| Some(splice::take_apart(&bytes_of(hole)?, hole))).unzip();
    let damaged_pieces = damaged_pieces.into_iter().flatten().collect();
    let mut last_damage = damage.last().copied();
    let (mut shards, mut tips) = (BTreeMap::new(), None);
    for (at, frame) in frames {
        let torn_off = tears.iter().any(|tear| (Address::start_of(frame.header.incarnation)..at).contains(tear));
        let mut sort = || sort(at, frame.payload, &mut shards, &mut tips);
        if !torn_off && (!codec::READABLE_VERSIONS.contains(&frame.version) || sort().is_none()) {
            (last_damage, tips) = (last_damage.max(Some(at)), None);
        }
    }
    let is_unreadable = tips.is_none() && !segments.is_empty();
    let mut tips = BTreeMap::from_iter(tips.unwrap_or_default());
    tips.keys().for_each(|shard| _ = shards.entry(*shard).or_default());
    let mut copies = BTreeMap::new();
    for (shard, pieces) in shards {
        let tip = tips.get(&shard).copied();
        let start = pieces.anchored.filter(|&start| last_damage < Some(start));
        if let Some(start) = start
            && let Some(log) = pieces.assemble(start).filter(|log| Some(log.tip()) >= tip)
        {
            tips.insert(shard, log.tip());
            // A removal beyond what its incarnation says is synced would look like a tear.
            copies.insert(shard, Found::Intact(log, start.min(synced_in(&synced_by_incarnation, start))));
        } else if let Some(tip) = tip {
            copies.insert(shard, Found::Damaged(pieces.into_remains(tip)));
        }
    }
    for (shard, entries, chunks) in salvage.into_iter().flatten().filter_map(Piece::into_parts) {
        if let Some(Found::Damaged(remains)) = copies.get_mut(&shard) {
            remains.add(entries, chunks);
        }
    }
    (Recovered { copies, is_unreadable, damaged_pieces }, tips)
}

/// Whether these consecutive files of a log lack anything that they say was synced.
pub fn has_damage(files: Files) -> bool {
    let segments = super::segments(files);
    let (frames, holes) = scan(&segments);
    let synced_by_incarnation = synced_by_incarnation(&frames);
    holes.into_iter().any(|hole| hole < synced_in(&synced_by_incarnation, hole))
}

fn synced_by_incarnation(frames: &[(Address, Frame)]) -> BTreeMap<u32, Address> {
    frames.iter().map(|(_, frame)| (frame.header.incarnation, frame.header.synced)).collect()
}

/// How far the incarnation that wrote at this address says that it was synced.
fn synced_in(synced_by_incarnation: &BTreeMap<u32, Address>, at: Address) -> Address {
    synced_by_incarnation.range(..=at.segment).next_back().map_or(Address::default(), |(_, synced)| *synced)
}

/// Every sound frame, and the start of every hole, both in order.
fn scan(segments: &BTreeMap<u32, Bytes>) -> (Vec<(Address, Frame<'_>)>, Vec<Address>) {
    let (mut frames, mut holes) = (Vec::new(), Vec::new());
    let mut expected = segments.keys().next().map(|&first| Address::start_of(first));
    for (&segment, bytes) in segments {
        // An incarnation begins in a new segment, so a flaw in its first frame is a hole of its own.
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
fn sort(
    at: Address,
    mut payload: &[u8],
    shards: &mut BTreeMap<ShardId, Pieces>,
    tips: &mut Option<Vec<(ShardId, Position)>>,
) -> Option<()> {
    while !payload.is_empty() {
        let piece;
        (piece, payload) = codec::decode_first(payload).ok()?;
        match piece {
            Piece::Entry { after, entry, .. } if after.index.checked_add(1) != Some(entry.at.index) => return None,
            Piece::Entry { shard, after, entry } => shards.entry(shard).or_default().entries.push((at, after, entry)),
            Piece::Chunk { shard, rewrite, chunk } => shards.entry(shard).or_default().chunks.push((rewrite, chunk)),
            Piece::Anchor { shard, rewrite } => shards.entry(shard).or_default().anchor(rewrite),
            Piece::Tips(latest) => *tips = Some(latest),
            Piece::Sums(_) | Piece::Checksum { .. } => {}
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
    fn assemble(&self, start: Address) -> Option<Log> {
        let base = join(self.chunks.iter().filter(|(rewrite, _)| *rewrite == start).map(|(_, chunk)| chunk))?;
        let mut entries: BTreeMap<Position, (Position, &Entry)> =
            self.entries.iter().map(|(_, after, entry)| (entry.at, (*after, entry))).collect();
        let mut reachable = BTreeSet::from([base.at]);
        entries.retain(|&at, (after, _)| reachable.contains(after) && reachable.insert(at));

        let mut chain = Vec::new();
        let mut at = *reachable.last()?;
        while let Some((after, entry)) = entries.remove(&at) {
            chain.push(entry);
            at = after;
        }
        let mut log = Log::new(base);
        chain.into_iter().rev().for_each(|entry| log.put(entry.clone()));
        Some(log)
    }

    fn into_remains(self, tip: Position) -> Remains {
        let mut remains = Remains::new(tip);
        let entries = self.entries.into_iter().map(|(_, after, entry)| (after, entry)).collect();
        remains.add(entries, self.chunks.into_iter().map(|(_, chunk)| chunk).collect());
        remains
    }
}

/// `None` if some are gone, as happens to a deleted copy when its first segments are removed.
fn join<'a>(chunks: impl Iterator<Item = &'a Chunk>) -> Option<Snapshot> {
    let mut tables = Vec::new();
    for chunk in chunks {
        tables.extend_from_slice(&chunk.bytes);
        if tables.len() as u64 == chunk.total_bytes {
            return Some(Snapshot { at: chunk.at, tables: tables.into() });
        }
    }
    None
}
