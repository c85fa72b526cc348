//! While brief tasks are queued here, their results for another shard share one save.

use std::collections::BTreeSet;

use upwell_protocol::{Lsn, ShardId, Time};

use crate::shard::log::{AT_ONCE, LAZY_FLUSH, Mark, ShardLog};

#[derive(Default)]
pub(crate) struct Pooling {
    /// The shards for which more results are about to follow.
    shards: BTreeSet<ShardId>,
    /// Where the last shard message to any of them ends.
    through: Option<Lsn>,
}

impl Pooling {
    pub fn start(&mut self, shard: ShardId) {
        self.shards.insert(shard);
    }

    pub fn is_on(&self) -> bool {
        !self.shards.is_empty()
    }

    /// Returns by when the shard message that ends at `lsn` must be flushed.
    pub fn handle_posted(&mut self, now: Time, to: ShardId, lsn: Lsn) -> Time {
        if !self.shards.contains(&to) {
            return AT_ONCE;
        }
        self.through = Some(lsn);
        now + LAZY_FLUSH
    }

    pub fn stop(&mut self, shard_log: &mut ShardLog) {
        self.shards.clear();
        if let Some(lsn) = self.through.take() {
            shard_log.flush_by(Mark::Saved, lsn, AT_ONCE);
        }
    }
}
