//! How much of a step was its own doing, and how much was a wait for a core.
//!
//! Processor time alone would miss a step that sleeps, or waits for a device, a file or a simulator in another process,
//! all of which a replay waits for again.

use upwell_link::cores::{ThreadTimer, ThreadTimes};

/// A briefer step counts in full, since asking the kernel would be a noticeable part of it.
const LONG_STEP_US: u32 = 1000;
/// It is asked once longer ones have taken this much. Those in between count as the last such series did.
const SERIES_US: u32 = 25_000;

/// For one thread only.
#[derive(Default)]
pub struct EffortMeter {
    timer: Option<ThreadTimer>,
    /// At the end of the last series.
    last: Option<ThreadTimes>,
    /// The part of that which was spent waiting for a core.
    queued_share: f64,
    series_us: u32,
}

impl EffortMeter {
    pub fn work_us(&mut self, took_us: u32) -> u32 {
        if took_us < LONG_STEP_US {
            return took_us;
        }
        self.series_us = self.series_us.saturating_add(took_us);
        if self.series_us >= SERIES_US || self.timer.is_none() {
            self.end_series();
        }
        took_us - (f64::from(took_us) * self.queued_share) as u32
    }

    fn end_series(&mut self) {
        let took_us = std::mem::take(&mut self.series_us);
        let Some(now) = self.timer.get_or_insert_with(ThreadTimer::open).read() else { return };
        let before = self.last.replace(now).unwrap_or(ThreadTimes { ran_us: 0, queued_us: 0 });
        let work_us = work_us(took_us, now.ran_us - before.ran_us, now.queued_us - before.queued_us);
        self.queued_share = f64::from(took_us - work_us) / f64::from(took_us);
    }
}

/// The thread may also have run, or queued, between the steps. So each figure gives only a bound.
fn work_us(took_us: u32, ran_us: u64, queued_us: u64) -> u32 {
    let took_us = u64::from(took_us);
    took_us.saturating_sub(queued_us).max(ran_us.min(took_us)) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_for_a_core_is_no_work_but_any_other_wait_is() {
        assert_eq!(work_us(100_000, 5_000, 95_000), 5_000);
        assert_eq!(work_us(100_000, 5_000, 150_000), 5_000);
        assert_eq!(work_us(100_000, 5_000, 0), 100_000);
    }
}
