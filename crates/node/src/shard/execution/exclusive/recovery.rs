//! Lets others at an actor again, once the re-run of the task that it is kept for has caught up.

use upwell_protocol::{Duration, Time};
use upwell_store::tables::{Record, Step, Tables};

use crate::context::Context;
use crate::shard::execution::attempt::Attempt;
use crate::shard::log::Ledger;

/// A pause of `MAX_PAUSE` ends a session, so a re-run that pauses for this long has caught up too. It may be waiting for
/// something that the node cannot see, such as a thread of its own, and must not keep other callers waiting for ever.
pub(crate) const RECOVERY_PATIENCE: Duration = Duration::from_secs(10);

/// The attempt's step, if an actor is kept for it.
fn recovering<'a>(tables: &'a Tables, attempt: &Attempt) -> Option<&'a Step> {
    tables.job(attempt.step.job).filter(|job| job.is_recovering_session())?.step(0)
}

/// The step has made a request that ends a session.
pub(super) fn end_if_caught_up(cx: &mut Context, ledger: &mut Ledger, attempt: &Attempt) {
    if recovering(ledger.tables(), attempt).is_some_and(|step| attempt.is_past(step)) {
        ledger.commit(cx, Record::EndRecovery(attempt.step.job));
    }
}

/// Returns when to look again, if the recovery goes on. Time spent waiting for the engine, or for the actor, is no pause.
pub(crate) fn watch(cx: &mut Context, ledger: &mut Ledger, attempt: &mut Attempt) -> Option<Time> {
    let step = recovering(ledger.tables(), attempt)?;
    let is_waiting =
        attempt.blocked > 0 || !attempt.is_past(step) || !ledger.is_saved(attempt.exclusive.log_end.max(attempt.began));
    if std::mem::replace(&mut attempt.exclusive.is_quiet, !is_waiting) && !is_waiting {
        ledger.commit(cx, Record::EndRecovery(attempt.step.job));
        return None;
    }
    Some(cx.now + RECOVERY_PATIENCE)
}
