//! The state of a session, and the one way by which every request leaves it.

use std::collections::VecDeque;
use std::mem;

use upwell_protocol::session::{Notice, Op};
use upwell_protocol::{CallerId, Failure, ObjectId, TaskId, Time, earliest};

use crate::appends::Appends;
use crate::gate::Gate;
use crate::lead::Lead;
use crate::notices::Notices;
use crate::pacing::{LoneSaves, Stride};
use crate::readiness::Readiness;
use crate::requests::Requests;
use crate::{Answer, CaptureStage, Fault, NoInputs, Output, RecordedInputs, Staged, Ticket, Urgency, Want, Work};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Worker,
    /// A driver that ends with its node.
    BoundDriver,
    /// A driver that follows its shard from node to node.
    RoamingDriver,
}

#[derive(Clone)]
pub struct Session<I = NoInputs> {
    pub caller: CallerId,
    pub role: Role,
    /// Whether the cluster saves anything, and so whether a confirmation is worth waiting for.
    pub saves: bool,
    pub inputs: I,
    pub(crate) requests: Requests,
    pub(crate) work: Work,
    pub(crate) readiness: Readiness,
    pub(crate) notices: Notices,
    pub(crate) stride: Stride,
    pub(crate) lone_saves: LoneSaves,
    pub(crate) outputs: VecDeque<Output>,
    /// Results that were held back to share a write are written by this time.
    pub(crate) write_by: Option<Time>,
    pub(crate) last_position: u64,
    pub(crate) capture: CaptureStage,
    pub(crate) gate: Gate,
    pub(crate) lead: Lead,
    pub(crate) appends: Appends,
}

