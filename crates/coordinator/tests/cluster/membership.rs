//! Joining, dying and voting. Times here are simulated, so they do not depend on the machine.

use upwell_coordinator::{Coordinator, Event};
use upwell_protocol::coordination::Body;
use upwell_protocol::*;

use crate::harness::{CLUSTER_CONFIG, Cluster, address, ms};

fn expulsions(cluster: &Cluster) -> u32 {
    cluster.nodes.iter().map(|node| node.expulsions).sum()
}

#[test]
fn an_embedded_node_is_ready_at_once_and_then_does_nothing() {
    let info = Cluster::of(1, 0).nodes[0].info.clone();
    let cluster_config = ClusterConfig { durability: Durability::None, copies: 1, ..CLUSTER_CONFIG };
    let mut coordinator =
        Coordinator::new(info.clone(), Some(cluster_config), Vec::new(), Files::new(), Timeouts::default(), 0, Time(0));
    let mut events = Vec::new();
    coordinator.poll(Time(0), &mut events);
    assert!(matches!(events[..], [Event::ViewChanged]), "{events:?}");
    assert_eq!(coordinator.view().unwrap().working(info.peer.node), Some(&info));
    assert_eq!(coordinator.deadline(), None);
}

#[test]
fn any_one_node_may_be_killed_the_moment_that_all_have_joined() {
    for (size, victim, seed) in (3..=4).flat_map(|size| (0..size * 20).map(move |n| (size, n % size, n as u64))) {
        let mut cluster = Cluster::empty(seed, CLUSTER_CONFIG);
        for index in 0..size {
            cluster.add(NodeId(index as u32), index, None);
            cluster.run_for(ms(seed % 7));
        }
        while cluster.nodes.iter().any(|node| node.process.as_ref().unwrap().view().is_none()) {
            cluster.run_for(Duration::from_micros(10));
        }
        cluster.kill(victim);
        cluster.settle();
        assert_eq!(expulsions(&cluster), 0);
    }
}

#[test]
fn a_killed_node_is_found_out_sooner_than_a_silent_one() {
    for (size, victim) in [(3, 0), (4, 0), (4, 2), (12, 0), (12, 9)] {
        let mut cluster = Cluster::of(size, 1);
        cluster.kill(victim);
        let killed = cluster.run_until(|cluster| !cluster.is_listed(victim));
        let mut cluster = Cluster::of(size, 1);
        cluster.isolate(victim);
        let silent = cluster.run_until(|cluster| !cluster.is_listed(victim));
        println!("node {victim} of {size}: killed {killed:?}, silent {silent:?}");
        assert!(killed < ms(300) && (ms(1300)..ms(2000)).contains(&silent));
    }
}

#[test]
fn a_leader_that_starts_again_at_once_is_replaced_without_waiting_for_its_silence() {
    for size in [3, 4, 12] {
        let mut cluster = Cluster::of(size, 1);
        let leader = cluster.leader();
        cluster.restart(leader);
        let took = cluster.run_until(|cluster| cluster.is_listed(leader));
        println!("the leader of {size}: {took:?}");
        assert!(took < cluster.timeouts.leader_silence() / 2);
    }
}

#[test]
fn a_frozen_node_is_expelled_when_it_wakes_and_takes_nobody_with_it() {
    for victim in [0, 3, 6] {
        let mut cluster = Cluster::of(7, 2);
        cluster.nodes[victim].frozen_until = cluster.now + ms(5000);
        cluster.run_for(ms(6000));
        cluster.settle();
        assert_eq!((cluster.nodes[victim].expulsions, expulsions(&cluster)), (1, 1));
    }
}

#[test]
fn a_pause_of_the_whole_cluster_kills_nobody() {
    let mut cluster = Cluster::of(7, 3);
    let version = cluster.view().version;
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.frozen_until = cluster.now + ms(20_000 + 50 * index as u64);
    }
    cluster.run_for(ms(30_000));
    assert_eq!(cluster.view().version, version);
}

