//! A driver's or a worker's side of the protocol, as one pure state machine. The real client and both simulators drive
//! it.
//!
//! Whoever drives a [`Session`] owes it four things:
//!
//! - Pass it what the node says ([`Session::handle_reply`]).
//! - After any call, carry out all that [`Session::poll_output`] gives, in order.
//! - Call [`Session::handle_timeout`] at [`Session::deadline`].
//! - Poll each [`Operation`] again once its [`Want`] is met, and write all that is queued before sleeping for that.

mod appends;
mod captures;
mod gate;
mod hints;
mod io;
mod lead;
mod notices;
mod operation;
mod pacing;
mod read;
mod readiness;
mod replies;
mod requests;
mod session;
mod submission;
mod work;
mod worker;

pub use captures::{CaptureStage, Identity};
pub use gate::Seal;
pub use hints::Hint;
pub use io::{Delivery, Fault, NoInputs, Output, RecordedInputs, Staged, Urgency};
pub use operation::{Operation, Progress, Question, ReadError, Want};
pub use read::{Get, Got, Wait};
pub use requests::{Answer, Ticket};
pub use session::{Role, Session};
pub use submission::{Confirmation, Context, Made, Program, Proposal, Purpose};
pub use work::{Order, Step, Work};
