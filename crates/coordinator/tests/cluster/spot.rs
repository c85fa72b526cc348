//! Machines that may all be taken away at once.

use upwell_protocol::*;

use crate::harness::{CLUSTER_CONFIG, Cluster, ms};

fn add_spot(cluster: &mut Cluster, count: usize) {
    for index in (cluster.nodes.len()..).take(count) {
        cluster.add_labelled(NodeId(index as u32), index, None, Some(SPOT_LABEL));
    }
}

/// The steady nodes come first.
fn mixed(seed: u64, steady: usize, spot: usize) -> Cluster {
    let mut cluster = Cluster::of(steady, seed);
    add_spot(&mut cluster, spot);
    cluster.settle();
    cluster
}

fn steady_copies(view: &View, config: &ShardConfig) -> Vec<usize> {
    let copies = config.in_sync().filter(|copy| !view.members[&copy.node].info.is_spot());
    copies.map(|copy| copy.node.0 as usize).collect()
}

fn assert_none_ever_saved_on_spot_machines_alone(cluster: &Cluster) {
    for view in cluster.views.values() {
        for config in view.shards.values().filter(|config| !config.backups.is_empty()) {
            assert!(!steady_copies(view, config).is_empty(), "in view {}: {config:?}", view.version);
        }
    }
}

fn evict(cluster: &mut Cluster, home: usize, copy: usize) {
    let (version, copy) = (cluster.shard(home).version, cluster.peer(copy));
    cluster.propose(home, ShardChange::Evict { shard: ShardId(home as u32), version, copy });
    cluster.run_for(ms(50));
}

#[test]
fn the_loss_of_every_spot_machine_at_once_loses_no_shard_and_no_majority() {
    for (seed, (steady, spot)) in (0..).zip([(2, 1), (2, 5), (2, 20), (3, 2), (3, 6), (3, 30), (4, 3), (7, 40)]) {
        let mut cluster = mixed(seed, steady, spot);
        (steady..steady + spot).for_each(|index| cluster.kill(index));
        cluster.settle();
        assert_none_ever_saved_on_spot_machines_alone(&cluster);
    }
}

#[test]
fn steady_machines_share_the_spot_machines_shards_evenly() {
    let cluster = mixed(1, 3, 30);
    let held: Vec<_> = (3..33).flat_map(|home| steady_copies(cluster.view(), cluster.shard(home))).collect();
    for steady in 0..3 {
        assert!((10..=12).contains(&held.iter().filter(|holder| **holder == steady).count()), "{held:?}");
    }
}

#[test]
fn steady_machines_that_join_later_take_every_voter_slot_and_a_copy_of_every_shard() {
    let mut cluster = Cluster::empty(1, CLUSTER_CONFIG);
    add_spot(&mut cluster, 9);
    cluster.settle();
    let mut cluster = cluster.grown_to(12);
    assert_eq!(cluster.view().voters, [9, 10, 11].map(NodeId));
    (0..9).for_each(|index| cluster.kill(index));
    cluster.settle();
}

#[test]
fn a_steady_copy_that_stalls_stays_until_another_has_caught_up() {
    let mut cluster = mixed(1, 3, 9);
    let [stalled] = steady_copies(cluster.view(), cluster.shard(7))[..] else { panic!("it has one") };
    cluster.proves_learners = false;
    evict(&mut cluster, 7, stalled);
    assert!(cluster.shard(7).backups.contains(&cluster.peer(stalled)));
    cluster.proves_learners = true;
    cluster.run_until(|cluster| !cluster.shard(7).backups.contains(&cluster.peer(stalled)));
    assert_none_ever_saved_on_spot_machines_alone(&cluster);
}

#[test]
fn a_shard_goes_on_without_the_only_steady_machine_if_that_stalls_and_then_takes_it_back() {
    let mut cluster = mixed(1, 1, 9);
    evict(&mut cluster, 7, 0);
    assert!(steady_copies(cluster.view(), cluster.shard(7)).is_empty());
    cluster.run_until(|cluster| steady_copies(cluster.view(), cluster.shard(7)) == [0]);
}

#[test]
fn the_copies_of_a_steady_machine_that_dies_go_to_the_other_steady_ones() {
    let mut cluster = mixed(1, 4, 12);
    cluster.kill(1);
    cluster.settle();
    (4..16).for_each(|index| cluster.kill(index));
    cluster.settle();
}
