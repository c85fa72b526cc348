//! Numbers requests, matches answers to them, and remembers all that a new connection would have to be told again.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use upwell_protocol::appends::Appended;
use upwell_protocol::session::{NodeReport, Op, Request};
use upwell_protocol::{Body, Failure, Map, ObjectId, ShardId, TaskId, Time};

use crate::{Delivery, Fault, Output, Staged};

/// A driver that is this far ahead of the log waits for it.
const WINDOW_REQUESTS: usize = 1 << 16;
const WINDOW_BYTES: usize = 256 << 20;

/// Stands for a question however often it is asked. It is the number under which it was asked first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket(pub u64);

#[derive(Clone, Debug)]
pub enum Answer {
    Values(Vec<Delivery>),
    Ready(Vec<u32>),
    Cluster {
        nodes: Vec<NodeReport>,
        shards: Vec<ShardId>,
    },
    /// `None` if the step stopped replaying before this submission, so that its proposal stands.
    Identity(Option<TaskId>),
    /// It depends on a quarantined shard, as this says.
    Stuck(String),
    /// `None` in a process that has gone on from an output snapshot, and so is never told.
    Appended(Option<Appended>),
}

const REMEMBERED_REFUSALS: usize = 1 << 10;

#[derive(Clone, Default)]
pub struct Requests {
    /// Only a driver that can find its shard again has any use for what it has sent.
    keeps_requests: bool,
    pub last_number: u64,
    last_confirm: u64,
    /// The last that says what a step has read, or how its threads have taken turns.
    pub last_inputs: u64,
    pub last_pin: Option<(u64, ObjectId)>,
    /// Never behind `saved`, and ahead of it only with `memory` durability.
    replicated: u64,
    saved: u64,
    /// The last logged request that is known to be saved.
    saved_logged: u64,
    unsaved: VecDeque<Unsaved>,
    unsaved_bytes: usize,
    /// By the number under which each was asked last.
    questions: BTreeMap<u64, Question>,
    answers: Map<Ticket, Answer>,
    /// The answers to detached questions.
    arrivals: Vec<(Ticket, Answer)>,
    /// The latest, oldest first. Nobody asks for those that were made in a batch.
    refusals: VecDeque<(TaskId, Failure)>,
}

#[derive(Clone)]
struct Unsaved {
    request: Request,
    blobs: Vec<Staged>,
    size_bytes: usize,
}

#[derive(Clone)]
struct Question {
    ticket: Ticket,
    /// The step whose submission awaits its identity.
    replay_of: Option<TaskId>,
    /// What was asked, for which step and when.
    repeat: Option<(Op, Option<TaskId>, Time)>,
    /// No thread waits for this one in particular.
    is_detached: bool,
}

impl Question {
    fn new(number: u64) -> Self {
        Question { ticket: Ticket(number), replay_of: None, repeat: None, is_detached: false }
    }
}

impl Requests {
    pub fn new(keeps_requests: bool) -> Self {
        Requests { keeps_requests, ..Requests::default() }
    }

    pub fn send(
        &mut self,
        outputs: &mut VecDeque<Output>,
        within: Option<TaskId>,
        confirm: bool,
        op: Op,
        blobs: Vec<Staged>,
    ) -> u64 {
        self.last_number += 1;
        let number = self.last_number;
        if confirm {
            self.last_confirm = number;
        }
        if matches!(op, Op::Inputs { .. } | Op::Turns(_)) {
            self.last_inputs = number;
        }
        let request = Request { number, within, confirm, op };
        if self.keeps_requests && request.op.is_logged() {
            let blob_bytes = blobs.iter().filter_map(|blob| blob.bytes.as_ref()).map(|bytes| bytes.len());
            let size_bytes = inline_bytes(&request.op) + blob_bytes.sum::<usize>();
            self.unsaved_bytes += size_bytes;
            self.unsaved.push_back(Unsaved { request: request.clone(), blobs: blobs.clone(), size_bytes });
        }
        outputs.push_back(Output::Request(request, blobs));
        number
    }

    pub fn ask(&mut self, now: Time, outputs: &mut VecDeque<Output>, within: Option<TaskId>, op: Op) -> Ticket {
        let repeat = Some((op.clone(), within, now));
        let number = self.send(outputs, within, false, op, Vec::new());
        self.questions.insert(number, Question { repeat, ..Question::new(number) });
        Ticket(number)
    }

    pub fn expect_identity(&mut self, number: u64, step: TaskId) -> Ticket {
        self.questions.insert(number, Question { replay_of: Some(step), ..Question::new(number) });
        Ticket(number)
    }

    pub fn expect_append(&mut self, number: u64) -> Ticket {
        self.questions.insert(number, Question::new(number));
        Ticket(number)
    }

    /// An answer to an abandoned question is dropped, and with it any loans.
    pub fn answer(&mut self, number: u64, answer: Answer) {
        match self.questions.remove(&number) {
            Some(Question { ticket, is_detached: true, .. }) => self.arrivals.push((ticket, answer)),
            Some(Question { ticket, .. }) => _ = self.answers.insert(ticket, answer),
            None => {}
        }
    }

    pub fn reads_of(&self, step: TaskId) -> Vec<u64> {
        let is_read = |question: &Question| matches!(question.repeat, Some((Op::Get(_) | Op::Wait { .. }, within, _)) if within == Some(step));
        self.questions.iter().filter(|(_, it)| is_read(it) && !it.is_detached).map(|(number, _)| *number).collect()
    }

    /// For a question that has just been asked.
    pub fn detach(&mut self, ticket: Ticket) {
        self.questions.entry(ticket.0).and_modify(|question| question.is_detached = true);
    }

