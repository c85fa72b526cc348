//! A declared task's run of calls to one actor, each followed by a read of its reply and of nothing else.
//!
//! Such replies are shown before their calls are saved. The store's `booking` module says why that is safe. A re-run
//! that reads anything else has got further than any unsaved call, because here that starts the streak afresh.

use std::collections::VecDeque;

use upwell_protocol::hotline::{HEAD_START, MAX_PAUSE, MAX_UNSAVED_CALLS};
use upwell_protocol::{ActorId, Lsn, ObjectId, TaskId, Time};

use crate::shard::log::Sight;

#[derive(Default)]
pub(crate) struct Streak {
    last_call: Option<(ActorId, TaskId)>,
    last_call_at: Time,
    /// The end of the log at the last call.
    pub log_end: Lsn,
    /// At the last look the task was not waiting for the engine, and it has asked nothing since.
    is_quiet: bool,
    has_read_last_call: bool,
    /// The last call was made only after the reply to the one before had been read.
    is_in_step: bool,
    /// The records of the latest calls.
    recent: VecDeque<Lsn>,
}

impl Streak {
    /// If the call is new and joined the actor's own streak, it is the record at `log_end`, and that began at `since`.
    /// Returns whether its reply will wait for this call to be saved.
    pub fn call(&mut self, now: Time, actor: ActorId, call: TaskId, log_end: Lsn, since: Option<Lsn>) -> bool {
        (self.log_end, self.is_quiet) = (log_end, false);
        let pause = now - std::mem::replace(&mut self.last_call_at, now);
        let earlier = self.last_call.replace((actor, call)).filter(|_| pause <= MAX_PAUSE);
        let goes_on =
            earlier.is_some_and(|(earlier, _)| earlier == actor) && since.is_some_and(|since| since < log_end);
        self.is_in_step = std::mem::take(&mut self.has_read_last_call) && goes_on;
        if !goes_on {
            self.recent.clear();
        } else if self.recent.len() == MAX_UNSAVED_CALLS as usize {
            self.recent.pop_front();
        }
        // The actor's streak counts anew from any record that its later replies must rest on.
        while self.recent.pop_front_if(|call| Some(*call) < since).is_some() {}
        self.recent.extend(since.map(|_| log_end));
        self.recent.len() == 1
    }

    /// How soon these objects may be shown, or `None` if reading them ends the streak.
    pub fn read(&mut self, objects: &[ObjectId]) -> Option<Sight> {
        self.is_quiet = false;
        if !self.last_call.is_some_and(|(_, call)| objects.iter().all(|id| id.task == call)) {
            self.end();
            return None;
        }
        self.has_read_last_call = true;
        let ends = self.recent.front().zip(self.recent.back());
        Some(ends.map_or(Sight::Declared, |(first, last)| Sight::InStreak { call: *last, rests_on: *first }))
    }

    /// How soon the latest reply may be shown, if a hotline is to follow.
    pub fn sight_before_hotline(&self) -> Option<Sight> {
        let rests_on = *self.recent.get(self.recent.len().saturating_sub(HEAD_START as usize))?;
        Some(Sight::InStreak { call: *self.recent.back()?, rests_on })
    }

    /// The actor and the record of the latest call, if any of these objects is a result of that.
    pub fn latest_among(&self, objects: &[ObjectId]) -> Option<(ActorId, Lsn)> {
        let (actor, call) = self.last_call?;
        objects.iter().any(|id| id.task == call).then_some((actor, self.log_end))
    }

    /// The actor, if the task is calling it and reading its replies by turns.
    pub fn in_step_with(&self) -> Option<ActorId> {
        self.last_call.filter(|_| self.is_in_step).map(|(actor, _)| actor)
    }

    /// Asked once in each [`super::booking::BOOKING_PATIENCE`]. Time spent waiting for the engine, or for the actor, is no pause.
    pub fn has_stalled(&mut self, is_waiting: bool) -> bool {
        std::mem::replace(&mut self.is_quiet, !is_waiting) && !is_waiting
    }

    pub fn end(&mut self) {
        self.last_call = None;
    }
}
