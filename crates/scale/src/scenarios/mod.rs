//! The experiments. Each is its options, and a report that holds only what was observed.

mod actor_start;
mod disaster;
mod hot_things;
mod membership;
mod old_actors;
mod slow_disks;
mod steady;

use upwell_protocol::Duration;

pub use self::actor_start::ActorStart;
pub use self::disaster::Disaster;
pub use self::hot_things::HotThings;
pub use self::membership::Membership;
pub use self::old_actors::OldActors;
pub use self::slow_disks::SlowDisks;
pub use self::steady::Steady;
use crate::cluster::{Cluster, Failure};
use crate::programs::learning::learn;
use crate::programs::training::train;
use crate::shape::Shape;

/// Long enough for every actor to be stepping, and every source to have begun.
const WARM_UP: Duration = Duration::from_millis(750);

fn bring_to_full_load(cluster: &mut Cluster, Shape { nodes, work, .. }: Shape) -> Result<(), Failure> {
    if work.learner {
        cluster.launch(0, move |port| learn(port, nodes));
    } else {
        (0..nodes).for_each(|machine| cluster.launch(machine, move |port| train(port, machine, work, 0, Vec::new())));
        cluster.finish_scripts()?;
    }
    cluster.run_for(WARM_UP)
}
