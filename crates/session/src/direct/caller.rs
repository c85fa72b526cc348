//! A task's end. While it has one, it keeps the rule of speculation itself, and marks each call by its request's number.

use std::collections::VecDeque;

use upwell_protocol::exclusive::{Response, Seen, Speculation};
use upwell_protocol::session::Op;
use upwell_protocol::{ActorId, Duration, ObjectId, TaskId, Time};

use super::{Direct, closing};
use crate::{ChannelId, Delivery, Output, Progress, RecordedInputs, Session, Signal, Urgency, Want};

/// One call in so many is confirmed. The node does not hurry those saves, since a slow stepper never needs them before
/// they come. Only if one has not come by the next is a save asked for.
const CALLS_PER_CONFIRMATION: usize = 8;

pub struct Caller {
    pub channel: ChannelId,
    pub task: TaskId,
    speculation: Speculation<u64>,
    calls: usize,
    /// A request that should be saved by the time that the task next reads.
    due: Option<u64>,
    latest: Option<Call>,
}

struct Call {
    id: TaskId,
    response: Option<Response>,
    /// When the task first asked for its results.
    asked_at: Option<Time>,
    /// Other work may be waiting for it, so the node should hear of its results at once.
    is_shared: bool,
    /// The node is yet to be told that the task has seen them, as it must be in a program that runs ahead.
    owes_word: bool,
}

impl Direct {
    /// Takes note of any request of this process, and closes a channel that may not outlast it.
    pub fn handle_request(&mut self, within: Option<TaskId>, op: &Op, has_blobs: bool, outputs: &mut VecDeque<Output>) {
        let Some(caller) = &mut self.caller else { return };
        if let Some(call) = &mut caller.latest {
            call.is_shared |= match op {
                Op::Submit { spec, .. } => spec.holds().any(|object| object.task == call.id),
                Op::Get(objects) | Op::Wait { objects, .. } => objects.iter().any(|object| object.task == call.id),
                _ => false,
            };
        }
        let is_other_call = matches!(op, Op::Submit { spec, .. } if spec.callee().is_some());
        let is_over = within == Some(caller.task) && (is_other_call || caller.speculation.is_ended_by(op));
        // The task may have gone on from the very get that a new channel will be offered for.
        let is_abandon = matches!(op, Op::Abandon(_));
        self.close_if(|_| has_blobs || is_abandon || is_over, outputs);
    }

    pub fn awaits_response(&self, channel: ChannelId) -> bool {
        let caller = self.caller.as_ref().filter(|caller| caller.channel == channel);
        caller.and_then(|caller| caller.latest.as_ref()).is_some_and(|call| call.response.is_none())
    }

    pub(super) fn hear_callee(&mut self, signal: Signal, outputs: &mut VecDeque<Output>) {
        match (signal, self.caller.as_mut().and_then(|caller| caller.latest.as_mut())) {
            (Signal::Response(response), Some(call)) => call.response = Some(response),
            _ => self.close_if(|_| true, outputs),
        }
    }

    pub(super) fn close_if(&mut self, test: impl FnOnce(&mut Caller) -> bool, outputs: &mut VecDeque<Output>) {
        outputs.extend(self.caller.take_if(test).map(|caller| closing(caller.channel)));
    }
}

impl<I: RecordedInputs> Session<I> {
    /// The node has offered `task` a channel, in view of the get with this number.
    pub(crate) fn handle_offer(
        &mut self,
        now: Time,
        channel: Option<ChannelId>,
        number: u64,
        task: TaskId,
        actor: ActorId,
    ) {
        self.direct.close_if(|caller| caller.task == task, &mut self.outputs);
        let Some(channel) = channel else { return };
        if self.direct.caller.is_some()
            || !self.requests.is_awaited(number)
            || self.direct.last_with_blobs >= Some(number)
        {
            return self.outputs.push_back(closing(channel));
        }
        let speculation = Speculation::take_over(now, actor, 0, number);
        self.direct.caller = Some(Caller { channel, task, speculation, calls: 0, due: None, latest: None });
    }

    /// Makes a call by the task's channel, if that can carry the request, and returns its number.
    pub(crate) fn call_directly(&mut self, now: Time, task: TaskId, op: &Op) -> Option<u64> {
        let (Op::Submit { spec, digest, site, .. }, Some(caller)) = (op, &self.direct.caller) else { return None };
        let is_in_step = caller.speculation.is_read() && caller.speculation.goes_on_with(now, spec);
        let actor = spec.callee().filter(|_| task == caller.task && is_in_step && spec.extras.is_none())?;
        let confirm = caller.calls.is_multiple_of(CALLS_PER_CONFIRMATION);
        let number =
            self.send(Some(task), confirm, Op::Direct { spec: spec.clone(), digest: *digest, site: *site }, Vec::new());
        self.write(Urgency::Unread);
        let caller = self.direct.caller.as_mut().expect("a channel outlasts its own calls");
        self.outputs.push_back(Output::Signal(caller.channel, Signal::Call(spec.clone())));
        let owes_word = spec.runs_ahead;
        caller.latest = Some(Call { id: spec.id, response: None, asked_at: None, is_shared: false, owes_word });
        caller.due = caller.speculation.lagging_by(CALLS_PER_CONFIRMATION).filter(|_| confirm && caller.calls > 0);
        caller.speculation.note_call(now, actor, spec.id, Some(number));
        caller.calls += 1;
        self.outputs.extend(caller.due.map(|_| Output::Read));
        Some(number)
    }

    /// The results that come by the channel of `task`. With `None`, the node must be asked for them.
    pub(crate) fn read_directly(
        &mut self,
        now: Time,
        task: Option<TaskId>,
        objects: &[ObjectId],
    ) -> Progress<Option<Vec<Delivery>>> {
        let due = self.direct.caller.as_mut().and_then(|caller| caller.due.take());
        if due.is_some_and(|due| !self.requests.is_mirrored(due)) {
            self.ask_for_save();
            self.write(Urgency::Now);
        }
        let caller = self.direct.caller.as_mut().filter(|caller| Some(caller.task) == task);
        let Some(Caller { channel, speculation, latest: Some(call), .. }) = caller else {
            return Progress::Ready(None);
        };
        if objects.iter().any(|object| object.task != call.id) {
            return Progress::Ready(None);
        }
        let asked_at = *call.asked_at.get_or_insert(now);
        if let Some(unsaved) = speculation.rests_on().filter(|call| !self.requests.is_mirrored(*call)) {
            return Progress::Pending(Want::Mirrored(unsaved), None);
        }
        let Some(response) = &call.response else { return Progress::Pending(Want::Response(*channel), None) };
        let deliver = |object: &ObjectId| Delivery::inline(response.results.as_ref()?.get(object.index as usize)?);
        let shown = objects.iter().map(|object| deliver(object).filter(|delivery| delivery.body.is_ok())).collect();
        let results = response.results.as_ref().filter(|_| std::mem::take(&mut call.owes_word));
        let seen = results.map(|results| Seen::new(call.id, results.iter()));
        if !speculation.note_read() {
            // A reply that was there before the task asked for it has kept nobody waiting.
            let due_at = asked_at.max(speculation.called_at() + Duration::from_micros(response.took_us.into()));
            self.outputs.extend(call.is_shared.then_some(Output::Knock));
            self.unreported.tally.direct_overhead.note(now - due_at);
            self.report_if_due(now);
        }
        if let Some(seen) = seen {
            self.queue(task, Op::Saw(seen));
        }
        Progress::Ready(shown)
    }
}
