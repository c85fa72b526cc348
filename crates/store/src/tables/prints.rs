//! Which prints of this shard's open steps have been sent to be kept. See journal/exact-output.md.
//!
//! A step's latest prints are known by their keys, so a replay may give them in another order, or say something else.
//! All before those are known by their numbers alone, so there is no limit beyond which a replay is kept again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use upwell_protocol::jobs::{JobNews, JobNote};
use upwell_protocol::{CallerId, ShardId, TaskId};

use super::Tables;
use super::delivery::Delivery;
use super::record::ShardMessage;

const MAX_KEYS: usize = 8192;

pub(super) type OpenSteps = BTreeMap<TaskId, Printed>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Printed {
    /// The greatest number whose key has been dropped.
    forgotten: u64,
    keys: BTreeSet<u64>,
    /// The same with their numbers, oldest first.
    order: VecDeque<(u64, u64)>,
}

impl Printed {
    fn has(&self, number: u64, key: u64) -> bool {
        (1..=self.forgotten).contains(&number) || self.keys.contains(&key)
    }

    fn add(&mut self, number: u64, key: u64) {
        self.keys.insert(key);
        self.order.push_back((number, key));
        if self.order.len() > MAX_KEYS
            && let Some((number, key)) = self.order.pop_front()
        {
            self.keys.remove(&key);
            self.forgotten = self.forgotten.max(number);
        }
    }
}

/// An actor's threads that belong to no call count as one step, which never ends. A replay repeats only the last turn of
/// each, so they need no numbers. Their updates of metrics have keys here too.
fn step_or_threads(work_item: TaskId, step: Option<TaskId>) -> TaskId {
    step.unwrap_or(TaskId { position: !work_item.position, ..work_item })
}

pub(super) fn note(tables: &mut Tables, (work_item, step): (TaskId, Option<TaskId>), number: u64, key: u64) {
    tables.prints.entry(&tables.work_items, work_item, step_or_threads(work_item, step)).add(number, key);
}

impl Tables {
    pub fn has_printed(&self, work_item: TaskId, step: Option<TaskId>, number: u64, key: u64) -> bool {
        self.prints.get(work_item, step_or_threads(work_item, step)).is_some_and(|it| it.has(number, key))
    }
}

pub(super) fn keep(
    d: &mut Delivery,
    (work_item, step): (TaskId, Option<TaskId>),
    number: u64,
    driver: CallerId,
    note: Box<JobNote>,
) {
    if let JobNews::Printed { key, .. } = note.news {
        self::note(d.tables, (work_item, step), number, key);
        // What a job's actor prints for another program's call is that job's output too.
        if let Some(own) = d.tables.work_items.get(&work_item).map(|it| it.spec().driver).filter(|it| *it != driver) {
            d.send(own.shard, ShardMessage::Job(own, note.clone()));
        }
        d.send(driver.shard, ShardMessage::Job(driver, note));
    }
}

/// The work item is about to move.
pub(super) fn send_ahead(d: &mut Delivery, work_item: TaskId, to: ShardId) {
    if let Some(steps) = d.tables.prints.take(work_item) {
        d.send(to, ShardMessage::Prints(work_item, steps));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The keys that are kept of one attempt.
    fn attempt(printed: &mut Printed, keys: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let is_news =
            |&(number, key): &(u64, u64)| (!printed.has(number, key)).then(|| printed.add(number, key)).is_some();
        (1..).zip(keys).filter(is_news).map(|(_, key)| key).collect()
    }

    #[test]
    fn a_replay_of_any_length_adds_only_what_lies_beyond_the_lost_attempt() {
        let mut printed = Printed::default();
        assert_eq!(attempt(&mut printed, 0..50_000).len(), 50_000);
        assert_eq!(attempt(&mut printed, 0..50_002), [50_000, 50_001]);
    }

    #[test]
    fn recent_prints_may_come_in_another_order_or_differ() {
        let mut printed = Printed::default();
        attempt(&mut printed, [1, 2, 4]);
        assert_eq!(attempt(&mut printed, [2, 1, 3, 4, 5]), [3, 5]);
        assert_eq!(attempt(&mut printed, [7]), [7]);
    }
}
