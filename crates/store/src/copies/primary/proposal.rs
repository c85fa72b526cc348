//! A request to the coordinator, repeated for as long as it is wanted.

use upwell_protocol::{ShardChange, Time};

use crate::copies::{event::Event, timer::Timer};

#[derive(Default)]
pub struct Proposal {
    pub change: Option<ShardChange>,
    timer: Timer,
}

impl Proposal {
    /// Returns the change, if it is new.
    pub fn poll(&mut self, now: Time, wanted: Option<ShardChange>, events: &mut Vec<Event>) -> Option<&ShardChange> {
        let is_new = wanted != self.change;
        if is_new {
            self.change = wanted;
            self.timer.reset();
        }
        if self.timer.fires(now, self.change.is_some()) || is_new {
            events.extend(self.change.clone().map(Event::Propose));
        }
        self.change.as_ref().filter(|_| is_new)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timer.deadline()
    }
}
