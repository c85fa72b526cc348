//! The moments when a machine's link sends nothing, which give round trips their tail.
//!
//! A random delay for each packet would not do. A connection keeps its order, so the busier it was, the longer its tail
//! would be.

use upwell_protocol::{Duration, Time};
use upwell_sim::Rng;

use crate::costs::{Costs, micros};

/// The mean time from one pause to the next.
const GAP: Duration = Duration::from_millis(14);
/// Far short of what a node is declared dead for, since no scenario means a pause as a fault.
const LONGEST: Duration = Duration::from_millis(50);

pub struct Pauses {
    rng: Rng,
    /// Of the current one, or else of the next.
    begins_at: Time,
    ends_at: Time,
}

impl Pauses {
    pub fn new(seed: u64, now: Time) -> Self {
        Pauses { rng: Rng::new(seed, "pauses"), begins_at: now, ends_at: now }
    }

    /// When something that is ready to leave does so. `ready_at` never goes back.
    pub fn release(&mut self, ready_at: Time, costs: &Costs) -> Time {
        while self.ends_at <= ready_at {
            self.begins_at = self.ends_at + self.rng.around(GAP);
            // Pareto, with an exponent of three: most are shorter than the mean, and one in a thousand is 18 times it.
            let chance = (self.rng.word() as f64 + 1.0) / u64::MAX as f64;
            self.ends_at = self.begins_at + micros(2.0 * costs.pause_us * (1.0 / chance.cbrt() - 1.0)).min(LONGEST);
        }
        if self.begins_at <= ready_at { self.ends_at } else { ready_at }
    }
}
