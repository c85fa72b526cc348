//! Counts of durations, in buckets that are the same on every node, so that they can be added and subtracted.

use serde::{Deserialize, Serialize};

use crate::Duration;

/// The upper ends of all buckets but the last, which has none. One is at 5 ms, the aim for overhead.
pub const BOUNDS_US: [u64; 20] = [
    20, 50, 100, 200, 300, 500, 700, 1_000, 1_500, 2_000, 3_000, 4_000, 5_000, 7_000, 10_000, 20_000, 50_000, 100_000,
    300_000, 1_000_000,
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    pub counts: [u64; BOUNDS_US.len() + 1],
    pub sum_us: u64,
}

impl Histogram {
    pub fn note(&mut self, duration: Duration) {
        let us = duration.as_micros() as u64;
        let count = &mut self.counts[BOUNDS_US.partition_point(|bound| *bound < us)];
        *count = count.wrapping_add(1);
        self.sum_us = self.sum_us.wrapping_add(us);
    }

    pub fn add(&mut self, other: &Histogram) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count = count.wrapping_add(more));
        self.sum_us = self.sum_us.wrapping_add(other.sum_us);
    }

    pub fn since(&self, earlier: &Histogram) -> Histogram {
        let counts = std::array::from_fn(|i| self.counts[i].saturating_sub(earlier.counts[i]));
        Histogram { counts, sum_us: self.sum_us.saturating_sub(earlier.sum_us) }
    }

    /// Interpolated within its bucket. Anything in the last bucket counts as that bucket's lower end.
    pub fn quantile_us(&self, share: f64) -> Option<f64> {
        let (rank, mut below) = (share * self.counts.iter().sum::<u64>() as f64, 0.0);
        for (i, count) in self.counts.iter().map(|count| *count as f64).enumerate().filter(|(_, count)| *count > 0.0) {
            if below + count >= rank {
                let low = i.checked_sub(1).map_or(0.0, |i| BOUNDS_US[i] as f64);
                return Some(BOUNDS_US.get(i).map_or(low, |high| low + (*high as f64 - low) * (rank - below) / count));
            }
            below += count;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_lies_in_the_bucket_of_the_true_one() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.quantile_us(0.5), None);
        (0..98).for_each(|_| histogram.note(Duration::from_micros(150)));
        let earlier = histogram.clone();
        (0..2).for_each(|_| histogram.note(Duration::from_millis(5)));
        assert!((100.0..=200.0).contains(&histogram.quantile_us(0.5).unwrap()));
        assert!((4_000.0..=5_000.0).contains(&histogram.quantile_us(0.99).unwrap()));
        assert!(histogram.since(&earlier).quantile_us(0.01).unwrap() > 4_000.0);
    }
}
