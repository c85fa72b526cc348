//! What comes of primaries' complaints about their backups, most of which may be noise.

use upwell_protocol::*;

use crate::harness::{Cluster, ms};

fn complain(cluster: &mut Cluster, witnesses: &[usize], copy: usize, [took_ms, others_took_ms]: [u32; 2]) {
    let how = Slowness { cause: SlowPart::Link, took_us: 1000 * took_ms, others_took_us: 1000 * others_took_ms };
    witnesses.iter().for_each(|witness| cluster.report_lag(*witness, copy, how));
    cluster.run_for(ms(500));
}

fn slow(cluster: &Cluster) -> Vec<u32> {
    cluster.view().slow_nodes().map(|(info, _)| info.peer.node.0).collect()
}

/// Some primary says that the node is silent. Returns whether its shard then does without that.
fn demote(cluster: &mut Cluster, node: usize) -> bool {
    let copy = cluster.peer(node);
    let home = (0..).find(|home| cluster.shard(*home).backups.contains(&copy)).unwrap();
    cluster.proves_learners = false;
    cluster
        .propose(home, ShardChange::Demote { shard: ShardId(home as u32), version: cluster.shard(home).version, copy });
    cluster.run_for(ms(120));
    cluster.shard(home).learners.contains(&copy)
}

#[test]
fn one_witness_must_keep_on_for_five_seconds() {
    let mut cluster = Cluster::of(8, 1);
    (0..9).for_each(|_| complain(&mut cluster, &[5], 7, [40, 1]));
    assert_eq!(slow(&cluster), []);
    (0..3).for_each(|_| complain(&mut cluster, &[5], 7, [40, 1]));
    assert_eq!(slow(&cluster), [7]);
}

#[test]
fn a_third_machine_counts_as_slow_only_in_place_of_one_that_is_far_less_so() {
    let mut cluster = Cluster::of(8, 1);
    complain(&mut cluster, &[5, 6], 7, [20, 5]);
    complain(&mut cluster, &[4, 5], 6, [30, 5]);
    // The whole cluster has become busier.
    complain(&mut cluster, &[3, 4], 5, [200, 50]);
    assert_eq!(slow(&cluster), [6, 7]);
    complain(&mut cluster, &[3, 4], 5, [200, 5]);
    assert_eq!(slow(&cluster), [5, 6]);
}

#[test]
fn a_machine_that_is_only_somewhat_slower_does_not_come_and_go() {
    let mut cluster = Cluster::of(8, 1);
    complain(&mut cluster, &[5, 6], 7, [20, 5]);
    complain(&mut cluster, &[4, 5], 6, [200, 5]);
    cluster.run_for(ms(300_000));
    assert_eq!(slow(&cluster), [7]);
}

#[test]
fn nor_is_it_called_slow_during_a_repair() {
    let mut cluster = Cluster::of(8, 1);
    assert!(demote(&mut cluster, 3));
    complain(&mut cluster, &[5, 6], 7, [20, 5]);
    assert_eq!(slow(&cluster), []);
    complain(&mut cluster, &[5, 6], 7, [200, 5]);
    assert_eq!(slow(&cluster), [7]);
}

#[test]
fn a_shard_does_without_one_backup_at_most() {
    let mut cluster = Cluster::of(8, 1);
    cluster.proves_learners = false;
    let ShardConfig { version, backups, .. } = cluster.shard(5).clone();
    backups.into_iter().for_each(|copy| cluster.propose(5, ShardChange::Demote { shard: ShardId(5), version, copy }));
    cluster.run_for(ms(120));
    assert_eq!((cluster.shard(5).backups.len(), cluster.shard(5).learners.len()), (1, 1));
}

#[test]
fn demotions_are_rationed() {
    let mut cluster = Cluster::of(8, 1);
    assert_eq!([3, 5, 7].map(|node| demote(&mut cluster, node)), [true, true, false]);
    cluster.run_for(ms(20_000));
    assert!(demote(&mut cluster, 7));
}

#[test]
fn a_silent_leader_is_deposed_at_once_unless_it_has_just_had_work_to_do() {
    for (quiet_ms, is_deposed) in [(500, false), (5_000, true)] {
        let mut cluster = Cluster::of(8, 1);
        complain(&mut cluster, &[2, 3], 4, [200, 5]);
        cluster.run_for(ms(quiet_ms));
        let leader = cluster.leader();
        cluster.isolate(leader);
        assert_eq!(demote(&mut cluster, leader), is_deposed);
    }
}

/// The node runs only for a moment after each pause.
fn starve(cluster: &mut Cluster, node: usize, pause: Duration) {
    cluster.nodes[node].frozen_until = cluster.now + pause;
    cluster.run_for(pause + ms(5));
}

#[test]
fn a_starved_leader_hands_over_and_lives_and_the_dead_are_soon_buried() {
    for seed in 0..20 {
        let mut cluster = Cluster::of(12, seed);
        let leader = cluster.leader();
        let victim = (0..12).find(|it| !cluster.view().voters.contains(&NodeId(*it as u32))).unwrap();
        (2..=20).for_each(|step| starve(&mut cluster, leader, ms(100 * step)));
        cluster.isolate(victim);
        let began = cluster.now;
        while cluster.is_listed(victim) {
            assert!(cluster.now - began < ms(10_000), "{seed}");
            starve(&mut cluster, leader, ms(2000));
        }
        (0..20).for_each(|_| starve(&mut cluster, leader, ms(2000)));
        assert_eq!(cluster.nodes[leader].expulsions, 0, "{seed}");
    }
}
