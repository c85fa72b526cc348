//! Tells whether the actor of a recovering exclusive session hangs in a call. A kill or a cancellation may be meant for
//! that very call, and the recovery that it waits for would then never end.
//!
//! Only a call that was not [slow](upwell_protocol::exclusive::is_slow) can have been answered unsaved, so one that now
//! runs on and on was not. All that a failure may prolong is left out of account: the wait for a worker, the replay,
//! and any wait for the engine.
//!
//! Such a wait may have no end either, as when no node has room for the actor. Once the recovery is over, the calls that
//! are in the way are then given up as lost. That says truly what became of them, as the error of a kill might not.

use upwell_protocol::exclusive::MAX_PAUSE;
use upwell_protocol::session::Notice;
use upwell_protocol::{ActorId, Duration, Failure, Lsn, SessionId, Time};
use upwell_store::tables::{Progress, Record, StepId};

use super::executor::Executor;
use crate::context::Context;
use crate::shard::log::Ledger;

const LOOK_GAP: Duration = MAX_PAUSE.saturating_mul(2);
/// How many looks must find the call of the last look still running.
const PATIENCE_LOOKS: u32 = 30;
pub(super) const HANG_PATIENCE: Duration = LOOK_GAP.saturating_mul(PATIENCE_LOOKS);

pub(super) struct HangWatch {
    pub look_at: Time,
    /// What the last look found running, and the end of the log at the time.
    seen: Option<((SessionId, StepId), Lsn)>,
    slow_looks: u32,
    /// How many looks in a row have found that the calls in the way cannot get on.
    stranded_looks: u32,
}

pub(super) enum Finding {
    Hung,
    Stranded,
}

impl HangWatch {
    pub fn new(now: Time) -> Self {
        HangWatch { look_at: now + LOOK_GAP, seen: None, slow_looks: 0, stranded_looks: 0 }
    }

    pub fn look(&mut self, now: Time, ledger: &Ledger, executor: &Executor, actor: ActorId) -> Option<Finding> {
        if now < self.look_at {
            return None;
        }
        let running = open_call(ledger, executor, actor);
        let before = std::mem::replace(&mut self.seen, running.map(|call| (call, ledger.appended())));
        self.slow_looks += u32::from(before.is_some_and(|(call, end)| running == Some(call) && ledger.is_saved(end)));
        self.look_at = now + LOOK_GAP;
        self.stranded_looks = if is_stranded(ledger, executor, actor) { self.stranded_looks + 1 } else { 0 };
        let has_hung = (self.slow_looks >= PATIENCE_LOOKS).then_some(Finding::Hung);
        has_hung.or((self.stranded_looks >= PATIENCE_LOOKS).then_some(Finding::Stranded))
    }
}

fn is_stranded(ledger: &Ledger, executor: &Executor, actor: ActorId) -> bool {
    let tables = ledger.tables();
    let is_blocked = |id: &StepId| {
        tables.step(*id).and_then(|step| executor.attempts.get(&step.spec.id)).is_some_and(|it| it.blocked > 0)
    };
    let cannot_get_on = match executor.hosts.get(&actor.task) {
        Some(host) => host.in_flight.front().map_or(host.stalled, is_blocked),
        // A cancellation alone is in no hurry while nothing runs.
        None => tables.has_held_kill(actor),
    };
    cannot_get_on && ledger.is_saved(Lsn(0)) && !tables.calls_in_the_way(actor).is_empty()
}

/// The actor's worker must go too.
pub(super) fn give_up_calls(cx: &mut Context, ledger: &mut Ledger, actor: ActorId) {
    let calls = ledger.tables().calls_in_the_way(actor);
    if let Some(spec) = calls.last().and_then(|first| ledger.tables().step(*first)).map(|step| &step.spec) {
        let text = format!(
            "A kill or a cancellation has waited {} s for {} call(s), from {} on, whose replies may have been read \
             just before a node died. Their actor cannot run them again now, so they raise ObjectLostError.",
            HANG_PATIENCE.as_secs(),
            calls.len(),
            spec.label,
        );
        cx.notify(spec.driver, Notice::Warning(text));
    }
    for step in calls {
        if ledger.tables().job(step.job).is_some_and(|job| job.is_open(step.index)) {
            ledger.commit(cx, Record::Skip { step, failure: Failure::Lost });
        }
    }
}

/// The call that the actor is running, if that is not being replayed, and is waiting for no other work.
fn open_call(ledger: &Ledger, executor: &Executor, actor: ActorId) -> Option<(SessionId, StepId)> {
    let id = executor.hosts.get(&actor.task)?.running()?;
    let step = ledger.tables().step(id).filter(|step| step.progress == Progress::Open)?;
    executor.attempts.get(&step.spec.id).filter(|attempt| attempt.blocked == 0).map(|attempt| (attempt.session, id))
}
