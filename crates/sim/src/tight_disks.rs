//! Disks of finite and unequal sizes, which scripts fill while machines go and re-runs crash.
//!
//! The oracle sees that no value which has been read turns into an error, and that none is lost. This adds the rules of
//! room: copies go where they fit, second ones before third ones, and whatever is dropped makes room again.

use upwell_protocol::{Duration, Epoch, NodeId, Placement, ShardConfig, ShardId, View};

use crate::audit::{self, finish_work};
use crate::cluster::{Damage, Host};
use crate::context::HostId;
use crate::fault::{Death, Fault};
use crate::nemesis::RECOVERY_LIMIT;
use crate::oracle::{Promise, Violation};
use crate::rng::Rng;
use crate::run::{Report, catching_panics};
use crate::setup::Setup;
use crate::simulation::Simulation;
use crate::trace::Detail;
use crate::workload::{Function, FunctionId, Instruction::*, Workload};

/// In blobs, as are all sizes here.
const LARGEST_DISK: u64 = 200;
const DISK_SIZES: [u64; 4] = [12, 40, 60, LARGEST_DISK];
const HOARD_SIZES: [usize; 4] = [4, 20, 28, 35];
/// A copy that leaves this much room fits by any measure.
const MARGIN: i64 = 10;
const SETTLING_LIMIT: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_secs(3);
/// Longer than the faults and their settling usually take.
const HOLDING_TIME: Duration = Duration::from_secs(50);
const RUN_TIME: Duration = Duration::from_millis(100);

type Outcome = Result<(), Violation>;

pub fn run_tight_disks(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::new(seed, "tight disks");
    let machines = rng.pick(&[5, 6, 7, 9]);
    let Workload { mut library, scripts } = Workload::draw(seed, machines, false);
    let maker = library.add(Function { deterministic: true, large: true, ..Function::of([Compute(RUN_TIME)]) });
    let reader = library.add(Function::default());
    let mut simulation = Simulation::new(Setup::plain(seed, machines), library, detail);
    let verdict = catching_panics(|| play(&mut simulation, &scripts, [maker, reader], &mut rng));
    Report { seed, verdict, simulation }
}

fn play(sim: &mut Simulation, scripts: &[FunctionId], [maker, reader]: [FunctionId; 2], rng: &mut Rng) -> Outcome {
    let sizes = Vec::from_iter(sim.members().map(|_| rng.pick(&DISK_SIZES)));
    sizes.iter().enumerate().for_each(|(host, size)| sim.strike(Fault::SizeDisk(host, *size)));
    sim.require(Promise::Recovery, RECOVERY_LIMIT, Simulation::is_whole)?;
    sim.run_for(PAUSE)?;
    sim.strike(Fault::BackUpDisks);

    let makers_host = rng.below(sizes.len());
    let script = read_late(sim, maker, reader, makers_host);
    sim.start_driver(script, rng.below(sizes.len()));
    sim.run_for(PAUSE)?;
    let (mut homes, read_percent) = (vec![makers_host], rng.pick(&[0, 0, 0, 30]));
    for _ in 0..rng.pick(&[1, 1, 2, 3]) {
        let (script, home) = (sim.add_script(hoard(read_percent, rng)), rng.below(sizes.len()));
        sim.start_driver(script, home);
        homes.push(home);
    }
    // Each put that is refused waits for room first.
    while let requests = sim.activity().requests
        && sim.run_until(PAUSE, |sim| sim.activity().requests > requests)?
    {}

    let mut may_destroy = true;
    for _ in 0..rng.within(1..=3) {
        let view = settle(sim)?;
        if view.shards.values().all(|config| config.has_settled_backups()) {
            strike(sim, &view, ShardId(rng.pick(&homes) as u32), &mut may_destroy, rng)?;
        }
    }
    // A shard that fits nowhere goes on once its values are dropped. Its script cannot do that while it waits for a save.
    let is_stuck = |config: &ShardConfig| config.backups.is_empty() && (read_percent > 0 || config.epoch > Epoch(1));
    if settle(sim)?.shards.values().any(|config| is_stuck(config)) {
        (0..sizes.len()).for_each(|host| sim.strike(Fault::SizeDisk(host, LARGEST_DISK)));
    }
    crash_reruns(sim, maker, rng.within(0..=6))?;
    finish_work(sim)?;

    sim.note("everything has been dropped, so the disks must have room again");
    sim.require(Promise::Room, RECOVERY_LIMIT, |sim| sim.is_whole() && sim.members().all(|it| it.room() >= MARGIN))?;
    let host = sim.members().last().map_or(0, |host| host.id);
    sim.start_driver(rng.pick(scripts), host);
    audit::audit(sim)
}

/// Has a result made and read on that host alone, and reads it again after the faults.
fn read_late(sim: &mut Simulation, maker: FunctionId, reader: FunctionId, host: HostId) -> FunctionId {
    let there = Placement::Node { node: NodeId(host as u32), soft: true };
    let early = [Task(maker.with(&[], &[]), there), Task(reader.with(&[0], &[]), there), Get(vec![1])];
    sim.add_script(Function::of(early.into_iter().chain([
        Compute(HOLDING_TIME - PAUSE),
        Get(vec![0]),
        Release(0),
        Flush,
    ])))
}

