use clap::Parser;
use serde::Serialize;

use crate::cluster::{Cluster, Failure};
use crate::meter::{Period, Spread};
use crate::programs::training::start_actors;
use crate::shape::Shape;

/// One driver makes all of the cluster's actors, and calls each once.
#[derive(Parser)]
pub struct ActorStart {
    #[command(flatten)]
    shape: Shape,
}

#[derive(Debug, Serialize)]
pub struct Report {
    /// Until the last has answered.
    pub start: Period,
    pub actors: Spread,
}

impl ActorStart {
    pub fn run(&self) -> Result<Report, Failure> {
        let Shape { nodes, work, .. } = self.shape;
        let mut cluster = Cluster::start(self.shape)?;
        cluster.read();
        cluster.launch(nodes - 1, move |port| start_actors(port, nodes as u32 * work.actors));
        cluster.finish_scripts()?;
        Ok(Report { start: cluster.read(), actors: cluster.spread(|machine| machine.counts().work_items as usize) })
    }
}
