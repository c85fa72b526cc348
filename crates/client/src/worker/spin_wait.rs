//! Whether an actor stays awake between calls. Waking a core that has gone idle costs more than the call itself.

use std::time::{Duration, Instant};

use upwell_protocol::UNIT;

use crate::Order;

const LENGTH: Duration = Duration::from_micros(500);
/// After this many calls in a row have come too late, the actor sleeps until one comes soon again.
const MAX_MISSES: u32 = 4;

#[derive(Default)]
pub struct SpinWait {
    /// The actor has reserved most of a core, so the time is its own to spend.
    has_core: bool,
    idle_since: Option<Instant>,
    misses: u32,
}

impl SpinWait {
    pub fn handle_order(&mut self, order: &Order) {
        let Some(spec) = order.spec() else { return };
        self.has_core |= spec.demand().is_some_and(|demand| 2 * demand.resources.cpu > UNIT);
        if let Some(since) = self.idle_since.take() {
            self.misses = if since.elapsed() < 2 * LENGTH { 0 } else { self.misses.saturating_add(1) };
        }
    }

    pub fn handle_finish(&mut self) {
        self.idle_since = self.has_core.then(Instant::now);
    }

    pub fn until(&self) -> Option<Instant> {
        self.idle_since.filter(|_| self.misses < MAX_MISSES).map(|since| since + LENGTH)
    }
}
