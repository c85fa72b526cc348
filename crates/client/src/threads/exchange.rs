//! How threads wait. Whichever comes first sleeps on the socket, so a lone thread never needs another's help.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use upwell_protocol::session::Op;

use super::alarm::Alarm;
use super::fork::Birthplace;
use super::waiters::Want;
use crate::hotline::answering;
use crate::ledger::{Answer, Ticket};
use crate::state::State;
use crate::{Ending, Error, Host};

/// The longest that an interrupt goes unnoticed, if its signal does not end the sleep by itself.
pub const INTERRUPT_TICK: Duration = Duration::from_millis(100);

pub type Locked<'a> = MutexGuard<'a, State>;

pub struct Exchange {
    pub state: Mutex<State>,
    pub alarm: Arc<Alarm>,
    pub birthplace: Birthplace,
}

impl Exchange {
    /// Locks the state of a session that is still open.
    pub fn open(&self) -> Result<Locked<'_>, Error> {
        let state = self.lock()?;
        state.ending.clone().map_or(Ok(state), |ending| Err(ending.into()))
    }

    pub fn lock(&self) -> Result<Locked<'_>, Error> {
        if self.birthplace.is_here() { Ok(self.state.lock()) } else { Err(Ending::Forked.into()) }
    }

    /// Returns once `want` is met or the deadline has passed. All that is queued is written before sleeping.
    pub fn wait(&self, host: &impl Host, want: Want, deadline: Option<Instant>) -> Result<Locked<'_>, Error> {
        let me = thread::current().id();
        let mut is_late = false;
        loop {
            let mut state = self.lock()?;
            if want != Want::Order && state.work.needs_thread() {
                state.work.promise_thread();
                drop(state);
                host.start_thread().inspect_err(|_| self.state.lock().work.break_promise())?;
                continue;
            }
            if state.is_met(want, me) {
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

    /// `None` if the deadline passed. A question that is left unanswered, for any reason, is abandoned.
    pub fn answer(&self, host: &impl Host, ticket: Ticket, deadline: Option<Instant>) -> Result<Option<Answer>, Error> {
        let answer = self.wait(host, Want::Answer(ticket), deadline).map(|mut state| state.ledger.take_answer(ticket));
        if !matches!(answer, Ok(Some(_))) {
            let mut state = self.lock()?;
            if let Some(number) = state.ledger.abandon(ticket) {
                state.queue(None, Op::Abandon(number));
                state.write();
            }
        }
        match answer {
            Ok(Some(Answer::Interrupted)) => Err(Error::Cancelled),
            Ok(Some(Answer::Stuck(reason))) => Err(Error::Stuck(reason)),
            answer => answer,
        }
    }

    /// Returns when there may be something for this thread to do.
    fn sleep(&self, want: Want, until: Option<Instant>) {
        let thread = thread::current();
        let me = thread.id();
        let mut state = self.state.lock();
        state.write();
        state.waiters.join(thread, want);
        let needs_host = |state: &State| state.ending.is_some() || (want != Want::Order && state.work.needs_thread());
        while !state.is_met(want, me) && !needs_host(&state) {
            let timeout = until.map(|until| until.saturating_duration_since(Instant::now()));
            if state.may_lead(want, me) && state.waiters.try_lead(me) {
                if !lead(&mut state, want, timeout) {
                    break;
                }
            } else {
                MutexGuard::unlocked(&mut state, || timeout.map_or_else(thread::park, thread::park_timeout));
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
    let asked_at = matches!(want, Want::Mirrored(_) | Want::Saved(_) | Want::Answer(_)).then(Instant::now);
    let awake_until = state.work.expects_call_by().or_else(|| state.spinner.until(asked_at?));
    let hotline = state.answering.as_ref().and_then(|answering| answering.end.clone());
    let hotline = hotline.as_ref().map(|end| end.as_fd());
    let woken = MutexGuard::unlocked(state, || bell.doze(interest, hotline, awake_until, timeout));
    if let Some(asked_at) = asked_at {
        state.spinner.handle_wait(asked_at.elapsed());
    }
    if woken.readable {
        state.read();
    }
    if woken.by_hotline {
        answering::read(state);
    }
    if woken.writable {
        state.write();
    }
    !woken.by_signal
}
