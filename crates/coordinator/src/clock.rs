//! A clock that stands still while its node is paused.

use upwell_protocol::{Duration, Time};

/// A node with anyone to watch wakes at least this often, so a longer gap means that it was not running.
const LONGEST_STEP: Duration = Duration::from_millis(300);

/// Every timer in the crate runs on this, so time in which a node could not listen is never taken for silence.
pub(crate) struct Clock {
    outer: Time,
    inner: Time,
}

impl Clock {
    pub fn new(now: Time) -> Self {
        Clock { outer: now, inner: now }
    }

    /// Takes the node's time, and returns this clock's.
    pub fn advance(&mut self, outer: Time) -> Time {
        self.inner = self.inner + (outer - self.outer).min(LONGEST_STEP);
        self.outer = outer;
        self.inner
    }

    /// When, in the node's time, to wake for a deadline on this clock.
    pub fn wake_for(&self, deadline: Time) -> Time {
        self.outer + (deadline - self.inner).min(LONGEST_STEP)
    }
}
