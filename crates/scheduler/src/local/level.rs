//! The waiting work items of one queue at one depth, and which of them is next.
//!
//! They go in the order of their coming until they are a backlog. Then *consumers*, which take refs, go before the
//! rest, so that results are used up as they are made. The function whose work items began to wait last is the furthest
//! down a pipeline. Other functions take turns.

use std::collections::VecDeque;

use upwell_protocol::{ObjectId, TaskId, Time};

use crate::OVERDUE;

/// For consumers, and as many for the rest. Further functions share the last.
const MAX_LANES: usize = 8;
/// Consumers may never stop coming, so a function gets a turn once this many have gone before it.
pub(super) const MAX_OVERTAKES: u32 = 32;

/// What a work item runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Function {
    pub code: Option<ObjectId>,
    pub is_consumer: bool,
}

#[derive(Default)]
pub(super) struct Level {
    /// None is empty. The oldest is first.
    lanes: Vec<Lane>,
}

struct Lane {
    function: Function,
    work_items: VecDeque<(Time, TaskId)>,
    overtakes: u32,
}

impl Level {
    fn lane(&mut self, function: Function) -> &mut Lane {
        let alike = || self.lanes.iter().enumerate().filter(|(_, it)| it.function.is_consumer == function.is_consumer);
        let found = alike().find(|(_, lane)| lane.function == function).or_else(|| alike().nth(MAX_LANES - 1));
        let index = found.map(|(index, _)| index).unwrap_or_else(|| {
            self.lanes.push(Lane { function, work_items: VecDeque::new(), overtakes: 0 });
            self.lanes.len() - 1
        });
        &mut self.lanes[index]
    }

    pub fn push(&mut self, now: Time, work_item: TaskId, function: Function) {
        self.lane(function).work_items.push_back((now, work_item));
    }

    pub fn put_back(&mut self, now: Time, work_item: TaskId, function: Function) {
        let work_items = &mut self.lane(function).work_items;
        work_items.push_front((work_items.front().map_or(now, |(since, _)| *since), work_item));
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    pub fn has_consumers(&self) -> bool {
        self.lanes.iter().any(|lane| lane.function.is_consumer)
    }

    pub fn into_work_items(self) -> impl Iterator<Item = TaskId> {
        self.lanes.into_iter().flat_map(|lane| lane.work_items).map(|(_, work_item)| work_item)
    }

    fn oldest_lane(&self) -> usize {
        (0..self.lanes.len()).min_by_key(|lane| self.lanes[*lane].work_items[0]).expect("an empty level is removed")
    }

    /// The work item that has waited longest, and since when.
    pub fn oldest(&self) -> (Time, TaskId) {
        self.lanes[self.oldest_lane()].work_items[0]
    }

    pub fn pop_oldest(&mut self) -> TaskId {
        self.pop(self.oldest_lane())
    }

    pub fn pop_next(&mut self, now: Time) -> TaskId {
        if self.lanes.len() == 1 || now - self.oldest().0 < OVERDUE {
            return self.pop_oldest();
        }
        let most_overtaken = (0..self.lanes.len()).max_by_key(|lane| self.lanes[*lane].overtakes).unwrap_or(0);
        let consumers = self.lanes.iter().rposition(|lane| lane.function.is_consumer);
        let next = consumers.filter(|_| self.lanes[most_overtaken].overtakes < MAX_OVERTAKES).unwrap_or(most_overtaken);
        self.lanes.iter_mut().for_each(|lane| lane.overtakes += 1);
        self.pop(next)
    }

    /// The first work item of any function, if it is `wanted`.
    pub fn pop_if(&mut self, wanted: impl Fn(TaskId) -> bool) -> Option<TaskId> {
        self.lanes.iter().position(|lane| wanted(lane.work_items[0].1)).map(|lane| self.pop(lane))
    }

    fn pop(&mut self, index: usize) -> TaskId {
        let lane = &mut self.lanes[index];
        let (_, work_item) = lane.work_items.pop_front().expect("an empty lane is removed");
        lane.overtakes = 0;
        if lane.work_items.is_empty() {
            self.lanes.remove(index);
        }
        work_item
    }
}
