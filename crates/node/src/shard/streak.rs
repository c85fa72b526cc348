//! A declared task's run of calls to one actor, each followed by a read of its reply and of nothing else.
//!
//! Such replies are shown before their calls are saved. The store's `booking` module says why that is safe. A re-run
//! that reads anything else has got further than any unsaved call, because here that starts the streak afresh.

use std::collections::VecDeque;

use upwell_protocol::{ActorId, Duration, Lsn, ObjectId, TaskId, Time};
use upwell_store::tables::MAX_UNSAVED_CALLS;

use super::ledger::Sight;

/// A longer pause between two calls ends a streak...
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// ...so a re-run that pauses for this long has caught up too. It may be waiting for something that the node cannot see,
/// such as a thread of its own, and must not keep the actor's other callers waiting for ever.
pub(super) const BOOKING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Streak {
    last_call: Option<(ActorId, TaskId)>,
    pub last_call_at: Time,
    /// The records of the latest calls.
    recent: VecDeque<Lsn>,
}

impl Streak {
    /// `record` is that of the call, and of the first in the actor's own streak, if the call is new and joined one.
    /// Returns whether its reply will wait for this call to be saved.
    pub fn call(&mut self, now: Time, actor: ActorId, call: TaskId, record: Option<(Lsn, Lsn)>) -> bool {
        let pause = now - std::mem::replace(&mut self.last_call_at, now);
        let earlier = self.last_call.replace((actor, call)).filter(|_| pause <= MAX_PAUSE);
        let goes_on =
            earlier.is_some_and(|(earlier, _)| earlier == actor) && record.is_some_and(|(lsn, since)| since < lsn);
        if !goes_on {
            self.recent.clear();
        } else if self.recent.len() == MAX_UNSAVED_CALLS as usize {
            self.recent.pop_front();
        }
        self.recent.extend(record.map(|(lsn, _)| lsn));
        self.recent.len() == 1
    }

    /// How soon these objects may be shown, or `None` if reading them ends the streak.
    pub fn read(&mut self, objects: &[ObjectId]) -> Option<Sight> {
        if !self.last_call.is_some_and(|(_, call)| objects.iter().all(|id| id.task == call)) {
            self.end();
            return None;
        }
        let ends = self.recent.front().zip(self.recent.back());
        Some(ends.map_or(Sight::Declared, |(first, last)| Sight::InStreak { call: *last, rests_on: *first }))
    }

    pub fn end(&mut self) {
        self.last_call = None;
    }
}
