//! Work that must find the idle cores.

use upwell_protocol::{Counts, Duration, NodeId, Placement};
use upwell_sim::workload::scenes::Scene;
use upwell_sim::workload::{Function, FunctionId, Instruction::*, Library};
use upwell_sim::{Detail, Fault, Promise, Setup, Simulation, audit, finish_work};

use crate::{AWAY, GO_AWAY, HOME, MACHINES, Outcome, TIMEOUT, TIMINGS, destroy, stage};

const TASKS: usize = 100;
const ROUNDS: usize = 100;

fn play(setup: impl Fn(u64) -> Setup, library: &Library, play: impl Fn(&mut Simulation) -> Outcome) {
    for seed in 0..TIMINGS {
        let mut sim = Simulation::new(setup(seed), library.clone(), Detail::Faults);
        let outcome = sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole).and_then(|()| play(&mut sim));
        let outcome = outcome.and_then(|()| audit(&mut sim));
        outcome.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", sim.trace().story()));
    }
}

#[test]
fn the_shards_of_machines_that_have_left_are_not_polled() {
    const LEAVERS: usize = 9;
    let mut library = Library::default();
    let task = library.add(Function::default());
    let on = |host: usize| Task(task.with(&[], &[]), Placement::Node { node: NodeId(host as u32), soft: true });
    let visits = library.add(Function::of((0..3 + LEAVERS).map(on).chain([Get((0..3 + LEAVERS).collect())])));
    let calls = library.add(Function::of((0..10 * TASKS).flat_map(|slot| [on(HOME), Get(vec![slot])])));
    play(
        |seed| Setup::plain(seed, 3 + LEAVERS),
        &library,
        |sim| {
            sim.start_driver(visits, HOME);
            finish_work(sim)?;
            for host in 3..3 + LEAVERS {
                sim.strike(destroy(host));
                sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole)?;
            }
            sim.start_driver(calls, HOME);
            assert!(sim.run_until(TIMEOUT, |sim| sim.most_awake() <= (1, 3))?, "{:?}", sim.most_awake());
            finish_work(sim)
        },
    );
}

/// A script that steps a crowd of actors in rounds, and their step.
fn crowd(actors: usize) -> (Library, FunctionId, FunctionId) {
    let mut library = Library::default();
    let simulator = library.add(Function::default());
    let step = library.add(Function::of([Compute(Duration::from_millis(400))]));
    let round = |number: usize| {
        let calls = (0..actors).map(|actor| Call(actor, step.with(&[], &[])));
        [BeginBatch].into_iter().chain(calls).chain([EndBatch, Get((actors * number..actors * (number + 1)).collect())])
    };
    let making = std::iter::repeat_n(Actor(simulator.with(&[], &[]), Placement::Anywhere, None), actors);
    let script = library.add(Function::of(making.chain((1..=ROUNDS).flat_map(round))));
    (library, script, step)
}

#[test]
fn a_crowded_machine_gives_up_the_share_of_its_actors_that_it_loses_of_its_time() {
    const ACTORS: usize = 48;
    let (library, script, step) = crowd(ACTORS);
    for percent in [20, 50] {
        play(
            |seed| Setup::plain(seed, 4),
            &library,
            |sim| {
                sim.start_driver(script, HOME);
                sim.run_for(Duration::from_secs(2))?;
                sim.strike(Fault::MeasureSteal(AWAY, percent));
                finish_work(sim)?;
                let starts = sim.oracle().starts_of(step);
                let [had, left] = [&starts[..ACTORS], &starts[starts.len() - ACTORS..]]
                    .map(|round| round.iter().filter(|host| **host == AWAY).count());
                let kept = if percent < 25 { had..=had } else { 6..=8 };
                assert!(had > 10 && kept.contains(&left), "{left} of {had} are left with {percent}% stolen");
                assert_eq!(sim.oracle().acknowledged_calls(), ACTORS * ROUNDS);
                Ok(())
            },
        );
    }
}

#[test]
fn displaced_actors_spread_out_again_whatever_dies_as_they_move() {
    const ACTORS: usize = 24;
    let (library, script, step) = crowd(ACTORS);
    for has_death in [false, true] {
        play(
            |seed| Setup { latecomers: 3, ..Setup::plain(seed, 8) },
            &library,
            |sim| {
                sim.start_driver(script, HOME);
                for host in [3, 4] {
                    sim.run_for(Duration::from_secs(2))?;
                    sim.strike(destroy(host));
                    sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole)?;
                }
                (5..8).for_each(|host| sim.strike(Fault::Join(host)));
                let has_moved = |sim: &Simulation| sim.oracle().starts_of(step).last() >= Some(&5);
                assert!(sim.run_until(TIMEOUT, has_moved)?, "no actor has moved");
                if has_death {
                    sim.strike(destroy([2, 5, 6][sim.setup.seed as usize % 3]));
                }
                finish_work(sim)?;
                assert_eq!(sim.oracle().acknowledged_calls(), ACTORS * ROUNDS);
                Ok(())
            },
        );
    }
}

#[test]
fn nodes_that_are_all_full_of_their_own_tasks_do_not_trade_them() {
    const BURSTS: usize = 150;
    let mut library = Library::default();
    let task = library.add(Function::of([Compute(Duration::from_millis(2))]));
    let producers = [12, 16, 20, 24].map(|size| {
        let burst = |number: usize| {
            let tasks = std::iter::repeat_n(Task(task.with(&[], &[]), Placement::Anywhere), size);
            [BeginBatch].into_iter().chain(tasks).chain([EndBatch, Get((size * number..size * (number + 1)).collect())])
        };
        library.add(Function::of((0..BURSTS * 12 / size).flat_map(burst)))
    });
    play(
        |seed| Setup { cpus_per_node: 1, ..Setup::plain(seed, producers.len()) },
        &library,
        |sim| {
            producers.iter().enumerate().for_each(|(host, script)| _ = sim.start_driver(*script, host));
            finish_work(sim)?;
            let count = |of: fn(&Counts) -> u64| sim.statuses().map(|status| of(&status.counts)).sum::<u64>();
            let (stayed, moved) = (count(|it| it.tasks_started_where_made), count(|it| it.tasks_started_for_others));
            assert!(10 * moved < stayed, "{moved} moved, and {stayed} stayed");
            Ok(())
        },
    );
}

#[test]
fn a_fan_out_on_a_pending_value_uses_every_node() {
    for (large, placement) in [(false, Placement::Anywhere), (true, Placement::Anywhere), (true, GO_AWAY)] {
        let write = |library: &mut Library| {
            let learn = library.add(Function { large, ..Function::of([Compute(Duration::from_secs(2))]) });
            let star = library.add(Function::of([Compute(Duration::from_millis(300))]));
            let rollouts = std::iter::repeat_n(Task(star.with(&[0], &[]), Placement::Anywhere), TASKS);
            let submissions = [BeginBatch, Task(learn.with(&[], &[]), placement)].into_iter().chain(rollouts);
            let script = Function::of(submissions.chain([EndBatch, Get((1..=TASKS).collect())]));
            Scene { script: library.add(script), star }
        };
        stage(write, |sim, rollout| {
            sim.forbid_idleness();
            finish_work(sim)?;
            let starts = sim.oracle().starts_of(rollout);
            let shares = Vec::from_iter((0..MACHINES).map(|host| starts.iter().filter(|it| **it == host).count()));
            assert!(shares.iter().all(|share| (1..2 * TASKS / MACHINES).contains(share)), "{shares:?}");
            assert!(sim.statuses().all(|status| status.counts.most_moves <= 3));
            Ok(())
        });
    }
}
