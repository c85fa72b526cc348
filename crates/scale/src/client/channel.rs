//! Carries a direct channel's signals. Within a machine they take no time, and nothing overtakes.

use upwell_protocol::{SessionId, Time};
use upwell_session::{ChannelId, Signal};

use crate::machine::{Context, Event};

#[derive(Clone, Copy)]
pub struct End {
    pub channel: ChannelId,
    pub peer: SessionId,
}

impl End {
    pub fn send(self, at: Time, signal: Signal, cx: &mut Context) {
        cx.agenda.add(at, Event::Signal { to: self.peer, channel: self.channel, signal });
    }
}
