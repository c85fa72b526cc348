//! A task's end.

use std::{sync::Arc, time::Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use upwell_protocol::hotline::{CALLS_PER_CONFIRMATION, MAX_PAUSE, Response, can_carry, outlasts};
use upwell_protocol::session::Op;
use upwell_protocol::{ActorId, Body, ObjectId, Spec, TaskId, Value};

use super::{End, HungUp};
use crate::exchange::{Exchange, INTERRUPT_TICK};
use crate::{Delivery, Error, Host, waiters::Want};

/// Dropping it hangs up.
pub struct Calling {
    pub task: TaskId,
    actor: ActorId,
    end: Arc<End>,
    calls: u32,
    /// The numbers of the last two calls that were confirmed. A reply waits for the first of them to be saved.
    confirmed: [u64; 2],
    called_at: Instant,
    latest: Option<Call>,
}

struct Call {
    id: TaskId,
    response: Option<Response>,
    /// Other work may be waiting for it, so the node should hear of its results at once.
    is_shared: bool,
}

impl Calling {
    pub fn new(task: TaskId, actor: ActorId, end: End) -> Self {
        let (end, called_at) = (Arc::new(end), Instant::now());
        Calling { task, actor, end, calls: 0, confirmed: [0; 2], called_at, latest: None }
    }

    pub fn can_carry(&self, task: TaskId, spec: &Spec) -> bool {
        let is_in_step = self.latest.as_ref().is_none_or(|call| call.response.is_some());
        task == self.task && is_in_step && can_carry(self.actor, spec) && self.called_at.elapsed() <= MAX_PAUSE
    }

    pub fn must_confirm_next(&self) -> bool {
        self.calls.is_multiple_of(CALLS_PER_CONFIRMATION)
    }

    /// The node must have been told of the call already, in the request with this number.
    pub fn call(&mut self, number: u64, spec: &Spec) {
        self.end.send(spec);
        if self.must_confirm_next() {
            self.confirmed = [if self.calls == 0 { number } else { self.confirmed[1] }, number];
        }
        (self.calls, self.called_at) = (self.calls.wrapping_add(1), Instant::now());
        self.latest = Some(Call { id: spec.id, response: None, is_shared: false });
    }

    /// Takes note of any request of this process. Returns whether the hotline may stay.
    pub fn outlasts(&mut self, within: Option<TaskId>, op: &Op) -> bool {
        if let Some(call) = &mut self.latest {
            call.is_shared |= match op {
                Op::Submit { spec, .. } => spec.holds().any(|object| object.task == call.id),
                Op::Get(objects) | Op::Wait { objects, .. } => objects.iter().any(|object| object.task == call.id),
                _ => false,
            };
        }
        // The task may have gone on from the very get that a new hotline will be offered for.
        let is_abandon = matches!(op, Op::Abandon(_));
        !is_abandon && (within != Some(self.task) || outlasts(op, self.latest.as_ref().map(|call| call.id)))
    }

    /// The task's latest call, if these objects are all its results.
    fn source_of(&mut self, task: Option<TaskId>, objects: &[ObjectId]) -> Option<&mut Call> {
        let is_source = |call: &&mut Call| objects.iter().all(|object| object.task == call.id);
        self.latest.as_mut().filter(|call| task == Some(self.task) && is_source(call))
    }
}

impl Drop for Calling {
    fn drop(&mut self) {
        self.end.hang_up();
    }
}

impl Call {
    fn deliveries(&self, objects: &[ObjectId]) -> Option<Vec<Delivery>> {
        let results: &[Value] = self.response.as_ref()?.0.as_ref()?;
        let deliver = |object: &ObjectId| match &results.get(object.index as usize)?.body {
            Body::Inline(bytes) => Some(Delivery { body: Ok(bytes.clone()), refs: Vec::new() }),
            Body::Failure(_) | Body::Blob(_) => None,
        };
        objects.iter().map(deliver).collect()
    }
}

/// Waits for results that come by the hotline of `task`. With `None`, the node must be asked for them.
pub fn fetch(
    host: &impl Host,
    exchange: &Exchange,
    task: Option<TaskId>,
    objects: &[ObjectId],
) -> Result<Option<Vec<Delivery>>, Error> {
    let mut state = exchange.open()?;
    let Some(calling) = &mut state.calling else { return Ok(None) };
    let (end, confirmed) = (calling.end.clone(), calling.confirmed[0]);
    match calling.source_of(task, objects) {
        Some(call) if call.response.is_none() => {}
        call => return Ok(call.and_then(|call| call.deliveries(objects))),
    }
    state.write();
    drop(state);
    drop(exchange.wait(host, Want::Saved(confirmed), None)?);
    let response = await_response(host, &end)?;

    let mut state = exchange.open()?;
    let call = state.calling.as_mut().and_then(|calling| calling.source_of(task, objects));
    let (Some(call), Ok(response)) = (call, response) else {
        state.calling.take_if(|calling| Some(calling.task) == task);
        return Ok(None);
    };
    call.response = Some(response);
    let deliveries = call.deliveries(objects);
    if call.is_shared {
        state.knock();
    }
    Ok(deliveries)
}

/// Leaves the node's socket to other threads, whose answers then wake nobody else. If the node dies, so does this process.
fn await_response(host: &impl Host, end: &End) -> Result<Result<Response, HungUp>, Error> {
    let tick = Timespec::try_from(INTERRUPT_TICK).ok().filter(|_| host.is_interruptible());
    loop {
        let heard = host.block(|| {
            _ = poll(&mut [PollFd::new(end, PollFlags::IN)], tick.as_ref());
            end.receive()
        });
        match heard.transpose() {
            Some(heard) => return Ok(heard),
            None => host.check_interrupt()?,
        }
    }
}
