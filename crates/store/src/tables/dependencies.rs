//! What a pending value is waiting for, as far as this shard's tables can tell.

use upwell_protocol::{Dependency, ObjectId, ShardId, Spec, TaskId};

use super::Tables;

impl Tables {
    /// The next thing on the way to the value, and where that is. `None` if the value is not pending.
    pub fn dependency_of(&self, value: ObjectId) -> Option<(ShardId, Dependency)> {
        if !self.objects.is_pending(value) {
            return None;
        }
        match self.objects.source(value) {
            Some(lender) => Some((lender, Dependency::Value(value))),
            None => self.whereabouts(value.task),
        }
    }

    /// An argument whose value is still to come.
    pub fn lacking_argument(&self, spec: &Spec) -> Option<ObjectId> {
        spec.needs.iter().copied().find(|id| self.objects.is_pending(*id))
    }

    /// Of a submission that was made here.
    fn whereabouts(&self, task: TaskId) -> Option<(ShardId, Dependency)> {
        if let Some(first) = self.call_queues.holding_up(task) {
            let lacking = self.lacking_argument(&first.spec).or(first.barrier)?;
            return Some((self.shard, Dependency::Value(lacking)));
        }
        match self.call_queues.find(task).map(|(_, actor)| actor).or(self.expectations.victim_of(task)) {
            Some(actor) => Some((self.host(actor), Dependency::Call(actor, task))),
            None => Some((self.expectations.leg(task).map_or(self.shard, |leg| leg.to), Dependency::Task(task))),
        }
    }
}
