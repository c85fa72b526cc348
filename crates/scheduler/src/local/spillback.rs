//! Tells lasting spillback from a burst, by what a node has passed on in the last few periods.

use upwell_protocol::{Duration, Time};

const PERIOD: Duration = Duration::from_millis(100);
/// Spillback lasts once it has gone on for this many periods in a row.
const LASTING_PERIODS: u32 = 3;
/// For fewer tasks than this in a period, it costs little to ask a global scheduler each time.
const LEAST_PASSED: u32 = 16;
/// A node that passes on less than one task for this many that it starts is nearly keeping up.
const MOST_STARTED_PER_PASSED: u32 = 8;

#[derive(Default)]
pub(super) struct SpillbackMeter {
    ends_at: Time,
    started: u32,
    passed: u32,
    overflowing: Streak,
}

/// Periods in which something held. Once it lasts, a quiet one or two may only mean that the node was held up.
#[derive(Clone, Copy, Default)]
struct Streak {
    periods: u32,
    last_at: Time,
}

impl Streak {
    fn note(&mut self, now: Time, has_held: bool) {
        let grace = if self.lasts() { LASTING_PERIODS * PERIOD } else { 2 * PERIOD };
        if now >= self.last_at + grace {
            self.periods = 0;
        }
        if has_held {
            *self = Streak { periods: self.periods.saturating_add(1), last_at: now };
        }
    }

    fn lasts(self) -> bool {
        self.periods >= LASTING_PERIODS
    }
}

impl SpillbackMeter {
    pub fn note_started(&mut self) {
        self.started = self.started.saturating_add(1);
    }

    pub fn note_passed(&mut self) {
        self.passed += 1;
    }

    pub fn poll(&mut self, now: Time) {
        if now < self.ends_at {
            return;
        }
        let overflowed =
            now < self.ends_at + PERIOD && self.passed >= LEAST_PASSED.max(self.started / MOST_STARTED_PER_PASSED);
        self.overflowing.note(now, overflowed);
        (self.ends_at, self.started, self.passed) = (now + PERIOD, 0, 0);
    }

    /// Credit is worth remembering from the first period on, so that there are spill targets by the time that they are
    /// needed.
    pub fn has_begun(&self) -> bool {
        self.overflowing.periods > 0
    }

    pub fn is_lasting(&self) -> bool {
        self.overflowing.lasts()
    }
}
