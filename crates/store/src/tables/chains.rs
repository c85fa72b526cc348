//! Lets a chain of brief deterministic tasks go on without a save for each link.
//!
//! The result of such a link is shown unsaved although others could cancel it. That is safe because the saved log says
//! which tasks are links: a new primary counts them as *unsure*, and lets them run again before a cancellation takes
//! effect. Only functions that have been brief qualify, so this seldom keeps a cancellation waiting for long.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use upwell_protocol::{Duration, Lsn, ObjectId, Placement, Resources, TaskId};

use super::Tables;
use super::work_item::WorkItem;

/// Beside a longer task a save costs little.
const MAX_LINK_TIME: Duration = Duration::from_millis(20);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Chains {
    /// How often a new primary has taken over.
    pub takeovers: u32,
    /// The functions of which some link has been brief.
    brief: BTreeSet<ObjectId>,
    /// The latest record that may have made some task a link.
    #[serde(skip)]
    pub linked_at: Lsn,
}

/// Whether another task waits for this one's result, and it could run again on any node.
fn is_link(tables: &Tables, work_item: &WorkItem) -> bool {
    let (spec, demand) = (work_item.spec(), work_item.demand());
    let is_awaited =
        |result| tables.objects.waiting_submissions(result).any(|id| tables.call_queues.find(id).is_none());
    spec.is_deterministic_task()
        && spec.id.owner() == tables.shard
        && work_item.hops == 0
        && spec.results().any(is_awaited)
        && Resources::cpus(1).covers(&demand.resources)
        && demand.constraints.allow_any_node()
        && !matches!(demand.placement, Placement::Node { soft: false, .. })
}

/// The task is about to finish. If it is a link, returns how far the log must be saved to show that.
pub(super) fn note_finish(tables: &mut Tables, id: TaskId, took_us: u32, lsn: Lsn) -> Option<Lsn> {
    let work_item =
        tables.work_items.get(&id).filter(|work_item| work_item.is_untouched_task() && is_link(tables, work_item))?;
    let code = work_item.spec().code().filter(|_| Duration::from_micros(took_us.into()) <= MAX_LINK_TIME)?;
    let Chains { brief, linked_at, .. } = &mut tables.chains;
    if brief.insert(code) {
        *linked_at = lsn;
        if brief.len().is_power_of_two() {
            brief.retain(|code| tables.objects.contains(*code));
        }
    }
    Some(*linked_at)
}

/// Call before a task is cancelled, or leaves the only shard that can tell.
pub(super) fn mark_if_unsure(tables: &mut Tables, id: TaskId) {
    let Chains { takeovers, brief, .. } = &tables.chains;
    let is_unsure = |work_item: &WorkItem| {
        work_item.takeovers_at_birth != *takeovers
            && work_item.spec().code().is_some_and(|code| brief.contains(&code))
            && is_link(tables, work_item)
    };
    if tables.work_items.get(&id).is_some_and(is_unsure) {
        tables.work_items.named(id).extension.get_or_insert_default().is_unsure_link = true;
    }
}
