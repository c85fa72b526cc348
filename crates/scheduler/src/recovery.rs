//! The lane in which one shard's lost values are recomputed: narrow while the cluster is busy,
//! and wide while it is not.
//!
//! It rations time rather than slots. A re-run may have to wait for other re-runs, so slots could all be held by those
//! that wait.

use upwell_protocol::{Duration, TaskId, Time, UNIT, earliest};

/// However busy the cluster is, recovery may have this share of it, or half of the lost node's cores if that is less.
const FLOOR_PERCENT: i64 = 8;
/// However idle it is, the one node that now has the shard could not keep more than a few nodes busy.
const CEILING_NODES: i64 = 8;
/// The lane doubles while this share of the cluster's cores is free...
const IDLE_PERCENT: u8 = 30;
/// ...and halves while less than this is.
const BUSY_PERCENT: u8 = 15;
const GAUGE_GAP: Duration = Duration::from_millis(50);
/// How far ahead of its ration the lane may get, so that a small recovery is not slowed at all.
const BURST: Duration = Duration::from_millis(200);

/// The least and the most CPU that a lane may use.
#[derive(Clone, Copy, Debug)]
pub struct LaneLimits {
    floor: i64,
    ceiling: i64,
}

impl LaneLimits {
    pub fn new(lost_node_cpu: i64, cluster_cpu: i64) -> Self {
        let (node, cluster) = (lost_node_cpu.max(UNIT), cluster_cpu.max(UNIT));
        LaneLimits { floor: (cluster * FLOOR_PERCENT / 100).min(node / 2), ceiling: cluster.min(node * CEILING_NODES) }
    }
}

#[derive(Default)]
pub struct RecoveryLane {
    /// The latest goes first, so that what a re-run lacks is made before anything else is begun.
    waiting: Vec<TaskId>,
    /// The CPU that it may use, or 0 before it is first needed.
    width: i64,
    /// When all that has been admitted will be done, at that width.
    paid_until: Time,
    gauge_at: Time,
}

impl RecoveryLane {
    pub fn push(&mut self, now: Time, task: TaskId) {
        if self.waiting.is_empty() && self.paid_until + BURST <= now {
            // What the cluster was like last time says nothing now.
            self.width = 0;
        }
        self.waiting.push(task);
    }

    /// The next task that may run again. [`RecoveryLane::charge`] follows if it does.
    pub fn admit(&mut self, now: Time) -> Option<TaskId> {
        self.waiting.pop_if(|_| self.paid_until <= now + BURST)
    }

    pub fn charge(&mut self, now: Time, cost: Duration, limits: LaneLimits) {
        self.width = self.width.clamp(limits.floor, limits.ceiling);
        self.paid_until = self.paid_until.max(now) + cost.mul_f64(UNIT as f64 / self.width as f64);
    }

    /// Whether to ask a global scheduler now how busy the cluster is.
    pub fn poll_gauge(&mut self, now: Time) -> bool {
        let is_due = !self.waiting.is_empty() && self.gauge_at <= now;
        if is_due {
            self.gauge_at = now + GAUGE_GAP;
        }
        is_due
    }

    pub fn handle_gauge(&mut self, now: Time, free_percent: u8, limits: LaneLimits) {
        let old = self.width.clamp(limits.floor, limits.ceiling);
        self.width = match free_percent {
            IDLE_PERCENT.. => (old * 2).min(limits.ceiling),
            BUSY_PERCENT.. => old,
            _ => (old / 2).max(limits.floor),
        };
        self.paid_until = now + (self.paid_until.max(now) - now).mul_f64(old as f64 / self.width as f64);
    }

    pub fn deadline(&self) -> Option<Time> {
        let room_at = Time(0) + (self.paid_until - Time(0)).saturating_sub(BURST);
        earliest([Some(room_at), Some(self.gauge_at)]).filter(|_| !self.waiting.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{CallerId, Epoch, ShardId};

    use super::*;

    const COST: Duration = Duration::from_millis(50);

    fn task(position: u64) -> TaskId {
        TaskId { caller: CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 }, position }
    }

    /// The cores that recovery keeps busy for ten seconds, in a cluster of 100 that has lost a node of 20.
    fn cores_used(free_percent: u8) -> u32 {
        let (mut lane, limits) = (RecoveryLane::default(), LaneLimits::new(20 * UNIT, 100 * UNIT));
        (0..100_000).for_each(|position| lane.push(Time(0), task(position)));
        let mut admitted = 0;
        while let Some(now) = lane.deadline().filter(|at| *at < Time(0) + Duration::from_secs(10)) {
            while lane.admit(now).is_some() {
                lane.charge(now, COST, limits);
                admitted += 1;
            }
            if lane.poll_gauge(now) {
                lane.handle_gauge(now, free_percent, limits);
            }
        }
        (COST * admitted).as_secs() as u32 / 10
    }

    #[test]
    fn recovery_takes_a_small_share_of_a_busy_cluster() {
        assert_eq!(cores_used(0), 8);
    }

    #[test]
    fn recovery_takes_what_an_idle_cluster_has() {
        assert!(cores_used(90) >= 95);
    }

    #[test]
    fn what_a_rerun_lacks_goes_before_older_demands() {
        let mut lane = RecoveryLane::default();
        (0..3).for_each(|position| lane.push(Time(0), task(position)));
        assert_eq!(lane.admit(Time(0)), Some(task(2)));
    }
}
