//! Starts nested tasks that ask for no CPU a few at a time.
//!
//! Nothing else limits them, so a tree of them would be run a whole level at a time, with a process for each parent.
//! Those that are running may be waiting for the others, so each counts only for a moment.

use std::collections::VecDeque;

use upwell_protocol::{Duration, Time};

const MOMENT: Duration = Duration::from_millis(50);
const SLOTS_BEYOND_CORES: usize = 2;
/// A driver's tasks and their children may be many, but are no deep tree.
const LEAST_DEPTH: u32 = 2;

pub(super) struct Pace {
    slots: usize,
    /// When each slot that is taken comes free by itself.
    taken: VecDeque<Time>,
}

impl Pace {
    pub fn new(cores: u32) -> Self {
        Pace { slots: cores as usize + SLOTS_BEYOND_CORES, taken: VecDeque::new() }
    }

    pub fn poll(&mut self, now: Time) {
        self.taken.retain(|until| *until > now);
    }

    pub fn is_full(&self) -> bool {
        self.taken.len() >= self.slots
    }

    pub fn note_started(&mut self, now: Time, depth: u32) {
        self.taken.extend((depth >= LEAST_DEPTH).then_some(now + MOMENT));
    }

    /// One has ended, or is blocked.
    pub fn note_stopped(&mut self) {
        self.taken.pop_front();
    }

    pub fn deadline(&self) -> Option<Time> {
        self.taken.front().copied().filter(|_| self.is_full())
    }
}
