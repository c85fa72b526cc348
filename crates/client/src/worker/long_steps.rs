//! Tells the host, now and then, that a step has run for long enough to be worth a thought of a savepoint.
//!
//! A busy worker's IO thread wakes about once a second for this, and an idle one's never.

use std::sync::Arc;
use std::time::Duration;

use upwell_protocol::Time;
use upwell_session::Work;

const LONG_STEP: Duration = Duration::from_secs(1);
const LEAST_GAP: Duration = Duration::from_millis(250);
/// A reminder starts a thread and takes the interpreter's lock, so the gaps grow to one part in this many of a step's
/// age.
const GAP_SHARE: u32 = 8;

pub type Listener = Arc<dyn Fn() + Send + Sync>;

#[derive(Default)]
pub struct LongSteps {
    pub listener: Option<Listener>,
    /// To be called without the session's lock: a new thread needs the loader's, and `dlopen` takes ours under that.
    pub due: Option<Listener>,
    look_at: Option<Time>,
    is_put_off: bool,
}

impl LongSteps {
    /// A nondeterministic step begins. Returns how soon the IO thread must be up, unless it will be anyway.
    pub fn handle_step(&mut self, now: Time) -> Option<Duration> {
        let is_unwatched = (std::mem::take(&mut self.is_put_off) || self.look_at.is_none()) && self.listener.is_some();
        is_unwatched.then(|| *self.look_at.insert(now + LONG_STEP) - now)
    }

    /// The step that is running can have no use for a reminder before then.
    pub fn put_off(&mut self, until: Time) {
        if self.look_at.is_some_and(|at| at < until) {
            (self.look_at, self.is_put_off) = (Some(until), true);
        }
    }

    /// Returns how soon to call again.
    pub fn poll(&mut self, now: Time, work: &Work) -> Option<Duration> {
        if self.look_at? <= now {
            let began = work.oldest_nondeterministic();
            self.look_at = began.map(|began| began + LONG_STEP);
            if self.look_at? <= now {
                self.due = self.listener.clone();
                self.look_at = Some(now + ((now - began?) / GAP_SHARE).clamp(LEAST_GAP, LONG_STEP));
            }
        }
        self.look_at.map(|at| at - now)
    }
}
