//! A task's end.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use upwell_link::cores;
use upwell_protocol::hotline::{Leash, MAX_PAUSE, Response, can_carry, outlasts};
use upwell_protocol::session::Op;
use upwell_protocol::wire::ClientFrame;
use upwell_protocol::{ActorId, Body, ObjectId, TaskId, Value};

use super::{End, HungUp, leave};
use crate::state::State;
use crate::threads::exchange::{Exchange, INTERRUPT_TICK};
use crate::threads::waiters::Want;
use crate::worker::tally;
use crate::{Delivery, Error, Host};

/// Dropping it hangs up.
pub struct Calling {
    pub task: TaskId,
    actor: ActorId,
    end: Arc<End>,
    leash: Leash,
    called_at: Instant,
    latest: Option<Call>,
    /// Where the last reply asked to have the next one waited for.
    core: Option<u32>,
}

struct Call {
    id: TaskId,
    response: Option<Response>,
    /// Other work may be waiting for it, so the node should hear of its results at once.
    is_shared: bool,
}

impl Calling {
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

/// The node has offered `task` a hotline, in view of the get with this number. A process has one at a time.
pub fn handle_offer(state: &mut State, number: u64, task: TaskId, actor: ActorId) {
    let (leash, called_at) = (Leash::default(), Instant::now());
    let offered = End::take(state).map(|end| Calling { task, actor, end, leash, called_at, latest: None, core: None });
    state.calling.take_if(|calling| calling.task == task);
    if state.calling.is_none() && state.ledger.is_awaited(number) && state.last_with_blobs < Some(number) {
        state.calling = offered;
    }
}

/// Makes a call by the task's hotline, if that can carry the request, and returns its number.
pub fn call(state: &mut State, task: TaskId, op: &Op) -> Option<u64> {
    let (Op::Submit { spec, digest, .. }, Some(calling)) = (op, &state.calling) else { return None };
    let is_in_step = calling.latest.as_ref().is_none_or(|call| call.response.is_some());
    if task != calling.task || !is_in_step || !can_carry(calling.actor, spec) || calling.called_at.elapsed() > MAX_PAUSE
    {
        return None;
    }
    let confirm = calling.leash.must_confirm_next();
    let (number, is_written) = leave(state, task, confirm, Op::Direct { spec: spec.clone(), digest: *digest });
    state.calling.take_if(|_| !is_written);
    let Some(calling) = &mut state.calling else { return Some(number) };
    calling.end.send(spec);
    (calling.called_at, calling.latest) =
        (Instant::now(), Some(Call { id: spec.id, response: None, is_shared: false }));
    if let Some(due) = calling.leash.note_call(number) {
        state.read();
        if !state.ledger.is_mirrored(due) {
            state.ask_for_save();
            state.write();
        }
    }
    Some(number)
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
    let asked_at = Instant::now();
    let (end, core, rests_on) = (calling.end.clone(), calling.core, calling.leash.rests_on());
    match calling.source_of(task, objects) {
        Some(call) if call.response.is_none() => {}
        call => return Ok(call.and_then(|call| call.deliveries(objects))),
    }
    state.write();
    drop(state);
    drop(exchange.wait(host, Want::Mirrored(rests_on), None)?);
    let response = await_response(host, &end, core)?;

    let mut state = exchange.open()?;
    let calling = state.calling.as_mut().filter(|calling| Some(calling.task) == task);
    let (Some(Calling { called_at, latest: Some(call), core, .. }), Ok(response)) = (calling, response) else {
        state.calling.take_if(|calling| Some(calling.task) == task);
        return Ok(None);
    };
    let took = Duration::from_micros(response.took_us.into());
    // A reply that was there before the task asked for it has kept nobody waiting.
    let (now, due) = (Instant::now(), asked_at.max(*called_at + took));
    *core = response.core;
    call.response = Some(response);
    let deliveries = call.deliveries(objects);
    if call.is_shared {
        if let Some(connection) = &mut state.connection {
            connection.outbox.push(&ClientFrame::Knock);
        }
        state.write();
    }
    state.unreported.tally.hotline_overhead.note(now.saturating_duration_since(due));
    tally::report_if_due(&mut state, now);
    Ok(deliveries)
}

/// Leaves the node's socket to other threads, whose answers then wake nobody else. If the node dies,
/// so does this process.
fn await_response(host: &impl Host, end: &End, core: Option<u32>) -> Result<Result<Response, HungUp>, Error> {
    let tick = Timespec::try_from(INTERRUPT_TICK).ok().filter(|_| host.is_interruptible());
    loop {
        let heard = host.block(|| {
            let wait = || _ = poll(&mut [PollFd::new(end, PollFlags::IN)], tick.as_ref());
            core.map_or_else(wait, |core| cores::wait_on(core, wait));
            end.receive()
        });
        match heard.transpose() {
            Some(heard) => return Ok(heard),
            None => host.check_interrupt()?,
        }
    }
}
