//! One node, as a pure state machine.

mod io;

pub use io::*;
use upwell_protocol::{DiskImage, Status, Time};

pub struct Node;

impl Node {
    pub fn new(_config: Config, _disk: DiskImage, _now: Time) -> Self {
        todo!()
    }

    pub fn handle(&mut self, _now: Time, _input: Input) {
        todo!()
    }

    /// Call after each batch of inputs, and at the deadline. Fires timers, then appends all that is to be done.
    pub fn poll(&mut self, _now: Time, _outputs: &mut Vec<Output>) {
        todo!()
    }

    pub fn deadline(&self) -> Option<Time> {
        todo!()
    }

    pub fn status(&self) -> Status {
        todo!()
    }
}
