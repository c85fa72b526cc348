//! The cluster's monotonic clock, as this node has it. Of any two, the one that has been counted for longer is right.
//!
//! Peers compare theirs as they connect, and whenever one has changed. A machine that was suspended has counted less,
//! and one that has just booted has only a guess, by its wall clock. Between equals the later clock wins, and no guess
//! is earlier than the folder's last note, so time does not go back after a power cut.

use std::mem;

use upwell_protocol::{Boot, ClockReading};

/// Clocks that agree this well are better than a measurement.
const TOLERANCE_NS: i64 = 100_000_000;
const NOTE_PERIOD_NS: i64 = 10_000_000_000;

/// What a node keeps in its folder.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ClockNote {
    /// With the wall clock as it was then set.
    pub boot: Boot,
    pub written_ns: i64,
    pub origin_ns: i64,
    pub started_ns: i64,
}

/// Each `now_ns` is of this machine's own monotonic clock. The cluster's time is kept as the founder's wall clock
/// would show it, had that never been set.
pub struct SharedClock {
    boot: Boot,
    /// That time at this machine's boot.
    origin_ns: i64,
    /// Since when it has been counted, here or on a machine that agrees. Away from the founder's machine that
    /// begins when a session is told of it.
    started_ns: Option<i64>,
    founder: Option<Boot>,
    note_at_ns: i64,
    /// Peers have yet to be told of a change.
    pub has_news: bool,
}

impl SharedClock {
    pub fn new(now_ns: i64, boot: Boot, note: Option<ClockNote>) -> Self {
        let (origin_ns, started_ns) = match note {
            None => (boot.wall_ns, None),
            Some(note) if note.boot.id == boot.id => (note.origin_ns, Some(note.started_ns)),
            Some(note) => {
                let (by_wall_ns, least_ns) =
                    (boot.wall_ns - note.boot.wall_ns, note.written_ns + NOTE_PERIOD_NS - now_ns);
                (note.origin_ns + by_wall_ns.max(least_ns), None)
            }
        };
        SharedClock { boot, origin_ns, started_ns, founder: None, note_at_ns: 0, has_news: false }
    }

    pub fn reading(&self, now_ns: i64) -> ClockReading {
        let age_ns = self.started_ns.map_or(0, |it| now_ns - it);
        ClockReading { sent_ns: now_ns, answers_ns: None, wall_ns: self.origin_ns + now_ns, age_ns }
    }

    /// Returns the answer, if the peer may have anything to learn.
    pub fn handle(&mut self, now_ns: i64, theirs: ClockReading) -> Option<ClockReading> {
        if let Some(asked_ns) = theirs.answers_ns {
            let (own, trip_ns) = (self.reading(now_ns), now_ns - asked_ns);
            let (ahead_ns, older_ns) = (theirs.wall_ns + trip_ns / 2 - own.wall_ns, theirs.age_ns - own.age_ns);
            let doubt_ns = TOLERANCE_NS + trip_ns;
            let their_start_ns = (theirs.age_ns > 0).then_some(now_ns - theirs.age_ns);
            let is_same_age = their_start_ns.is_some() == self.started_ns.is_some() && older_ns.abs() <= doubt_ns;
            let is_same_time = ahead_ns.abs() <= doubt_ns;
            if is_same_age && is_same_time {
                return None;
            }
            if (is_same_age && ahead_ns > 0) || (!is_same_age && older_ns > 0) {
                self.set(self.origin_ns + if is_same_time { 0 } else { ahead_ns }, their_start_ns);
            }
        }
        Some(ClockReading { answers_ns: Some(theirs.sent_ns), ..self.reading(now_ns) })
    }

    fn set(&mut self, origin_ns: i64, started_ns: Option<i64>) {
        if (origin_ns, started_ns) != (mem::replace(&mut self.origin_ns, origin_ns), self.started_ns) {
            (self.started_ns, self.note_at_ns, self.has_news) = (started_ns, 0, true);
        }
    }

    /// The founder's machine has counted since its boot, so its own clock is the cluster's unless it has stood still.
    fn is_own(&self, founder: Boot) -> bool {
        founder.id == self.boot.id && self.started_ns.is_none_or(|it| it >= -TOLERANCE_NS)
    }

    /// By how much the cluster's monotonic clock is ahead of this machine's.
    pub fn offset_ns(&self, founder: Boot) -> i64 {
        if self.is_own(founder) { 0 } else { self.origin_ns - founder.wall_ns }
    }

    /// As soon as the founder is known, so that no peer's guess passes for the time until a session begins here.
    pub fn begin_if_own(&mut self, founder: Boot) {
        if self.started_ns.is_none() && self.is_own(founder) {
            self.set(founder.wall_ns, Some(0));
        }
    }

