//! A hotline joins a declared task to the declared actor that it is stepping, so that neither waits for their node.
//!
//! The node still logs every call and result, but afterwards. It is safe to show a reply first because:
//!
//! - Until the actor has hung up, the node gives it nothing, and keeps other callers and kills waiting.
//! - Each end has written to the node before it writes to the other, and the node reads all that a worker wrote before
//!   it acts on that worker's death. A request with a blob can hold up those behind it, so a task that sends one hangs
//!   up, and an actor that has sent one leaves its next reply to the node.
//! - The task keeps the rules of a streak itself, so that a booking covers whatever dies with the node. It makes one
//!   call at a time, and hangs up on anything that would end a streak.

use serde::{Deserialize, Serialize};

use crate::session::Op;
use crate::{ActorId, Duration, Kind, Spec, TaskId, Value};

/// A task is never shown a reply while this many of its calls are unsaved.
pub const MAX_UNSAVED_CALLS: u32 = 32;
/// A hotline's first call is confirmed, and one in this many after it. A reply is shown once the last but one of those
/// is saved, or the first if there is only one.
pub const CALLS_PER_CONFIRMATION: u32 = MAX_UNSAVED_CALLS / 2;
/// A longer pause between two calls ends a streak.
pub const MAX_PAUSE: Duration = Duration::from_millis(500);

/// What the actor sends back for each [`Spec`]. With `None`, the task must ask its node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response(pub Option<Vec<Value>>);

impl Response {
    /// A ref or a blob would mean nothing to the node before it had read the actor's own requests.
    pub fn of(results: &[Value]) -> Self {
        Response(results.iter().all(|value| value.holds().next().is_none()).then(|| results.to_vec()))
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
