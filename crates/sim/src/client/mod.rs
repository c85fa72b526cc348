//! Drivers and workers. Each is an interpreter of generated programs, on the [`upwell_session::Session`] that ships.

mod caller;
mod captures;
mod demand;
mod driver;
mod memory;
mod output_gate;
mod output_snapshots;
mod pipe;
mod reader;
mod submission;
mod thread;
mod turns;
mod wiretap;
mod work;
mod worker;

pub use driver::{Driver, DriverEvent};
pub use output_snapshots::Copies;
pub use pipe::{Delivery, Pipe, Upload};
pub use worker::Worker;
