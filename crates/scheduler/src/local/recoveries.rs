//! Lets displaced actors start only as fast as the machine's free memory allows.
//!
//! They take no heed of cores, and few reserve memory. So those of many lost machines would fill the survivors until the
//! kernel killed something. A machine with no memory to spare is *cramped*, and is given none. Nobody knows what an
//! actor needs, and the memory may never come free, so even that tries one now and then.

use upwell_protocol::{Duration, Time};

/// By then an actor's memory shows in what is free.
const ROUND: Duration = Duration::from_secs(1);
const TRIAL_GAP: Duration = Duration::from_secs(10);
/// For a cluster that lacks a machine, which may bring the room back.
const PATIENT_TRIAL_GAP: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Recoveries {
    /// How many may start in a round, if that is known.
    places: Option<u32>,
    started: u32,
    round_ends_at: Time,
    /// The gap before a trial is counted from this.
    last_started_at: Option<Time>,
    is_machine_missing: bool,
    is_cramped: bool,
}

impl Recoveries {
    pub fn set_places(&mut self, places: u32) {
        self.places = Some(places);
    }

    pub fn poll(&mut self, now: Time, is_machine_missing: bool) {
        if self.round_ends_at <= now {
            self.started = 0;
        }
        if std::mem::replace(&mut self.is_machine_missing, is_machine_missing) && !is_machine_missing {
            self.last_started_at = Some(now);
        }
        let gap = if is_machine_missing { PATIENT_TRIAL_GAP } else { TRIAL_GAP };
        self.is_cramped = self.places == Some(0) && self.last_started_at.is_some_and(|at| now < at + gap);
    }

    pub fn is_cramped(&self) -> bool {
        self.is_cramped
    }

    pub fn may_start(&self) -> bool {
        !self.is_cramped && self.places.is_none_or(|places| self.started < places.max(1))
    }

    pub fn is_pacing(&self) -> bool {
        !self.is_cramped && !self.may_start()
    }

    pub fn note_started(&mut self, now: Time) {
        if self.started == 0 {
            self.round_ends_at = now + ROUND;
        }
        (self.started, self.last_started_at) = (self.started + 1, Some(now));
    }

    /// A trial has none, since the node's load is reported more often.
    pub fn deadline(&self) -> Option<Time> {
        (self.started > 0 && !self.may_start()).then_some(self.round_ends_at)
    }
}
