//! Whose turn it is, and who comes next: by the log in a replay, and otherwise whoever has waited longest and can go on.

use std::collections::VecDeque;
use std::fs;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use upwell_client::Site;
use upwell_protocol::TaskId;

use super::waits::Awaited;
use crate::inputs::recorder;

/// A thread that can go on takes further turns for this long, ahead of those that would have to be woken.
const FAIRNESS: Duration = Duration::from_millis(1);
/// Longer turns than that may keep others waiting for as long as output snapshots would have, which is about this for
/// each call.
const CREDIT_FOR_A_CALL: Duration = Duration::from_millis(5);
const MAX_CREDIT: Duration = Duration::from_millis(200);
/// On a crowded machine a turn counts for less, but for no smaller a part of its length than this.
const MAX_SLOWDOWN: f64 = 16.0;
/// The session may keep the holder of the turn for this long.
const MAX_EXCUSE: Duration = Duration::from_secs(2);
/// Nothing tells a replay that is slow from one that has gone another way, and will never come to its next turn.
const MAX_REPLAYED_TURN: Duration = Duration::from_secs(600);
/// The last turn in the log may have printed, which leaves no trace there. Or it may never have ended.
const MAX_LAST_TURN: Duration = Duration::from_secs(10);

pub type Name = u64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Go {
        is_replayed: bool,
    },
    Wait,
    /// The turns must end.
    Fail,
    Over,
}

struct Waiter {
    name: Name,
    thread: Thread,
    ident: libc::pthread_t,
    awaits: Option<Awaited>,
    may_time_out: bool,
    is_late: bool,
}

impl Waiter {
    fn can_go_on(&self, py: Python) -> bool {
        self.is_late || self.awaits.as_ref().is_none_or(|it| it.is_ready(py))
    }
}

pub struct Schedule {
    step: TaskId,
    site: Site,
    on_end: Py<PyAny>,
    holder: Option<Name>,
    /// The holder stays in it until it has woken.
    queue: VecDeque<Waiter>,
    /// It has been read from the log, and has yet to wait for that turn.
    due: Option<Name>,
    is_replayed: bool,
    is_frozen: bool,
    /// The holder sleeps on the session.
    is_excused: bool,
    /// When the last turn began, and the last that followed another thread's.
    taken_at: Instant,
    switched_at: Instant,
    credit: Duration,
    has_failed: bool,
}

impl Schedule {
    pub fn new(step: TaskId, site: Site, on_end: Py<PyAny>) -> Self {
        Schedule {
            step,
            site,
            on_end,
            holder: None,
            queue: VecDeque::new(),
            due: None,
            is_replayed: false,
            is_frozen: false,
            is_excused: false,
            taken_at: Instant::now(),
            switched_at: Instant::now(),
            credit: MAX_CREDIT,
            has_failed: false,
        }
    }

    /// The threads go free only once their outputs wait for output snapshots again.
    pub fn end(self, py: Python) -> PyResult<()> {
        let told = self.on_end.call0(py);
        self.queue.iter().for_each(|waiter| waiter.thread.unpark());
        told.map(drop)
    }

    pub fn note_call(&mut self) {
        self.credit = (self.credit + CREDIT_FOR_A_CALL).min(MAX_CREDIT);
    }

    pub fn has_waiter(&self, name: Name) -> bool {
        self.queue.iter().any(|waiter| waiter.name == name)
    }

    /// For the calling thread.
    pub fn enqueue(&mut self, py: Python, name: Name, awaits: Option<Awaited>, may_time_out: bool) -> Verdict {
        // A signal's handler has come to a point in the middle of this thread's wait.
        if self.has_waiter(name) {
            return Verdict::Fail;
        }
        let may_stay = self.end_turn(py, name) && awaits.is_none() && self.switched_at.elapsed() < FAIRNESS;
        // SAFETY: it has no preconditions.
        let ident = unsafe { libc::pthread_self() };
        let waiter = Waiter { name, thread: thread::current(), ident, awaits, may_time_out, is_late: false };
        if may_stay {
            self.queue.push_front(waiter)
        } else {
            self.queue.push_back(waiter)
        }
        self.dispatch(py, may_stay.then_some(name));
        self.verdict(name)
    }

    /// For a waiter that has woken.
    pub fn look(&mut self, py: Python, name: Name, is_late: bool) -> Verdict {
        if self.holder != Some(name) {
            self.queue.iter_mut().filter(|waiter| waiter.name == name).for_each(|waiter| waiter.is_late = is_late);
            self.dispatch(py, None);
            self.has_failed |= self.is_overdue(py);
        }
        self.verdict(name)
    }

