//! The disk, as the pure crates see it: a flat folder of files.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BlobId, ShardId};

/// A change in a disk's room is worth reporting once it is this small a part of it.
const NOTICEABLE_RATIO: i128 = 32;

/// Files are divided between two users. Each has its own queue of operations, so neither waits for the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Volume {
    Log,
    Coordinator,
}

/// Operations on a volume happen in order, but only a [`DiskOp::Sync`] makes them last. After a power loss each
/// later operation may or may not have happened, and an append may have happened in part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DiskOp {
    /// Creates the file if need be. A file that was found at start-up is never appended to, and when it is next
    /// found it may have zeros after its last byte.
    Append {
        file: String,
        bytes: Bytes,
    },
    /// As [`DiskOp::Append`], but the kernel has the bytes before the node's next output takes effect, so they outlast
    /// the process. One file is never given both.
    Write {
        file: String,
        bytes: Bytes,
    },
    /// All or nothing.
    Replace {
        file: String,
        bytes: Bytes,
    },
    Remove {
        file: String,
    },
    /// Answered with the same ticket, which also answers every lower one. A node whose disk fails a write stops.
    Sync {
        ticket: u64,
    },
}

pub type Files = BTreeMap<String, Bytes>;

/// What a node finds when it starts.
#[derive(Clone, Debug, Default)]
pub struct DiskImage {
    pub log: Files,
    pub coordinator: Files,
    /// Persisted blobs, with their sizes.
    pub blobs: BTreeMap<BlobId, u64>,
    /// What the last life left in the machine's memory. It is no part of the disk.
    pub watermarks: Bytes,
}

/// How much room a node's disk has. The last of it is a *reserve* for the log, without which the node would stop, and
/// nothing could be freed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    /// The same for nodes that share a file system.
    pub disk: u64,
    pub free_bytes: u64,
    /// Of blobs that wait to be written.
    pub queued_bytes: u64,
    pub reserve_bytes: u64,
    /// What it takes to write the node's logs again, which must be done before any room that they have is freed.
    pub rewrite_bytes: u64,
    pub used_bytes: u64,
    /// How much of that is the node's own blobs. It is worked out only while the disk is full.
    pub blob_bytes: u64,
}

/// What the leader must know of a node's disk, to put copies where they fit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    pub space: DiskSpace,
    /// The size of each copy that the node has, or has begun.
    pub copies: BTreeMap<ShardId, u64>,
}

/// How badly something needs room. Each may use room that those before it may not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// New values and arguments that go in the log.
    Log,
    /// Those that are blobs.
    Data,
    /// Checkpoints, which replace older data, and copies of what has been accepted already.
    Upkeep,
    /// Submissions that are large only for their refs. They may be about to consume those values, and so free them.
    Refs,
    /// Submissions that carry next to nothing. A program may need them to let go of what it holds.
    Control,
}

impl DiskSpace {
    /// What is left for this need, which may be less than nothing.
    pub fn room_bytes(&self, need: Need) -> i128 {
        let reserve_bytes = i128::from(self.reserve_bytes);
        let kept_bytes = match need {
            Need::Log => reserve_bytes + reserve_bytes.max(self.rewrite_bytes.into()) + i128::from(self.queued_bytes),
            Need::Data => 2 * reserve_bytes + i128::from(self.queued_bytes),
            Need::Upkeep => reserve_bytes + i128::from(self.queued_bytes),
            // Queued blobs wait rather than use the reserve.
            Need::Refs => reserve_bytes * 3 / 4,
            Need::Control => reserve_bytes / 2,
        };
        i128::from(self.free_bytes) - kept_bytes
    }

    pub fn is_full(&self) -> bool {
        self.room_bytes(Need::Data) <= 0
    }

    /// What the node's own copies take.
    pub fn own_bytes(&self) -> u64 {
        self.blob_bytes.saturating_add(self.rewrite_bytes)
    }

    /// Whether it is full, and mostly of something else. Copies that have filled one disk would fill the next as well.
    pub fn is_crowded_out(&self) -> bool {
        self.is_full() && self.own_bytes() < self.used_bytes / 2
    }

    /// Something else has taken the reserve, so the node may be about to stop.
    pub fn is_overrun(&self) -> bool {
        self.free_bytes < self.reserve_bytes / 4
    }

    /// Whether the difference could change an answer by much.
    pub fn differs_from(&self, earlier: &DiskSpace) -> bool {
        let (room_bytes, before_bytes) = (self.room_bytes(Need::Upkeep), earlier.room_bytes(Need::Upkeep));
        let noticeable_bytes = before_bytes.max(self.reserve_bytes.into()) / NOTICEABLE_RATIO;
        (room_bytes - before_bytes).abs() > noticeable_bytes
            || (self.is_full(), self.is_overrun()) != (earlier.is_full(), earlier.is_overrun())
    }
}
