use clap::Parser;
use serde::Serialize;
use upwell_protocol::Duration;

use crate::cluster::{Cluster, Failure};
use crate::meter::Period;
use crate::shape::Shape;

/// Each change is watched for this long, as is the idle cluster that it is compared with.
const WATCH: Duration = Duration::from_secs(4);

/// What it costs an idle cluster to start, to be joined by one machine, and to lose one.
#[derive(Parser)]
pub struct Membership {
    #[command(flatten)]
    shape: Shape,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub start: Period,
    pub idle: Period,
    pub join: Period,
    pub death: Period,
}

impl Membership {
    pub fn run(&self) -> Result<Report, Failure> {
        let mut cluster = Cluster::start(self.shape)?;
        let start = cluster.read();
        cluster.run_for(WATCH)?;
        let idle = cluster.observe(WATCH)?;
        cluster.add_machine();
        let join = watch(&mut cluster)?;
        cluster.kill(self.shape.nodes / 2);
        Ok(Report { start, idle, join, death: watch(&mut cluster)? })
    }
}

fn watch(cluster: &mut Cluster) -> Result<Period, Failure> {
    cluster.run_for(WATCH)?;
    cluster.run_until("the end of the change", Cluster::is_settled)?;
    Ok(cluster.read())
}
