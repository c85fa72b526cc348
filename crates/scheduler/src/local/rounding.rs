//! Keeps a node's queues few when each task asks for an amount of its own, as of memory that follows its input's size.
//!
//! Each choice of a task looks at every queue. So once many differ only in their amounts, further tasks share queues
//! that wait for a little more than they ask for. Each takes only its own amounts as it starts.

use upwell_protocol::{Class, Duration, Resources, Shape, TaskId, Time};

use super::{Key, Local};

const MAX_EXACT_QUEUES: usize = 8;
/// An amount grows by less than one part in this many of itself...
const STEPS_PER_DOUBLING: i64 = 16;
/// ...or in this many of what the node has.
const STEPS_PER_NODE: i64 = 1024;
/// The little more may never come free, as when a parent holds the rest while it waits for its child.
const MAX_STALL: Duration = Duration::from_millis(500);

impl Local {
    /// The shape with which a work item is to be queued, if that is not its own.
    pub(super) fn rounded(&self, key @ (shape, mobility, program): &Key) -> Option<Shape> {
        let amounts = &shape.resources.other;
        let may_round = shape.class == Class::Task && shape.constraints.bundle_slot.is_none() && !amounts.is_empty();
        if !may_round || self.queues.len() < MAX_EXACT_QUEUES || self.queues.contains_key(key) {
            return None;
        }
        let is_alike = |(other, its_mobility, owner): &&Key| {
            (its_mobility, owner) == (mobility, program) && other.resources.other.keys().eq(amounts.keys())
        };
        self.queues.keys().filter(is_alike).nth(MAX_EXACT_QUEUES - 1)?;
        let mut rounded = shape.clone();
        // A share of a GPU says which devices it may have.
        for (name, amount) in rounded.resources.other.iter_mut().filter(|(name, _)| *name != "GPU") {
            let step = (*amount / STEPS_PER_DOUBLING).max(self.load.capacity.other.get(name)? / STEPS_PER_NODE).max(1);
            let most = self.load.free.other.get(name).filter(|free| *free >= amount).map_or(i64::MAX, |free| *free);
            let more = amount.checked_add(amount.wrapping_neg().rem_euclid(1 << step.ilog2()))?;
            *amount = more.min(most);
        }
        (rounded != *shape && self.load.capacity.covers(&rounded.resources)).then_some(rounded)
    }

    /// Gives up the tasks that their shapes keep waiting, and that might fit with their own.
    pub fn surrender_overstated(&mut self, now: Time) -> Vec<TaskId> {
        let (capacity, free) = (&self.load.capacity, &self.load.free);
        let overstated = |((shape, ..), queue): &(&Key, &super::Queue)| {
            let is_stalled = |least: &Resources| {
                queue.unserved_for(now) >= MAX_STALL && free.covers_other(least) && !free.covers_other(&shape.resources)
            };
            queue.least.as_ref().is_some_and(|least| !capacity.covers(&shape.resources) || is_stalled(least))
        };
        self.surrender_queues(self.queues.iter().filter(overstated).map(|(key, _)| key.clone()).collect())
    }
}
