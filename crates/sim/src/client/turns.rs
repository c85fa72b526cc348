//! A concurrent actor's calls run side by side, and each takes effect as it finishes. A replay keeps to that order.

use std::collections::VecDeque;

use bytes::Bytes;
use upwell_protocol::{TaskId, codec};

#[derive(Clone, Default)]
pub struct Turns {
    script: VecDeque<TaskId>,
    skipped: Vec<TaskId>,
}

impl Turns {
    pub fn load(&mut self, pieces: &[Bytes], skipped: &[TaskId]) {
        let calls = pieces.iter().map(|piece| codec::decode::<TaskId>(piece).expect("a piece is kept as it was"));
        self.skipped.extend(skipped);
        self.script.extend(calls.filter(|call| !self.skipped.contains(call)));
    }

    pub fn is_due(&self, call: TaskId) -> bool {
        self.script.front().is_none_or(|due| *due == call)
    }

    /// Returns what the node must be told, if the turn is a new one.
    pub fn take(&mut self, call: TaskId) -> Option<Vec<u8>> {
        self.script.pop_front().is_none().then(|| codec::encode(&call))
    }
}
