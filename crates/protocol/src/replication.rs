//! What the copies of a shard say to each other.
//!
//! A primary feeds each *follower* (a backup or a learner) three streams: entries, the chunks of a snapshot, and orders
//! about blobs. A follower takes each in order, and answers with a [`Receipt`]. A message with no payload asks for one.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BlobId, Epoch, Lsn, Peer, ShardId};

/// The end of an entry. An epoch has one writer, so two logs that share a position are the same up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    /// Counts entries, as `lsn` counts records.
    pub index: u64,
    pub lsn: Lsn,
}

impl Position {
    /// Where every log begins.
    pub const ORIGIN: Self = Self { epoch: Epoch(0), index: 0, lsn: Lsn(0) };
}

/// A batch of encoded records. The first entry of each epoch is empty.
///
/// A long batch is cut into several entries, at any byte, and only the last of them advances the `lsn`. Those whose
/// epoch ends before that say nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub at: Position,
    pub records: Bytes,
    /// Blobs that these records or later ones may name, though they were still on their way to the copies. A copy has
    /// this entry only once it has had them too.
    pub attachments: Vec<BlobId>,
    /// The log was known to be saved up to this index. That *seals* the attachments so far: they are ordinary blobs.
    pub saved_index: u64,
}

/// Part of the snapshot that stands for the log up to `at`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub at: Position,
    pub total_bytes: u64,
    pub offset: u64,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    Keep(BlobId),
    /// The primary lacks this blob: do not fetch it, and do not sweep it.
    Spare(BlobId),
    Drop(BlobId),
    /// Drop every blob of the shard that this stream has not named.
    Sweep,
}

/// How much of a stream has arrived.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub through: u64,
    /// Something later was turned away, so what follows `through` must be sent again.
    pub gap: bool,
}

/// Lets a third node learn of a save as soon as the primary does: the log is saved up to `at` once every witness has
/// attested to that. The primary hands this out only when its own copy is durable so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SaveCondition {
    pub at: Position,
    pub witnesses: Vec<Peer>,
}

/// The sender's copy of the shard's log is durable this far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerAck {
    pub shard: ShardId,
    pub at: Position,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub shard: ShardId,
    pub epoch: Epoch,
    /// The version of the shard's configuration at which the follower began to follow. A copy may be dropped and taken
    /// on again within an epoch, and nothing said before that holds afterwards.
    pub enrolment: u64,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    ToFollower(ToFollower),
    ToPrimary(ToPrimary),
    Mending(Mending),
}

/// Between the copies of a shard that has no primary, while one of them is damaged. It holds in any epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Mending {
    /// The sender has every entry after `gap` up to `tip`, and the first so many bytes of each of these snapshots.
    Want { gap: Position, tip: Position, snapshots: Vec<(Position, u64)> },
    /// Each entry comes with its predecessor.
    Have { entries: Vec<(Position, Entry)>, chunks: Vec<Chunk> },
    /// One of the sender's damaged pieces. Most of it may be sound.
    Doubtful(Stretch),
}

/// Some bytes of an entry's records, or of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch {
    pub at: Position,
    pub is_snapshot: bool,
    pub offset: u64,
    pub bytes: Bytes,
    /// What a disk says that the whole entry or chunk adds up to, if it does not.
    pub checksum: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToFollower {
    /// Asks for [`ToPrimary::Hello`], whatever the enrolment.
    Invite,
    Entries {
        after: Position,
        entries: Vec<Entry>,
        /// Somebody is waiting for the disks, so the follower is not to put off its sync.
        sync_now: bool,
    },
    Chunk(Chunk),
    /// `first` orders of `stream` came before these. A higher stream replaces a lower one.
    Orders {
        stream: u64,
        first: u64,
        orders: Vec<Order>,
    },
    /// Asks the follower to send `reader` an [`FollowerAck`], once its log is durable this far.
    Attest {
        at: Position,
        reader: SocketAddr,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToPrimary {
    /// The follower's log: the position of its snapshot, then its last position in each epoch.
    Hello {
        base: Position,
        epoch_ends: Vec<Position>,
    },
    /// `replicated` would outlast the follower's process, and `durable` a power cut. `version` is that of the latest
    /// configuration that the follower has seen.
    Entries {
        receipt: Receipt,
        #[serde(rename = "mirrored")]
        replicated: Position,
        durable: Position,
        version: u64,
        /// Rises with each sync of a copy that is being written whole, none of which is durable until all is.
        steps: u64,
    },
    Chunks {
        at: Position,
        receipt: Receipt,
    },
    /// `fetching` has the numbers, in rising order, of the orders that have arrived and are not yet carried out.
    Orders {
        stream: u64,
        receipt: Receipt,
        fetching: Vec<u64>,
        /// Rises whenever a piece comes of the blob that it has been fetching for longest.
        progress: u64,
    },
}
