//! How long a shard's saves are taking.

use upwell_protocol::{Duration, Lsn, Time};

/// A save that waited for a copy to be replaced says little about the next.
const LONGEST_SAMPLE: Duration = Duration::from_millis(10);

/// Times one save at a time.
#[derive(Default)]
pub(crate) struct Stopwatch {
    running: Option<(Lsn, Time)>,
    mean: Duration,
}

impl Stopwatch {
    pub fn handle_flushed(&mut self, now: Time, through: Lsn) {
        self.running.get_or_insert((through, now));
    }

    /// Returns how long a save took, if it has just ended.
    pub fn poll(&mut self, now: Time, saved: Option<Lsn>) -> Option<Duration> {
        let (_, since) = self.running.take_if(|(lsn, _)| saved >= Some(*lsn))?;
        self.mean = (self.mean * 15 + (now - since).min(LONGEST_SAMPLE)) / 16;
        Some(now - since)
    }

    pub fn running_since(&self) -> Option<Time> {
        self.running.map(|(_, since)| since)
    }

    pub fn mean(&self) -> Duration {
        self.mean
    }
}
