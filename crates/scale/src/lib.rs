//! A simulator for thousands of real nodes, which pay for their CPU, their packets and their disks.
//!
//! `upwell-sim` asks whether the answers are right under any fault. This asks what becomes a bottleneck. Its world is
//! tamer and its clients leaner, so that it can run millions of calls a simulated second, on many threads, and still
//! give the same run for the same seed.
//!
//! - `cluster` moves the machines forward together, and `machine` is what a node's runtime would be.
//! - A `host` has the cores and the link that its machines share, and `fabric` has the network's queues.
//! - `client` has the drivers and workers. They run `programs`, which check every answer that they are given.
//! - [`scenarios`] are the experiments, and `meter` is what they read.

pub mod scenarios;

mod client;
mod cluster;
mod costs;
mod fabric;
mod heap;
mod host;
mod machine;
mod meter;
mod programs;
mod shape;

pub use cluster::Failure;
pub use meter::{Count, Period, Spread};
