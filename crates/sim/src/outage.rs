//! Every node is killed or loses power in the middle of a random workload, and not all comes back as it was: a machine
//! never returns, or one disk or two are old, or the founder has the one from before anyone had joined.

use upwell_protocol::{Awaited, Duration};

use crate::audit::audit;
use crate::cluster::Damage;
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

const FOUNDER: HostId = 0;
/// Long enough for a founder to recover by itself, or for the voters to have caught up.
const A_WHILE: Duration = Duration::from_secs(2);

pub fn run_outage(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::new(seed, "outage");
    let machines = rng.within(3..=8);
    let Workload { library, scripts } = Workload::draw(seed, machines, false);
    let setup = Setup { latecomers: machines - 1, ..Setup::plain(seed, machines) };
    let mut simulation = Simulation::new(setup, library, detail);
    let verdict = catching_panics(|| play(&mut simulation, &scripts, &mut rng));
    Report { seed, verdict, simulation }
}

fn play(sim: &mut Simulation, scripts: &[FunctionId], rng: &mut Rng) -> Result<(), Violation> {
    let machines = sim.setup.machines.len();
    sim.run_for(A_WHILE)?;
    sim.strike(Fault::BackUpDisks);
    (1..machines).for_each(|host| sim.strike(Fault::Join(host)));
    sim.require(Promise::Recovery, RECOVERY_LIMIT, Simulation::is_whole)?;
    sim.run_for(A_WHILE)?;
    let (old, damage) = match rng.below(3) {
        0 => (Some(FOUNDER), Damage::First),
        1 => (Some(rng.below(machines)), Damage::Old),
        _ => (None, Damage::Old),
    };
    if damage == Damage::Old {
        sim.strike(Fault::BackUpDisks);
    }
    scripts.iter().for_each(|script| _ = sim.start_driver(*script, rng.below(machines)));
    let requests = sim.activity().requests + rng.within(1..=150) as u64;
    sim.run_until(Duration::from_secs(3), |sim| sim.activity().requests >= requests)?;

    let gone = Some(rng.below(machines)).filter(|gone| old.is_none_or(|old| old != *gone && machines > 3));
    let how = if rng.percent(if damage == Damage::First { 10 } else { 50 }) { Death::Killed } else { Death::PowerLost };
    // In place of a machine that is gone.
    let second_old = gone.filter(|_| old.is_some() && damage == Damage::Old && machines > 3 && rng.percent(50));
    let gone = gone.filter(|_| second_old.is_none());
    sim.strike(Fault::Destroy { hosts: gone.into_iter().collect(), how });
    for host in (0..machines).filter(|host| Some(*host) != gone) {
        let damage = [old, second_old].contains(&Some(host)).then_some(damage);
        let downtime = if damage.is_some() { rng.span_ms(10..=500) } else { rng.span_ms(1_000..=12_000) };
        sim.strike(Fault::Stop { hosts: vec![host], how, damage, downtime });
    }
    // The founder makes a fork only if an operator tells it to.
    if damage == Damage::First && rng.percent(80) {
        sim.wait_for(A_WHILE, |sim| sim.statuses().any(|status| status.awaited == Some(Awaited::Alone)))?;
        sim.strike(Fault::Resume);
    }
    sim.outlast_faults()?;

    // No voter has been running all along, so any disk may be old.
    let limit = sim.now() + RECOVERY_LIMIT;
    while !sim.wait_for(5 * A_WHILE, Simulation::is_whole)? && sim.now() < limit {
        gone.into_iter().for_each(|gone| sim.strike(Fault::Forget(gone)));
    }
    sim.require(Promise::Recovery, A_WHILE, Simulation::is_whole)?;
    audit(sim)
}
