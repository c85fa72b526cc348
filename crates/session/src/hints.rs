//! A *hint* is a call's result that an actor hands straight to its caller, which then need not wait for their node.
//!
//! It is like any unsaved value, except that it may be wrong: the actor may be killed before its node has heard the
//! same. So the caller says what it has taken, and the node serves nothing more of it until the result is that, and
//! ends it otherwise. What it shows in any other way waits at its output gate, for an answer from behind that.

use bytes::Bytes;
use upwell_protocol::session::{Finish, Op};
use upwell_protocol::{Body, Digest, ObjectId, TaskId, Value};

use crate::{Context, Delivery, RecordedInputs, Session};

#[derive(Clone, Debug)]
pub struct Hint {
    pub bytes: Bytes,
    /// As [`upwell_protocol::session::Reply::Appending`].
    pub follows_appends: bool,
}

impl<I: RecordedInputs> Session<I> {
    /// For a call that is about to finish so, if that is all but sure to be its result.
    pub fn hint_of(&self, call: TaskId, finish: &Finish) -> Option<Hint> {
        let [Value { body: Body::Inline(bytes), refs, is_error: false }] = &finish.results[..] else { return None };
        let is_prompt = finish.checkpoint.is_none() && !self.is_gated() && !self.work.is_cancelled(call);
        (is_prompt && refs.is_empty()).then(|| Hint { bytes: bytes.clone(), follows_appends: self.may_miss_appends() })
    }

    /// Whether the thread runs ahead, for a step that a replay would only delay.
    pub fn may_take_hint(&self, context: Context) -> bool {
        let step = context.step.and_then(|_| self.work.member(context));
        let is_plain = step.is_some_and(|(step, _)| {
            step.deferrable && !(step.replaying || step.finished || step.deterministic || step.runs_ahead)
        });
        is_plain && self.saves && self.runs_behind_gate()
    }

    pub(crate) fn go_on_from_hint(&mut self, object: ObjectId, hint: Hint) -> Delivery {
        let hinted = Op::Hinted { object, digest: Digest::of(&hint.bytes) };
        let number = self.requests.send(&mut self.outputs, None, false, hinted, Vec::new());
        self.note_ahead_to(number);
        if hint.follows_appends {
            self.handle_appending();
        }
        Delivery::plain(hint.bytes)
    }
}
