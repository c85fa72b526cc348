//! The appends that a worker has its node make. It waits for each, unless that is *deferred*.

use upwell_protocol::TaskId;
use upwell_protocol::appends::{Append, Appended, FileId};
use upwell_protocol::session::Op;

use crate::{Answer, RecordedInputs, Session, Ticket, Urgency, Want};

const MAX_OUTCOMES: usize = 64;

#[derive(Clone, Default)]
pub(crate) struct Appends {
    /// The request of the last that was deferred.
    deferred: u64,
    /// The first request whose answer would cover those, and the other workers' that this one has been told of.
    missing: u64,
    /// By file, the outcome of the last that was deferred.
    outcomes: Vec<Appended>,
}

impl<I: RecordedInputs> Session<I> {
    /// Returns what to wait for, unless it is deferred.
    pub fn append(&mut self, step: Option<TaskId>, append: Append) -> Option<Ticket> {
        let is_deferred = append.is_deferred;
        step.into_iter().for_each(|step| self.send_contents(step));
        let number = self.send(step, false, Op::Append(append.into()), Vec::new());
        if !is_deferred {
            return Some(self.requests.expect_append(number));
        }
        (self.appends.deferred, self.appends.missing) = (number, number);
        self.note_lead_to(number);
        self.write(Urgency::Now);
        None
    }

    pub(crate) fn handle_appending(&mut self) {
        self.appends.missing = self.requests.last_number + 1;
    }

    pub(crate) fn may_miss_appends(&self) -> bool {
        !self.is_saved_as_of(self.appends.missing)
    }

    pub(crate) fn handle_appended(&mut self, number: u64, outcome: Appended) {
        if let Appended::Made { receipt, .. } = outcome
            && number <= self.appends.deferred
        {
            self.take_deferred_outcome(receipt.file);
            self.appends.outcomes.drain(..self.appends.outcomes.len().saturating_sub(MAX_OUTCOMES));
            self.appends.outcomes.push(outcome);
        }
        self.requests.answer(number, Answer::Appended(Some(outcome)));
    }

    /// What to wait for, unless the node has tried all that the process could miss.
    pub fn await_appends(&mut self) -> Option<Want> {
        self.ask_for_save_of(self.appends.missing)
    }

    /// Whether a thread that belongs to no step may defer its own. What deterministic code makes is shown too early for
    /// that.
    pub fn may_append_unrecorded(&self) -> bool {
        self.runs_behind_gate() && !self.work.has_deterministic_steps()
    }

    /// What to wait for, unless the node has said how its own went.
    pub fn await_deferred_outcomes(&mut self) -> Option<Want> {
        self.lead.may_lack_answer_to(self.appends.deferred).then(|| self.await_answer())?
    }

    /// What to wait for, until the node has served all that has been sent.
    pub fn await_answer(&mut self) -> Option<Want> {
        self.ask_for_save_of(self.requests.last_number + 1)
    }

    pub fn take_deferred_outcome(&mut self, file: FileId) -> Option<Appended> {
        let is_it = |it: &mut Appended| matches!(it, Appended::Made { receipt, .. } if receipt.file == file);
        self.appends.outcomes.extract_if(.., is_it).last()
    }
}
