//! Which disks have room for which copies, as far as their nodes have said. Safety depends on none of this.

use std::collections::BTreeMap;

use upwell_protocol::{DiskUsage, Map, Need, NodeId, Peer, ShardConfig, ShardId, View};

use crate::topology;

/// A copy that lacks no more than this takes no room to speak of.
const TRIFLE_BYTES: i128 = 1 << 20;

#[derive(Default)]
pub(crate) struct Usages {
    reports: BTreeMap<Peer, DiskUsage>,
    /// The last plan may have been another, had some disk had more room or less.
    is_decisive: bool,
}

impl Usages {
    /// Returns whether it calls for a new plan.
    pub fn record(&mut self, from: Peer, usage: DiskUsage) -> bool {
        let is_short = usage.space.room_bytes(Need::Data) < usage.space.reserve_bytes.into();
        self.reports.insert(from, usage);
        is_short || self.is_decisive
    }

    pub(super) fn note_plan(&mut self, view: &View, is_decisive: bool) {
        self.reports.retain(|peer, _| topology::is_living(view, *peer));
        self.is_decisive = is_decisive;
    }
}

/// How well a whole copy would fit on a disk, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fit {
    Ample,
    /// The copy is in sync there, but had better move to a disk with ample room.
    Cramped,
    /// It would leave little room for new values.
    Tight,
    /// It would take room that is kept for checkpoints. This and the next are only for a copy that its shard needs.
    InReserve,
    /// It would, once other shards had given up their third copies there.
    InPlaceOfOthers,
    Not,
}

/// The room on each disk, less what one plan has given away.
pub(super) struct Capacity<'a> {
    view: &'a View,
    usages: &'a Usages,
    claimed_bytes: Map<u64, i128>,
    /// What the shards that have only one copy are yet to claim. Until they have, nobody else may count on it.
    contested_bytes: i128,
    /// The third copies that each node is to give up.
    shortfall_bytes: Map<NodeId, i128>,
}

impl<'a> Capacity<'a> {
    pub fn new(view: &'a View, usages: &'a Usages) -> Self {
        let (claimed_bytes, shortfall_bytes) = Default::default();
        let mut capacity = Capacity { view, usages, claimed_bytes, contested_bytes: 0, shortfall_bytes };
        capacity.contested_bytes = view.shards.keys().map(|shard| capacity.lone_bytes(*shard)).sum();
        capacity
    }

    /// Shards with one copy claim room first, and then those whose home has none.
    pub fn shards_in_turn(&self) -> Vec<ShardId> {
        let mut shards: Vec<_> = self.view.shards.keys().copied().collect();
        shards.sort_by_cached_key(|shard| {
            (self.survivors(*shard).count() > 1, self.survivors(*shard).any(|copy| copy.node == shard.home()))
        });
        shards
    }

    pub fn begin_turn(&mut self, shard: ShardId) {
        self.contested_bytes -= self.lone_bytes(shard);
    }

    pub fn fit(&self, shard: ShardId, config: &ShardConfig, peer: Peer) -> Fit {
        let Some(usage) = self.usages.reports.get(&peer) else { return Fit::Ample };
        let reserve_bytes = i128::from(usage.space.reserve_bytes);
        // A copy stays with less room than it takes to attract one, so that none goes back and forth.
        let ample_bytes = if config.holders().any(|it| *it == peer) { reserve_bytes / 2 } else { reserve_bytes };
        if config.in_sync().any(|copy| *copy == peer) {
            return if self.room_bytes(peer) >= ample_bytes { Fit::Ample } else { Fit::Cramped };
        }
        let (left_bytes, is_trifle) = (self.left_bytes(shard, peer), self.lacking_bytes(shard, peer) <= TRIFLE_BYTES);
        let uncontested_bytes = left_bytes - if is_trifle { 0 } else { self.contested_bytes };
        // It is no loss to be as full as the shard's other disks are.
        let others_bytes = config.primary.map_or(0, |primary| self.room_bytes(primary));
        let tight_bytes = (others_bytes - reserve_bytes / 8).clamp(floor_bytes(usage), ample_bytes / 8);
        let is_in_the_way =
            |other, its: &ShardConfig| other != shard && (is_spare(other, its, peer) || is_unlisted(its, peer));
        if uncontested_bytes >= ample_bytes {
            Fit::Ample
        } else if uncontested_bytes >= tight_bytes
            || (is_trifle && left_bytes >= floor_bytes(usage))
            || self.size_bytes(shard) <= TRIFLE_BYTES
        {
            Fit::Tight
        } else if is_trifle || left_bytes >= floor_bytes(usage) {
            Fit::InReserve
        } else if left_bytes + self.bytes_where(peer, is_in_the_way) >= floor_bytes(usage) {
            Fit::InPlaceOfOthers
        } else {
            Fit::Not
        }
    }

