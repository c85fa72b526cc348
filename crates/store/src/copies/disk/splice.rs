//! Saves what can be saved of damaged frames.
//!
//! No two disks have the same frames, but each entry and chunk has a checksum of its own. Those that it confirms are
//! sound, whatever has struck their neighbours. For the rest, wherever another node's version differs, one of the two
//! is wrong. Those differences are tried, until a checksum agrees: an entry's is the same on every disk.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use upwell_protocol::replication::{Chunk, Entry, Stretch};
use upwell_protocol::{NodeId, ShardId, codec};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::frame::HEADER_BYTES;
use super::{Address, Piece};

/// Every combination of this many patches is tried.
const PATCHES_TRIED: usize = 8;
/// Bad bytes are right by chance, so differences that are this near are taken for one.
const NEAR_BYTES: usize = 8;
/// Where the fields of a [`Piece::Checksum`] are, once it is encoded.
const OFFSET: Range<usize> = 1..5;
const CHECKSUM: Range<usize> = 5..13;

pub struct DamagedPiece {
    pub shard: ShardId,
    piece: Piece,
    /// What it seems to hold.
    pub stretch: Stretch,
    /// Its own, which may be damaged too, and those of other nodes' versions.
    checksums: BTreeSet<u64>,
    /// Other bytes for some place in it, and the nodes that have those.
    patches: BTreeMap<(usize, Vec<u8>), BTreeSet<NodeId>>,
}

pub fn stretch_of_entry(entry: &Entry) -> Stretch {
    Stretch { at: entry.at, is_snapshot: false, offset: 0, bytes: entry.records.clone(), checksum: None }
}

pub fn stretch_of_chunk(chunk: &Chunk) -> Stretch {
    Stretch { at: chunk.at, is_snapshot: true, offset: chunk.offset, bytes: chunk.bytes.clone(), checksum: None }
}

/// What goes in front of the piece, at this address. It is valid nowhere else, so no user's value can pass for a piece.
pub(super) fn checksum_for(piece: &Piece, at: Address) -> Option<Piece> {
    let checksum = checksum_of(piece)? ^ at.to_bits();
    Some(Piece::Checksum { offset: at.offset.to_le_bytes(), checksum: checksum.to_le_bytes() })
}

fn checksum_of(piece: &Piece) -> Option<u64> {
    let (fields, bytes) = match piece {
        Piece::Entry { shard, after, entry: Entry { at, records, attachments, saved_index } } => {
            (codec::encode(&(false, shard, after, at, attachments, saved_index)), records)
        }
        Piece::Chunk { shard, chunk: Chunk { at, total_bytes, offset, bytes }, .. } => {
            (codec::encode(&(true, shard, at, total_bytes, offset)), bytes)
        }
        _ => return None,
    };
    Some(xxh3_64_with_seed(bytes, xxh3_64(&fields)))
}

/// The sound pieces and the damaged ones in the hole that begins at `start`.
pub(super) fn take_apart(hole: &[u8], start: Address) -> (Vec<Piece>, Vec<DamagedPiece>) {
    let (mut sound, mut damaged, mut expected) = (Vec::new(), Vec::new(), HEADER_BYTES);
    for (index, bytes) in hole.windows(CHECKSUM.end).enumerate() {
        let at = Address { offset: start.offset + index as u32, ..start };
        let is_marked = bytes[OFFSET] == at.offset.to_le_bytes();
        if !is_marked && index != expected {
            continue;
        }
        let Ok((piece, rest)) = codec::decode_first(&hole[index + CHECKSUM.end..]) else { continue };
        let checksum = u64::from_le_bytes(bytes[CHECKSUM].try_into().expect("it has eight bytes")) ^ at.to_bits();
        if is_marked {
            expected = hole.len() - rest.len();
        }
        match checksum_of(&piece) == Some(checksum) {
            true => sound.push(piece),
            false => damaged.extend(DamagedPiece::new(piece, checksum)),
        }
    }
    (sound, damaged)
}

impl DamagedPiece {
    fn new(piece: Piece, checksum: u64) -> Option<Self> {
        let (shard, stretch) = match &piece {
            Piece::Entry { shard, entry, .. } => (*shard, stretch_of_entry(entry)),
            Piece::Chunk { shard, chunk, .. } => (*shard, stretch_of_chunk(chunk)),
            _ => return None,
        };
        let stretch = Stretch { checksum: Some(checksum), ..stretch };
        Some(DamagedPiece { shard, piece, stretch, checksums: [checksum].into(), patches: BTreeMap::new() })
    }

    /// Returns the piece, if these versions are what it took to repair it.
    pub fn compare(&mut self, from: NodeId, versions: &[Stretch]) -> Option<Piece> {
        let (mine, mut has_news) = (&self.stretch, false);
        for theirs in versions.iter().filter(|it| (it.at, it.is_snapshot) == (mine.at, mine.is_snapshot)) {
            let skipped = |this: &Stretch, other: &Stretch| other.offset.saturating_sub(this.offset) as usize;
            let ours = mine.bytes.get(skipped(mine, theirs)..).unwrap_or_default();
            let other = theirs.bytes.get(skipped(theirs, mine)..).unwrap_or_default();
            for run in differences(ours, other) {
                let patch = (skipped(mine, theirs) + run.start, other[run].to_vec());
                has_news |= self.patches.entry(patch).or_default().insert(from);
            }
            has_news |= theirs.checksum.is_some_and(|checksum| self.checksums.insert(checksum));
        }
        has_news.then(|| self.repair())?
    }

    /// What two other nodes agree on is likely to be right, however much of it there is.
    fn repair(&self) -> Option<Piece> {
        let mut patches: Vec<_> = self.patches.iter().collect();
        patches.sort_by_key(|(_, nodes)| Reverse(nodes.len()));
        let agreed = Vec::from_iter(0..patches.partition_point(|(_, nodes)| nodes.len() > 1));
        let few = patches.len().min(PATCHES_TRIED);
        let combinations = (0..1 << few).map(|set: usize| (0..few).filter(|index| set >> index & 1 == 1).collect());
        [agreed].into_iter().chain(combinations).find_map(|chosen| {
            let mut bytes = self.stretch.bytes.to_vec();
            for (at, patch) in chosen.into_iter().map(|index| patches[index].0) {
                bytes[*at..][..patch.len()].copy_from_slice(patch);
            }
            Some(self.with(bytes.into())).filter(|it| checksum_of(it).is_some_and(|sum| self.checksums.contains(&sum)))
        })
    }

    fn with(&self, bytes: Bytes) -> Piece {
        let mut piece = self.piece.clone();
        if let Piece::Entry { entry: Entry { records: old, .. }, .. }
        | Piece::Chunk { chunk: Chunk { bytes: old, .. }, .. } = &mut piece
        {
            *old = bytes;
        }
        piece
    }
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
