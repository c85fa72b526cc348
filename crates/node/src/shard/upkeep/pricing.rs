//! Decides which large results need no copies, because their lineage is cheap enough to keep and to run again.

use upwell_protocol::session::Finish;
use upwell_protocol::{Blob, Body, Duration, ObjectId, Set, Spec, Time};
use upwell_scheduler::Mobility;
use upwell_store::tables::{Objects, StepId, WorkItem};

use super::BlobReplicator;
use super::shared_inputs::SharedInputs;
use crate::context::Context;
use crate::shard::log::ShardLog;
use crate::shard::placement::mobility_of;

/// A large deterministic result is copied, and its lineage cut, if recomputing it could take longer than this.
pub(crate) const REBUILD_BUDGET: Duration = Duration::from_millis(250);
/// What a re-run costs beyond its own work. It bounds the length of a chain of very short tasks.
pub(crate) const REBUILD_OVERHEAD: Duration = Duration::from_millis(10);
/// Inputs that are larger than their result by this many times its size use up the whole budget.
pub(super) const MAX_EXCESS_RATIO: f64 = 2.0;
/// No smaller part of a task's code counts, since all of its function's tasks share it.
const SHARED_CODE_BYTES: u64 = 1 << 20;
/// The result of a task that holds more objects is copied without a look at the rest.
const MOST_INPUTS_WEIGHED: usize = 1024;

/// All that a task's lineage would keep alive, with the refs inside values.
#[derive(Default)]
pub(super) struct Inputs {
    seen: Set<ObjectId>,
    inline_bytes: u64,
    blobs: Vec<Blob>,
}

impl Inputs {
    /// `None` if they cannot be weighed: an actor is among them, or a value that has not come to this shard.
    pub fn of(objects: &Objects, spec: &Spec) -> Option<Self> {
        let mut inputs = Inputs::default();
        // A worker that has the code already asks for none of its parts.
        inputs.add(objects, Vec::from_iter(spec.code()), |id| objects.is_pending(id))?;
        inputs.blobs.retain(|blob| blob.size_bytes > SHARED_CODE_BYTES || blob.rebuild_us > 0);
        inputs.inline_bytes = spec.args.len() as u64;
        inputs.add(objects, spec.holds().collect(), |_| false)?;
        Some(inputs)
    }

    fn add(&mut self, objects: &Objects, mut ids: Vec<ObjectId>, is_exempt: impl Fn(ObjectId) -> bool) -> Option<()> {
        while let Some(id) = ids.pop() {
            if !is_exempt(id) && self.seen.insert(id) {
                let (value, _) = objects.value(id).filter(|_| self.seen.len() <= MOST_INPUTS_WEIGHED)?;
                self.inline_bytes += value.inline_bytes() as u64;
                self.blobs.extend(value.blob());
                ids.extend(&value.refs);
            }
        }
        Some(())
    }

    pub fn rebuild_time(&self) -> Duration {
        Duration::from_micros(self.blobs.iter().map(|blob| u64::from(blob.rebuild_us)).sum())
    }

    /// Their part of a result's budget. Bytes are charged as time, so that both add up along a chain of lineage.
    fn cost_for(&self, now: Time, result: &Blob, shared: &mut SharedInputs) -> Duration {
        let shares = self.blobs.iter().map(|input| shared.share(now, input, result));
        let size_bytes = shares.fold(self.inline_bytes, u64::saturating_add);
        let excess = size_bytes.saturating_sub(result.size_bytes) as f64 / result.size_bytes.max(1) as f64;
        self.rebuild_time() + REBUILD_BUDGET.mul_f64((excess / MAX_EXCESS_RATIO).min(1.0))
    }
}

/// Marks the large results that lineage can bring back cheaply enough, which are then not copied.
pub(crate) fn price(
    cx: &Context,
    shard_log: &ShardLog,
    blob_replicator: &mut BlobReplicator,
    step: StepId,
    finish: &mut Finish,
) {
    let tables = shard_log.tables();
    // A re-run can do without a core. Anything else that it needed might be gone, or taken for good, by then.
    let is_free = |work_item: &WorkItem| {
        work_item.actor.is_none()
            && work_item.spec().extra_options.is_none()
            && work_item.demand().resources.other.is_empty()
            && work_item.demand().constraints.allow_any_node()
            && mobility_of(work_item, shard_log.shard) != Mobility::Pinned
    };
    let has_other_node = || cx.view.working_nodes().filter(|node| node.takes_work()).nth(1).is_some();
    let can_rerun = tables.work_item(step.work_item).is_some_and(is_free) && has_other_node();
    // Running a step that has a history again would need that history, which ends with the step.
    let step = tables.step(step).filter(|step| can_rerun && step.spec.deterministic && !step.has_run());
    let Some(inputs) = step.and_then(|step| Inputs::of(tables.objects(), &step.spec)) else { return };
    // A re-run does not wait its turn, so the time that this one spent in queues is no part of its cost.
    let work = Duration::from_micros(finish.work_us.into());
    leave_to_lineage(tables.objects(), finish, |blob| match blob_replicator.progress(blob.id) {
        // It has been priced before.
        Some(_) => Duration::MAX,
        None => work + REBUILD_OVERHEAD + inputs.cost_for(cx.now, blob, &mut blob_replicator.shared_inputs),
    });
}

/// A re-run's results only carry the bytes to the shard that has lost them, so they take no room on any disk.
pub(crate) fn price_rerun(objects: &Objects, finish: &mut Finish) {
    leave_to_lineage(objects, finish, |_| REBUILD_BUDGET);
}

fn leave_to_lineage(objects: &Objects, finish: &mut Finish, mut cost_for: impl FnMut(&Blob) -> Duration) {
    // An error says where and when it was raised.
    for value in finish.results.iter_mut().filter(|value| !value.is_error) {
        let Body::Blob(blob) = &mut value.body else { continue };
        let cost = cost_for(blob);
        if cost <= REBUILD_BUDGET && !objects.contains(blob.id.object()) {
            blob.rebuild_us = cost.as_micros() as u32;
        }
    }
}
