//! Sibling processes share one whole image, their *reference*, and store only what differs from that.
//!
//! It is the base of whichever was first, and an ordinary object, which the others' checkpoints hold. So this is only a
//! directory: what it forgets costs one more whole image.

use upwell_protocol::{Digest, Map, SessionId, TaskId};
use upwell_store::tables::Tables;

use super::Drafts;

/// For each kind of process: its reference, and the worker that was to make that.
#[derive(Default)]
pub(crate) struct References {
    by_kind: Map<Digest, (TaskId, SessionId)>,
    /// Entries whose objects have gone are dropped once there are this many.
    sweep_at: usize,
}

impl References {
    /// The reference for this kind. If there is none it is the one that is proposed. `None` while it is being made.
    pub fn find(
        &mut self,
        tables: &Tables,
        drafts: &Drafts,
        kind: Digest,
        proposal: (TaskId, SessionId),
    ) -> Option<TaskId> {
        let exists = |id: TaskId| tables.objects().contains(id.result(0));
        match self.by_kind.get(&kind) {
            Some(&(id, _)) if exists(id) => return Some(id),
            Some(&(_, maker)) if maker != proposal.1 && drafts.is_under_way(maker) => return None,
            _ => {}
        }
        if self.by_kind.len() >= self.sweep_at {
            self.by_kind.retain(|_, (id, maker)| exists(*id) || drafts.is_under_way(*maker));
            self.sweep_at = 2 * self.by_kind.len() + 1;
        }
        self.by_kind.insert(kind, proposal);
        Some(proposal.0)
    }
}
