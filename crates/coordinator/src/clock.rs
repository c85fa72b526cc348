//! A clock that stands still while its node is paused.

use std::ops::Range;

use upwell_protocol::{Duration, Time};

/// A node with anyone to watch wakes at least this often, so a longer gap means that it was not running.
const LONGEST_STEP: Duration = Duration::from_millis(300);
/// A node is starved if this many long pauses in a row have taken most of its time. Fewer may be one accident.
const PAUSES_OF_STARVATION: usize = 3;

/// Every timer in the crate runs on this, so time in which a node could not listen is never taken for silence.
pub(crate) struct Clock {
    outer: Time,
    inner: Time,
    /// The latest stretch of the node's time that was left out.
    pause: Range<Time>,
    /// The latest that were longer than a step, the oldest first.
    long_pauses: [Range<Time>; PAUSES_OF_STARVATION],
}

impl Clock {
    pub fn new(now: Time) -> Self {
        Clock { outer: now, inner: now, pause: now..now, long_pauses: Default::default() }
    }

    /// Takes the node's time, and returns this clock's.
    pub fn advance(&mut self, outer: Time) -> Time {
        self.inner = self.inner + (outer - self.outer).min(LONGEST_STEP);
        if outer - self.outer > LONGEST_STEP {
            self.pause = self.outer + LONGEST_STEP..outer;
        }
        if outer - self.outer > 2 * LONGEST_STEP {
            self.long_pauses.rotate_left(1);
            self.long_pauses[PAUSES_OF_STARVATION - 1] = self.outer..outer;
        }
        self.outer = outer;
        self.inner
    }

    pub fn is_starved(&self) -> bool {
        let paused: Duration = self.long_pauses.iter().map(|pause| pause.end - pause.start).sum();
        !self.long_pauses[0].is_empty() && 2 * paused > self.outer - self.long_pauses[0].start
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
