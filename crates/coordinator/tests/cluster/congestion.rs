//! Slow is not dead.

use upwell_protocol::*;

use crate::harness::{CLUSTER_CONFIG, Cluster, ms};

fn congest(cluster: &mut Cluster, nodes: impl Iterator<Item = usize>, queue: Duration) {
    cluster.queues = nodes.map(|node| (node, queue)).collect();
}

/// Fills these nodes' queues over three seconds.
fn congest_gradually(cluster: &mut Cluster, nodes: &[usize]) {
    for step in 1..=30 {
        congest(cluster, nodes.iter().copied(), ms(50 * step));
        cluster.run_for(ms(100));
    }
}

fn deaths(cluster: &Cluster) -> usize {
    cluster.views.values().map(|view| view.members.values().filter(|member| !member.alive).count()).sum()
}

#[test]
fn nobody_dies_when_every_link_fills_at_once() {
    for (size, queue_ms, seed) in [3, 4, 16].into_iter().flat_map(|size| (1..8).map(move |n| (size, 400 * n, n))) {
        let mut cluster = Cluster::of(size, seed);
        cluster.run_for(ms(1000 + 37 * seed));
        congest(&mut cluster, 0..size, ms(queue_ms));
        cluster.run_for(ms(60_000));
        cluster.queues.clear();
        cluster.run_for(ms(10_000));
        assert_eq!(deaths(&cluster), 0, "{size} nodes, with queues of {queue_ms} ms");
    }
}

#[test]
fn a_node_whose_own_link_has_filled_lives_although_its_neighbour_dies() {
    for (slow, victim) in (0..7).flat_map(|slow| (1..7).map(move |offset| (slow, (slow + offset) % 7))) {
        let mut cluster = Cluster::of(7, 1);
        congest_gradually(&mut cluster, &[slow]);
        cluster.run_for(ms(10_000));
        cluster.isolate(victim);
        cluster.run_until(|cluster| !cluster.is_listed(victim));
        cluster.run_for(ms(20_000));
        assert!(cluster.is_listed(slow) && cluster.nodes[slow].expulsions == 0, "{slow} died with {victim}");
    }
}

#[test]
fn a_death_is_still_found_on_a_full_network_and_as_quickly_as_ever_once_it_has_cleared() {
    let mut cluster = Cluster::of(9, 2);
    congest_gradually(&mut cluster, &Vec::from_iter(0..9));
    let leader = cluster.leader();
    cluster.isolate(leader);
    cluster.run_for(ms(50_000));
    cluster.run_until(|cluster| !cluster.is_listed(leader));
    cluster.queues.clear();
    cluster.run_for(ms(40_000));
    assert_eq!(cluster.view().living_nodes().count(), 8);
    cluster.isolate(8);
    assert!(cluster.run_until(|cluster| !cluster.is_listed(8)) < ms(2000));
}

#[test]
fn a_few_very_slow_nodes_among_many_live_and_at_most_double_the_time_to_anothers_verdict() {
    let mut cluster = Cluster::of(128, 1);
    let slow = Vec::from_iter(100..108);
    congest_gradually(&mut cluster, &slow);
    let mut took = Vec::from_iter((50..55).map(|victim| {
        cluster.isolate(victim);
        cluster.run_until(|cluster| !cluster.is_listed(victim))
    }));
    took.sort();
    assert!((ms(2800)..ms(3500)).contains(&took[2]), "{took:?}");
    assert!(slow.iter().all(|node| cluster.is_listed(*node) && cluster.nodes[*node].expulsions == 0));
}

#[test]
fn a_copy_behind_a_full_link_is_evicted_only_if_its_primary_goes_on_asking() {
    let mut cluster = Cluster::of(7, 3);
    let (shard, copy, version) = (ShardId(1), cluster.shard(1).backups[0], cluster.shard(1).version);
    congest_gradually(&mut cluster, &[copy.node.0 as usize]);
    cluster.run_for(ms(5000));
    for (requests, is_evicted) in [(20, false), (20, false), (150, true)] {
        for _ in 0..requests {
            cluster.propose(1, ShardChange::Evict { shard, version, copy });
            cluster.run_for(ms(200));
        }
        cluster.run_for(ms(5000));
        assert_eq!(cluster.shard(1).version > version, is_evicted);
    }
}

#[test]
fn an_operator_can_allow_a_longer_silence() {
    for victim in [0, 4] {
        let mut cluster = Cluster::empty(4, CLUSTER_CONFIG);
        cluster.timeouts.failure = ms(10_000);
        let mut cluster = cluster.grown_to(5);
        cluster.isolate(victim);
        assert!((ms(9000)..ms(12_500)).contains(&cluster.run_until(|cluster| !cluster.is_listed(victim))));
    }
}

/// The leader asks after a dead node's neighbours just when hundreds of nodes are connecting to it.
#[test]
fn a_dead_nodes_neighbour_lives_although_its_connection_to_the_leader_is_slow_to_open() {
    const SIZE: usize = 16;
    let survives = |slow: usize, has_victim: bool| {
        let mut cluster = Cluster::of(SIZE, 1);
        let leader = cluster.leader();
        cluster.cuts.extend([(leader, slow), (slow, leader)]);
        if has_victim {
            cluster.nodes[SIZE - 1].frozen_until = cluster.now + ms(60_000);
        }
        cluster.run_for(ms(20_000));
        cluster.cuts.clear();
        cluster.run_for(ms(5000));
        assert_eq!(cluster.is_listed(SIZE - 1), !has_victim);
        cluster.nodes[slow].expulsions == 0
    };
    for slow in (0..SIZE - 1).filter(|slow| survives(*slow, false)) {
        assert!(survives(slow, true), "{slow} died with its neighbour");
    }
}
