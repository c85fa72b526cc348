//! The programs that an operator has stopped. A chain of brief tasks is never where a command last saw it, so each
//! shard remembers to start no more of it.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use upwell_protocol::CallerId;

use super::work_item::WorkItem;

/// By then nothing of the oldest is on its way anywhere.
const MAX_STOPPED_PROGRAMS: usize = 256;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Stops(VecDeque<CallerId>);

impl Stops {
    pub fn contains(&self, driver: CallerId) -> bool {
        self.0.contains(&driver)
    }

    /// Whether the work item is not to be started. A re-run only brings back what has finished.
    pub fn forbid(&self, work_item: &WorkItem) -> bool {
        !work_item.is_detached && !work_item.spec().id.is_rerun() && self.contains(work_item.spec().driver)
    }

    pub(super) fn add(&mut self, driver: CallerId) {
        if self.0.len() == MAX_STOPPED_PROGRAMS {
            self.0.pop_front();
        }
        self.0.push_back(driver);
    }
}
