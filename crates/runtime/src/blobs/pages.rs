//! Which stretches of the shared memory exist, and which of those have gone unused for long enough to be given back.

use std::collections::BTreeMap;
use std::ops::Range;

/// Giving one back takes a fraction of a millisecond, during which nothing can be allocated.
pub const STRETCH_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct Pages {
    /// By their number. The others have never been touched, or have been given back.
    stretches: BTreeMap<u64, Stretch>,
    spare: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Stretch {
    /// By this many blobs.
    Used(u32),
    /// A warm page is several times cheaper to write than a fresh one, so it is kept for a round.
    Spare,
    Stale,
}

fn numbers(bytes: Range<u64>) -> Range<u64> {
    bytes.start / STRETCH_BYTES..bytes.end.div_ceil(STRETCH_BYTES)
}

impl Pages {
    pub fn occupy(&mut self, bytes: Range<u64>) {
        for number in numbers(bytes) {
            let stretch = self.stretches.entry(number).or_insert(Stretch::Used(0));
            self.spare -= usize::from(!matches!(stretch, Stretch::Used(_)));
            *stretch = Stretch::Used(if let Stretch::Used(blobs) = *stretch { blobs + 1 } else { 1 });
        }
    }

    pub fn vacate(&mut self, bytes: Range<u64>) {
        for (_, stretch) in self.stretches.range_mut(numbers(bytes)) {
            *stretch =
                if let Stretch::Used(blobs @ 2..) = *stretch { Stretch::Used(blobs - 1) } else { Stretch::Spare };
            self.spare += usize::from(*stretch == Stretch::Spare);
        }
    }

    pub fn resident_bytes(&self) -> u64 {
        self.stretches.len() as u64 * STRETCH_BYTES
    }

    pub fn spare_bytes(&self) -> u64 {
        self.spare as u64 * STRETCH_BYTES
    }

    pub fn has_spare(&self) -> bool {
        self.spare > 0
    }

    /// Returns the stretches that nothing has used since the last round began.
    pub fn begin_round(&mut self) -> Vec<u64> {
        let stale = self.stretches.iter().filter(|(_, stretch)| **stretch == Stretch::Stale);
        let stale = stale.map(|(number, _)| *number).collect();
        let spare = self.stretches.values_mut().filter(|stretch| **stretch == Stretch::Spare);
        spare.for_each(|stretch| *stretch = Stretch::Stale);
        stale
    }

    /// Returns whether it is still unused, and so is now to be given back.
    pub fn forget_if_stale(&mut self, number: u64) -> bool {
        let is_stale = self.stretches.get(&number) == Some(&Stretch::Stale);
        if is_stale {
            self.stretches.remove(&number);
            self.spare -= 1;
        }
        is_stale
    }
}
