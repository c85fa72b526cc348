use std::ops::Range;

use clap::Parser;
use serde::Serialize;
use upwell_protocol::{Duration, ObjectId};

use crate::client::{Datum, Port};
use crate::cluster::{Cluster, Failure};
use crate::meter::Period;
use crate::programs::sharing::{broadcast, look_up, publish, read, register, run_everywhere};
use crate::shape::Shape;

const WEIGHTS_BYTES: u64 = 10_000_000;
/// Lets the acknowledgements of one phase die down before the next.
const REST: Duration = Duration::from_millis(500);
const WORD: u64 = 0x5eed;

/// Every node of an idle cluster wants the same thing at the same moment.
#[derive(Parser)]
pub struct HotThings {
    #[command(flatten)]
    shape: Shape,
}

/// Each period lasts until the last node has the thing.
#[derive(Debug, Serialize)]
pub struct Report {
    /// 10 MB, read by ID.
    pub weights: Period,
    /// A small value, held and read by ID.
    pub reference: Period,
    /// A small value, whose ref a tree of tasks hands down.
    pub handed_down: Period,
    /// An actor, looked up by name.
    pub name: Period,
    /// 1 MB of code, for a task that one driver sends to each node.
    pub code: Period,
}

impl HotThings {
    pub fn run(&self) -> Result<Report, Failure> {
        let (cluster, machines) = (&mut Cluster::start(self.shape)?, self.shape.nodes);
        let (source, everyone) = (machines - 1..machines, 0..machines);
        let weights = make(cluster, source.start, |port| publish(port, WORD, WEIGHTS_BYTES))?;
        let small = make(cluster, source.start, |port| publish(port, WORD, 0))?;
        let actor = make(cluster, source.start, register)?;
        Ok(Report {
            weights: observe(cluster, everyone.clone(), move |port| read(port, weights, WORD))?,
            reference: observe(cluster, everyone.clone(), move |port| read(port, small, WORD))?,
            name: observe(cluster, everyone, move |port| look_up(port, actor.task.actor()))?,
            handed_down: observe(cluster, source.clone(), move |port| broadcast(port, WORD, machines))?,
            code: observe(cluster, source, move |port| run_everywhere(port, machines))?,
        })
    }
}

fn make<F>(cluster: &mut Cluster, machine: usize, script: fn(Port) -> F) -> Result<ObjectId, Failure>
where
    F: Future<Output = Datum> + Send + 'static,
{
    cluster.launch(machine, script);
    Ok(cluster.finish_scripts()?[0].1.refs[0])
}

fn observe<F>(
    cluster: &mut Cluster,
    machines: Range<usize>,
    script: impl Fn(Port) -> F + Copy + Send + 'static,
) -> Result<Period, Failure>
where
    F: Future<Output = Datum> + Send + 'static,
{
    cluster.run_for(REST)?;
    cluster.read();
    machines.for_each(|machine| cluster.launch(machine, script));
    cluster.finish_scripts()?;
    Ok(cluster.read())
}
