//! Each hard case is staged on purpose, with several timings. The oracle judges every read on the way, so a test need
//! only assert that the case really arose, and what is special about its end.

use upwell_protocol::{Duration, Failure, Flow, NodeId, Placement, ShardId};
use upwell_sim::workload::scenes::{self, Rollout, Scene};
use upwell_sim::workload::{
    Checkpoints, Function, FunctionId, Instruction, Instruction::*, Library, brood, extras, groups, stepping,
};
use upwell_sim::{Damage, Death, Detail, Fault, HostId, Promise, Setup, Simulation, Violation, audit, finish_work};

const TIMINGS: u64 = 8;
const MACHINES: usize = 5;
const PATIENCE: Duration = Duration::from_secs(60);
/// Long enough for a fault to strike, and be noticed, in the middle of it.
const PAUSE: Duration = Duration::from_secs(8);
const STEPS: usize = 40;

/// Where the driver is, and where the work that it starts is sent.
const HOME: HostId = 1;
const AWAY: HostId = 2;
const GO_AWAY: Placement = Placement::Node { node: NodeId(AWAY as u32), soft: true };

type Outcome = Result<(), Violation>;

fn stage(write: impl Fn(&mut Library) -> Scene, play: impl Fn(&mut Simulation, FunctionId) -> Outcome) {
    stage_unaudited(write, |sim, star| play(sim, star).and_then(|()| audit(sim)));
}

/// For a cluster that will never be whole again.
fn stage_unaudited(write: impl Fn(&mut Library) -> Scene, play: impl Fn(&mut Simulation, FunctionId) -> Outcome) {
    for seed in 0..TIMINGS {
        let mut library = Library::default();
        let Scene { script, star } = write(&mut library);
        let mut sim = Simulation::new(Setup::plain(seed, MACHINES), library, Detail::Faults);
        let outcome = sim.require(Promise::Recovery, PATIENCE, Simulation::is_whole).and_then(|()| {
            sim.start_driver(script, HOME);
            play(&mut sim, star)
        });
        outcome.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", sim.trace().story()));
    }
}

fn run_until_started(sim: &mut Simulation, function: FunctionId, times: usize) -> Outcome {
    assert!(sim.run_until(PATIENCE, |sim| sim.oracle().starts_of(function).len() >= times)?, "{}", sim.describe());
    Ok(())
}

fn destroy(host: HostId) -> Fault {
    Fault::Destroy { hosts: vec![host], how: Death::PowerLost }
}

fn rollout(declared: bool, seeded: bool, checkpoints: Checkpoints) -> impl Fn(&mut Library) -> Scene {
    let step_time = Duration::from_millis(50);
    move |library| {
        scenes::rollout(library, Rollout { steps: STEPS, step_time, declared, seeded, checkpoints, placement: GO_AWAY })
    }
}

/// Destroys the simulator's machine half way through, and counts the calls that it has applied in the end.
fn kill_half_way(sim: &mut Simulation, step: FunctionId) -> Result<usize, Violation> {
    run_until_started(sim, step, STEPS / 2)?;
    sim.strike(destroy(sim.oracle().starts_of(step)[0]));
    finish_work(sim)?;
    Ok(sim.oracle().acknowledged_calls())
}

#[test]
fn a_seeded_rollout_killed_half_way_never_steps_its_simulator_twice() {
    for declared in [false, true] {
        stage(rollout(declared, true, Checkpoints::OnRequest), |sim, step| {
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
            sim.run_for(PATIENCE / 2)?;
            finish_work(sim)
        });
    }
}

#[test]
fn replies_that_a_declared_rollout_saw_unsaved_are_the_same_after_a_crash_though_others_call_too() {
    kill_a_shared_simulator(|library| scenes::shared_simulator(library, Function::default(), GO_AWAY));
}

