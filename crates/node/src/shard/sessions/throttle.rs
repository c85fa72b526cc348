//! Holds back those who go on submitting work that is backing up somewhere, to the pace at which it gets done.
//!
//! It caps the shard's unfinished submissions at about what they were when the work was found to be late. So the queues
//! stay full, and no core idles for its sake. It never holds anyone for good: each wait has a time limit, and the cap
//! is raised when too little is finishing, since the work may be waiting for what its caller has yet to submit. It is
//! not lifted then, or a caller that is behind its timetable would submit all that it owes at once.

use std::collections::BTreeMap;

use upwell_protocol::{CallerId, Duration, Map, SessionId, Spec, Time};

/// A function's work is taken to be backing up for this long after it was last reported, and while anyone is held.
const MEMORY: Duration = Duration::from_secs(2);
/// Submissions are watched for at least this long, and until there are this many, before any is held back.
const TRIAL: Duration = Duration::from_millis(500);
const TRIAL_SUBMISSIONS: u64 = 8;
const REVIEW_INTERVAL: Duration = Duration::from_secs(3);
/// Work that comes more than this many times as fast as it is done is a batch, whose caller has better things to do
/// than to wait until it is nearly over.
const MAX_SLOWDOWN: f64 = 8.0;
/// The cap leaves room for this much of a second's submissions, so that a steady backlog never meets it.
const HEADROOM_S: f64 = 0.25;
/// And for this many. A caller that awaits each result has no backlog, and could never get below a cap of none.
const MIN_HEADROOM: u64 = 4;
/// A cap that is raised gains as much again, and this many times more at each review that follows.
const RAISE_GROWTH: f64 = 4.0;
/// A caller that is held back asks for room after this much of a second's submissions, or after this many.
const STRIDE_S: f64 = 0.005;
const MIN_STRIDE: u32 = 2;

#[derive(Default)]
pub(crate) struct Throttle {
    /// For each program, the functions that have been reported late, and when they last were.
    late: BTreeMap<CallerId, BTreeMap<String, Time>>,
    reported_at: Time,
    period: Period,
    cap: Option<Cap>,
    /// Sessions that will ask for room, and whether they have added to the backlog since they last did.
    asking: Map<SessionId, bool>,
    held_at: Option<Time>,
}

#[derive(Default)]
struct Period {
    began: Time,
    unfinished_before: u64,
    submitted: u64,
}

#[derive(Clone, Copy)]
struct Cap {
    unfinished: u64,
    /// What that was at first. A raise is taken back by halves once the work is late again.
    first: u64,
    /// How fast submissions came before any was held back.
    natural_per_s: f64,
    /// How many reviews in a row have raised it.
    raises: i32,
}

impl Throttle {
    pub fn handle_late(&mut self, now: Time, unfinished: u64, driver: CallerId, function: String) {
        self.forget_the_old(now);
        if self.late.is_empty() {
            self.period = Period { began: now, unfinished_before: unfinished, submitted: 0 };
        }
        self.reported_at = now;
        self.late.entry(driver).or_default().insert(function, now);
    }

    /// Returns whether this submission has added to a backlog that is at its cap.
    pub fn handle_submission(&mut self, now: Time, unfinished: u64, session: SessionId, spec: &Spec) -> bool {
        !self.late.is_empty() && self.count(now, unfinished, session, spec.driver, &spec.label)
    }

    pub fn has_held_anyone(&self) -> bool {
        self.held_at.is_some()
    }

    /// Returns whether the session has yet to be told to ask for room.
    pub fn hold(&mut self, now: Time, session: SessionId) -> bool {
        self.held_at = Some(now);
        self.asking.insert(session, true).is_none()
    }

    /// For a worker that may have been held for an earlier task's sake.
    pub fn release(&mut self, session: SessionId) {
        self.asking.remove(&session);
    }

    /// A session asks for room. If it is being held back, returns the backlog that it must see the shard fall below,
    /// and after how many submissions it is to ask again.
    pub fn handle_request_for_room(&mut self, session: SessionId) -> Option<(u64, u32)> {
        let (has_added, cap) = self.asking.remove(&session).zip(self.cap)?;
        has_added.then(|| {
            self.asking.insert(session, false);
            (cap.unfinished, MIN_STRIDE.max((cap.natural_per_s * STRIDE_S) as u32))
        })
    }

