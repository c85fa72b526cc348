//! Storms that are aimed at the voters: several restart at once, late or again, behind one-way partitions and pauses.
//!
//! No further fault comes to shake the cluster loose, so it must settle by itself.

use upwell_protocol::coordination::{Ballot, Body, Message, RecoveryMessage};
use upwell_protocol::{Duration, NodeId, Time};

use crate::harness::{CLUSTER_CONFIG, Cluster, ms};

const DEFAULT_SEEDS: u64 = 300;
const STORMS: usize = 4;
const FAULTS_PER_STORM: u64 = 8;
const LONGEST_PAUSE_MS: u64 = 4_000;
const SETTLE_LIMIT: Duration = Duration::from_secs(10);
/// Nodes that pause look like congestion, which makes the others more patient for this long.
const MEMORY_OF_A_PAUSE: Duration = Duration::from_secs(30);

/// `COORDINATOR_SEEDS` sets how many seeds are run.
#[test]
fn the_cluster_settles_however_its_voters_have_restarted() {
    let seeds = std::env::var("COORDINATOR_SEEDS").map_or(DEFAULT_SEEDS, |count| count.parse().unwrap());
    for seed in 0..seeds {
        assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed} failed");
    }
}

/// The model finds that two deltas could otherwise be decided for one version.
#[test]
fn a_voter_keeps_its_promise_through_a_restart() {
    let mut cluster = Cluster::of(2, 1);
    cluster.run_for(ms(1000));
    cluster.recording = Some(Vec::new());
    cluster.restart(1);
    while promises(&cluster).is_empty() {
        cluster.run_for(Duration::from_micros(1));
    }
    let (promiser, convener, mut message) = promises(&cluster).remove(0);
    let Body::Recovery(RecoveryMessage::Promise { ballot, .. }) = message.body else { unreachable!() };
    cluster.isolate(convener);
    cluster.restart(promiser);
    cluster.run_for(ms(100));
    cluster.recording = Some(Vec::new());
    message.body = Body::Recovery(RecoveryMessage::Prepare(Ballot { round: 0, ..ballot }));
    cluster.deliver(cluster.peer(convener), promiser, message);
    cluster.run_for(ms(100));
    let (.., answer) = promises(&cluster).remove(0);
    assert!(matches!(answer.body, Body::Recovery(RecoveryMessage::Promise { ballot: kept, .. }) if kept >= ballot));
}

/// Who sent each, and to whom.
fn promises(cluster: &Cluster) -> Vec<(usize, usize, Message)> {
    let sent = cluster.recording.iter().flatten();
    let promises = sent.filter(|(.., message)| matches!(message.body, Body::Recovery(RecoveryMessage::Promise { .. })));
    promises.map(|(from, to, message)| (from.node.0 as usize, *to, message.clone())).collect()
}

fn run(seed: u64) {
    let mut cluster = Cluster::empty(seed, CLUSTER_CONFIG);
    let (size, machines) = [(2, 2), (3, 3), (4, 2), (4, 4), (5, 5), (7, 5), (7, 5), (9, 3)][cluster.below(8) as usize];
    (0..size).for_each(|index| _ = cluster.add(NodeId(index as u32), index % machines, None));
    cluster.settle();
    let mut last_thaw = None;
    for _ in 0..STORMS {
        cluster.slowest_message = ms([1, 1, 10, 100][cluster.below(4) as usize]);
        for _ in 0..=cluster.below(FAULTS_PER_STORM) {
            strike(&mut cluster);
            last_thaw = last_thaw.max(thaws(&cluster).max());
        }
        heal(&mut cluster);
        let is_patient = last_thaw.is_some_and(|thaw| cluster.now < thaw + MEMORY_OF_A_PAUSE);
        let limit = if is_patient { cluster.timeouts.longest } else { SETTLE_LIMIT };
        let took = cluster.settle();
        assert!(took < limit, "it took {took:?} to settle");
    }
}

fn thaws(cluster: &Cluster) -> impl Iterator<Item = Time> {
    cluster.nodes.iter().map(|node| node.frozen_until).filter(|thaw| *thaw > Time(0))
}

fn strike(cluster: &mut Cluster) {
    let (victims, others) = some_voters(cluster);
    let links =
        |from: &[usize], to: &[usize]| from.iter().flat_map(|a| to.iter().map(|b| (*a, *b))).collect::<Vec<_>>();
    match cluster.below(8) {
        0 => victims.into_iter().for_each(|index| cluster.power_off(index)),
        1 | 2 => victims.into_iter().for_each(|index| restart_in_a_while(cluster, index)),
        3 => cluster.cuts.extend(links(&victims, &others)),
        4 => cluster.cuts.extend(links(&others, &victims)),
        5 => {
            let thaw = cluster.now + ms(cluster.below(LONGEST_PAUSE_MS));
            victims.into_iter().for_each(|index| cluster.nodes[index].frozen_until = thaw);
        }
        6 => restart_the_dead(cluster),
        _ => cluster.cuts.clear(),
    }
    let longest = [5, 300, 1_500, 4_000][cluster.below(4) as usize];
    let pause = cluster.below(longest);
    cluster.run_for(ms(pause));
}

/// About half of the voters and a few of the other nodes, and the rest.
fn some_voters(cluster: &mut Cluster) -> (Vec<usize>, Vec<usize>) {
    let voters = cluster.view().voters.clone();
    let odds = |index: usize| if voters.contains(&NodeId(index as u32)) { 2 } else { 4 };
    (0..cluster.nodes.len()).partition(|index| cluster.below(odds(*index)) == 0)
}

/// The pause is often shorter than a round of recovery, so that the next restart falls within one.
fn restart_in_a_while(cluster: &mut Cluster, index: usize) {
    let longest = [1, 10, 300][cluster.below(3) as usize];
    let pause = cluster.below(longest);
    cluster.run_for(ms(pause));
    cluster.restart(index);
}

fn restart_the_dead(cluster: &mut Cluster) {
    for index in 0..cluster.nodes.len() {
        if cluster.nodes[index].process.is_none() {
            restart_in_a_while(cluster, index);
        }
    }
}

fn heal(cluster: &mut Cluster) {
    cluster.cuts.clear();
    restart_the_dead(cluster);
    cluster.slowest_message = ms(1);
    cluster.run_until(|cluster| cluster.nodes.iter().all(|node| node.frozen_until <= cluster.now));
}
