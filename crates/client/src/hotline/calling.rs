//! A task's end.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use upwell_protocol::hotline::{Leash, MAX_PAUSE, Response, can_carry, outlasts};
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
    pub leash: Leash,
    called_at: Instant,
    /// How long the last call that was answered took.
    took: Duration,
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
        Calling { task, actor, end, leash: Leash::default(), called_at, took: Duration::ZERO, latest: None }
    }

    pub fn can_carry(&self, task: TaskId, spec: &Spec) -> bool {
        let is_in_step = self.latest.as_ref().is_none_or(|call| call.response.is_some());
        task == self.task && is_in_step && can_carry(self.actor, spec) && self.called_at.elapsed() <= MAX_PAUSE
    }

    /// The node must have been told of the call already.
    pub fn call(&mut self, spec: &Spec) {
        self.end.send(spec);
        self.called_at = Instant::now();
        self.latest = Some(Call { id: spec.id, response: None, is_shared: false });
    }

    /// About how long the task will wait for these objects, if they are to come by its hotline.
    pub fn expected_wait(&mut self, task: Option<TaskId>, objects: &[ObjectId]) -> Option<Duration> {
        self.source_of(task, objects).filter(|call| call.response.is_none())?;
        Some(self.took.saturating_sub(self.called_at.elapsed()))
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
        let results: &[Value] = self.response.as_ref()?.results.as_ref()?;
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
    let (end, rests_on) = (calling.end.clone(), calling.leash.rests_on());
    match calling.source_of(task, objects) {
        Some(call) if call.response.is_none() => {}
        call => return Ok(call.and_then(|call| call.deliveries(objects))),
    }
    state.write();
    drop(state);
    drop(exchange.wait(host, Want::Saved(rests_on), None)?);
    let response = await_response(host, &end)?;

    let mut state = exchange.open()?;
    let calling = state.calling.as_mut().filter(|calling| Some(calling.task) == task);
    let (Some(Calling { took, latest: Some(call), .. }), Ok(response)) = (calling, response) else {
        state.calling.take_if(|calling| Some(calling.task) == task);
        return Ok(None);
    };
    *took = Duration::from_micros(response.took_us.into());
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
