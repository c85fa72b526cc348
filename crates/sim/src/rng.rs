//! The only source of chance.

use std::ops::RangeInclusive;

use upwell_protocol::Duration;

/// SplitMix64. It is written out here because a seed must mean the same run after any upgrade of a library.
#[derive(Clone, Debug)]
pub struct Rng(u64);

const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

/// Folds `word` into `hash`.
pub fn mix(hash: u64, word: u64) -> u64 {
    let mut z = hash.rotate_left(23).wrapping_add(GOLDEN_GAMMA) ^ word;
    z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ (z >> 31)
}

impl Rng {
    /// Streams with different purposes are independent, so a change to one leaves the others as they were.
    pub fn new(seed: u64, purpose: &str) -> Self {
        Rng(purpose.bytes().map(u64::from).fold(mix(0, seed), mix))
    }

    pub fn word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_GAMMA);
        mix(0, self.0)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        (self.word() % bound as u64) as usize
    }

    pub fn within(&mut self, range: RangeInclusive<usize>) -> usize {
        range.start() + self.below(range.end() - range.start() + 1)
    }

    pub fn percent(&mut self, percent: usize) -> bool {
        percent > 0 && self.below(100) < percent
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())].clone()
    }

    pub fn try_pick<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        (!items.is_empty()).then(|| self.pick(items))
    }

    /// Between half and one and a half times `typical`.
    pub fn around(&mut self, typical: Duration) -> Duration {
        let typical_us = typical.as_micros() as usize;
        Duration::from_micros((typical_us / 2 + self.within(0..=typical_us)) as u64)
    }

    /// Every order of magnitude in the range is about as likely as any other.
    pub fn span_ms(&mut self, range: RangeInclusive<usize>) -> Duration {
        let (low_us, high_us) = (range.start() * 1000, range.end() * 1000);
        let floor_us = low_us << self.within(0..=(high_us / low_us).ilog2() as usize);
        Duration::from_micros(self.within(floor_us..=high_us.min(2 * floor_us)) as u64)
    }
}
