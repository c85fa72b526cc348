//! Actors, and the rollouts that step them.

use upwell_protocol::{Duration, ExtraOptions, Failure};
use upwell_sim::workload::scenes::{self, Scene};
use upwell_sim::workload::{Checkpoints, Function, Instruction::*, Library, brood, stepping};
use upwell_sim::{Death, Fault, Simulation, finish_work};

use crate::{
    AWAY, GO_AWAY, HOME, MACHINES, PAUSE, STEPS, TIMEOUT, destroy, kill_half_way, rollout, run_until_started, stage,
};

#[test]
fn a_seeded_rollout_killed_half_way_never_steps_its_simulator_twice() {
    for deterministic in [false, true] {
        stage(rollout(deterministic, true, Checkpoints::OnRequest), |sim, step| {
            assert_eq!(kill_half_way(sim, step)?, STEPS + 1);
            Ok(())
        });
    }
}

fn kill_a_shared_simulator(write: impl Fn(&mut Library) -> Scene + Copy) {
    for killed_at in (50..100).step_by(7) {
        stage(write, |sim, step| {
            run_until_started(sim, step, killed_at)?;
            sim.strike(destroy(AWAY));
            sim.run_for(TIMEOUT / 2)?;
            finish_work(sim)
        });
    }
}

#[test]
fn replies_that_a_deterministic_rollout_saw_are_the_same_after_a_crash_though_others_call_too() {
    kill_a_shared_simulator(|library| scenes::shared_simulator(library, Function::default(), GO_AWAY));
}

#[test]
fn a_rollout_that_is_cut_off_sees_no_reply_that_could_change() {
    for cut_at in (20..60).step_by(7) {
        stage(
            |library| stepping::interrupted_once(library, GO_AWAY, PAUSE / 10),
            |sim, step| {
                run_until_started(sim, step, cut_at)?;
                let others = (0..MACHINES).filter(|host| *host != AWAY).collect();
                sim.strike(Fault::split(vec![AWAY], others, None, PAUSE));
                sim.run_for(PAUSE / 8)?;
                sim.strike(destroy(AWAY));
                finish_work(sim)
            },
        );
    }
}

#[test]
fn a_rollout_that_reads_children_between_its_steps_sees_the_same_replies_after_a_crash() {
    kill_a_shared_simulator(|library| brood::rewarded_rollout(library, GO_AWAY));
}

#[test]
fn a_rerun_that_asks_for_room_where_the_first_run_did_not_sees_the_same_replies() {
    kill_a_shared_simulator(|library| scenes::paced_rollout(library, GO_AWAY));
}

#[test]
fn replies_stand_although_their_actor_is_slow_to_come_back() {
    kill_a_shared_simulator(|library| {
        let slow_start =
            Function { checkpoints: Checkpoints::Never, ..Function::of([Compute(Duration::from_secs(35))]) };
        scenes::shared_simulator(library, slow_start, GO_AWAY)
    });
}

#[test]
fn a_kill_changes_no_reply_that_was_read_however_slow_the_actor_is_to_come_back() {
    let write = |library: &mut Library| stepping::killed_late(library, GO_AWAY, 6 * PAUSE, Duration::ZERO, PAUSE);
    stage(write, |sim, step| {
        sim.run_for(2 * PAUSE)?;
        run_until_started(sim, step, stepping::FEW_STEPS - 2)?;
        sim.strike(destroy(AWAY));
        sim.run_for(TIMEOUT)?;
        finish_work(sim)?;
        assert!(sim.oracle().failures_shown().iter().all(|failure| matches!(failure, Failure::ActorDied { .. })));
        Ok(())
    });
}

#[test]
fn a_kill_ends_an_actor_that_hangs_after_a_crash() {
    let write = |library: &mut Library| stepping::killed_late(library, GO_AWAY, Duration::ZERO, 100 * TIMEOUT, PAUSE);
    stage(write, |sim, step| {
        run_until_started(sim, step, stepping::FEW_STEPS - 2)?;
        sim.strike(destroy(AWAY));
        sim.run_for(3 * PAUSE)?;
        assert!(matches!(sim.oracle().failures_shown(), [Failure::ActorDied { .. }]), "the kill waited");
        finish_work(sim)
    });
}

#[test]
fn a_reply_stands_although_the_call_before_it_is_cancelled_just_before_a_crash_or_after_it() {
    for after in [Duration::ZERO, PAUSE] {
        stage(
            |library| stepping::cancelled_ahead(library, GO_AWAY, 2 * PAUSE, after),
            |sim, cancelled| {
                run_until_started(sim, cancelled, 1)?;
                sim.run_for(Duration::from_millis(100))?;
                let others = (0..MACHINES).filter(|host| *host != AWAY).collect();
                sim.strike(Fault::split(vec![AWAY], others, None, PAUSE));
                sim.run_for(PAUSE / 8)?;
                sim.strike(destroy(AWAY));
                finish_work(sim)
            },
        );
    }
}

#[test]
fn a_rollouts_call_that_is_running_can_be_cancelled() {
    stage(
        |library| stepping::cancelled_step(library, GO_AWAY),
        |sim, call| {
            finish_work(sim)?;
            assert_eq!(sim.oracle().starts_of(call).len(), 1);
            assert!(matches!(sim.oracle().failures_shown(), [Failure::Cancelled { .. }]));
            Ok(())
        },
    );
}

