//! Carries a direct channel's signals: in order, but each after a delay of its own.

use upwell_protocol::{SessionId, Time};
use upwell_session::{ChannelId, Signal};

use crate::cluster::HostEvent;
use crate::context::{Context, Event, Life};

#[derive(Clone, Debug)]
pub struct End {
    pub channel: ChannelId,
    life: Life,
    peer: SessionId,
    last_signal: Time,
}

impl End {
    pub fn new(channel: ChannelId, life: Life, peer: SessionId) -> Self {
        End { channel, life, peer, last_signal: Time(0) }
    }

    pub fn send(&mut self, signal: Signal, cx: &mut Context) {
        cx.in_order(&mut self.last_signal, Event::Host(self.life, HostEvent::Signal(self.peer, self.channel, signal)));
    }
}
