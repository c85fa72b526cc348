//! One machine: a node's process, its clients, and its own clock and queue of events. Several may share a [`Host`].

mod disk;
mod io_threads;
mod network;
mod pauses;
mod runtime;
mod sessions;

use std::sync::Arc;

use upwell_node::{Config, Limits, Replay};
use upwell_protocol::{
    BlobId, Counts, Duration, Incarnation, NodeId, NodeInfo, Peer, Resources, SessionId, Time, View, Volume,
};
use upwell_sim::{Agenda, Rng, address_of, mix};

pub use self::network::Packet;
use self::runtime::Runtime;
use crate::client::{Content, Delivery, Upload};
use crate::cluster::Mailboxes;
use crate::heap;
use crate::host::Host;
use crate::meter::{Count, Meter};
use crate::programs::Script;
use crate::shape::{Shape, node_on};

/// Every node is told the addresses of the first few.
const CONTACTS: usize = 3;
/// Machines are switched on at random within this time, so that their timers do not tick together.
const START_WINDOW: Duration = Duration::from_millis(250);

pub enum Event {
    /// It has come as far as the host's link.
    Approaching(Packet),
    Packet(Packet),
    /// One of the node's other threads has read this.
    Read(Box<Event>),
    Synced(Volume, u64),
    Replay(Box<Replay>),
    BlobArrived(BlobId, Content),
    BlobReplicated(BlobId),
    BlobWritten(BlobId),
    WorkerUp,
    FromClient(SessionId, Vec<Upload>),
    ToClient(SessionId, Vec<Delivery>),
    /// The thread with this number has slept or computed for long enough.
    Wake(SessionId, u32),
}

/// What a machine lends to its node's runtime and to its clients.
pub struct Context<'a> {
    pub machine: usize,
    pub shape: &'a Shape,
    pub agenda: &'a mut Agenda<Event>,
    pub meter: &'a mut Meter,
    pub host: &'a mut Host,
}

pub struct Machine {
    pub index: usize,
    pub meter: Meter,
    pub shape: Shape,
    agenda: Agenda<Event>,
    /// `None` once the machine is off.
    runtime: Option<Runtime>,
    rng: Rng,
}

impl Machine {
    pub fn new(index: usize, shape: Shape, now: Time) -> Self {
        let rng = Rng::new(mix(shape.seed, index as u64), "machine");
        let mut machine = Machine { index, meter: Meter::new(), shape, agenda: Agenda::new(), runtime: None, rng };
        machine.boot(now, index == 0);
        machine
    }

    fn boot(&mut self, now: Time, founds: bool) {
        let (index, shape) = (self.index, &self.shape);
        let peer = Peer { node: node_on(index), incarnation: Incarnation(self.rng.word()), address: address_of(index) };
        let (machine, rack) =
            (format!("machine-{}", shape.host_of(index)), Some(format!("rack-{}", shape.rack_of(index))));
        let config = Config {
            info: NodeInfo { peer, machine, rack, resources: Resources::cpus(shape.cores), labels: Default::default() },
            found: founds.then(|| shape.cluster_config()),
            contacts: (0..CONTACTS.min(shape.nodes)).map(address_of).collect(),
            seed: self.rng.word(),
            limits: Limits::default(),
            replays_go_first: true,
            workers_run_ahead: !shape.workers_wait,
        };
        let delay = Duration::from_micros(self.rng.word() % START_WINDOW.as_micros() as u64);
        self.agenda = Agenda::new();
        self.runtime = Some(Runtime::new(config, now + delay));
    }

    pub fn is_on(&self) -> bool {
        self.runtime.is_some()
    }

    /// Returns the bytes of heap that the node had.
    pub fn power_off(&mut self) -> usize {
        self.agenda = Agenda::new();
        self.runtime.take().map(Runtime::into_node).map_or(0, heap::weigh)
    }

    pub fn view(&self) -> Option<&Arc<View>> {
        self.runtime.as_ref()?.node().view()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.runtime.as_ref()?.node().status().leader
    }

    pub fn counts(&self) -> Counts {
        self.runtime.as_ref().map(|runtime| runtime.node().status().counts).unwrap_or_default()
    }

    pub fn peers_since(&self, time: Time) -> usize {
        self.runtime.as_ref().map_or(0, |runtime| runtime.link.peers_since(time))
    }

    pub fn launch(&mut self, script: Script, host: &mut Host) {
        let cx = &mut Context {
            machine: self.index,
            shape: &self.shape,
            agenda: &mut self.agenda,
            meter: &mut self.meter,
            host,
        };
        self.runtime.as_mut().expect("a driver is started on a living machine").admit_driver(script, cx);
    }

    pub fn take_packets(&mut self, arrived: &mut Vec<Packet>) {
        // Senders ran in any order, but each posted its own packets in order.
        arrived.sort_by_key(|packet| packet.from.node);
        let heard = arrived.drain(..).filter(|_| self.runtime.is_some());
        heard.for_each(|packet| self.agenda.add(packet.at, Event::Approaching(packet)));
    }

    /// Does all that is due before `end`.
    pub fn run_until(&mut self, end: Time, host: &mut Host, mailboxes: &Mailboxes) {
        let Some(runtime) = &mut self.runtime else { return };
        let cx = &mut Context {
            machine: self.index,
            shape: &self.shape,
            agenda: &mut self.agenda,
            meter: &mut self.meter,
            host,
        };
        let last = Time(end.0 - 1);
        while !runtime.has_ended {
            match cx.agenda.next(runtime.next_turn().min(last)) {
                Some(event) => runtime.handle(event, cx),
                None if runtime.next_turn() <= last => runtime.take_turn(cx),
                None => break,
            }
        }
        runtime.link.post(cx, mailboxes);
        if runtime.has_ended {
            self.meter.add(Count::Restarts, 1);
            self.boot(end, false);
        }
    }
}
