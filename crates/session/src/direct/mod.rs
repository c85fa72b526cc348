//! The two ends of an [exclusive session's](upwell_protocol::exclusive) direct channel. A process has one of each at most.

mod callee;
mod caller;

use upwell_protocol::TaskId;

use self::callee::Callee;
use self::caller::Caller;
use crate::{ChannelId, Output, RecordedInputs, Session, Signal};

#[derive(Default)]
pub struct Direct {
    caller: Option<Caller>,
    callee: Option<Callee>,
    /// The last request that had blobs, and so may hold up later ones, until an actor has allowed for that.
    last_with_blobs: Option<u64>,
}

impl Direct {
    pub fn note_blobs(&mut self, number: u64) {
        self.last_with_blobs = Some(number);
    }
}

impl<I: RecordedInputs> Session<I> {
    /// A signal from a channel that the session has closed is dropped.
    pub fn handle_signal(&mut self, channel: ChannelId, signal: Signal) {
        if self.direct.caller.as_ref().is_some_and(|caller| caller.channel == channel) {
            self.direct.hear_callee(signal, &mut self.outputs);
        } else if self.listens_on() == Some(channel) {
            self.hear_caller(signal);
        }
    }

    /// The step has been cancelled.
    pub(crate) fn close_channels_of(&mut self, step: TaskId) {
        self.direct.close_if(|caller| caller.task == step, &mut self.outputs);
        self.hand_back(step);
    }
}

fn closing(channel: ChannelId) -> Output {
    Output::Signal(channel, Signal::Closed)
}
