//! What must hold of every view, and of a cluster that has been left in peace.

use std::{collections::BTreeMap, sync::Arc};

use upwell_protocol::{Peer, Set, ShardConfig, View};

use crate::harness::Cluster;

pub fn record_view(views: &mut BTreeMap<u64, Arc<View>>, view: Arc<View>) {
    if let Some(known) = views.get(&view.version) {
        return assert!(*known == view, "two views have one version:\n{known:?}\n{view:?}");
    }
    check(&view);
    if let Some((_, earlier)) = views.range(..view.version).next_back() {
        check_succession(earlier, &view);
    }
    views.insert(view.version, view);
}

pub fn in_sync(config: &ShardConfig) -> Vec<Peer> {
    config.primary.iter().chain(&config.backups).copied().collect()
}

fn check(view: &View) {
    for config in view.shards.values() {
        let copies = [in_sync(config), config.learners.clone()].concat();
        assert!(copies.iter().all(|copy| view.living(copy.node).is_some_and(|info| info.peer == *copy)));
        assert_eq!(copies.iter().collect::<Set<_>>().len(), copies.len());
        assert!(config.primary.is_some() || (copies.is_empty() && config.lost == config.last_in_sync.is_empty()));
    }
    assert!(view.voters.iter().chain(&view.schedulers).all(|node| view.living(*node).is_some()));
}

fn check_succession(earlier: &View, later: &View) {
    for (node, before) in earlier.members.iter().filter(|(_, member)| !member.alive) {
        assert!(later.living(*node) != Some(&before.info), "a dead incarnation came back");
    }
    let changed = later.shards.iter().filter(|(shard, config)| earlier.shards.get(*shard) != Some(config));
    assert!(changed.map(|(shard, _)| *shard).eq(later.shards_changed_since(Some(earlier))));
    for (shard, before) in &earlier.shards {
        let after = &later.shards[shard];
        assert!(after.version > before.version || after == before);
        assert!(after.epoch >= before.epoch);
        assert!(!before.lost || after == before, "a loss is final");
        assert!(after.epoch > before.epoch || after.primary == before.primary || after.primary.is_none());
    }
}

/// Every running node has the latest view, which lists just those nodes, and leaves nothing to repair.
pub fn is_settled(cluster: &Cluster) -> bool {
    let Some(view) = cluster.views.values().next_back() else { return false };
    let agreed = cluster.nodes.iter().enumerate().all(|(index, node)| match &node.process {
        Some(process) => process.view().is_some_and(|own| own.version == view.version) && cluster.is_listed(index),
        None => !cluster.is_listed(index),
    });
    if !agreed {
        return false;
    }
    let living = || view.members.values().filter(|member| member.alive);
    let machines = living().map(|member| &member.info.machine).collect::<Set<_>>().len();
    let copies = if machines >= 200 { 4 } else { usize::from(view.cluster_config.copies).min(machines) };
    let all_machines = view.members.values().map(|member| &member.info.machine).collect::<Set<_>>().len();
    let steady = living().filter(|member| !member.info.is_spot()).count();
    let voters = match steady {
        3.. if steady < living().count() => steady,
        2 if steady < living().count() => 3,
        _ if all_machines >= 3 => machines.max(2),
        _ => living().count(),
    };
    living().count() == cluster.nodes.iter().filter(|node| node.process.is_some()).count()
        && view.voters.len() == voters.min(5)
        && view.shards.iter().all(|(shard, config)| {
            let at_home = view.living(shard.home()).is_none() || view.working(shard.home()).is_some();
            at_home && config.learners.is_empty() && in_sync(config).len() >= copies
        })
}

pub fn describe(cluster: &Cluster) -> String {
    let nodes = cluster.nodes.iter().map(|node| {
        let knows = node
            .process
            .as_ref()
            .map(|process| (process.view().map(|view| view.version), process.leader(), process.awaited()));
        format!("{:?}: {knows:?}\n", node.info.peer)
    });
    format!("{}{:?}", nodes.collect::<String>(), cluster.views.values().next_back())
}
