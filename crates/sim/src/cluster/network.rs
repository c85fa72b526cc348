//! The network between nodes.

use std::net::{Ipv4Addr, SocketAddr};

use bytes::Bytes;
use upwell_protocol::{BlobId, Duration, Map, Message, Peer, Time, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::agenda::Agenda;
use crate::context::{Event, HostId};
use crate::rng::Rng;
use crate::setup::{Costs, Setup};
use crate::trace::{Detail, Trace};
use crate::workload::BLOB_BYTES;

const FIRST_ADDRESS: u32 = 0x0a00_0001;
const PORT: u16 = 7000;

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
    Blob(BlobId, Bytes),
    Refusal,
    Reset,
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
    /// Each with the time at which it ends.
    cuts: Vec<(Cut, Time)>,
    noise: (Noise, Time),
    blobs_stalled_until: Time,
    /// When the latest message on each link arrives.
    links: Map<(HostId, HostId), Time>,
    encoding: Vec<u8>,
}

impl Network {
    pub fn new(setup: &Setup) -> Self {
        let (cuts, noise, blobs_stalled_until, links, encoding) = Default::default();
        Network { costs: setup.costs, cuts, noise, blobs_stalled_until, links, encoding }
    }

    pub fn cut(&mut self, cut: Cut, until: Time) {
        self.cuts.push((cut, until));
    }

    pub fn mend(&mut self) {
        self.cuts.clear();
    }

    pub fn disturb(&mut self, noise: Noise, until: Time) {
        self.noise = (noise, until);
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
            Cargo::Blob(..) => BLOB_BYTES,
            Cargo::Refusal | Cargo::Reset => 0,
        };
        let is_stalled = matches!(packet.cargo, Cargo::Blob(..)) && now < self.blobs_stalled_until;
        if is_stalled || self.is_cut(*from, *to, now) || rng.percent(noise.loss_percent) {
            return trace.tell(Detail::Everything, now, format_args!("n{from} -> n{to} lost {:?}", packet.cargo));
        }

        let transfer = Duration::from_micros(size_bytes / self.costs.bandwidth_bytes_per_us);
        let mut at = now + rng.around(self.costs.latency) + transfer;
        if rng.percent(noise.delay_percent) {
            at = at + rng.around(noise.delay / 2);
        } else if !matches!(packet.cargo, Cargo::Blob(..)) {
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
