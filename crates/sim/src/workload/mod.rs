//! The programs that simulated drivers and workers run.

pub mod brood;
mod datum;
pub mod divergence;
pub mod extra_options;
mod generator;
pub mod groups;
pub mod overtaking;
mod program;
pub mod scenes;
pub mod stepping;

pub use datum::{Arguments, BLOB_BYTES, Datum, Outcome, digest_of};
pub use generator::{AMPLE_RETRIES, Workload};
pub use program::*;
