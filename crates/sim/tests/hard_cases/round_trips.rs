//! What common operations cost between machines, in simulated time. The unit is a save, which is one round trip.

use upwell_protocol::{Duration, NodeId, Placement};
use upwell_sim::workload::{Function, Instruction, Instruction::*, Library, scenes};
use upwell_sim::{Detail, Fault, Promise, Setup, Simulation};

use crate::{HOME, TIMEOUT};

/// Enough that the two ends of a call keep no copies for each other.
const MACHINES: usize = 9;
const FAR: Placement = Placement::Node { node: NodeId(MACHINES as u32 - 1), soft: false };
const REPEATS: usize = 50;
const LINKS: usize = 20;

/// Of a script that repeats what `write` gives. That is told how many times it has been repeated.
fn time(repeats: usize, write: impl Fn(&mut Library, usize) -> Vec<Instruction>) -> Duration {
    let mut library = Library::default();
    let body: Vec<_> = (0..repeats).flat_map(|nth| write(&mut library, nth)).collect();
    let script = library.add(Function::of(body));
    let (mut setup, brief) = (Setup::plain(0, MACHINES), Duration::from_micros(10));
    setup.workers_run_ahead = false;
    setup.costs.latency = Duration::from_millis(2);
    (setup.costs.session_latency, setup.costs.sync, setup.costs.turn) = (brief, brief, brief);
    (setup.costs.worker_start, setup.costs.bandwidth_bytes_per_us) = (brief, 100_000);
    let mut sim = Simulation::new(setup, library, Detail::Nothing);
    sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole).unwrap();
    let view = sim.view().unwrap();
    assert!(view.shards[&NodeId(HOME as u32).shard()].holders().all(|copy| copy.node.0 as usize != MACHINES - 1));
    let begin = sim.now();
    sim.start_driver(script, HOME);
    assert!(sim.run_until(TIMEOUT, |sim| sim.living_drivers().is_empty()).unwrap());
    sim.now() - begin
}

/// Once connections are open and windows have grown.
fn round_trips(write: impl Fn(&mut Library, usize) -> Vec<Instruction>) -> f64 {
    round_trips_over(REPEATS, write)
}

fn round_trips_over(repeats: usize, write: impl Fn(&mut Library, usize) -> Vec<Instruction>) -> f64 {
    let save = |_: &mut Library, _| vec![Put { large: false, export: None }];
    let later_half = time(2 * repeats, &write) - time(repeats, &write);
    later_half.div_duration_f64(time(2 * repeats, save) - time(repeats, save))
}

fn task_far_away(library: &mut Library, function: Function) -> Instruction {
    Task(library.add(function).with(&[], &[]), FAR)
}

#[test]
fn a_task_on_another_node_and_its_get_take_two_round_trips() {
    let trips = round_trips(|library, nth| vec![task_far_away(library, Function::default()), Get(vec![nth])]);
    assert!(trips < 2.4, "{trips}");
}

#[test]
fn a_link_of_a_chain_that_hops_between_nodes_takes_a_round_trip_and_a_half() {
    let trips = round_trips(|library, nth| {
        let link = library.add(Function::default());
        let on = |nth: usize| Placement::Node { node: NodeId((MACHINES - 1 - nth % 2) as u32), soft: false };
        let links = (0..LINKS).map(|nth| Task(link.with(&Vec::from_iter(nth.checked_sub(1)), &[]), on(nth)));
        let chain = [BeginBatch].into_iter().chain(links).chain([EndBatch, Get(vec![LINKS - 1])]);
        vec![Task(library.add(Function::of(chain)).with(&[], &[]), Placement::Anywhere), Get(vec![nth])]
    });
    assert!(trips < 1.75 * LINKS as f64, "{trips}");
}

