//! Work that must end, whatever becomes of its node.

use upwell_protocol::{Duration, Failure, Flow, NodeId, OnDivergence, Placement};
use upwell_sim::workload::scenes::{self, Scene};
use upwell_sim::workload::{Checkpoints, Function, Instruction::*, Library, extra_options, groups};
use upwell_sim::{Death, Fault, Promise, finish_work};

use crate::{AWAY, GO_AWAY, HOME, MACHINES, PAUSE, STEPS, TIMEOUT, destroy, rollout, run_until_started, stage};

#[test]
fn a_frozen_node_is_fenced_and_then_rejoins_by_itself() {
    stage(rollout(true, true, Checkpoints::OnRequest), |sim, step| {
        run_until_started(sim, step, STEPS / 2)?;
        sim.strike(Fault::Freeze(vec![AWAY], PAUSE));
        finish_work(sim)?;
        assert_eq!(sim.oracle().acknowledged_calls(), STEPS + 1);
        assert!(sim.oracle().starts_of(step).iter().any(|host| *host != AWAY), "the actor never moved");
        Ok(())
    });
}

#[test]
fn a_task_that_always_crashes_fails_after_its_retries_with_its_name() {
    stage(scenes::crasher, |sim, task| {
        finish_work(sim)?;
        let expected = Failure::WorkerCrashed { function: format!("f{}", task.0), crashes: 3 };
        assert_eq!(sim.oracle().starts_of(task).len(), 3);
        assert_eq!(sim.oracle().failures_shown().first(), Some(&expected));
        Ok(())
    });
}

#[test]
fn a_chain_that_is_pinned_to_a_dead_node_waits_until_that_is_forgotten_and_then_fails_at_once() {
    const LINKS: usize = 30;
    let pinned = Placement::Node { node: NodeId(AWAY as u32), soft: false };
    stage(
        |library| scenes::chain(library, LINKS, Function::of([Compute(PAUSE)]), pinned, Duration::ZERO),
        |sim, link| {
            run_until_started(sim, link, 1)?;
            sim.strike(destroy(AWAY));
            sim.run_for(2 * TIMEOUT)?;
            assert!(sim.oracle().failures_shown().is_empty());
            sim.strike(Fault::Forget(AWAY));
            sim.require(Promise::Completion, TIMEOUT, |sim| sim.living_drivers().is_empty())?;
            assert!(matches!(sim.oracle().failures_shown(), [Failure::Unschedulable { .. }]));
            Ok(())
        },
    );
}

#[test]
fn a_node_whose_disk_is_full_or_fails_to_sync_stops_and_costs_no_step() {
    for host in [HOME, AWAY] {
        stage(rollout(false, true, Checkpoints::OnRequest), |sim, step| {
            run_until_started(sim, step, STEPS / 2)?;
            sim.strike(Fault::FailDisk(host));
            assert!(sim.run_until(TIMEOUT, |sim| sim.statuses().count() < MACHINES)?, "the node never stopped");
            finish_work(sim)?;
            assert_eq!(sim.oracle().acknowledged_calls(), STEPS + 1);
            Ok(())
        });
    }
}

#[test]
fn work_waits_for_a_shard_that_is_out_of_reach_and_resumes_when_its_copies_return() {
    stage(rollout(false, true, Checkpoints::OnRequest), |sim, step| {
        run_until_started(sim, step, STEPS / 2)?;
        let hosts = vec![AWAY, AWAY + 1, AWAY + 2];
        sim.strike(Fault::Stop { hosts, how: Death::Killed, damage: None, downtime: 2 * PAUSE });
        finish_work(sim)?;
        assert_eq!(sim.oracle().acknowledged_calls(), STEPS + 1);
        Ok(())
    });
}

