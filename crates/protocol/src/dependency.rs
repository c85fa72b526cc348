//! The probe that finds out whether a driver's read is waiting for a quarantined shard.

use serde::{Deserialize, Serialize};

use crate::{ActorId, CallerId, ObjectId, ShardId, TaskId};

/// It follows what the read waits for from shard to shard, as a probe for deadlock does. It is dropped wherever work is
/// seen to go on, so one that comes back has met a quarantined shard at the end of every path that it took.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DependencyProbe {
    pub driver: CallerId,
    /// The number of the read.
    pub number: u64,
    /// What is still to be looked at, last first, and where. The read is stuck if all of these are.
    pub pending: Vec<(ShardId, Dependency)>,
    /// The last quarantined shard that it met.
    pub obstacle: Option<ShardId>,
    /// It is dropped when this runs out, since dependencies may form a cycle.
    pub steps_left: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dependency {
    Value(ObjectId),
    /// A task that has been sent to the shard, or a question that its registry is to answer.
    Task(TaskId),
    Call(ActorId, TaskId),
}

impl DependencyProbe {
    /// Where it goes next.
    pub fn destination(&self) -> ShardId {
        self.pending.last().map_or(self.driver.shard, |(shard, _)| *shard)
    }
}
