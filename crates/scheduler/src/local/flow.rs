//! How a node with lasting overflow passes it on: to its helpers, and through a global scheduler only to find more.

use upwell_protocol::{Class, Duration, NodeId, Parcel, Shape, ShardId, TaskId, Time, Want};

use super::queue::Queue;
use super::{Key, Local, Mobility};
use crate::RunTime;
use crate::cost::{BULK_MOVE_WORK, LEAST_MOVE_TIME};

/// Brief tasks wait for a move's time divided by this, so that several leave together.
const GATHERING: u32 = 2;
/// A queue that would take the helpers more round trips than this is a flood, and is offered to all.
const FLOOD_ROUND_TRIPS: u32 = 24;
/// Otherwise one more helper is sought once the queue has overflowed for a while. With this many that is a move's time,
/// and it grows with their square.
const USUAL_HELPERS: u32 = 5;

/// Whether a result says all that matters about a node's room for such a task.
fn can_flow(shape: &Shape) -> bool {
    shape.class == Class::Task && shape.resources.cpu > 0 && shape.resources.other.is_empty()
}

impl Local {
    /// Call in every turn. A node is `usable` if it works, and can be reached.
    pub fn poll_flow(&mut self, now: Time, usable: impl FnMut(NodeId) -> bool) {
        self.overflow.poll(now);
        self.load.is_overflowing = self.overflow.is_lasting();
        self.helpers.prune(now, usable);
    }

    /// One of this shard's own tasks has been surrendered for credit at `node`, which has `cpu` in all.
    pub fn note_credit_spent(&mut self, now: Time, task: TaskId, node: NodeId, cpu: i64, want: &Want) {
        if self.overflow.has_begun() && can_flow(&want.shape) && want.may_queue {
            self.helpers.widen(now, node, cpu, want, self.costs.move_time());
            self.helpers.note_departure(now, task, node, want);
        }
    }

    pub fn handle_result(&mut self, now: Time, task: TaskId) {
        self.helpers.handle_result(now, task);
    }

    /// The node that the task was sent to has sent it further.
    pub fn handle_passed_on(&mut self, task: TaskId) {
        self.helpers.handle_passed_on(task);
    }

    /// Each new process has its own copy of a function, and a node that passes nearly everything on is slow to learn of it.
    /// Until then it is taken to be like the rest, or the flow would break up into single tasks for all the cluster.
    pub(super) fn assume(&mut self, run_time: RunTime, shape: &Shape) -> RunTime {
        if run_time.is_known && can_flow(shape) {
            self.last_run_time = run_time;
        }
        let is_assumed = !run_time.is_known && self.last_run_time.is_known && self.overflow.is_lasting();
        if is_assumed && self.last_run_time.usual >= BULK_MOVE_WORK && can_flow(shape) {
            self.last_run_time
        } else {
            run_time
        }
    }

    fn flows(&self, (shape, mobility, _): &Key, queue: &Queue) -> bool {
        self.overflow.is_lasting() && *mobility == Mobility::Free && queue.run_time >= BULK_MOVE_WORK && can_flow(shape)
    }

    /// From the first sign of lasting overflow, so that the first helpers too are found for parcels.
    pub(super) fn parcel(&self, (shape, mobility, _): &Key, queue: &Queue) -> Option<Parcel> {
        let may_flow = self.overflow.has_begun()
            && *mobility == Mobility::Free
            && queue.run_time >= BULK_MOVE_WORK
            && can_flow(shape);
        if may_flow { queue.flow_parcel(self.costs) } else { queue.parcel(self.costs) }
    }

    /// The queues that a helper has room for, and when each should make use of it. The results of another shard's tasks
    /// would not come back `here`.
    fn flowing(&self, here: ShardId) -> impl Iterator<Item = (&Key, &Queue, Time)> {
        let open = self.queues.iter().filter(move |(key, queue)| {
            self.flows(key, queue) && queue.shallowest().owner() == here && self.helpers.have_room_for(&key.0)
        });
        open.map(|(key, queue)| {
            let gathering = queue.flow_parcel(self.costs).map_or(Duration::ZERO, |parcel| parcel.takes / GATHERING);
            (key, queue, queue.shallowest_since() + gathering.max(LEAST_MOVE_TIME))
        })
    }

    pub fn flow_at(&self, here: ShardId) -> Option<Time> {
        self.flowing(here).map(|(_, _, at)| at).min()
    }

    /// Gives up tasks that should leave now, and says for which helper.
    pub fn surrender_to_helper(&mut self, now: Time, here: ShardId) -> Option<(NodeId, Vec<TaskId>)> {
        let (key, queue, _) = self.flowing(here).find(|(_, _, at)| *at <= now)?;
        let (key, want, cores) = (key.clone(), self.want(key, queue), self.task_cores());
        let (helper, mut tasks) = (self.helpers.best(&key.0)?, Vec::new());
        // Younger tasks share the trip, unless they are next for a core here.
        let should_leave = |queue: &Queue| {
            let is_due = queue.shallowest_since() + LEAST_MOVE_TIME <= now || queue.len > cores;
            is_due && queue.shallowest().owner() == here
        };
        // A parcel leaves whole, even if that overfills the window, or trips would become ever smaller.
        let parcel = want.parcel.map_or(0, |parcel| parcel.jobs as usize);
        while self.queues.get(&key).is_some_and(should_leave)
            && (tasks.len() < parcel || self.helpers.has_room(helper, &key.0))
        {
            self.overflow.note_passed();
            let task = self.pop_with(&key, Queue::pop_shallowest)?;
            self.helpers.note_departure(now, task, helper, &want);
            tasks.push(task);
        }
        Some((helper, tasks))
    }

    /// For a queue of brief tasks that flows: how many of them its helpers can be left to deal with.
    pub(super) fn left_to_helpers(&self, key: &Key, queue: &Queue) -> Option<u32> {
        let parcel = queue.flow_parcel(self.costs).filter(|_| self.flows(key, queue))?;
        Some((FLOOD_ROUND_TRIPS * self.helpers.windows()).saturating_mul(parcel.jobs))
    }

    /// When to ask a global scheduler about a queue that `overflows_at`. Were that done whenever the helpers were held up
    /// for a moment, the node would soon have tried every other.
    pub(super) fn asks_at(&self, key: &Key, queue: &Queue, overflows_at: Time) -> Time {
        match self.left_to_helpers(key, queue) {
            Some(left) if queue.len <= left => {
                overflows_at.max(self.helpers.granted_at)
                    + self.costs.move_time() * self.helpers.count().pow(2) / USUAL_HELPERS.pow(2)
            }
            _ => overflows_at,
        }
    }
}
