//! The cluster that a run starts with, and what things cost in it.

use upwell_node::Limits;
use upwell_protocol::{ClusterConfig, Durability, Duration};

use crate::rng::Rng;

/// Longer than the faults, the clock jumps and the recovery of any run together.
const RETENTION_S: u32 = 90;
const MAX_EVENTS_PER_MACHINE: u64 = 200_000;

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub cluster_config: ClusterConfig,
    /// The machine of each node. Node 0 founds the cluster.
    pub machines: Vec<usize>,
    /// How many of the last nodes stay off until they are told to join.
    pub latecomers: usize,
    /// How many of the last nodes are on spot machines.
    pub spot_nodes: usize,
    /// The machines take turns among this many racks. With none they have no such label.
    pub racks: usize,
    pub cpus_per_node: u32,
    /// How many drivers in a hundred choose to run ahead of the log.
    pub ahead_percent: usize,
    /// Behind their output gates.
    pub workers_run_ahead: bool,
    /// As in the library.
    pub output_snapshot_percent: usize,
    pub reserve_percent: usize,
    pub append_percent: usize,
    pub limits: Limits,
    pub costs: Costs,
    /// A run that needs more events than this has a storm in it.
    pub max_events: u64,
}

/// Typical times. Each use is drawn from around them.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// One way, between nodes.
    pub latency: Duration,
    /// Of each direction of a machine's link.
    pub bandwidth_bytes_per_us: u64,
    /// One way, between a node and a client.
    pub session_latency: Duration,
    pub sync: Duration,
    /// From an input to the poll that follows it. Inputs that arrive meanwhile share that poll.
    pub turn: Duration,
    pub worker_start: Duration,
}

impl Setup {
    /// One node on each of `machines` machines, with three copies on disk.
    pub fn plain(seed: u64, machines: usize) -> Self {
        let mut rng = Rng::new(seed, "costs");
        let mut micros = |choices: &[u64]| Duration::from_micros(rng.pick(choices));
        Setup {
            seed,
            cluster_config: ClusterConfig {
                durability: Durability::Disk,
                copies: 3,
                retention_s: RETENTION_S,
                boot: None,
            },
            machines: (0..machines).collect(),
            latecomers: 0,
            spot_nodes: 0,
            racks: 0,
            cpus_per_node: 2,
            ahead_percent: 0,
            workers_run_ahead: true,
            output_snapshot_percent: 0,
            reserve_percent: 0,
            append_percent: 0,
            max_events: MAX_EVENTS_PER_MACHINE * machines as u64,
            limits: Limits::default(),
            costs: Costs {
                latency: micros(&[50, 500, 2_000, 8_000]),
                bandwidth_bytes_per_us: 200,
                session_latency: micros(&[20, 200, 1_000]),
                sync: micros(&[100, 1_000, 10_000]),
                turn: micros(&[5, 50, 500]),
                worker_start: micros(&[1_000, 30_000, 200_000]),
            },
        }
    }

    pub fn draw(seed: u64) -> Self {
        let mut rng = Rng::new(seed, "setup");
        let machines = rng.pick(&[1, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6]);
        let mut setup = Setup::plain(seed, machines);
        if rng.percent(30) {
            setup.machines.extend((0..rng.within(1..=2)).map(|_| rng.below(machines)));
        }
        if machines == 1 {
            setup.cluster_config.copies = 1;
            setup.cluster_config.durability = rng.pick(&[Durability::Disk, Durability::Disk, Durability::None]);
        } else if rng.percent(12) {
            setup.cluster_config.durability = Durability::Memory;
        }
        setup.latecomers = usize::from(setup.machines.len() > 3 && rng.percent(15));
        setup.cpus_per_node = rng.pick(&[2, 2, 4]);
        if rng.percent(80) {
            // Small enough that a short run takes snapshots, sends them in chunks and removes segments.
            let unit_bytes = rng.pick(&[256, 1024]);
            setup.limits = Limits {
                timeouts: setup.limits.timeouts,
                message_bytes: unit_bytes,
                window_bytes: 16 * unit_bytes,
                snapshot_after_bytes: 4 * unit_bytes,
                segment_bytes: 8 * unit_bytes,
                open_work_items: unit_bytes / 128,
                blocked_tasks: unit_bytes / 512,
                appended_files: Limits::default().appended_files,
                backlog: setup.limits.backlog,
                name_fan_out: unit_bytes.div_ceil(512),
            };
        }
        setup.workers_run_ahead = rng.percent(85);
        setup
    }
}
