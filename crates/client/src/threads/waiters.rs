//! The threads that are asleep on a session. At most one, the leader, sleeps on the socket and reads it for all.

use std::sync::Arc;
use std::thread::{self, Thread, ThreadId};

use upwell_protocol::BlobId;

use super::alarm::Bell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    Heard(upwell_session::Want),
    Allocation(BlobId),
    /// Little enough is unwritten or unsaved that more may be sent.
    Room,
    /// All has been written.
    Written,
    Order,
    Notice,
    /// Only the end of the session ends this wait.
    Nothing,
}

pub struct Waiter {
    pub thread: Thread,
    pub want: Want,
}

pub struct Waiters {
    asleep: Vec<Waiter>,
    leader: Option<ThreadId>,
    /// Wakes the leader. The others are parked.
    pub bell: Arc<Bell>,
}

impl Waiters {
    pub fn new(bell: Bell) -> Self {
        Waiters { asleep: Vec::new(), leader: None, bell: Arc::new(bell) }
    }

    pub fn join(&mut self, thread: Thread, want: Want) {
        self.asleep.push(Waiter { thread, want });
    }

    pub fn leave(&mut self, thread: ThreadId) {
        if let Some(index) = self.asleep.iter().rposition(|waiter| waiter.thread.id() == thread) {
            self.asleep.remove(index);
        }
        self.leader.take_if(|leader| *leader == thread);
    }

    /// In a restored process. Its image was taken with no leader.
    pub fn inherit(&mut self, earlier: &mut Self) {
        self.asleep.append(&mut earlier.asleep);
    }

    /// Whether this thread is the leader, which it becomes if there is none.
    pub fn try_lead(&mut self, thread: ThreadId) -> bool {
        *self.leader.get_or_insert(thread) == thread
    }

    pub fn has_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// The latest come first, since their caches are warmest and their answers tend to come soonest.
    pub fn iter(&self) -> impl Iterator<Item = &Waiter> {
        self.asleep.iter().rev()
    }

    pub fn wake(&self, waiter: &Waiter) {
        if self.leader != Some(waiter.thread.id()) {
            waiter.thread.unpark();
        } else if self.leader != Some(thread::current().id()) {
            self.bell.ring();
        }
    }
}
