//! What the output gate asks of a worker's session: that nothing shows what the log could still lose.
//!
//! A step may begin before its submission is saved, and a recovery could then give it other arguments, or not have it
//! at all. Nor would it repeat what any of the work item's threads has read since its last output.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use upwell_protocol::session::Notice;
use upwell_protocol::{CallerId, TaskId};
use upwell_session::{self as session, Context};

use crate::state::State;
use crate::threads::exchange::Locked;
use crate::threads::waiters::Want;
use crate::{Error, Host, OwnInputLog, Plain, Recorder, Worker};

/// While this much waits for an output snapshot, each print takes that long. It cannot wait for good, since the
/// snapshot may need its thread.
const MAX_RIDING_BYTES: usize = 4 << 20;
const PRINT_PAUSE: Duration = Duration::from_secs(1);

/// A signal's handler may have interrupted the holder of the session's lock.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// For a process that has an output gate. It says whether that could be bypassed just now, and is called with the
/// session's lock held.
pub static IS_EXPOSED: OnceLock<fn() -> bool> = OnceLock::new();

pub fn is_exposed() -> bool {
    IS_EXPOSED.get().is_none_or(|is_exposed| is_exposed())
}

/// Those that are running, unanswered, and have inputs that are yet to be logged.
fn steps_with_news(state: &State, with_native_clocks: bool) -> impl Iterator<Item = TaskId> {
    let is_open =
        |id: &TaskId| state.session.work().reader(Context::of(*id)).is_some_and(|(it, _)| it.id == *id && !it.finished);
    state.session.inputs.with_news(with_native_clocks).filter(is_open)
}

/// The same, or among an actor's turns.
pub(crate) fn has_news(state: &State, with_native_clocks: bool) -> bool {
    steps_with_news(state, with_native_clocks).next().is_some()
        || state.session.has_unsent_turns()
        || OwnInputLog::with_news(with_native_clocks).is_some()
}

fn send_news(state: &mut Locked) {
    OwnInputLog::with_news(true).map(|own| own.add_to_turns(state));
    state.session.has_unsent_turns().then(|| state.speak().send_turns());
    let steps: Vec<_> = steps_with_news(state, true).collect();
    steps.into_iter().for_each(|step| _ = Recorder::send_input_log(state, step, None));
}

impl<'a> Worker<'a> {
    /// `None` if the thread need not wait for the log. Nor can it while its connection may be an image's.
    fn behind_gate(self) -> Option<Locked<'a>> {
        let state = self.0.submitter.exchange.lock().ok()?;
        let runs_ahead = state.session.program_for(self.0.submitter.contexts.get()).runs_ahead;
        (state.session.may_await_save() && !runs_ahead && !state.pool.is_suspended).then_some(state)
    }

    /// If the node has gone the process ends here, as it was about to.
    fn await_log(self, host: &impl Host, want: Option<session::Want>) {
        if want.is_some_and(|want| self.0.submitter.exchange.wait(host, Want::Heard(want), None).is_err()) {
            _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL);
        }
    }

    /// Returns once every submission that has been made so far has left with its output snapshot. A thread that
    /// `will_change` the outside has the next few wait for theirs.
    pub fn await_output_snapshot_for_lead(self, host: &impl Host, will_change: bool) {
        let exchange = &self.0.submitter.exchange;
        let Some(mut state) = exchange.lock().ok().filter(|state| !state.pool.is_suspended) else { return };
        will_change.then(|| state.session.note_change());
        let Some(want) = state.session.hurry_output_snapshot_for_lead() else { return };
        drop(state);
        self.await_log(host, Some(want));
        _ = exchange.lock().map(|mut state| state.session.note_output_snapshot_for_lead(want));
    }

    /// Returns once all that the process has been told is saved. It needs no output snapshot, and so no other thread.
    pub fn catch_up(self) {
        self.await_log(&Plain, self.behind_gate().and_then(|mut state| state.session.catch_up()));
    }

    /// The same for what it has learnt by running ahead, whichever program it works for now.
    pub fn catch_up_ahead(self) {
        self.catch_up_ahead_in(self.0.submitter.exchange.lock().ok());
    }

    /// The same for a handler that may have interrupted anything.
    pub fn catch_up_in_handler(self) {
        self.catch_up_ahead_in(self.0.submitter.exchange.try_lock_for(LOCK_TIMEOUT));
    }

    fn catch_up_ahead_in(self, state: Option<Locked>) {
        let want = state.filter(|state| !state.pool.is_suspended).and_then(|mut it| it.session.catch_up_ahead());
        self.await_log(&Plain, want);
    }

    /// The same as the first, and for what it has read, unless that waits for an output snapshot.
    pub fn catch_up_with_inputs(self) {
        let want = self.behind_gate().and_then(|mut state| {
            send_news(&mut state);
            state.session.catch_up_with_inputs()
        });
        self.await_log(&Plain, want);
    }

    /// A node that saves nothing still has the log for a worker that dies. So it need only be sent them.
    pub fn has_news_for_lone_node(self) -> bool {
        let is_due = |state: Locked| !state.pool.is_suspended && has_news(&state, true);
        !self.0.submitter.saves && self.0.submitter.exchange.lock().is_ok_and(is_due)
    }

    pub fn send_news(self) {
        let Ok(mut state) = self.0.submitter.exchange.open() else { return };
        send_news(&mut state);
        state.flush();
        drop(state);
        drop(self.0.submitter.exchange.wait(&Plain, Want::Written, None));
    }

    /// For any thread that is about to show something, in a way that nothing logs.
    pub fn has_unsaved_past(self, with_native_clocks: bool) -> bool {
        self.behind_gate()
            .is_some_and(|state| !state.session.is_past_confirmed() || has_news(&state, with_native_clocks))
    }

    /// Returns once that is saved, with an output snapshot if outputs wait for those.
    pub fn await_saved_past(self, host: &impl Host) {
        let want = self.behind_gate().map(|mut state| {
            send_news(&mut state);
            session::Want::Replicated(state.session.ask_for_save())
        });
        self.await_log(host, want);
    }

    /// What the process has read goes ahead of it, and the node holds it until that is saved. It
    /// `needs_output_snapshot` if it may show what is in no input log.
    pub fn print(
        self,
        host: &impl Host,
        driver: CallerId,
        notice: Notice,
        needs_output_snapshot: bool,
    ) -> Result<(), Error> {
        let exchange = &self.0.submitter.exchange;
        let mut state = exchange.open()?;
        if !state.session.program_for(self.0.submitter.contexts.get()).runs_ahead {
            send_news(&mut state);
        }
        state.speak().print(driver, notice, needs_output_snapshot);
        if state.session.riding_bytes() > MAX_RIDING_BYTES {
            drop(state);
            drop(exchange.wait(host, Want::Heard(session::Want::Release), Some(Instant::now() + PRINT_PAUSE))?);
        }
        Ok(())
    }
}
