//! The links that can fill. The nodes of a machine share its link, and the machines of a rack share theirs.
//! Each direction of a link is one queue, in which messages wait behind pieces of blobs.

use upwell_protocol::{Duration, Map, Time};

use crate::context::HostId;
use crate::setup::Setup;

const MACHINES_PER_RACK: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bottleneck {
    Machine(usize),
    /// The rack that this machine is in.
    RackOf(usize),
    /// The link of every machine.
    Everywhere,
}

/// Strangers take most of some links.
#[derive(Clone, Copy, Debug)]
pub struct Congestion {
    pub at: Bottleneck,
    /// What is left for the cluster, each way.
    pub mbit: u64,
    /// How long a packet waits behind the strangers' own.
    pub queue: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Link {
    Machine(usize),
    Rack(usize),
}

pub struct Fabric {
    machines: Vec<usize>,
    usual_mbit: u64,
    /// Each with the time at which it ends.
    congestions: Vec<(Congestion, Time)>,
    /// When each link, upwards or not, will have sent all that it has been given.
    free_at: Map<(Link, bool), Time>,
    pub longest_queue: Duration,
    /// When every packet so far will have left the queues.
    pub drained_at: Time,
}

impl Fabric {
    pub fn new(setup: &Setup) -> Self {
        let (congestions, free_at, longest_queue, drained_at) = Default::default();
        let usual_mbit = 8 * setup.costs.bandwidth_bytes_per_us;
        Fabric { machines: setup.machines.clone(), usual_mbit, congestions, free_at, longest_queue, drained_at }
    }

    pub fn congest(&mut self, congestion: Congestion, until: Time) {
        self.congestions.push((congestion, until));
    }

    /// How long a packet takes, besides the latency. Its bytes flow through all links at once, so the slowest decides.
    pub fn carry(&mut self, now: Time, from: HostId, to: HostId, size_bytes: u64) -> Duration {
        self.congestions.retain(|(_, until)| now < *until);
        let (from, to) = (self.machines[from], self.machines[to]);
        let racks = [from, to].map(|machine| Link::Rack(machine / MACHINES_PER_RACK));
        let hops = [[from, to].map(Link::Machine), racks].into_iter().filter(|[up, down]| up != down);
        let mut longest = Duration::ZERO;
        for (link, is_up) in hops.flat_map(|[up, down]| [(up, true), (down, false)]) {
            let congestion = self.congestions.iter().map(|(it, _)| it).find(|it| it.at.includes(link));
            let (mbit, strangers) = congestion.map_or((self.usual_mbit, Duration::ZERO), |it| (it.mbit, it.queue));
            let free_at = self.free_at.entry((link, is_up)).or_default();
            self.longest_queue = self.longest_queue.max(*free_at - now);
            *free_at = now.max(*free_at) + Duration::from_micros(8 * size_bytes / mbit);
            longest = longest.max(*free_at - now + strangers);
        }
        self.drained_at = self.drained_at.max(now + longest);
        longest
    }
}

impl Bottleneck {
    fn includes(self, link: Link) -> bool {
        match self {
            Bottleneck::Machine(machine) => link == Link::Machine(machine),
            Bottleneck::RackOf(machine) => link == Link::Rack(machine / MACHINES_PER_RACK),
            Bottleneck::Everywhere => matches!(link, Link::Machine(_)),
        }
    }
}
