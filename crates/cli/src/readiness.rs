//! When a cluster that `up` started can bear the loss of any node.

use upwell_protocol::{Cause, NodeId, Outage, Peer, Status};

const FULL_VOTERS: usize = 5;
const FULL_SCHEDULERS: usize = 2;

/// The first thing found that is not yet as it should be.
#[derive(Debug, thiserror::Error)]
pub enum Unready {
    #[error("node {} does not answer; if it is frozen, wake it or kill it", .0.0)]
    Silent(NodeId),
    #[error("node {} has not joined", .0.0)]
    NotJoined(NodeId),
    #[error("the shard of node {} is not at home", .0.0)]
    ShardAway(NodeId),
    #[error("the shard of node {} has {in_sync} proven copies of {wanted}", .node.0)]
    FewCopies { node: NodeId, in_sync: usize, wanted: usize },
    #[error("there is no leader")]
    NoLeader,
    #[error("there are {found} {role} of {wanted}")]
    Vacancy { role: &'static str, found: usize, wanted: usize },
}

/// Whether, by one node's account, all of `nodes` are in place.
pub fn check(status: &Status, nodes: &[NodeId]) -> Result<(), Unready> {
    let view = status.view.as_ref().ok_or(Unready::NotJoined(status.node))?;
    let is_current = |copy: &&Peer| view.living(copy.node).is_some_and(|info| info.peer == **copy);
    for &node in nodes {
        view.living(node).ok_or(Unready::NotJoined(node))?;
        if let Some(Outage { cause: Cause::Lost | Cause::Quarantined(_), .. }) = Outage::of(view, node.shard()) {
            // Its node still votes and keeps copies, and can do no more.
            continue;
        }
        view.working(node).ok_or(Unready::ShardAway(node))?;
        let in_sync = 1 + view.shards[&node.shard()].backups.iter().filter(is_current).count();
        let wanted = usize::from(view.cluster_config.copies).min(nodes.len());
        if in_sync < wanted {
            return Err(Unready::FewCopies { node, in_sync, wanted });
        }
    }
    let own = status.node.shard();
    if !status.ready && !view.is_lost(own) && !view.is_quarantined(own) {
        return Err(Unready::ShardAway(status.node));
    }
    status.leader.ok_or(Unready::NoLeader)?;
    for (role, holders, full) in
        [("voters", &view.voters, FULL_VOTERS), ("global schedulers", &view.schedulers, FULL_SCHEDULERS)]
    {
        let found = holders.iter().filter(|holder| view.living(**holder).is_some()).count();
        let wanted = full.min(nodes.len());
        if found < wanted {
            return Err(Unready::Vacancy { role, found, wanted });
        }
    }
    Ok(())
}
