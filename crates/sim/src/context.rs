//! What every simulated thing shares, and the events by which they reach each other.

use std::{fmt, rc::Rc};

use upwell_protocol::{Duration, SessionId, Time};

use crate::agenda::Agenda;
use crate::client::{Copies, DriverEvent};
use crate::cluster::{HostEvent, Logs, Network, Packet};
use crate::oracle::Oracle;
use crate::rng::Rng;
use crate::setup::{Costs, Setup};
use crate::trace::{Detail, Trace};
use crate::tripwire::Tripwire;
use crate::workload::Library;

/// A node's place in the cluster, which is also its `NodeId`.
pub type HostId = usize;
/// Drivers are numbered in the order that they were started.
pub type DriverId = usize;

pub enum Event {
    Boot(HostId),
    /// For whichever process is there when it arrives.
    Packet(Packet),
    Dial {
        host: HostId,
        driver: DriverId,
        resume: Option<upwell_protocol::CallerId>,
    },
    /// For one incarnation of a node only.
    Host(HostIncarnation, HostEvent),
    Driver(DriverId, DriverEvent),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostIncarnation {
    pub host: HostId,
    pub number: u32,
}

pub struct Context {
    pub agenda: Agenda<Event>,
    pub rng: Rng,
    pub costs: Costs,
    pub network: Network,
    pub library: Rc<Library>,
    pub oracle: Oracle,
    pub copies: Copies,
    pub logs: Logs,
    pub trace: Trace,
    pub activity: Activity,
    pub tripwire: Tripwire,
    sessions: u64,
}

/// Lets faults be aimed at busy places and moments.
#[derive(Clone, Copy, Debug, Default)]
pub struct Activity {
    pub requests: u64,
    /// Those that workers have taken.
    pub hints: u64,
    pub busiest: HostId,
}

impl Context {
    pub fn new(setup: &Setup, library: Library, trace: Trace) -> Self {
        let library = Rc::new(library);
        Context {
            agenda: Agenda::new(),
            rng: Rng::new(setup.seed, "world"),
            costs: setup.costs,
            network: Network::new(setup),
            oracle: Oracle::new(library.clone()),
            library,
            copies: Copies::default(),
            logs: Logs::new(setup.machines.clone()),
            trace,
            activity: Activity::default(),
            tripwire: Tripwire::default(),
            sessions: 0,
        }
    }

    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.agenda.add(self.now() + delay, event);
    }

    pub fn after_about(&mut self, typical: Duration, event: Event) {
        let delay = self.rng.around(typical);
        self.after(delay, event);
    }

    /// Sends down one direction of a session, where nothing overtakes. `last` is when the previous event arrives.
    pub fn in_order(&mut self, last: &mut Time, event: Event) {
        *last = (self.now() + self.rng.around(self.costs.session_latency)).max(*last);
        self.agenda.add(*last, event);
    }

    /// How much longer than usual the node's disk takes over a sync.
    pub fn sync_delay(&mut self, host: HostId) -> Duration {
        self.network.sicknesses.sync_delay(self.agenda.now(), host, &mut self.rng)
    }

    pub fn transmit(&mut self, packet: Packet) {
        self.network.transmit(packet, &mut self.agenda, &mut self.rng, &mut self.trace);
    }

    pub fn new_session(&mut self) -> SessionId {
        self.sessions += 1;
        SessionId(self.sessions)
    }

    pub fn tell(&mut self, detail: Detail, what: fmt::Arguments) {
        self.trace.tell(detail, self.agenda.now(), what);
    }
}
