//! The experiments. Each is its options, and a report that holds only what was observed.

mod actor_start;
mod disaster;
mod hot_things;
mod membership;
mod old_actors;
mod steady;

use upwell_protocol::{Duration, Time};

pub use self::actor_start::ActorStart;
pub use self::disaster::Disaster;
pub use self::hot_things::HotThings;
pub use self::membership::Membership;
pub use self::old_actors::OldActors;
pub use self::steady::Steady;
use crate::client::Datum;
use crate::cluster::{Cluster, Failure};
use crate::programs::Function;

/// Long enough for every actor to be stepping, and every source to have begun.
const WARM_UP: Duration = Duration::from_millis(750);

fn bring_to_full_load(cluster: &mut Cluster, machines: usize) -> Result<(), Failure> {
    (0..machines).for_each(|machine| cluster.launch(machine, Function::Train { machine }));
    cluster.finish_scripts()?;
    cluster.run_for(WARM_UP)
}

/// The seconds until the last script ended.
fn slowest_s(since: Time, endings: &[(Time, Datum)]) -> f64 {
    endings.iter().map(|(at, _)| *at - since).max().unwrap_or_default().as_secs_f64()
}