#[test]
fn a_rollout_on_a_hotline_that_is_cut_off_gets_no_further_than_its_booking_will_reach() {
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
fn a_rollout_that_reads_kept_children_between_its_steps_sees_the_same_replies_after_a_crash() {
    kill_a_shared_simulator(|library| brood::rewarded_rollout(library, GO_AWAY));
}

#[test]
fn a_rerun_that_asks_for_room_where_the_first_run_did_not_keeps_its_booking() {
    kill_a_shared_simulator(|library| scenes::paced_rollout(library, GO_AWAY));
}

#[test]
fn a_booking_outlasts_an_actor_that_is_slow_to_come_back() {
    kill_a_shared_simulator(|library| {
        let slow_start =
            Function { checkpoints: Checkpoints::Never, ..Function::of([Compute(Duration::from_secs(35))]) };
        scenes::shared_simulator(library, slow_start, GO_AWAY)
    });
}

#[test]
fn a_kill_waits_for_a_booking_however_slow_the_actor_is_to_come_back() {
    let write = |library: &mut Library| stepping::killed_late(library, GO_AWAY, 6 * PAUSE, Duration::ZERO, PAUSE);
    stage(write, |sim, step| {
        sim.run_for(2 * PAUSE)?;
        run_until_started(sim, step, stepping::FEW_STEPS - 2)?;
        sim.strike(destroy(AWAY));
        sim.run_for(PATIENCE)?;
        finish_work(sim)?;
        assert_eq!(sim.oracle().failures_shown(), []);
        Ok(())
    });
}

#[test]
fn a_kill_ends_a_booked_actor_that_hangs_in_a_call() {
    let write = |library: &mut Library| stepping::killed_late(library, GO_AWAY, Duration::ZERO, 100 * PATIENCE, PAUSE);
    stage(write, |sim, step| {
        run_until_started(sim, step, stepping::FEW_STEPS - 2)?;
        sim.strike(destroy(AWAY));
        sim.run_for(3 * PAUSE)?;
        assert_eq!(sim.oracle().failures_shown(), [], "the kill did not wait");
        sim.run_for(PATIENCE / 2)?;
        finish_work(sim)?;
        assert!(matches!(sim.oracle().failures_shown(), [Failure::ActorDied { .. }]));
        Ok(())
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
fn a_call_that_is_running_on_a_hotline_can_be_cancelled() {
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
fn a_booking_outlasts_a_restart_that_has_given_up_waiting_for_it() {
    let write = |library: &mut Library| stepping::restarted_late(library, GO_AWAY, 2 * PATIENCE, PAUSE);
    stage(write, |sim, step| {
        run_until_started(sim, step, stepping::FEW_STEPS / 2 - 2)?;
        sim.strike(destroy(AWAY));
        assert!(sim.run_until(5 * PATIENCE, |sim| sim.living_drivers().is_empty())?);
        let steps = sim.oracle().starts_of(step).len();
        finish_work(sim)?;
        assert_eq!(sim.oracle().starts_of(step).len(), steps, "the driver's call got in before the rollout's");
        Ok(())
    });
}

#[test]
fn an_unseeded_rollout_may_go_on_differently_but_no_saved_call_is_applied_twice() {
    stage(rollout(false, false, Checkpoints::OnRequest), |sim, step| {
        run_until_started(sim, step, STEPS / 2)?;
        sim.strike(Fault::Stop { hosts: vec![HOME, AWAY], how: Death::Killed, damage: None, downtime: PAUSE });
        finish_work(sim)?;
        assert!(sim.oracle().acknowledged_calls() > STEPS + 1, "the rollout never forked");
        Ok(())
    });
}

#[test]
fn an_old_checkpoint_is_deleted_only_once_no_heir_could_need_it() {
    let write = |library: &mut Library| {
        let (class, star) =
            (library.add(Function { large: true, ..Function::default() }), library.add(Function::default()));
        let call = |reply| [Call(0, star.with(&[], &[])), Get(vec![reply]), Compute(PAUSE)];
        let body = [Actor(class.with(&[], &[]), GO_AWAY, None)].into_iter().chain(call(1)).chain(call(2));
        Scene { script: library.add(Function::of(body)), star }
    };
    stage(write, |sim, _| {
        let most_blobs = |sim: &Simulation| sim.statuses().map(|status| status.counts.blobs).max();
        assert!(sim.run_until(PATIENCE, |sim| most_blobs(sim) == Some(2))?, "no second checkpoint was taken");
        assert!(sim.run_until(PATIENCE, |sim| most_blobs(sim) == Some(1))?, "the first was never deleted");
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

/// Has one task read a result, destroys the machine that made it, and has the driver read it too.
fn reread_after_loss(maker: Function, expect: impl Fn(&[Failure]) -> bool) {
    stage(
        |library| scenes::reread(library, maker.clone(), GO_AWAY, PAUSE),
        |sim, reader| {
            run_until_started(sim, reader, 1)?;
            sim.run_for(PAUSE / 4)?;
            sim.strike(destroy(AWAY));
            finish_work(sim)?;
            assert!(expect(sim.oracle().failures_shown()), "{:?}", sim.oracle().failures_shown());
            Ok(())
        },
    );
}

#[test]
fn an_unseeded_result_once_read_is_the_same_for_every_later_reader() {
    for large in [false, true] {
        reread_after_loss(Function { large, ..Function::of([Unseeded]) }, <[Failure]>::is_empty);
    }
}

#[test]
fn a_false_claim_to_be_deterministic_raises_an_error_and_never_gives_a_second_value() {
    let liar = Function { declared: true, large: true, ..Function::of([Unseeded]) };
    reread_after_loss(liar, |failures| matches!(failures, [Failure::Diverged { .. }, ..]));
}

#[test]
fn a_result_outlives_the_task_and_the_machine_that_made_it() {
    let write = |library: &mut Library| {
        let star =
            library.add(Function { export: Some(0), ..Function::of([Unseeded, Put { large: true, export: None }]) });
        let body = [Task(star.with(&[], &[]), GO_AWAY), Open(0), Release(0), Compute(PAUSE), Get(vec![1])];
        Scene { script: library.add(Function::of(body)), star }
    };
    stage(write, |sim, maker| {
        run_until_started(sim, maker, 1)?;
        sim.run_for(PAUSE / 4)?;
        sim.strike(destroy(AWAY));
        finish_work(sim)?;
        assert_eq!(sim.oracle().starts_of(maker), [AWAY]);
        Ok(())
    });
}

#[test]
fn lost_results_of_declared_tasks_are_rebuilt_from_their_lineage() {
    const LINKS: usize = 6;
    let link = Function { declared: true, large: true, ..Function::default() };
    stage(
        |library| scenes::chain(library, LINKS, link.clone(), GO_AWAY, PAUSE),
        |sim, link| {
            run_until_started(sim, link, LINKS)?;
            sim.run_for(PAUSE / 4)?;
            sim.strike(destroy(AWAY));
            finish_work(sim)?;
            assert_eq!(sim.oracle().starts_of(link).len(), 2 * LINKS);
            Ok(())
        },
    );
}

/// A script that submits one task after a pause, and gets its result.
fn late_submission(body: Vec<Instruction>) -> impl Fn(&mut Library) -> Scene {
    move |library| {
        let star = library.add(Function::of(body.clone()));
        let script = Function::of([Compute(PAUSE / 8), Task(star.with(&[], &[]), Placement::Anywhere), Get(vec![0])]);
        Scene { script: library.add(script), star }
    }
}

/// Cuts the driver's node off, and runs until the driver has made its submission there.
fn submit_while_cut_off(sim: &mut Simulation) -> Outcome {
    sim.run_for(PAUSE / 8 - Duration::from_millis(10))?;
    sim.strike(Fault::split(vec![HOME], (0..MACHINES).filter(|host| *host != HOME).collect(), None, PAUSE));
    assert!(sim.run_until(PATIENCE, |sim| sim.activity().requests >= 2)?);
    Ok(())
}

#[test]
fn a_submission_made_during_a_partition_is_delayed_and_not_dropped() {
    stage(late_submission(vec![Unseeded]), |sim, _| {
        submit_while_cut_off(sim)?;
        finish_work(sim)?;
        assert_eq!(sim.oracle().failures_shown(), []);
        Ok(())
    });
}

#[test]
fn a_submission_with_an_unknown_outcome_is_settled_by_its_id() {
    stage(late_submission(vec![Unseeded]), |sim, _| {
        submit_while_cut_off(sim)?;
        sim.strike(Fault::KillDriver { driver: 0, noticed: true });
        // The audit reads every ID that a gone driver had, and fails if one hangs.
        Ok(())
    });
}

#[test]
fn saved_work_outlives_its_driver_and_another_driver_reads_it() {
    stage(late_submission(vec![Compute(PAUSE), Unseeded]), |sim, task| {
        run_until_started(sim, task, 1)?;
        sim.run_for(PAUSE / 8)?;
        sim.strike(Fault::KillDriver { driver: 0, noticed: false });
        sim.strike(destroy(HOME));
        finish_work(sim)?;
        assert_eq!(sim.oracle().starts_of(task).len(), 2);
        Ok(())
    });
}

#[test]
fn a_driver_carries_on_after_power_is_lost_everywhere() {
    for damage in [None, Some(Damage::Emptied), Some(Damage::Old)] {
        stage(rollout(false, true, Checkpoints::OnRequest), |sim, step| {
            sim.run_for(PAUSE / 8)?;
            sim.strike(Fault::BackUpDisks);
            run_until_started(sim, step, 3 * STEPS / 4)?;
            let (how, downtime) = (Death::PowerLost, PAUSE / 4);
            sim.strike(Fault::Stop { hosts: (0..MACHINES).collect(), how, damage: None, downtime });
            sim.strike(Fault::Stop { hosts: vec![AWAY], how, damage, downtime });
            finish_work(sim)?;
            assert_eq!(sim.oracle().acknowledged_calls(), STEPS + 1);
            Ok(())
        });
    }
}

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
fn a_drained_node_hands_over_its_actor_and_its_running_task_and_nothing_runs_twice() {
    for declared in [false, true] {
        stage(rollout(declared, true, Checkpoints::OnRequest), |sim, step| {
            run_until_started(sim, step, STEPS / 2)?;
            sim.strike(Fault::Drain(vec![AWAY], PAUSE));
            finish_work(sim)?;
            let starts = sim.oracle().starts_of(step);
            assert_eq!(starts.len(), STEPS + 1);
            assert_ne!(starts.last(), Some(&AWAY), "the actor never moved");
            assert!(sim.wait_for(PATIENCE, |sim| sim.trace().story().contains("it has handed everything over"))?);
            Ok(())
        });
    }
}

#[test]
fn a_drained_node_copies_the_results_that_had_only_lineage() {
    const LINKS: usize = 6;
    let link = Function { declared: true, large: true, ..Function::default() };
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
        let script =
            library.add(Function::of([Put { large: true, export: None }, Compute(2 * PATIENCE), Get(vec![0])]));
        Scene { script, star: script }
    };
    stage(write, |sim, _| {
        sim.run_for(PAUSE / 4)?;
        sim.strike(Fault::StallBlobs(PATIENCE));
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
        sim.require(Promise::Completion, 6 * PATIENCE, |sim| sim.living_drivers().is_empty())?;
        assert_eq!(sim.oracle().failures_shown(), expected);
        sim.require(Promise::Recovery, PATIENCE, Simulation::is_whole)
    });
}

#[test]
fn a_damaged_value_waits_for_its_last_good_copies_to_return_but_not_for_ever() {
    lose_the_last_good_copies(|hosts| Fault::Stop { hosts, how: Death::Killed, damage: None, downtime: PATIENCE }, &[]);
    lose_the_last_good_copies(|hosts| Fault::Destroy { hosts, how: Death::Killed }, &[Failure::Lost]);
}

#[test]
fn a_value_that_is_damaged_on_every_copy_holds_up_no_drain() {
    let write = |library: &mut Library| {
        let script = library.add(Function::of([Put { large: true, export: None }, Compute(2 * PATIENCE)]));
        Scene { script, star: script }
    };
    stage_unaudited(write, |sim, _| {
        sim.run_for(PAUSE / 4)?;
        (0..MACHINES).for_each(|host| sim.strike(Fault::RotBlobs(host)));
        sim.strike(Fault::Drain(backups_of_home(sim), PATIENCE));
        let drained = |sim: &Simulation| sim.trace().story().matches("it has handed everything over").count();
        sim.require(Promise::Recovery, PATIENCE / 2, |sim| drained(sim) == 2)
    });
}

#[test]
fn a_chain_that_is_pinned_to_a_dead_node_waits_for_it_once_and_not_at_every_link() {
    const LINKS: usize = 30;
    let pinned = Placement::Node { node: NodeId(AWAY as u32), soft: false };
    stage(
        |library| scenes::chain(library, LINKS, Function::of([Compute(PAUSE)]), pinned, Duration::ZERO),
        |sim, link| {
            run_until_started(sim, link, 1)?;
            sim.strike(destroy(AWAY));
            sim.require(Promise::Completion, PATIENCE, |sim| sim.living_drivers().is_empty())?;
            assert!(matches!(sim.oracle().failures_shown(), [Failure::Unschedulable { .. }]));
            Ok(())
        },
    );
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

#[test]
fn an_actor_whose_replay_needs_a_lost_value_dies_rather_than_go_on_from_another_state() {
    const HOST: HostId = 0;
    let write = |library: &mut Library| {
        let maker = library.add(Function { large: true, ..Function::default() });
        let class = library.add(Function { checkpoints: Checkpoints::Never, ..Function::default() });
        let star = library.add(Function { checkpoints: Checkpoints::Never, ..Function::default() });
        let body = [
            Task(maker.with(&[], &[]), GO_AWAY),
            Actor(class.with(&[], &[]), Placement::Node { node: NodeId(HOST as u32), soft: true }, None),
            Call(1, star.with(&[0], &[])),
            Get(vec![2]),
            Compute(8 * PAUSE),
            Call(1, star.with(&[], &[])),
            Get(vec![3]),
        ];
        Scene { script: library.add(Function::of(body)), star }
    };
    stage_unaudited(write, |sim, method| {
        run_until_started(sim, method, 1)?;
        sim.run_for(PAUSE / 4)?;
        let (how, downtime) = (Death::Killed, PAUSE / 8);
        sim.strike(Fault::Stop { hosts: vec![AWAY, AWAY + 1, AWAY + 2], how, damage: Some(Damage::Emptied), downtime });
        sim.accept_loss(&[ShardId(AWAY as u32)]);
        sim.require(Promise::Recovery, PATIENCE, |sim| {
            sim.view().is_some_and(|view| view.is_lost(ShardId(AWAY as u32)))
        })?;
        sim.run_for(PAUSE / 4)?;
        sim.strike(Fault::Stop { hosts: vec![HOST], how, damage: None, downtime });
        finish_work(sim)?;
        assert_eq!(sim.oracle().failures_shown(), [Failure::Lost]);
        Ok(())
    });
}

#[test]
fn a_node_whose_disk_is_full_or_fails_to_sync_stops_and_costs_no_step() {
    for host in [HOME, AWAY] {
        stage(rollout(false, true, Checkpoints::OnRequest), |sim, step| {
            run_until_started(sim, step, STEPS / 2)?;
            sim.strike(Fault::FailDisk(host));
            assert!(sim.run_until(PATIENCE, |sim| sim.statuses().count() < MACHINES)?, "the node never stopped");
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
fn a_half_read_stream_goes_on_where_it_was_or_says_that_it_cannot() {
    for (flow, is_seeded) in [(Flow::Free, true), (Flow::Paced, true), (Flow::Paced, false)] {
        let write = |library: &mut Library| extras::long_stream(library, flow, is_seeded, GO_AWAY);
        stage(write, |sim, generator| {
            assert!(sim.run_until(PATIENCE, |sim| sim.oracle().values_shown() >= 6)?);
            sim.strike(destroy(AWAY));
            finish_work(sim)?;
            assert_eq!(sim.oracle().starts_of(generator).len(), 2);
            let failures = sim.oracle().failures_shown();
            assert_eq!(matches!(failures.first(), Some(Failure::StreamDiverged { .. })), !is_seeded, "{failures:?}");
            Ok(())
        });
    }
}

#[test]
fn a_rerun_meets_the_error_that_the_first_run_met_first() {
    stage(
        |library| extras::racing_errors(library, GO_AWAY),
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
        let star = library.add(Function::of([Compute(PATIENCE * 100)]));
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
