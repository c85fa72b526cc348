//! Where copies go, and who may become primary.

use std::collections::BTreeSet;

use upwell_protocol::*;

use crate::checks::in_sync;
use crate::harness::{CLUSTER_CONFIG, Cluster, ms};

fn holders(cluster: &Cluster, home: usize) -> BTreeSet<usize> {
    in_sync(cluster.shard(home)).iter().map(|peer| peer.node.0 as usize).collect()
}

fn kill_and_bury(cluster: &mut Cluster, victims: &[usize]) {
    victims.iter().for_each(|victim| cluster.power_off(*victim));
    cluster.run_until(|cluster| victims.iter().all(|victim| !cluster.is_listed(*victim)));
}

/// Eight nodes, of which 5, 6 and 7 hold shard 5 and do not vote. No learner is in sync from here on.
fn cluster_with(cluster_config: ClusterConfig) -> Cluster {
    let mut cluster = Cluster::empty(1, cluster_config).grown_to(5).grown_to(8);
    assert_eq!(holders(&cluster, 5), [5, 6, 7].into());
    cluster.proves_learners = false;
    cluster
}

fn evict(cluster: &mut Cluster, home: usize, copy: usize) {
    let (version, copy) = (cluster.shard(home).version, cluster.peer(copy));
    cluster.propose(home, ShardChange::Evict { shard: ShardId(home as u32), version, copy });
    cluster.run_for(ms(50));
}

#[test]
fn a_backup_stands_in_until_the_home_node_has_caught_up() {
    let mut cluster = cluster_with(CLUSTER_CONFIG);
    kill_and_bury(&mut cluster, &[5]);
    assert_eq!((cluster.shard(5).epoch, holders(&cluster, 5)), (Epoch(2), [6, 7].into()));
    cluster.restart(5);
    cluster.run_until(|cluster| cluster.shard(5).learners == [cluster.peer(5)]);
    assert_eq!(cluster.shard(5).epoch, Epoch(2));
    cluster.proves_learners = true;
    cluster.settle();
    assert_eq!((cluster.shard(5).epoch, holders(&cluster, 5)), (Epoch(3), [5, 6, 7].into()));
}

#[test]
fn when_copies_die_in_turn_the_last_two_are_waited_for_and_the_furthest_leads() {
    let mut cluster = cluster_with(CLUSTER_CONFIG);
    kill_and_bury(&mut cluster, &[7]);
    cluster.run_until(|cluster| cluster.shard(5).has_settled_backups());
    for victim in [6, 5] {
        kill_and_bury(&mut cluster, &[victim]);
    }
    assert_eq!(Vec::from_iter(cluster.shard(5).last_in_sync.keys()), [&NodeId(5), &NodeId(6)]);
    cluster.nodes[6].reach = Some((Epoch(1), Lsn(9)));
    cluster.restart(5);
    cluster.restart(7);
    cluster.run_for(ms(3000));
    assert_eq!(cluster.shard(5).primary, None);
    cluster.restart(6);
    cluster.run_until(|cluster| cluster.shard(5).primary == Some(cluster.peer(6)));
    assert_eq!(Vec::from_iter(cluster.shard(5).last_in_sync.keys()), [&NodeId(5), &NodeId(6)]);
}

#[test]
fn one_copy_is_enough_if_it_is_sure_to_have_lost_nothing_or_the_rest_are_forgotten() {
    for (durability, is_sure) in [Durability::Disk, Durability::Memory].map(|it| [(it, true), (it, false)]).concat() {
        let mut cluster = cluster_with(ClusterConfig { durability, ..CLUSTER_CONFIG });
        if is_sure {
            cluster.kill(6)
        } else {
            cluster.power_off(6)
        }
        kill_and_bury(&mut cluster, &[5, 7]);
        assert_eq!(cluster.shard(5).last_in_sync.len(), 3);
        cluster.nodes[5].reach = None;
        (5..7).for_each(|index| cluster.restart(index));
        cluster.run_for(ms(10_000));
        assert_eq!(cluster.shard(5).primary.is_some(), is_sure);
        cluster.forget(0, 7);
        cluster.run_until(|cluster| cluster.shard(5).primary == Some(cluster.peer(6)));
    }
}

