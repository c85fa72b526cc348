//! When actors take checkpoints. Each actor's [`Schedule`] weighs a checkpoint against the replay that it would save,
//! and the shard's [`Pacer`] fits those that have to be copied into the bandwidth at hand. [`PendingCheckpoints`] are
//! the checkpoints that workers begin by themselves, and [`retained_logs`] the histories that are kept behind them.
//! [`References`] are the images that siblings share.

mod pacer;
mod pending_checkpoints;
mod references;
pub(crate) mod retained_logs;
mod schedule;

pub(crate) use self::pacer::Pacer;
pub(crate) use self::pending_checkpoints::{PendingCheckpoints, Point};
pub(crate) use self::references::References;
pub(crate) use self::schedule::{Cost, Crowding, Effort, Schedule, Urgency};
