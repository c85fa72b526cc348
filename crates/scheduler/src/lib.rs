//! Where work runs: on which node, when, and in which process.
//!
//! Nothing here is saved. A [`Local`] scheduler is rebuilt from its shard's work items, and a [`Global`] one from the
//! next load reports.

mod cost;
mod displaced;
mod gang;
mod global;
mod gpus;
mod local;
mod packing;
mod pool;
mod recovery;
mod run_times;
mod silence;
mod uplink;

pub use gang::{Room, arrange};
pub use global::{Global, MAX_DISPLACED};
pub use local::{Arrival, BlockedPeriod, Function, Local, Mobility, Surplus, max_wait_after};
pub use packing::Searches;
pub use pool::Pool;
pub use recovery::{LaneLimits, RecoveryLane};
pub use run_times::{RunTime, RunTimes};
pub use silence::SilenceDetector;
pub use uplink::{Asker, Reach, Reporter, Schedulers};

/// Work that has waited this long is behind a backlog, and no longer merely between two turns.
pub const OVERDUE: upwell_protocol::Duration = upwell_protocol::Duration::from_millis(100);
