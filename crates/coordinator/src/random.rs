//! Seeded randomness.

use upwell_protocol::Duration;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Spreads numbers evenly, in the same way on every node.
pub(crate) fn scatter(number: u32) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), 0)
}

pub(crate) struct Random {
    seed: u64,
    drawn: u64,
}

impl Random {
    pub fn new(seed: u64) -> Self {
        Random { seed, drawn: 0 }
    }

    pub fn draw(&mut self) -> u64 {
        self.drawn += 1;
        xxh3_64_with_seed(&self.drawn.to_le_bytes(), self.seed)
    }

    pub fn below(&mut self, limit: usize) -> usize {
        (self.draw() % limit as u64) as usize
    }

    pub fn up_to(&mut self, limit: Duration) -> Duration {
        limit * self.below(1024) as u32 / 1024
    }
}
