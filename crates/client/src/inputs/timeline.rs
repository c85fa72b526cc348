//! Monotonic time for code that may move. Each machine counts from its own boot, so a job that has moved adds an offset.

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// If a reckoning from the wall clock lands this near the old offset, the monotonic clock is taken to be the same one.
const SAME_CLOCK_NS: u64 = 50_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clock {
    Wall,
    Monotonic,
}

impl Clock {
    /// As the operating system has it.
    pub fn real_ns(self) -> i64 {
        let now = clock_gettime(if self == Clock::Wall { ClockId::Realtime } else { ClockId::Monotonic });
        now.tv_sec * 1_000_000_000 + now.tv_nsec
    }
}

#[derive(Clone, Copy, Default)]
pub struct Timeline {
    offset_ns: i64,
    /// The highest monotonic time that has been shown.
    latest_ns: i64,
}

/// Both clocks at one moment, from which a timeline can go on anywhere.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Anchor {
    pub wall_ns: i64,
    pub monotonic_ns: i64,
    offset_ns: i64,
}

impl Timeline {
    pub fn now_ns(&mut self, clock: Clock) -> i64 {
        if clock == Clock::Wall {
            return clock.real_ns();
        }
        let real_ns = clock.real_ns();
        self.offset_ns = self.offset_ns.max(self.latest_ns - real_ns);
        self.latest_ns = real_ns + self.offset_ns;
        self.latest_ns
    }

    /// A replay has shown this time.
    pub fn pass(&mut self, monotonic_ns: i64) {
        self.latest_ns = self.latest_ns.max(monotonic_ns);
    }

    pub fn anchor(&mut self) -> Anchor {
        let monotonic_ns = self.now_ns(Clock::Monotonic);
        Anchor { wall_ns: Clock::Wall.real_ns(), monotonic_ns, offset_ns: self.offset_ns }
    }

    /// Goes on from the anchor, plus the time that the wall clock says has passed since.
    pub fn resume(&mut self, anchor: Anchor) {
        let reckoned = anchor.monotonic_ns + (Clock::Wall.real_ns() - anchor.wall_ns) - Clock::Monotonic.real_ns();
        let is_same_clock = reckoned.abs_diff(anchor.offset_ns) < SAME_CLOCK_NS;
        *self = Timeline {
            offset_ns: if is_same_clock { anchor.offset_ns } else { reckoned },
            latest_ns: anchor.monotonic_ns,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_NS: i64 = 86_400_000_000_000;

    #[test]
    fn time_goes_on_from_a_machine_that_was_up_for_longer_or_for_less() {
        for uptime_gap_ns in [-DAY_NS, DAY_NS] {
            let here = Timeline::default().anchor();
            let there = Anchor { monotonic_ns: here.monotonic_ns + uptime_gap_ns, ..here };
            let mut timeline = Timeline::default();
            timeline.resume(there);
            assert!((0..DAY_NS / 2).contains(&(timeline.now_ns(Clock::Monotonic) - there.monotonic_ns)));
        }
    }

    #[test]
    fn time_does_not_go_back_where_the_wall_clock_is_behind() {
        let here = Timeline::default().anchor();
        let mut timeline = Timeline::default();
        timeline.resume(Anchor { wall_ns: here.wall_ns + DAY_NS, ..here });
        assert!(timeline.now_ns(Clock::Monotonic) >= here.monotonic_ns);
    }
}
