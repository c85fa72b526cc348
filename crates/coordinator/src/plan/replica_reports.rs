//! What the disks of a shard without a primary hold.

use std::collections::BTreeMap;

use upwell_protocol::{Epoch, Lsn, NodeId, Peer, ShardId, View};

use crate::topology;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ReplicaReport {
    pub from: Peer,
    pub reach: Option<(Epoch, Lsn)>,
    pub damaged: Option<(Epoch, Lsn)>,
    pub is_sure: bool,
    pub version: u64,
}

#[derive(Default)]
pub(crate) struct ReplicaReports {
    made: BTreeMap<(ShardId, NodeId), ReplicaReport>,
}

impl ReplicaReports {
    /// Returns whether the replica report is both wanted and new.
    pub fn record(&mut self, view: &View, shard: ShardId, replica_report: ReplicaReport) -> bool {
        is_wanted(view, shard, &replica_report)
            && self.made.insert((shard, replica_report.from.node), replica_report) != Some(replica_report)
    }

    pub(super) fn forget_the_stale(&mut self, view: &View) {
        self.made.retain(|(shard, _), replica_report| is_wanted(view, *shard, replica_report));
    }

    pub(super) fn of(&self, shard: ShardId) -> impl Iterator<Item = &ReplicaReport> {
        self.made.range((shard, NodeId(0))..=(shard, NodeId(u32::MAX))).map(|(_, replica_report)| replica_report)
    }
}

fn is_wanted(view: &View, shard: ShardId, replica_report: &ReplicaReport) -> bool {
    let waiting =
        view.shards.get(&shard).filter(|config| config.primary.is_none() && config.version == replica_report.version);
    waiting.is_some_and(|config| config.last_in_sync.contains_key(&replica_report.from.node))
        && topology::is_living(view, replica_report.from)
}
