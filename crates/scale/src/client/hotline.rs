//! The two ends of a [`upwell_protocol::hotline`]. Within a machine nothing overtakes, which spares them some cases.

use std::sync::Arc;

use upwell_protocol::hotline::{Leash, MAX_PAUSE, Response, can_carry, outlasts};
use upwell_protocol::session::Op;
use upwell_protocol::{ActorId, ObjectId, SessionId, Spec, TaskId, Time, Value};

use crate::machine::{Context, Event};

pub enum Signal {
    Call(Arc<Spec>),
    Response(Response),
    HungUp,
}

#[derive(Clone, Copy)]
pub struct End {
    pub hotline: u64,
    pub peer: SessionId,
}

impl End {
    pub fn send(self, at: Time, signal: Signal, cx: &mut Context) {
        cx.agenda.add(at, Event::Signal { to: self.peer, hotline: self.hotline, signal });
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
    pub end: End,
    pub response: Option<Response>,
    pub leash: Leash,
    task: TaskId,
    actor: ActorId,
    called_at: Time,
    latest: Option<TaskId>,
}

/// How a get stands.
pub enum Outlook<'a> {
    Wait,
    Show(&'a Value),
    AskNode,
}

impl Calling {
    pub fn new(task: TaskId, actor: ActorId, end: End, now: Time) -> Self {
        Calling { end, response: None, leash: Leash::default(), task, actor, called_at: now, latest: None }
    }

    pub fn can_carry(&self, within: Option<TaskId>, spec: &Spec, now: Time) -> bool {
        let is_in_step = (self.latest.is_none() || self.response.is_some()) && now - self.called_at <= MAX_PAUSE;
        within == Some(self.task) && is_in_step && can_carry(self.actor, spec)
    }

    /// The node must have been told of the call already.
    pub fn call(&mut self, now: Time, spec: Arc<Spec>, cx: &mut Context) {
        (self.called_at, self.latest, self.response) = (now, Some(spec.id), None);
        self.end.send(now, Signal::Call(spec), cx);
    }

    pub fn outlasts(&self, within: Option<TaskId>, op: &Op) -> bool {
        within != Some(self.task) || outlasts(op, self.latest)
    }

    /// `saved` is the number of the last request that is known to be.
    pub fn outlook(&self, within: Option<TaskId>, object: ObjectId, saved: u64) -> Outlook<'_> {
        match &self.response {
            _ if within != Some(self.task) || self.latest != Some(object.task) => Outlook::AskNode,
            Some(Response { results: None, .. }) => Outlook::AskNode,
            Some(Response { results: Some(results), .. }) if self.leash.rests_on() <= saved => {
                Outlook::Show(&results[0])
            }
            _ => Outlook::Wait,
        }
    }
}
