//! Faults drawn from a seed. The harness checks every view on the way.

use upwell_protocol::{Awaited, Files, NodeId};

use crate::harness::{CLUSTER_CONFIG, Cluster, ms};

const DEFAULT_SEEDS: u64 = 500;
const STORMS: usize = 4;
const FAULTS_PER_STORM: u64 = 12;

/// `COORDINATOR_SEEDS` sets how many seeds are run.
#[test]
fn views_agree_through_any_faults_and_settle_afterwards() {
    let seeds = std::env::var("COORDINATOR_SEEDS").map_or(DEFAULT_SEEDS, |count| count.parse().unwrap());
    for seed in 0..seeds {
        assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed} failed");
    }
}

#[test]
fn three_nodes_settle_after_any_faults_though_one_link_stays_broken() {
    let seeds = std::env::var("COORDINATOR_SEEDS").map_or(DEFAULT_SEEDS, |count| count.parse().unwrap());
    let mut failed = Vec::new();
    // In the first, a node promises from a later version, and then restarts out of the convener's reach.
    for seed in [1249].into_iter().chain(0..seeds) {
        let run = || {
            let (mut cluster, mut old_disks) = (Cluster::of(3, seed), vec![Vec::new(); 3]);
            back_up(&cluster, &mut old_disks);
            for _ in 0..STORMS {
                storm(&mut cluster, &mut old_disks);
                let a = cluster.below(3) as usize;
                let b = (a + 1) % 3;
                calm_down(&mut cluster, &[(a, b), (b, a)]);
            }
        };
        failed.extend(std::panic::catch_unwind(run).is_err().then_some(seed));
    }
    assert!(failed.is_empty(), "seeds {failed:?} failed");
}

#[test]
fn a_seed_replays_exactly() {
    let (first, second) = (run(5), run(5));
    assert_eq!((first.now, first.views), (second.now, second.views));
}

fn run(seed: u64) -> Cluster {
    let mut cluster = Cluster::empty(seed, CLUSTER_CONFIG);
    let size = [2, 3, 3, 4, 4, 5, 7, 12][cluster.below(8) as usize];
    let mut old_disks = vec![Vec::new(); size];
    for index in 0..size {
        cluster.add(NodeId(index as u32), index, None);
        let pause = cluster.below(10);
        cluster.run_for(ms(pause));
        back_up(&cluster, &mut old_disks);
    }
    cluster.settle();
    for _ in 0..STORMS {
        storm(&mut cluster, &mut old_disks);
        calm_down(&mut cluster, &[]);
    }
    let version = cluster.view().version;
    cluster.run_for(ms(5000));
    assert_eq!(cluster.view().version, version, "views went on changing");
    cluster
}

fn calm_down(cluster: &mut Cluster, lasting_cuts: &[(usize, usize)]) {
    (cluster.loss_percent, cluster.slowest_message) = (0, ms(1));
    cluster.cuts.clear();
    cluster.cuts.extend(lasting_cuts);
    for index in 0..cluster.nodes.len() {
        if cluster.nodes[index].process.is_none() {
            cluster.restart(index);
        }
    }
    cluster.run_for(ms(5000));
    // Of two voters, one that has restarted and one with an empty disk look just like an old backup and an empty disk.
    let is_one_empty = |awaited| matches!(awaited, Awaited::EmptyDisks(nodes) if nodes.len() == 1);
    // Each voter says so, and nobody else.
    while let voters @ 1.. =
        (0..cluster.nodes.len()).filter(|it| cluster.awaited(*it).is_some_and(is_one_empty)).count()
    {
        assert!(voters <= 2, "{voters} voters wait for one empty disk");
        cluster.resume();
        cluster.run_for(ms(5000));
    }
    cluster.settle();
}

fn back_up(cluster: &Cluster, old_disks: &mut [Vec<Files>]) {
    old_disks.iter_mut().zip(&cluster.nodes).for_each(|(copies, node)| copies.push(node.disk.clone()));
}

/// One disk may go bad in each storm. With more, a committed change might be on no disk at all.
fn storm(cluster: &mut Cluster, old_disks: &mut [Vec<Files>]) {
    let size = cluster.nodes.len() as u64;
    let unlucky = cluster.below(size) as usize;
    cluster.loss_percent = [0, 0, 5, 30][cluster.below(4) as usize];
    cluster.slowest_message = ms([1, 10, 100, 400][cluster.below(4) as usize]);
    for _ in 0..cluster.below(FAULTS_PER_STORM) + 1 {
        let (node, other) = (cluster.below(size) as usize, cluster.below(size) as usize);
        match cluster.below(10) {
            0 => cluster.power_off(node),
            1 | 2 => cluster.restart(node),
            3 => (0..size as usize).for_each(|index| cluster.restart(index)),
            4 | 5 => {
                let pick = cluster.below(old_disks[unlucky].len() as u64 * 3 / 2) as usize;
                cluster.nodes[unlucky].disk = old_disks[unlucky].get(pick).cloned().unwrap_or_default();
                cluster.restart(unlucky);
            }
            6 => cluster.nodes[node].frozen_until = cluster.now + ms(cluster.below(4000)),
            7 => cluster.isolate(node),
            8 => cluster.cuts.extend([(node, other)]),
            _ => cluster.cuts.clear(),
        }
        let longest = [5, 50, 500, 4000][cluster.below(4) as usize];
        let pause = cluster.below(longest);
        cluster.run_for(ms(pause));
        back_up(cluster, old_disks);
    }
}
