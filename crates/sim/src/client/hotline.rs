//! The two ends of a [`upwell_protocol::hotline`].

use std::sync::Arc;

use upwell_protocol::hotline::{Leash, MAX_PAUSE, Response, can_carry, outlasts};
use upwell_protocol::session::Op;
use upwell_protocol::{ActorId, ObjectId, SessionId, Spec, TaskId, Time, Value};

use crate::cluster::HostEvent;
use crate::context::{Context, Event, Life};

#[derive(Clone, Debug)]
pub enum Signal {
    Call(Arc<Spec>),
    Response(Response),
    HungUp,
}

#[derive(Clone, Debug)]
pub struct End {
    /// The hotline's, which is higher than that of any earlier one.
    pub number: u64,
    life: Life,
    peer: SessionId,
    last_signal: Time,
}

impl End {
    pub fn new(number: u64, life: Life, peer: SessionId) -> Self {
        End { number, life, peer, last_signal: Time(0) }
    }

    pub fn send(&mut self, signal: Signal, cx: &mut Context) {
        cx.in_order(&mut self.last_signal, Event::Host(self.life, HostEvent::Hotline(self.peer, self.number, signal)));
    }
}

/// An actor's end.
pub struct Answering {
    /// `None` once it has hung up.
    pub end: Option<End>,
    pub taken: Option<TaskId>,
}

/// A task's end.
pub struct Calling {
    pub task: TaskId,
    pub end: End,
    pub response: Option<Response>,
    pub leash: Leash,
    actor: ActorId,
    called_at: Time,
    latest: Option<TaskId>,
    has_read_latest: bool,
}

/// How a get stands.
pub enum Outlook {
    Wait,
    Show(Vec<Value>),
    AskNode,
}

impl Calling {
    pub fn new(task: TaskId, actor: ActorId, end: End, now: Time) -> Self {
        let (response, leash, latest) = Default::default();
        Calling { task, end, response, leash, actor, called_at: now, latest, has_read_latest: true }
    }

    pub fn can_carry(&self, within: Option<TaskId>, spec: &Spec, now: Time) -> bool {
        let is_in_step = self.has_read_latest && now - self.called_at <= MAX_PAUSE;
        within == Some(self.task) && is_in_step && can_carry(self.actor, spec)
    }

    pub fn call(&mut self, spec: Arc<Spec>, cx: &mut Context) {
        self.called_at = cx.now();
        (self.latest, self.response, self.has_read_latest) = (Some(spec.id), None, false);
        self.end.send(Signal::Call(spec), cx);
    }

    pub fn outlasts(&self, within: Option<TaskId>, op: &Op) -> bool {
        !matches!(op, Op::Abandon(_)) && (within != Some(self.task) || outlasts(op, self.latest))
    }

    fn is_awaited(&self, within: Option<TaskId>, objects: &[ObjectId]) -> bool {
        within == Some(self.task) && objects.iter().all(|object| Some(object.task) == self.latest)
    }

    /// `saved` is the number of the last request that is known to be.
    pub fn read(&mut self, within: Option<TaskId>, objects: &[ObjectId], saved: u64) -> Outlook {
        if !self.is_awaited(within, objects) {
            return Outlook::AskNode;
        }
        let response = self.response.as_ref().filter(|_| self.leash.rests_on() <= saved);
        let Some(Response { results, .. }) = response else { return Outlook::Wait };
        self.has_read_latest = true;
        results.as_ref().map_or(Outlook::AskNode, |results| {
            Outlook::Show(objects.iter().map(|object| results[object.index as usize].clone()).collect())
        })
    }
}
