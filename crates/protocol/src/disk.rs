//! The disk, as the pure crates see it: a flat folder of files.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::BlobId;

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
    /// Persisted blobs.
    pub blobs: Vec<BlobId>,
}
