//! How threads wait. Whichever comes first sleeps on the socket, so a lone thread never needs another's help.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use upwell_session::{self as session, Operation, Progress};

use super::alarm::Alarm;
use super::fork::Birthplace;
use super::waiters::Want;
use crate::Mutex;
use crate::state::State;
use crate::{Ending, Error, Host};

/// The longest that an interrupt goes unnoticed, if its signal does not end the sleep by itself.
pub const INTERRUPT_TICK: Duration = Duration::from_millis(100);

/// Letting go of it carries out whatever the state machine has asked for meanwhile.
pub struct Locked<'a>(MutexGuard<'a, State>);

impl Locked<'_> {
    fn unlocked<T>(&mut self, work: impl FnOnce() -> T) -> T {
        self.carry_out();
        MutexGuard::unlocked(&mut self.0, work)
    }
}

impl Deref for Locked<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl DerefMut for Locked<'_> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.0
    }
}

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        self.carry_out();
    }
}

pub struct Exchange {
    state: Mutex<State>,
    pub alarm: Arc<Alarm>,
    pub birthplace: Birthplace,
}

impl Exchange {
    pub fn new(state: State, alarm: Arc<Alarm>, birthplace: Birthplace) -> Arc<Self> {
        Arc::new(Exchange { state: Mutex::new(state), alarm, birthplace })
    }

    /// Locks the state of a session that is still open.
    pub fn open(&self) -> Result<Locked<'_>, Error> {
        let state = self.lock()?;
        state.ending.clone().map_or(Ok(state), |ending| Err(ending.into()))
    }

    pub fn lock(&self) -> Result<Locked<'_>, Error> {
        if self.birthplace.is_here() { Ok(self.state()) } else { Err(Ending::Forked.into()) }
    }

    /// For a thread that may have been stopped in the middle of anything, even with this very lock.
    pub fn try_lock_for(&self, max_wait: Duration) -> Option<Locked<'_>> {
        self.birthplace.is_here().then(|| self.state.try_lock_for(max_wait)).flatten().map(Locked)
    }

    /// For a thread that is known not to be in a forked child.
    pub fn state(&self) -> Locked<'_> {
        Locked(self.state.lock())
    }

    /// Returns once `want` is met or the deadline has passed. All that is queued is written before sleeping.
    pub fn wait(&self, host: &impl Host, want: Want, deadline: Option<Instant>) -> Result<Locked<'_>, Error> {
        let mut is_late = false;
        loop {
            let state = self.lock()?;
            if state.is_met(want) {
                return Ok(state);
            } else if let Some(ending) = &state.ending {
                return Err(ending.clone().into());
            } else if is_late {
                return Ok(state);
            }
            drop(state);

            // These two are where idle processes sit, and they must stay idle.
            let ticks = !matches!(want, Want::Order | Want::Notice) && host.is_interruptible();
            let until = ticks.then(|| Instant::now() + INTERRUPT_TICK).into_iter().chain(deadline).min();
            host.block(|| self.sleep(want, until));
            host.check_interrupt()?;
            is_late = deadline.is_some_and(|deadline| deadline <= Instant::now());
        }
    }

    /// Polls an operation until it is ready. One that is left unfinished, for any reason, is abandoned.
    pub fn drive<'a, O: Operation>(
        &'a self,
        host: &impl Host,
        mut state: Locked<'a>,
        mut operation: O,
    ) -> Result<O::Output, Error> {
        loop {
            let now = state.now();
            let waited = match operation.poll(now, &mut state.session) {
                Progress::Ready(output) => {
                    if state.session.is_met(session::Want::Notice) {
                        state.wake_satisfied();
                    }
                    return Ok(output);
                }
                Progress::Pending(want, until) => {
                    if matches!(want, session::Want::Answer(_)) {
                        state.add_chores_to_question();
                    }
                    let deadline = until.and_then(|until| state.instant(until));
                    drop(state);
                    self.wait(host, Want::Heard(want), deadline)
                }
            };
            state = match waited {
                Ok(state) => state,
                Err(error) => {
                    return self.lock().map(|mut state| operation.abandon(&mut state.session)).and(Err(error));
                }
            };
        }
    }

    /// Returns when there may be something for this thread to do.
    fn sleep(&self, want: Want, until: Option<Instant>) {
        let thread = thread::current();
        let me = thread.id();
        let mut state = self.state();
        state.flush();
        state.waiters.join(thread, want);
        while !state.is_met(want) && state.ending.is_none() {
            let timeout = until.map(|until| until.saturating_duration_since(Instant::now()));
            if state.may_lead(want) && state.waiters.try_lead(me) {
                if !lead(&mut state, want, timeout) {
                    break;
                }
            } else {
                state.unlocked(|| timeout.map_or_else(thread::park, thread::park_timeout));
            }
            if timeout == Some(Duration::ZERO) {
                break;
            }
        }
        state.waiters.leave(me);
        state.hand_over();
        if want != Want::Notice {
            state.note_use();
        }
    }
}

/// Sleeps on the socket once. Returns false if a signal came.
fn lead(state: &mut Locked, want: Want, timeout: Option<Duration>) -> bool {
    let bell = state.waiters.bell.clone();
    let interest = state.connection.as_ref().and_then(|connection| connection.interest(true));
    let is_reply = matches!(want, Want::Heard(want) if want != session::Want::Arrival);
    let asked_at = (is_reply || want == Want::Order).then(Instant::now);
    let awake_until = state.pool.spin_wait.until().or_else(|| state.spinner.until(asked_at?));
    let woken = state.unlocked(|| bell.doze(interest, awake_until, timeout));
    if let Some(asked_at) = asked_at {
        state.spinner.handle_wait(asked_at.elapsed());
    }
    if woken.readable {
        state.read();
    }
    if woken.writable {
        state.flush();
    }
    !woken.by_signal
}
