//! Tells a burst of submissions, which had better share writes, from a lone one, which should go at once.

use std::time::{Duration, Instant};

/// Submissions closer together than this are a burst.
const BURST_GAP: Duration = Duration::from_micros(50);
/// This many of a burst are written one by one.
const BURST_START: u32 = 8;

/// When the last submission was made, and how many came just before it.
pub struct Burst {
    last: Instant,
    count: u32,
}

impl Burst {
    pub fn new(now: Instant) -> Self {
        Burst { last: now, count: 0 }
    }

    /// Returns whether this submission is in the middle of a burst.
    pub fn add(&mut self, now: Instant) -> bool {
        self.count = if now - self.last < BURST_GAP { self.count.saturating_add(1) } else { 0 };
        self.last = now;
        self.count >= BURST_START
    }

    /// A write's own time is no gap, or a slow socket would keep every burst from being seen as one.
    pub fn handle_written(&mut self, now: Instant) {
        self.last = now;
    }
}
