//! A node's connections.

use std::net::SocketAddr;

use upwell_protocol::{Map, Message, Peer, Piece, PlacementMessage, Time, codec};
use upwell_sim::host_at;

use super::Context;
use super::io_threads::IoThreads;
use super::pauses::Pauses;
use crate::client::Content;
use crate::cluster::Mailboxes;
use crate::costs::Costs;
use crate::meter::{Count, Meter};
use crate::shape::Shape;

/// Of TCP and TLS, before the first byte of a new connection leaves.
const HANDSHAKE_ROUND_TRIPS: u32 = 2;
/// Of Ethernet, IP, TCP and TLS.
const HEADER_BYTES: u64 = 90;

pub struct Packet {
    pub from: Peer,
    pub to: usize,
    /// When it has passed the last stage that it was put through.
    pub at: Time,
    pub cargo: Cargo,
}

pub enum Cargo {
    /// Each with its encoded size.
    Messages(Vec<(Message, u64)>),
    Piece {
        ticket: u64,
        piece: Box<Piece>,
        content: Content,
    },
    /// For the piece with this ticket. It passes no queue.
    Receipt(u64),
}

impl Packet {
    pub fn sender(&self) -> usize {
        host_at(self.from.address)
    }

    pub fn size_bytes(&self) -> u64 {
        match &self.cargo {
            Cargo::Messages(messages) => HEADER_BYTES + messages.iter().map(|(_, size_bytes)| size_bytes).sum::<u64>(),
            Cargo::Piece { piece, .. } => piece.length_bytes(),
            Cargo::Receipt(_) => 0,
        }
    }

    pub fn passes_links(&self, shape: &Shape) -> bool {
        !matches!(self.cargo, Cargo::Receipt(_)) && shape.host_of(self.sender()) != shape.host_of(self.to)
    }

    pub fn post(mut self, costs: &Costs, mailboxes: &Mailboxes) {
        self.at = self.at + costs.latency();
        mailboxes[self.to].lock().expect("no machine has panicked").push(self);
    }
}

pub struct Link {
    pauses: Pauses,
    /// When each connection was last used, or will be ready.
    connections: Map<usize, Time>,
    /// This turn's messages, by machine.
    unsent: Vec<(usize, Vec<(Message, u64)>)>,
    departed: Vec<Packet>,
    sent_at: Time,
    encoding: Vec<u8>,
}

/// Counts a message at either end, and returns what its bytes cost there.
pub fn count(message: &Message, size_bytes: u64, costs: &Costs, meter: &mut Meter) -> f64 {
    let kind = match message {
        Message::Coordination(_) => Some((Count::CoordinationMessages, Count::CoordinationBytes)),
        Message::Replication(_) => Some((Count::ReplicationMessages, Count::ReplicationBytes)),
        Message::MessageBatch(_)
        | Message::AdvanceMessageBatch(_)
        | Message::FollowerAck(_)
        | Message::Forwarded(_) => Some((Count::MailMessages, Count::MailBytes)),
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
        let (connections, unsent, departed, sent_at, encoding) = Default::default();
        Link { pauses: Pauses::new(seed, now), connections, unsent, departed, sent_at, encoding }
    }

    pub fn peers_since(&self, time: Time) -> usize {
        self.connections.values().filter(|used_at| **used_at >= time).count()
    }

    /// Returns what its bytes cost, in microseconds. Unless it is `shared`, the receiver gets its own copy.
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
        cost_us
    }

    pub fn unsent_packets(&self) -> usize {
        self.unsent.len()
    }

    /// Sends one packet to each machine that messages are queued for.
    pub fn flush(&mut self, now: Time, from: Peer, io_threads: &mut IoThreads, cx: &mut Context) {
        let mut unsent = std::mem::take(&mut self.unsent);
        for (to, messages) in unsent.drain(..) {
            let written_at = io_threads.perform(now, to as u64, cx.shape.costs.packet_us, cx).unwrap_or(now);
            self.send(written_at, from, to, Cargo::Messages(messages), cx);
        }
        self.unsent = unsent;
    }

    pub fn send(&mut self, now: Time, from: Peer, to: usize, cargo: Cargo, cx: &mut Context) {
        let (mut packet, costs) = (Packet { from, to, at: now, cargo }, &cx.shape.costs);
        if packet.passes_links(cx.shape) {
            cx.meter.add(Count::LinkBytes, packet.size_bytes());
            cx.meter.note_queue(cx.host.outgoing.backlog(now));
            cx.host.outgoing.carry(now, &mut packet, costs.link_mbit);
            self.sent_at = self.pauses.release(self.sent_at.max(packet.at), costs);
            packet.at = self.sent_at;
        }
        let ready_at = self.connections.entry(to).or_insert(now + 2 * HANDSHAKE_ROUND_TRIPS * costs.latency());
        *ready_at = packet.at.max(*ready_at);
        self.departed.push(Packet { at: *ready_at, ..packet });
    }

    pub fn acknowledge(&mut self, now: Time, from: Peer, to: Peer, ticket: u64) {
        self.departed.push(Packet { from, to: host_at(to.address), at: now, cargo: Cargo::Receipt(ticket) });
    }

    pub fn hear_from(&mut self, now: Time, peer: Peer) {
        let used_at = self.connections.entry(host_at(peer.address)).or_default();
        *used_at = now.max(*used_at);
    }

    pub fn post(&mut self, cx: &mut Context, mailboxes: &Mailboxes) {
        let shape = cx.shape;
        for packet in self.departed.drain(..) {
            let leaves_rack = packet.passes_links(shape) && shape.rack_of(packet.to) != shape.rack_of(cx.machine);
            match leaves_rack && shape.costs.rack_mbit.is_some() {
                true => cx.host.leaving_rack.push(packet),
                false => packet.post(&shape.costs, mailboxes),
            }
        }
    }
}
