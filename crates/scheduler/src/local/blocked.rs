//! Bounds how many tasks are blocked at once, since each has a process.
//!
//! A task is *held back* while too many that are at least as deep are blocked. So the deepest can always start, and
//! subtrees finish. But the blocked tasks may be waiting for one that is held back, so the limit rises for as long as any
//! is, ever more slowly.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, Time};

const LEAST_LIMIT: u32 = 64;
const LIMIT_PER_CORE: u32 = 4;
/// The limit rises by this much once a task has been held back for [`PATIENCE_PER_TASK`] times the limit.
const LIMIT_STEP: u32 = 32;
const PATIENCE_PER_TASK: Duration = Duration::from_millis(2);

pub(super) struct Blocked {
    by_depth: BTreeMap<u16, u32>,
    count: u32,
    least_limit: u32,
    limit: u32,
    /// The depth of a task that is being held back, and when the limit rises for it.
    held: Option<(u16, Time)>,
}

impl Blocked {
    pub fn new(cores: u32) -> Self {
        let limit = LEAST_LIMIT + LIMIT_PER_CORE * cores;
        Blocked { by_depth: BTreeMap::new(), count: 0, least_limit: limit, limit, held: None }
    }

    pub fn add(&mut self, depth: u16) {
        *self.by_depth.entry(depth).or_default() += 1;
        self.count += 1;
    }

    pub fn remove(&mut self, depth: u16) {
        let level = self.by_depth.get_mut(&depth).expect("it was blocked");
        *level -= 1;
        if *level == 0 {
            self.by_depth.remove(&depth);
        }
        self.count -= 1;
        self.limit = self.limit.min(self.least_limit + 2 * self.count);
    }

    pub fn holds_back(&self, depth: u16) -> bool {
        self.count >= self.limit && self.by_depth.range(depth..).map(|(_, count)| count).sum::<u32>() >= self.limit
    }

    pub fn patience(&self) -> Duration {
        PATIENCE_PER_TASK * self.limit.max(self.count)
    }

    /// Nothing else keeps a task of this depth from starting.
    pub fn note_held(&mut self, now: Time, depth: u16) {
        self.held = self.held.or(Some((depth, now + self.patience())));
    }

    pub fn note_started(&mut self, depth: u16) {
        self.held.take_if(|(held, _)| depth <= *held);
    }

    pub fn poll(&mut self, now: Time) {
        if self.held.take_if(|(_, until)| *until <= now).is_some() {
            self.limit = self.limit.max(self.count + LIMIT_STEP);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.held.map(|(_, until)| until)
    }
}
