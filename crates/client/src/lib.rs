//! A driver's or a worker's side of a session. It blocks, and any number of threads may share it.
//!
//! The rules of what to send and what to wait for are [`upwell_session`]'s. `state` drives that state machine with
//! sockets, under one lock. In `threads`, whichever of them is waiting reads the socket for all, and a background *IO
//! thread* sees to what nobody is waiting for, which includes finding a driver's shard again.

mod caller;
mod error;
mod inputs;
mod long_wait;
mod session;
mod state;
mod submitter;
mod threads;
mod transport;
mod values;
mod worker;

pub use caller::{Arrival, Caller};
pub use error::{Ending, Error};
pub use inputs::{
    Clock, Entry, Handed, Handover, InputFormats, NativeReading, OwnInputLog, Recorder, Site, Usage, identify, span,
    tally, unsynced,
};
pub use session::{RECONNECT_TIMEOUT, Session};
pub use threads::context::is_checkpointing;
pub use threads::host::{Host, Plain};
pub use threads::mutex::Mutex;
pub use transport::status::{
    Report, Viewing, Way, command, inquire, inquire_local, local_status, observe, observe_local, status, survey,
};
pub use upwell_session::{CaptureStage, Delivery, Order};
pub use values::digest::{digest, op as pickle_opcodes, stand_in};
pub use values::lease::Ref;
pub use values::payload::{Incoming, Outcome, Outgoing};
pub use values::template::Template;
pub use worker::capturer::{Capturer, Holdings};
pub use worker::gate::{Gate, Sealed};
pub use worker::task_context::TaskContext;
pub use worker::{Inputs, Worker};
pub use worker::{affinity, footprint, last_words, lead, shutdown, write_lease};

/// It is called as an input is recorded, with the session's lock held.
pub static ON_INPUT: std::sync::OnceLock<fn()> = std::sync::OnceLock::new();
