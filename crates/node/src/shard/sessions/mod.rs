//! The drivers and workers that are attached, and the serving of their requests.

mod admission;
mod background;
mod callers;
mod errors;
mod eviction;
mod flush_predictor;
mod hints;
mod lingering;
mod long_history;
mod prefetch;
mod quota;
mod read_ahead;
mod reads;
mod requests;
mod session_router;
mod stalls;
mod termination_check;
mod throttle;

pub(crate) use self::callers::Callers;
pub(crate) use self::flush_predictor::FlushPredictor;
pub(crate) use self::lingering::Lingering;
pub(crate) use self::quota::{Burst, QuotaTimer};
pub(crate) use self::reads::digest_of_wait;
pub(crate) use self::reads::{ReadId, Reads};
pub(crate) use self::requests::RequestHandler;
pub(crate) use self::session_router::SessionRouter;
pub(crate) use self::termination_check::TerminationCheck;
pub(crate) use self::throttle::Throttle;
