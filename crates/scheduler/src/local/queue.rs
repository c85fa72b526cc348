//! One program's waiting work items of one shape, and when they are better off on another node.

use std::collections::BTreeMap;

use upwell_protocol::{CallerId, Duration, Resources, Shape, SpillBatch, TaskId, Time};

use super::level::{Function, Level};
use crate::RunTime;
use crate::cost::{BULK_MOVE_WORK, Costs, LEAST_MOVE_TIME};

/// The longest that a trifle waits here.
const LONG_TIMEOUT: Duration = Duration::from_millis(200);
/// A queue of trifles is left to drain, unless none has started for this long, because other work has the cores.
pub(super) const STALL: Duration = Duration::from_millis(3);
const LONGEST_TIME_SLICE: Duration = Duration::from_millis(10);

/// Work items by depth. Running the deepest first finishes subtrees, which bounds how many parents are blocked; passing
/// on the shallowest gives another node the most work for one move.
#[derive(Default)]
pub(super) struct Queue {
    levels: BTreeMap<u32, Level>,
    pub len: u32,
    /// About how long each of the latest work items will run.
    pub run_time: Duration,
    /// The same by [`RunTime::quick`].
    quick_time: Duration,
    /// What it would take another node to fetch the arguments that were fetched here for the latest work item.
    pub refetch_time: Duration,
    pub began_at: Time,
    pub served_at: Time,
    /// It has been overtaken: see [`super::saving`].
    pub has_claim: bool,
    /// The latest work item is another node's spillback. Nodes that evened out such queues would all pick the same
    /// short one.
    pub has_forwarded_tasks: bool,
    /// The least that any has asked for, if that is less than its shape says: see [`super::rounding`].
    pub least: Option<Resources>,
    /// What each of those has asked for.
    pub asked: BTreeMap<TaskId, Resources>,
}

/// A work item that is to wait for a node's resources.
pub struct Arrival {
    pub work_item: TaskId,
    /// Its driver.
    pub program: CallerId,
    pub shape: Shape,
    pub function: Function,
    pub depth: u32,
    pub run_time: RunTime,
    /// Of its large arguments, if it has waited here for them.
    pub fetched_bytes: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum End {
    Shallowest,
    Oldest,
    Deepest,
}

impl Queue {
    pub fn new(now: Time, RunTime { usual, quick, .. }: RunTime) -> Self {
        Queue { run_time: usual, quick_time: quick, began_at: now, ..Queue::default() }
    }

    pub fn note_run_time(&mut self, run_time: RunTime) {
        self.run_time = (self.run_time * 15 + run_time.usual) / 16;
        self.quick_time = (self.quick_time * 15 + run_time.quick) / 16;
    }

    /// Where one more work item is to be put.
    pub fn admit(&mut self, depth: u32) -> &mut Level {
        self.len += 1;
        self.levels.entry(depth).or_default()
    }

    pub fn into_work_items(self) -> impl Iterator<Item = TaskId> {
        self.levels.into_values().flat_map(Level::into_work_items)
    }

    pub fn unserved_for(&self, now: Time) -> Duration {
        now - self.served_at.max(self.began_at)
    }

    pub fn has_consumers(&self) -> bool {
        self.levels.values().any(Level::has_consumers)
    }

    pub fn oldest_since(&self) -> Time {
        self.levels.values().map(|level| level.oldest().0).min().expect("an empty queue is removed")
    }

    pub fn shallowest_since(&self) -> Time {
        self.levels.values().next().expect("an empty queue is removed").oldest().0
    }

    /// When a work item that is free to leave should, if `cores` serve the queue.
    pub fn overflows_at(&self, costs: Costs, cores: u32) -> Time {
        let since = self.shallowest_since();
        let stalls_after = |time| (since.max(self.served_at) + time).min(since + LONG_TIMEOUT);
        match self.run_time {
            run_time if run_time < BULK_MOVE_WORK => stalls_after(STALL.max(costs.move_time())),
            _ if self.is_short(costs, cores) => stalls_after(costs.move_time()),
            _ => since + LEAST_MOVE_TIME,
        }
    }

