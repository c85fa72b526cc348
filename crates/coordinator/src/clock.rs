//! A clock that stands still while its node is paused.

use std::ops::Range;

use upwell_protocol::{Duration, Time};

/// A node with anyone to watch wakes at least this often, so a longer gap means that it was not running.
const LONGEST_STEP: Duration = Duration::from_millis(300);

/// Every timer in the crate runs on this, so time in which a node could not listen is never taken for silence.
pub(crate) struct Clock {
    outer: Time,
    inner: Time,
    /// The latest stretch of the node's time that was left out.
    pause: Range<Time>,
}

impl Clock {
    pub fn new(now: Time) -> Self {
        Clock { outer: now, inner: now, pause: now..now }
    }

    /// Takes the node's time, and returns this clock's.
    pub fn advance(&mut self, outer: Time) -> Time {
        self.inner = self.inner + (outer - self.outer).min(LONGEST_STEP);
        if outer - self.outer > LONGEST_STEP {
            self.pause = self.outer + LONGEST_STEP..outer;
        }
        self.outer = outer;
        self.inner
    }

    pub fn node_time(&self) -> Time {
        self.outer
    }

    /// How long ago a moment of the node's time was, without the latest pause.
    pub fn elapsed(&self, since: Time) -> Duration {
        (self.outer - since).saturating_sub(self.pause.end - self.pause.start.max(since))
    }

    /// When, in the node's time, to wake for a deadline on this clock.
    pub fn wake_for(&self, deadline: Time) -> Time {
        self.outer + (deadline - self.inner).min(LONGEST_STEP)
    }
}
