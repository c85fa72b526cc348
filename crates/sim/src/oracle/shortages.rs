//! Which disks have been short of room, and so what they may have refused.

use upwell_protocol::{DiskSpace, Need, NodeId};

/// A disk may have to take a value once for each copy of its shard.
const MOST_COPIES: i128 = 4;
/// What is no larger than this may use the room that is kept back from data.
const SMALL_BYTES: u64 = 1 << 10;

/// Every measurement stays, since a primary may act on an old one for as long as the newer reports are lost.
#[derive(Default)]
pub struct Shortages(Vec<(NodeId, DiskSpace)>);

impl Shortages {
    pub fn note(&mut self, node: NodeId, space: DiskSpace) {
        self.0.push((node, space));
    }

    /// Whether that very node has had no room for that much.
    pub fn has_lacked(&self, node: NodeId, size_bytes: u64) -> bool {
        let need = if size_bytes > SMALL_BYTES { Need::Data } else { Need::Control };
        self.0.iter().any(|(it, space)| *it == node && space.room_bytes(need) < MOST_COPIES * i128::from(size_bytes))
    }
}
