//! A saved value outlives failed re-runs, disks of unequal sizes, and copies that come back empty or old.

use upwell_protocol::{Duration, NodeId, Placement, ShardId};
use upwell_sim::workload::{Function, FunctionId, Instruction::*, Library, scenes};
use upwell_sim::{Damage, Death, Detail, Fault, HostId, Promise, Rng, Setup, Simulation, Violation, finish_work};

const SEEDS: u64 = 24;
const TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_secs(8);
/// A small disk takes a few blobs, and a large one all that a script makes.
const VALUES: usize = 40;
const SMALL: u64 = 12;
const LARGE: u64 = 100;

type Outcome = Result<(), Violation>;

/// `write` gives the script, and the function whose start shows that its values are saved.
fn stage(
    machines: usize,
    write: impl Fn(&mut Library) -> scenes::Scene,
    play: impl Fn(&mut Simulation, FunctionId, FunctionId, &mut Rng) -> Outcome,
) {
    for seed in 0..SEEDS {
        let mut library = Library::default();
        let scenes::Scene { script, star } = write(&mut library);
        let mut sim = Simulation::new(Setup::plain(seed, machines), library, Detail::Faults);
        let outcome = sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole).and_then(|()| {
            sim.run_for(PAUSE / 4)?;
            play(&mut sim, script, star, &mut Rng::new(seed, "saved values"))?;
            finish_work(&mut sim)
        });
        outcome.unwrap_or_else(|violation| panic!("seed {seed}:\n{}{violation}", sim.trace().story()));
        assert_eq!(sim.oracle().failures_shown(), [], "seed {seed}");
    }
}

fn save(sim: &mut Simulation, script: FunctionId, star: FunctionId, host: HostId) -> Outcome {
    sim.start_driver(script, host);
    sim.require(Promise::Completion, TIMEOUT, |sim| !sim.oracle().starts_of(star).is_empty())?;
    sim.run_for(PAUSE / 4)
}

/// Puts so many values. After a pause it reads them or drops them, and then saves one more.
fn hoard(count: usize, drops: bool) -> impl Fn(&mut Library) -> scenes::Scene {
    move |library| {
        let (star, put) = (library.add(Function::default()), Put { large: true, export: None });
        let mut body = vec![put.clone(); count];
        body.extend([Task(star.with(&[], &[]), Placement::Anywhere), Get(vec![count]), Compute(PAUSE)]);
        body.extend((0..count).map(|slot| if drops { Release(slot) } else { Get(vec![slot]) }));
        body.extend([Compute(PAUSE / 8), put, Get(vec![count + 1])]);
        scenes::Scene { script: library.add(Function::of(body)), star }
    }
}

fn copies_of(sim: &Simulation, home: HostId) -> Vec<HostId> {
    sim.view().unwrap().shards[&ShardId(home as u32)].in_sync().map(|copy| copy.node.0 as HostId).collect()
}

#[test]
fn copies_find_the_disks_that_have_room_before_and_after_a_death() {
    stage(7, hoard(VALUES, false), |sim, script, star, rng| {
        let mut small = Vec::from_iter(0..7);
        let large = Vec::from_iter((0..4).map(|_| small.remove(rng.below(small.len()))));
        (0..7).for_each(|host| sim.strike(Fault::SizeDisk(host, if large.contains(&host) { LARGE } else { SMALL })));
        save(sim, script, star, large[0])?;
        let victim = copies_of(sim, large[0])[1];
        sim.strike(Fault::Destroy { hosts: vec![victim], how: Death::PowerLost });
        sim.require(Promise::Recovery, TIMEOUT, Simulation::is_whole)
    });
}

#[test]
fn a_lone_copy_that_fits_nowhere_goes_on_once_its_values_are_dropped() {
    stage(5, hoard(VALUES, true), |sim, script, star, rng| {
        let copies = copies_of(sim, rng.below(5));
        (0..5).for_each(|host| sim.strike(Fault::SizeDisk(host, if copies.contains(&host) { LARGE } else { SMALL })));
        save(sim, script, star, copies[0])?;
        sim.strike(Fault::Destroy { hosts: copies[1..].to_vec(), how: Death::Killed });
        Ok(())
    });
}

#[test]
fn any_one_of_three_copies_that_stop_together_is_enough_in_whatever_order_they_return() {
    stage(9, hoard(2, false), |sim, script, star, rng| {
        let voters = sim.view().unwrap().voters;
        let votes =
            |home: &HostId| copies_of(sim, *home).iter().filter(|it| voters.contains(&NodeId(**it as u32))).count();
        let copies = copies_of(sim, (0..9).min_by_key(votes).unwrap());
        sim.strike(Fault::BackUpDisks);
        save(sim, script, star, copies[0])?;
        let (good, first_missed) = (rng.pick(&copies), rng.pick(&copies));
        for host in copies {
            let how = if host == first_missed { Death::Killed } else { Death::PowerLost };
            let damage = Some(rng.pick(&[Damage::Emptied, Damage::Old])).filter(|_| host != good);
            sim.strike(Fault::Stop { hosts: vec![host], how, damage, downtime: rng.span_ms(3_000..=6_000) });
        }
        Ok(())
    });
}

#[test]
fn a_result_is_recomputed_though_the_disks_are_full_and_its_reruns_keep_crashing() {
    let write = |library: &mut Library| {
        let body = Function::of([Compute(Duration::from_millis(100))]);
        let star = library.add(Function { deterministic: true, large: true, ..body });
        let away = Placement::Node { node: NodeId(2), soft: true };
        let script = library.add(Function::of([Task(star.with(&[], &[]), away), Compute(PAUSE), Get(vec![0])]));
        scenes::Scene { script, star }
    };
    stage(5, write, |sim, script, star, _| {
        save(sim, script, star, 1)?;
        (0..5).for_each(|host| sim.strike(Fault::SizeDisk(host, 0)));
        sim.strike(Fault::Destroy { hosts: vec![2], how: Death::PowerLost });
        for run in 1..=6 {
            assert!(sim.run_until(TIMEOUT, |sim| sim.oracle().starts_of(star).len() > run)?);
            sim.run_for(Duration::from_millis(50))?;
            sim.strike(Fault::CrashWorkers { host: sim.oracle().starts_of(star)[run], percent: 100 });
        }
        Ok(())
    });
}

#[test]
fn random_faults_on_small_and_unequal_disks_lose_nothing_and_leave_each_copy_where_it_fits() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    assert_eq!(upwell_sim::run_seeds(0..100, threads, upwell_sim::run_tight_disks), []);
}
