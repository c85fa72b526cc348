//! Running jobs on this node's workers.

mod actor;
mod attempt;
mod blame;
mod bundle;
pub(crate) mod captures;
pub(crate) mod carriers;
mod checkpoints;
pub(crate) mod cuts;
mod divergence;
mod executor;
mod forgetting;
mod interruptions;
mod lateness;
mod lines;
mod matcher;
mod memory_kills;
mod outcome;
mod pooling;
mod read_ahead;
pub(crate) mod recording;
mod staffing;
pub(crate) mod unwinding;
mod vitals;

pub(crate) use self::actor::{Host, end_if_replay_is_lost};
pub(crate) use self::attempt::{Attempt, Verdict};
pub(crate) use self::checkpoints::fallbacks;
pub(crate) use self::divergence::{Asks, Question, judge_background};
pub(crate) use self::executor::Executor;
pub(crate) use self::interruptions::{FAREWELL_TIMEOUT, Interruptions};
pub(crate) use self::matcher::Matcher;
