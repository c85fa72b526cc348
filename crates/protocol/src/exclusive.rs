//! An *exclusive session* lets a declared task step a declared actor without waiting for the log.
//!
//! The order in which an actor serves its callers is a choice, so a reply normally waits until that choice is saved.
//! But once the log says that the actor is serving one task, that task's further calls follow from its own lineage,
//! provided that nobody else gets in first after a crash. So it may *speculate*, by one rule:
//!
//! > **A task is shown a reply only while fewer than [`WINDOW_CALLS`] of its calls are unsaved, and none of them from
//! > before the last request that [ended](Speculation::is_ended_by) a session.**
//!
//! After a crash the actor serves that task alone. Once the re-run, past its history, has made [`WINDOW_CALLS`] calls or
//! such a request, it has by this rule repeated all that anyone was shown. A pause of [`MAX_PAUSE`] ends a session too, so
//! a re-run that stalls for many times as long has also caught up.
//!
//! Whoever shows the task its replies keeps the rule, with a [`Speculation`]. That is the node or, once the node has
//! joined the two processes by a *direct channel*, the task's own. The node then logs each call and result afterwards.
//! As a transport the channel owes it only this:
//!
//! - Until the actor has closed it, the node gives the actor nothing, and keeps other callers, kills and cancellations waiting.
//! - Each end has written to the node before it writes to the other, and the node reads all that a worker wrote before
//!   it acts on that worker's death. A request with a blob can hold up those behind it, so a task that sends one closes
//!   the channel, and an actor that has sent one leaves its next reply to the node.
//! - It carries one call at a time, and is closed by any call that goes another way.
//!
//! A program that [runs ahead](Spec::program_ahead) has sessions for the sake of their channels, declared or not. It is
//! owed no recovery. But its actors need not repeat a reply, so the log must have each reply before anything that the
//! task made of it. The task therefore says what it has [`Seen`], and the node serves it no further until the log agrees.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::session::{Finish, Op};
use crate::{ActorId, Digest, Duration, Kind, Spec, TaskId, Time, Value, codec};

/// The speculation window.
pub const WINDOW_CALLS: usize = 32;
/// A channel is opened only while fewer calls than this are unsaved. The rest of the window can then be used without
/// word of any save.
pub const HANDOVER_CALLS: usize = WINDOW_CALLS / 2;
pub const MAX_PAUSE: Duration = Duration::from_millis(500);

/// A slow call's reply is never shown before it is saved. So a call that hangs in a re-run had shown nothing before.
pub fn is_slow(took_us: u32) -> bool {
    Duration::from_micros(took_us.into()) > MAX_PAUSE
}

pub fn may_speculate(spec: &Spec) -> bool {
    spec.deterministic || spec.runs_ahead
}

/// Whether this call may be part of a session with `actor`. An argument might come from a call that the session holds up.
pub fn may_include(actor: ActorId, spec: &Spec) -> bool {
    spec.kind == Kind::Call(actor) && may_speculate(spec) && spec.needs.is_empty()
}

/// How far one task is ahead of the log. A call's mark `M` is whatever its keeper tells saved from unsaved by.
#[derive(Default)]
pub struct Speculation<M> {
    /// `None` between sessions.
    actor: Option<ActorId>,
    latest: Option<TaskId>,
    called_at: Time,
    is_read: bool,
    /// The marks of the session's latest calls.
    window: VecDeque<M>,
}

impl<M: Copy + Ord> Speculation<M> {
    /// Takes over from a node that has kept to [`HANDOVER_CALLS`]. Of the calls so far, the mark `saved` stands for
    /// those that are sure to be, and `all` for the others.
    pub fn take_over(now: Time, actor: ActorId, saved: M, all: M) -> Self {
        let window = (0..WINDOW_CALLS).rev().map(|age| if age + 1 < HANDOVER_CALLS { all } else { saved }).collect();
        Speculation { actor: Some(actor), latest: None, called_at: now, is_read: true, window }
    }

