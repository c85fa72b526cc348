use clap::Parser;
use serde::Serialize;
use upwell_protocol::Duration;
use upwell_sim::Rng;

use super::bring_to_full_load;
use crate::cluster::{Cluster, Failure};
use crate::machine::Machine;
use crate::meter::Count;
use crate::shape::Shape;

const SECOND: Duration = Duration::from_secs(1);
/// A healthy machine that does less than this share of its earlier work is held up.
const HELD_UP_BELOW: f64 = 0.5;

/// Some machines' disks turn slow at full load. The leader's is the first.
#[derive(Parser)]
pub struct SlowDisks {
    #[arg(long, default_value_t = 1)]
    slow: usize,
    #[arg(long, default_value_t = 40.0)]
    slow_sync_ms: f64,
    /// How long to observe for.
    #[arg(long, default_value_t = 7)]
    seconds: u32,
    #[command(flatten)]
    shape: Shape,
}

/// One second, from when the disks turned slow.
#[derive(Debug, Serialize)]
pub struct Second {
    pub healthy_nodes_held_up: usize,
    pub nodes_called_slow: usize,
    pub views: u64,
    pub most_coordination_messages: f64,
    pub restarts: f64,
}

impl SlowDisks {
    pub fn run(&self) -> Result<Vec<Second>, Failure> {
        let cluster = &mut Cluster::start(self.shape)?;
        bring_to_full_load(cluster, self.shape)?;
        cluster.read();
        let before = work_in_a_second(cluster)?;
        let mut slow = cluster.machines_of(&Vec::from_iter(cluster.living().find_map(Machine::leader)));
        let mut rng = Rng::new(self.shape.seed, "victims");
        while slow.len() < self.slow.min(self.shape.nodes) {
            slow.extend(Some(rng.below(self.shape.nodes)).filter(|machine| !slow.contains(machine)));
        }
        slow.iter().for_each(|machine| cluster.set_sync_us(*machine, 1e3 * self.slow_sync_ms));
        cluster.read();
        let observe = |_| {
            let version = |cluster: &Cluster| cluster.view().map_or(0, |view| view.version);
            let (first_version, work) = (version(cluster), work_in_a_second(cluster)?);
            let is_held_up = |it: &usize| !slow.contains(it) && work[*it] < HELD_UP_BELOW * before[*it];
            let counts = cluster.read().counts;
            Ok(Second {
                healthy_nodes_held_up: (0..work.len()).filter(is_held_up).count(),
                nodes_called_slow: cluster.view().map_or(0, |view| view.slow_nodes().count()),
                views: version(cluster) - first_version,
                most_coordination_messages: counts[Count::CoordinationMessages].most,
                restarts: counts[Count::Restarts].total,
            })
        };
        (0..self.seconds).map(observe).collect()
    }
}

fn work_in_a_second(cluster: &mut Cluster) -> Result<Vec<f64>, Failure> {
    cluster.run_for(SECOND)?;
    Ok(cluster.meters().map(|meter| meter.tally[Count::UsefulUs]).collect())
}
