//! A worker's *lead*: what it has been told, or has sent, that may not be saved yet.
//!
//! The log is saved in order, and a session is served in order. So a number says it all: that of the first request
//! whose confirmation would cover everything so far.
//!
//! A worker that *runs ahead* waits for no save as it submits or reads, since its output gate waits in their place. One
//! that is *exposed* can show things with no call that a gate could hold, so it is told nothing until that is saved.
//!
//! A submission that is held for an output snapshot has not reached the node, and [`Op::AwaitSave`] would overtake it.
//! So the gate first waits for that snapshot.

use std::collections::VecDeque;

use upwell_protocol::Time;
use upwell_protocol::session::{Op, Reply};

use crate::pacing::OVERHEAD_BYTES;
use crate::requests::inline_bytes;
use crate::{Delivery, Fault, RecordedInputs, Session, Urgency, Want};

/// A worker waits for a save whenever it has made this much more. Its node cannot free a value before that, and holds
/// each record in memory.
const MAX_UNAWAITED_BYTES: u64 = 32 << 20;

/// After a change to the outside, so many submissions wait for their output snapshots. Such a snapshot finds its thread
/// at rest, where a later one might find it in the middle of the next change, and have to be kept in reserve.
const WAITS_AFTER_CHANGE: u32 = 8;

#[derive(Clone, Default)]
pub(crate) struct Lead {
    /// Covers its orders, and its batches. A program that has chosen to run ahead does not wait for this.
    known: u64,
    /// Covers what it has read or made by running ahead.
    ahead: u64,
    /// The last submission that has not waited for its output snapshot, until `ahead` covers it.
    ahead_of_output_snapshot: Option<u64>,
    /// How many have waited for theirs since the last change to the outside.
    waits_for_output_snapshots: u32,
    /// The last [`Op::AwaitSave`], and the last that has been answered.
    asked: u64,
    answered: u64,
    /// Its node will answer no more, and its libraries have files to finish.
    is_over: bool,
    /// Of what it has made since it last waited for anything that it made.
    unawaited_bytes: u64,
    is_allowed: bool,
    is_exposed: bool,
    /// Replies are withheld until this is answered.
    withholds_until: u64,
    /// Each with the answer that it waits for.
    withheld: VecDeque<(u64, Reply, Vec<Delivery>)>,
}

impl Lead {
    pub fn may_lack_answer_to(&self, number: u64) -> bool {
        self.answered < number
    }

    pub fn end(&mut self) {
        self.is_over = true;
    }

    /// Counts a submission or a put. Returns whether so little is unawaited that its maker may go on.
    pub fn has_room_for(&mut self, op: &Op) -> bool {
        let blob_bytes = if let Op::Put { value, .. } = op { value.blob().map_or(0, |it| it.size_bytes) } else { 0 };
        self.unawaited_bytes += blob_bytes + inline_bytes(op) as u64 + OVERHEAD_BYTES;
        self.unawaited_bytes < MAX_UNAWAITED_BYTES
    }

    pub fn note_awaited(&mut self) {
        self.unawaited_bytes = 0;
    }

    pub fn note_change(&mut self) {
        self.waits_for_output_snapshots = 0;
    }

    /// In a process that now speaks to another node, which will say again whatever it is to know. It may have died of a
    /// fault with a submission held, and would do so each time.
    pub fn go_on_from_output_snapshot(&mut self) {
        self.waits_for_output_snapshots = 0;
        (self.is_allowed, self.withholds_until, self.withheld) = Default::default();
    }
}

/// Whether it tells the program nothing new, and so may overtake what is withheld.
fn only_confirms(reply: &Reply) -> bool {
    use Reply::*;
    matches!(reply, Replicated(_) | Saved(_) | Refused { .. } | Appended { .. } | Terminated(_) | Redirect(_))
}

impl<I: RecordedInputs> Session<I> {
    /// Call it ahead of each reply and each proposal, unless the process never is. One that becomes so must
    /// [`Session::catch_up`] first.
    pub fn set_exposed(&mut self, is_exposed: bool) {
        self.lead.is_exposed = is_exposed;
    }

    /// Whether it runs ahead just now, and its requests reach the node with no wait for an output snapshot.
    pub fn runs_behind_gate(&self) -> bool {
        self.may_lead() && !self.is_gated()
    }

    fn may_lead(&self) -> bool {
        self.lead.is_allowed && !self.must_not_lead()
    }

    /// Whether the maker of a submission goes on with no wait.
    pub(crate) fn admit_ahead(&mut self) -> bool {
        if !self.is_gated() {
            return self.may_lead();
        }
        let is_steady = self.lead.waits_for_output_snapshots == WAITS_AFTER_CHANGE;
        self.lead.waits_for_output_snapshots += u32::from(!is_steady);
        is_steady && self.may_lead() && self.has_current_chain()
    }

    /// The process is about to change the outside.
    pub fn note_change(&mut self) {
        self.lead.note_change();
    }

