//! What a large cluster costs each node. `CROWD_NODES=2000` runs these at full size.

use std::collections::BTreeMap;

use upwell_protocol::coordination::{Body, Message};
use upwell_protocol::*;

use crate::checks::in_sync;
use crate::harness::{CLUSTER_CONFIG, Cluster, ms};

fn size() -> usize {
    std::env::var("CROWD_NODES").map_or(280, |size| size.parse().expect("CROWD_NODES is a number"))
}

/// Runs `act`, and returns every message with its sender and its receiver.
fn record(cluster: &mut Cluster, act: impl FnOnce(&mut Cluster)) -> Vec<(usize, usize, Message)> {
    cluster.recording = Some(Vec::new());
    act(cluster);
    cluster
        .recording
        .take()
        .unwrap()
        .into_iter()
        .map(|(from, to, message)| (from.node.0 as usize, to, message))
        .collect()
}

/// How often each node comes up, in rising order. Those that never do are left out.
fn tally(nodes: impl IntoIterator<Item = usize>) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    nodes.into_iter().for_each(|node| *counts.entry(node).or_default() += 1);
    let mut counts: Vec<_> = counts.into_values().collect();
    counts.sort_unstable();
    counts
}

fn holdings(view: &View) -> Set<(ShardId, usize)> {
    let copies = |(shard, config): (&ShardId, &ShardConfig)| {
        in_sync(config).iter().map(|copy| (*shard, copy.node.0 as usize)).collect::<Vec<_>>()
    };
    view.shards.iter().flat_map(|(shard, config)| copies((shard, config))).collect()
}

#[test]
fn nodes_that_join_at_once_get_the_state_from_each_other() {
    let mut cluster = Cluster::empty(1, CLUSTER_CONFIG).grown_to(8);
    let began = cluster.now;
    let messages = record(&mut cluster, |cluster| {
        (8..size()).for_each(|index| _ = cluster.add(NodeId(index as u32), index, None));
        cluster.settle();
    });
    let states = messages.iter().filter(|(.., message)| matches!(message.body, Body::State(_)));
    let most = *tally(states.map(|(from, ..)| *from)).last().unwrap();
    println!("joined in {:?} and {} views; most states sent: {most}", cluster.now - began, cluster.view().version);
    assert!(most <= 20 && cluster.view().version < 30);
}

#[test]
fn no_idle_node_handles_more_than_twice_the_messages_of_the_median_one() {
    let mut cluster = Cluster::of(size(), 2);
    cluster.run_for(ms(1000));
    let handled = tally(record(&mut cluster, |cluster| cluster.run_for(ms(10_000))).iter().flat_map(|m| [m.0, m.1]));
    let (median, most) = (handled[handled.len() / 2], handled[handled.len() - 1]);
    assert!(median <= 160 && most <= 2 * median, "{median} and {most}");
}

#[test]
fn copies_are_spread_evenly_by_a_cluster_that_grows_to_need_a_fourth() {
    let cluster = Cluster::of(199, 3).grown_to(200);
    let held = tally(holdings(cluster.view()).into_iter().map(|(_, node)| node));
    assert!(held.iter().sum::<usize>() == 4 * 200 && held[held.len() - 1] <= 6, "{held:?}");
}

#[test]
fn a_mass_death_is_repaired_in_few_views_and_disturbs_few_survivors() {
    for is_silent in [false, true] {
        let mut cluster = Cluster::of(size(), 4);
        let (before, leader) = (cluster.view().clone(), cluster.leader());
        let voter = before.voters.iter().find(|voter| voter.0 as usize != leader);
        let mut doomed: Set<_> = before.schedulers.iter().take(3).chain(voter).map(|node| node.0 as usize).collect();
        doomed.insert(leader);
        while doomed.len() < (size() / 40).max(10) {
            doomed.insert(cluster.below(size() as u64) as usize);
        }
        let began = cluster.now;
        for &index in &doomed {
            cluster.kill(index);
            is_silent.then(|| cluster.isolate(index));
        }
        let buried = cluster.run_until(|cluster| doomed.iter().all(|index| !cluster.is_listed(*index)));
        cluster.settle();

        let after = cluster.view();
        let sent = tally(holdings(after).difference(&holdings(&before)).map(|(_, node)| *node));
        let (views, most) = (after.version - before.version, sent[sent.len() - 1]);
        println!(
            "buried in {buried:?}, whole in {:?} and {views} views; most copies sent to one: {most}",
            cluster.now - began
        );
        assert!(views <= 16 && most <= 3);
        let reseated = before.schedulers.iter().zip(&after.schedulers).filter(|(before, after)| before != after);
        assert!(reseated.count() <= doomed.len() && after.schedulers.len() == before.schedulers.len());
    }
}

#[test]
fn a_death_leaves_the_rest_of_the_tree_as_it_was() {
    let mut cluster = Cluster::of(size(), 5);
    let [first, second] = [20, 21].map(|victim| {
        let messages = record(&mut cluster, |cluster| {
            cluster.kill(victim);
            cluster.settle();
        });
        let news =
            messages.into_iter().filter(|(.., message)| matches!(&message.body, Body::News(news) if !news.is_empty()));
        news.map(|(from, to, _)| (from, to)).collect::<Set<_>>()
    });
    assert!(second.difference(&first).count() <= 20);
}

#[test]
fn deaths_on_a_slow_network_do_not_spread_round_the_ring() {
    let mut cluster = Cluster::of(100, 1);
    cluster.slowest_message = ms(1400);
    let dead = [20, 40, 60, 80, 90];
    dead.into_iter().for_each(|index| cluster.isolate(index));
    cluster.run_for(ms(20_000));
    assert!(dead.into_iter().all(|index| !cluster.is_listed(index)));
    let wrongly: u32 = cluster.nodes.iter().map(|node| node.expulsions).sum();
    assert!(wrongly <= 5, "{wrongly} living nodes were declared dead");
}
