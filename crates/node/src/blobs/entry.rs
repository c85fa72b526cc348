//! What a node knows of one blob.

use upwell_protocol::{Failure, Peer, Purpose, Time};

use crate::spreading::Tree;
use crate::transfer::Stock;

#[derive(Default)]
pub(super) struct Entry {
    pub present: Option<Stock>,
    pub is_replicated: bool,
    pub persisted: bool,
    /// A copy of the blob's shard needs it, so it must be persisted and must stay.
    pub kept: bool,
    /// A shard has let go of it since it was last written here, so its writer is not about to name it.
    pub freed: bool,
    pub failure: Option<Failure>,
    /// A reader that comes after this has another try, if the failure [may pass](Failure::may_pass).
    pub failed_until: Time,
    pub failures: u32,
    /// Why its shard is having it copied.
    pub purpose: Purpose,
    /// This node is its primary, and waits for its replicas to have it.
    pub is_being_copied: bool,
    /// It left for every one of them at once.
    pub is_pushed: bool,
    /// When its primary began to copy it, if it is a checkpoint.
    pub checkpointed_at: Option<Time>,
    /// Somebody here, or further down the tree, is waiting for it.
    pub is_awaited: bool,
    /// Nodes to offer the bytes to as they come.
    pub askers: Vec<Peer>,
    pub readers: Tree,
    /// Set once the blob is known to have several readers.
    pub lingers_until: Option<Time>,
    /// It has been pushed here, or is being. Until then it is neither asked for nor discarded as unwanted.
    pub expected_until: Option<Time>,
    /// By whom, until somebody here reads it.
    pub pushed_by: Option<Peer>,
    /// Some node that is no replica has been pushed it, or has asked for it. Any others share the work of spreading it.
    pub has_reader: bool,
    /// The shard's other copies that have said that they do not have it.
    pub lacking: Vec<Peer>,
}

impl Entry {
    pub fn urgency(&self) -> Purpose {
        if self.is_awaited { Purpose::Awaited } else { self.purpose }
    }
}
