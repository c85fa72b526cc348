//! Monotonic time for code that may move. Each machine counts from its own boot, so a job that has moved adds an offset.

use std::cell::Cell;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// If a reckoning from the wall clock lands this near the old offset, the monotonic clock is taken to be the same one.
const SAME_CLOCK_NS: u64 = 50_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clock {
    Wall,
    Monotonic,
    ProcessTime,
    ThreadTime,
}

/// The kernel's clocks of processor time start from zero in a new process. So each goes on from its image, if it has one,
/// and for the code that is recorded from the last reading that was replayed.
static PROCESS_RESTORED_NS: AtomicI64 = AtomicI64::new(0);
thread_local!(static THREAD_RESTORED_NS: Cell<i64> = const { Cell::new(0) });
static PROCESS_OFFSET_NS: AtomicI64 = AtomicI64::new(0);
thread_local!(static THREAD_OFFSET_NS: Cell<i64> = const { Cell::new(0) });

impl Clock {
    /// As the operating system has it.
    pub fn real_ns(self) -> i64 {
        let now = clock_gettime(match self {
            Clock::Wall => ClockId::Realtime,
            Clock::Monotonic => ClockId::Monotonic,
            Clock::ProcessTime => ClockId::ProcessCPUTime,
            Clock::ThreadTime => ClockId::ThreadCPUTime,
        });
        let restored_ns = match self {
            Clock::Wall | Clock::Monotonic => 0,
            Clock::ProcessTime => PROCESS_RESTORED_NS.load(Relaxed),
            Clock::ThreadTime => THREAD_RESTORED_NS.get(),
        };
        now.tv_sec * 1_000_000_000 + now.tv_nsec + restored_ns
    }

    pub fn continue_processor_time(process_ns: i64, thread_ns: i64) {
        PROCESS_RESTORED_NS.fetch_add(process_ns - Clock::ProcessTime.real_ns(), Relaxed);
        THREAD_RESTORED_NS.set(THREAD_RESTORED_NS.get() + thread_ns - Clock::ThreadTime.real_ns());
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
        let real_ns = clock.real_ns();
        match clock {
            Clock::Wall => real_ns,
            Clock::ProcessTime => real_ns + PROCESS_OFFSET_NS.load(Relaxed),
            Clock::ThreadTime => real_ns + THREAD_OFFSET_NS.get(),
            Clock::Monotonic => {
                self.offset_ns = self.offset_ns.max(self.latest_ns - real_ns);
                self.latest_ns = real_ns + self.offset_ns;
                self.latest_ns
            }
        }
    }

    /// A replay has shown this time.
    pub fn pass(&mut self, clock: Clock, time_ns: i64) {
        match clock {
            Clock::Wall => {}
            Clock::Monotonic => self.latest_ns = self.latest_ns.max(time_ns),
            Clock::ProcessTime => PROCESS_OFFSET_NS.store(time_ns - clock.real_ns(), Relaxed),
            Clock::ThreadTime => THREAD_OFFSET_NS.set(time_ns - clock.real_ns()),
        }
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
