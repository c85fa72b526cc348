//! Sibling processes share one whole image, their *reference*, and store only what differs from that.
//!
//! It is the base of whichever was first, and an ordinary object, which the others' checkpoints hold. So this is only a
//! directory: what it forgets costs one more whole image.

use upwell_protocol::{Digest, Duration, Map, SessionId, TaskId, Time};
use upwell_store::tables::Tables;

use super::PendingCheckpoints;

/// Others wait this long for a reference that is no checkpoint's base, and so has no pending checkpoint.
const MAKING_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct References {
    by_kind: Map<Digest, Entry>,
    /// Entries whose objects have gone are dropped once there are this many.
    sweep_at: usize,
}

#[derive(Clone, Copy)]
struct Entry {
    id: TaskId,
    maker: SessionId,
    /// Unless it had been made by then.
    proposed_at: Option<Time>,
}

impl References {
    /// The reference for this kind. If there is none it is the one that is proposed. `None` while it is being made.
    pub fn find(
        &mut self,
        now: Time,
        (tables, pending_checkpoints): (&Tables, &PendingCheckpoints),
        kind: Digest,
        (id, maker): (TaskId, SessionId),
    ) -> Option<TaskId> {
        let exists = |id: TaskId| tables.objects().contains(id.result(0));
        let is_being_made = |entry: &Entry| {
            entry
                .proposed_at
                .is_some_and(|at| now < at + MAKING_TIMEOUT || pending_checkpoints.is_under_way(entry.maker))
        };
        match self.by_kind.get_mut(&kind) {
            Some(entry) if exists(entry.id) => {
                entry.proposed_at = None;
                return Some(entry.id);
            }
            Some(entry) if entry.maker != maker && is_being_made(entry) && !exists(id) => return None,
            _ => {}
        }
        if self.by_kind.len() >= self.sweep_at {
            self.by_kind.retain(|_, entry| exists(entry.id) || is_being_made(entry));
            self.sweep_at = 2 * self.by_kind.len() + 1;
        }
        self.by_kind.insert(kind, Entry { id, maker, proposed_at: (!exists(id)).then_some(now) });
        Some(id)
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{CallerId, Epoch, ShardId};

    use super::*;

    #[test]
    fn siblings_wait_for_the_first_and_one_takes_its_place_if_it_makes_nothing() {
        let (mut references, tables) = (References::default(), Tables::new(ShardId(1), ShardId(1)));
        let own = |position| TaskId { caller: CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 }, position };
        let mut find = |now: Time, kind: u8, worker: u64| {
            references.find(
                now,
                (&tables, &PendingCheckpoints::default()),
                Digest([kind; 16]),
                (own(worker), SessionId(worker)),
            )
        };
        assert_eq!([find(Time(0), 1, 1), find(Time(0), 1, 2), find(Time(0), 2, 3)], [Some(own(1)), None, Some(own(3))]);
        let later = Time(0) + MAKING_TIMEOUT;
        assert_eq!([find(later, 1, 2), find(later, 1, 4)], [Some(own(2)), None]);
    }
}
