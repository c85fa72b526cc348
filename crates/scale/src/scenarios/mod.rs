//! The experiments. Each is its options, and a report that holds only what was observed.

mod actor_start;
mod disaster;
mod hot_things;
mod membership;
mod old_actors;
mod steady;

use upwell_protocol::Duration;

pub use self::actor_start::ActorStart;
pub use self::disaster::Disaster;
pub use self::hot_things::HotThings;
pub use self::membership::Membership;
pub use self::old_actors::OldActors;
pub use self::steady::Steady;
use crate::cluster::{Cluster, Failure};
use crate::programs::learning::{keep_learning, sections, services_by_section, start_services};
use crate::programs::training::train;
use crate::shape::Shape;

/// Long enough for every actor to be stepping, and every source to have begun.
const WARM_UP: Duration = Duration::from_millis(750);

fn bring_to_full_load(cluster: &mut Cluster, Shape { nodes, work, .. }: Shape) -> Result<(), Failure> {
    let mut actors = Vec::new();
    if work.learner {
        cluster.launch(0, move |port| start_services(port, nodes));
        actors = cluster.finish_scripts()?.remove(0).1.refs;
    }
    let all_services = services_by_section(nodes, actors);
    for (section, services) in sections(nodes).zip(&all_services) {
        for (machine, services) in section.map(|machine| (machine, services.clone())) {
            cluster.launch(machine, move |port| train(port, machine, work, services));
        }
    }
    cluster.finish_scripts()?;
    if work.learner {
        cluster.launch(0, move |port| keep_learning(port, all_services));
    }
    cluster.run_for(WARM_UP)
}
