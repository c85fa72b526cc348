//! What a shard remembers of its open steps, so that a replay of one adds nothing twice. It moves with the work item.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use upwell_protocol::TaskId;

use super::work_items::WorkItems;

const FEW_WORK_ITEMS: usize = 1024;

/// By work item, and then by step.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct PerStep<T>(BTreeMap<TaskId, BTreeMap<TaskId, T>>);

impl<T: Default> PerStep<T> {
    pub fn get(&self, work_item: TaskId, step: TaskId) -> Option<&T> {
        self.0.get(&work_item)?.get(&step)
    }

    pub fn entry(&mut self, work_items: &WorkItems, work_item: TaskId, step: TaskId) -> &mut T {
        if self.0.len().next_power_of_two().max(FEW_WORK_ITEMS) == self.0.len() && !self.0.contains_key(&work_item) {
            // Those that have failed never finish.
            self.0.retain(|id, _| work_items.get(id).is_some_and(|it| !it.is_dead()));
        }
        self.0.entry(work_item).or_default().entry(step).or_default()
    }

    pub fn note_finish(&mut self, work_item: TaskId, step: TaskId) {
        if let Some(steps) = self.0.get_mut(&work_item)
            && steps.remove(&step).is_some()
            && steps.is_empty()
        {
            self.0.remove(&work_item);
        }
    }

    pub fn take(&mut self, work_item: TaskId) -> Option<BTreeMap<TaskId, T>> {
        self.0.remove(&work_item)
    }

    pub fn take_over(&mut self, work_item: TaskId, steps: BTreeMap<TaskId, T>) {
        self.0.insert(work_item, steps);
    }
}
