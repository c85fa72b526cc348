//! Asking again, and knowing when to give up.

use upwell_protocol::{Duration, Time};

use super::limits::{FIRST_RETRY, LONGEST_RETRY};

/// Fires, ever more rarely, for as long as something is awaited.
#[derive(Default)]
pub struct Timer {
    due: Option<Time>,
    waited: Duration,
}

impl Timer {
    /// Starts or stops the timer according to `waiting`, and says whether it is time to ask again.
    pub fn fires(&mut self, now: Time, waiting: bool) -> bool {
        if !waiting {
            self.reset();
            return false;
        }
        let fires = self.due.take_if(|due| *due <= now).is_some();
        if fires {
            self.waited += self.interval();
        }
        self.due = self.due.or(Some(now + self.interval()));
        fires
    }

    /// There has been progress.
    pub fn reset(&mut self) {
        *self = Self::default();
    }

    /// The wait so far was not the other side's fault.
    pub fn excuse(&mut self) {
        self.waited = self.waited.min(LONGEST_RETRY);
    }

    /// Skips the first wait only, or a connection that keeps breaking would be tried in a tight loop.
    pub fn hasten(&mut self, now: Time) {
        if self.waited.is_zero() {
            self.due = self.due.map(|_| now);
        }
    }

    /// Adds up the waits that were meant, not those that happened, so a node that was paused blames no one for it.
    pub fn waited(&self) -> Duration {
        self.waited
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }

    fn interval(&self) -> Duration {
        self.waited.clamp(FIRST_RETRY, LONGEST_RETRY)
    }
}