    /// Whether this request of the task's ends its session. That follows from the task's requests alone, so a re-run
    /// comes to it at the same point. Each is the task's last, or may wait for what is waiting for the actor.
    pub fn is_ended_by(&self, op: &Op) -> bool {
        match op {
            Op::Submit { spec, .. } | Op::Direct { spec, .. } => {
                !matches!(spec.kind, Kind::Task(_)) && !self.includes(spec)
            }
            Op::Get(objects) => objects.iter().any(|object| Some(object.task) != self.latest),
            Op::Wait { .. } | Op::Finish(_) | Op::Withdraw => true,
            // A wait for room has a time limit, and a re-run in another process may make it at another point.
            _ => false,
        }
    }

    pub fn end(&mut self) {
        (self.actor, self.latest) = (None, None);
        self.window.clear();
    }

    /// Whether the session would go on with this call.
    pub fn goes_on_with(&self, now: Time, spec: &Spec) -> bool {
        self.includes(spec) && now - self.called_at <= MAX_PAUSE
    }

    fn includes(&self, spec: &Spec) -> bool {
        self.actor.is_some_and(|actor| may_include(actor, spec))
    }

    /// Begins a session, or goes on with one. A call without a mark is not speculated on.
    pub fn note_call(&mut self, now: Time, actor: ActorId, call: TaskId, mark: Option<M>) {
        (self.actor, self.latest, self.called_at, self.is_read) = (Some(actor), Some(call), now, false);
        if self.window.len() == WINDOW_CALLS {
            self.window.pop_front();
        }
        self.window.extend(mark);
    }

    /// Counts the window anew from this mark, on which all later replies must rest.
    pub fn restart_at(&mut self, mark: M) {
        while self.window.pop_front_if(|call| *call < mark).is_some() {}
    }

    /// Returns whether the latest reply had been read before.
    pub fn note_read(&mut self) -> bool {
        std::mem::replace(&mut self.is_read, true)
    }

    pub fn is_read(&self) -> bool {
        self.is_read
    }

    /// The actor, and the latest call to it.
    pub fn latest(&self) -> Option<(ActorId, TaskId)> {
        self.actor.zip(self.latest)
    }

    pub fn called_at(&self) -> Time {
        self.called_at
    }

    /// What must be saved before the latest reply is shown.
    pub fn rests_on(&self) -> Option<M> {
        self.lagging_by(WINDOW_CALLS)
    }

    /// What must be saved for fewer than this many calls to be unsaved.
    pub fn lagging_by(&self, calls: usize) -> Option<M> {
        self.window.get(self.window.len().saturating_sub(calls)).copied()
    }
}

/// What an actor sends back on a direct channel, for each [`Spec`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    /// With `None`, the task must ask its node.
    pub results: Option<Vec<Value>>,
    pub took_us: u32,
    /// The core on which the task had better wait for the next reply.
    pub core: Option<u32>,
}

impl Response {
    /// A ref or a blob would mean nothing to the node before it had read the actor's own requests.
    pub fn of(Finish { results, took_us, .. }: &Finish) -> Self {
        let is_plain = results.iter().all(|value| value.holds().next().is_none());
        Response { results: (is_plain && !is_slow(*took_us)).then(|| results.clone()), took_us: *took_us, core: None }
    }
}

/// The results of a call, as its caller was shown them by a direct channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub call: TaskId,
    pub returns: u32,
    digest: Digest,
}

impl Seen {
    pub fn new<'a>(call: TaskId, results: impl Iterator<Item = &'a Value>) -> Self {
        let results: Vec<_> = results.collect();
        Seen { call, returns: results.len() as u32, digest: Digest(xxh3_128(&codec::encode(&results)).to_le_bytes()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ObjectId;

    /// Each call's mark is its number. Returns the most calls that are ever unsaved when a reply is shown.
    fn longest_lead(mut speculation: Speculation<i64>, task: TaskId) -> Option<i64> {
        let lead = |call| {
            speculation.note_call(Time(0), task.actor(), task, Some(call));
            speculation.rests_on().map(|saved| call - saved)
        };
        (1..200).map(lead).max()?
    }

    #[test]
    fn the_window_is_used_in_full_and_never_exceeded_whoever_keeps_it() {
        let task = ObjectId::from_bytes([0; ObjectId::BYTES]).task;
        let taken_over = Speculation::take_over(Time(0), task.actor(), 1 - HANDOVER_CALLS as i64, 0);
        for speculation in [Speculation::default(), taken_over] {
            assert_eq!(longest_lead(speculation, task), Some(WINDOW_CALLS as i64 - 1));
        }
    }
}
