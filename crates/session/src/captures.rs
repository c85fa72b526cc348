//! The checkpoints that a worker begins by itself, and how a restored process takes over another's session.

use serde::{Deserialize, Serialize};
use upwell_protocol::session::{Capture, Op};
use upwell_protocol::{CallerId, TaskId};

use crate::{RecordedInputs, Session, Staged, Urgency};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CaptureStage {
    #[default]
    None,
    UnderWay,
    Kept,
    Dropped,
}

/// All that a worker which has no step and awaits no answer must pass on, for another process to speak in its place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub caller: CallerId,
    last_number: u64,
    last_position: u64,
}

impl<I: RecordedInputs> Session<I> {
    /// As [`Op::BeginCheckpoint`].
    pub fn begin_capture(&mut self, within: Option<TaskId>) {
        assert_ne!(self.capture, CaptureStage::UnderWay, "a worker has one under way at most");
        self.capture = CaptureStage::UnderWay;
        // Without it the node drops the image, as it must if the order was another node's.
        if within.is_some() || !self.work.is_answer_void() {
            self.tell(within, Op::BeginCheckpoint);
        }
    }

    pub fn end_capture(&mut self, capture: Option<Capture>, blobs: Vec<Staged>) {
        self.send(None, false, Op::EndCheckpoint(capture.map(Box::new)), blobs);
        self.write(Urgency::Now);
    }

    /// Of the last that was begun.
    pub fn capture_stage(&self) -> CaptureStage {
        self.capture
    }

    pub fn identity(&self) -> Identity {
        Identity { caller: self.caller, last_number: self.requests.last_number, last_position: self.last_position }
    }

    /// How many things it has named.
    pub fn made(&self) -> u64 {
        self.last_position
    }

    /// Threads may be waiting for the requests that this session has numbered.
    pub(crate) fn take_over_identity(&mut self, Identity { caller, last_number, last_position }: Identity) {
        (self.caller, self.last_position) = (caller, last_position);
        self.requests.last_number = self.requests.last_number.max(last_number);
        self.note_lead();
    }

    /// For a new session, in a process whose image had the session `earlier`.
    pub fn take_over(&mut self, identity: Identity, earlier: &Self) {
        self.take_over_identity(identity);
        (self.work.program_ahead, self.work.is_concurrent) = (earlier.work.program_ahead, earlier.work.is_concurrent);
        if self.work.is_concurrent {
            self.inputs.become_actor(true);
        }
    }
}