#[test]
fn no_broken_link_causes_lasting_churn() {
    for (from, to) in (0..7).flat_map(|from| (0..7).map(move |to| (from, to))) {
        let mut cluster = Cluster::of(7, 4);
        cluster.cuts.insert((from, to));
        cluster.run_for(ms(10_000));
        let version = cluster.view().version;
        cluster.run_for(ms(20_000));
        assert_eq!(cluster.view().version, version, "from {from} to {to}");
    }
}

#[test]
fn a_node_that_cannot_reach_the_leader_stays_a_member_and_can_become_one_again() {
    for (size, victim) in [3, 4, 7].into_iter().flat_map(|size| (1..size).map(move |victim| (size, victim))) {
        let mut cluster = Cluster::of(size, 4);
        cluster.cuts.extend([(0, victim), (victim, 0)]);
        cluster.run_for(ms(20_000));
        assert!(cluster.leader() == 0 && cluster.is_listed(victim) && expulsions(&cluster) == 0);
        cluster.kill(victim);
        cluster.settle();
        cluster.restart(victim);
        cluster.settle();
    }
}

#[test]
fn a_node_that_reaches_only_one_voter_of_five_is_declared_dead() {
    let mut cluster = Cluster::of(5, 4).grown_to(7);
    cluster.isolate(6);
    cluster.cuts.retain(|cut| ![(3, 6), (6, 3)].contains(cut));
    cluster.run_until(|cluster| !cluster.is_listed(6));
    let version = cluster.view().version;
    cluster.run_for(ms(20_000));
    assert!(!cluster.is_listed(6) && cluster.view().version < version + 5);
}

#[test]
fn a_node_that_can_send_but_not_hear_is_declared_dead() {
    for victim in [0, 6] {
        let mut cluster = Cluster::of(7, 5);
        cluster.cuts.extend((0..7).map(|other| (other, victim)));
        cluster.run_until(|cluster| !cluster.is_listed(victim));
        cluster.run_for(ms(10_000));
        assert_eq!(cluster.view().members.values().filter(|member| !member.alive).count(), 1);
    }
}

#[test]
fn lost_voters_are_replaced_until_two_nodes_are_left() {
    let mut cluster = Cluster::of(8, 6);
    for _ in 0..6 {
        cluster.kill(cluster.leader());
        cluster.run_for(ms(1000));
        cluster.settle();
    }
    assert_eq!(cluster.view().voters.len(), 2);
}

#[test]
fn a_machine_with_two_nodes_gains_no_majority_while_a_third_machine_is_down() {
    let mut cluster = Cluster::of(3, 6);
    cluster.add(NodeId(3), 0, None);
    cluster.settle();
    cluster.kill(1);
    cluster.run_until(|cluster| !cluster.is_listed(1));
    cluster.run_for(ms(5000));
    assert_eq!(cluster.view().voters, [NodeId(0), NodeId(2)]);
}

#[test]
fn two_nodes_carry_on_once_the_dead_one_returns_even_with_an_empty_disk() {
    for victim in 0..2 {
        let mut cluster = Cluster::of(2, 7);
        cluster.kill(victim);
        cluster.run_for(ms(5000));
        cluster.nodes[victim].disk.clear();
        cluster.restart(victim);
        cluster.settle();
        assert_eq!(expulsions(&cluster), 0);
    }
}

#[test]
fn only_all_of_the_voters_go_on_once_each_has_been_killed_or_has_lost_power() {
    for (size, is_sure) in (2..=5).flat_map(|size| [(size, true), (size, false)]) {
        for gone in 0..size {
            let mut cluster = Cluster::of(size, 8);
            let version = cluster.view().version;
            (0..size).for_each(|index| if is_sure { cluster.kill(index) } else { cluster.power_off(index) });
            let order: Vec<_> = (1..=size).map(|step| (gone + step) % size).collect();
            order[..size - 1].iter().for_each(|index| cluster.start_with(*index, Some(CLUSTER_CONFIG), Vec::new()));
            cluster.run_for(ms(10_000));
            assert!(cluster.nodes.iter().flat_map(|node| &node.process).all(|process| process.view().is_none()));
            cluster.start_with(order[size - 1], None, Vec::new());
            cluster.settle();
            assert!(cluster.view().version > version);
        }
    }
}

