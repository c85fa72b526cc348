//! Carries a hotline's signals. Within a machine they take no time, and nothing overtakes.

use upwell_protocol::{SessionId, Time};
use upwell_sim::hotline::{Signal, Wire};

use crate::machine::{Context, Event};

#[derive(Clone, Copy)]
pub struct End {
    pub hotline: u64,
    pub peer: SessionId,
}

impl End {
    pub fn send(self, at: Time, signal: Signal, cx: &mut Context) {
        cx.agenda.add(at, Event::Signal { to: self.peer, hotline: self.hotline, signal });
    }
}

impl Wire for End {
    fn hotline(&self) -> u64 {
        self.hotline
    }
}
