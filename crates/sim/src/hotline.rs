//! What simulated workers know of a [`upwell_protocol::hotline`]. Each simulator has its own kind of [`Wire`].

use std::sync::Arc;

use upwell_protocol::hotline::{Leash, MAX_PAUSE, Response, can_carry, outlasts};
use upwell_protocol::session::{Op, Run};
use upwell_protocol::{ActorId, ObjectId, Spec, TaskId, Time, Value};

/// One end of whatever carries a hotline's signals.
pub trait Wire {
    /// The same at both ends, and higher than that of any earlier hotline on the machine.
    fn hotline(&self) -> u64;
}

#[derive(Clone, Debug)]
pub enum Signal {
    Call(Arc<Spec>),
    Response(Response),
    HungUp,
}

/// What is left for a worker to do about a signal.
pub enum Heard {
    Nothing,
    Call(Run),
    /// The worker has no end of that hotline, or not yet.
    Stray(Signal),
}

impl Signal {
    /// Gives the signal to whichever of a worker's ends belongs to `hotline`.
    pub fn deliver<W: Wire>(
        self,
        hotline: u64,
        calling: &mut Option<Calling<W>>,
        answering: &mut Option<Answering<W>>,
    ) -> Heard {
        let is_meant = |end: &W| end.hotline() == hotline;
        let caller = calling.as_mut().filter(|calling| is_meant(&calling.end));
        let actor = answering.as_mut().filter(|answering| answering.end.as_ref().is_some_and(is_meant));
        match (self, caller, actor) {
            (Signal::Response(response), Some(caller), _) => caller.response = Some(response),
            (_, Some(_), _) => *calling = None,
            (Signal::Call(spec), _, Some(actor)) => {
                actor.taken = Some(spec.id);
                return Heard::Call(Run::by_hotline(spec));
            }
            (_, _, Some(actor)) => actor.end = None,
            (signal, None, None) => return Heard::Stray(signal),
        }
        Heard::Nothing
    }
}

/// An actor's end.
pub struct Answering<W> {
    /// `None` once it has hung up.
    pub end: Option<W>,
    pub taken: Option<TaskId>,
}

impl<W> Answering<W> {
    /// It has hung up and owes no response, which the node is to be told.
    pub fn is_over(&self) -> bool {
        self.end.is_none() && self.taken.is_none()
    }
}

/// A task's end.
pub struct Calling<W> {
    pub task: TaskId,
    pub end: W,
    pub leash: Leash,
    actor: ActorId,
    called_at: Time,
    latest: Option<TaskId>,
    response: Option<Response>,
    has_read_latest: bool,
}

/// How a get stands.
pub enum Outlook {
    Wait,
    Show(Vec<Value>),
    AskNode,
}

impl<W> Calling<W> {
    pub fn new(task: TaskId, actor: ActorId, end: W, now: Time) -> Self {
        let leash = Leash::default();
        Calling { task, end, leash, actor, called_at: now, latest: None, response: None, has_read_latest: true }
    }

    pub fn can_carry(&self, within: Option<TaskId>, spec: &Spec, now: Time) -> bool {
        let is_in_step = self.has_read_latest && now - self.called_at <= MAX_PAUSE;
        within == Some(self.task) && is_in_step && can_carry(self.actor, spec)
    }

    /// Returns the signal to send. The node must have been told of the call already.
    pub fn call(&mut self, spec: Arc<Spec>, now: Time) -> Signal {
        self.called_at = now;
        self.latest = Some(spec.id);
        self.response = None;
        self.has_read_latest = false;
        Signal::Call(spec)
    }

    pub fn outlasts(&self, within: Option<TaskId>, op: &Op) -> bool {
        !matches!(op, Op::Abandon(_)) && (within != Some(self.task) || outlasts(op, self.latest))
    }

    fn is_awaited(&self, within: Option<TaskId>, objects: &[ObjectId]) -> bool {
        within == Some(self.task) && objects.iter().all(|object| Some(object.task) == self.latest)
    }

    /// `saved` is the number of the last request that is known to be saved.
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
