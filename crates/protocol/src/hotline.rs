//! A hotline joins a declared task to the declared actor that it is stepping, so that neither waits for their node.
//!
//! The node still logs every call and result, but afterwards. It is safe to show a reply first because:
//!
//! - Until the actor has hung up, the node gives it nothing, and keeps other callers, kills and cancellations waiting.
//! - Each end has written to the node before it writes to the other, and the node reads all that a worker wrote before
//!   it acts on that worker's death. A request with a blob can hold up those behind it, so a task that sends one hangs
//!   up, and an actor that has sent one leaves its next reply to the node.
//! - The task keeps the rules of a streak itself, so that a booking covers whatever dies with the node. It makes one
//!   call at a time, and hangs up on anything that would end a streak.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::session::{Finish, Op};
use crate::{ActorId, Duration, Kind, Spec, TaskId, Value};

/// A task is never shown a reply while this many of its calls are unsaved.
pub const MAX_UNSAVED_CALLS: u32 = 32;
/// A hotline may be offered while fewer than this many are unsaved. So as many more can be shown without any save.
pub const HEAD_START: u32 = MAX_UNSAVED_CALLS / 2;
const CALLS_PER_CONFIRMATION: u32 = 8;
/// A longer pause between two calls ends a streak.
pub const MAX_PAUSE: Duration = Duration::from_millis(500);

/// A slow call's reply is never shown before it is saved. So a call that hangs in a re-run had shown nothing before.
pub fn is_slow(took_us: u32) -> bool {
    Duration::from_micros(took_us.into()) > MAX_PAUSE
}

/// What the actor sends back for each [`Spec`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    /// With `None`, the task must ask its node.
    pub results: Option<Vec<Value>>,
    pub took_us: u32,
    /// The core on which the task had better wait for the next reply.
    pub core: Option<u32>,
}

impl Response {
    /// A ref or a blob would mean nothing to the node before it had read the actor's own requests.
    pub fn of(Finish { results, took_us, .. }: &Finish) -> Self {
        let is_plain = results.iter().all(|value| value.holds().next().is_none());
        Response { results: (is_plain && !is_slow(*took_us)).then(|| results.clone()), took_us: *took_us, core: None }
    }
}

/// Keeps a task within [`MAX_UNSAVED_CALLS`] of the log. Some of its calls are confirmed, but the node does not hurry
/// those saves, since a slow stepper never needs them before they come.
#[derive(Default)]
pub struct Leash {
    calls: u64,
    /// The request numbers of the confirmed calls among the last [`MAX_UNSAVED_CALLS`].
    confirmed: VecDeque<u64>,
}

impl Leash {
    pub fn must_confirm_next(&self) -> bool {
        self.calls.is_multiple_of(CALLS_PER_CONFIRMATION.into())
    }

    /// Returns a request that should be saved by now. If it is not, the task should ask for a save.
    pub fn note_call(&mut self, number: u64) -> Option<u64> {
        let (is_confirmed, earlier) = (self.must_confirm_next(), self.confirmed.back().copied());
        self.calls += 1;
        self.confirmed.extend(is_confirmed.then_some(number));
        if self.confirmed.len() > (MAX_UNSAVED_CALLS / CALLS_PER_CONFIRMATION) as usize {
            self.confirmed.pop_front();
        }
        earlier.filter(|_| is_confirmed)
    }

    /// The request that must be saved before the latest reply is shown.
    pub fn rests_on(&self) -> u64 {
        if self.calls <= HEAD_START.into() { 0 } else { self.confirmed[0] }
    }
}

/// Whether a hotline to `actor` can take this submission.
pub fn can_carry(actor: ActorId, spec: &Spec) -> bool {
    spec.kind == Kind::Call(actor) && spec.deterministic && spec.needs.is_empty() && spec.extras.is_none()
}

/// Whether a task whose last call was `latest` may go on using its hotline after this request.
pub fn outlasts(op: &Op, latest: Option<TaskId>) -> bool {
    match op {
        Op::Submit { spec, .. } => matches!(spec.kind, Kind::Task(_)),
        Op::Get(objects) => objects.iter().all(|object| Some(object.task) == latest),
        _ => matches!(op, Op::Direct { .. } | Op::Put { .. } | Op::Hold(_) | Op::Pin(_) | Op::AwaitRoom { .. }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_reply_is_shown_further_ahead_of_the_log_than_a_booking_reaches() {
        // Calls are numbered from one, and the last that is known to be saved came before the hotline.
        let (mut leash, mut saved) = (Leash::default(), 1 - i64::from(HEAD_START));
        for call in 1..200 {
            leash.note_call(call);
            saved = if leash.rests_on() == 0 { saved } else { leash.rests_on() as i64 };
            assert!(call as i64 - saved < MAX_UNSAVED_CALLS.into(), "call {call} rests on {saved}");
        }
    }
}
