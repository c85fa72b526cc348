//! Decides which large results need no copies, because their lineage is cheap enough to keep and to run again.

use upwell_protocol::session::Finish;
use upwell_protocol::{Body, Duration, ObjectId, Set, Spec, View};
use upwell_scheduler::Mobility;
use upwell_store::tables::{Objects, StepId, WorkItem};

use crate::shard::log::ShardLog;
use crate::shard::placement::mobility_of;

/// A large deterministic result is copied, and its lineage cut, if recomputing it could take longer than this.
pub(crate) const REBUILD_BUDGET: Duration = Duration::from_millis(250);
/// What a re-run costs beyond its own work. It bounds the length of a chain of very short tasks.
pub(crate) const REBUILD_OVERHEAD: Duration = Duration::from_millis(10);
/// Inputs that are larger than their result by this many times its size use up the whole budget.
const MAX_EXCESS_RATIO: f64 = 2.0;
/// So much of a task's code does not count, since all of its function's tasks share it.
const SHARED_CODE_BYTES: u64 = 1 << 20;
/// The result of a task that holds more objects is copied without a look at the rest.
const MOST_INPUTS_WEIGHED: usize = 1024;

/// All that a task's lineage would keep alive, with the refs inside values.
#[derive(Default)]
pub(super) struct Inputs {
    seen: Set<ObjectId>,
    size_bytes: u64,
    rebuild_us: u64,
}

impl Inputs {
    /// `None` if they cannot be weighed: an actor is among them, or a value that has not come to this shard.
    pub fn of(objects: &Objects, spec: &Spec) -> Option<Self> {
        let mut inputs = Inputs::default();
        inputs.add(objects, Vec::from_iter(spec.code()))?;
        inputs.size_bytes = inputs.size_bytes.saturating_sub(SHARED_CODE_BYTES) + spec.args.len() as u64;
        inputs.add(objects, spec.holds().collect())?;
        Some(inputs)
    }

    fn add(&mut self, objects: &Objects, mut ids: Vec<ObjectId>) -> Option<()> {
        while let Some(id) = ids.pop() {
            if self.seen.insert(id) {
                let (value, _) = objects.value(id).filter(|_| self.seen.len() <= MOST_INPUTS_WEIGHED)?;
                self.size_bytes = self.size_bytes.saturating_add(value.size_bytes());
                self.rebuild_us += value.blob().map_or(0, |blob| u64::from(blob.rebuild_us));
                ids.extend(&value.refs);
            }
        }
        Some(())
    }

    /// Their part of a result's budget. Bytes are charged as time, so that both add up along a chain of lineage.
    pub fn cost_for(&self, result_bytes: u64) -> Duration {
        let excess = self.size_bytes.saturating_sub(result_bytes) as f64 / result_bytes.max(1) as f64;
        Duration::from_micros(self.rebuild_us) + REBUILD_BUDGET.mul_f64((excess / MAX_EXCESS_RATIO).min(1.0))
    }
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
    let Some(inputs) = step.and_then(|step| Inputs::of(tables.objects(), &step.spec)) else { return };
    // A re-run does not wait its turn, so the time that this one spent in queues is no part of its cost.
    let work = Duration::from_micros(finish.work_us.into());
    leave_to_lineage(tables.objects(), finish, |size_bytes| work + REBUILD_OVERHEAD + inputs.cost_for(size_bytes));
}

/// A re-run's results only carry the bytes to the shard that has lost them, so they take no room on any disk.
pub(crate) fn price_rerun(objects: &Objects, finish: &mut Finish) {
    leave_to_lineage(objects, finish, |_| REBUILD_BUDGET);
}

fn leave_to_lineage(objects: &Objects, finish: &mut Finish, cost_for: impl Fn(u64) -> Duration) {
    // An error says where and when it was raised.
    for value in finish.results.iter_mut().filter(|value| !value.is_error) {
        let Body::Blob(blob) = &mut value.body else { continue };
        let cost = cost_for(blob.size_bytes);
        if cost <= REBUILD_BUDGET && !objects.contains(blob.id.object()) {
            blob.rebuild_us = cost.as_micros() as u32;
        }
    }
}
