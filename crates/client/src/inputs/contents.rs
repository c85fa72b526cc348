//! The large inputs of a step, such as the contents of files. They go to the object store, and the input log names
//! them.
//!
//! So they can spill to disk, and a step that moves carries none of them. The step holds them until it ends or has a
//! savepoint. Like the input log, they stay in the worker until an output depends on them.

use bytes::Bytes;
use upwell_protocol::session::{Op, PutKind};
use upwell_protocol::{Blob, Body, Digest, Map, ObjectId, TaskId, Value};
use upwell_session::Staged;

/// The most that a worker keeps for a step between two outputs.
const MAX_UNSENT_BYTES: usize = 256 << 20;
/// The most that a step stores between two savepoints, so that one which reads a whole data set does not copy it.
const MAX_STORED_BYTES: usize = 2 << 30;

#[derive(Default)]
pub struct Contents {
    known: Map<Digest, ObjectId>,
    unsent: Vec<(Op, Staged)>,
    unsent_bytes: usize,
    stored_bytes: usize,
}

impl Contents {
    pub fn room_bytes(&self) -> usize {
        (MAX_UNSENT_BYTES - self.unsent_bytes).min(MAX_STORED_BYTES - self.stored_bytes)
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    /// Equal contents are stored once. `None` if there is no room.
    pub fn keep(&mut self, [id, blob]: [TaskId; 2], kind: PutKind, digest: Digest, bytes: Bytes) -> Option<ObjectId> {
        if !self.known.contains_key(&digest) && bytes.len() <= self.room_bytes() {
            self.unsent_bytes += bytes.len();
            self.stored_bytes += bytes.len();
            let blob = Blob { id: blob.blob(), size_bytes: bytes.len() as u64, digest, rebuild_us: 0 };
            let value = Value { body: Body::Blob(blob), refs: Vec::new(), is_error: false };
            let staged = Staged { id: blob.id, placed_in: None, bytes: Some(bytes) };
            self.unsent.push((Op::Put { id, value, digest, kind }, staged));
            self.known.insert(digest, id.result(0));
        }
        self.known.get(&digest).copied()
    }

    /// Those that are unsent, and that the node may refuse.
    pub fn unsent_files(&self) -> Vec<ObjectId> {
        let id_of = |(op, _): &(Op, Staged)| match op {
            Op::Put { id, kind: PutKind::File, .. } => Some(id.result(0)),
            _ => None,
        };
        self.unsent.iter().filter_map(id_of).collect()
    }

    pub fn take_unsent(&mut self) -> Vec<(Op, Staged)> {
        self.unsent_bytes = 0;
        std::mem::take(&mut self.unsent)
    }

    /// It will let go of all that has been sent.
    pub fn handle_savepoint(&mut self) {
        self.known.clear();
        self.stored_bytes = self.unsent_bytes;
    }
}
