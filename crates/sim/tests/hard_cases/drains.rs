//! Nodes that leave with work, or with the last good copies of a value.

use upwell_protocol::{Duty, Failure, NodeId, ShardId};
use upwell_sim::workload::scenes::{self, Scene};
use upwell_sim::workload::{Checkpoints, Function, Instruction::*, Library};
use upwell_sim::{Death, Fault, HostId, Promise, Simulation, finish_work};

use crate::{
    AWAY, GO_AWAY, HOME, MACHINES, PAUSE, STEPS, TIMEOUT, late_submission, rollout, run_until_started, stage,
    stage_unaudited,
};

#[test]
fn a_drained_node_hands_over_its_actor_and_its_running_task_and_nothing_runs_twice() {
    for deterministic in [false, true] {
        stage(rollout(deterministic, true, Checkpoints::OnRequest), |sim, step| {
            run_until_started(sim, step, STEPS / 2)?;
            sim.strike(Fault::Drain(vec![AWAY], PAUSE));
            finish_work(sim)?;
            let starts = sim.oracle().starts_of(step);
            assert_eq!(starts.len(), STEPS + 1);
            assert_ne!(starts.last(), Some(&AWAY), "the actor never moved");
            assert!(sim.wait_for(TIMEOUT, |sim| sim.trace().story().contains("it has handed everything over"))?);
            Ok(())
        });
    }
}

#[test]
fn a_drained_node_leaves_only_once_every_shard_has_its_backups_elsewhere() {
    stage(rollout(false, true, Checkpoints::OnRequest), |sim, step| {
        run_until_started(sim, step, STEPS / 2)?;
        sim.strike(Fault::Drain(vec![AWAY], PAUSE));
        assert!(sim.run_until(TIMEOUT, |sim| sim.statuses().count() < MACHINES)?);
        for shard in sim.view().expect("the others are up").shards.values() {
            let copies = shard.primary.iter().chain(&shard.backups);
            assert_eq!(copies.filter(|copy| copy.node != NodeId(AWAY as u32)).count(), 3, "{shard:?}");
        }
        finish_work(sim)
    });
}

#[test]
fn a_drained_node_copies_the_results_that_had_only_lineage() {
    const LINKS: usize = 6;
    let link = Function { deterministic: true, large: true, ..Function::default() };
    stage(
        |library| scenes::chain(library, LINKS, link.clone(), GO_AWAY, PAUSE),
        |sim, link| {
            run_until_started(sim, link, LINKS)?;
            sim.run_for(PAUSE / 4)?;
            sim.strike(Fault::Drain(vec![AWAY], PAUSE));
            finish_work(sim)?;
            assert_eq!(sim.oracle().starts_of(link).len(), LINKS);
            Ok(())
        },
    );
}

fn backups_of_home(sim: &Simulation) -> Vec<HostId> {
    let view = sim.view().expect("the cluster is up");
    view.shards[&ShardId(HOME as u32)].backups.iter().map(|backup| backup.node.0 as HostId).collect()
}

#[test]
fn nodes_that_drain_with_the_last_good_copies_of_a_value_hand_it_over_however_slowly() {
    let write = |library: &mut Library| {
        let script = library.add(Function::of([Put { large: true, export: None }, Compute(2 * TIMEOUT), Get(vec![0])]));
        Scene { script, star: script }
    };
    stage(write, |sim, _| {
        sim.run_for(PAUSE / 4)?;
        sim.strike(Fault::StallBlobs(TIMEOUT));
        sim.strike(Fault::RotBlobs(HOME));
        sim.strike(Fault::Drain(backups_of_home(sim), PAUSE));
        finish_work(sim)?;
        assert_eq!(sim.oracle().failures_shown(), []);
        Ok(())
    });
}

