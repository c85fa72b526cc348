//! How many older blobs a follower is told to fetch at once.
//!
//! Nobody is waiting for these, and they can be gigabytes. More at once than the link and the disk can take would only
//! queue there, ahead of the new blobs that somebody is waiting for. The log does not know their sizes, but a queue
//! shows as delay.

use upwell_protocol::{Duration, Time};

use crate::copies::limits::{OLD_ORDERS_IN_FLIGHT, OLD_ORDERS_QUEUEING};

pub struct Pace {
    window: usize,
    /// Each order's number, and when it was given.
    unfinished: Vec<(u64, Time)>,
    quickest: Duration,
}

impl Pace {
    pub fn new() -> Self {
        Pace { window: 2, unfinished: Vec::new(), quickest: Duration::MAX }
    }

    pub fn has_room(&self) -> bool {
        self.unfinished.len() < self.window
    }

    pub fn note_given(&mut self, now: Time, order: u64) {
        self.unfinished.push((order, now));
    }

    pub fn review(&mut self, now: Time, is_finished: impl Fn(u64) -> bool) {
        for (_, given_at) in self.unfinished.extract_if(.., |(order, _)| is_finished(*order)) {
            let took = now - given_at;
            self.quickest = self.quickest.min(took);
            // The quickest may have needed no fetch, which is a round trip fewer.
            let has_queued = took > 2 * self.quickest + OLD_ORDERS_QUEUEING;
            self.window = if has_queued { self.window - 1 } else { self.window + 1 }.clamp(1, OLD_ORDERS_IN_FLIGHT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most orders that are ever unfinished, towards the end, at a follower that does one at a time.
    fn settles_at(each: Duration) -> usize {
        let (mut pace, mut given, mut most) = (Pace::new(), 0, 0);
        for finished in 0..1000 {
            let now = Time(0) + each * finished;
            while pace.has_room() {
                pace.note_given(now, given);
                given += 1;
            }
            most = if finished < 500 { 0 } else { most.max(pace.unfinished.len()) };
            pace.review(now + each, |order| order == finished.into());
        }
        most
    }

    #[test]
    fn many_small_blobs_are_fetched_at_once_but_only_a_few_large_ones() {
        assert_eq!(settles_at(Duration::from_micros(500)), OLD_ORDERS_IN_FLIGHT);
        assert!((2..=8).contains(&settles_at(Duration::from_millis(20))));
    }
}
