//! A job as the schedulers see it: what it needs, and how readily it moves.

use upwell_protocol::{Class, Placement, Shape, ShardId, TaskId, WhenBusy};
use upwell_scheduler::{Arrival, Function, Mobility, RunTime};
use upwell_store::tables::Job;

use crate::shard::log::Ledger;

/// Stale load reports cannot start a storm, because a job that has moved this often is slow to move again.
pub(super) const MAX_MOVES: u8 = 2;

pub(crate) fn shape_of(job: &Job) -> Shape {
    let class = match &job.actor {
        None => Class::Task,
        Some(_) if job.has_state() => Class::DisplacedActor,
        Some(_) => Class::Actor,
    };
    let resources = job.demand().resources.clone();
    let terms = job.demand().terms.clone();
    Shape { class, resources: terms.seat.map(|seat| seat.needs(&resources)).unwrap_or(resources), terms }
}

pub(crate) fn arrival_of(job: &Job, run_time: RunTime) -> Arrival {
    let spec = job.spec();
    // The first of a task's needs is its code.
    let function = Function { code: spec.code(), is_consumer: job.actor.is_none() && spec.needs.len() > 1 };
    Arrival { job: spec.id, program: spec.driver, shape: shape_of(job), function, depth: job.depth, run_time }
}

/// How readily the job leaves the shard `here`. A wish for some other node is no reason to stay.
pub(crate) fn mobility_of(job: &Job, here: ShardId) -> Mobility {
    let waits = job.demand().terms.when_busy == WhenBusy::Wait;
    match job.demand().placement {
        Placement::Node { soft: false, .. } => Mobility::Pinned,
        Placement::Node { node, soft: true } if waits && node.shard() == here => Mobility::Settled,
        _ if job.moves >= MAX_MOVES => Mobility::Reluctant,
        _ => Mobility::Free,
    }
}

pub(crate) fn is_pinned(ledger: &Ledger, job: TaskId) -> bool {
    ledger.tables().job(job).is_some_and(|job| mobility_of(job, ledger.shard) == Mobility::Pinned)
}
