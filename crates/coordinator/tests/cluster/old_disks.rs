//! Backups and empty disks that could bring back a Raft group that has ended.

use upwell_coordinator::DiskRecord;
use upwell_protocol::{Awaited, Duration, Files, NodeId, coordination::Body};

use crate::harness::{CLUSTER_CONFIG, Cluster, address, ms};

/// A cluster that has grown and then lost power. Its first nodes are given the disks that they had before it grew.
fn restored(then: usize, now: usize) -> Cluster {
    let cluster = Cluster::of(then, 21);
    let backups: Vec<Files> = cluster.nodes.iter().map(|node| node.disk.clone()).collect();
    let mut cluster = cluster.grown_to(now);
    cluster.run_for(ms(1000));
    (0..now).for_each(|index| cluster.power_off(index));
    backups.into_iter().enumerate().for_each(|(index, disk)| cluster.nodes[index].disk = disk);
    cluster
}

/// As it was first started, knowing only of the founder.
fn boot(cluster: &mut Cluster, index: usize) {
    cluster.start_with(index, (index == 0).then_some(CLUSTER_CONFIG), vec![address(0)]);
}

#[track_caller]
fn assert_waits(cluster: &mut Cluster, awaited: Awaited) {
    cluster.run_for(ms(60_000));
    assert!(cluster.is_silent());
    assert_eq!(cluster.awaited(0), Some(awaited));
}

#[test]
#[should_panic(expected = "S2205")]
fn a_power_cut_just_as_the_second_node_joins_needs_no_operator() {
    for seed in 0..40 {
        let mut cluster = Cluster::of(1, seed);
        cluster.first_sync = Some(ms(200));
        cluster.add(NodeId(1), 1, None);
        cluster.run_until(|cluster| cluster.is_listed(1));
        (0..2).for_each(|index| cluster.power_off(index));
        (0..2).for_each(|index| boot(&mut cluster, index));
        cluster.run_for(ms(60_000));
        assert!(!matches!(cluster.awaited(0), Some(Awaited::EmptyDisks(_))), "S2205 is a known issue");
        cluster.settle();
    }
}

#[test]
fn a_founder_that_boots_from_its_first_disk_takes_in_nobody_until_its_cluster_is_back() {
    let mut cluster = restored(1, 3);
    cluster.nodes[1].disk.clear();
    (0..2).for_each(|index| boot(&mut cluster, index));
    assert_waits(&mut cluster, Awaited::Alone);
    boot(&mut cluster, 2);
    cluster.settle();
}

#[test]
fn a_backup_from_a_smaller_cluster_and_empty_disks_wait_for_the_good_machines_however_often_they_restart() {
    for (then, now) in [(2, 3), (3, 5)] {
        let mut cluster = restored(then, now);
        (1..then).for_each(|index| cluster.nodes[index].disk.clear());
        for _ in 0..2 {
            (0..then).for_each(|index| boot(&mut cluster, index));
            assert_waits(&mut cluster, Awaited::EmptyDisks(Vec::from_iter((1..then as u32).map(NodeId))));
        }
        (then..now).for_each(|index| boot(&mut cluster, index));
        cluster.settle();
    }
}

#[test]
fn backups_from_a_smaller_cluster_wait_for_a_node_that_they_were_told_of() {
    let mut cluster = restored(2, 3);
    (0..2).for_each(|index| cluster.restart(index));
    assert_waits(&mut cluster, Awaited::Contacts(vec![address(2)]));
    cluster.restart(2);
    cluster.settle();
}

#[test]
fn backups_wait_while_a_node_that_never_voted_remembers_more() {
    let mut cluster = restored(2, 5);
    (0..5).for_each(|index| boot(&mut cluster, index));
    cluster.settle();
    let backups: Vec<Files> = cluster.nodes.iter().map(|node| node.disk.clone()).collect();
    for _ in 0..3 {
        cluster.restart(1);
        cluster.settle();
    }
    cluster = cluster.grown_to(6);
    cluster.run_for(ms(1000));
    (0..6).for_each(|index| cluster.power_off(index));
    backups.into_iter().enumerate().for_each(|(index, disk)| cluster.nodes[index].disk = disk);
    (0..6).for_each(|index| boot(&mut cluster, index));
    assert_waits(&mut cluster, Awaited::Later(NodeId(5)));
}

#[test]
fn an_operator_has_one_disk_of_three_go_on_but_not_in_advance() {
    let mut cluster = Cluster::of(3, 22);
    cluster.resume();
    (0..3).for_each(|index| cluster.power_off(index));
    (1..3).for_each(|index| cluster.nodes[index].disk.clear());
    boot(&mut cluster, 0);
    cluster.run_for(ms(5000));
    cluster.resume();
    (1..3).for_each(|index| boot(&mut cluster, index));
    assert_waits(&mut cluster, Awaited::EmptyDisks(vec![NodeId(1), NodeId(2)]));
    cluster.resume();
    cluster.settle();
}

