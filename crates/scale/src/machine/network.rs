//! A machine's link. It loses nothing, and its switch is never the limit.

use std::net::SocketAddr;

use upwell_protocol::{Map, Message, Peer, PlacementMessage, Time, codec};
use upwell_sim::host_at;

use super::pauses::Pauses;
use super::transfers::Piece;
use crate::cluster::Mailboxes;
use crate::costs::Costs;
use crate::meter::{Count, Meter};

/// Of TCP and TLS, before the first byte of a new connection leaves.
const HANDSHAKE_ROUND_TRIPS: u32 = 2;

pub struct Packet {
    pub from: Peer,
    pub arrives_at: Time,
    pub cargo: Cargo,
}

pub enum Cargo {
    /// Each with its encoded size.
    Messages(Vec<(Message, u64)>),
    Piece(Piece),
}

pub struct Link {
    pauses: Pauses,
    /// When each connection was last used, or will be ready.
    connections: Map<usize, Time>,
    /// This turn's messages, by machine.
    unsent: Vec<(usize, Vec<(Message, u64)>)>,
    departed: Vec<(usize, Packet)>,
    messages_sent_at: Time,
    encoding: Vec<u8>,
}

/// Counts a message at either end, and returns what its bytes cost there.
pub fn count(message: &Message, size_bytes: u64, costs: &Costs, meter: &mut Meter) -> f64 {
    let kind = match message {
        Message::Coordination(_) => Some((Count::CoordinationMessages, Count::CoordinationBytes)),
        Message::Replication(_) => Some((Count::ReplicationMessages, Count::ReplicationBytes)),
        Message::Mail(_) => Some((Count::MailMessages, Count::MailBytes)),
        Message::Placement(_) => Some((Count::PlacementMessages, Count::PlacementBytes)),
        _ => None,
    };
    for (messages, bytes) in kind.into_iter().chain([(Count::Messages, Count::MessageBytes)]) {
        meter.add(messages, 1);
        meter.add(bytes, size_bytes);
    }
    costs.handling_us(size_bytes)
}

impl Link {
    pub fn new(seed: u64, now: Time) -> Self {
        let (connections, unsent, departed, messages_sent_at, encoding) = Default::default();
        Link { pauses: Pauses::new(seed, now), connections, unsent, departed, messages_sent_at, encoding }
    }

    pub fn peers_since(&self, time: Time) -> usize {
        self.connections.values().filter(|used_at| **used_at >= time).count()
    }

    /// Returns the CPU that it takes, in microseconds. Unless it is `shared`, the receiver gets its own copy.
    pub fn queue(&mut self, to: SocketAddr, message: Message, shared: bool, costs: &Costs, meter: &mut Meter) -> f64 {
        self.encoding.clear();
        codec::encode_into(&message, &mut self.encoding);
        let (to, size_bytes) = (host_at(to), self.encoding.len() as u64);
        let message = if shared { message } else { codec::decode(&self.encoding).expect("it was just encoded") };
        if let Message::Placement(PlacementMessage::Credit { grants, .. }) = &message {
            meter.add(Count::Credit, grants.iter().flatten().map(|(_, count)| u64::from(*count)).sum());
        }
        let cost_us = count(&message, size_bytes, costs, meter);
        if let Some((_, messages)) = self.unsent.iter_mut().rev().find(|(machine, _)| *machine == to) {
            messages.push((message, size_bytes));
            return cost_us;
        }
        self.unsent.push((to, vec![(message, size_bytes)]));
        meter.add(Count::Packets, 1);
        cost_us + costs.packet_us
    }

    /// Sends one packet to each machine that messages are queued for.
    pub fn flush(&mut self, now: Time, from: Peer, costs: &Costs) {
        for (to, messages) in self.unsent.drain(..) {
            let size_bytes = messages.iter().map(|(_, size_bytes)| size_bytes).sum();
            self.messages_sent_at =
                self.pauses.release(self.messages_sent_at.max(now), costs) + costs.transfer(size_bytes);
            let ready_at = self.connections.entry(to).or_insert(now + 2 * HANDSHAKE_ROUND_TRIPS * costs.latency());
            *ready_at = self.messages_sent_at.max(*ready_at);
            let arrives_at = *ready_at + costs.latency();
            self.departed.push((to, Packet { from, arrives_at, cargo: Cargo::Messages(messages) }));
        }
    }

    pub fn send_piece(&mut self, now: Time, from: Peer, to: usize, piece: Piece, costs: &Costs) {
        self.departed.push((to, Packet { from, arrives_at: now + costs.latency(), cargo: Cargo::Piece(piece) }));
    }

    pub fn hear_from(&mut self, now: Time, peer: Peer) {
        let used_at = self.connections.entry(host_at(peer.address)).or_default();
        *used_at = now.max(*used_at);
    }

    pub fn post(&mut self, mailboxes: &Mailboxes) {
        for (to, packet) in self.departed.drain(..) {
            mailboxes[to].lock().expect("no machine has panicked").push(packet);
        }
    }
}
