//! Which of a worker's steps have been cancelled.

use std::collections::BTreeSet;

use upwell_protocol::TaskId;

#[derive(Default)]
pub struct Cancellations {
    steps: BTreeSet<TaskId>,
    pub listener: Option<Box<dyn Fn(TaskId) + Send>>,
}

impl Cancellations {
    pub fn add(&mut self, step: TaskId, has_begun: bool) {
        if self.steps.insert(step)
            && has_begun
            && let Some(listener) = &self.listener
        {
            listener(step);
        }
    }

    pub fn contains(&self, step: TaskId) -> bool {
        self.steps.contains(&step)
    }

    pub fn remove(&mut self, step: TaskId) {
        self.steps.remove(&step);
    }
}