    fn count(&mut self, now: Time, unfinished: u64, session: SessionId, driver: CallerId, function: &str) -> bool {
        self.forget_the_old(now);
        self.period.submitted += 1;
        self.review(now, unfinished);
        if !self.late.get(&driver).is_some_and(|functions| functions.contains_key(function)) {
            return false;
        }
        self.asking.entry(session).and_modify(|has_added| *has_added = true);
        self.cap.is_some_and(|cap| unfinished >= cap.unfinished)
    }

    fn review(&mut self, now: Time, unfinished: u64) {
        let Period { began, unfinished_before, submitted } = self.period;
        let is_over = match self.cap {
            None => now - began >= TRIAL && submitted >= TRIAL_SUBMISSIONS,
            Some(_) => now - began >= REVIEW_INTERVAL,
        };
        if !is_over || self.late.is_empty() {
            return;
        }
        let per_s = |count: u64| count as f64 / (now - began).as_secs_f64();
        let finished_per_s = per_s((unfinished_before + submitted).saturating_sub(unfinished));
        let keeps_up_with = |natural_per_s: f64| finished_per_s * MAX_SLOWDOWN >= natural_per_s;
        self.cap = match self.cap {
            None => keeps_up_with(per_s(submitted)).then(|| {
                let first = unfinished + MIN_HEADROOM.max((per_s(submitted) * HEADROOM_S) as u64);
                Cap { unfinished: first, first, natural_per_s: per_s(submitted), raises: 0 }
            }),
            Some(cap) if keeps_up_with(cap.natural_per_s) && now - self.reported_at < MEMORY => {
                Some(Cap { unfinished: cap.unfinished.midpoint(cap.first), raises: 0, ..cap })
            }
            Some(cap @ Cap { unfinished, natural_per_s, raises, .. }) => {
                let raise = (natural_per_s * HEADROOM_S * RAISE_GROWTH.powi(raises)).ceil() as u64;
                Some(Cap { unfinished: unfinished.saturating_add(raise), raises: raises + 1, ..cap })
            }
        };
        self.period = Period { began: now, unfinished_before: unfinished, submitted: 0 };
    }

    fn forget_the_old(&mut self, now: Time) {
        if self.held_at.is_some_and(|at| now - at < REVIEW_INTERVAL) {
            return;
        }
        self.late.retain(|_, functions| {
            functions.retain(|_, at| now - *at < MEMORY);
            !functions.is_empty()
        });
        if self.late.is_empty() {
            (self.cap, self.held_at) = (None, None);
            self.asking.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{Epoch, ShardId};

    use super::*;

    const DRIVER: CallerId = CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 };

    /// For twenty seconds, `function` is submitted each millisecond unless it is held back, and `slow` is reported
    /// late. One submission finishes in every so many milliseconds. Returns how many are left unfinished.
    fn backlog(function: &str, finishing_gap_ms: impl Fn(u64) -> u64) -> u64 {
        let (mut throttle, mut unfinished, mut held_since) = (Throttle::default(), 1000, None);
        for ms in 0..20_000 {
            let now = Time(ms * 1000);
            throttle.handle_late(now, unfinished, DRIVER, "slow".into());
            unfinished -= u64::from(ms % finishing_gap_ms(ms) == 0);
            held_since
                .take_if(|since| ms - *since >= 1000 || throttle.cap.is_none_or(|cap| unfinished < cap.unfinished));
            if held_since.is_none() {
                unfinished += 1;
                held_since = throttle.count(now, unfinished, SessionId(0), DRIVER, function).then_some(ms);
                held_since.inspect(|_| _ = throttle.hold(now, SessionId(0)));
            }
        }
        unfinished
    }

    #[test]
    fn work_that_comes_twice_as_fast_as_it_is_done_stops_piling_up() {
        assert!((1000..1600).contains(&backlog("slow", |_| 2)));
    }

    #[test]
    fn neither_a_batch_nor_other_work_is_held_back() {
        assert_eq!([backlog("slow", |_| 100), backlog("other", |_| 2)], [20_800, 11_000]);
    }

    #[test]
    fn a_caller_that_awaits_each_result_is_not_held_because_its_first_was_slow() {
        let mut throttle = Throttle::default();
        throttle.handle_late(Time(0), 1, DRIVER, "slow".into());
        throttle.handle_late(Time(1_500_000), 1, DRIVER, "slow".into());
        assert!((3000..3100).all(|ms| !throttle.count(Time(ms * 1000), 0, SessionId(0), DRIVER, "slow")));
        assert!(throttle.cap.is_some());
    }

    #[test]
    fn a_caller_is_let_go_once_its_work_has_stopped_finishing() {
        assert!(backlog("slow", |ms| if ms < 2000 { 2 } else { u64::MAX }) > 8000);
    }
}
