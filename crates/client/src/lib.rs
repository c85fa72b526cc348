//! A driver's or a worker's side of a session. It blocks, and any number of threads may share it.
//!
//! [`Session`] and [`Worker`] hold the rules: what to send, and what to wait for. Under them, `exchange` lets whichever
//! thread is waiting read the socket for all, `state` is what those threads share, and `keeper` is a background thread
//! for what nobody is waiting for, which includes finding a driver's shard again.

mod alarm;
mod author;
mod caller;
mod cancellations;
mod children;
mod connection;
mod context;
mod dial;
mod digest;
mod error;
mod exchange;
mod fork;
mod host;
mod hotline;
mod keeper;
mod lease;
mod ledger;
mod memory;
mod nudge;
mod outbox;
mod pacing;
mod payload;
mod performer;
mod readiness;
mod recipe;
mod replies;
mod scout;
mod session;
mod state;
mod status;
mod tally;
mod vigil;
mod waiters;
mod work;
mod worker;

pub use caller::{Arrival, Caller};
pub use children::{Children, Interlude};
pub use digest::digest;
pub use digest::op as pickle_opcodes;
pub use error::{Ending, Error};
pub use host::{Host, Plain};
pub use lease::Ref;
pub use payload::{Delivery, Incoming, Outcome, Outgoing};
pub use performer::Performer;
pub use recipe::Recipe;
pub use session::{RECONNECT_TIMEOUT, Session};
pub use status::{Report, Viewing, command, local_status, observe, observe_local, status, survey};
pub use work::Order;
pub use worker::{Inputs, Worker};
