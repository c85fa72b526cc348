//! Renews the node's [write lease](upwell_link::write_lease), without which its workers change nothing outside.
//!
//! The lease is shorter than any silence for which a node is declared dead. A node that finds it run out may have been
//! frozen for that long, so it waits until a neighbour or the leader has heard it again.

use std::sync::atomic::AtomicU64;

use upwell_link::write_lease::{self, UNLIMITED};
use upwell_protocol::{Duration, Time, Timeouts};

/// Two heartbeats' intervals, since only those wake an idle node.
const LEAST_LENGTH: Duration = Duration::from_millis(500);
const RENEWAL_GAP_US: u64 = 50_000;

pub struct WriteLease {
    timeouts: Timeouts,
    until_us: u64,
    /// When it was found to have run out, and its last turn since by the lease's own clock.
    lapse: Option<(Time, u64)>,
}

impl WriteLease {
    pub fn new(timeouts: Timeouts) -> Self {
        WriteLease { timeouts, until_us: UNLIMITED, lapse: None }
    }

    pub fn until_us(&self) -> u64 {
        self.until_us
    }

    /// For each turn. `heard_at` is when this node is last known to have been heard, unless it is alone.
    pub fn renew(&mut self, now: Time, heard_at: Option<Time>, place: &[AtomicU64; 2]) {
        if let Some(until_us) = self.next(now, write_lease::now_us(), heard_at) {
            write_lease::publish(place, until_us);
        }
    }

    fn next(&mut self, now: Time, now_us: u64, heard_at: Option<Time>) -> Option<u64> {
        let length_us = self.timeouts.suspicion().max(LEAST_LENGTH).as_micros() as u64;
        if let Some(heard_at) = heard_at.filter(|_| now_us > self.until_us) {
            let woke_at = self.lapse.filter(|(_, turn_us)| now_us - turn_us < length_us).map_or(now, |(at, _)| at);
            self.lapse = Some((woke_at, now_us));
            // A verdict that was being reached has come by then.
            (heard_at > woke_at + self.timeouts.verdict()).then_some(())?;
        }
        self.lapse = None;
        let until_us = if heard_at.is_some() { now_us + length_us } else { UNLIMITED };
        (until_us.abs_diff(self.until_us) >= RENEWAL_GAP_US).then(|| (self.until_us = until_us, until_us).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turn(lease: &mut WriteLease, now_ms: u64, heard_ms: u64) -> Option<u64> {
        lease.next(Time(now_ms * 1000), now_ms * 1000, Some(Time(heard_ms * 1000))).map(|until_us| until_us / 1000)
    }

    #[test]
    fn a_thawed_node_has_none_until_it_has_been_heard_for_a_while() {
        let mut lease = WriteLease::new(Timeouts::USUAL);
        assert_eq!([turn(&mut lease, 0, 0), turn(&mut lease, 900, 0)], [Some(1000), Some(1900)]);
        assert_eq!([turn(&mut lease, 5000, 1800), turn(&mut lease, 5250, 5200)], [None, None]);
        // It is frozen again, and finds a beat that had been waiting.
        assert_eq!([turn(&mut lease, 9000, 5900), turn(&mut lease, 9750, 9700)], [None, Some(10_750)]);
    }

    #[test]
    fn a_thawed_node_that_stays_cut_off_never_has_one() {
        let mut lease = WriteLease::new(Timeouts::USUAL);
        turn(&mut lease, 0, 0);
        assert!((5000..100_000).step_by(250).all(|now_ms| turn(&mut lease, now_ms, 0).is_none()));
    }

    #[test]
    fn a_lone_node_needs_none() {
        let mut lease = WriteLease::new(Timeouts::USUAL);
        turn(&mut lease, 0, 0);
        assert_eq!(lease.next(Time(9_000_000), 9_000_000, None), Some(UNLIMITED));
    }
}