    pub fn has_arrivals(&self) -> bool {
        !self.arrivals.is_empty()
    }

    pub fn take_arrivals(&mut self) -> Vec<(Ticket, Answer)> {
        mem::take(&mut self.arrivals)
    }

    pub fn replayer_of(&self, number: u64) -> Option<TaskId> {
        self.questions.get(&number)?.replay_of
    }

    /// The request `number` was the last that its step replayed. Returns that step.
    pub fn end_replay(&mut self, number: u64) -> Option<TaskId> {
        let step = self.replayer_of(number)?;
        let later = self.questions.extract_if(number + 1.., |_, question| question.replay_of == Some(step));
        self.answers.extend(later.map(|(_, question)| (question.ticket, Answer::Identity(None))));
        Some(step)
    }

    pub fn is_answered(&self, ticket: Ticket) -> bool {
        self.answers.contains_key(&ticket)
    }

    pub fn take_answer(&mut self, ticket: Ticket) -> Option<Answer> {
        self.answers.remove(&ticket)
    }

    /// Returns the question's number if the node should be told. An identity is still heard, as it may end a replay.
    pub fn abandon(&mut self, ticket: Ticket) -> Option<u64> {
        self.answers.remove(&ticket);
        let is_it = |_: &u64, question: &mut Question| question.ticket == ticket && question.replay_of.is_none();
        self.questions.extract_if(ticket.0.., is_it).next().map(|(number, _)| number)
    }

    pub fn handle_refused(&mut self, id: TaskId, failure: Failure) {
        self.refusals.drain(..self.refusals.len().saturating_sub(REMEMBERED_REFUSALS));
        self.refusals.push_back((id, failure));
    }

    /// Ask once the put or the submission is saved.
    pub fn refusal_of(&self, id: TaskId) -> Option<Failure> {
        self.refusals.iter().find(|(refused, _)| *refused == id).map(|(_, failure)| failure.clone())
    }

    /// The requests are still kept, since a power cut may yet take them.
    pub fn handle_replicated(&mut self, number: u64) {
        self.replicated = self.replicated.max(number);
    }

    pub fn is_replicated(&self, number: u64) -> bool {
        number <= self.replicated
    }

    pub fn handle_saved(&mut self, number: u64) {
        self.handle_replicated(number);
        self.saved = self.saved.max(number);
        while let Some(kept) = self.unsaved.pop_front_if(|kept| kept.request.number <= number) {
            self.saved_logged = kept.request.number;
            self.unsaved_bytes -= kept.size_bytes;
        }
    }

    pub fn is_saved(&self, number: u64) -> bool {
        number <= self.saved
    }

    pub fn last_unsaved(&self) -> Option<u64> {
        self.unsaved.back().map(|kept| kept.request.number)
    }

    /// Whether a confirmation that covers this request has been asked for.
    pub fn will_be_confirmed(&self, number: u64) -> bool {
        number <= self.last_confirm
    }

    pub fn has_room(&self) -> bool {
        self.unsaved.len() < WINDOW_REQUESTS && self.unsaved_bytes < WINDOW_BYTES
    }

    pub fn awaits_anything(&self) -> bool {
        self.saved < self.last_confirm || !self.questions.is_empty()
    }

    /// Tells a node that has `applied` this many requests all that it has missed.
    pub fn resume(&mut self, now: Time, applied: u64, outputs: &mut VecDeque<Output>) -> Result<(), Fault> {
        if applied < self.saved_logged {
            return Err(Fault::LeaseExpired);
        }
        let missed = self.unsaved.iter().filter(|kept| kept.request.number > applied);
        outputs.extend(missed.map(|kept| Output::Request(kept.request.clone(), kept.blobs.clone())));
        self.ask_again(now, outputs);
        Ok(())
    }

    pub fn awaits_identity_before(&self, number: u64) -> bool {
        self.questions.range(..number).any(|(_, question)| question.replay_of.is_some())
    }

    /// The log has all that was sent before the output snapshot, as it was proposed.
    pub fn go_on_from_output_snapshot(&mut self, now: Time, outputs: &mut VecDeque<Output>) {
        let proposals = self.questions.extract_if(.., |_, question| question.replay_of.is_some());
        self.answers.extend(proposals.map(|(_, question)| (question.ticket, Answer::Identity(None))));
        let appends = self.questions.extract_if(.., |_, question| question.repeat.is_none());
        self.answers.extend(appends.map(|(_, question)| (question.ticket, Answer::Appended(None))));
        // Only a pin has a worker told that anything is on the disks.
        if let Some((_, object)) = self.last_pin.filter(|(number, _)| !self.is_saved(*number)) {
            self.send(outputs, None, true, Op::Pin(object), Vec::new());
        }
        self.ask_again(now, outputs);
    }

    fn ask_again(&mut self, now: Time, outputs: &mut VecDeque<Output>) {
        self.send(outputs, None, true, Op::Flush, Vec::new());
        for question in mem::take(&mut self.questions).into_values() {
            let (mut op, within, asked_at) = question.repeat.clone().expect("the others have been answered");
            if let Op::Wait { timeout: Some(timeout), .. } = &mut op {
                *timeout = timeout.saturating_sub(now - asked_at);
            }
            let number = self.send(outputs, within, false, op, Vec::new());
            self.questions.insert(number, question);
        }
    }
}

pub(crate) fn inline_bytes(op: &Op) -> usize {
    match op {
        Op::Submit { spec, .. } => spec.args.len(),
        Op::Put { value, .. } if let Body::Inline(bytes) = &value.body => bytes.len(),
        _ => 0,
    }
}
