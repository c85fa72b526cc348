//! One write-ahead log for all the copies on a node, so that one sync covers them all.
//!
//! The log is a series of segments, each a series of frames, each a series of [`Piece`]s. A copy's new entries are
//! written as they come. Now and then the copy is also *rewritten*: its snapshot and entries are written out again, a
//! little with each sync, and an anchor then declares that it needs nothing older. That one mechanism stores a new
//! snapshot, moves an idle shard out of old segments, and leaves damage behind. It waits until there is room for it.

mod frame;
mod recovery;
mod repair;
mod segment_writer;
mod splice;
mod wal;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::codec::FIRST_FORMAT_VERSION;
use upwell_protocol::replication::{Chunk, Entry, Position};
use upwell_protocol::{Files, ShardId};

pub use self::recovery::{Found, Recovered, has_damage};
pub use self::splice::{DamagedPiece, stretch_of_chunk, stretch_of_entry};
pub use self::{segment_writer::SegmentWriter, wal::Wal};

/// A place in the write-ahead log. Addresses only rise, so they serve as the tickets of syncs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    segment: u32,
    offset: u32,
}

impl Address {
    fn start_of(segment: u32) -> Self {
        Self { segment, offset: 0 }
    }

    fn to_bits(self) -> u64 {
        u64::from(self.segment) << 32 | u64::from(self.offset)
    }

    fn from_bits(bits: u64) -> Self {
        Self { segment: (bits >> 32) as u32, offset: bits as u32 }
    }
}

/// A rewrite is named by the address at which it began.
#[derive(Clone, Serialize, Deserialize)]
pub enum Piece {
    Entry {
        shard: ShardId,
        after: Position,
        entry: Entry,
    },
    Chunk {
        shard: ShardId,
        rewrite: Address,
        chunk: Chunk,
    },
    Anchor {
        shard: ShardId,
        rewrite: Address,
    },
    /// In every frame: how far each copy reaches with it. So what damage has cost each is known from any later frame.
    Tips(Vec<(ShardId, Position)>),
    /// Ends every frame: see `repair.rs`.
    Sums(repair::Sums),
    /// Comes before each entry and chunk, and has its own offset, by which it is found amid damage: see `splice.rs`.
    Checksum {
        offset: [u8; 4],
        checksum: [u8; 8],
    },
}

/// A shard, some of its entries, each with its predecessor, and some chunks of its snapshots.
type Parts = (ShardId, Vec<(Position, Entry)>, Vec<Chunk>);

impl Piece {
    pub(super) fn into_parts(self) -> Option<Parts> {
        match self {
            Piece::Entry { shard, after, entry } => Some((shard, vec![(after, entry)], Vec::new())),
            Piece::Chunk { shard, chunk, .. } => Some((shard, Vec::new(), vec![chunk])),
            Piece::Anchor { .. } | Piece::Tips(_) | Piece::Sums(_) | Piece::Checksum { .. } => None,
        }
    }
}

/// The version of the format in which this file was begun, if it is a segment that begins with a sound frame.
pub fn format_of(name: &str, bytes: &[u8]) -> Option<u32> {
    frame::read(bytes, Address::start_of(segment_number(name)?)).map(|frame| frame.version)
}

/// The segment with this version in its first frame, if the first release began it.
///
/// That release looks at only one segment. If it were its own, it would take all that is written from now on for
/// damage.
pub fn closed_to_first_release(name: &str, bytes: &[u8]) -> Option<Bytes> {
    let at = Address::start_of(segment_number(name)?);
    let first = frame::read(bytes, at).filter(|frame| frame.version == FIRST_FORMAT_VERSION)?;
    let mut closed = bytes.to_vec();
    frame::restamp(&mut closed[..frame::HEADER_BYTES + first.payload.len()], at);
    Some(closed.into())
}

fn segments(files: Files) -> BTreeMap<u32, Bytes> {
    files.into_iter().filter_map(|(name, bytes)| Some((segment_number(&name)?, bytes))).collect()
}

fn segment_name(segment: u32) -> String {
    format!("{segment:010}.wal")
}

/// A segment has a successor, so the highest number is not one of ours.
fn segment_number(name: &str) -> Option<u32> {
    name.strip_suffix(".wal")?.parse().ok().filter(|segment| *segment < u32::MAX)
}
