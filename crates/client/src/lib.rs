//! A driver's or a worker's side of a session.

mod status;

pub use status::{Report, local_status, status, survey};