impl<I: RecordedInputs> Session<I> {
    pub fn new(caller: CallerId, role: Role, saves: bool) -> Self {
        Session {
            caller,
            role,
            saves,
            inputs: I::default(),
            requests: Requests::new(role == Role::RoamingDriver),
            work: Work::default(),
            readiness: Readiness::default(),
            notices: Notices::default(),
            stride: Stride::default(),
            lone_saves: LoneSaves::default(),
            outputs: VecDeque::new(),
            write_by: None,
            last_position: 0,
            capture: CaptureStage::None,
            gate: Gate::default(),
            lead: Lead::default(),
            appends: Appends::default(),
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        if self.gate.is_idle() { self.outputs.pop_front() } else { self.gate.poll(&mut self.outputs) }
    }

    pub fn has_output(&self) -> bool {
        !self.outputs.is_empty() || self.gate.has_released()
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.work.dispatch_batch_ends_at(), self.write_by])
    }

    /// It may be called early too.
    pub fn handle_timeout(&mut self, now: Time) {
        if self.deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        self.decline_if_late(now);
        self.write(Urgency::Now);
    }

    /// A roaming driver has found its shard again, at a node that has `applied` this many of its requests.
    pub fn handle_reconnected(&mut self, now: Time, applied: u64) -> Result<(), Fault> {
        self.outputs.retain(|output| !matches!(output, Output::Request(..)));
        self.notices.note_reconnection();
        self.requests.resume(now, applied, &mut self.outputs)
    }

    pub fn is_met(&self, want: Want) -> bool {
        match want {
            Want::Answer(ticket) => self.requests.is_answered(ticket),
            Want::Replicated(number) => self.requests.is_replicated(number),
            Want::Saved(number) => self.requests.is_saved(number),
            Want::SavedAsOf(number) => self.is_saved_as_of(number),
            Want::Arrival => self.requests.has_arrivals(),
            Want::Room => self.requests.has_room(),
            Want::Order => self.work.queued() > 0,
            Want::OutputSnapshot => self.gate.is_due(),
            Want::OutputSnapshotOrLapse => self.gate.is_due() || self.gate.has_lapsed(),
            Want::Release => self.gate.is_settled(),
            Want::Passed(number) => self.gate.has_passed(number),
            Want::Verdict => self.gate.has_verdict(),
            Want::Identities => self.has_identities(),
            Want::Notice => !self.notices.is_empty(),
        }
    }

    /// Whether the node owes it a word, so that silence is suspicious.
    pub fn awaits_anything(&self) -> bool {
        self.requests.awaits_anything()
    }

    pub fn work(&self) -> &Work {
        &self.work
    }

    pub fn next_id(&mut self) -> TaskId {
        self.last_position += 1;
        TaskId { caller: self.caller, position: self.last_position }
    }

    /// Queues a request that has no blobs and needs no confirmation.
    pub fn queue(&mut self, within: Option<TaskId>, op: Op) {
        self.send(within, false, op, Vec::new());
    }

    /// The same, and has it written now.
    pub fn tell(&mut self, within: Option<TaskId>, op: Op) {
        self.queue(within, op);
        self.write(Urgency::Now);
    }

    pub fn write(&mut self, urgency: Urgency) {
        if urgency != Urgency::Soon {
            self.write_by = None;
        }
        self.outputs.push_back(Output::Write(urgency));
    }

    /// Has all that was queued before this confirmed, and returns the number that will be.
    pub fn ask_for_save(&mut self) -> u64 {
        self.send(None, true, Op::Flush, Vec::new())
    }

    /// Sees to it that a confirmation will come of all that a roaming driver is keeping, and returns its number.
    pub fn confirm_unsaved(&mut self) -> Option<u64> {
        self.requests.last_unsaved().inspect(|number| self.ask_confirmation(*number))
    }

    pub(crate) fn ask_confirmation(&mut self, number: u64) {
        if !self.requests.will_be_confirmed(number) {
            self.ask_for_save();
        }
    }

    pub fn has_unsent_turns(&self) -> bool {
        !self.work.turns.is_empty()
    }

    pub fn send_turns(&mut self) {
        if self.has_unsent_turns() {
            let turns = Op::Turns(mem::take(&mut self.work.turns).into());
            self.queue(None, turns);
        }
    }

    /// Queues a request, after the blobs that it names, and returns its number.
    pub fn send(&mut self, within: Option<TaskId>, confirm: bool, op: Op, blobs: Vec<Staged>) -> u64 {
        self.send_inputs(within, &op);
        // Whatever is sent may show what these have done.
        self.send_turns();
        self.requests.send(&mut self.outputs, within, confirm, op, blobs)
    }

    /// Queues a request that has an answer. The thread is about to wait for that, so its dispatch batch ends here.
    pub(crate) fn ask(&mut self, now: Time, within: Option<TaskId>, op: Op) -> Ticket {
        self.decline();
        self.lone_saves.end();
        self.send_inputs(within, &op);
        self.requests.ask(now, &mut self.outputs, within, op)
    }

    pub fn take_answer(&mut self, ticket: Ticket) -> Option<Answer> {
        self.requests.take_answer(ticket)
    }

    /// Lets go of what the lease holds. That shows nothing, so nothing need go ahead of it.
    pub fn release(&mut self, objects: Vec<ObjectId>) {
        if !objects.is_empty() {
            self.requests.send(&mut self.outputs, None, false, Op::Release(objects), Vec::new());
        }
    }

    /// As [`Op::LetGo`].
    pub fn let_go(&mut self, actors: Vec<ObjectId>) {
        if !actors.is_empty() {
            self.queue(None, Op::LetGo(actors));
        }
    }

    /// Inputs enter the log ahead of all that may depend on them, so they need no save of their own.
    fn send_inputs(&mut self, within: Option<TaskId>, op: &Op) {
        self.work.count_output(within, op);
        for (step, piece) in self.inputs.take_ahead_of(within, || self.work.input_stream_of(within), op) {
            self.send_contents(step);
            let inputs = Op::Inputs { piece, is_provisional: false, has_marker: false };
            self.requests.send(&mut self.outputs, Some(step), false, inputs, Vec::new());
        }
    }

    pub fn send_contents(&mut self, step: TaskId) {
        for (put, blob) in self.inputs.take_contents(step) {
            self.requests.send(&mut self.outputs, Some(step), false, put, vec![blob]);
        }
    }

    /// The answers to detached questions.
    pub fn take_arrivals(&mut self) -> Vec<(Ticket, Answer)> {
        self.requests.take_arrivals()
    }

    /// Ask once the put or the submission is confirmed.
    pub fn refusal_of(&self, id: TaskId) -> Option<Failure> {
        self.requests.refusal_of(id)
    }

    pub fn take_notices(&mut self) -> Vec<Notice> {
        self.notices.take()
    }

    /// Adds a notice that no node has sent.
    pub fn warn(&mut self, text: String) {
        self.notices.push(Notice::Warning(text));
    }
}