    fn verdict(&mut self, name: Name) -> Verdict {
        if self.has_failed {
            return Verdict::Fail;
        } else if self.holder != Some(name) {
            return Verdict::Wait;
        }
        self.queue.iter().position(|waiter| waiter.name == name).map(|place| self.queue.remove(place));
        self.taken_at = Instant::now();
        Verdict::Go { is_replayed: self.is_replayed }
    }

    /// For a thread that is about to sleep, and will ask for a turn when it wakes.
    pub fn leave(&mut self, py: Python, name: Name) {
        if self.end_turn(py, name) {
            self.dispatch(py, None);
        }
    }

    /// For one that has ended, and has no interpreter by which to choose the next.
    pub fn remove(&mut self, name: Name) {
        if self.holder.take_if(|holder| *holder == name).is_some() {
            self.queue.front().inspect(|waiter| waiter.thread.unpark());
        }
    }

    pub fn set_excused(&mut self, name: Name, is_excused: bool) {
        if self.holder == Some(name) {
            (self.is_excused, self.taken_at) = (is_excused, Instant::now());
        }
    }

    /// Returns whether it had one.
    fn end_turn(&mut self, py: Python, name: Name) -> bool {
        if self.holder.take_if(|holder| *holder == name).is_none() {
            return false;
        }
        let held = self.taken_at.elapsed();
        if held > FAIRNESS && !self.is_replayed && self.is_wanted(py) {
            let held = without_waits_for_cores(held);
            self.has_failed |= held > self.credit;
            self.credit = self.credit.saturating_sub(held);
        }
        true
    }

    fn is_wanted(&self, py: Python) -> bool {
        self.queue.iter().any(|waiter| Some(waiter.name) != self.holder && waiter.can_go_on(py))
    }

    fn is_overdue(&mut self, py: Python) -> bool {
        let held = self.taken_at.elapsed();
        if self.is_frozen || held <= self.credit {
            false
        } else if self.next_in_log().is_some() {
            held > MAX_REPLAYED_TURN && self.due.is_some_and(|due| self.holder.is_some() || !self.has_waiter(due))
        } else {
            let limit = self.credit.max(self.grace());
            self.holder.is_some() && held > limit && self.is_wanted(py) && without_waits_for_cores(held) > limit
        }
    }

    /// Beyond the credit. What a replay's last turn has shown, it showed with no other thread running.
    fn grace(&self) -> Duration {
        match self.is_replayed {
            true if recorder().is_some_and(|it| it.is_replaying()) => MAX_REPLAYED_TURN,
            true => MAX_LAST_TURN,
            false if self.is_excused => MAX_EXCUSE,
            false => Duration::ZERO,
        }
    }

    fn next_in_log(&mut self) -> Option<Name> {
        self.due = self.due.or_else(|| recorder()?.recall_turn(self.step, self.site));
        self.due
    }

    /// `staying` has had the last turn.
    fn dispatch(&mut self, py: Python, staying: Option<Name>) {
        if self.holder.is_some() || self.is_frozen || self.has_failed {
            return;
        }
        let due = self.next_in_log();
        let is_next = |waiter: &&Waiter| due.map_or_else(|| waiter.can_go_on(py), |due| waiter.name == due);
        let Some(next) = self.queue.iter().find(is_next) else { return };
        if due.is_none() {
            recorder().inspect(|it| it.record_turn_of(self.step, self.site, next.name));
        } else {
            self.has_failed = !next.may_time_out && !next.can_go_on(py);
        }
        (self.holder, self.due, self.is_replayed, self.is_excused) = (Some(next.name), None, due.is_some(), false);
        self.taken_at = Instant::now();
        if self.holder != staying {
            self.switched_at = self.taken_at;
        }
        if next.thread.id() != thread::current().id() {
            next.thread.unpark();
        }
    }

    /// No turn begins until [`Schedule::thaw`].
    pub fn freeze(&mut self) {
        self.is_frozen = true;
    }

    /// The threads that wait for a turn, unless another than this has one.
    pub fn at_rest(&self, name: Name) -> Option<Vec<u64>> {
        self.holder.is_none_or(|holder| holder == name).then(|| self.queue.iter().map(|it| it.ident).collect())
    }

    pub fn thaw(&mut self, py: Python) {
        (self.is_frozen, self.taken_at) = (false, Instant::now());
        self.dispatch(py, None);
    }
}

/// About how long it would have taken on an idle machine, by how much the calling thread has run and queued in its life.
fn without_waits_for_cores(time: Duration) -> Duration {
    let statistics = upwell_interpose::exempt(|| fs::read_to_string("/proc/thread-self/schedstat")).unwrap_or_default();
    let mut times_ns = statistics.split(' ').filter_map(|it| it.parse::<f64>().ok());
    let slowdown = times_ns.next().zip(times_ns.next()).map_or(1.0, |(ran, queued)| 1.0 + queued / ran.max(1.0));
    time.div_f64(slowdown.min(MAX_SLOWDOWN))
}
