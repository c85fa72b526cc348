//! What a node has its runtime do to the files that it appends to for its workers.

use bytes::Bytes;
use upwell_protocol::appends::FileId;
use upwell_protocol::{Epoch, ShardId};
pub use upwell_store::tables::appends::Placed;

/// A file, as one primary of one shard uses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AppendTarget {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub file: FileId,
}

/// A target has one at a time, and a sync beside it. Each is answered by [`crate::Input::Appended`].
#[derive(Debug)]
pub struct AppendJob {
    pub target: AppendTarget,
    pub path: Bytes,
    /// Of the marks that the shard leaves on the file.
    pub name: u64,
    pub work: AppendWork,
}

#[derive(Debug)]
pub enum AppendWork {
    Write(Writes),
    Settle(Unsettled),
    /// All that has been written, the last of which has this number.
    Sync(u64),
    /// The log will never ask about the file again, so its marks can go.
    Close,
}

/// Appends that are saved.
#[derive(Debug, Default)]
pub struct Writes {
    /// Their numbers rise.
    pub appends: Vec<(u64, Bytes)>,
    /// Where those before this number were placed is saved too.
    pub logged_before: u64,
    /// Some cannot be given back, so they are written even if the file takes no mark.
    pub are_owed: bool,
    /// More such may follow. So the file stays open for writing, whatever becomes of its name and its mode.
    pub stays_open: bool,
}

/// Appends that may or may not be in their file. Those that are torn are to be mended where they lie.
#[derive(Debug)]
pub struct Unsettled {
    /// Of the primary that may have written them.
    pub epoch: Epoch,
    pub anchor: Option<Placed>,
    pub placed: Vec<Placed>,
    pub unplaced: Vec<(u64, Bytes)>,
    /// A sync has failed, so even those that can be read may never reach the disk unless they are written again.
    pub is_suspect: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum AppendOutcome {
    /// All of the bytes, unless there is an `errno`.
    Written {
        position: u64,
        size_bytes: u64,
        errno: Option<i32>,
        /// The file is in memory or on the node's own disk, so it cannot hang while the node goes on.
        is_steady: bool,
    },
    /// Nothing was done, since the shard may have another primary by now.
    Fenced,
    /// Where each is, the placed ones first.
    Settled(Vec<Option<u64>>),
    /// They could not be settled, for this `errno`.
    Unreachable(i32),
    Synced(u64),
    SyncFailed,
    Closed,
}
