//! A work item as the schedulers see it: what it needs, and how readily it moves.

use upwell_protocol::{Class, Conditions, Placement, Shape, ShardId, TaskId, WhenBusy};
use upwell_scheduler::{Arrival, Function, Mobility, RunTime};
use upwell_store::tables::WorkItem;

use crate::shard::log::ShardLog;

/// Stale load reports cannot start a storm, because a work item that has moved this often is slow to move again.
pub(super) const MAX_MOVES: u8 = 2;

pub(super) fn has_run(task: &WorkItem) -> bool {
    task.step(0).is_some_and(|step| step.has_run())
}

pub(crate) fn shape_of(work_item: &WorkItem) -> Shape {
    let class = match &work_item.actor {
        None => Class::Task,
        Some(_) if work_item.has_state() => Class::DisplacedActor,
        Some(_) => Class::Actor,
    };
    let resources = work_item.demand().resources.clone();
    let mut constraints = work_item.demand().constraints.clone();
    if class == Class::Task && !resources.other.is_empty() && constraints.bundle_slot.is_none() && has_run(work_item) {
        constraints = Conditions { priority: Conditions::BEGUN, ..Conditions::clone(&constraints) }.into();
    }
    Shape {
        class,
        resources: constraints.bundle_slot.map(|bundle_slot| bundle_slot.needs(&resources)).unwrap_or(resources),
        constraints,
    }
}

pub(crate) fn arrival_of(work_item: &WorkItem, run_time: RunTime) -> Arrival {
    let spec = work_item.spec();
    // The first of a task's needs is its code.
    let function = Function { code: spec.code(), is_consumer: work_item.actor.is_none() && spec.needs.len() > 1 };
    Arrival {
        work_item: spec.id,
        program: spec.driver,
        shape: shape_of(work_item),
        function,
        depth: work_item.depth,
        run_time,
        fetched_bytes: 0,
    }
}

/// How readily the work item leaves the shard `here`. A wish for some other node is no reason to stay.
pub(crate) fn mobility_of(work_item: &WorkItem, here: ShardId) -> Mobility {
    let waits = work_item.demand().constraints.when_busy == WhenBusy::Wait;
    match work_item.demand().placement {
        Placement::Node { soft: false, .. } => Mobility::Pinned,
        Placement::Node { node, soft: true } if waits && node.shard() == here => Mobility::Settled,
        _ if work_item.moves >= MAX_MOVES => Mobility::Reluctant,
        _ => Mobility::Free,
    }
}

pub(crate) fn is_pinned(shard_log: &ShardLog, work_item: TaskId) -> bool {
    shard_log
        .tables()
        .work_item(work_item)
        .is_some_and(|work_item| mobility_of(work_item, shard_log.shard) == Mobility::Pinned)
}
