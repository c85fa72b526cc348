//! The shard's log: what it holds, how much of it is saved, and the letters that follow from it.

mod advance;
pub(crate) mod borrow_route;
mod flush;
pub(crate) mod forwarding;
mod gate;
mod ledger;
mod lookout;
mod mailer;
pub(crate) mod name_route;
mod private;
mod provisional;
mod sight;
mod snapshots;
mod stopwatch;
mod sweeper;

pub(crate) use self::advance::Advances;
pub(crate) use self::flush::{AT_ONCE, LAZY_FLUSH};
pub(crate) use self::ledger::{Deferred, Lack, Ledger, Waiter};
pub(crate) use self::lookout::{Lookout, warn_drivers};
pub(crate) use self::mailer::Mailer;
pub(crate) use self::provisional::ProvisionalBlobs;
pub(crate) use self::sight::Sight;
pub(crate) use self::snapshots::Snapshots;
pub(crate) use self::sweeper::{Sweeper, retention};
pub(crate) use gate::{Mark, Reached};
