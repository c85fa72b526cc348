//! What the coordinator asks of its node.

use std::{collections::VecDeque, net::SocketAddr};

use upwell_protocol::coordination::{Body, ClusterId, Message, Position, RaftGroupId, State};
use upwell_protocol::events::LogEvent;
use upwell_protocol::{DiskOp, Files};

use crate::{disk::Record, recovery_history};

#[derive(Debug)]
pub enum Event {
    /// Best effort. Never addressed to this node itself.
    Send {
        to: SocketAddr,
        message: Message,
    },
    Disk(DiskOp),
    Log(LogEvent),
    /// [`crate::Coordinator::view`] has a new answer.
    ViewChanged,
    /// This incarnation was declared dead or superseded, and the node must restart as a new one.
    Expelled {
        reason: String,
    },
    /// The node is on a fork that is given up. Its log and its blobs must be set aside, and only then its coordinator's
    /// files replaced with these. It then restarts.
    Disowned {
        reason: String,
        files: Files,
    },
}

/// Stamps messages with the node's position, and holds back those that vouch for its disk.
pub(crate) struct Outbox {
    address: SocketAddr,
    cluster: Option<ClusterId>,
    last_recovery: Option<RaftGroupId>,
    position: Position,
    events: Vec<Event>,
    to_self: VecDeque<Message>,
    /// Each with the ticket that releases it.
    held: VecDeque<(u64, SocketAddr, Message)>,
    last_ticket: u64,
    synced_ticket: u64,
}

impl Outbox {
    pub fn new(address: SocketAddr, record: Option<&Record>) -> Self {
        Outbox {
            address,
            cluster: record.map(|record| record.cluster),
            last_recovery: record
                .and_then(|record| recovery_history::last_recovery(&record.recovery_history.recoveries)),
            position: Position::default(),
            events: Vec::new(),
            to_self: VecDeque::new(),
            held: VecDeque::new(),
            last_ticket: 0,
            synced_ticket: 0,
        }
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    pub fn last_recovery(&self) -> Option<RaftGroupId> {
        self.last_recovery
    }

    pub fn stamp_with(&mut self, state: &State) {
        self.cluster = Some(state.cluster);
        self.last_recovery = recovery_history::last_recovery(&state.recoveries);
        self.position = state.position();
    }

    pub fn send(&mut self, to: SocketAddr, body: Body) {
        self.release(to, self.stamped(body));
    }

    /// Lets the receiver see whether it is behind.
    pub fn show_position(&mut self, to: SocketAddr) {
        self.send(to, Body::News(Vec::new()));
    }

    /// Sends once everything written so far will survive a power loss.
    pub fn send_when_synced(&mut self, to: SocketAddr, body: Body) {
        if self.is_synced() {
            self.send(to, body);
        } else {
            self.held.push_back((self.last_ticket, to, self.stamped(body)));
        }
    }

    pub fn write(&mut self, operation: DiskOp) {
        self.last_ticket += 1;
        self.events.extend([operation, DiskOp::Sync { ticket: self.last_ticket }].map(Event::Disk));
    }

    pub fn is_synced(&self) -> bool {
        self.synced_ticket >= self.last_ticket
    }

    pub fn handle_synced(&mut self, ticket: u64) {
        self.synced_ticket = self.synced_ticket.max(ticket);
        while let Some((_, to, message)) = self.held.pop_front_if(|(needed, ..)| *needed <= ticket) {
            self.release(to, message);
        }
    }

    pub fn announce(&mut self, event: Event) {
        self.events.push(event);
    }

    pub fn log(&mut self, event: LogEvent) {
        self.events.push(Event::Log(event));
    }

    pub fn take_message_to_self(&mut self) -> Option<Message> {
        self.to_self.pop_front()
    }

    pub fn drain_into(&mut self, events: &mut Vec<Event>) {
        events.append(&mut self.events);
    }

    fn stamped(&self, body: Body) -> Message {
        Message { cluster: self.cluster, last_recovery: self.last_recovery, position: self.position, body }
    }

    fn release(&mut self, to: SocketAddr, message: Message) {
        if to == self.address {
            self.to_self.push_back(message);
        } else {
            self.events.push(Event::Send { to, message });
        }
    }
}
