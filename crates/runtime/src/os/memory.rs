//! How much memory is in use where the node runs.

use std::fs;

use upwell_link::memory::{self, Usage};
use upwell_protocol::{Duration, Time};

const MEASURING_GAP: Duration = Duration::from_millis(50);
/// A process that has less than one part in this many of all memory is not the one that is taking it.
const NOTABLE_RATIO: u64 = 16;

/// Tells when this process could no longer grow as it may have to. It has no deadline, since an idle node takes nothing.
pub struct Gauge {
    has_log: bool,
    all_bytes: u64,
    is_short: bool,
    next_at: Time,
}

impl Gauge {
    pub fn new(has_log: bool) -> Self {
        let all_bytes = memory::limit_bytes().unwrap_or(u64::MAX);
        Gauge { has_log, all_bytes, is_short: false, next_at: Time::default() }
    }

    /// Whether memory is short, if that has changed.
    pub fn poll(&mut self, now: Time) -> Option<bool> {
        if now < self.next_at {
            return None;
        }
        self.next_at = now + MEASURING_GAP;
        let is_short = self.measure()?;
        (std::mem::replace(&mut self.is_short, is_short) != is_short).then_some(is_short)
    }

    /// A snapshot of the log makes all the tables again, and encodes them. Without one, only the largest may double.
    fn measure(&self) -> Option<bool> {
        let own_bytes = own_bytes()?;
        if own_bytes < self.all_bytes / NOTABLE_RATIO {
            return Some(false);
        }
        let Usage { used_bytes, all_bytes } = memory::usage()?;
        let growth_bytes = if self.has_log { own_bytes + own_bytes / 2 } else { own_bytes / 2 };
        Some(used_bytes.max(own_bytes) + growth_bytes > all_bytes)
    }
}

/// What is resident, and belongs to no file.
fn own_bytes() -> Option<u64> {
    let text = fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = text.split_whitespace().skip(1).map(|word| word.parse::<u64>().ok());
    Some(pages.next()??.saturating_sub(pages.next()??) * rustix::param::page_size() as u64)
}
