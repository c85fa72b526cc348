//! When the log is next sent to its copies.
//!
//! Whoever needs a record to reach a mark says by when it must leave, and the earliest such deadline wins. One flush
//! carries all that has been appended, so every other deadline is met with it.

use std::mem::take;

use upwell_protocol::{Duration, Lsn, Time, earliest};

use super::gate::Mark;

/// The deadline of a record that somebody is waiting for already.
pub(crate) const AT_ONCE: Time = Time(0);
/// Records that nobody is waiting for are sent within this long, so that they share packets and syncs.
pub(crate) const LAZY_FLUSH: Duration = Duration::from_millis(16);

pub(super) struct FlushTimer {
    flushed: Lsn,
    flush_at: Option<Time>,
    /// Somebody needs the disks to have records that are flushed, and the copies are yet to be told.
    is_sync_due: bool,
    /// The same, of records that go with the next flush.
    will_sync: bool,
}

impl FlushTimer {
    pub fn new(flushed: Lsn) -> Self {
        FlushTimer { flushed, flush_at: None, is_sync_due: false, will_sync: false }
    }

    pub fn flushed(&self) -> Lsn {
        self.flushed
    }

    pub fn flush_by(&mut self, mark: Mark, lsn: Lsn, deadline: Time) {
        if lsn > self.flushed {
            self.flush_at = earliest([self.flush_at, Some(deadline)]);
            self.will_sync |= mark == Mark::Saved;
        } else {
            self.is_sync_due |= mark == Mark::Saved;
        }
    }

    /// Whether to flush all that is `appended`.
    pub fn poll_flush(&mut self, now: Time, appended: Lsn) -> bool {
        let is_due = self.flush_at.take_if(|at| *at <= now).is_some();
        if is_due {
            self.flushed = appended;
            self.is_sync_due |= take(&mut self.will_sync);
        }
        is_due
    }

    /// Whether to have the copies sync all that is flushed, where they would otherwise put that off.
    pub fn poll_sync(&mut self) -> bool {
        take(&mut self.is_sync_due)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.flush_at
    }
}
