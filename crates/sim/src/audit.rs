//! What must come true once the faults have stopped.

use std::collections::BTreeSet;

use upwell_protocol::{ActorId, Counts, Duration, Failure, ObjectId, Time};

use crate::Fault;
use crate::context::DriverId;
use crate::nemesis::RECOVERY_LIMIT;
use crate::oracle::{Promise, Violation};
use crate::simulation::Simulation;
use crate::workload::{Function, Instruction::*};

/// Far more than any workload needs.
pub const WORK_LIMIT: Duration = Duration::from_secs(300);
const OPERATOR_TIMEOUT: Duration = Duration::from_secs(10);
/// From the end of one task to the start of its successor, on a healthy cluster.
const LONGEST_HANDOVER: Duration = Duration::from_secs(1);
/// An ID is not read unless this much of its retention is certainly left.
const RETENTION_MARGIN: Duration = Duration::from_secs(15);
/// A silent driver's lease lasts one retention period, and what it held lasts another. The third is slack.
const RETENTION_PERIODS: u32 = 3;
/// Idle time is skipped by jumping every clock, in steps short enough for timers that count their own firings.
const JUMPS_PER_PERIOD: u32 = 4;
const TIME_BETWEEN_JUMPS: Duration = Duration::from_millis(200);
/// A driver is given this long to save its holds, and as long again to read. It keeps them over this many jumps.
const HOLDING_TIME: Duration = Duration::from_millis(500);
const HOLDING_JUMPS: u32 = JUMPS_PER_PERIOD + 2;
const COLLECTION_LIMIT: Duration = Duration::from_secs(20);
/// What a disk may hold once its logs have nothing to say. A log is cut only when it is worth it, so this is not zero.
const MAX_IDLE_LOG_FILES: usize = 12;
/// The same in bytes, as a number of segments, since few files may still be large. It covers the coordinator's too.
/// One long frame can make a small segment many times its nominal size, so that much is excused.
const MAX_IDLE_SEGMENTS: usize = 16;

/// All work ends, its results can be read by ID, and then everything is collected.
pub fn audit(sim: &mut Simulation) -> Result<(), Violation> {
    sim.outlast_faults()?;
    sim.note("the faults are over");
    // A congestion's queues outlast it. The time that they take counts towards the recovery.
    let draining = sim.drain_queues()?;
    sim.require(Promise::Recovery, RECOVERY_LIMIT.saturating_sub(draining), Simulation::is_whole)?;
    sim.forbid_idleness();
    finish_work(sim)?;

    sim.note("half of the retention passes, and a new driver reads what was written down");
    skip_time(sim, JUMPS_PER_PERIOD / 2)?;
    let objects = readable(sim);
    let holder = start_script(sim, hold(&objects));
    start_script(sim, kill(sim.oracle().actors_that_may_hold_themselves(), sim.oracle().names()));
    // A hold that is not saved protects nothing, so no clock may jump before then.
    if !sim.run_until(HOLDING_TIME, |sim| sim.has_saved_holds(holder))? {
        return Promise::Completion.broken(format!("holds were not saved in {HOLDING_TIME:?}{}", sim.describe()));
    }
    sim.run_for(HOLDING_TIME)?;

    sim.note("the rest passes, while that driver still holds what it read");
    skip_time(sim, HOLDING_JUMPS)?;
    finish_work(sim)?;

    // Pinned work that nobody has waited for is still waiting itself.
    forget_the_awaited(sim);
    sim.note("every driver is gone, and retention passes again");
    sim.oracle_mut().notebook.retention_passed();
    skip_time(sim, RETENTION_PERIODS * JUMPS_PER_PERIOD)?;
    sim.require(Promise::Collection, COLLECTION_LIMIT, is_collected)?;
    sim.require(Promise::Rest, COLLECTION_LIMIT, |sim| sim.most_awake().0 <= 1)?;

    let failures = sim.oracle().failures_shown().len();
    start_script(sim, read(&objects));
    finish_work(sim)?;
    match &sim.oracle().failures_shown()[failures..] {
        failures if failures == vec![Failure::Expired; objects.len()] => Ok(()),
        failures => Promise::Collection.broken(format!("{objects:?} were collected, but read as {failures:?}")),
    }
}

