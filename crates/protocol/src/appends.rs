//! Appends to local files, which a node makes for its workers.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::CallerId;

/// A larger one is for its worker to make.
pub const MAX_APPEND_BYTES: usize = 64 << 10;

/// Tells a file from any other that has had its path or its inode, and from its twin on a new or cloned volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub inode: u64,
    /// [`HAS_DEVICE`], 31 bits that follow from its birth, and its device. Up to format 38 it is only the birth.
    #[serde(rename = "born_ns")]
    origin: u64,
}

const HAS_DEVICE: u64 = 1 << 63;
/// A prime, so that no clock's tick divides it.
const BIRTHS: u64 = (1 << 31) - 1;

impl FileId {
    /// Linux has 32 bits for a device.
    pub fn new(device: u64, inode: u64, born_ns: u64) -> Self {
        FileId { inode, origin: HAS_DEVICE | (born_ns % BIRTHS) << 32 | u64::from(device as u32) }
    }

    /// `None` unless it is a regular file, and its birth is known.
    pub fn of(status: &Metadata) -> Option<Self> {
        Some(FileId::new(status.dev(), status.ino(), birth_of(status)?))
    }

    /// The number that it had when this was made, or 0 if that is not known.
    pub fn device(self) -> u32 {
        if self.origin & HAS_DEVICE == 0 { 0 } else { self.origin as u32 }
    }

    /// Whether it is this file, if that is where it was. A device may have another number at each mounting.
    pub fn may_be(self, status: &Metadata) -> bool {
        let is_born_then = |born_ns| born_ns == self.origin || self == FileId::new(self.origin, self.inode, born_ns);
        status.ino() == self.inode && birth_of(status).is_some_and(is_born_then)
    }

    /// The same, for a file that has been open ever since.
    pub fn is(self, status: &Metadata) -> bool {
        self.may_be(status) && [0, status.dev() as u32].contains(&self.device())
    }
}

fn birth_of(status: &Metadata) -> Option<u64> {
    let born = status.created().ok().filter(|_| status.is_file())?;
    Some(born.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64)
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
    /// The worker does not wait for the outcome. So nothing that it does later is shown until the node has tried, and
    /// the node keeps trying. It is given back only by a primary that cannot reach the file.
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
