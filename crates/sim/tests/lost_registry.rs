//! The registry of names is lost, and perhaps its successor too, while drivers claim, look up and free a few names.
//!
//! No driver or actor is near a lost shard, so the oracle still holds names to their promises.

use upwell_protocol::{Duration, Failure, NodeId, Placement, ShardId};
use upwell_sim::workload::{Function, FunctionId, Instruction::*, Library};
use upwell_sim::{Damage, Death, Detail, Fault, HostId, Noise, Promise, Rng, Setup, Simulation, Violation};

const SEEDS: u64 = 50;
const MACHINES: usize = 8;
const NAMES: [&str; 3] = ["a", "b", "c"];
const DRIVERS: usize = 4;
const MOVES: usize = 40;
const TIMEOUT: Duration = Duration::from_secs(60);

type Outcome = Result<(), Violation>;

fn script(rng: &mut Rng, class: FunctionId, hosts: &[HostId]) -> Function {
    let (mut body, mut slots) = (Vec::new(), 0);
    for _ in 0..MOVES {
        let name = rng.pick(&NAMES).to_owned();
        let placement = Placement::Node { node: NodeId(rng.pick(hosts) as u32), soft: true };
        let (claim, kill) =
            (Actor(class.with(&[], &[]), placement, Some(name.clone())), |actor| Kill { actor, restart: false });
        let (instructions, filled) = match rng.below(8) {
            0..3 => (vec![claim, Get(vec![slots + 1])], 2),
            3..6 => (vec![Lookup(name), Get(vec![slots])], 1),
            6 => (vec![Lookup(name), Open(slots), kill(slots + 1), Get(vec![slots + 2])], 3),
            _ => (vec![claim, kill(slots), Get(vec![slots + 1, slots + 2])], 3),
        };
        body.extend(instructions.into_iter().chain([Compute(rng.span_ms(1..=300))]));
        slots += filled;
    }
    Function::of(body)
}

fn copies(sim: &Simulation, shard: ShardId) -> Vec<HostId> {
    sim.view().expect("the cluster is up").shards[&shard].in_sync().map(|copy| copy.node.0 as HostId).collect()
}

fn play(sim: &mut Simulation, class: FunctionId, rng: &mut Rng) -> Outcome {
    sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole)?;
    sim.run_for(Duration::from_secs(2))?;
    let view = sim.view().expect("the cluster is whole");
    let victims = view.members.iter().filter(|(_, member)| member.seniority < 2).map(|(node, _)| node.shard());
    let victims: Vec<_> = victims.map(|shard| (shard, copies(sim, shard))).collect();
    let hosts: Vec<_> = (0..MACHINES).filter(|host| victims.iter().all(|(_, held)| !held.contains(host))).collect();
    let run_drivers = |sim: &mut Simulation, rng: &mut Rng| {
        for _ in 0..DRIVERS {
            let script = sim.add_script(script(rng, class, &hosts));
            sim.start_driver(script, rng.pick(&hosts));
        }
    };

    run_drivers(sim, rng);
    sim.accept_loss_sparing_actors();
    for (shard, held) in &victims[..rng.within(1..=2)] {
        sim.run_for(rng.span_ms(10..=1_500))?;
        sim.require(Promise::Recovery, TIMEOUT, |sim| {
            copies(sim, *shard) == *held && sim.statuses().filter(|it| it.view.is_some()).count() == MACHINES
        })?;
        let downtime = rng.span_ms(10..=500);
        sim.strike(Fault::Stop { hosts: held.clone(), how: Death::Killed, damage: Some(Damage::Emptied), downtime });
        // Shards then hear of the loss at different times.
        let noise = Noise { loss_percent: 2, repeat_percent: 2, delay_percent: 30, delay: rng.span_ms(5..=300) };
        sim.strike(Fault::Noise(noise, Duration::from_secs(2)));
        sim.require(Promise::Recovery, TIMEOUT, |sim| sim.view().is_some_and(|view| view.is_lost(*shard)))?;
    }
    sim.require(Promise::Completion, TIMEOUT, |sim| sim.living_drivers().is_empty())?;
    sim.run_for(Duration::from_secs(5))?;

    let before = sim.oracle().failures_shown().len();
    run_drivers(sim, rng);
    sim.require(Promise::Completion, TIMEOUT, |sim| sim.living_drivers().is_empty())?;
    assert!(!sim.oracle().failures_shown()[before..].contains(&Failure::Lost), "names cannot be used");
    Ok(())
}

#[test]
fn names_keep_their_promises_through_the_loss_of_the_registry_and_of_its_successor() {
    for seed in 0..SEEDS {
        let mut setup = Setup::plain(seed, MACHINES);
        setup.cluster_config.copies = 2;
        setup.limits.name_fan_out = [1, 2, 4][seed as usize % 3];
        let mut library = Library::default();
        let class = library.add(Function::default());
        let mut sim = Simulation::new(setup, library, Detail::Faults);
        let outcome = play(&mut sim, class, &mut Rng::new(seed, "names"));
        outcome.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", sim.trace().story()));
    }
}