#[test]
fn two_old_disks_and_two_voters_that_were_behind_do_not_outvote_the_fifth() {
    let mut cluster = Cluster::of(5, 8);
    let old = [0, 1].map(|index| cluster.nodes[index].disk.clone());
    (3..5).for_each(|index| cluster.kill(index));
    cluster.run_until(|cluster| !cluster.is_listed(3) && !cluster.is_listed(4));
    (0..3).for_each(|index| cluster.kill(index));
    old.into_iter().enumerate().for_each(|(index, disk)| cluster.nodes[index].disk = disk);
    [0, 1, 3, 4].into_iter().for_each(|index| cluster.restart(index));
    cluster.run_for(ms(60_000));
    assert!(cluster.nodes.iter().flat_map(|node| &node.process).all(|process| process.view().is_none()));
    cluster.restart(2);
    cluster.settle();
}

#[test]
fn half_of_the_voters_go_on_once_an_operator_says_that_the_rest_are_gone() {
    for (size, left) in [(3, 2), (4, 2), (5, 3)] {
        let mut cluster = Cluster::of(size, 8);
        let version = cluster.view().version;
        (0..size).for_each(|index| cluster.power_off(index));
        (0..left).for_each(|index| cluster.restart(index));
        // One that is there is not gone, whoever says so.
        for gone in [0].into_iter().chain(left..size) {
            cluster.run_for(ms(5000));
            assert_eq!(cluster.view().version, version);
            cluster.forget(1, gone);
        }
        cluster.run_until(|cluster| (0..size).all(|index| cluster.is_listed(index) == (index < left)));
    }
}

#[test]
fn the_last_of_two_voters_takes_a_third_node_back_once_the_other_is_forgotten() {
    let mut cluster = Cluster::of(3, 8);
    cluster.kill(2);
    cluster.settle();
    cluster.kill(1);
    cluster.restart(2);
    cluster.run_for(ms(10_000));
    assert!(!cluster.is_listed(2));
    cluster.forget(0, 1);
    cluster.settle();
}

#[test]
fn a_voter_that_is_left_alone_by_an_operator_can_restart() {
    let mut cluster = Cluster::of(2, 8);
    cluster.kill(1);
    cluster.run_for(ms(5000));
    cluster.forget(0, 1);
    cluster.run_until(|cluster| !cluster.is_listed(1));
    cluster.restart(0);
    cluster.run_until(|cluster| cluster.is_listed(0));
}

#[test]
fn four_of_five_go_on_whichever_three_are_killed_together() {
    for first in 0..5 {
        let mut cluster = Cluster::of(5, 8);
        (0..3).for_each(|step| cluster.kill((first + step) % 5));
        (1..3).for_each(|step| cluster.restart((first + step) % 5));
        cluster.settle();
        assert_eq!(expulsions(&cluster), 0);
    }
}

#[test]
fn no_broken_link_stops_a_recovery() {
    for size in [3, 5] {
        for (a, b) in (0..size).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let others: Vec<_> = (0..size).filter(|index| ![a, b].contains(index)).collect();
            for restarted in [others, vec![a, b], (0..size).collect()] {
                let mut cluster = Cluster::of(size, 8);
                cluster.cuts.extend([(a, b), (b, a)]);
                restarted.iter().for_each(|index| cluster.restart(*index));
                cluster.settle();
            }
        }
    }
}

/// The leader may have proposed a Raft group of itself and the node that it cannot reach, or may have got one.
#[test]
fn a_third_node_that_returns_joins_two_voters_who_cannot_reach_each_other() {
    for (seed, down_ms) in (0..8).flat_map(|seed| [0, 50, 300, 1_000, 5_000].map(|down_ms| (seed, down_ms))) {
        for (breaks_first, restarts_too) in [(true, false), (false, false), (false, true)] {
            let mut cluster = Cluster::of(3, seed);
            let leader = cluster.leader();
            let (other, third) = ((leader + 1) % 3, (leader + 2) % 3);
            let cuts = [(leader, other), (other, leader)];
            cluster.cuts.extend(cuts.into_iter().filter(|_| breaks_first));
            cluster.run_for(ms(8_000));
            cluster.power_off(third);
            cluster.run_for(ms(down_ms));
            cluster.cuts.extend(cuts);
            if restarts_too {
                cluster.restart(other);
            }
            cluster.restart(third);
            cluster.settle();
        }
    }
}