/// Puts large values, and after the faults reads them or just drops them.
fn hoard(read_percent: usize, rng: &mut Rng) -> Function {
    let count = rng.pick(&HOARD_SIZES);
    let mut body = vec![Put { large: true, export: None }; count];
    body.push(Compute(HOLDING_TIME));
    body.extend((0..count).filter(|_| rng.percent(read_percent)).map(|slot| Get(vec![slot])));
    Function::of(body.into_iter().chain((0..count).map(Release)).chain([Flush]))
}

/// Every shard has at least two copies, and each fault leaves it one.
fn strike(sim: &mut Simulation, view: &View, shard: ShardId, may_destroy: &mut bool, rng: &mut Rng) -> Outcome {
    let copies = hosts_of(&view.shards[&shard]);
    let how = rng.pick(&[Death::Killed, Death::PowerLost]);
    let spared = if rng.percent(60) { copies[0] } else { rng.pick(&copies) };
    let mut victims = Vec::from_iter(copies.iter().copied().filter(|host| *host != spared));
    let leaves_a_copy = |config: &ShardConfig| hosts_of(config).iter().any(|host| !victims.contains(host));
    let may_lose_two = *may_destroy && view.voters.len() >= 5 && view.shards.values().all(|it| leaves_a_copy(it));
    victims.truncate(if may_lose_two && rng.percent(70) { 2 } else { 1 });
    let votes = copies.iter().filter(|host| view.voters.contains(&NodeId(**host as u32))).count();
    match rng.below(4) {
        0 | 1 if std::mem::take(may_destroy) => {
            // Something else may have taken most of the room that new copies could have had.
            let percent = rng.pick(&[0, 80, 100, 100]);
            let unused = Vec::from_iter(
                sim.members()
                    .filter(|it| it.blob_count() <= HOARD_SIZES[0] && !copies.contains(&it.id))
                    .map(|host| host.id),
            );
            for host in unused.into_iter().filter(|_| rng.percent(percent)) {
                sim.strike(Fault::SizeDisk(host, DISK_SIZES[0]));
            }
            sim.strike(Fault::Destroy { hosts: victims, how })
        }
        2 if 2 * votes < view.voters.len() => {
            let first_missed = rng.pick(&copies);
            for host in copies {
                let how = if host == first_missed { Death::Killed } else { Death::PowerLost };
                let damage = Some(rng.pick(&[Damage::Emptied, Damage::Old])).filter(|_| victims.contains(&host));
                sim.strike(Fault::Stop { hosts: vec![host], how, damage, downtime: rng.span_ms(3_000..=6_000) });
            }
        }
        _ => sim.strike(Fault::Stop { hosts: vec![spared], how, damage: None, downtime: rng.span_ms(10..=5_000) }),
    }
    sim.outlast_faults()?;
    sim.run_for(PAUSE)
}

fn crash_reruns(sim: &mut Simulation, maker: FunctionId, times: usize) -> Outcome {
    for _ in 0..times {
        let runs = sim.oracle().starts_of(maker).len();
        let is_over = |sim: &Simulation| sim.oracle().starts_of(maker).len() > runs || sim.living_drivers().is_empty();
        sim.run_until(HOLDING_TIME, is_over)?;
        let Some(&host) = sim.oracle().starts_of(maker).get(runs) else { break };
        sim.run_for(RUN_TIME / 2)?;
        sim.strike(Fault::CrashWorkers { host, percent: 100 });
    }
    Ok(())
}

fn settle(sim: &mut Simulation) -> Result<View, Violation> {
    sim.wait_for(SETTLING_LIMIT, |sim| misplacement(sim).is_none())?;
    if let Some(flaw) = misplacement(sim) {
        let rooms = Vec::from_iter(sim.members().map(|host| (host.id, host.room())));
        Promise::Room.broken(format!("{flaw}. The disks have room for {rooms:?}{}", sim.describe()))?;
    }
    Ok(sim.view().expect("it has been judged"))
}

fn misplacement(sim: &Simulation) -> Option<String> {
    let is_current = |view: &View| {
        let living = view.living_nodes().map(|info| Some(info.peer));
        living.eq(sim.members().map(|host| Some(host.process.as_ref()?.peer)))
    };
    let Some(view) = sim.view().filter(is_current) else { return Some("the view is old".into()) };
    view.shards.iter().find_map(|(shard, config)| {
        let holders = hosts_of(config);
        let size = sim.members().filter(|host| holders.contains(&host.id)).map(|host| host.blobs_of(*shard)).max();
        let Some(size) = size else { return Some(format!("{shard:?} has no primary")) };
        let third_copies = |host: &Host| {
            let is_spare = |other: ShardId, its: &ShardConfig| {
                let is_backup = its.backups.iter().any(|backup| backup.node.0 as HostId == host.id);
                is_backup && its.backups.len() > 1 && other.0 as HostId != host.id
            };
            view.shards.iter().filter(|(other, its)| is_spare(**other, its)).map(|(it, _)| host.blobs_of(*it)).sum()
        };
        let fits = |host: &&Host| {
            let claimable = if holders.len() == 1 { third_copies(host) } else { -MARGIN };
            !holders.contains(&host.id) && host.room() + host.blobs_of(*shard) + claimable >= size
        };
        let host = sim.members().find(fits).filter(|_| !view.has_all_copies(*shard))?;
        Some(format!("{shard:?} has {size} blobs on {holders:?} alone, though they would fit on n{}", host.id))
    })
}

fn hosts_of(config: &ShardConfig) -> Vec<HostId> {
    config.in_sync().map(|copy| copy.node.0 as HostId).collect()
}
