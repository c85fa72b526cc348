//! A node's clients, and what is on its way to them.

use upwell_protocol::{Map, SessionId, Time};

use super::io_threads::IoThreads;
use super::{Context, Event};
use crate::client::{Delivery, Process};
use crate::costs::micros;
use crate::programs::Script;

/// This many workers can be at different stages of starting.
const FORKS_AT_ONCE: f64 = 8.0;

#[derive(Default)]
pub struct Sessions {
    clients: Map<SessionId, Process>,
    opened: u64,
    forked_at: Time,
    /// This turn's.
    replies: Vec<(SessionId, Vec<Delivery>)>,
}

impl Sessions {
    /// A driver has a script, and a worker has none.
    pub fn open(&mut self, script: Option<Script>) -> SessionId {
        self.opened += 1;
        let session = SessionId(self.opened);
        self.clients.insert(session, Process::new(session, script));
        session
    }

    pub fn close(&mut self, session: SessionId) {
        self.clients.remove(&session);
    }

    /// Does nothing if the session is over.
    pub fn with(&mut self, session: SessionId, act: impl FnOnce(&mut Process)) {
        if let Some(client) = self.clients.get_mut(&session) {
            act(client);
        }
    }

    pub fn fork(&mut self, now: Time, cx: &mut Context) {
        let start_us = cx.shape.costs.worker_start_us;
        self.forked_at = self.forked_at.max(now) + micros(start_us / FORKS_AT_ONCE);
        cx.agenda.add(self.forked_at + micros(start_us), Event::WorkerUp);
    }

    pub fn queue(&mut self, session: SessionId, delivery: Delivery) {
        match self.replies.iter_mut().rev().find(|(other, _)| *other == session) {
            Some((_, deliveries)) => deliveries.push(delivery),
            None => self.replies.push((session, vec![delivery])),
        }
    }

    pub fn unsent_writes(&self) -> usize {
        self.replies.len()
    }

    pub fn flush(&mut self, now: Time, io_threads: &mut IoThreads, cx: &mut Context) {
        for (to, deliveries) in self.replies.drain(..) {
            let written_at = io_threads.perform(now, to.0, cx.shape.costs.syscall_us, cx).unwrap_or(now);
            cx.agenda.add(written_at, Event::ToClient(to, deliveries));
        }
    }
}
