//! The trays of workers that have had a direct channel. What they leave there is merged with what they write to their sockets.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::OwnedFd;

use upwell_link::{Error, frame::FrameReader, tray::Tray};
use upwell_node::Input;
use upwell_protocol::session::Request;
use upwell_protocol::wire::ClientFrame;
use upwell_protocol::{Duration, SessionId, Time};

use crate::mailbox::Inbox;

/// A tray that is watched is looked at in every turn in which a client has written, and at least this often. Most other
/// turns are for a save, and several calls cost little more to log together than one does alone.
const LOOK_GAP: Duration = Duration::from_millis(8);
/// It is watched until it has been empty for this long.
const WATCH: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Trays {
    all: BTreeMap<SessionId, Merger>,
    watched: BTreeSet<SessionId>,
    looked_at: Time,
}

struct Merger {
    tray: Tray,
    reader: FrameReader,
    /// Taken from the tray, but behind a request that is still in the socket.
    ahead: Option<Request>,
    /// The number of the last request that was delivered.
    last: u64,
    used_at: Time,
}

impl Trays {
    /// Returns the memory to give the worker, unless it has a tray or cannot have one. `last` is as in [`Merger`].
    pub fn add(&mut self, now: Time, session: SessionId, last: u64) -> Option<OwnedFd> {
        let (tray, memory) = (!self.all.contains_key(&session)).then(Tray::new)?.ok()?;
        self.all.insert(session, Merger { tray, reader: FrameReader::default(), ahead: None, last, used_at: now });
        Some(memory)
    }

    pub fn watch(&mut self, now: Time, session: SessionId) {
        if let Some(merger) = self.all.get_mut(&session) {
            merger.tray.set_watched(true);
            merger.used_at = now;
            self.watched.insert(session);
        }
    }

    /// Delivers a request that came by the socket, after all that was left before it.
    pub fn deliver(&mut self, session: SessionId, request: Request, inbox: &mut Inbox) -> Result<(), Error> {
        if let Some(merger) = self.all.get_mut(&session) {
            merger.collect(session, inbox)?;
            merger.last = request.number;
        }
        inbox.push(Input::Request { session, request });
        Ok(())
    }

    /// Whether a look now would spare the node a turn of its own.
    pub fn is_nearly_due(&self, now: Time) -> bool {
        now >= self.looked_at + LOOK_GAP * 3 / 4
    }

    /// Delivers what is in the watched trays. Returns the sessions that have left something malformed.
    pub fn collect(&mut self, now: Time, inbox: &mut Inbox) -> Vec<(SessionId, Error)> {
        let mut spoilt = Vec::new();
        self.looked_at = now;
        self.watched.retain(|session| {
            let merger = self.all.get_mut(session).expect("a watched tray exists");
            if now - merger.used_at > WATCH {
                merger.tray.set_watched(false);
            }
            if !merger.tray.is_empty() || merger.ahead.is_some() {
                merger.tray.set_watched(true);
                merger.used_at = now;
                spoilt.extend(merger.collect(*session, inbox).err().map(|error| (*session, error)));
            }
            now - merger.used_at <= WATCH
        });
        spoilt
    }

    /// Delivers what a worker that has ended left behind.
    pub fn empty(&mut self, session: SessionId, inbox: &mut Inbox) {
        if let Some(merger) = self.all.get_mut(&session) {
            // If it is malformed, the session is ending anyway.
            _ = merger.collect(session, inbox);
        }
    }

    /// One that is malformed is found out when it is next collected.
    pub fn empty_all(&mut self, inbox: &mut Inbox) {
        self.all.iter_mut().for_each(|(session, merger)| _ = merger.collect(*session, inbox));
    }

    pub fn remove(&mut self, session: SessionId) {
        self.all.remove(&session);
        self.watched.remove(&session);
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.watched.is_empty()).then_some(self.looked_at + LOOK_GAP)
    }
}

impl Merger {
    fn collect(&mut self, session: SessionId, inbox: &mut Inbox) -> Result<(), Error> {
        while !self.tray.is_empty() && self.reader.read_from(&mut self.tray)? > 0 && !self.reader.drained() {}
        loop {
            if self.ahead.is_none()
                && let Some(ClientFrame::Request(request)) = self.reader.next_frame()?
            {
                self.ahead = Some(request);
            }
            let Some(request) = self.ahead.take_if(|request| Some(request.number) == self.last.checked_add(1)) else {
                return Ok(());
            };
            self.last = request.number;
            inbox.push(Input::Request { session, request });
        }
    }
}
