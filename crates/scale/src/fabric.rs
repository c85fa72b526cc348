//! The queues that a packet passes: its host's link, its rack's, the other rack's, and the other host's.
//!
//! Each is first come, first served, and loses nothing. Only the flow control of the nodes keeps it short.

use upwell_protocol::{Duration, Time};
use upwell_sim::Agenda;

use crate::cluster::Mailboxes;
use crate::machine::Packet;
use crate::shape::Shape;

/// One direction of a link.
#[derive(Clone, Default)]
pub struct Wire {
    /// A small packet takes far less than the clock's microsecond.
    free_at_us: f64,
}

impl Wire {
    /// Queues a packet that is ready at `now`, and moves its time on to when it has passed.
    pub fn carry(&mut self, now: Time, packet: &mut Packet, mbit: f64) {
        let begins_at_us = self.free_at_us.max(now.0 as f64);
        self.free_at_us = begins_at_us + 8.0 * packet.size_bytes() as f64 / mbit;
        packet.at = Time(self.free_at_us as u64);
    }

    pub fn backlog(&self, now: Time) -> Duration {
        Time(self.free_at_us as u64) - now
    }
}

enum Stage {
    Up,
    Down,
}

/// The links between racks, when they have a limit.
#[derive(Default)]
pub struct Racks {
    /// By rack: out of it, and into it.
    wires: Vec<[Wire; 2]>,
    waiting: Agenda<(Stage, Packet)>,
}

impl Racks {
    pub fn enter(&mut self, packet: Packet) {
        self.waiting.add(packet.at, (Stage::Up, packet));
    }

    /// Every packet that leaves its host by `end` must have entered.
    pub fn run_until(&mut self, end: Time, shape: &Shape, mailboxes: &Mailboxes) {
        let Some(mbit) = shape.costs.rack_mbit else { return };
        self.wires.resize(shape.rack_of(mailboxes.len()) + 1, Default::default());
        while let Some((stage, mut packet)) = self.waiting.next(end) {
            match stage {
                Stage::Up => {
                    let [up, _] = &mut self.wires[shape.rack_of(packet.sender())];
                    up.carry(packet.at, &mut packet, mbit);
                    self.waiting.add(packet.at, (Stage::Down, packet));
                }
                Stage::Down => {
                    let [_, down] = &mut self.wires[shape.rack_of(packet.to)];
                    down.carry(packet.at, &mut packet, mbit);
                    packet.post(&shape.costs, mailboxes);
                }
            }
        }
    }
}
