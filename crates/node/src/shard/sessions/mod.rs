//! The drivers and workers that are attached, and the serving of their requests.

mod admission;
mod background;
mod callers;
mod census;
mod dormancy;
mod errors;
mod long_history;
mod pairing;
mod prefetch;
mod quota;
mod read_ahead;
mod reads;
mod reception;
mod requests;
mod stalls;
mod throttle;

pub(crate) use self::callers::Callers;
pub(crate) use self::census::Census;
pub(crate) use self::pairing::Pairing;
pub(crate) use self::quota::{Burst, QuotaTimer};
pub(crate) use self::reads::digest_of_wait;
pub(crate) use self::reads::{ReadId, Reads};
pub(crate) use self::reception::Reception;
pub(crate) use self::requests::Desk;
pub(crate) use self::throttle::Throttle;
