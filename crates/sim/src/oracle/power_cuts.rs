//! When `memory` durability may lose what was replicated.
//!
//! That is only when a shard goes on from its copies' disks, and every one of those copies has lost its page cache with
//! some of the log or of its attachments in it, or its disk. Killing a process is no excuse, and nor is a power cut
//! that finds all synced.

use std::collections::BTreeSet;

use upwell_protocol::{Durability, Epoch, Incarnation, Set, ShardId, TaskId, View};

use super::Cohort;

/// Who has read a value. A step may read what its own node's shard has only replicated, and nothing else that is
/// unsaved.
#[derive(Clone, Copy, Debug)]
pub enum Audience {
    Driver,
    Nondeterministic {
        shard: ShardId,
    },
    Deterministic {
        shard: ShardId,
        step: TaskId,
        nth: usize,
    },
    /// It may also read what is not even replicated, if that is its cohort's own.
    Ahead(Cohort),
    /// It may read anything of its shard's. That is judged as for the nondeterministic once it acts on the outside.
    BehindGate(Cohort),
}

impl Audience {
    pub fn may_see_tail_of(self, cut: ShardId) -> bool {
        matches!(self, Audience::Nondeterministic { shard } | Audience::Deterministic { shard, .. } if shard == cut)
            || matches!(self, Audience::Ahead(cohort) | Audience::BehindGate(cohort) if cohort.shard == cut)
    }
}

#[derive(Default)]
pub struct PowerCuts {
    /// The incarnations whose last writes may be gone.
    tailless: Set<Incarnation>,
    /// The epochs that have ended so on every copy.
    excused: BTreeSet<(ShardId, Epoch)>,
}

impl PowerCuts {
    pub fn note_tails_lost<'a>(&mut self, incarnations: impl IntoIterator<Item = &'a Incarnation>) {
        self.tailless.extend(incarnations.into_iter().copied());
    }

    /// The shards that this view shows for the first time to have an excuse.
    pub fn note_view(&mut self, view: &View) -> Vec<ShardId> {
        if view.cluster_config.durability != Durability::Memory {
            return Vec::new();
        }
        let orphans = view.shards.iter().filter(|(_, it)| it.primary.is_none() && !it.last_in_sync.is_empty());
        let cut =
            orphans.filter(|(_, it)| it.last_in_sync.values().all(|incarnation| self.tailless.contains(incarnation)));
        cut.filter(|(shard, it)| self.excused.insert((**shard, it.epoch))).map(|(shard, _)| *shard).collect()
    }

    pub fn tails_lost_by(&self, shard: ShardId) -> usize {
        self.excused.iter().filter(|(excused, _)| *excused == shard).count()
    }

    pub fn count(&self) -> usize {
        self.excused.len()
    }
}
