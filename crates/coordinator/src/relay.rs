//! Carries the messages of a Raft group of two round a broken link, by way of any third node.
//!
//! Two voters that cannot reach each other could never give a slot to the node that reaches both. The messages also go
//! directly, so either copy may be late or lost, as any message may.

use std::net::SocketAddr;

use upwell_protocol::coordination::{Body, Carried, Message};
use upwell_protocol::{Duration, Peer, Time};

use crate::outbox::{Event, Outbox};

/// Longer than a node of the largest cluster leaves between two attempts to join.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Relay {
    /// The last node to have knocked, beaten or brought a message, and when.
    via: Option<(SocketAddr, Time)>,
}

impl Relay {
    /// Returns the message as its first sender made it, unless it is for another. It is then passed on.
    pub fn open(
        &mut self,
        now: Time,
        me: Peer,
        from: Peer,
        message: Message,
        outbox: &mut Outbox,
    ) -> Option<(Peer, Message)> {
        if matches!(message.body, Body::Knock | Body::Beat(_) | Body::Relay { .. }) {
            self.via = Some((from.address, now));
        }
        match message.body {
            Body::Relay { origin, to, carried } if to == me.address => {
                (origin.address != to).then(|| (origin, Message { body: (*carried).into(), ..message }))
            }
            Body::Relay { origin, to, .. } => {
                if origin == from {
                    outbox.announce(Event::Send { to, message });
                }
                None
            }
            _ => Some((from, message)),
        }
    }

    /// The copies that are to go along with these events.
    pub fn copies(&self, now: Time, me: Peer, events: &[Event]) -> Vec<Event> {
        let Some((via, _)) = self.via.filter(|(_, at)| now - *at < MEMORY) else { return Vec::new() };
        let copy = |event: &Event| {
            let Event::Send { to, message } = event else { return None };
            let carried = match &message.body {
                Body::Raft(it) => Carried::Raft(it.clone()),
                Body::Recovery(it) => Carried::Recovery(it.clone()),
                _ => return None,
            };
            let body = Body::Relay { origin: me, to: *to, carried: Box::new(carried) };
            (*to != via).then_some(Event::Send { to: via, message: Message { body, ..*message } })
        };
        events.iter().filter_map(copy).collect()
    }
}
