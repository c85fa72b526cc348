//! Time as a plain number, so that a stray clock read is a type error.

use std::ops::{Add, Sub};
pub use std::time::Duration;

/// Microseconds on one node's monotonic clock. It means nothing to another node, so it cannot be serialised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(span.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// The soonest of some deadlines.
pub fn earliest(deadlines: impl IntoIterator<Item = Option<Time>>) -> Option<Time> {
    deadlines.into_iter().flatten().min()
}

/// The longest of some recent round trips.
#[derive(Clone, Copy, Default)]
pub struct Peak {
    round_trip: Duration,
    at: Time,
}

impl Peak {
    pub const MEMORY: Duration = Duration::from_secs(30);

    pub fn note(&mut self, now: Time, round_trip: Duration) {
        if round_trip >= self.get(now) {
            *self = Peak { round_trip, at: now };
        }
    }

    /// It fades over the second half of its life, so that a lesser one can take its place without a gap.
    pub fn get(&self, now: Time) -> Duration {
        let left = Self::MEMORY.saturating_sub(now - self.at).div_duration_f32(Self::MEMORY / 2);
        if left >= 1.0 { self.round_trip } else { self.round_trip.mul_f32(left) }
    }
}