#[test]
fn values_that_finish_after_their_refs_have_left_are_asked_for_together() {
    const PARENTS: usize = 8;
    let read_by = |per_get: usize| {
        round_trips(|library, nth| {
            let child = task_far_away(library, Function::of([Compute(Duration::from_millis(8))]));
            let parent = task_far_away(library, Function { export: Some(0), ..Function::of([child]) });
            let parents = Vec::from_iter(2 * PARENTS * nth..2 * PARENTS * nth + PARENTS);
            let read = |some: &[usize]| {
                let children = Get(some.iter().map(|parent| parent + PARENTS).collect());
                some.iter().copied().map(Open).chain([children]).collect::<Vec<_>>()
            };
            let submit = [vec![BeginBatch], vec![parent; PARENTS], vec![EndBatch]].concat();
            submit.into_iter().chain(parents.chunks(per_get).flat_map(read)).collect()
        })
    };
    let (singly, at_once) = (read_by(1), read_by(PARENTS));
    assert!(singly < at_once + 1.0, "{singly} and {at_once}");
}

#[test]
fn a_small_value_whose_ref_comes_in_a_result_is_read_without_asking_for_it() {
    let open = |library: &mut Library, nth| {
        let parent = Function { export: Some(0), ..Function::of([Put { large: false, export: None }]) };
        vec![task_far_away(library, parent), Open(2 * nth)]
    };
    let read = |library: &mut Library, nth| [open(library, nth), vec![Get(vec![2 * nth + 1])]].concat();
    let trips = round_trips(read) - round_trips(open);
    assert!(trips < 0.25, "{trips}");
}

#[test]
fn a_large_value_is_copied_and_saved_in_one_round_trip() {
    let trips = round_trips(|_, nth| vec![Put { large: true, export: None }, Release(nth)]);
    assert!(trips < 1.2, "{trips}");
}

#[test]
fn the_large_arguments_of_brief_tasks_in_a_batch_are_freed_before_they_would_be_copied() {
    let mut library = Library::default();
    let pause = Duration::from_millis(1_500);
    let scene = scenes::large_arguments(&mut library, Function::default(), Placement::Anywhere, pause);
    let mut sim = Simulation::new(Setup::plain(0, 3), library, Detail::Faults);
    sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole).unwrap();
    sim.start_driver(scene.script, HOME);
    // Until the first batch has run, nobody knows that the tasks are brief.
    sim.run_for(pause).unwrap();
    sim.strike(Fault::StallBlobs(TIMEOUT * 2));
    assert!(sim.run_until(TIMEOUT, |sim| sim.living_drivers().is_empty()).unwrap(), "{}", sim.describe());
}

#[test]
fn a_large_result_reaches_a_regular_reader_while_its_shard_message_does() {
    // Delays are random, and one late value in seventeen costs only 0.12 round trips. So this takes many repeats.
    let [small, large] = [false, true].map(|large| {
        round_trips_over(4 * REPEATS, |library, nth| {
            vec![task_far_away(library, Function { large, ..Function::default() }), Get(vec![nth]), Release(nth)]
        })
    });
    assert!(small < 2.2 && large < small + 0.13, "{small} and {large}");
}

#[test]
fn the_large_arguments_of_queued_calls_are_fetched_side_by_side() {
    const CALLS: usize = 16;
    let queue = |has_arguments: bool| {
        round_trips(move |library, nth| {
            let (function, actor) = (library.add(Function::default()), nth * (1 + 2 * CALLS));
            let (values, replies) = (actor + 1..=actor + CALLS, actor + CALLS + 1..=actor + 2 * CALLS);
            let call = |value| Call(actor, function.with(&[value][..usize::from(has_arguments)], &[]));
            let mut body = vec![Actor(function.with(&[], &[]), FAR, None)];
            body.extend(values.clone().map(|_| Put { large: true, export: None }).chain([BeginBatch]));
            body.extend(values.map(call).chain([EndBatch, Get(replies.collect())]));
            body.into_iter().chain((actor..=actor + 2 * CALLS).map(Release)).collect()
        })
    };
    let trips = queue(true) - queue(false);
    assert!(trips < 3.0, "{trips}");
}
