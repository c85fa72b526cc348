//! Rations the placing of work items. A million can become ready at once, on a promotion or when one value is sealed,
//! and the node must go on answering its peers meanwhile.

use std::collections::VecDeque;

use upwell_protocol::{Duration, Lsn, TaskId, Time};

use crate::shard::log::ShardLog;

const PAUSE: Duration = Duration::from_millis(1);

pub(crate) struct Intake {
    waiting: VecDeque<TaskId>,
    work_items_per_turn: usize,
    /// The time of the latest turn, and how many work items were placed in it.
    turn: (Time, usize),
}

impl Intake {
    pub fn new(inherited: Vec<TaskId>, work_items_per_turn: usize) -> Self {
        Intake { waiting: inherited.into(), work_items_per_turn, turn: (Time(0), 0) }
    }

    /// Returns whether the work item may be placed now. If not, it will come out of [`Intake::poll`].
    pub fn admit(&mut self, now: Time, work_item: TaskId) -> bool {
        let is_admitted = self.spend(now);
        self.waiting.extend((!is_admitted).then_some(work_item));
        is_admitted
    }

    /// Inherited work items wait until the log that they came from is saved.
    pub fn poll(&mut self, now: Time, shard_log: &ShardLog) -> Option<TaskId> {
        if self.deadline(shard_log).is_none() || !self.spend(now) {
            return None;
        }
        let work_item = self.waiting.pop_front();
        if self.waiting.is_empty() {
            self.waiting.shrink_to(self.work_items_per_turn);
        }
        work_item
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn deadline(&self, shard_log: &ShardLog) -> Option<Time> {
        (!self.waiting.is_empty() && shard_log.is_saved(Lsn(0))).then_some(self.turn.0 + PAUSE)
    }

    fn spend(&mut self, now: Time) -> bool {
        self.turn = (now, if self.turn.0 == now { self.turn.1 + 1 } else { 1 });
        self.turn.1 <= self.work_items_per_turn
    }
}
