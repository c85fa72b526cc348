//! What a caller's own submissions say about its pace: whether it may be far ahead of the workers, or held up by saves.

use upwell_protocol::{Duration, Time};

/// About what a node keeps for each unfinished submission, beyond its arguments.
pub const OVERHEAD_BYTES: u64 = 1 << 10;
/// A caller is slowed once the unfinished submissions in its shard would come to this, were they all like its own.
const BACKLOG_BYTES: u64 = 1 << 30;
/// It asks about that whenever it has submitted this much more.
const STRIDE_BYTES: u64 = 4 << 20;
/// A deterministic task may never wait for its node, so it looks for word to slow down once in this many submissions.
const LISTENING_GAP: u64 = 32;

/// A driver is told about batches once it has waited for this many saves in a row, and for this long in all.
const HINT_AFTER_SAVES: u32 = 200;
const HINT_AFTER_WAIT: Duration = Duration::from_millis(250);

pub const BATCH_HINT: &str = "This program spends most of its time waiting for each remote() or put() to be saved. \
    Submit inside `with upwell.batch():`, or use remote_many(), so that they share one wait. Or let the whole program \
    run ahead of the log, with `upwell run --run-ahead` or init(run_ahead=True), if it may lose its last submissions \
    should its driver die.";

/// The submissions since the caller last asked for room.
#[derive(Clone, Default)]
pub struct Stride {
    count: u64,
    size_bytes: u64,
    /// The node has asked for it to end at this count.
    cut_at: Option<u64>,
    /// The node has said that its backlog is long.
    pub is_crowded: bool,
}

impl Stride {
    pub fn slow_down(&mut self, after: u32) {
        self.cut_at = Some(self.count + u64::from(after));
    }

    pub fn should_listen(&self) -> bool {
        self.count % LISTENING_GAP == LISTENING_GAP - 1
    }

    /// If it is time to ask for room, returns how many unfinished submissions would be too many.
    pub fn add(&mut self, args_bytes: usize) -> Option<u64> {
        (self.count, self.size_bytes) = (self.count + 1, self.size_bytes + args_bytes as u64 + OVERHEAD_BYTES);
        let is_cut_short = self.cut_at.is_some_and(|at| self.count >= at);
        let Stride { count, size_bytes, .. } =
            (is_cut_short || self.size_bytes >= STRIDE_BYTES).then(|| std::mem::take(self))?;
        Some(BACKLOG_BYTES * count / size_bytes)
    }
}

/// The saves that have been awaited one by one, with no read between them.
#[derive(Clone, Default)]
pub struct LoneSaves {
    began: Option<Time>,
    saves: u32,
    waited: Duration,
    was_reported: bool,
}

impl LoneSaves {
    pub fn end(&mut self) {
        *self = LoneSaves { was_reported: self.was_reported, ..LoneSaves::default() };
    }

    /// Returns true the first time that the waits have taken up most of a long run of them.
    pub fn add(&mut self, from: Time, until: Time) -> bool {
        let length = until - *self.began.get_or_insert(from);
        (self.saves, self.waited) = (self.saves.saturating_add(1), self.waited + (until - from));
        let is_bound = self.saves >= HINT_AFTER_SAVES && self.waited >= HINT_AFTER_WAIT.max(length / 2);
        is_bound && !std::mem::replace(&mut self.was_reported, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many hints a thousand saves of a millisecond each bring.
    fn hints(every_ms: u32, saves_per_read: u32) -> usize {
        let (mut saves, start, ms) = (LoneSaves::default(), Time(0), Duration::from_millis(1));
        let save = |number: &u32| {
            if number.is_multiple_of(saves_per_read) {
                saves.end();
            }
            let from = start + ms * every_ms * *number;
            saves.add(from, from + ms)
        };
        (0..1000).filter(save).count()
    }

    #[test]
    fn only_a_driver_that_a_batch_would_help_is_told_and_only_once() {
        assert_eq!([hints(1, 500), hints(5, 500), hints(1, 10)], [1, 0, 0]);
    }

    #[test]
    fn larger_arguments_allow_a_shorter_backlog() {
        let limit = |args_bytes| {
            let mut stride = Stride::default();
            std::iter::repeat_with(|| stride.add(args_bytes)).flatten().next()
        };
        assert_eq!([limit(0), limit(31 << 10)], [Some(1 << 20), Some(1 << 15)]);
    }
}
