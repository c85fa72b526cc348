//! Finds out which kinds of work are backing up on this node, and tells the shards that submit them.
//!
//! Only a step that could have run counts. One that waits for its arguments to be computed says nothing about overload,
//! and neither does one that runs long.

use std::collections::{BTreeSet, VecDeque};

use upwell_protocol::{Duration, PlacementMessage, ShardId, Spec, TaskId, Time};
use upwell_store::tables::{Progress, StepId};

use super::executor::Executor;
use crate::context::Context;
use crate::shard::log::ShardLog;

/// A step is late if it has not begun after this long.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// One task and one call are followed in this long, whatever the rate.
const SAMPLE_GAP: Duration = Duration::from_millis(20);
/// Up to this many are followed besides.
const SPARE_SAMPLES: usize = 256;
const REVIEW_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Lateness {
    /// Each with the time at which it becomes late.
    samples: VecDeque<(Time, StepId)>,
    next_task_at: Time,
    last_owner: Option<ShardId>,
    next_call_at: Time,
    review_at: Time,
}

impl Lateness {
    pub fn note_queued_task(&mut self, now: Time, task: TaskId) {
        // Tasks come in bursts, and those of one shard may never be the first.
        let is_of_another_shard = self.last_owner != Some(task.owner()) && self.samples.len() < SPARE_SAMPLES;
        if now >= self.next_task_at || is_of_another_shard {
            (self.next_task_at, self.last_owner) = (now + SAMPLE_GAP, Some(task.owner()));
            self.samples.push_back((now + LATE_AFTER, StepId { work_item: task, index: 0 }));
        }
    }

    pub fn note_queued_call(&mut self, now: Time, call: StepId) {
        if now >= self.next_call_at {
            self.next_call_at = now + SAMPLE_GAP;
            self.samples.push_back((now + LATE_AFTER, call));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.samples.front().map(|(at, _)| self.review_at.max(*at))
    }
}

pub(super) fn report(cx: &mut Context, shard_log: &ShardLog, executor: &mut Executor) {
    if executor.lateness.deadline().is_none_or(|at| cx.now < at) {
        return;
    }
    executor.lateness.review_at = cx.now + REVIEW_GAP;
    let mut late = BTreeSet::new();
    while let Some((_, step)) = executor.lateness.samples.pop_front_if(|(at, _)| *at <= cx.now) {
        late.extend(waiting(shard_log, executor, step).map(|spec| (spec.id.owner(), spec.driver, &spec.label)));
    }
    for (shard, driver, function) in late {
        if let Some(primary) = cx.view.primary(shard) {
            cx.send(primary.node, PlacementMessage::Late { shard, driver, function: function.clone() });
        }
    }
}

/// The step's spec, if it is still here and has yet to begin.
fn waiting<'a>(shard_log: &'a ShardLog, executor: &Executor, id: StepId) -> Option<&'a Spec> {
    let tables = shard_log.tables();
    let step = tables.step(id).filter(|step| step.progress == Progress::Open)?;
    let is_waiting = match executor.instances.get(&id.work_item) {
        None => id.index == 0 && !executor.worker_pool.has_started(id.work_item),
        Some(instance) => match instance.in_flight().front() {
            Some(running) => running.index < id.index,
            None => {
                let next = tables.step(StepId { index: instance.next()?, ..id })?;
                !next.spec.needs.iter().any(|need| tables.objects().is_pending(*need))
            }
        },
    };
    is_waiting.then_some(&step.spec)
}
