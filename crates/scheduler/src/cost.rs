//! What it costs to run a task anywhere but where it is. A task is *brief* only beside one of these costs, so every
//! such threshold is here.
//!
//! Costs in processor time follow from two that were measured once, and scale with the machine as the tasks do. Costs
//! in waiting follow from how long the shard's saves are taking now, and so from the round trip and the disks.

use upwell_protocol::Duration;
use upwell_protocol::session::{DISPATCH_BATCH_LIFETIME, UNHURRIED_BATCH_LIFETIME};

use crate::RunTime;

/// What a parent and its node spend on one more submission among many.
pub const SUBMIT_WORK: Duration = Duration::from_micros(12);
/// What waking a process costs, with its cold caches and its answer. Less work is not worth one more worker.
pub const WAKE_WORK: Duration = Duration::from_micros(150);

/// Well under a dispatch batch's life, so that one is seldom cut short.
pub const MOST_BUNDLED_WORK: Duration = Duration::from_micros(DISPATCH_BATCH_LIFETIME.as_micros() as u64 * 2 / 5);
/// The same on a node that wants batches, whose workers are often interrupted.
pub const MOST_UNHURRIED_WORK: Duration = Duration::from_micros(UNHURRIED_BATCH_LIFETIME.as_micros() as u64 / 3);
/// What two nodes spend on moving a task among many: it and its result are each written, sent, read and applied. A
/// queue of briefer tasks is left to drain.
pub const BULK_MOVE_WORK: Duration = SUBMIT_WORK.saturating_mul(8);
/// What its node spends on moving a task alone, in packets and saves. A briefer one may run between the node's actors.
pub const LONE_MOVE_WORK: Duration = WAKE_WORK.saturating_mul(5);

/// The quickest move, and so how long any work item waits here before another node is worth asking.
pub const LEAST_MOVE_TIME: Duration = Duration::from_millis(1);
/// [`RunTime::usual`] only nears that limit, so from this much on it tells nothing.
pub const LONGEST_USUAL: Duration = Duration::from_micros(LEAST_MOVE_TIME.as_micros() as u64 * 9 / 10);
/// A work item that moves gets its result home about this many saves later than one that starts at once.
const SAVES_PER_MOVE: u32 = 3;

/// What one of several transfers gets of an ordinary link.
const FETCHED_BYTES_PER_US: u64 = 200;

pub fn fetch_time(size_bytes: u64) -> Duration {
    Duration::from_micros(size_bytes / FETCHED_BYTES_PER_US)
}

/// The costs that are measured as a shard runs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    pub save_time: Duration,
}

impl Costs {
    pub fn move_time(self) -> Duration {
        (self.save_time * SAVES_PER_MOVE).max(LEAST_MOVE_TIME)
    }

    /// Whether two such tasks would have run here before one could move.
    pub fn is_brief(self, takes: Duration) -> bool {
        takes < (self.move_time() / 2).max(LONGEST_USUAL)
    }

    /// The same, where a move is slow enough that such tasks should wait for a core here, or else leave together.
    pub fn outweigh(self, takes: Duration) -> bool {
        self.is_brief(takes) && self.move_time() > LEAST_MOVE_TIME
    }
}

impl RunTime {
    /// The better of the two estimates, for a task of this length.
    pub fn expected(self) -> Duration {
        if self.usual < LONGEST_USUAL { self.usual } else { self.usual.max(self.quick) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_is_brief_beside_a_slow_save_and_not_beside_a_quick_one() {
        let takes = RunTime::from(Duration::from_millis(2)).expected();
        let with_saves_of = |us| Costs { save_time: Duration::from_micros(us) };
        assert_eq!([100, 1_000, 3_000].map(|us| with_saves_of(us).is_brief(takes)), [false, false, true]);
    }
}
