//! The cluster that a scenario runs on, and the work that it is given.

use clap::Args;
use upwell_protocol::{ClusterConfig, Durability, NodeId};

use crate::costs::Costs;

const RETENTION_S: u32 = 3_600;
/// The tasks a second that one source makes, as in `benchmarks/fleet`. An undeclared one waits for a save after each.
const DETERMINISTIC_SOURCE_RATE: u32 = 750;
const UNDECLARED_SOURCE_RATE: u32 = 150;

#[derive(Args, Clone, Copy, Debug)]
pub struct Shape {
    #[arg(long, default_value_t = 20)]
    pub nodes: usize,
    /// That each node offers to tasks and actors.
    #[arg(long, default_value_t = 64)]
    pub cores: u32,
    /// That read and write for a node while it is busy. The default is one for each 16 cores.
    #[arg(long)]
    pub io_threads: Option<u32>,
    /// This many neighbouring nodes share a host: its cores and its link.
    #[arg(long, default_value_t = 1)]
    pub nodes_each: usize,
    /// That a host really has. The default is as many as its nodes offer.
    #[arg(long)]
    pub host_cores: Option<u32>,
    /// This many neighbouring hosts share a rack.
    #[arg(long, default_value_t = 50)]
    pub rack_size: usize,
    /// Of each shard. From 200 machines up the engine keeps at least four.
    #[arg(long, default_value_t = 4)]
    pub copies: u8,
    // Off, as it is in a real cluster, since it can lose submissions. Turn it on to forecast one that has chosen it.
    // The gain here is not recorded; journal/two-marks.md has that of real nodes.
    /// Save in memory, and sync in the background.
    #[arg(long)]
    pub memory_durability: bool,
    /// Workers wait for each save, as with `UPWELL_WORKERS_WAIT=1`.
    #[arg(long)]
    pub workers_wait: bool,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// A scenario fails if it waits for one thing for this many simulated seconds.
    #[arg(long, default_value_t = 600)]
    pub patience_s: u64,
    /// Of this computer. They do not change the run. The default is one for each core.
    #[arg(long, default_value_t = 0)]
    pub threads: usize,
    // How much it saves is not recorded. Off so that nodes can be weighed. Turn it on for thousands of nodes, as in
    // journal/crowds.md.
    /// Let nodes share the bytes that they send each other. A run then needs far less memory, but cannot weigh a node.
    #[arg(long)]
    pub share_memory: bool,
    #[command(flatten)]
    pub work: Work,
    #[command(flatten)]
    pub costs: Costs,
}

#[derive(Args, Clone, Copy, Debug)]
#[command(next_help_heading = "Work")]
pub struct Work {
    /// On each node.
    #[arg(long, default_value_t = 20)]
    pub actors: u32,
    /// An actor's checkpoint.
    #[arg(long, default_value_t = 1_000_000)]
    pub state_bytes: u64,
    /// Actors cannot be pickled, so they have no checkpoints.
    #[arg(long)]
    pub unpicklable: bool,
    /// As in the main job, a rollout makes a task of 0.2 ms for each step, and one that turns them all into 100 kB.
    #[arg(long)]
    pub rewards: bool,
    /// The rest of the main job: rollouts fetch the weights of a learner, which samples the replay shards that they
    /// fill.
    #[arg(long, requires = "rewards")]
    pub learner: bool,
    /// Tasks a second for each node, on top of the actors' steps.
    #[arg(long, default_value_t = 750)]
    pub rate: u32,
    /// The length of each of those.
    #[arg(long, default_value_t = 500)]
    pub task_us: u32,
    /// Half of them arise on a tenth of the nodes.
    #[arg(long)]
    pub skewed: bool,
    /// Nothing but the links of chains is declared deterministic.
    #[arg(long)]
    pub undeclared: bool,
}

impl Shape {
    pub fn host_of(&self, machine: usize) -> usize {
        machine / self.nodes_each
    }

    pub fn rack_of(&self, machine: usize) -> usize {
        self.host_of(machine) / self.rack_size
    }

    pub fn cluster_config(&self) -> ClusterConfig {
        let durability = if self.memory_durability { Durability::Memory } else { Durability::Disk };
        ClusterConfig { durability, copies: self.copies, retention_s: RETENTION_S, boot: None }
    }
}

impl Work {
    pub fn rate_at(&self, machine: usize) -> u32 {
        match self.skewed {
            false => self.rate,
            true if machine % 10 == 9 => self.rate * 5,
            true => self.rate * 5 / 9,
        }
    }

    pub fn sources_at(&self, machine: usize) -> u32 {
        self.rate_at(machine).div_ceil(if self.undeclared { UNDECLARED_SOURCE_RATE } else { DETERMINISTIC_SOURCE_RATE })
    }
}

/// Real IDs are random, and the engine shares out roles by them. This scatters as well, and never gives one twice.
pub fn node_on(machine: usize) -> NodeId {
    let stir = |word: u32, by: u32| (word ^ (word >> 15)).wrapping_mul(by);
    NodeId([0x85eb_ca6b, 0xc2b2_ae35, 0x9e37_79b1, 1].into_iter().fold(machine as u32 + 1, stir))
}
