//! Where work runs: on which node, when, and in which process.
//!
//! Nothing here is saved. A [`Local`] scheduler is rebuilt from its shard's jobs, and a [`Global`] one from the next
//! load reports.

mod bundles;
mod cost;
mod gang;
mod global;
mod gpus;
mod local;
mod pool;
mod recovery;
mod silence;
mod uplink;

pub use bundles::{RunTime, RunTimes};
pub use gang::{Room, arrange};
pub use global::{Global, MAX_DISPLACED};
pub use local::{Local, Mobility, Spell};
pub use pool::Pool;
pub use recovery::{LaneLimits, RecoveryLane};
pub use silence::SilenceDetector;
pub use uplink::{Asker, Reach, Reporter, Schedulers};
