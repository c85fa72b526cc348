//! Running work items on this node's workers.

mod actor;
mod attempt;
mod blame;
pub(crate) mod captures;
pub(crate) mod carriers;
mod checkpoints;
mod dispatch_batch;
mod divergence;
mod executor;
mod favourites;
mod forgetting;
mod interruptions;
mod lateness;
pub(crate) mod lead;
mod lines;
mod long_runs;
pub(crate) mod losses;
mod matcher;
mod memory_kills;
mod outcome;
pub(crate) mod output_snapshots;
mod pooling;
mod preparations;
mod read_ahead;
pub(crate) mod recording;
mod stats;
pub(crate) mod unwinding;
mod worker_pool;

pub(crate) use self::actor::ActorInstance;
pub(crate) use self::attempt::{Attempt, Verdict};
pub(crate) use self::checkpoints::retained_logs;
pub(crate) use self::divergence::{Asks, Question, judge_background};
pub(crate) use self::executor::Executor;
pub(crate) use self::interruptions::{Interruptions, SHUTDOWN_HOOK_TIMEOUT};
pub(crate) use self::matcher::Matcher;