#[test]
fn two_disks_that_may_be_old_never_outvote_a_third_however_late_it_is() {
    for durability in [Durability::Disk, Durability::Memory] {
        let mut cluster = cluster_with(ClusterConfig { durability, ..CLUSTER_CONFIG });
        kill_and_bury(&mut cluster, &[5, 6, 7]);
        cluster.nodes[7].reach = Some((Epoch(1), Lsn(9)));
        (5..7).for_each(|index| cluster.restart(index));
        cluster.run_for(ms(600_000));
        assert_eq!(cluster.shard(5).primary, None);
        cluster.restart(7);
        cluster.run_until(|cluster| cluster.shard(5).primary.is_some());
        assert_eq!(cluster.shard(5).primary, Some(cluster.peer(7)));
    }
}

#[test]
fn after_all_are_killed_every_shard_goes_on_without_any_one_machine_in_whatever_order_the_rest_return() {
    for (gone, seed) in (0..9).flat_map(|gone| (0..12).map(move |seed| (gone, seed))) {
        let mut cluster = Cluster::of(9, seed);
        (0..9).for_each(|index| cluster.kill(index));
        let mut off: Vec<_> = (0..9).filter(|index| *index != gone).collect();
        while !off.is_empty() {
            let (next, pause) = (cluster.below(off.len() as u64), cluster.below([10, 500, 3000][seed as usize % 3]));
            cluster.restart(off.remove(next as usize));
            cluster.run_for(ms(pause));
        }
        // No voter has been running all along, so one that is missing is waited for. A copy is not.
        if cluster.view().voters.contains(&NodeId(gone as u32)) {
            cluster.run_for(ms(10_000));
            assert!(cluster.is_silent());
            cluster.forget((gone + 1) % 9, gone);
        }
        cluster.settle();
    }
}

#[test]
fn a_copy_that_has_not_restarted_is_enough_by_itself() {
    let mut cluster = cluster_with(CLUSTER_CONFIG);
    cluster.restart(7);
    cluster.run_until(|cluster| cluster.is_listed(7));
    kill_and_bury(&mut cluster, &[5, 7]);
    cluster.run_until(|cluster| cluster.shard(5).primary == Some(cluster.peer(6)));
}

#[test]
fn a_shard_is_lost_for_good_once_every_disk_is_empty() {
    let mut cluster = cluster_with(CLUSTER_CONFIG);
    kill_and_bury(&mut cluster, &[5, 6, 7]);
    for index in 5..8 {
        cluster.nodes[index].reach = None;
        cluster.restart(index);
    }
    cluster.run_until(|cluster| cluster.shard(5).lost);
    (5..8).for_each(|index| cluster.nodes[index].reach = Some((Epoch(1), Lsn(1))));
    cluster.run_for(ms(5000));
    assert_eq!(cluster.shard(5).primary, None);
}

#[test]
fn a_shard_waits_for_a_damaged_copy_rather_than_be_lost_or_go_on_from_an_old_one() {
    for others in [None, Some((Epoch(1), Lsn(1)))] {
        let mut cluster = cluster_with(CLUSTER_CONFIG);
        kill_and_bury(&mut cluster, &[5, 6, 7]);
        (5..8).for_each(|index| cluster.nodes[index].reach = others);
        cluster.restart(6);
        cluster.restart(7);
        (cluster.nodes[5].reach, cluster.nodes[5].damaged) = (None, Some((Epoch(1), Lsn(5))));
        cluster.restart(5);
        cluster.run_for(ms(5000));
        assert_eq!((cluster.shard(5).primary, cluster.shard(5).lost), (None, false));
        (cluster.nodes[5].reach, cluster.nodes[5].damaged) = (Some((Epoch(1), Lsn(6))), None);
        cluster.run_until(|cluster| cluster.shard(5).primary == Some(cluster.peer(5)));
    }
}

#[test]
fn with_memory_durability_too_the_furthest_disk_leads_without_an_operator() {
    let mut cluster = cluster_with(ClusterConfig { durability: Durability::Memory, ..CLUSTER_CONFIG });
    cluster.nodes[6].reach = Some((Epoch(1), Lsn(9)));
    kill_and_bury(&mut cluster, &[5, 6, 7]);
    (5..8).for_each(|index| cluster.restart(index));
    cluster.run_until(|cluster| cluster.shard(5).primary.is_some());
    assert_eq!(cluster.shard(5).primary, Some(cluster.peer(6)));
}

