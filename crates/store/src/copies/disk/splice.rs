//! Repairs a frame whose records are damaged on every disk, each time in other bytes.
//!
//! No two disks have the same frames, but a damaged one can mostly still be taken apart. Wherever another node's version
//! of a piece differs, one of the two is wrong. Those differences are tried, until the frame's checksum agrees.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use upwell_protocol::replication::{Chunk, Entry, Position, Stretch};
use upwell_protocol::{NodeId, ShardId, codec};

use super::frame::{self, HEADER_BYTES};
use super::{Address, Piece};

/// Every combination of this many patches is tried.
const PATCHES_TRIED: usize = 8;
/// Bad bytes are right by chance, so differences that are this near are taken for one.
const NEAR_BYTES: usize = 8;

pub struct DamagedFrame {
    at: Address,
    bytes: Bytes,
    /// What it seems to hold, and where.
    stretches: Vec<(ShardId, Stretch, usize)>,
    /// Other bytes for some place in it, and the nodes that have those.
    patches: BTreeMap<(usize, Vec<u8>), BTreeSet<NodeId>>,
}

pub fn stretch_of_entry(entry: &Entry) -> Stretch {
    Stretch { at: entry.at, is_snapshot: false, offset: 0, bytes: entry.records.clone() }
}

pub fn stretch_of_chunk(chunk: &Chunk) -> Stretch {
    Stretch { at: chunk.at, is_snapshot: true, offset: chunk.offset, bytes: chunk.bytes.clone() }
}

impl DamagedFrame {
    /// Those in the hole that begins at `at`, for as far as they say how long they are.
    pub(super) fn all_in(mut hole: Bytes, mut at: Address) -> Vec<Self> {
        let mut frames = Vec::new();
        while hole.len() > HEADER_BYTES {
            let length = frame::claimed_bytes(&hole).filter(|length| (HEADER_BYTES + 1..hole.len()).contains(length));
            let bytes = hole.split_to(length.unwrap_or(hole.len()));
            let next = Address { offset: at.offset + bytes.len() as u32, ..at };
            frames.push(DamagedFrame { at, stretches: take_apart(&bytes), bytes, patches: BTreeMap::new() });
            at = next;
        }
        frames
    }

    pub fn stretches_of(&self, shard: ShardId) -> impl Iterator<Item = &Stretch> {
        self.stretches.iter().filter(move |(owner, ..)| *owner == shard).map(|(_, stretch, _)| stretch)
    }

    /// Returns the frame's pieces, if these versions are what it took to repair it.
    pub fn compare(&mut self, from: NodeId, shard: ShardId, versions: &[Stretch]) -> Option<Vec<Piece>> {
        let mut has_news = false;
        for (_, mine, start) in self.stretches.iter().filter(|(owner, ..)| *owner == shard) {
            for theirs in versions.iter().filter(|it| (it.at, it.is_snapshot) == (mine.at, mine.is_snapshot)) {
                let skipped = |this: &Stretch, other: &Stretch| other.offset.saturating_sub(this.offset) as usize;
                let ours = mine.bytes.get(skipped(mine, theirs)..).unwrap_or_default();
                let other = theirs.bytes.get(skipped(theirs, mine)..).unwrap_or_default();
                for run in differences(ours, other) {
                    let patch = (start + skipped(mine, theirs) + run.start, other[run].to_vec());
                    has_news |= self.patches.entry(patch).or_default().insert(from);
                }
            }
        }
        has_news.then(|| self.repair())?
    }

    /// What two other nodes agree on is likely to be right, however much of it there is.
    fn repair(&self) -> Option<Vec<Piece>> {
        let mut patches: Vec<_> = self.patches.iter().collect();
        patches.sort_by_key(|(_, nodes)| Reverse(nodes.len()));
        let agreed = Vec::from_iter(0..patches.partition_point(|(_, nodes)| nodes.len() > 1));
        let few = patches.len().min(PATCHES_TRIED);
        let combinations = (1..1 << few).map(|set: usize| (0..few).filter(|index| set >> index & 1 == 1).collect());
        [agreed].into_iter().chain(combinations).find_map(|chosen| {
            let mut bytes = self.bytes.to_vec();
            for (at, patch) in chosen.into_iter().map(|index| patches[index].0) {
                bytes[*at..][..patch.len()].copy_from_slice(patch);
            }
            Some(pieces(frame::read(&bytes, self.at)?.payload).map(|(piece, _)| piece).collect())
        })
    }
}

/// As far as they can be decoded, each with how many bytes follow it.
fn pieces(mut payload: &[u8]) -> impl Iterator<Item = (Piece, usize)> {
    std::iter::from_fn(move || {
        let piece;
        (piece, payload) = codec::decode_first(payload).ok()?;
        Some((piece, payload.len()))
    })
}

fn take_apart(frame: &[u8]) -> Vec<(ShardId, Stretch, usize)> {
    let locate = |(piece, following_bytes)| {
        let (shard, stretch, trailer_bytes) = match piece {
            Piece::Chunk { shard, chunk, .. } => (shard, stretch_of_chunk(&chunk), 0),
            Piece::Entry { shard, entry, .. } => {
                (shard, stretch_of_entry(&entry), codec::encode(&(&entry.attachments, entry.saved_index)).len())
            }
            Piece::Anchor { .. } | Piece::Tips(_) | Piece::Sums(_) => return None,
        };
        let start = frame.len().checked_sub(following_bytes + trailer_bytes + stretch.bytes.len())?;
        (stretch.at != Position::ORIGIN).then_some((shard, stretch, start))
    };
    pieces(&frame[HEADER_BYTES..]).filter_map(locate).collect()
}

fn differences(ours: &[u8], theirs: &[u8]) -> Vec<Range<usize>> {
    let mut runs: Vec<Range<usize>> = Vec::new();
    for (at, _) in ours.iter().zip(theirs).enumerate().filter(|(_, (ours, theirs))| ours != theirs) {
        match runs.last_mut().filter(|run| at < run.end + NEAR_BYTES) {
            Some(run) => run.end = at + 1,
            None => runs.push(at..at + 1),
        }
    }
    runs
}
