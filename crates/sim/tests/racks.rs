//! A rack's switch stops delivering to it in the middle of a random workload, and then the rack goes for good. Its
//! nodes can still be heard, and accuse every copy outside. Nothing may be lost.

use upwell_protocol::Duration;
use upwell_sim::workload::{FunctionId, Workload};
use upwell_sim::{Cut, Death, Detail, Fault, HostId, Promise, Rng, Setup, Simulation, Violation, finish_work};

const SEEDS: u64 = 60;
const RACKS: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(60);

fn play(sim: &mut Simulation, scripts: &[FunctionId], rng: &mut Rng) -> Result<(), Violation> {
    let (machines, rack) = (sim.setup.machines.len(), rng.below(RACKS));
    let (deaf, others): (Vec<HostId>, Vec<_>) = (0..machines).partition(|host| host % RACKS == rack);
    let is_confined = |sim: &Simulation| {
        let is_deaf = |node: u32| deaf.contains(&(node as HostId));
        sim.view().is_some_and(|view| view.shards.values().any(|it| it.in_sync().all(|copy| is_deaf(copy.node.0))))
    };
    sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole)?;
    sim.run_for(Duration::from_secs(10))?;
    assert!(!is_confined(sim));
    scripts.iter().for_each(|script| _ = sim.start_driver(*script, rng.pick(&others)));
    let requests = sim.activity().requests + rng.within(1..=150) as u64;
    sim.run_until(Duration::from_secs(3), |sim| sim.activity().requests >= requests)?;

    let span = rng.span_ms(100..=8_000);
    sim.strike(Fault::Partition(vec![Cut { from: others, to: deaf.clone(), flap: None }], span));
    assert!(!sim.run_until(span, is_confined)?, "{}", sim.trace().story());
    sim.strike(Fault::Destroy { hosts: deaf, how: Death::PowerLost });
    sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole)?;
    finish_work(sim)
}

#[test]
fn a_deaf_rack_is_never_left_with_every_copy_of_a_shard() {
    for seed in 0..SEEDS {
        let machines = [6, 9, 12][seed as usize % 3];
        let Workload { library, scripts } = Workload::draw(seed, machines, false);
        let mut sim = Simulation::new(Setup { racks: RACKS, ..Setup::plain(seed, machines) }, library, Detail::Faults);
        let outcome = play(&mut sim, &scripts, &mut Rng::new(seed, "racks"));
        outcome.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", sim.trace().story()));
    }
}
