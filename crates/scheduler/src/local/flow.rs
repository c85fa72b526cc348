//! How a node with lasting spillback passes it on: to its spill targets, and through a global scheduler only to find
//! more.

use upwell_protocol::{Class, Duration, NodeId, Shape, ShardId, SpillBatch, TaskId, Time, Want};

use super::queue::Queue;
use super::{Key, Local, Mobility};
use crate::RunTime;
use crate::cost::{BULK_MOVE_WORK, LEAST_MOVE_TIME};

/// Brief tasks wait for a move's time divided by this, so that several leave together.
const GATHERING: u32 = 2;
/// A queue that would take the spill targets more round trips than this is a flood, and is offered to all.
const FLOOD_ROUND_TRIPS: u32 = 24;
/// Otherwise one more spill target is sought once the queue has overflowed for a while. With this many that is a move's
/// time, and it grows with their square.
const USUAL_SPILL_TARGETS: u32 = 5;

/// Whether a result says all that matters about a node's room for such a task.
fn can_flow(shape: &Shape) -> bool {
    shape.class == Class::Task && shape.resources.cpu > 0 && shape.resources.other.is_empty()
}

impl Local {
    /// Call in every turn. A node is `usable` if it works, and can be reached.
    pub fn poll_flow(&mut self, now: Time, usable: impl FnMut(NodeId) -> bool) {
        self.spillback.poll(now);
        self.load.is_overflowing = self.spillback.is_lasting();
        self.spill_targets.prune(now, usable);
    }

    /// One of this shard's own tasks has been surrendered for credit at `node`, which has `cpu` in all.
    pub fn note_credit_spent(&mut self, now: Time, task: TaskId, node: NodeId, cpu: i64, want: &Want) {
        if self.spillback.has_begun() && can_flow(&want.shape) && want.may_queue {
            self.spill_targets.widen(now, node, cpu, want, self.costs.move_time());
            self.spill_targets.note_departure(now, task, node, want);
        }
    }

    pub fn handle_result(&mut self, now: Time, task: TaskId) {
        self.spill_targets.handle_result(now, task);
    }

    pub fn handle_full(&mut self, spill_target: NodeId) {
        self.spill_targets.close(spill_target);
    }

    /// The node that the task was sent to has sent it further.
    pub fn handle_passed_on(&mut self, task: TaskId) {
        self.spill_targets.handle_passed_on(task);
    }

    /// Each new process has its own copy of a function, and a node that passes nearly everything on is slow to learn of
    /// it. Until then it is taken to be like the rest, or the flow would break up into single tasks for all the
    /// cluster.
    pub(super) fn assume(&mut self, run_time: RunTime, shape: &Shape) -> RunTime {
        if run_time.is_known && can_flow(shape) {
            self.last_run_time = run_time;
        }
        let is_assumed = !run_time.is_known && self.last_run_time.is_known && self.spillback.is_lasting();
        if is_assumed && self.last_run_time.usual >= BULK_MOVE_WORK && can_flow(shape) {
            self.last_run_time
        } else {
            run_time
        }
    }

    fn flows(&self, (shape, mobility, _): &Key, queue: &Queue) -> bool {
        self.spillback.is_lasting()
            && *mobility == Mobility::Free
            && queue.run_time >= BULK_MOVE_WORK
            && can_flow(shape)
            && self.crowded_cores().is_none()
    }

    /// From the first sign of lasting spillback, so that the first spill targets too are found for spill batches.
    pub(super) fn spill_batch(&self, (shape, mobility, _): &Key, queue: &Queue) -> Option<SpillBatch> {
        let may_flow = self.spillback.has_begun()
            && *mobility == Mobility::Free
            && queue.run_time >= BULK_MOVE_WORK
            && can_flow(shape);
        if may_flow { queue.flow_spill_batch(self.costs) } else { queue.spill_batch(self.costs) }
    }

    /// The queues that a spill target has room for, and when each should make use of it. The results of another shard's
    /// tasks would not come back `here`.
    fn flowing(&self, here: ShardId) -> impl Iterator<Item = (&Key, &Queue, Time)> {
        let open = self.queues.iter().filter(move |(key, queue)| {
            self.flows(key, queue) && queue.shallowest().owner() == here && self.spill_targets.have_room_for(&key.0)
        });
        open.map(|(key, queue)| {
            let gathering =
                queue.flow_spill_batch(self.costs).map_or(Duration::ZERO, |spill_batch| spill_batch.takes / GATHERING);
            (key, queue, queue.shallowest_since() + gathering.max(LEAST_MOVE_TIME))
        })
    }

    pub fn flow_at(&self, here: ShardId) -> Option<Time> {
        self.flowing(here).map(|(_, _, at)| at).min()
    }

    /// Gives up tasks that should leave now, and says for which spill target.
    pub fn surrender_to_spill_target(&mut self, now: Time, here: ShardId) -> Option<(NodeId, Vec<TaskId>)> {
        let (key, queue, _) = self.flowing(here).find(|(_, _, at)| *at <= now)?;
        let (key, want, cores) = (key.clone(), self.want(key, queue), self.task_cores());
        let (spill_target, mut tasks) = (self.spill_targets.best(&key.0)?, Vec::new());
        // Younger tasks share the trip, unless they are next for a core here.
        let should_leave = |queue: &Queue| {
            let is_due = queue.shallowest_since() + LEAST_MOVE_TIME <= now || queue.len > cores;
            is_due && queue.shallowest().owner() == here
        };
        // A spill batch leaves whole, even if that overfills the window, or trips would become ever smaller.
        let spill_batch = want.spill_batch.map_or(0, |spill_batch| spill_batch.work_items as usize);
        while self.queues.get(&key).is_some_and(should_leave)
            && (tasks.len() < spill_batch || self.spill_targets.has_room(spill_target, &key.0))
        {
            self.spillback.note_passed();
            let (task, _) = self.pop_with(&key, Queue::pop_shallowest)?;
            self.spill_targets.note_departure(now, task, spill_target, &want);
            tasks.push(task);
        }
        Some((spill_target, tasks))
    }

    /// For a queue of brief tasks that flows: how many of them its spill targets can be left to deal with.
    pub(super) fn left_to_spill_targets(&self, key: &Key, queue: &Queue) -> Option<u32> {
        let spill_batch = queue.flow_spill_batch(self.costs).filter(|_| self.flows(key, queue))?;
        Some((FLOOD_ROUND_TRIPS * self.spill_targets.windows()).saturating_mul(spill_batch.work_items))
    }

    /// When to ask a global scheduler about a queue that `overflows_at`. Were that done whenever the spill targets were
    /// held up for a moment, the node would soon have tried every other.
    pub(super) fn asks_at(&self, key: &Key, queue: &Queue, overflows_at: Time) -> Time {
        match self.left_to_spill_targets(key, queue) {
            Some(left) if queue.len <= left => {
                overflows_at.max(self.spill_targets.granted_at)
                    + self.costs.move_time() * self.spill_targets.count().pow(2) / USUAL_SPILL_TARGETS.pow(2)
            }
            _ => overflows_at,
        }
    }
}