#[test]
fn a_newcomer_that_loses_power_before_it_hears_of_its_voter_slot_is_not_taken_for_an_empty_disk() {
    let mut cluster = Cluster::of(1, 24);
    cluster.recording = Some(Vec::new());
    cluster.add(NodeId(1), 1, None);
    while !cluster.recording.iter().flatten().any(|(.., message)| matches!(message.body, Body::Join { .. })) {
        cluster.run_for(Duration::from_micros(1));
    }
    cluster.cuts.insert((0, 1));
    cluster.run_until(|cluster| cluster.view().voters.len() == 2);
    cluster.run_for(ms(100));
    (0..2).for_each(|index| cluster.power_off(index));
    cluster.cuts.clear();
    (0..2).for_each(|index| boot(&mut cluster, index));
    cluster.settle();
}

#[test]
fn an_emptied_node_with_no_voter_slot_is_not_taken_for_an_empty_disk_once_it_is_admitted_again() {
    let mut cluster = Cluster::of(7, 25);
    let index = (0..7).find(|index| !cluster.view().voters.contains(&NodeId(*index as u32))).unwrap();
    cluster.power_off(index);
    cluster.nodes[index].disk.clear();
    boot(&mut cluster, index);
    cluster.settle();
    cluster.run_for(ms(1000));
    assert!(!DiskRecord::read(&cluster.nodes[index].disk).unwrap().caveats.was_emptied);
}

/// Two backups have gone on, and a new node has joined them, before the good machine boots.
fn stopped_by_a_rival() -> Cluster {
    let mut cluster = restored(2, 3);
    cluster.views.clear();
    (0..2).for_each(|index| boot(&mut cluster, index));
    cluster.add(NodeId(3), 3, None);
    cluster.run_until(|cluster| cluster.nodes[3].process.as_ref().unwrap().view().is_some());
    boot(&mut cluster, 2);
    assert_waits(&mut cluster, Awaited::Rival(NodeId(2)));
    cluster
}

#[test]
fn a_side_that_hears_of_a_rival_stays_stopped_through_restarts_until_an_operator_resumes_it() {
    let mut cluster = stopped_by_a_rival();
    (0..4).for_each(|index| cluster.power_off(index));
    [0, 1, 3].into_iter().for_each(|index| boot(&mut cluster, index));
    assert_waits(&mut cluster, Awaited::Rival(NodeId(2)));

    cluster.nodes[3].process.as_mut().unwrap().resume(cluster.now);
    cluster.settle();
    boot(&mut cluster, 2);
    let version = cluster.view().version;
    cluster.run_for(ms(20_000));
    assert!(!cluster.is_silent() && cluster.view().version == version);
}

#[test]
fn the_good_machine_goes_on_once_its_rivals_are_emptied() {
    let mut cluster = stopped_by_a_rival();
    cluster.views.clear();
    for index in [0, 1, 3] {
        cluster.nodes[index].disk.clear();
        cluster.restart(index);
        cluster.run_for(ms(3000));
    }
    assert_waits(&mut cluster, Awaited::EmptyDisks(vec![NodeId(0), NodeId(1)]));
    cluster.resume();
    cluster.settle();
}

#[test]
fn an_unbroken_quorum_goes_on_when_it_meets_a_fork() {
    let cluster = Cluster::of(2, 23);
    let backups = [0, 1].map(|index| cluster.nodes[index].disk.clone());
    let mut cluster = cluster.grown_to(5);
    (0..2).for_each(|index| cluster.power_off(index));
    cluster.settle();
    cluster.run_for(ms(1000));
    cluster.cuts.extend((0..2).flat_map(|old| (2..5).flat_map(move |good| [(old, good), (good, old)])));
    cluster.views.clear();
    for (index, disk) in backups.into_iter().enumerate() {
        cluster.nodes[index].disk = disk;
        boot(&mut cluster, index);
    }
    cluster.run_for(ms(5000));
    cluster.cuts.clear();
    cluster.run_for(ms(5000));
    let has_view = |index: usize| cluster.nodes[index].process.as_ref().unwrap().view().is_some();
    assert_eq!(Vec::from_iter((0..5).map(has_view)), [false, false, true, true, true]);
}

#[test]
fn originals_whose_copies_have_gone_on_wait_for_the_other_voters() {
    for (size, seed) in [3, 6].into_iter().flat_map(|size| (0..10).map(move |seed| (size, seed))) {
        let mut cluster = Cluster::of(size, seed);
        cluster.run_for(ms(1000));
        let mut moved = Vec::from_iter(cluster.view().voters.iter().map(|node| node.0 as usize));
        moved.truncate(moved.len() / 2 + 1);
        let originals = Vec::from_iter(moved.iter().map(|index| cluster.move_away(*index)));
        moved.iter().for_each(|index| cluster.restart(*index));
        cluster.settle();
        cluster.run_for(ms(2000));
        (0..size).for_each(|index| cluster.kill(index));
        cluster.views.clear();

        originals.into_iter().for_each(|original| cluster.move_back(original));
        cluster.run_for(ms(30_000));
        assert!(cluster.views.is_empty());

        (0..size).filter(|index| !moved.contains(index)).for_each(|index| cluster.restart(index));
        cluster.run_until(|cluster| !cluster.is_silent());
        cluster.settle();
    }
}
