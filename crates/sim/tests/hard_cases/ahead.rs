//! What a program that runs ahead waits for, in simulated time.

use upwell_protocol::{Duration, NodeId, Placement};
use upwell_sim::workload::{BLOB_BYTES, Function, FunctionId, Instruction::*, Library};
use upwell_sim::{Detail, Promise, Setup, Simulation};

use crate::{HOME, MACHINES, TIMEOUT};

const AT_HOME: Placement = Placement::Node { node: NodeId(HOME as u32), soft: false };
const LATENCY: Duration = Duration::from_millis(2);
const BYTES_PER_US: u64 = 20;
const REPEATS: usize = 100;

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Strict,
    Ahead,
}

/// Runs each script as a program of its own, one after another. Returns how long the last took.
fn time(library: Library, scripts: &[(FunctionId, Mode)]) -> Duration {
    let (mut setup, brief) = (Setup::plain(0, MACHINES), Duration::from_micros(10));
    (setup.costs.latency, setup.costs.bandwidth_bytes_per_us) = (LATENCY, BYTES_PER_US);
    (setup.costs.session_latency, setup.costs.sync, setup.costs.turn) = (brief, brief, brief);
    setup.costs.worker_start = brief;
    let mut sim = Simulation::new(setup, library, Detail::Nothing);
    sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole).unwrap();
    sim.run_for(Duration::from_secs(1)).unwrap();
    let run = |(script, mode): &(FunctionId, Mode)| {
        sim.setup.ahead_percent = if *mode == Mode::Ahead { 100 } else { 0 };
        let begin = sim.now();
        sim.start_driver(*script, HOME);
        assert!(sim.run_until(TIMEOUT, |sim| sim.living_drivers().is_empty()).unwrap());
        sim.now() - begin
    };
    scripts.iter().map(run).collect::<Vec<_>>()[scripts.len() - 1]
}

#[test]
fn a_large_value_that_is_dropped_before_any_save_is_not_copied() {
    let mut library = Library::default();
    let link = library.add(Function { large: true, ..Function::default() });
    let pass_on = |nth| [Task(link.with(&[nth], &[]), AT_HOME), Release(nth)];
    let chain = [Task(link.with(&[], &[]), AT_HOME)].into_iter().chain((0..REPEATS).flat_map(pass_on));
    let script = library.add(Function::of(chain.chain([Get(vec![REPEATS])])));
    let (took, copying_all) =
        (time(library, &[(script, Mode::Ahead)]), Duration::from_micros(BLOB_BYTES / BYTES_PER_US) * REPEATS as u32);
    assert!(took < copying_all / 4, "{took:?} of {copying_all:?}");
}

/// The round trips of each step, where the actor was made by an earlier program, or else by the task's own.
fn stepping(maker: Option<Mode>, stepper: Mode) -> f64 {
    let mut library = Library::default();
    library.max_retries = 1;
    let (class, name) =
        (library.add(Function { deterministic: true, ..Function::default() }), || "simulator".to_owned());
    let turn = |reply| [Call(0, class.with(&[], &[])), Get(vec![reply])];
    let rollout = library.add(Function { deterministic: true, ..Function::of((1..=REPEATS).flat_map(turn)) });
    let claim = [Actor(class.with(&[], &[]), AT_HOME, Some(name())), Get(vec![1])];
    let step = [Lookup(name()), Open(2), Task(rollout.with(&[], &[3]), AT_HOME), Get(vec![4])];
    let [make, step] = [claim.to_vec(), [&claim[..], &step].concat()].map(|it| library.add(Function::of(it)));
    let programs: Vec<_> = maker.map(|mode| (make, mode)).into_iter().chain([(step, stepper)]).collect();
    time(library, &programs).div_duration_f64(2 * LATENCY) / REPEATS as f64
}

#[test]
fn a_task_steps_an_actor_unsaved_only_within_one_program() {
    assert!(stepping(None, Mode::Ahead) < 0.25);
    assert!(stepping(Some(Mode::Ahead), Mode::Ahead) > 1.5);
    assert!(stepping(Some(Mode::Strict), Mode::Ahead) > 1.5);
    assert!(stepping(Some(Mode::Ahead), Mode::Strict) > 0.75);
}