    /// A queue that overflows gives up half of what set it off, or it would do so again with every work item that came.
    pub fn is_worth_keeping(&self, costs: Costs, cores: u32) -> bool {
        self.is_dear_to_move(costs) && self.drains_in(cores) < costs.move_time() / 2
    }

    /// Enough work items to keep a core busy for half as long as their move takes.
    pub fn spill_batch(&self, costs: Costs) -> Option<SpillBatch> {
        let work_items = || (costs.move_time() / 2).div_duration_f32(self.expected()).ceil() as u32;
        self.is_dear_to_move(costs).then(|| SpillBatch { work_items: work_items(), takes: costs.move_time() })
    }

    /// The same for a queue that flows, whose node has no CPU to spare for packets: enough to keep a core busy for as
    /// long as the move takes, and of tasks that are not quite brief too.
    pub fn flow_spill_batch(&self, costs: Costs) -> Option<SpillBatch> {
        let work_items = || costs.move_time().div_duration_f32(self.quick_time.max(BULK_MOVE_WORK)).ceil() as u32;
        costs.outweigh(self.quick_time).then(|| SpillBatch { work_items: work_items(), takes: costs.move_time() })
    }

    /// When a queue of [`super::Mobility::ForwardedTask`]s should leave, which costs them a second move.
    pub fn visit_ends_at(&self, costs: Costs, cores: u32) -> Time {
        let since = self.shallowest_since();
        match self.is_short_visit(costs, cores) {
            true => (since.max(self.served_at) + costs.move_time()).min(since + LONG_TIMEOUT),
            false => since + LEAST_MOVE_TIME,
        }
    }

    pub fn is_short_visit(&self, costs: Costs, cores: u32) -> bool {
        self.quick_time * self.len / cores < 2 * costs.move_time()
    }

    pub fn fits_in_a_time_slice(&self) -> bool {
        self.quick_time <= LONGEST_TIME_SLICE
    }

    pub fn is_dear_to_move(&self, costs: Costs) -> bool {
        self.run_time >= BULK_MOVE_WORK && costs.outweigh(self.expected())
    }

    /// Whether it is of brief work items that will run here sooner than they would elsewhere.
    pub fn is_short(&self, costs: Costs, cores: u32) -> bool {
        self.is_dear_to_move(costs) && self.drains_in(cores) < costs.move_time()
    }

    fn drains_in(&self, cores: u32) -> Duration {
        self.expected() * self.len / cores
    }

    fn expected(&self) -> Duration {
        RunTime { usual: self.run_time, quick: self.quick_time, is_known: true }.expected()
    }

    pub fn shallowest(&self) -> TaskId {
        self.levels.values().next().expect("an empty queue is removed").oldest().1
    }

    pub fn depth_at(&self, end: End) -> u32 {
        let level = match end {
            End::Shallowest => self.levels.first_key_value(),
            End::Oldest => self.levels.iter().min_by_key(|(_, level)| level.oldest().0),
            End::Deepest => self.levels.last_key_value(),
        };
        *level.expect("an empty queue is removed").0
    }

    /// The work item to run next.
    pub fn pop_next(&mut self, now: Time, end: End) -> Option<TaskId> {
        self.pop(end, |level| Some(level.pop_next(now)))
    }

    /// The work item to pass on next.
    pub fn pop_shallowest(&mut self) -> Option<TaskId> {
        self.pop(End::Shallowest, |level| Some(level.pop_oldest()))
    }

    /// One that could be next to run, if it is `wanted`.
    pub fn pop_if(&mut self, wanted: impl Fn(TaskId) -> bool) -> Option<TaskId> {
        self.pop(End::Deepest, |level| level.pop_if(wanted))
    }

    fn pop(&mut self, end: End, pop: impl FnOnce(&mut Level) -> Option<TaskId>) -> Option<TaskId> {
        let depth = self.depth_at(end);
        let level = self.levels.get_mut(&depth)?;
        let work_item = pop(level)?;
        if level.is_empty() {
            self.levels.remove(&depth);
        }
        self.len -= 1;
        Some(work_item)
    }
}
