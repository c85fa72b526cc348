//! Ends a task's booking of an actor if its re-run has stopped making use of it.

use upwell_protocol::{Duration, Time};
use upwell_store::tables::Record;

use super::attempt::Attempt;
use crate::context::Context;
use crate::shard::log::Ledger;

/// A pause of `MAX_PAUSE` ends a streak, so a re-run that pauses for this long has caught up too. It may be waiting for
/// something that the node cannot see, such as a thread of its own, and must not keep other callers waiting for ever.
pub(crate) const BOOKING_PATIENCE: Duration = Duration::from_secs(10);

/// Returns when to look again, if the task still has a booking.
pub(super) fn watch(cx: &mut Context, ledger: &mut Ledger, attempt: &mut Attempt) -> Option<Time> {
    let task = attempt.step.job;
    let step = ledger.tables().job(task).filter(|job| job.has_booking())?.step(0)?;
    let is_waiting =
        attempt.blocked > 0 || !attempt.is_past(step) || !ledger.is_saved(attempt.streak.log_end.max(attempt.began));
    if attempt.streak.has_stalled(is_waiting) {
        ledger.commit(cx, Record::Unbook(task));
        return None;
    }
    Some(cx.now + BOOKING_PATIENCE)
}
