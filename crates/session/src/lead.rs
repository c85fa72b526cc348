//! A worker's *lead*: what it has been told, or has sent, that may not be saved yet.
//!
//! The log is saved in order, and a session is served in order. So a number says it all: that of the first request
//! whose confirmation would cover everything so far.

use upwell_protocol::session::Op;

use crate::{RecordedInputs, Session, Urgency, Want};

#[derive(Clone, Default)]
pub(crate) struct Lead {
    /// Covers what the process knows of.
    known: u64,
    /// The last [`Op::AwaitSave`], and the last that has been answered.
    asked: u64,
    answered: u64,
    /// Its node will answer no more, and its libraries have files to finish.
    is_over: bool,
}

impl Lead {
    pub fn handle_answer(&mut self, number: u64) {
        self.answered = self.answered.max(number);
    }

    pub fn end(&mut self) {
        self.is_over = true;
    }
}

impl<I: RecordedInputs> Session<I> {
    /// The process is about to learn of something that may not be saved, or to rely on its next request.
    pub fn note_lead(&mut self) {
        self.lead.known = self.requests.last_number + 1;
    }

    /// The same for a request that has been sent.
    pub(crate) fn note_lead_to(&mut self, number: u64) {
        self.lead.known = self.lead.known.max(number);
    }

    pub(crate) fn is_saved_as_of(&self, number: u64) -> bool {
        number <= self.lead.answered || self.requests.is_replicated(number)
    }

    /// Whether a wait for the log would be answered, and be worth anything.
    pub fn may_await_save(&self) -> bool {
        self.saves && !self.lead.is_over
    }

    /// What to wait for, unless all that the process knows of is saved. It never calls for a cut.
    pub fn catch_up(&mut self) -> Option<Want> {
        self.await_save(self.lead.known)
    }

    /// The same, and for the inputs that have been sent, unless they wait for a cut.
    pub fn catch_up_with_inputs(&mut self) -> Option<Want> {
        self.await_save(self.lead.known.max(self.requests.last_inputs))
    }

    /// Whether all of that is saved, together with any cut that it has waited for.
    pub fn is_past_confirmed(&self) -> bool {
        self.requests.is_replicated(self.lead.known.max(self.requests.last_inputs))
    }

    fn await_save(&mut self, number: u64) -> Option<Want> {
        self.saves.then(|| self.ask_for_save_of(number))?
    }

    /// Even a node that saves nothing answers only once it has tried the appends before it.
    pub(crate) fn ask_for_save_of(&mut self, number: u64) -> Option<Want> {
        if self.lead.is_over || self.is_saved_as_of(number) {
            return None;
        }
        if self.lead.asked < number {
            self.lead.asked = self.requests.send(&mut self.outputs, None, false, Op::AwaitSave, Vec::new());
            self.write(Urgency::Now);
        }
        Some(Want::SavedAsOf(number))
    }
}
