//! The shard's log: what it holds, how much of it is saved, and the shard messages that follow from it.

mod advance;
mod appended_file;
mod appender;
pub(crate) mod borrow_route;
mod flush;
pub(crate) mod forwarding;
mod gate;
mod job_notes;
mod messenger;
pub(crate) mod name_route;
mod name_timer;
mod prints;
mod private;
mod provisional;
mod runs;
mod shard_log;
mod shard_monitor;
mod snapshots;
mod stopwatch;
mod sweeper;
mod visibility;

pub(crate) use self::advance::Advances;
pub(crate) use self::appender::{AppendAsker, Appender};
pub(crate) use self::flush::{AT_ONCE, LAZY_FLUSH};
pub(crate) use self::messenger::Messenger;
pub(crate) use self::name_timer::NameTimer;
pub(crate) use self::provisional::ProvisionalBlobs;
pub(crate) use self::shard_log::{Deferred, Lack, ShardLog, Waiter};
pub(crate) use self::shard_monitor::{ShardMonitor, warn_drivers};
pub(crate) use self::snapshots::Snapshots;
pub(crate) use self::sweeper::{Sweeper, retention};
pub(crate) use self::visibility::Visibility;
pub(crate) use gate::{Mark, Reached};
pub(crate) use job_notes::PrintPlace;
