//! Tells the time from the processor's counter, for a moment after a clock has been read.
//!
//! The counter's rate is measured again and again, so nothing is assumed of the machine, and a process may change that.

use std::ops::Range;

/// The rate is measured over such a time. A longer one may hide a move to another machine.
const SPAN_NS: Range<i64> = 100_000..2_000_000;
/// The rate is taken to be right to one part in so many. Each end of a span is right to a hundredth of the shortest.
const ACCURACY: i64 = 32;
const FRACTION_BITS: u32 = 24;

#[derive(Clone, Copy, Default)]
struct Moment {
    ticks: u64,
    time_ns: i64,
}

#[derive(Default)]
pub struct TickClock {
    latest: Moment,
    span_start: Moment,
    /// In fixed point. It is 0 while that is unknown.
    tick_ns: u32,
}

impl TickClock {
    /// The clock has been read, with the counter just after it, or with no good reading of that.
    pub fn set(&mut self, ticks: Option<u64>, time_ns: i64) {
        let Some(ticks) = ticks else { return *self = TickClock::default() };
        self.latest = Moment { ticks, time_ns };
        let span_ns = time_ns - self.span_start.time_ns;
        if !(0..SPAN_NS.start).contains(&span_ns) {
            let span_ticks = ticks.checked_sub(self.span_start.ticks).filter(|_| SPAN_NS.contains(&span_ns));
            let tick_ns = span_ticks.and_then(|it| ((span_ns as u64) << FRACTION_BITS).checked_div(it));
            (self.tick_ns, self.span_start) = (tick_ns.and_then(|it| it.try_into().ok()).unwrap_or(0), self.latest);
        }
    }

    /// The earliest and the latest that the time may be.
    #[inline]
    pub fn bounds(&self, ticks: u64) -> Option<[i64; 2]> {
        let ticks = u32::try_from(ticks.wrapping_sub(self.latest.ticks)).ok().filter(|_| self.tick_ns > 0)?;
        let passed_ns = ((u64::from(ticks) * u64::from(self.tick_ns)) >> FRACTION_BITS) as i64;
        let (time_ns, error_ns) = (self.latest.time_ns + passed_ns, passed_ns / ACCURACY);
        Some([time_ns - error_ns, time_ns + error_ns])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_brackets_the_time_only_while_it_knows_the_rate() {
        let mut clock = TickClock::default();
        clock.set(Some(3_000_000_000), 1_000_000_000);
        assert_eq!(clock.bounds(3_000_000_300), None);
        clock.set(Some(3_000_600_000), 1_000_200_000);
        let [earliest_ns, latest_ns] = clock.bounds(3_000_900_000).unwrap();
        assert!(
            (1_000_296_000..1_000_300_000).contains(&earliest_ns)
                && (1_000_300_000..1_000_304_000).contains(&latest_ns)
        );

        // As on another machine.
        assert_eq!([clock.bounds(5), clock.bounds(u64::MAX / 2)], [None; 2]);
        clock.set(Some(3_001_000_000), 9_000_000_000);
        assert_eq!(clock.bounds(3_001_000_300), None);
    }
}
