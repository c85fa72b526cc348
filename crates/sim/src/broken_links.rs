//! Links that break in the middle of a random workload, one way or both, and are not mended until all of it is done.

use upwell_protocol::{Duration, NodeId};

use crate::HostId;
use crate::audit::{audit, finish_work};
use crate::cluster::Cut;
use crate::fault::{Death, Fault};
use crate::nemesis::RECOVERY_LIMIT;
use crate::oracle::{Promise, Violation};
use crate::rng::Rng;
use crate::run::{Report, catching_panics};
use crate::setup::Setup;
use crate::simulation::Simulation;
use crate::trace::Detail;
use crate::workload::{FunctionId, Workload};

/// By then the leader has given up on all that it is going to.
const VERDICTS: Duration = Duration::from_secs(10);

pub fn run_broken_links(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::new(seed, "broken links");
    let machines = rng.within(3..=8);
    let Workload { library, scripts } = Workload::draw(seed, machines, false);
    let mut simulation = Simulation::new(Setup::plain(seed, machines), library, detail);
    let verdict = catching_panics(|| play(&mut simulation, &scripts, &mut rng));
    Report { seed, verdict, simulation }
}

/// Any links of any nodes drop packets or refuse connections. Each node keeps what it takes to be a member.
pub fn run_sparse_links(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::new(seed, "sparse links");
    let machines = rng.within(5..=12);
    let Workload { library, scripts } = Workload::draw(seed, machines, false);
    let mut simulation = Simulation::new(Setup::plain(seed, machines), library, detail);
    let verdict = catching_panics(|| play_sparse(&mut simulation, &scripts, &mut rng));
    Report { seed, verdict, simulation }
}

fn play_sparse(sim: &mut Simulation, scripts: &[FunctionId], rng: &mut Rng) -> Result<(), Violation> {
    let machines = sim.setup.machines.len();
    begin_work(sim, scripts, rng)?;
    let leader = sim.statuses().find_map(|status| status.leader).expect("the cluster is whole").0 as HostId;
    let share_percent = rng.pick(&[10, 30, 60]);
    let pairs = (0..machines).flat_map(|one| (0..one).map(move |other| [one, other]));
    let mut links: Vec<_> = pairs.filter(|link| !link.contains(&leader) && rng.percent(share_percent)).collect();
    // One node does not reach the leader, so it may lose only one more voter.
    let outsider = (leader + rng.within(1..=machines - 1)) % machines;
    let voters = sim.view().expect("the cluster is whole").voters.clone();
    let is_voter = |host: &HostId| voters.contains(&NodeId(*host as u32));
    let mut losses = 0..1;
    links.retain(|link| {
        let is_to_voter = link.contains(&outsider) && link.iter().any(|end| *end != outsider && is_voter(end));
        !is_to_voter || losses.next().is_some()
    });
    links.push([leader, outsider]);
    let (rejecting, dropping): (Vec<_>, Vec<_>) = links.into_iter().partition(|_| rng.percent(50));
    sim.strike(Fault::RejectLinks(rejecting));
    let both_ways = |[one, other]: [HostId; 2]| [Cut::link(one, other), Cut::link(other, one)];
    sim.strike(Fault::BreakLinks(dropping.into_iter().flat_map(both_ways).collect()));
    sim.start_driver(rng.pick(scripts), outsider);
    finish_work(sim)?;
    sim.strike(Fault::MendLinks);
    audit(sim)
}

fn begin_work(sim: &mut Simulation, scripts: &[FunctionId], rng: &mut Rng) -> Result<(), Violation> {
    let machines = sim.setup.machines.len();
    sim.require(Promise::Recovery, RECOVERY_LIMIT, Simulation::is_whole)?;
    scripts.iter().for_each(|script| _ = sim.start_driver(*script, rng.below(machines)));
    let requests = sim.activity().requests + rng.within(1..=80) as u64;
    sim.run_until(Duration::from_secs(3), |sim| sim.activity().requests >= requests)?;
    Ok(())
}

fn play(sim: &mut Simulation, scripts: &[FunctionId], rng: &mut Rng) -> Result<(), Violation> {
    let machines = sim.setup.machines.len();
    begin_work(sim, scripts, rng)?;

    // One node loses its links to as many as half of the others.
    let host = if rng.percent(70) { sim.activity().busiest } else { rng.below(machines) };
    let (links, mut cuts) = (rng.within(1..=(machines - 1) / 2), Vec::new());
    for _ in 0..links {
        let other = (host + rng.within(1..=machines - 1)) % machines;
        let both = [Cut::link(host, other), Cut::link(other, host)];
        cuts.extend_from_slice(rng.pick(&[&both[..], &both[..1], &both[1..]]));
    }
    sim.strike(Fault::BreakLinks(cuts));
    sim.start_driver(rng.pick(scripts), host);
    // The node that dies may be a relay. With fewer voters or more links, those that can agree would be no majority.
    if machines >= 5 && links == 1 && rng.percent(70) {
        sim.run_for(rng.span_ms(500..=3_000))?;
        let (hosts, how) = (vec![rng.below(machines)], rng.pick(&[Death::Killed, Death::PowerLost]));
        sim.strike(Fault::Stop { hosts, how, damage: None, downtime: rng.span_ms(10..=5_000) });
    }
    // Nodes that reach neither the leader nor half of the other voters count as dead. If they have every copy of a
    // shard, it does wait for them.
    sim.run_for(VERDICTS)?;
    if sim.view().is_some_and(|view| view.shards.values().all(|shard| shard.primary.is_some())) {
        finish_work(sim)?;
    }
    sim.strike(Fault::MendLinks);
    audit(sim)
}
