//! Each hard case is staged on purpose, with several timings. The oracle judges every read on the way, so a test need
//! only assert that the case really arose, and what is special about its end.

mod actors;
mod ahead;
mod congestion;
mod disks;
mod divergence;
mod drains;
mod drivers;
mod links;
mod overtaking;
mod panics;
mod round_trips;
mod sickness;
mod spreading;
mod values;
mod work_items;

use upwell_protocol::{Duration, NodeId, Placement};
use upwell_sim::workload::scenes::{self, Rollout, Scene};
use upwell_sim::workload::{Checkpoints, Function, FunctionId, Instruction, Instruction::*, Library};
use upwell_sim::{Death, Detail, Fault, HostId, Promise, Setup, Simulation, Violation, audit, finish_work};

const TIMINGS: u64 = 8;
const MACHINES: usize = 5;
const TIMEOUT: Duration = Duration::from_secs(60);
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
        let outcome = sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole).and_then(|()| {
            sim.start_driver(script, HOME);
            play(&mut sim, star)
        });
        outcome.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", sim.trace().story()));
    }
}

fn run_until_started(sim: &mut Simulation, function: FunctionId, times: usize) -> Outcome {
    assert!(sim.run_until(TIMEOUT, |sim| sim.oracle().starts_of(function).len() >= times)?, "{}", sim.describe());
    Ok(())
}

fn destroy(host: HostId) -> Fault {
    Fault::Destroy { hosts: vec![host], how: Death::PowerLost }
}

fn rollout(deterministic: bool, seeded: bool, checkpoints: Checkpoints) -> impl Fn(&mut Library) -> Scene {
    let step_time = Duration::from_millis(50);
    move |library| {
        scenes::rollout(
            library,
            Rollout { steps: STEPS, step_time, deterministic, seeded, checkpoints, placement: GO_AWAY },
        )
    }
}

/// Destroys the simulator's machine half way through, and counts the calls that it has applied in the end.
fn kill_half_way(sim: &mut Simulation, step: FunctionId) -> Result<usize, Violation> {
    run_until_started(sim, step, STEPS / 2)?;
    sim.strike(destroy(sim.oracle().starts_of(step)[0]));
    finish_work(sim)?;
    Ok(sim.oracle().acknowledged_calls())
}
/// A script that submits one task after a pause, and gets its result.
fn late_submission(body: Vec<Instruction>) -> impl Fn(&mut Library) -> Scene {
    move |library| {
        let star = library.add(Function::of(body.clone()));
        let script = Function::of([Compute(PAUSE / 8), Task(star.with(&[], &[]), Placement::Anywhere), Get(vec![0])]);
        Scene { script: library.add(script), star }
    }
}
