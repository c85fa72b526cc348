//! A work item's own files, as part of its state.
//!
//! The [`OwnedFiles`] says which files those are. A [`Tracker`] finds the blocks that have changed in them since it
//! last looked, and a checkpoint holds the chain of those [`changes`]. This crate knows nothing of Python, of the
//! cluster, or of whether a file should be put back.

mod apart;
pub mod appends;
pub mod changes;
pub mod entries;
mod owned_files;
mod tracker;

pub use self::apart::{apart, is_failure_to_write, read, sync};
pub use self::owned_files::{Disks, OwnedFiles};
pub use self::tracker::Tracker;
