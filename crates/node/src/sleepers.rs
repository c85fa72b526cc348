//! Which of a node's shards are polled. Each machine that has left the cluster has left a shard, which seldom has
//! anything to do.

use std::collections::BTreeSet;

use upwell_protocol::{Duration, Map, ShardId, Time};

/// They all wake this often, since room on a disk comes with no word to them.
const LONGEST_SLEEP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Sleepers {
    pub awake: BTreeSet<ShardId>,
    until: Map<ShardId, Time>,
    alarms: BTreeSet<(Time, ShardId)>,
}

impl Sleepers {
    /// It may be a new one.
    pub fn wake(&mut self, shard: ShardId) {
        if self.awake.insert(shard) {
            self.until.remove(&shard).inspect(|at| _ = self.alarms.remove(&(*at, shard)));
        }
    }

    pub fn wake_due(&mut self, now: Time) {
        while let Some(&(_, shard)) = self.alarms.first().filter(|(at, _)| *at <= now) {
            self.wake(shard);
        }
    }

    /// `rest_of` gives the deadline of a shard that has nothing to do before it.
    pub fn let_sleep(&mut self, now: Time, rest_of: impl Fn(ShardId) -> Option<Option<Time>>) {
        let latest = Time((now.0 + 1).next_multiple_of(LONGEST_SLEEP.as_micros() as u64));
        self.awake.retain(|shard| {
            let Some(until) = rest_of(*shard).map(|at| at.map_or(latest, |at| at.min(latest))) else { return true };
            self.until.insert(*shard, until);
            !self.alarms.insert((until, *shard))
        });
    }

    pub fn forget(&mut self, shard: ShardId) {
        self.wake(shard);
        self.awake.remove(&shard);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.alarms.first().map(|(at, _)| *at)
    }
}
