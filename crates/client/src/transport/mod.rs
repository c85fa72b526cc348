//! Finding a node, and moving frames and blobs to and from it.

pub mod burst;
pub mod connection;
pub mod dial;
pub mod discovery;
pub mod memory;
pub mod outbox;
pub mod status;
