//! What someone who is debugging may ask of a node. Unlike a [watcher's query](crate::watch), it shows a program's
//! data.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// An answer that is shorter than this is the last piece of a recording.
pub const RECORDING_PIECE_BYTES: usize = 8 << 20;
pub const MAX_PROFILE_S: u32 = 600;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// A piece of the latest recording of a failed step that has this name or this ID.
    Recording {
        name: String,
        offset: u64,
    },
    /// Where each thread of one of the node's workers is, as text.
    Stack {
        pid: u32,
        with_locals: bool,
    },
    /// A flame graph of one of the node's workers, as SVG.
    Profile {
        pid: u32,
        seconds: u32,
        with_native: bool,
    },
    /// The processes outside the node that have attached shared memory which its work has made, as text.
    SharedSegments,
    Jobs(crate::jobs::JobQuery),
}

/// The bytes that were asked for, or why there are none.
pub type Finding = Result<Bytes, String>;