/// Stops both backups of the driver's shard, while the primary's copy of the driver's value is damaged.
fn lose_the_last_good_copies(stop: impl Fn(Vec<HostId>) -> Fault, expected: &[Failure]) {
    let write = |library: &mut Library| {
        let script = library.add(Function::of([Put { large: true, export: None }, Compute(PAUSE), Get(vec![0])]));
        Scene { script, star: script }
    };
    stage_unaudited(write, |sim, _| {
        sim.run_for(PAUSE / 4)?;
        sim.strike(stop(backups_of_home(sim)));
        sim.strike(Fault::RotBlobs(HOME));
        sim.accept_loss_sparing_actors();
        sim.require(Promise::Completion, 6 * TIMEOUT, |sim| sim.living_drivers().is_empty())?;
        assert_eq!(sim.oracle().failures_shown(), expected);
        sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole)
    });
}

#[test]
fn a_damaged_value_waits_for_its_last_good_copies_to_return_but_not_for_ever() {
    lose_the_last_good_copies(|hosts| Fault::Stop { hosts, how: Death::Killed, damage: None, downtime: TIMEOUT }, &[]);
    lose_the_last_good_copies(|hosts| Fault::Destroy { hosts, how: Death::Killed }, &[Failure::Lost]);
}

#[test]
fn a_value_that_is_damaged_on_every_copy_holds_up_no_drain() {
    let write = |library: &mut Library| {
        let script = library.add(Function::of([Put { large: true, export: None }, Compute(2 * TIMEOUT)]));
        Scene { script, star: script }
    };
    stage_unaudited(write, |sim, _| {
        sim.run_for(PAUSE / 4)?;
        (0..MACHINES).for_each(|host| sim.strike(Fault::RotBlobs(host)));
        sim.strike(Fault::Drain(backups_of_home(sim), TIMEOUT));
        let drained = |sim: &Simulation| sim.trace().story().matches("it has handed everything over").count();
        sim.require(Promise::Recovery, TIMEOUT / 2, |sim| drained(sim) == 2)
    });
}

#[test]
fn a_draining_node_stays_while_a_death_leaves_nobody_to_take_over() {
    for drain in [Fault::Drain, Fault::AskToDrain] {
        stage(late_submission(vec![Compute(2 * PAUSE), Unseeded]), |sim, task| {
            run_until_started(sim, task, 1)?;
            sim.strike(drain(vec![HOME], PAUSE));
            for host in [2, 3, 4] {
                sim.run_for(PAUSE / 4)?;
                sim.strike(Fault::Stop { hosts: vec![host], how: Death::Killed, damage: None, downtime: TIMEOUT });
            }
            sim.require(Promise::Completion, TIMEOUT / 2, |sim| sim.living_drivers().is_empty())?;
            assert!(!sim.trace().story().contains("exits"));
            sim.require(Promise::Recovery, 2 * TIMEOUT, |sim| sim.trace().story().contains("handed everything over"))
        });
    }
}

#[test]
fn of_nodes_that_are_all_asked_to_drain_at_once_two_stay_and_work() {
    stage(late_submission(vec![Unseeded]), |sim, _| {
        sim.strike(Fault::AskToDrain((0..MACHINES).collect(), TIMEOUT));
        sim.run_for(TIMEOUT / 2)?;
        let view = sim.view().expect("the cluster is up");
        assert_eq!(sim.trace().story().matches("it has handed everything over").count(), MACHINES - 2);
        assert_eq!((0..MACHINES as u32).filter(|node| view.duty(NodeId(*node)) == Duty::Working).count(), 2);
        assert!(sim.living_drivers().is_empty());
        Ok(())
    });
}

#[test]
fn a_drain_waits_for_a_running_task_but_not_for_ever() {
    for (duration, runs) in [(PAUSE, 1), (8 * PAUSE, 2)] {
        stage(late_submission(vec![Compute(duration), Unseeded]), |sim, task| {
            run_until_started(sim, task, 1)?;
            sim.strike(Fault::Drain(vec![HOME], PAUSE));
            finish_work(sim)?;
            assert_eq!(sim.oracle().starts_of(task).len(), runs);
            Ok(())
        });
    }
}