    /// If a submission has run ahead of its output snapshot, has that taken, and returns what to wait for. Then call
    /// [`Session::note_output_snapshot_for_lead`], and catch up.
    pub fn hurry_output_snapshot_for_lead(&mut self) -> Option<Want> {
        let want = Want::Passed(self.lead.ahead_of_output_snapshot?);
        self.sort_outputs();
        if !self.is_met(want) {
            self.hurry_output_snapshot();
        }
        Some(want)
    }

    pub fn note_output_snapshot_for_lead(&mut self, met: Want) {
        self.lead.ahead = self.requests.last_number + 1;
        self.lead.ahead_of_output_snapshot.take_if(|number| Want::Passed(*number) == met);
    }

    /// The workers of a program that has chosen to run ahead have no gate.
    fn must_not_lead(&self) -> bool {
        self.lead.is_exposed || self.work.program_ahead.is_some()
    }

    /// Whether replies wait for an answer that somebody must read.
    pub fn is_withholding(&self) -> bool {
        self.lead.answered < self.lead.withholds_until
    }

    /// `deliveries` has one for each of [`Reply::values`].
    pub fn handle_reply(&mut self, now: Time, reply: Reply, deliveries: Vec<Delivery>) -> Result<(), Fault> {
        match reply {
            Reply::MayRunAhead => self.lead.is_allowed = true,
            Reply::Unsaved => {
                self.lead.ahead = self.requests.last_number + 1;
                if self.must_not_lead() && self.catch_up_ahead().is_some() {
                    self.lead.withholds_until = self.lead.ahead;
                }
            }
            Reply::SavedAsOf(number) => {
                self.lead.answered = self.lead.answered.max(number);
                while let Some((_, reply, deliveries)) = self.lead.withheld.pop_front_if(|it| it.0 <= number) {
                    self.pass_on(now, reply, deliveries)?;
                }
            }
            _ if self.is_withholding() && !only_confirms(&reply) => {
                self.lead.withheld.push_back((self.lead.withholds_until, reply, deliveries));
            }
            _ => self.pass_on(now, reply, deliveries)?,
        }
        Ok(())
    }

    /// Says that a checkpoint has been loaded.
    pub fn report_restored(&mut self) {
        self.queue(None, Op::Restored);
        self.tell(None, Op::KnowsLead);
    }

    /// The process is about to learn of something that may not be saved, or to rely on its next request.
    pub fn note_lead(&mut self) {
        self.lead.known = self.requests.last_number + 1;
    }

    /// The same for a request that has been sent.
    pub(crate) fn note_lead_to(&mut self, number: u64) {
        self.lead.known = self.lead.known.max(number);
    }

    /// The same, if it is by running ahead that nobody waits for that.
    pub(crate) fn note_ahead_to(&mut self, number: u64) {
        self.lead.ahead = self.lead.ahead.max(number);
        if self.is_gated() {
            self.lead.ahead_of_output_snapshot = Some(number);
        }
    }

    pub(crate) fn is_saved_as_of(&self, number: u64) -> bool {
        number <= self.lead.answered || self.requests.is_replicated(number)
    }

    /// Whether a wait for the log would be answered, and be worth anything.
    pub fn may_await_save(&self) -> bool {
        self.saves && !self.lead.is_over
    }

    /// What to wait for, unless all that the process knows of is saved. It never calls for an output snapshot.
    pub fn catch_up(&mut self) -> Option<Want> {
        self.await_save(self.lead.known.max(self.lead.ahead))
    }

    /// The same, for no more than a worker that waits would have waited for by now.
    pub fn catch_up_ahead(&mut self) -> Option<Want> {
        self.await_save(self.lead.ahead)
    }

    /// The same for a driver, which asks in a way that outlasts its node.
    pub fn confirm_provisional(&mut self) -> Option<Want> {
        let number = self.lead.ahead;
        (self.saves && !self.is_saved_as_of(number)).then(|| {
            self.ask_confirmation(number);
            Want::Replicated(number)
        })
    }

    /// The same as the first, and for the inputs that have been sent, unless they wait for an output snapshot.
    pub fn catch_up_with_inputs(&mut self) -> Option<Want> {
        self.await_save(self.lead.known.max(self.lead.ahead).max(self.requests.last_inputs))
    }

    /// Whether its orders and its inputs are saved, together with any output snapshot that they have waited for.
    pub fn is_past_confirmed(&self) -> bool {
        self.requests.is_replicated(self.lead.known.max(self.requests.last_inputs))
    }

    /// Whether any have been sent that are not saved, and that [`Session::catch_up`] would not wait for. They may have
    /// gone ahead of a print or a request for an output snapshot, or be held for one.
    pub fn has_unawaited_inputs(&self) -> bool {
        let number = self.requests.last_inputs;
        let is_awaited = number <= self.lead.known.max(self.lead.ahead).max(self.lead.answered) && !self.is_gated();
        !self.gate.has_passed(number) || (self.may_await_save() && !is_awaited && !self.requests.is_replicated(number))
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
