//! Drivers and workers, as [`upwell_protocol::session`] describes them. They share no code with the real ones.

mod caller;
mod demand;
mod driver;
mod hotline;
mod memory;
mod pause;
mod pipe;
mod reader;
mod submission;
mod thread;
mod turns;
mod work;
mod worker;

pub use driver::{Driver, DriverEvent};
pub use hotline::End;
pub use pipe::{Delivery, Pipe, Upload};
pub use worker::Worker;