#[test]
fn a_half_read_stream_goes_on_where_it_was_unless_it_differs_and_has_not_asked_to() {
    let (fail, go_on) = (Some(OnDivergence::Fail), Some(OnDivergence::GoOn));
    let (free, paced) = (Flow::Free, Flow::Paced);
    for (flow, is_seeded, on_divergence) in
        [(free, true, fail), (paced, true, None), (paced, false, go_on), (paced, false, None), (paced, false, fail)]
    {
        let write =
            |library: &mut Library| extra_options::long_stream(library, flow, is_seeded, on_divergence, GO_AWAY);
        stage(write, |sim, generator| {
            assert!(sim.run_until(TIMEOUT, |sim| sim.oracle().values_shown() >= 6)?);
            sim.strike(destroy(AWAY));
            finish_work(sim)?;
            assert_eq!(sim.oracle().starts_of(generator).len(), 2);
            let failures = sim.oracle().failures_shown();
            let must_end = !is_seeded && on_divergence != go_on;
            assert_eq!(matches!(failures.first(), Some(Failure::StreamDiverged { .. })), must_end, "{failures:?}");
            Ok(())
        });
    }
}

#[test]
fn a_generator_that_is_saved_as_it_repeats_its_items_mixes_no_two_runs() {
    for capture_percent in [10, 20, 30, 40] {
        let write = |library: &mut Library| {
            library.capture_percent = capture_percent;
            extra_options::long_stream(library, Flow::Paced, false, None, GO_AWAY)
        };
        stage(write, |sim, generator| {
            assert!(sim.run_until(TIMEOUT, |sim| sim.oracle().values_shown() >= 6)?);
            sim.strike(destroy(AWAY));
            run_until_started(sim, generator, 2)?;
            sim.run_for(Duration::from_millis(90))?;
            sim.strike(destroy(sim.oracle().starts_of(generator)[1]));
            finish_work(sim)
        });
    }
}

#[test]
fn a_rerun_meets_the_error_that_the_first_run_met_first() {
    stage(
        |library| extra_options::racing_errors(library, GO_AWAY),
        |sim, reader| {
            sim.run_for(PAUSE)?;
            sim.strike(destroy(AWAY));
            finish_work(sim)?;
            assert_eq!(sim.oracle().starts_of(reader).len(), 2);
            assert!(sim.oracle().failures_shown().iter().all(|it| matches!(it, Failure::Cancelled { .. })));
            Ok(())
        },
    );
}

#[test]
fn a_cancellation_finds_a_task_whose_machine_has_just_died() {
    let write = |library: &mut Library| {
        let star = library.add(Function::of([Compute(TIMEOUT * 100)]));
        let cancel = Cancel { slot: 0, force: false, recursive: true };
        let body = [Task(star.with(&[], &[]), GO_AWAY), Compute(Duration::from_millis(500)), cancel, Get(vec![0])];
        Scene { script: library.add(Function::of(body)), star }
    };
    stage(write, |sim, task| {
        run_until_started(sim, task, 1)?;
        sim.strike(destroy(AWAY));
        finish_work(sim)?;
        assert!(matches!(sim.oracle().failures_shown(), [Failure::Cancelled { .. }]));
        Ok(())
    });
}

#[test]
fn two_groups_that_have_each_lost_a_bundle_do_not_wait_for_each_other() {
    stage(
        |library| groups::rivals(library, MACHINES, PAUSE),
        |sim, task| {
            sim.run_for(PAUSE / 4)?;
            sim.strike(destroy(AWAY));
            finish_work(sim)?;
            assert_eq!(sim.oracle().starts_of(task).len(), 2 * (MACHINES - 1));
            Ok(())
        },
    );
}

#[test]
fn a_task_that_exits_at_once_has_made_its_calls() {
    stage(
        |library| scenes::quitter(library, GO_AWAY),
        |sim, method| {
            sim.strike(Fault::StallBlobs(PAUSE / 4));
            finish_work(sim)?;
            assert_eq!(sim.oracle().starts_of(method).len(), 2);
            Ok(())
        },
    );
}
