use clap::Parser;
use serde::Serialize;
use upwell_protocol::Duration;

use super::bring_to_full_load;
use crate::cluster::{Cluster, Failure};
use crate::machine::Machine;
use crate::meter::{Period, Spread};
use crate::shape::Shape;

/// What each node pays at full load, when nothing fails.
#[derive(Parser)]
pub struct Steady {
    /// How long to observe for.
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    #[command(flatten)]
    shape: Shape,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub start_s: f64,
    pub voters: Vec<usize>,
    pub schedulers: Vec<usize>,
    pub load: Period,
    /// Including those that the cluster's start left open.
    pub connections: Spread,
    pub heap_bytes: Option<Spread>,
}

impl Steady {
    pub fn run(&self) -> Result<Report, Failure> {
        let mut cluster = Cluster::start(self.shape)?;
        let start_s = cluster.read().seconds;
        bring_to_full_load(&mut cluster, self.shape.nodes)?;
        let load = cluster.observe(Duration::from_secs_f64(self.seconds))?;
        let view = cluster.view().expect("the cluster has started");
        Ok(Report {
            start_s,
            voters: cluster.machines_of(&view.voters),
            schedulers: cluster.machines_of(&view.schedulers),
            load,
            connections: cluster.spread(Machine::open_connections),
            heap_bytes: (!self.shape.share_memory).then(|| cluster.weigh()),
        })
    }
}
