//! Lets a thread add native readings of a clock to its input log without the session's lock. MuJoCo makes 140 in a
//! step.

use std::cell::RefCell;
use std::sync::Arc;

use parking_lot::Mutex;

use super::input_log::Site;
use super::pace::Pace;
use super::stint;

/// So much is kept here at most, which the input log's own limit then sees.
const MAX_TRUE_READINGS: usize = 1 << 16;

thread_local! {
    /// It holds only for the stint and the site for which it was opened.
    static CURRENT: RefCell<Option<(u64, Site, Burst)>> = const { RefCell::new(None) };
}

/// Readings that follow on from the end of one track. The input log closes it before anything looks at that.
#[derive(Clone)]
pub struct Burst(Arc<Mutex<Readings>>);

#[derive(Default)]
pub struct Readings {
    /// The true ones, each with how many estimates came after it.
    pub true_ns: Vec<(i64, u64)>,
    pub pace: Pace,
    /// When the last one was really made.
    last_ns: i64,
    is_open: bool,
}

impl Burst {
    /// For the calling thread.
    pub fn open(site: Site, pace: Pace) -> Self {
        let burst = Burst(Arc::new(Mutex::new(Readings { true_ns: Vec::new(), pace, last_ns: 0, is_open: true })));
        CURRENT.set(Some((stint::current(), site, burst.clone())));
        burst
    }

    pub fn close(self) -> Readings {
        std::mem::take(&mut self.0.lock())
    }

    /// The time to show, if the calling thread's has taken this reading. So it is if the thread is ending.
    pub fn add(site: Site, now_ns: i64, is_in_a_row: bool) -> Option<i64> {
        let add = |(opened_in, opened_for, burst): &(u64, Site, Burst)| {
            ((*opened_in, *opened_for) == (stint::current(), site)).then(|| burst.0.lock().add(now_ns, is_in_a_row))?
        };
        CURRENT.try_with(|current| current.borrow().as_ref().and_then(add)).unwrap_or(Some(now_ns))
    }
}

impl Readings {
    fn add(&mut self, now_ns: i64, is_in_a_row: bool) -> Option<i64> {
        (self.is_open && self.true_ns.len() < MAX_TRUE_READINGS).then_some(())?;
        let is_timing = self.pace.is_timing(now_ns - std::mem::replace(&mut self.last_ns, now_ns));
        let may_estimate = is_in_a_row && !is_timing && self.pace.may_estimate_native() && self.pace.is_near(now_ns);
        if let Some((_, estimates)) = self.true_ns.last_mut().filter(|_| may_estimate) {
            *estimates += 1;
            return Some(self.pace.estimate());
        }
        self.pace.correct(now_ns);
        self.true_ns.push((now_ns, 0));
        Some(now_ns)
    }
}
