use clap::Parser;
use serde::Serialize;
use upwell_protocol::{Duration, Time};

use super::bring_to_full_load;
use crate::cluster::{Cluster, Failure};
use crate::meter::{Period, Spread};
use crate::shape::Shape;

/// What each node pays at full load, when nothing fails.
#[derive(Parser)]
pub struct Steady {
    /// How long to observe for.
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// How long to run at full load before that.
    #[arg(long, default_value_t = 0.0)]
    skip_seconds: f64,
    #[command(flatten)]
    shape: Shape,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub start_s: f64,
    pub voters: Vec<usize>,
    pub schedulers: Vec<usize>,
    pub load: Period,
    /// Since the load began. Nothing fails here, so each comes of a backup or a node that was given up for being slow.
    pub view_changes: u64,
    pub tasks_offered_per_s: u32,
    /// The nodes that each exchanged messages with meanwhile.
    pub peers: Spread,
    /// Since the cluster's start. The runtime closes a connection only when it has been idle for a while.
    pub peers_ever: Spread,
    pub heap_bytes: Option<Spread>,
}

impl Steady {
    pub fn run(&self) -> Result<Report, Failure> {
        let mut cluster = Cluster::start(self.shape)?;
        let start_s = cluster.read().seconds;
        let first_view = cluster.view().expect("the cluster has started").version;
        bring_to_full_load(&mut cluster, self.shape)?;
        cluster.run_for(Duration::from_secs_f64(self.skip_seconds))?;
        let began = cluster.now();
        let load = cluster.observe(Duration::from_secs_f64(self.seconds))?;
        let view = cluster.view().expect("the cluster has started");
        Ok(Report {
            start_s,
            voters: cluster.machines_of(&view.voters),
            schedulers: cluster.machines_of(&view.schedulers),
            load,
            view_changes: view.version.saturating_sub(first_view),
            tasks_offered_per_s: (0..self.shape.nodes).map(|machine| self.shape.work.rate_at(machine)).sum(),
            peers: cluster.spread(|machine| machine.peers_since(began)),
            peers_ever: cluster.spread(|machine| machine.peers_since(Time(0))),
            heap_bytes: (!self.shape.share_memory).then(|| cluster.weigh()),
        })
    }
}