    /// The room for new values that the node would have, with a whole copy.
    pub fn left_bytes(&self, shard: ShardId, peer: Peer) -> i128 {
        self.room_bytes(peer) - self.lacking_bytes(shard, peer)
    }

    pub fn claim(&mut self, shard: ShardId, learner: Peer) {
        let Some(usage) = self.usages.reports.get(&learner) else { return };
        let lacking_bytes = self.lacking_bytes(shard, learner);
        *self.claimed_bytes.entry(usage.space.disk).or_default() += lacking_bytes;
        if lacking_bytes > TRIFLE_BYTES {
            let freed_bytes = self.bytes_where(learner, |other, config| other != shard && is_unlisted(config, learner));
            self.shortfall_bytes.insert(learner.node, floor_bytes(usage) - self.room_bytes(learner) - freed_bytes);
        }
    }

    /// Whether this backup is to make way for another shard's second copy. If so, it counts as gone.
    pub fn gives_way(&mut self, shard: ShardId, config: &ShardConfig, backup: Peer) -> bool {
        let held_bytes = self.held_bytes(shard, backup);
        let shortfall_bytes = self.shortfall_bytes.get_mut(&backup.node).filter(|bytes| **bytes > 0);
        let can_help = held_bytes > TRIFLE_BYTES && is_spare(shard, config, backup);
        shortfall_bytes.filter(|_| can_help).map(|bytes| *bytes -= held_bytes).is_some()
    }

    fn survivors(&self, shard: ShardId) -> impl Iterator<Item = Peer> {
        let in_sync = self.view.shards.get(&shard).into_iter().flat_map(|config| config.in_sync());
        in_sync.copied().filter(|copy| topology::is_living(self.view, *copy))
    }

    fn lone_bytes(&self, shard: ShardId) -> i128 {
        if self.survivors(shard).count() < self.view.copies_to_save() { self.size_bytes(shard) } else { 0 }
    }

    fn size_bytes(&self, shard: ShardId) -> i128 {
        self.survivors(shard).map(|copy| self.held_bytes(shard, copy)).max().unwrap_or(0)
    }

    fn held_bytes(&self, shard: ShardId, peer: Peer) -> i128 {
        self.usages.reports.get(&peer).and_then(|usage| usage.copies.get(&shard)).map_or(0, |bytes| (*bytes).into())
    }

    fn lacking_bytes(&self, shard: ShardId, peer: Peer) -> i128 {
        (self.size_bytes(shard) - self.held_bytes(shard, peer)).max(0)
    }

    fn room_bytes(&self, peer: Peer) -> i128 {
        let Some(DiskUsage { space, .. }) = self.usages.reports.get(&peer) else { return u64::MAX.into() };
        space.room_bytes(Need::Data) - self.claimed_bytes.get(&space.disk).unwrap_or(&0)
    }

    /// Of the node's copies.
    fn bytes_where(&self, peer: Peer, counts: impl Fn(ShardId, &ShardConfig) -> bool) -> i128 {
        let copies = self.usages.reports.get(&peer).into_iter().flat_map(|usage| &usage.copies);
        let counted = copies.filter(|(shard, _)| self.view.shards.get(*shard).is_some_and(|it| counts(**shard, it)));
        counted.map(|(_, bytes)| i128::from(*bytes)).sum()
    }
}

/// The least room for new values that any copy may leave. With a little less, its blobs would wait.
fn floor_bytes(usage: &DiskUsage) -> i128 {
    -i128::from(usage.space.reserve_bytes) * 7 / 8
}

fn is_spare(shard: ShardId, config: &ShardConfig, peer: Peer) -> bool {
    config.backups.len() > 1 && config.backups.contains(&peer) && peer.node != shard.home()
}

/// A node removes such a copy once it is short of room.
fn is_unlisted(config: &ShardConfig, peer: Peer) -> bool {
    config.primary.is_some() && !config.lists(peer.node)
}
