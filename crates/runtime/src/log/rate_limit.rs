//! A token bucket for one kind of line, so that a storm of one kind does not push its cause out of the log.

use upwell_protocol::{Duration, Time};

/// Enough for a line about each node of a large cluster.
const BURST_LINES: u32 = 2_048;
const TIME_PER_LINE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct RateLimit {
    /// Each line moves this on, and it may not get far ahead of the time.
    paid_until: Time,
    left_out: u64,
}

impl RateLimit {
    pub fn admit(&mut self, now: Time) -> bool {
        let paid_until = self.paid_until.max(now) + TIME_PER_LINE;
        let is_admitted = paid_until - now <= TIME_PER_LINE * BURST_LINES;
        if is_admitted {
            self.paid_until = paid_until;
        } else {
            self.left_out += 1;
        }
        is_admitted
    }

    /// How many lines were refused since this was last asked.
    pub fn take_left_out(&mut self) -> u64 {
        std::mem::take(&mut self.left_out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_gets_its_burst_and_then_a_trickle_and_the_rest_is_counted() {
        let mut limit = RateLimit::default();
        let mut admitted = |now| (0..5_000).filter(|_| limit.admit(now)).count() as u32;
        assert_eq!(admitted(Time(0)), BURST_LINES);
        assert_eq!(admitted(Time(0) + TIME_PER_LINE * 3), 3);
        assert_eq!(limit.take_left_out(), u64::from(10_000 - BURST_LINES - 3));
    }
}
