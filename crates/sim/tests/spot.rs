//! Every spot machine goes at once and for good, in the middle of a random workload. Nothing may be lost.

use upwell_protocol::Duration;
use upwell_sim::workload::{FunctionId, Workload};
use upwell_sim::{Death, Detail, Fault, Promise, Rng, Setup, Simulation, Violation, finish_work};

const SEEDS: u64 = 60;
const STEADY: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(60);

fn play(sim: &mut Simulation, scripts: &[FunctionId], rng: &mut Rng) -> Result<(), Violation> {
    let machines = sim.setup.machines.len();
    sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole)?;
    sim.require(Promise::Recovery, TIMEOUT, |sim| sim.view().is_some_and(|view| view.voters.len() == STEADY))?;
    sim.run_for(Duration::from_secs(2))?;
    scripts.iter().for_each(|script| _ = sim.start_driver(*script, rng.below(machines)));
    let requests = sim.activity().requests + rng.within(1..=150) as u64;
    sim.run_until(Duration::from_secs(3), |sim| sim.activity().requests >= requests)?;

    sim.strike(Fault::Destroy {
        hosts: (STEADY..machines).collect(),
        how: rng.pick(&[Death::Killed, Death::PowerLost]),
    });
    sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole)?;
    finish_work(sim)
}

#[test]
fn nothing_is_lost_when_every_spot_machine_goes_at_once() {
    for seed in 0..SEEDS {
        let spot_nodes = [3, 6, 9][seed as usize % 3];
        let setup = Setup { spot_nodes, ..Setup::plain(seed, STEADY + spot_nodes) };
        let Workload { library, scripts } = Workload::draw(seed, STEADY + spot_nodes, false);
        let mut sim = Simulation::new(setup, library, Detail::Faults);
        let outcome = play(&mut sim, &scripts, &mut Rng::new(seed, "spot"));
        outcome.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", sim.trace().story()));
    }
}
