//! Running jobs on this node's workers.

mod actor;
mod attempt;
mod blame;
mod booking;
mod branches;
mod bundle;
pub(crate) mod captures;
mod checkpoints;
mod divergence;
mod executor;
mod hang;
pub(crate) mod hotline;
mod interruptions;
mod lateness;
mod outcome;
mod pooling;
mod read_ahead;
mod staffing;
mod streak;
mod vitals;

pub(crate) use self::actor::{Host, end_if_replay_is_lost};
pub(crate) use self::attempt::Verdict;
pub(crate) use self::divergence::{Asks, Question, judge_background};
pub(crate) use self::executor::Executor;
pub(crate) use self::hotline::Standing;
pub(crate) use self::interruptions::Interruptions;
