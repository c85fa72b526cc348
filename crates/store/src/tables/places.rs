//! Finds a call in a long queue, so that to cancel all of one takes no more than its length.

use std::ops::Range;

use upwell_protocol::{Map, TaskId};

/// So many are simply looked through.
const SHORT_QUEUE: u64 = 64;

/// It is filled only when it is asked, and is never stored. Whoever renumbers the queue must begin another.
#[derive(Clone, Debug, Default)]
pub(super) struct Places {
    known: Map<TaskId, u64>,
    covered: Range<u64>,
}

impl Places {
    /// Among a queue's `places`, which rise as it is added to and taken from.
    pub fn find(&mut self, call: TaskId, places: Range<u64>, call_at: impl Fn(u64) -> TaskId) -> Option<u64> {
        let length = places.end - places.start;
        let is_outdated = places.start < self.covered.start || self.known.len() as u64 > 2 * length;
        if is_outdated || length <= SHORT_QUEUE {
            *self = Places { known: Map::default(), covered: places.start..places.start };
        }
        if length <= SHORT_QUEUE {
            return places.rev().find(|place| call_at(*place) == call);
        }
        self.known.extend((self.covered.end.max(places.start)..places.end).map(|place| (call_at(place), place)));
        self.covered = places.clone();
        self.known.get(&call).copied().filter(|place| places.contains(place))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use upwell_protocol::ObjectId;

    use super::*;

    #[test]
    fn each_call_of_a_moving_queue_is_looked_at_a_few_times() {
        let id = |position| TaskId { position, ..ObjectId::from_bytes([0; ObjectId::BYTES]).task };
        let (mut places, looks) = (Places::default(), Cell::new(0));
        let call_at = |place| (looks.set(looks.get() + 1), id(place)).1;
        for first in 1..10_000 {
            let queue = first..first + 1_000;
            assert_eq!(places.find(id(first + 500), queue.clone(), call_at), Some(first + 500));
            assert_eq!(places.find(id(first - 1), queue, call_at), None);
        }
        assert!(looks.get() < 30_000 && places.known.len() <= 2_001, "{looks:?}");
        assert_eq!(places.find(id(0), 0..11_000, call_at), Some(0));
    }
}
