//! A caller that gets its results one by one, in the order of their submission, is sent those that follow with each.
//!
//! Otherwise every get takes a round trip to the node. On a full machine that can be longer than the gap between
//! submissions, and then the reader falls ever further behind results that have long been there.

use upwell_protocol::{CallerId, Map, ObjectId, TaskId};

use crate::shard::log::{ShardLog, Visibility};

const MAX_AHEAD: u64 = 64;
/// A caller may put a few things, or keep a few children, between the submissions that it reads.
const MAX_GAP: u64 = 4;
const MAX_CALLERS: usize = 1024;

#[derive(Default)]
pub(super) struct ReadAhead {
    /// Of each caller's submissions, the first and the last that the latest such get covered.
    covered: Map<CallerId, (u64, u64)>,
}

impl ReadAhead {
    /// The results after `read` that any thread of the reader's process may be shown, if reads have been going that
    /// way.
    pub fn after(&mut self, shard_log: &ShardLog, read: ObjectId, visibility: Visibility) -> Vec<ObjectId> {
        let is_early = visibility.is_ahead() || visibility == Visibility::BehindGate;
        let visibility = if is_early { visibility } else { Visibility::Nondeterministic };
        let TaskId { caller, position } = read.task;
        let is_in_order = |(first, last): &(u64, u64)| *first < position && position <= last.saturating_add(MAX_GAP);
        let ahead = if self.covered.get(&caller).is_some_and(is_in_order) { MAX_AHEAD } else { 0 };
        let objects = shard_log.tables().objects();
        let later = (1..=ahead).map(|nth| TaskId { caller, position: position.saturating_add(nth) }.result(0));
        let is_safe = |id: &ObjectId| {
            !objects.is_error(*id) && shard_log.is_saved(shard_log.showable_at([*id].into_iter(), visibility))
        };
        let ready: Vec<_> = later.take_while(|id| objects.value(*id).is_some()).filter(is_safe).collect();
        if self.covered.len() >= MAX_CALLERS {
            self.covered.clear();
        }
        self.covered.insert(caller, (position, ready.last().map_or(position, |id| id.task.position)));
        ready
    }
}
