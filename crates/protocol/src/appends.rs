//! Appends to local files, which a node makes for its workers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::CallerId;

/// A larger one is for its worker to make.
pub const MAX_APPEND_BYTES: usize = 64 << 10;

/// Tells a file from any other that has had its path or its inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub inode: u64,
    pub born_ns: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub file: FileId,
    pub path: Bytes,
    /// A number that no other request of any cluster has. The node may name its marks on the file by it.
    pub nonce: u64,
    pub bytes: Bytes,
    /// As in [`Op::Inputs`](crate::session::Op::Inputs). They say that the step has made the append, and enter the log
    /// together with it.
    pub inputs: Bytes,
    pub has_marker: bool,
    /// The node *gives the append back* by adding these to the step's inputs.
    pub fallback: Bytes,
    /// The worker does not wait for the outcome. So nothing later counts as saved until the node has tried, and the node
    /// keeps trying. It is given back only by a primary that cannot reach the file.
    pub is_deferred: bool,
    /// The worker will sync the file as soon as it is answered.
    pub will_sync: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Appended {
    /// So many of its bytes are in the file, from this position on. Any others are given back.
    Made { position: u64, size_bytes: u64, receipt: Receipt },
    /// It is given back, and the worker may make it by itself.
    Refused,
    /// It is given back, and must not overtake earlier ones, which keep failing with this `errno`.
    Failed(i32),
}

/// Stands for an append that has been made, and for its shard's earlier ones to that file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// It means nothing in another's session, as after a restore.
    pub caller: CallerId,
    pub file: FileId,
    pub number: u64,
}
