//! Disks that are nearly full, hung or damaged.

use upwell_protocol::{DiskSpace, Failure, Placement};
use upwell_sim::workload::scenes::Scene;
use upwell_sim::workload::{BLOB_BYTES, Checkpoints, Function, Instruction::*, Library};
use upwell_sim::{Damage, Death, Fault, HostId, Promise, Simulation, finish_work};

use crate::{AWAY, HOME, MACHINES, Outcome, PAUSE, STEPS, TIMEOUT, destroy, rollout, run_until_started, stage};

const RESERVE_BYTES: u64 = 1 << 30;
const AMPLE_BYTES: u64 = 100 * RESERVE_BYTES;
const FULL_BYTES: u64 = 2 * RESERVE_BYTES;

fn measure(sim: &mut Simulation, host: HostId, disk: usize, free_bytes: u64) {
    let space = DiskSpace { disk: disk as u64, free_bytes, reserve_bytes: RESERVE_BYTES, ..DiskSpace::default() };
    sim.strike(Fault::MeasureDisk(host, space));
}

/// The driver makes three rounds, with pauses between, of a large put, a large result and a small one. Each time it
/// reads all that it has. The star makes the small result, last in its round.
fn rounds(library: &mut Library) -> Scene {
    let large = library.add(Function { large: true, ..Function::of([Unseeded]) });
    let star = library.add(Function::of([Unseeded]));
    let round = |nth: usize| {
        let [large, small] = [large, star].map(|task| Task(task.with(&[], &[]), Placement::Anywhere));
        let reads = (0..3 * nth).map(|slot| Get(vec![slot]));
        let start = [Put { large: true, export: None }, large, Get(vec![3 * nth - 2]), small];
        start.into_iter().chain(reads).chain([Compute(PAUSE)])
    };
    Scene { script: library.add(Function::of((1..=3).flat_map(round))), star }
}

/// Disks are as `fill` says during the second round only, and `also` runs before that round.
fn refused_in(fill: impl Fn(&mut Simulation, HostId), also: impl Fn(&mut Simulation) -> Outcome, is_refused: bool) {
    stage(rounds, |sim, small| {
        (0..MACHINES).for_each(|host| measure(sim, host, host, AMPLE_BYTES));
        run_until_started(sim, small, 1)?;
        sim.run_for(PAUSE / 2)?;
        (0..MACHINES).for_each(|host| fill(sim, host));
        also(sim)?;
        run_until_started(sim, small, 2)?;
        sim.run_for(PAUSE / 8)?;
        (0..MACHINES).for_each(|host| measure(sim, host, host, AMPLE_BYTES));
        finish_work(sim)?;
        let failures = sim.oracle().failures_shown();
        assert!(failures.iter().all(|failure| matches!(failure, Failure::OutOfDisk { .. })), "{failures:?}");
        // The second round's put is read in two rounds, and its large result once more.
        assert_eq!(failures.len(), if is_refused { 5 } else { 0 });
        Ok(())
    });
}

fn backup_of_home(sim: &Simulation) -> HostId {
    let view = sim.view().unwrap();
    view.shards.values().nth(HOME).unwrap().backups[0].node.0 as HostId
}

#[test]
fn what_is_large_is_refused_while_the_disks_are_full_and_all_else_goes_on() {
    refused_in(|sim, host| measure(sim, host, host, FULL_BYTES), |_| Ok(()), true);
}

#[test]
fn the_disk_of_a_copy_counts_too() {
    let fill = |sim: &mut Simulation, host| {
        if host != HOME {
            measure(sim, host, host, FULL_BYTES);
        }
    };
    refused_in(fill, |_| Ok(()), true);
}

#[test]
fn a_copy_on_a_full_disk_moves_to_one_with_room_and_nothing_is_refused() {
    let fill = |sim: &mut Simulation, host| {
        if host == backup_of_home(sim) {
            measure(sim, host, host, FULL_BYTES);
        }
    };
    let moves = |sim: &mut Simulation| {
        let full = backup_of_home(sim);
        let has_moved = |sim: &Simulation| {
            let view = sim.view().unwrap();
            view.shards.values().nth(HOME).unwrap().backups.iter().all(|it| it.node.0 as HostId != full)
        };
        assert!(sim.run_until(TIMEOUT, has_moved)?);
        Ok(())
    };
    refused_in(fill, |_| Ok(()), false);
    refused_in(fill, moves, false);
}