    /// For a session: when the cluster's clock began, by this machine's monotonic one.
    pub fn tell(&mut self, now_ns: i64, founder: Boot) -> Boot {
        match self.is_own(founder) {
            true => self.set(founder.wall_ns, Some(0)),
            false => self.set(self.origin_ns, self.started_ns.or(Some(now_ns))),
        }
        self.founder = Some(founder);
        Boot { wall_ns: -self.offset_ns(founder), ..founder }
    }

    /// For the workers that are running, once any has been told.
    pub fn told_offset_ns(&self) -> Option<i64> {
        self.founder.map(|founder| self.offset_ns(founder))
    }

    /// A wall clock that has jumped against the monotonic one has been set, or its machine has been suspended.
    pub fn poll(&mut self, now_ns: i64, wall_ns: i64) -> Option<ClockNote> {
        if (wall_ns - now_ns - self.boot.wall_ns).abs() > TOLERANCE_NS {
            (self.boot.wall_ns, self.note_at_ns, self.has_news) = (wall_ns - now_ns, 0, true);
        }
        let started_ns = self.started_ns.filter(|_| now_ns >= self.note_at_ns)?;
        self.note_at_ns = now_ns + NOTE_PERIOD_NS / 2;
        Some(ClockNote { boot: self.boot, written_ns: now_ns, origin_ns: self.origin_ns, started_ns })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_NS: i64 = 3_600_000_000_000;
    const NEVER: i64 = i64::MAX;
    const FOUNDER: Boot = Boot { id: 0, wall_ns: 0 };

    /// The second machine's monotonic clock is this much ahead of the first's.
    fn compare(clocks: &mut [SharedClock; 2], ahead_ns: i64, delay_ns: i64) {
        let (mut now_ns, mut turn) = (2 * HOUR_NS, 0);
        let mut message = Some(clocks[0].reading(now_ns));
        while let Some(reading) = message {
            (now_ns, turn) = (now_ns + delay_ns, turn + 1);
            assert!(turn < 10, "they come to agree");
            message = clocks[turn % 2].handle(now_ns + [0, ahead_ns][turn % 2], reading);
        }
    }

    /// Both have booted with the founder. Returns by how much each then corrects its wall clock.
    fn corrections(started_and_wrong_ns: [(i64, i64); 2], delay_ns: i64) -> [i64; 2] {
        let mut clocks = started_and_wrong_ns.map(|(at_ns, wall_ns)| SharedClock {
            started_ns: (at_ns != NEVER).then_some(at_ns),
            ..SharedClock::new(0, Boot { id: 1, wall_ns }, None)
        });
        compare(&mut clocks, 0, delay_ns);
        clocks.map(|clock| clock.offset_ns(FOUNDER) - clock.boot.wall_ns)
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
    fn a_guess_gives_way_to_a_clock_that_has_only_just_been_read() {
        assert_eq!(corrections([(2 * HOUR_NS, 0), (NEVER, HOUR_NS)], 1000), [0, -HOUR_NS]);
    }

    #[test]
    fn a_wrong_wall_clock_gives_way_to_the_founders_before_any_session_has_begun() {
        let mut clocks = [FOUNDER, Boot { id: 1, wall_ns: HOUR_NS }].map(|boot| SharedClock::new(0, boot, None));
        clocks.iter_mut().for_each(|clock| clock.begin_if_own(FOUNDER));
        compare(&mut clocks, 0, 1000);
        assert_eq!(clocks[1].tell(2 * HOUR_NS, FOUNDER).wall_ns, 0);
    }

    #[test]
    fn a_delayed_message_is_not_taken_for_a_wrong_clock() {
        assert_eq!(corrections([(0, 0), (HOUR_NS, 0)], HOUR_NS), [0, 0]);
    }

    #[test]
    fn a_founder_that_has_stood_still_catches_up() {
        let mut clocks = [FOUNDER, Boot { id: 1, wall_ns: 0 }].map(|boot| SharedClock::new(0, boot, None));
        clocks[0].tell(0, FOUNDER);
        compare(&mut clocks, 0, 0);
        compare(&mut clocks, HOUR_NS, 0);
        assert_eq!(clocks.map(|mut clock| clock.tell(3 * HOUR_NS, FOUNDER).wall_ns), [-HOUR_NS, 0]);
    }

    #[test]
    fn after_a_reboot_it_goes_on_by_the_wall_clock_but_never_goes_back() {
        let mut clock = SharedClock::new(0, FOUNDER, None);
        clock.tell(0, FOUNDER);
        let note = clock.poll(2 * HOUR_NS, HOUR_NS); // The wall clock has been set back.
        let time_at = |wall_ns| SharedClock::new(0, Boot { id: 1, wall_ns }, note).offset_ns(FOUNDER);
        assert_eq!([2 * HOUR_NS, 0].map(time_at), [3 * HOUR_NS, 2 * HOUR_NS + NOTE_PERIOD_NS]);
    }
}
