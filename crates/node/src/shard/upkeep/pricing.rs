//! Decides which large results need no copies, because running their task again is cheap enough.

use upwell_protocol::session::Finish;
use upwell_protocol::{Body, Duration, Spec, View};
use upwell_scheduler::Mobility;
use upwell_store::tables::{Objects, StepId, WorkItem};

use crate::shard::log::ShardLog;
use crate::shard::placement::mobility_of;

/// A large deterministic result is copied, and its lineage cut, if recomputing it could take longer than this.
pub(crate) const REBUILD_BUDGET: Duration = Duration::from_millis(250);
/// What a re-run costs beyond its own work. It bounds the length of a chain of very short tasks.
pub(crate) const REBUILD_OVERHEAD: Duration = Duration::from_millis(10);

/// What recomputing a task's large inputs would cost.
pub(crate) fn cost_of_inputs(objects: &Objects, spec: &Spec) -> Duration {
    let inputs = spec.holds().filter_map(|id| objects.value(id)?.0.blob());
    Duration::from_micros(inputs.map(|input| u64::from(input.rebuild_us)).sum())
}

/// Marks the large results that lineage can bring back cheaply enough, which are then not copied.
pub(crate) fn price(view: &View, shard_log: &ShardLog, step: StepId, finish: &mut Finish) {
    let tables = shard_log.tables();
    // A re-run can do without a core. Anything else that it needed might be gone, or taken for good, by then.
    let is_free = |work_item: &WorkItem| {
        work_item.actor.is_none()
            && work_item.spec().extra_options.is_none()
            && work_item.demand().resources.other.is_empty()
            && work_item.demand().constraints.allow_any_node()
            && mobility_of(work_item, shard_log.shard) != Mobility::Pinned
    };
    let has_other_node = || view.working_nodes().filter(|node| node.takes_work()).nth(1).is_some();
    let can_rerun = tables.work_item(step.work_item).is_some_and(is_free) && has_other_node();
    // Running a step that has a history again would need that history, which ends with the step.
    let step = tables.step(step).filter(|step| can_rerun && step.spec.deterministic && !step.has_run());
    let Some(step) = step else { return };
    // A re-run does not wait its turn, so the time that this one spent in queues is no part of its cost.
    let work = Duration::from_micros(finish.work_us.into());
    // An error says where and when it was raised.
    for value in finish.results.iter_mut().filter(|value| !value.is_error) {
        let Body::Blob(blob) = &mut value.body else { continue };
        let cost = work + REBUILD_OVERHEAD + cost_of_inputs(tables.objects(), &step.spec);
        if cost <= REBUILD_BUDGET && !tables.objects().contains(blob.id.object()) {
            blob.rebuild_us = cost.as_micros() as u32;
        }
    }
}
