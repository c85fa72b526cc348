//! Replays that differ, and actors that are restarted in place of being replayed.

use upwell_protocol::{Duration, Failure, OnDivergence, Placement};
use upwell_sim::workload::scenes::Scene;
use upwell_sim::workload::{Checkpoints, Function, FunctionId, Instruction::*, divergence};
use upwell_sim::{Simulation, finish_work};

use crate::{AWAY, GO_AWAY, MACHINES, Outcome, destroy, run_until_started, stage};

const STEP: Duration = Duration::from_millis(200);

fn kill_once_under_way(sim: &mut Simulation, star: FunctionId) -> Outcome {
    run_until_started(sim, star, 1)?;
    sim.run_for(5 * STEP)?;
    sim.strike(destroy(AWAY));
    finish_work(sim)
}

#[test]
fn a_task_that_differs_gets_its_actor_back_or_fails_and_its_driver_is_warned() {
    for on_divergence in [Some(OnDivergence::GoOn), None, Some(OnDivergence::Fail)] {
        stage(
            |library| divergence::experiment(library, on_divergence, STEP, GO_AWAY),
            |sim, task| {
                kill_once_under_way(sim, task)?;
                let has_failed = matches!(sim.oracle().failures_shown(), [Failure::ReplayDiffered { .. }]);
                let goes_on = on_divergence == Some(OnDivergence::GoOn);
                assert!(if goes_on { sim.oracle().failures_shown().is_empty() } else { has_failed });
                assert!(sim.trace().story().contains("its call number 1"));
                Ok(())
            },
        );
    }
}

#[test]
fn a_task_that_goes_on_with_other_values_in_a_warm_worker_is_warned_of_too() {
    stage(
        |library| {
            let (class, warm_up) = (library.add(Function::default()), library.add(Function::of([Compute(STEP)])));
            let body = [Unseeded, Actor(class.with(&[], &[]), Placement::Spread, None), Compute(10 * STEP)];
            let star = library.add(Function { on_divergence: Some(OnDivergence::GoOn), ..Function::of(body) });
            let count = 4 * MACHINES;
            let everywhere = std::iter::repeat_n(Task(warm_up.with(&[], &[]), Placement::Spread), count);
            let rest = [Get((0..count).collect()), Task(star.with(&[], &[]), GO_AWAY), Get(vec![count])];
            Scene { script: library.add(Function::of(everywhere.chain(rest))), star }
        },
        |sim, task| {
            kill_once_under_way(sim, task)?;
            assert!(sim.trace().story().contains("its call number 1"), "{}", sim.trace().story());
            Ok(())
        },
    );
}

#[test]
fn an_actor_whose_replay_differs_dies() {
    stage(
        |library| divergence::fickle_actor(library, Checkpoints::Never, STEP, GO_AWAY),
        |sim, method| {
            kill_once_under_way(sim, method)?;
            let first = sim.oracle().failures_shown().first();
            assert!(first.is_some_and(|it| it.to_string().contains("its reply was different")), "{first:?}");
            Ok(())
        },
    );
}

#[test]
fn an_actor_with_no_history_fails_only_the_calls_that_were_in_flight() {
    stage(
        |library| divergence::restarting_actor(library, Some(1), 0, STEP, GO_AWAY),
        |sim, method| {
            run_until_started(sim, method, 5)?;
            sim.strike(destroy(AWAY));
            finish_work(sim)?;
            let failures = sim.oracle().failures_shown();
            assert!((1..=2).contains(&failures.len()), "{failures:?}");
            assert!(failures.iter().all(|it| matches!(it, Failure::ActorRestarted { .. })), "{failures:?}");
            Ok(())
        },
    );
}
