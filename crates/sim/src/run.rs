//! One seed from start to end, and many seeds at once.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Mutex, atomic::AtomicU64, atomic::Ordering};
use std::{ops::Range, thread};

use upwell_protocol::Durability;

use crate::audit::audit;
use crate::nemesis::{Nemesis, RECOVERY_LIMIT};
use crate::oracle::{Promise, Violation};
use crate::setup::Setup;
use crate::simulation::Simulation;
use crate::trace::{Detail, Trace};
use crate::workload::Workload;

pub struct Report {
    pub seed: u64,
    pub verdict: Result<(), Violation>,
    /// As the run left it.
    pub simulation: Simulation,
}

/// Draws a cluster, a workload and faults from the seed, and judges what happens.
pub fn run_seed(seed: u64, trace: impl Into<Trace>) -> Report {
    run_against(Nemesis::draw, Setup::draw(seed), trace.into())
}

/// The same, with faults so dense that recoveries are struck in their turn.
pub fn run_dense(seed: u64, trace: impl Into<Trace>) -> Report {
    run_against(Nemesis::draw_dense, Setup::draw(seed), trace.into())
}

/// The same, with panics planted in shards, and an operator who runs the quarantined ones again.
pub fn run_panics(seed: u64, trace: impl Into<Trace>) -> Report {
    run_against(Nemesis::draw_panics, Setup::draw(seed), trace.into())
}

/// The same, always with `memory` durability, and with many nodes often killed or losing power at once.
pub fn run_in_memory(seed: u64, trace: impl Into<Trace>) -> Report {
    let mut setup = Setup::draw(seed);
    setup.cluster_config.durability = Durability::Memory;
    run_against(Nemesis::draw_blackouts, setup, trace.into())
}

/// The same, with slow disks, slow and lossy links, and too little memory.
pub fn run_sick(seed: u64, trace: impl Into<Trace>) -> Report {
    let mut setup = Setup::draw(seed);
    setup.limits.backlog = 2;
    run_against(Nemesis::draw_sickness, setup, trace.into())
}

/// The same, and most programs run ahead of the log. Each kind of run above has its turn.
pub fn run_ahead(seed: u64, trace: impl Into<Trace>) -> Report {
    run_against_any(Setup { ahead_percent: 80, ..Setup::draw(seed) }, trace.into())
}

/// The same, and workers run ahead behind their gates. Some runs have output snapshots or appends too, or programs with
/// no gates.
pub fn run_behind_gates(seed: u64, trace: impl Into<Trace>) -> Report {
    let mut setup = Setup { workers_run_ahead: true, ..Setup::draw(seed) };
    match seed / 8 % 6 {
        0 => setup.ahead_percent = 40,
        1 => setup.output_snapshot_percent = 40,
        2 => return run_with_appends_in(setup, trace.into()),
        _ => {}
    }
    run_against_any(setup, trace.into())
}

/// The same, and most workers send an output snapshot with each batch of their outputs.
pub fn run_with_output_snapshots(seed: u64, trace: impl Into<Trace>) -> Report {
    run_against_any(Setup { output_snapshot_percent: 70, ..Setup::draw(seed) }, trace.into())
}

/// The same, but half of the output snapshots are used only if a replay differs.
pub fn run_with_reserves(seed: u64, trace: impl Into<Trace>) -> Report {
    run_against_any(Setup { output_snapshot_percent: 70, reserve_percent: 50, ..Setup::draw(seed) }, trace.into())
}

/// The same, and steps have their nodes append to files. A power cut is not to take any of the log.
pub fn run_with_appends(seed: u64, trace: impl Into<Trace>) -> Report {
    run_with_appends_in(Setup::draw(seed), trace.into())
}

fn run_with_appends_in(setup: Setup, trace: Trace) -> Report {
    let seed = setup.seed;
    let mut setup = Setup { append_percent: 70, output_snapshot_percent: seed as usize % 2 * 10, ..setup };
    setup.cluster_config.durability = Durability::Disk;
    let nemeses = [Nemesis::draw, Nemesis::draw_dense, Nemesis::draw_blackouts];
    run_against(nemeses[seed as usize % nemeses.len()], setup, trace)
}

fn run_against_any(mut setup: Setup, trace: Trace) -> Report {
    let draw_nemesis = match setup.seed % 8 {
        0 | 1 => Nemesis::draw_dense,
        2 => Nemesis::draw_panics,
        3 => {
            setup.cluster_config.durability = Durability::Memory;
            Nemesis::draw_blackouts
        }
        _ => Nemesis::draw,
    };
    run_against(draw_nemesis, setup, trace)
}

fn run_against(draw_nemesis: fn(&Setup) -> Nemesis, setup: Setup, trace: Trace) -> Report {
    let seed = setup.seed;
    let (nodes, mut nemesis) = (setup.machines.len(), draw_nemesis(&setup));
    let allows_retries = nemesis.crashes_workers() || (setup.ahead_percent > 0 && seed.is_multiple_of(3));
    let mut workload = Workload::draw(seed, nodes, allows_retries);
    if setup.ahead_percent > 0 || setup.workers_run_ahead {
        workload.add_scenes_for_running_ahead(seed, nodes);
    }
    workload.library.append_percent = setup.append_percent;
    workload.library.output_snapshot_percent = setup.output_snapshot_percent;
    workload.library.reserve_percent = setup.reserve_percent;
    let Workload { library, scripts } = workload;
    let mut simulation = Simulation::new(setup, library, trace);
    let verdict = catching_panics(|| {
        simulation.require(Promise::Recovery, RECOVERY_LIMIT, Simulation::is_whole)?;
        nemesis.torment(&mut simulation, &scripts)?;
        audit(&mut simulation)?;
        simulation.audit_logs()
    });
    Report { seed, verdict, simulation }
}

pub(crate) fn catching_panics(run: impl FnOnce() -> Result<(), Violation>) -> Result<(), Violation> {
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Promise::NoPanic.broken(message.unwrap_or("no message").to_owned())
    })
}

/// The seeds that fail, in order.
pub fn run_seeds(seeds: Range<u64>, threads: usize, run: fn(u64, Detail) -> Report) -> Vec<(u64, Violation)> {
    let (next, failures) = (AtomicU64::new(seeds.start), Mutex::new(Vec::new()));
    let work = || {
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|seed| *seed < seeds.end)
        {
            if let Err(violation) = run(seed, Detail::Nothing).verdict {
                failures.lock().expect("nothing panics with the lock").push((seed, violation));
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut failures = failures.into_inner().expect("nothing panics with the lock");
    failures.sort_by_key(|(seed, _)| *seed);
    failures
}