#[test]
fn a_damaged_file_counts_as_none() {
    let mut cluster = Cluster::of(3, 9);
    for bytes in cluster.nodes[0].disk.values_mut() {
        *bytes = bytes.iter().enumerate().map(|(at, byte)| if at > 40 { byte ^ 1 } else { *byte }).collect();
    }
    (0..3).for_each(|index| cluster.restart(index));
    cluster.settle();
}

#[test]
fn a_founder_with_a_disk_from_when_it_was_alone_does_not_carry_on_alone() {
    let cluster = Cluster::of(1, 10);
    let old_disk = cluster.nodes[0].disk.clone();
    let mut cluster = cluster.grown_to(4);
    cluster.kill(0);
    cluster.settle();
    cluster.nodes[0].disk = old_disk;
    cluster.start_with(0, Some(CLUSTER_CONFIG), Vec::new());
    cluster.settle();
}

/// Five nodes and two that do not vote, all of them off. The founder has its first disk, and has been told to run alone
/// on it until its version is the higher.
fn founder_on_a_fork() -> Cluster {
    let cluster = Cluster::of(1, 10);
    let old_disk = cluster.nodes[0].disk.clone();
    let mut cluster = cluster.grown_to(5).grown_to(7);
    (0..7).for_each(|index| cluster.kill(index));
    let true_views = std::mem::take(&mut cluster.views);
    cluster.nodes[0].disk = old_disk;
    while cluster.views.keys().max() <= true_views.keys().max() {
        cluster.start_with(0, Some(CLUSTER_CONFIG), Vec::new());
        cluster.run_for(ms(2000));
        cluster.resume();
        cluster.run_for(ms(1000));
    }
    cluster.views = true_views;
    cluster
}

#[test]
fn a_founder_that_has_gone_on_from_its_first_disk_gives_that_up_whoever_it_meets() {
    for first in [1, 6] {
        let mut cluster = founder_on_a_fork();
        cluster.restart(first);
        cluster.run_until(|cluster| cluster.nodes[0].reach.is_none());
        (1..7).for_each(|index| cluster.restart(index));
        cluster.settle();
        assert_eq!(cluster.view().members.len(), 7);
    }
}

#[test]
fn a_restored_backup_is_not_given_up_for_a_node_that_joined_later() {
    let mut cluster = Cluster::of(3, 10);
    let backup: Vec<_> = cluster.nodes.iter().map(|node| node.disk.clone()).collect();
    cluster = cluster.grown_to(6);
    (0..6).for_each(|index| cluster.kill(index));
    cluster.views.clear();
    for (index, disk) in backup.into_iter().enumerate() {
        cluster.nodes[index].disk = disk;
        cluster.restart(index);
    }
    cluster.settle();
    cluster.restart(5);
    cluster.run_for(ms(5000));
    assert!(cluster.nodes.iter().all(|node| node.reach.is_some()));
}

#[test]
fn a_fork_is_known_as_one_though_its_founder_crashed_just_as_it_began() {
    let cluster = Cluster::of(1, 10);
    let old_disk = cluster.nodes[0].disk.clone();
    let mut cluster = cluster.grown_to(4);
    cluster.kill(0);
    cluster.settle();
    cluster.isolate(0);
    let true_views = std::mem::take(&mut cluster.views);
    cluster.nodes[0].disk = old_disk;
    cluster.start_with(0, Some(CLUSTER_CONFIG), Vec::new());
    cluster.run_until(|cluster| cluster.awaited(0).is_some());
    cluster.resume();
    while cluster.views.is_empty() {
        cluster.run_for(Duration::from_micros(1));
    }
    cluster.kill(0);
    (cluster.views, cluster.cuts) = (true_views, Set::default());
    cluster.restart(0);
    cluster.settle();
    assert_eq!(cluster.nodes[0].reach, None);
}

