//! Bounds how many processes blocked tasks have.
//!
//! Beyond the bound a task is *evicted*: its worker is ended, and its read stays open. Once that could be answered the
//! task runs again, at no cost in retries. Nothing of this is in the log, so a new primary simply runs it.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{CallerId, Duration, Map, Set, TaskId, Time};

use super::reads::ReadId;
use crate::shard::execution::Attempt;
use crate::shard::log::ShardLog;

/// A task that would be woken by its timeout sooner than this is left as it is.
pub(super) const LEAST_EVICTION: Duration = Duration::from_secs(5);
/// A task must have been blocked for this many times as long as it had run, so that re-runs cost little of any wait.
const WORK_WEIGHT: u32 = 10;
/// That grace ends once twice the bound and this many are blocked. Or quick tasks would pile up beside slow ones.
const EXTRA_IN_GRACE: usize = 8;

#[derive(Default)]
pub(super) struct Eviction {
    /// The blocked reads whose workers have had no offer, by when they may have one.
    candidates: BTreeSet<(Time, ReadId)>,
    due: BTreeMap<ReadId, Time>,
    offer_at: Option<Time>,
    by_task: Map<TaskId, ReadId>,
    by_read: BTreeMap<ReadId, TaskId>,
    /// The programs of which a woken task has not done as it did before. Each might make its whole subtree again.
    unrepeatable: Set<CallerId>,
}

impl Eviction {
    /// A task that holds more than cores is bounded by that, and may be using it as a lock.
    /// One whose process has run others may depend on what they left in it.
    pub fn allows(&mut self, shard_log: &ShardLog, attempt: &Attempt) -> bool {
        let Some((work_item, step)) =
            shard_log.tables().work_item(attempt.step.work_item).zip(shard_log.tables().step(attempt.step))
        else {
            return false;
        };
        let (spec, is_behind) = (work_item.spec(), attempt.has_more_to_replay(step));
        if attempt.follows_eviction() && (attempt.findings.has_warned() || attempt.owes_calls(step)) {
            self.unrepeatable.insert(spec.driver);
        }
        let holds_only_cores = work_item.demand().resources.other.is_empty() && spec.group().is_none();
        let may_run_again = work_item.actor.is_none()
            && work_item.demand().max_retries > 0
            && spec.stream().is_none()
            && !attempt.is_warm();
        let is_cancelled = shard_log.tables().cancellation(attempt.step).is_some();
        holds_only_cores && may_run_again && !is_behind && !is_cancelled && !self.unrepeatable.contains(&spec.driver)
    }

    pub fn add_candidate(&mut self, now: Time, read: ReadId, attempt: &Attempt) {
        let due = now + (now - attempt.started_at()) * WORK_WEIGHT;
        self.due.insert(read, due);
        self.candidates.insert((due, read));
    }

    /// A read whose worker is to have an offer.
    pub fn poll(&mut self, now: Time, bound: usize) -> Option<ReadId> {
        let has_grace = self.candidates.len() <= bound.saturating_mul(2).saturating_add(EXTRA_IN_GRACE);
        let first = self.candidates.first().filter(|_| self.candidates.len() > bound);
        self.offer_at = first.map(|(due, _)| if has_grace { *due } else { now });
        let (_, read) = self.offer_at.filter(|at| *at <= now).and_then(|_| self.candidates.pop_first())?;
        self.due.remove(&read);
        Some(read)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.offer_at
    }

    pub fn begin(&mut self, read: ReadId, task: TaskId) {
        self.by_task.insert(task, read);
        self.by_read.insert(read, task);
    }

    pub fn read_of(&self, task: TaskId) -> Option<ReadId> {
        self.by_task.get(&task).copied()
    }

    pub fn task_of(&self, read: ReadId) -> Option<TaskId> {
        self.by_read.get(&read).copied()
    }

    /// The read is over. Returns its task, if that is evicted.
    pub fn remove(&mut self, read: ReadId) -> Option<TaskId> {
        self.due.remove(&read).into_iter().for_each(|due| _ = self.candidates.remove(&(due, read)));
        self.by_read.remove(&read).inspect(|task| _ = self.by_task.remove(task))
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::SessionId;

    use super::*;

    #[test]
    fn far_beyond_the_bound_the_cheapest_tasks_have_offers_before_they_are_due() {
        let mut eviction = Eviction::default();
        let blocked = (1..=20).map(|number| (Time(number), ReadId { session: SessionId(number), number }));
        eviction.candidates.extend(blocked);
        let offers = Vec::from_iter(std::iter::from_fn(|| eviction.poll(Time(0), 4)).map(|read| read.number));
        assert_eq!((offers, eviction.deadline()), (vec![1, 2, 3, 4], Some(Time(5))));
    }
}
