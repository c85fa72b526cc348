//! A node's dealings with the pool of global schedulers.

use upwell_protocol::{Duration, Load, NodeId, Time};

/// A changing load is reported at most this often.
const REPORT_GAP: Duration = Duration::from_millis(10);
/// Cores fall free and are taken all the time, and without a queue here that is less pressing news.
const CALM_REPORT_GAP: Duration = Duration::from_millis(40);
/// An unchanged one is repeated this often, for schedulers that are new or missed it.
const REPORT_REFRESH: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
const MIN_PAUSE: Duration = Duration::from_millis(1);
const MAX_PAUSE: Duration = Duration::from_millis(16);

/// The `nth` global scheduler in a node's own order. It reports to the first two.
fn scheduler(pool: &[NodeId], node: NodeId, nth: usize) -> Option<NodeId> {
    Some(pool[(node.0 as usize + nth).checked_rem(pool.len())?])
}

pub fn own_scheduler(pool: &[NodeId], node: NodeId) -> Option<NodeId> {
    scheduler(pool, node, 0)
}

#[derive(Default)]
pub struct Reporter {
    last: Option<(Load, Time)>,
}

impl Reporter {
    /// The pool or the membership changed, so the last report may have been dropped.
    pub fn reset(&mut self) {
        self.last = None;
    }

    pub fn deadline(&self, load: &Load) -> Time {
        let Some((last, at)) = &self.last else { return Time(0) };
        let is_calm = last.queued + load.queued == 0 && last.capacity == load.capacity;
        *at + match is_calm {
            _ if last == load => REPORT_REFRESH,
            true => CALM_REPORT_GAP,
            false => REPORT_GAP,
        }
    }

    /// The schedulers to send `load` to now.
    pub fn poll(&mut self, now: Time, load: &Load, pool: &[NodeId], me: NodeId) -> Vec<NodeId> {
        if now < self.deadline(load) {
            return Vec::new();
        }
        self.last = Some((load.clone(), now));
        (0..pool.len().min(2)).filter_map(|nth| scheduler(pool, me, nth)).collect()
    }
}

/// Paces requests for credit: one at a time, more slowly while the answer is no, and to another scheduler each time.
#[derive(Default)]
pub struct Asker {
    asked: u32,
    refusals: u32,
    next_at: Time,
}

impl Asker {
    pub fn next_at(&self) -> Time {
        self.next_at
    }

    /// Whom to ask, and the number by which to know the answer.
    pub fn ask(&mut self, now: Time, pool: &[NodeId], me: NodeId) -> Option<(NodeId, u32)> {
        self.asked = self.asked.wrapping_add(1);
        self.next_at = now + ANSWER_TIMEOUT;
        Some((scheduler(pool, me, self.asked as usize)?, self.asked))
    }

    pub fn is_current(&self, number: u32) -> bool {
        number == self.asked
    }

    /// Credit that `was_spare`, because its job had started meanwhile, is no sign that the cluster is full.
    pub fn handle_answer(&mut self, now: Time, was_used: bool, was_spare: bool) {
        self.refusals = match (was_used, was_spare) {
            (true, _) => 0,
            (false, true) => 1,
            (false, false) => self.refusals.saturating_add(1),
        };
        let pause = MIN_PAUSE.saturating_mul((1 << self.refusals.min(16)) / 2);
        self.next_at = now + pause.min(MAX_PAUSE);
    }

    /// Something that may change the answer has happened.
    pub fn hurry(&mut self) {
        if self.refusals > 0 {
            (self.refusals, self.next_at) = (0, Time(0));
        }
    }
}
