//! While one worker installs what a `runtime_env` needs, the tasks that need the same wait with no core and no process.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{TaskId, Variables};

use crate::shard::log::{ShardLog, Waiter};

#[derive(Default)]
pub(crate) struct Preparations(BTreeMap<Variables, Preparation>);

struct Preparation {
    /// The step within which it is made.
    step: TaskId,
    waiting: BTreeSet<TaskId>,
}

impl Preparations {
    /// Returns false if another step has begun the same.
    pub fn begin(&mut self, variables: Variables, step: TaskId) -> bool {
        self.0.entry(variables).or_insert_with(|| Preparation { step, waiting: BTreeSet::new() }).step == step
    }

    /// Returns whether the task must wait. If so, it will be retried.
    pub fn holds_back(&mut self, variables: Variables, task: TaskId) -> bool {
        !self.0.is_empty() && self.0.get_mut(&variables).map(|it| it.waiting.insert(task)).is_some()
    }

    /// The step has ended, or lost its worker.
    pub fn end(&mut self, shard_log: &mut ShardLog, step: TaskId) {
        self.0.retain(|_, preparation| {
            if preparation.step == step {
                preparation.waiting.iter().for_each(|task| shard_log.retry(Waiter::WorkItem(*task)));
            }
            preparation.step != step
        });
    }
}
