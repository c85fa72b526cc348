use clap::Parser;
use serde::Serialize;
use upwell_protocol::Duration;

use crate::client::Datum;
use crate::cluster::{Cluster, Failure};
use crate::meter::Period;
use crate::programs::Function;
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
        let cluster = &mut Cluster::start(self.shape)?;
        let read = |made: &Datum| Function::Read { object: made.refs[0], expected: WORD };
        let weights = self.share(cluster, Function::Publish { word: WORD, size_bytes: WEIGHTS_BYTES }, read)?;
        let reference = self.share(cluster, Function::Publish { word: WORD, size_bytes: 0 }, read)?;
        let name = self.share(cluster, Function::Register, |made| Function::LookUp { actor: made.refs[0] })?;
        let machines = self.shape.nodes;
        let handed_down = self.send(cluster, Function::Broadcast { word: WORD, size_bytes: 0, machines })?;
        let code = self.send(cluster, Function::RunEverywhere { machines })?;
        Ok(Report { weights, reference, handed_down, name, code })
    }

    fn send(&self, cluster: &mut Cluster, script: Function) -> Result<Period, Failure> {
        cluster.run_for(REST)?;
        cluster.read();
        cluster.launch(self.source(), script);
        cluster.finish_scripts()?;
        Ok(cluster.read())
    }

    fn source(&self) -> usize {
        self.shape.nodes - 1
    }

    fn share(
        &self,
        cluster: &mut Cluster,
        make: Function,
        want: impl Fn(&Datum) -> Function,
    ) -> Result<Period, Failure> {
        cluster.launch(self.source(), make);
        let (_, made) = cluster.finish_scripts()?.remove(0);
        cluster.run_for(REST)?;
        cluster.read();
        (0..self.shape.nodes).for_each(|machine| cluster.launch(machine, want(&made)));
        cluster.finish_scripts()?;
        Ok(cluster.read())
    }
}
