//! Standing credit. While a node's spillback lasts, what a global scheduler has granted it at another node is renewed
//! by each result that comes back from there. That node is its *spill target*, and tasks leave for it without anyone
//! being asked.
//!
//! A spill target promises nothing and keeps no account. If it has no room after all, it passes tasks on or answers
//! late, and those tasks renew no credit.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, Map, NodeId, Shape, TaskId, Time, UNIT, Want};

/// Credit that has not been used for this long lapses.
const IDLE_LIFETIME: Duration = Duration::from_secs(5);
/// A brief task that takes this many times as long as a move should has met a queue.
const LATE_MOVES: u32 = 8;
/// A spill target's delay is the mean over about this many results.
const DELAY_MEMORY: u32 = 16;

#[derive(Default)]
pub(super) struct SpillTargets {
    spill_targets: BTreeMap<NodeId, SpillTarget>,
    away: Map<TaskId, Visit>,
    pub granted_at: Time,
}

/// Amounts are of CPU. A task counts as its [`share_of`] a core.
struct SpillTarget {
    /// Those that a global scheduler has found it fit for.
    shapes: Vec<Shape>,
    window: i64,
    /// All the CPU that it has.
    limit: i64,
    in_use: i64,
    /// From a task's leaving until its result is here.
    delay: Duration,
    used_at: Time,
}

struct Visit {
    spill_target: NodeId,
    share: i64,
    left_at: Time,
    /// Known only for brief tasks.
    late_at: Option<Time>,
}

/// The tasks of one spill batch share a core.
fn share_of(want: &Want) -> i64 {
    (want.shape.resources.cpu / want.spill_batch.map_or(1, |spill_batch| spill_batch.work_items.max(1).into())).max(1)
}

impl SpillTarget {
    fn has_room_for(&self, shape: &Shape) -> bool {
        self.in_use < self.window && self.shapes.contains(shape)
    }

    /// More may be away than the window holds, since a global scheduler's credit is spent whatever its size.
    fn narrow(&mut self, share: i64) {
        self.window = (self.window - share).max(0);
    }
}

impl SpillTargets {
    pub fn count(&self) -> u32 {
        self.spill_targets.len() as u32
    }

    /// In whole cores.
    pub fn windows(&self) -> u32 {
        (self.spill_targets.values().map(|spill_target| spill_target.window).sum::<i64>() / UNIT) as u32
    }

    pub fn have_room_for(&self, shape: &Shape) -> bool {
        self.spill_targets.values().any(|spill_target| spill_target.has_room_for(shape))
    }

    /// A global scheduler's credit for one task has been spent at `node`, which has `cpu` in all.
    pub fn widen(&mut self, now: Time, node: NodeId, cpu: i64, want: &Want, move_time: Duration) {
        let new =
            || SpillTarget { shapes: Vec::new(), window: 0, limit: cpu, in_use: 0, delay: move_time, used_at: now };
        let spill_target = self.spill_targets.entry(node).or_insert_with(new);
        if !spill_target.shapes.contains(&want.shape) {
            spill_target.shapes.push(want.shape.clone());
        }
        spill_target.window = (spill_target.window + share_of(want)).min(spill_target.limit);
        self.granted_at = now;
    }

    /// The quickest of those that have room.
    pub fn best(&self, shape: &Shape) -> Option<NodeId> {
        let roomy = self.spill_targets.iter().filter(|(_, spill_target)| spill_target.has_room_for(shape));
        let wait = |it: &SpillTarget| it.delay.as_micros() as i64 * (it.window + it.in_use) / it.window;
        roomy.min_by_key(|(_, spill_target)| wait(spill_target)).map(|(node, _)| *node)
    }

    pub fn has_room(&self, node: NodeId, shape: &Shape) -> bool {
        self.spill_targets.get(&node).is_some_and(|spill_target| spill_target.has_room_for(shape))
    }

    pub fn note_departure(&mut self, now: Time, task: TaskId, node: NodeId, want: &Want) {
        self.end_visit(task);
        let Some(spill_target) = self.spill_targets.get_mut(&node) else { return };
        let (share, late_at) =
            (share_of(want), want.spill_batch.map(|spill_batch| now + spill_batch.takes * LATE_MOVES));
        (spill_target.in_use, spill_target.used_at) = (spill_target.in_use + share, now);
        self.away.insert(task, Visit { spill_target: node, share, left_at: now, late_at });
    }

    pub fn handle_result(&mut self, now: Time, task: TaskId) {
        let Some((visit, spill_target)) = self.end_visit(task) else { return };
        spill_target.delay = (spill_target.delay * (DELAY_MEMORY - 1) + (now - visit.left_at)) / DELAY_MEMORY;
        if visit.late_at.is_some_and(|at| at < now) {
            // Only half, since it may be this node that was held up.
            spill_target.narrow(visit.share / 2);
        } else if spill_target.in_use + visit.share >= spill_target.window && spill_target.window > 0 {
            // As in TCP, a window that is full grows by one for each round trip.
            spill_target.window =
                (spill_target.window + (visit.share.pow(2) / spill_target.window).max(1)).min(spill_target.limit);
        }
    }

    pub fn handle_passed_on(&mut self, task: TaskId) {
        if let Some((visit, spill_target)) = self.end_visit(task) {
            spill_target.narrow(visit.share);
        }
    }

    pub fn close(&mut self, node: NodeId) {
        self.spill_targets.remove(&node);
    }

    fn end_visit(&mut self, task: TaskId) -> Option<(Visit, &mut SpillTarget)> {
        let visit = self.away.remove(&task)?;
        let spill_target = self.spill_targets.get_mut(&visit.spill_target)?;
        spill_target.in_use = (spill_target.in_use - visit.share).max(0);
        Some((visit, spill_target))
    }

    /// Forgets those that are not `usable`, those that are idle, and those with too little credit to be worth a trip.
    pub fn prune(&mut self, now: Time, mut usable: impl FnMut(NodeId) -> bool) {
        self.spill_targets.retain(|node, it| usable(*node) && now - it.used_at < IDLE_LIFETIME && it.window > UNIT / 4);
    }
}
