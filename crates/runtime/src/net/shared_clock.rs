//! Measures how far this machine's wall clock is from the cluster's, so that its workers' monotonic time agrees with
//! everybody's all the same.
//!
//! Peers compare readings as they connect. Where those disagree, the clock that has been in use for longer wins. That
//! of the founder's boot always does. Otherwise the later one does, so that time does not go back after a power cut.

use upwell_protocol::{Boot, ClockReading};

/// Wall clocks that agree this well are better than a measurement.
const TOLERANCE_NS: i64 = 100_000_000;
const FOUNDERS_START_NS: i64 = i64::MIN / 4;

/// Each `now_ns` is of this machine's own monotonic clock.
pub struct SharedClock {
    boot: Boot,
    /// What the cluster's wall clock is ahead of this machine's.
    correction_ns: i64,
    /// When a session was first told of it, here or on a machine that agrees.
    started_ns: Option<i64>,
    /// Peers have yet to be told of a change.
    pub has_news: bool,
}

impl SharedClock {
    pub fn new(boot: Boot) -> Self {
        SharedClock { boot, correction_ns: 0, started_ns: None, has_news: false }
    }

    pub fn reading(&self, now_ns: i64) -> ClockReading {
        let wall_ns = self.boot.wall_ns + self.correction_ns + now_ns;
        ClockReading { sent_ns: now_ns, answers_ns: None, wall_ns, age_ns: self.started_ns.map_or(0, |it| now_ns - it) }
    }

    /// Returns the answer, if the peer may have anything to learn.
    pub fn handle(&mut self, now_ns: i64, theirs: ClockReading) -> Option<ClockReading> {
        if let Some(asked_ns) = theirs.answers_ns {
            let (own, trip_ns) = (self.reading(now_ns), now_ns - asked_ns);
            let (ahead_ns, older_ns) = (theirs.wall_ns + trip_ns / 2 - own.wall_ns, theirs.age_ns - own.age_ns);
            let doubt_ns = TOLERANCE_NS + trip_ns;
            let their_start_ns = (theirs.age_ns > 0).then_some(now_ns - theirs.age_ns);
            if ahead_ns.abs() <= doubt_ns {
                self.started_ns = self.started_ns.into_iter().chain(their_start_ns).min();
                return None;
            }
            if older_ns > doubt_ns || (older_ns >= -doubt_ns && ahead_ns > 0) {
                (self.correction_ns, self.has_news) = (self.correction_ns + ahead_ns, true);
                self.started_ns = their_start_ns;
            }
        }
        Some(ClockReading { answers_ns: Some(theirs.sent_ns), ..self.reading(now_ns) })
    }

    /// When the founder booted, by this machine's monotonic clock. Its wall clock may be set at any time.
    pub fn translate(&mut self, now_ns: i64, founder: Boot) -> Boot {
        self.has_news |= self.started_ns.is_none();
        self.started_ns.get_or_insert(now_ns);
        if founder.id == self.boot.id {
            self.has_news |= (founder.wall_ns - self.boot.wall_ns - self.correction_ns).abs() > TOLERANCE_NS;
            (self.correction_ns, self.started_ns) = (founder.wall_ns - self.boot.wall_ns, Some(FOUNDERS_START_NS));
        }
        Boot { wall_ns: founder.wall_ns - self.boot.wall_ns - self.correction_ns, ..founder }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_NS: i64 = 3_600_000_000_000;
    const NEVER: i64 = i64::MAX;
    const FOUNDER: Boot = Boot { id: 0, wall_ns: 0 };

    /// Both have booted with the founder. Returns by how much each then corrects its wall clock.
    fn corrections(started_and_wrong_ns: [(i64, i64); 2], delay_ns: i64) -> [i64; 2] {
        let mut clocks = started_and_wrong_ns.map(|(at_ns, wall_ns)| SharedClock {
            started_ns: (at_ns != NEVER).then_some(at_ns),
            ..SharedClock::new(Boot { id: 1, wall_ns })
        });
        let (mut now_ns, mut turn) = (2 * HOUR_NS, 0);
        let mut message = Some(clocks[0].reading(now_ns));
        while let Some(reading) = message {
            (now_ns, turn) = (now_ns + delay_ns, turn + 1);
            assert!(turn < 10, "they come to agree");
            message = clocks[turn % 2].handle(now_ns, reading);
        }
        clocks.map(|mut clock| -clock.translate(now_ns, FOUNDER).wall_ns - clock.boot.wall_ns)
    }

    #[test]
    fn the_newcomer_is_corrected_whichever_has_begun() {
        assert_eq!(corrections([(0, 0), (HOUR_NS, HOUR_NS)], 1000), [0, -HOUR_NS]);
        assert_eq!(corrections([(HOUR_NS, -5 * HOUR_NS), (0, 0)], 1000), [5 * HOUR_NS, 0]);
    }

    #[test]
    fn of_two_that_started_together_or_have_not_been_used_the_earlier_clock_gives_way() {
        assert_eq!(corrections([(0, HOUR_NS), (0, 0)], 1000), [0, HOUR_NS]);
        assert_eq!(corrections([(NEVER, -HOUR_NS), (NEVER, 0)], 1000), [HOUR_NS, 0]);
        assert_eq!(corrections([(0, -HOUR_NS), (NEVER, 0)], 1000), [0, -HOUR_NS]);
    }

    #[test]
    fn a_delayed_message_is_not_taken_for_a_wrong_clock() {
        assert_eq!(corrections([(0, 0), (HOUR_NS, 0)], HOUR_NS), [0, 0]);
    }
}