#[test]
fn a_shard_that_has_a_primary_cannot_be_declared_lost() {
    let mut cluster = cluster_with(CLUSTER_CONFIG);
    cluster.propose(1, ShardChange::Abandon { shard: ShardId(5), version: cluster.shard(5).version });
    cluster.run_for(ms(1000));
    assert!(!cluster.shard(5).lost);
}

#[test]
fn a_shard_that_never_saved_starts_afresh_elsewhere() {
    let mut cluster = cluster_with(CLUSTER_CONFIG);
    cluster.add(NodeId(8), 8, None);
    cluster.run_until(|cluster| cluster.is_listed(8));
    kill_and_bury(&mut cluster, &[8]);
    assert!(cluster.shard(8).primary.is_some() && cluster.shard(8).last_in_sync.is_empty());
}

#[test]
fn the_last_backup_is_evicted_only_once_another_is_in_sync() {
    let mut cluster = cluster_with(CLUSTER_CONFIG);
    evict(&mut cluster, 5, 6);
    evict(&mut cluster, 5, 7);
    assert_eq!(holders(&cluster, 5), [5, 7].into());
    cluster.proves_learners = true;
    cluster.run_for(ms(5000));
    assert_eq!(holders(&cluster, 5), [5, 0, 1].into());
}

#[test]
fn an_evicted_copy_returns_if_there_is_nobody_else() {
    let mut cluster = Cluster::of(3, 2);
    evict(&mut cluster, 0, 1);
    assert_eq!(holders(&cluster, 0), [0, 2].into());
    cluster.settle();
}

#[test]
fn a_request_made_under_an_old_configuration_is_ignored() {
    let mut cluster = Cluster::of(3, 3);
    let version = cluster.shard(0).version;
    cluster.propose(0, ShardChange::Evict { shard: ShardId(0), version: version - 1, copy: cluster.peer(1) });
    cluster.run_for(ms(500));
    assert_eq!(cluster.shard(0).version, version);
}

#[test]
fn a_small_cluster_shares_backups_evenly() {
    let cluster = Cluster::of(4, 4);
    for node in 0..4 {
        assert_eq!((0..4).filter(|home| holders(&cluster, *home).contains(&node)).count(), 3);
    }
}

#[test]
fn a_larger_cluster_keeps_disjoint_copysets_through_joins_and_restarts() {
    let mut cluster = Cluster::of(12, 5);
    let before: Vec<_> = (0..12).map(|home| cluster.shard(home).version).collect();
    for size in 13..=24 {
        cluster = cluster.grown_to(size);
    }
    assert_eq!((0..12).map(|home| cluster.shard(home).version).collect::<Vec<_>>(), before);
    kill_and_bury(&mut cluster, &[13]);
    cluster.settle();
    cluster.restart(13);
    cluster.settle();
    assert_eq!((0..24).map(|home| holders(&cluster, home)).collect::<BTreeSet<_>>().len(), 8);
}

#[test]
fn copies_and_voters_never_share_a_machine_and_span_racks() {
    let mut cluster = Cluster::empty(6, CLUSTER_CONFIG);
    for index in 0..24 {
        cluster.add(NodeId(index as u32), index / 2, Some(index / 8));
        cluster.run_for(ms(50));
    }
    cluster.settle();
    let spread = |nodes: &BTreeSet<usize>, per: usize| nodes.iter().map(|node| node / per).collect::<Set<_>>().len();
    for nodes in (0..24).map(|home| holders(&cluster, home)) {
        assert!(nodes.len() == 3 && spread(&nodes, 2) == 3 && spread(&nodes, 8) >= 2, "{nodes:?}");
    }
    let voters = cluster.view().voters.iter().map(|node| node.0 as usize).collect();
    assert_eq!((spread(&voters, 2), spread(&voters, 8)), (5, 3));
    assert!(cluster.view().schedulers.iter().all(|node| !cluster.view().voters.contains(node)));
}
