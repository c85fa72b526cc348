//! Tells whether a booked actor hangs in a call. A kill or a cancellation may be meant for that very call, and the
//! booking that it waits for would then never end.
//!
//! Only a call that was not [slow](upwell_protocol::hotline::is_slow) can have been answered unsaved, so one that now
//! runs on and on was not. All that a failure may prolong is left out of account: the wait for a worker, the replay,
//! and any wait for the engine.

use upwell_protocol::hotline::MAX_PAUSE;
use upwell_protocol::{ActorId, Duration, Lsn, SessionId, Time};
use upwell_store::tables::{Progress, StepId};

use super::executor::Executor;
use crate::shard::log::Ledger;

const LOOK_GAP: Duration = MAX_PAUSE.saturating_mul(2);
/// How many looks must find the call of the last look still running.
const PATIENCE_LOOKS: u32 = 30;

pub(super) struct HangWatch {
    pub look_at: Time,
    /// What the last look found running, and the end of the log at the time.
    seen: Option<((SessionId, StepId), Lsn)>,
    slow_looks: u32,
}

impl HangWatch {
    pub fn new(now: Time) -> Self {
        HangWatch { look_at: now + LOOK_GAP, seen: None, slow_looks: 0 }
    }

    pub fn has_hung(&mut self, now: Time, ledger: &Ledger, executor: &Executor, actor: ActorId) -> bool {
        if now < self.look_at {
            return false;
        }
        let running = open_call(ledger, executor, actor);
        let before = std::mem::replace(&mut self.seen, running.map(|call| (call, ledger.appended())));
        self.slow_looks += u32::from(before.is_some_and(|(call, end)| running == Some(call) && ledger.is_saved(end)));
        self.look_at = now + LOOK_GAP;
        self.slow_looks >= PATIENCE_LOOKS
    }
}

/// The call that the actor is running, if that is not being replayed, and is waiting for no other work.
fn open_call(ledger: &Ledger, executor: &Executor, actor: ActorId) -> Option<(SessionId, StepId)> {
    let id = executor.hosts.get(&actor.task)?.running()?;
    let step = ledger.tables().step(id).filter(|step| step.progress == Progress::Open)?;
    executor.attempts.get(&step.spec.id).filter(|attempt| attempt.blocked == 0).map(|attempt| (attempt.session, id))
}