#[test]
fn copies_that_share_a_disk_need_room_for_each() {
    let free_bytes = FULL_BYTES + 2 * BLOB_BYTES;
    refused_in(|sim, host| measure(sim, host, host, free_bytes), |_| Ok(()), false);
    refused_in(|sim, host| measure(sim, host, 0, free_bytes), |_| Ok(()), true);
}

#[test]
fn one_disk_that_something_else_has_filled_fails_nothing() {
    let fill = |sim: &mut Simulation, host| {
        if host == backup_of_home(sim) {
            measure(sim, host, host, 0);
        }
    };
    refused_in(fill, |_| Ok(()), false);
}

#[test]
fn nothing_is_refused_if_room_is_made_while_it_waits() {
    let make_room = |sim: &mut Simulation| {
        let requests = sim.activity().requests;
        assert!(sim.run_until(TIMEOUT, |sim| sim.activity().requests > requests)?);
        sim.run_for(PAUSE / 8)?;
        (0..MACHINES).for_each(|host| measure(sim, host, host, AMPLE_BYTES));
        Ok(())
    };
    refused_in(|sim, host| measure(sim, host, host, FULL_BYTES), make_room, false);
}

#[test]
fn a_refusal_stands_through_a_failover() {
    stage(rounds, |sim, small| {
        (0..MACHINES).for_each(|host| measure(sim, host, host, FULL_BYTES));
        run_until_started(sim, small, 1)?;
        sim.run_for(PAUSE / 8)?;
        sim.strike(destroy(HOME));
        (0..MACHINES).for_each(|host| measure(sim, host, host, AMPLE_BYTES));
        finish_work(sim)?;
        assert_eq!(sim.oracle().failures_shown().len(), 3 + 4);
        Ok(())
    });
}

#[test]
fn a_node_that_something_else_has_crowded_out_gives_up_its_copies_until_it_has_room() {
    for is_home in [false, true] {
        stage(rounds, |sim, small| {
            (0..MACHINES).for_each(|host| measure(sim, host, host, AMPLE_BYTES));
            run_until_started(sim, small, 1)?;
            let host = if is_home { HOME } else { backup_of_home(sim) };
            let (disk, free_bytes, used_bytes) = (host as u64, FULL_BYTES, AMPLE_BYTES);
            let space =
                DiskSpace { disk, free_bytes, used_bytes, reserve_bytes: RESERVE_BYTES, ..DiskSpace::default() };
            sim.strike(Fault::MeasureDisk(host, space));
            finish_work(sim)?;
            assert_eq!(sim.oracle().failures_shown(), []);
            let view = sim.view().unwrap();
            assert!(view.shards.values().flat_map(|shard| shard.holders()).all(|copy| copy.node.0 as HostId != host));
            measure(sim, host, host, AMPLE_BYTES);
            sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole)
        });
    }
}

#[test]
fn work_ends_while_a_disk_hangs() {
    for host in [0, AWAY] {
        stage(rollout(false, true, Checkpoints::OnRequest), |sim, step| {
            run_until_started(sim, step, STEPS / 2)?;
            let until = sim.now() + TIMEOUT;
            sim.strike(Fault::HangDisk(host, TIMEOUT));
            finish_work(sim)?;
            assert!(sim.now() < until);
            Ok(())
        });
    }
}

#[test]
fn a_power_cut_loses_nothing_though_every_log_is_damaged() {
    stage(rollout(false, true, Checkpoints::OnRequest), |sim, step| {
        run_until_started(sim, step, STEPS / 2)?;
        for host in 0..MACHINES {
            let damage = Some(Damage::InLog { percent: 20 + 15 * host });
            sim.strike(Fault::Stop { hosts: vec![host], how: Death::PowerLost, damage, downtime: PAUSE / 8 });
        }
        finish_work(sim)
    });
}