#[test]
fn a_founder_whose_file_is_unreadable_founds_nothing_and_is_found_by_its_cluster() {
    let mut cluster = Cluster::of(3, 9);
    cluster.nodes[0].disk.values_mut().for_each(|bytes| bytes.truncate(10));
    cluster.start_with(0, Some(CLUSTER_CONFIG), Vec::new());
    cluster.settle();
}

#[test]
fn a_lone_node_survives_a_flipped_bit_anywhere_in_its_file() {
    let mut cluster = Cluster::empty(11, ClusterConfig { copies: 1, ..CLUSTER_CONFIG }).grown_to(1);
    for fifth in 0..5 {
        cluster.run_for(ms(100));
        for bytes in cluster.nodes[0].disk.values_mut() {
            let mut damaged = bytes.to_vec();
            damaged[(bytes.len() - 1) * fifth / 4] ^= 1;
            *bytes = damaged.into();
        }
        cluster.restart(0);
        cluster.settle();
    }
}

#[test]
fn a_lone_node_recovers_from_its_own_disk() {
    let mut cluster = Cluster::empty(11, ClusterConfig { copies: 1, ..CLUSTER_CONFIG }).grown_to(1);
    cluster.restart(0);
    cluster.settle();
    assert_eq!(cluster.shard(0).epoch, Epoch(2));
}

#[test]
fn a_late_join_from_a_dead_incarnation_does_not_supersede_a_live_one() {
    let mut cluster = Cluster::of(4, 12);
    cluster.recording = Some(Vec::new());
    for _ in 0..2 {
        cluster.restart(3);
        cluster.settle();
    }
    let version = cluster.view().version;
    let mut joins = cluster.recording.take().unwrap();
    joins.retain(|(.., message)| matches!(message.body, Body::Join { .. }));
    assert!(joins.len() >= 2);
    joins.into_iter().for_each(|(from, to, message)| cluster.deliver(from, to, message));
    cluster.run_for(ms(1000));
    assert_eq!(cluster.view().version, version);
}

#[test]
fn a_second_process_with_one_id_waits_until_the_first_is_dead() {
    let mut cluster = Cluster::of(4, 13);
    let twin = cluster.add(NodeId(2), 2, None);
    cluster.run_for(ms(10_000));
    assert!(cluster.is_listed(2) && expulsions(&cluster) == 0);
    cluster.kill(2);
    cluster.run_until(|cluster| cluster.is_listed(twin));
}

#[test]
fn a_node_finds_its_cluster_again_without_contacts_and_ignores_another_which_only_the_founder_gives_up() {
    for (emptied, its_members) in [(0, 7), (1, 1), (2, 1)] {
        let mut cluster = Cluster::of(7, 14);
        cluster.kill(6);
        cluster.kill(emptied);
        cluster.settle();
        cluster.nodes[emptied].disk.clear();
        cluster.views.clear();
        cluster.start_with(emptied, Some(CLUSTER_CONFIG), vec![address(3)]);
        cluster.run_for(ms(100));
        cluster.start_with(6, None, Vec::new());
        cluster.run_for(ms(2000));
        let members = |index: usize| cluster.nodes[index].process.as_ref().unwrap().view().unwrap().members.len();
        assert_eq!((members(emptied), members(6)), (its_members, 7));
    }
}

#[test]
fn a_large_cluster_starts_in_few_views_idles_cheaply_and_buries_many_at_once() {
    let mut cluster = Cluster::of(300, 15);
    println!("settled after {:?} and {} views", cluster.now, cluster.view().version);
    assert!(cluster.view().version < 50);
    assert_eq!(cluster.view().schedulers.len(), 38);

    cluster.nodes.iter_mut().for_each(|node| node.messages_sent = 0);
    cluster.run_for(ms(10_000));
    assert!(cluster.nodes.iter().all(|node| node.messages_sent <= 250));

    let version = cluster.view().version;
    (0..300).step_by(7).for_each(|index| cluster.isolate(index));
    cluster.run_until(|cluster| (0..300).step_by(7).all(|index| !cluster.is_listed(index)));
    println!("buried in {} views", cluster.view().version - version);
    assert!(cluster.view().version - version <= 6);
    assert_eq!(expulsions(&cluster), 0);
}