#[test]
fn replies_stand_although_another_caller_and_a_restart_overtake_a_slow_rerun() {
    let write = |library: &mut Library| stepping::restarted_late(library, GO_AWAY, 2 * TIMEOUT, PAUSE);
    stage(write, |sim, step| {
        run_until_started(sim, step, stepping::FEW_STEPS / 2 - 2)?;
        sim.strike(destroy(AWAY));
        assert!(sim.run_until(5 * TIMEOUT, |sim| sim.living_drivers().is_empty())?);
        finish_work(sim)
    });
}

#[test]
fn an_unseeded_rollout_may_go_on_differently_but_no_saved_call_is_applied_twice() {
    stage(rollout(false, false, Checkpoints::OnRequest), |sim, step| {
        run_until_started(sim, step, STEPS / 2)?;
        sim.strike(Fault::Stop { hosts: vec![HOME, AWAY], how: Death::Killed, damage: None, downtime: PAUSE });
        finish_work(sim)?;
        assert_eq!(sim.oracle().acknowledged_calls(), STEPS + 1);
        assert!(sim.trace().story().contains("is taken for the call"), "the rollout never differed");
        Ok(())
    });
}

#[test]
fn an_old_checkpoint_is_deleted_only_once_no_successor_could_need_it() {
    let write = |library: &mut Library| {
        let (class, star) =
            (library.add(Function { large: true, ..Function::default() }), library.add(Function::default()));
        let call = |reply| [Call(0, star.with(&[], &[])), Get(vec![reply]), Compute(PAUSE)];
        let body = [Actor(class.with(&[], &[]), GO_AWAY, None)].into_iter().chain(call(1)).chain(call(2));
        Scene { script: library.add(Function::of(body)), star }
    };
    stage(write, |sim, _| {
        let most_blobs = |sim: &Simulation| sim.statuses().map(|status| status.counts.blobs).max();
        assert!(sim.run_until(TIMEOUT, |sim| most_blobs(sim) == Some(2))?, "no second checkpoint was taken");
        assert!(sim.run_until(TIMEOUT, |sim| most_blobs(sim) == Some(1))?, "the first was never deleted");
        sim.strike(destroy(AWAY));
        finish_work(sim)
    });
}

#[test]
fn an_actor_that_cannot_be_pickled_comes_back_exactly() {
    stage(rollout(false, true, Checkpoints::Never), |sim, step| {
        assert_eq!(kill_half_way(sim, step)?, STEPS + 1);
        Ok(())
    });
}

#[test]
fn such_an_actor_ends_although_its_calls_were_given_its_own_handle() {
    stage(
        |library| scenes::given_itself(library, 3, PAUSE / 2, GO_AWAY),
        |sim, method| {
            run_until_started(sim, method, 2)?;
            sim.strike(destroy(AWAY));
            finish_work(sim)
        },
    );
}

#[test]
fn a_replay_of_overlapping_calls_that_stalls_half_way_keeps_the_order_of_the_rest() {
    let write = |library: &mut Library| {
        let extra_options = ExtraOptions { is_concurrent: true, ..ExtraOptions::default() };
        let [class, star, slow] = [vec![], vec![], vec![Compute(Duration::from_millis(100))]]
            .map(|body| library.add(Function { extra_options: extra_options.clone(), ..Function::of(body) }));
        let calls = [star.with(&[], &[]), slow.with(&[1], &[]), star.with(&[], &[])];
        let calls = calls.into_iter().zip(2..).flat_map(|(call, reply)| [Call(0, call), Get(vec![reply])]);
        let start = [Actor(class.with(&[], &[]), GO_AWAY, None), Put { large: true, export: None }];
        let end = [Compute(3 * PAUSE), Call(0, star.with(&[], &[])), Get(vec![5])];
        Scene { script: library.add(Function::of(start.into_iter().chain(calls).chain(end))), star }
    };
    stage(write, |sim, quick| {
        run_until_started(sim, quick, 2)?;
        sim.run_for(PAUSE / 80)?;
        // The replay then waits for the second call's argument, for longer than it takes a checkpoint to fall due.
        sim.strike(Fault::StallBlobs(2 * PAUSE));
        (0..MACHINES).filter(|host| *host != HOME).for_each(|host| sim.strike(Fault::RotBlobs(host)));
        sim.strike(Fault::Stop { hosts: vec![AWAY], how: Death::Killed, damage: None, downtime: PAUSE });
        run_until_started(sim, quick, 3)?;
        sim.run_for(PAUSE / 2)?;
        let hosts = vec![sim.oracle().starts_of(quick)[2]];
        sim.strike(Fault::Stop { hosts, how: Death::Killed, damage: None, downtime: PAUSE });
        finish_work(sim)?;
        assert_eq!(sim.oracle().acknowledged_calls(), 4);
        Ok(())
    });
}

#[test]
fn a_driver_is_warned_only_if_a_checkpoint_is_held_up_for_long() {
    let write = |library: &mut Library| {
        let class = library.add(Function { large: true, ..Function::default() });
        let star = library.add(Function::of([Compute(Duration::from_secs(1))]));
        let calls = (1..=40).flat_map(|reply| [Call(0, star.with(&[], &[])), Get(vec![reply])]);
        let body = [Actor(class.with(&[], &[]), GO_AWAY, None)].into_iter().chain(calls);
        Scene { script: library.add(Function::of(body)), star }
    };
    for (stall, is_warned) in [(PAUSE, false), (4 * PAUSE, true)] {
        stage(write, |sim, step| {
            run_until_started(sim, step, 2)?;
            sim.strike(Fault::StallBlobs(stall));
            finish_work(sim)?;
            assert_eq!(sim.trace().story().contains("are falling behind"), is_warned);
            Ok(())
        });
    }
}
