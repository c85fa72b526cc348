//! Keeps the record of a busy loop small. Such a loop reads its clock millions of times a second.
//!
//! Between true readings, the clock goes on at a little under the pace at which it was last read. That is never ahead
//! of the truth, nor a tick behind it, and the log need only say how many such readings there were.

use serde::{Deserialize, Serialize};

/// So many readings at one place are always true.
const TRUE_READS: u32 = 16;
/// The same for native code.
pub const TRUE_NATIVE_READS: u32 = 128;
/// All of C++ reads its clocks at one place, so a reading that comes this long after the last may be timing something.
const TIMING_NS: i64 = 5_000;
/// Such readings are true until a step has had so many true ones.
const TRUE_TIMINGS: u32 = 1 << 16;
const TICK_NS: i64 = 250_000;

/// Of one clock at one place in the code. It follows from the record alone.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Pace {
    reads: u32,
    true_ns: i64,
    step_ns: i64,
    /// Since the last true reading.
    steps: i64,
}

impl Pace {
    pub fn may_estimate(&self) -> bool {
        self.reads >= TRUE_READS
    }

    #[inline]
    pub fn may_estimate_native(&self) -> bool {
        self.reads >= TRUE_NATIVE_READS
    }

    /// Whether a native reading must be true, if it comes this long after the last.
    #[inline]
    pub fn is_timing(&self, gap_ns: i64) -> bool {
        gap_ns >= TIMING_NS && self.reads < TRUE_TIMINGS
    }

    /// Whether the next estimate would do for this time.
    #[inline]
    pub fn is_near(&self, now_ns: i64) -> bool {
        (self.true_ns + (self.steps + 1) * self.step_ns..self.true_ns + TICK_NS).contains(&now_ns)
    }

    #[inline]
    pub fn estimate(&mut self) -> i64 {
        self.steps += 1;
        self.true_ns + self.steps * self.step_ns
    }

    /// So many estimates have been made.
    pub fn skip(&mut self, count: u64) {
        self.steps += count as i64;
    }

    pub fn correct(&mut self, true_ns: i64) {
        let mean_ns = (true_ns.saturating_sub(self.true_ns) / (self.steps + 1)).clamp(0, TICK_NS);
        *self = Pace { reads: self.reads.saturating_add(1), true_ns, step_ns: (mean_ns * 3 / 4).max(1), steps: 0 };
    }
}