pub fn finish_work(sim: &mut Simulation) -> Result<(), Violation> {
    let is_done = |sim: &Simulation| {
        sim.living_drivers().is_empty() && sim.oracle().outstanding().next().is_none() && !runs_unconfirmed_work(sim)
    };
    loop {
        await_completion(sim, is_done)?;
        // Nobody hears that a program or a worker which runs ahead has saved a task, so between two of a chain all
        // looks done.
        let (starts, may_run_ahead) =
            (sim.oracle().starts(), sim.setup.ahead_percent > 0 || sim.setup.workers_run_ahead);
        if !may_run_ahead || !sim.run_until(LONGEST_HANDOVER, |sim| sim.oracle().starts() > starts)? {
            return Ok(());
        }
    }
}

/// Work that is pinned to a node that stays dead waits for an operator, who forgets that node and no other.
fn forget_the_awaited(sim: &mut Simulation) {
    sim.awaited_in_vain().into_iter().for_each(|host| sim.strike(Fault::Forget(host)));
}

pub(crate) fn await_completion(sim: &mut Simulation, is_done: impl Fn(&Simulation) -> bool) -> Result<(), Violation> {
    let limit = sim.now() + WORK_LIMIT;
    while sim.now() + OPERATOR_TIMEOUT < limit && !sim.wait_for(OPERATOR_TIMEOUT, &is_done)? {
        forget_the_awaited(sim);
    }
    sim.require(Promise::Completion, limit - sim.now(), is_done)
}

/// Such as the last submission of a driver that was killed before it heard of the save.
fn runs_unconfirmed_work(sim: &Simulation) -> bool {
    let workers = sim.members().flat_map(|host| &host.process).flat_map(|process| process.observe_workers());
    workers.flat_map(|worker| worker.computing()).any(|task| sim.oracle().may_run_unconfirmed(task))
}

fn retention(sim: &Simulation) -> Duration {
    Duration::from_secs(sim.setup.cluster_config.retention_s.into())
}

fn skip_time(sim: &mut Simulation, jumps: u32) -> Result<(), Violation> {
    for _ in 0..jumps {
        sim.release_code();
        sim.run_for(TIME_BETWEEN_JUMPS)?;
        sim.jump_all_clocks(retention(sim) / JUMPS_PER_PERIOD);
    }
    Ok(())
}

/// The IDs that were written down, and whose retention cannot have run out.
pub fn readable(sim: &Simulation) -> Vec<ObjectId> {
    let fresh_for = retention(sim).saturating_sub(RETENTION_MARGIN + sim.clock_jumps());
    sim.oracle().notebook.since(Time(sim.now().0.saturating_sub(fresh_for.as_micros() as u64)))
}

fn start_script(sim: &mut Simulation, script: Function) -> DriverId {
    let script = sim.add_script(script);
    sim.start_driver(script, sim.members().last().map_or(0, |host| host.id))
}

/// Reads the objects, keeps them while the clocks jump, and reads them again.
fn hold(objects: &[ObjectId]) -> Function {
    let get = Get((0..objects.len()).collect());
    let keep = Compute(HOLDING_TIME + TIME_BETWEEN_JUMPS * (HOLDING_JUMPS + 1));
    Function::of(objects.iter().copied().map(Recall).chain([Flush, get.clone(), keep, get]))
}

pub fn read(objects: &[ObjectId]) -> Function {
    Function::of(objects.iter().copied().map(Recall).chain([Get((0..objects.len()).collect())]))
}

pub fn kill(actors: BTreeSet<ActorId>, names: Vec<String>) -> Function {
    let mut body = Vec::new();
    let mut slots = 0;
    let by_id = actors.into_iter().map(|actor| (Recall(actor.object()), false));
    for (find, is_wrapped) in by_id.chain(names.into_iter().map(|name| (Lookup(name), true))) {
        body.extend([find].into_iter().chain(is_wrapped.then_some(Open(slots))));
        let actor = slots + usize::from(is_wrapped);
        body.extend([Kill { actor, restart: false }, Get(vec![actor + 1])]);
        slots = actor + 2;
    }
    Function::of(body)
}

fn is_collected(sim: &Simulation) -> bool {
    let max_idle_bytes = MAX_IDLE_SEGMENTS * sim.setup.limits.segment_bytes;
    sim.members().all(|host| {
        let is_empty = |Counts { work_items, objects, blobs, shard_messages, .. }| {
            work_items + objects + blobs + shard_messages == 0
        };
        let is_small = host.blob_count() == 0
            && host.log_files() <= MAX_IDLE_LOG_FILES
            && host.disk_bytes_less_overshoot() <= max_idle_bytes;
        is_small && host.status().is_some_and(|status| status.ready && is_empty(status.counts))
    })
}
