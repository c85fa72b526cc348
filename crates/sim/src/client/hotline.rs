//! Carries a hotline's signals: in order, but each after a delay of its own.

use upwell_protocol::{SessionId, Time};

use crate::cluster::HostEvent;
use crate::context::{Context, Event, Life};
use crate::hotline::{Signal, Wire};

#[derive(Clone, Debug)]
pub struct End {
    hotline: u64,
    life: Life,
    peer: SessionId,
    last_signal: Time,
}

impl End {
    pub fn new(hotline: u64, life: Life, peer: SessionId) -> Self {
        End { hotline, life, peer, last_signal: Time(0) }
    }

    pub fn send(&mut self, signal: Signal, cx: &mut Context) {
        cx.in_order(&mut self.last_signal, Event::Host(self.life, HostEvent::Hotline(self.peer, self.hotline, signal)));
    }
}

impl Wire for End {
    fn hotline(&self) -> u64 {
        self.hotline
    }
}
