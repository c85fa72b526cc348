//! Bounds how many tasks are blocked at once, since each has a process.
//!
//! A task is *held back* while too many that are at least as deep are blocked. So the deepest can always start, and
//! subtrees finish. But the blocked tasks may be waiting for one that is held back, so the limit rises for as long as
//! any is, ever more slowly. It rises far more slowly while they are being answered, since they may then be polling for
//! it, but are probably just long.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, Time};

const LEAST_LIMIT: u32 = 64;
const LIMIT_PER_CORE: u32 = 4;
/// The limit rises by this much once a task has been held back for [`TIMEOUT_PER_TASK`] times the limit.
const LIMIT_STEP: u32 = 32;
const TIMEOUT_PER_TASK: Duration = Duration::from_millis(2);
/// While this many of those that were blocked are answered within that time, it takes [`BUSY_ROUNDS`] such times.
const BUSY_ANSWERS: u32 = 4;
const BUSY_ROUNDS: u32 = 32;

/// One period of a task's being blocked.
#[derive(Clone, Copy, Debug, Default)]
pub struct BlockedPeriod {
    depth: u32,
    serial: u64,
}

struct Held {
    depth: u32,
    /// When the limit may rise for it.
    until: Time,
    /// The first period that began after it was held back, and how many earlier ones have ended since.
    first_period: u64,
    answers: u32,
}

pub(super) struct Blocked {
    by_depth: BTreeMap<u32, u32>,
    count: u32,
    least_limit: u32,
    limit: u32,
    periods: u64,
    /// A task that is being held back.
    held: Option<Held>,
    busy_rounds: u32,
}

impl Blocked {
    pub fn new(cores: u32) -> Self {
        let limit = LEAST_LIMIT + LIMIT_PER_CORE * cores;
        Blocked {
            by_depth: BTreeMap::new(),
            count: 0,
            least_limit: limit,
            limit,
            periods: 0,
            held: None,
            busy_rounds: 0,
        }
    }

    pub fn add(&mut self, depth: u32) -> BlockedPeriod {
        *self.by_depth.entry(depth).or_default() += 1;
        self.count += 1;
        self.periods += 1;
        BlockedPeriod { depth, serial: self.periods - 1 }
    }

    pub fn remove(&mut self, BlockedPeriod { depth, serial }: BlockedPeriod) {
        self.held.iter_mut().for_each(|held| held.answers += u32::from(serial < held.first_period));
        let level = self.by_depth.get_mut(&depth).expect("it was blocked");
        *level -= 1;
        if *level == 0 {
            self.by_depth.remove(&depth);
        }
        self.count -= 1;
        self.limit = self.limit.min(self.least_limit + 2 * self.count);
    }

    pub fn holds_back(&self, depth: u32) -> bool {
        self.count >= self.limit && self.by_depth.range(depth..).map(|(_, count)| count).sum::<u32>() >= self.limit
    }

    pub fn max_wait(&self) -> Duration {
        TIMEOUT_PER_TASK * self.limit.max(self.count)
    }

    /// Nothing else keeps a task of this depth from starting.
    pub fn note_held(&mut self, now: Time, depth: u32) {
        let until = now + self.max_wait();
        self.held.get_or_insert(Held { depth, until, first_period: self.periods, answers: 0 });
    }

    pub fn note_started(&mut self, depth: u32) {
        if self.held.take_if(|held| depth <= held.depth).is_some() {
            self.busy_rounds = 0;
        }
    }

    pub fn poll(&mut self, now: Time) {
        let Some(held) = self.held.take_if(|held| held.until <= now) else { return };
        self.busy_rounds += 1;
        if held.answers < BUSY_ANSWERS || self.busy_rounds >= BUSY_ROUNDS {
            (self.limit, self.busy_rounds) = (self.limit.max(self.count + LIMIT_STEP), 0);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.held.as_ref().map(|held| held.until)
    }
}
