//! The node's part in an [exclusive session](upwell_protocol::exclusive). It keeps the rule for the replies that it shows
//! itself, hands that over with a direct `channel`, and tells when a `recovery` is over.

pub(crate) mod channel;
pub(super) mod recovery;

use upwell_protocol::exclusive::{HANDOVER_CALLS, Speculation};
use upwell_protocol::session::Op;
use upwell_protocol::{ActorId, Lsn, ObjectId, Spec, TaskId, Time};
use upwell_store::tables::Tables;

use super::attempt::Attempt;
use crate::context::Context;
use crate::shard::log::{Ledger, Sight};

/// A step's side of its session, if it has one. Calls are marked by their records.
#[derive(Default)]
pub(crate) struct Holder {
    speculation: Speculation<Lsn>,
    /// The end of the log at the last call.
    log_end: Lsn,
    /// The last call was made only after the reply to the one before had been read.
    is_in_step: bool,
    /// At the last look the task was not waiting for the engine, and it has neither called nor read since.
    is_quiet: bool,
}

/// Must see each request of a step before it is served. A call is left to [`Holder::note_call`], and to the tables.
pub(crate) fn note_request(cx: &mut Context, ledger: &mut Ledger, attempt: &mut Attempt, op: &Op) {
    let is_call = matches!(op, Op::Submit { spec, .. } | Op::Direct { spec, .. } if spec.callee().is_some());
    if !is_call && attempt.exclusive.speculation.is_ended_by(op) {
        attempt.exclusive.speculation.end();
        recovery::end_if_caught_up(cx, ledger, attempt);
    }
}

impl Holder {
    /// `task` has made a call, whose true ID is `call`. If it is new, it is the record at `log_end`. Returns whether it
    /// begins a window, so that its reply will wait for it to be saved.
    pub fn note_call(
        &mut self,
        now: Time,
        tables: &Tables,
        task: TaskId,
        spec: &Spec,
        call: TaskId,
        log_end: Lsn,
    ) -> bool {
        let Some(actor) = spec.callee() else { return false };
        let has_joined = call == spec.id && tables.job(task).is_some_and(|job| job.is_in_session_with(actor));
        let since =
            tables.speculator(actor).filter(|(holder, _)| has_joined && *holder == task).map(|(_, since)| since);
        let goes_on = self.speculation.goes_on_with(now, spec) && since.is_some_and(|since| since < log_end);
        (self.log_end, self.is_quiet, self.is_in_step) = (log_end, false, goes_on && self.speculation.is_read());
        match since {
            Some(since) if goes_on => self.speculation.restart_at(since),
            _ => self.speculation.end(),
        }
        self.speculation.note_call(now, actor, call, since.map(|_| log_end));
        self.speculation.rests_on() == Some(log_end)
    }

    /// The step is reading. If that has not ended its session, returns how soon the latest reply may be shown.
    pub fn note_read(&mut self) -> Option<Sight> {
        self.is_quiet = false;
        self.speculation.note_read();
        self.sight(self.speculation.rests_on())
    }

    /// The actor, if the task is calling it and reading its replies by turns, and how soon the latest reply may be shown
    /// if a channel is to follow.
    fn handover(&self) -> Option<(ActorId, Sight)> {
        let (actor, _) = self.speculation.latest().filter(|_| self.is_in_step)?;
        Some((actor, self.sight(self.speculation.lagging_by(HANDOVER_CALLS))?))
    }

    fn sight(&self, rests_on: Option<Lsn>) -> Option<Sight> {
        Some(Sight::Speculative { call: self.log_end, rests_on: rests_on? })
    }

    /// The actor and the record of the latest call, if any of these objects is a result of that.
    pub fn latest_among(&self, objects: &[ObjectId]) -> Option<(ActorId, Lsn)> {
        let (actor, call) = self.speculation.latest()?;
        objects.iter().any(|id| id.task == call).then_some((actor, self.log_end))
    }
}
