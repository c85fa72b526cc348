//! The network between nodes.

use std::net::{Ipv4Addr, SocketAddr};

use upwell_protocol::{Duration, Map, Message, Peer, Piece, Time, codec};
use xxhash_rust::xxh3::xxh3_64;

use super::blobs::Content;
use super::fabric::{Congestion, Fabric};
use super::sickness::Sicknesses;
use crate::agenda::Agenda;
use crate::context::{Event, HostId};
use crate::rng::Rng;
use crate::setup::{Costs, Setup};
use crate::trace::{Detail, Trace};

const FIRST_ADDRESS: u32 = 0x0a00_0001;
const PORT: u16 = 7000;
/// About how long a connection that has lost a piece takes to break.
const BREAKING_TIME: Duration = Duration::from_millis(300);

const REDIAL_TIME: Duration = Duration::from_millis(20);

pub fn address_of(host: HostId) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::from(FIRST_ADDRESS + host as u32), PORT))
}

pub fn host_at(address: SocketAddr) -> HostId {
    let SocketAddr::V4(address) = address else { panic!("{address} was never handed out") };
    (u32::from(*address.ip()) - FIRST_ADDRESS) as HostId
}

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: HostId,
    pub to: HostId,
    pub cargo: Cargo,
}

#[derive(Clone, Debug)]
pub enum Cargo {
    Message(Peer, Message),
    Piece {
        ticket: u64,
        piece: Box<Piece>,
        content: Content,
    },
    Acknowledgement(u64),
    /// Tells the sender of a piece that no acknowledgement will come. It does not cross the network.
    Breakage(u64),
    Refusal,
    Reset,
}

impl Packet {
    /// What the sender of a piece is told if this is lost.
    pub fn breakage(&self) -> Option<Packet> {
        match self.cargo {
            Cargo::Piece { ticket, .. } => {
                Some(Packet { from: self.to, to: self.from, cargo: Cargo::Breakage(ticket) })
            }
            Cargo::Acknowledgement(ticket) => Some(Packet { cargo: Cargo::Breakage(ticket), ..*self }),
            _ => None,
        }
    }
}

/// Nothing passes from one set of nodes to the other. The opposite direction takes a cut of its own.
#[derive(Clone, Debug)]
pub struct Cut {
    pub from: Vec<HostId>,
    pub to: Vec<HostId>,
    /// The cut opens and closes by turns, for this long each.
    pub flap: Option<Duration>,
}

impl Cut {
    pub fn link(from: HostId, to: HostId) -> Self {
        Cut { from: vec![from], to: vec![to], flap: None }
    }
}

/// What befalls packets at random.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    pub loss_percent: usize,
    pub repeat_percent: usize,
    /// These are held back for up to `delay`, while others overtake them.
    pub delay_percent: usize,
    pub delay: Duration,
}

pub struct Network {
    costs: Costs,
    fabric: Fabric,
    /// Each with the time at which it ends.
    cuts: Vec<(Cut, Time)>,
    /// Links whose firewall answers with resets, both ways.
    pub rejecting: Vec<[HostId; 2]>,
    noise: (Noise, Time),
    pub sicknesses: Sicknesses,
    blobs_stalled_until: Time,
    /// When the latest message on each link arrives.
    links: Map<(HostId, HostId), Time>,
    encoding: Vec<u8>,
}

impl Network {
    pub fn new(setup: &Setup) -> Self {
        let (cuts, noise, sicknesses, blobs_stalled_until, links, encoding) = Default::default();
        Network {
            costs: setup.costs,
            fabric: Fabric::new(setup),
            cuts,
            rejecting: Vec::new(),
            noise,
            sicknesses,
            blobs_stalled_until,
            links,
            encoding,
        }
    }

    pub fn cut(&mut self, cut: Cut, until: Time) {
        self.cuts.push((cut, until));
    }

    pub fn mend(&mut self) {
        self.cuts.clear();
        self.rejecting.clear();
    }

    pub fn disturb(&mut self, noise: Noise, until: Time) {
        self.noise = (noise, until);
    }

    pub fn congest(&mut self, congestion: Congestion, until: Time) {
        self.fabric.congest(congestion, until);
    }

    pub fn longest_queue(&self) -> Duration {
        self.fabric.longest_queue
    }

    pub fn drained_at(&self) -> Time {
        self.fabric.drained_at
    }

    pub fn stall_blobs(&mut self, until: Time) {
        self.blobs_stalled_until = until;
    }

    fn is_cut(&self, from: HostId, to: HostId, now: Time) -> bool {
        self.cuts.iter().any(|(cut, until)| {
            let closed = cut.flap.is_none_or(|flap| ((*until - now).as_micros() / flap.as_micros()).is_multiple_of(2));
            now < *until && closed && cut.from.contains(&from) && cut.to.contains(&to)
        })
    }

    pub fn transmit(&mut self, packet: Packet, agenda: &mut Agenda<Event>, rng: &mut Rng, trace: &mut Trace) {
        let (now, Packet { from, to, .. }) = (agenda.now(), &packet);
        let noise = if now < self.noise.1 { self.noise.0 } else { Noise::default() };
        let size_bytes = match &packet.cargo {
            Cargo::Message(_, message) => {
                self.encoding.clear();
                codec::encode_into(message, &mut self.encoding);
                trace.absorb(xxh3_64(&self.encoding));
                self.encoding.len() as u64
            }
            Cargo::Piece { piece, .. } => piece.length_bytes(),
            Cargo::Acknowledgement(_) | Cargo::Breakage(_) | Cargo::Refusal | Cargo::Reset => 0,
        };
        let is_stalled = matches!(packet.cargo, Cargo::Piece { .. }) && now < self.blobs_stalled_until;
        let is_rejected = self.rejecting.contains(&[*from, *to]) || self.rejecting.contains(&[*to, *from]);
        if is_rejected && matches!(packet.cargo, Cargo::Message(..)) {
            let refusal = Packet { from: *to, to: *from, cargo: Cargo::Refusal };
            agenda.add(now + rng.around(REDIAL_TIME), Event::Packet(refusal));
        }
        if is_stalled || is_rejected || self.is_cut(*from, *to, now) || rng.percent(noise.loss_percent) {
            if let Some(breakage) = packet.breakage() {
                agenda.add(now + rng.around(BREAKING_TIME), Event::Packet(breakage));
            }
            return trace.tell(Detail::Everything, now, format_args!("n{from} -> n{to} lost {:?}", packet.cargo));
        }

        let transfer = self.fabric.carry(now, *from, *to, size_bytes);
        let mut at =
            now + rng.around(self.costs.latency) + transfer + self.sicknesses.packet_delay(now, [*from, *to], rng);
        if rng.percent(noise.delay_percent) {
            at = at + rng.around(noise.delay / 2);
        } else if !matches!(packet.cargo, Cargo::Piece { .. }) {
            let last = self.links.entry((*from, *to)).or_default();
            at = at.max(*last);
            *last = at;
        }
        if rng.percent(noise.repeat_percent) {
            agenda.add(at + rng.around(noise.delay / 2), Event::Packet(packet.clone()));
        }
        agenda.add(at, Event::Packet(packet));
    }
}
