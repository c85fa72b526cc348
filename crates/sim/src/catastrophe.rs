//! Beyond the edge of what the design survives: every copy of a shard goes, in the middle of a random workload.
//!
//! Work may then fail as lost. Still no value is wrong, no call is applied twice or out of order, and nothing hangs.

use upwell_protocol::{Duration, ShardId, Time};

use crate::audit;
use crate::cluster::{Damage, Noise};
use crate::context::HostId;
use crate::fault::{Death, Fault};
use crate::nemesis::RECOVERY_LIMIT;
use crate::oracle::{Promise, Violation};
use crate::rng::Rng;
use crate::run::{Report, catching_panics};
use crate::setup::Setup;
use crate::simulation::Simulation;
use crate::trace::Detail;
use crate::workload::{FunctionId, Workload};

/// With two copies, a shard can be lost while most of the voters live.
const MACHINES: usize = 5;
const COPIES: u8 = 2;

pub fn run_catastrophe(seed: u64, detail: Detail) -> Report {
    let mut setup = Setup::plain(seed, MACHINES);
    setup.cluster_config.copies = COPIES;
    setup.limits.name_fan_out = [1, 2, 4][seed as usize % 3];
    let Workload { library, scripts } = Workload::draw(seed, MACHINES, false);
    let mut simulation = Simulation::new(setup, library, detail);
    let verdict = catching_panics(|| play(&mut simulation, &scripts, &mut Rng::new(seed, "catastrophe")));
    Report { seed, verdict, simulation }
}

fn play(sim: &mut Simulation, scripts: &[FunctionId], rng: &mut Rng) -> Result<(), Violation> {
    sim.require(Promise::Recovery, RECOVERY_LIMIT, Simulation::is_whole)?;
    sim.run_for(Duration::from_secs(2))?;
    scripts.iter().for_each(|script| _ = sim.start_driver(*script, rng.below(MACHINES)));
    let requests = sim.activity().requests + rng.within(1..=150) as u64;
    sim.run_until(Duration::from_secs(3), |sim| sim.activity().requests >= requests)?;

    let home = if rng.percent(50) { sim.activity().busiest } else { rng.below(MACHINES) };
    let shard = ShardId(home as u32);
    let config = sim.view().expect("the cluster is whole").shards[&shard].clone();
    let hosts: Vec<_> = config.in_sync().map(|copy| copy.node.0 as HostId).collect();
    let how = rng.pick(&[Death::Killed, Death::PowerLost]);
    if rng.percent(50) {
        sim.strike(Fault::Stop { hosts, how, damage: Some(Damage::Emptied), downtime: rng.span_ms(10..=3_000) });
        sim.accept_loss(&[shard]);
    } else {
        sim.strike(Fault::Destroy { hosts, how });
        sim.accept_loss(&[shard]);
        let is_orphaned = |sim: &Simulation| sim.view().is_some_and(|view| view.primary(shard).is_none());
        sim.require(Promise::Recovery, RECOVERY_LIMIT, is_orphaned)?;
        sim.run_for(rng.span_ms(500..=3_000))?;
        sim.strike(Fault::DeclareLost(home));
    }
    // Shards then learn of the loss at different times, and some only on their next primary.
    if rng.percent(50) {
        let noise = Noise { loss_percent: 2, repeat_percent: 2, delay_percent: 30, delay: rng.span_ms(5..=300) };
        sim.run_for(sim.setup.costs.latency * 4)?;
        sim.strike(Fault::Noise(noise, Duration::from_secs(5)));
    }
    let limit = sim.now() + RECOVERY_LIMIT;
    while !sim.wait_for(Duration::from_secs(1), |sim| sim.view().is_some_and(|view| view.is_lost(shard)))? {
        if sim.now() > limit {
            return Promise::Recovery.broken(format!("{shard:?} was never lost{}", sim.describe()));
        }
        sim.strike(Fault::DeclareLost(home));
    }
    sim.accept_loss(&[shard]);

    let drivers_are_done = |sim: &Simulation| sim.living_drivers().is_empty();
    audit::await_completion(sim, drivers_are_done)?;
    let written_down = sim.oracle().notebook.since(Time(0));
    let afterwards = [audit::read(&written_down), audit::kill(Default::default(), sim.oracle().names())];
    let afterwards = afterwards.map(|script| sim.add_script(script));
    afterwards.into_iter().chain([rng.pick(scripts)]).for_each(|script| _ = sim.start_driver(script, home));
    audit::await_completion(sim, drivers_are_done)
}
