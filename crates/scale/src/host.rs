//! The hardware that one or more nodes share: cores, and a link.

use upwell_protocol::{Duration, Time};

use crate::fabric::Wire;
use crate::machine::Packet;
use crate::shape::Shape;

/// While no core is idle, a process that computes gives way to the next after this long.
const TIME_SLICE: Duration = Duration::from_millis(1);

pub struct Host {
    pub cores: Cores,
    pub outgoing: Wire,
    pub incoming: Wire,
    /// Packets that have yet to pass the rack's link.
    pub leaving_rack: Vec<Packet>,
}

impl Host {
    pub fn new(shape: &Shape) -> Self {
        let cores = shape.host_cores.unwrap_or(shape.cores.max(1) * shape.nodes_each as u32);
        let (outgoing, incoming, leaving_rack) = Default::default();
        Host { cores: Cores { free_at: vec![Time(0); cores as usize] }, outgoing, incoming, leaving_rack }
    }
}

/// Workers take the cores in turn. A node books its turns too, but waits for nobody: the workers that come next pay.
pub struct Cores {
    free_at: Vec<Time>,
}

impl Cores {
    /// When work that is ready at `at` ends. `core` is the one that its process had last, and has now.
    pub fn run(&mut self, core: &mut usize, at: Time, length: Duration) -> Time {
        if self.free_at[*core] > at {
            *core = self.soonest();
        }
        self.free_at[*core] = self.free_at[*core].max(at) + length;
        self.free_at[*core]
    }

    /// How much of a computation to run before others are given a turn.
    pub fn slice(&self, at: Time, length: Duration) -> Duration {
        let leaves_one_idle = || self.free_at.iter().filter(|free_at| **free_at <= at).nth(1).is_some();
        if length <= TIME_SLICE || leaves_one_idle() { length } else { TIME_SLICE }
    }

    fn soonest(&self) -> usize {
        (0..self.free_at.len()).min_by_key(|core| self.free_at[*core]).expect("a host has a core")
    }
}
