//! Asks for the values of refs that arrive inside results, while readers are in the habit of getting such refs.
//!
//! A small value that is finished travels with its ref. One that is still to come would be asked for only when it is
//! read, and a caller that reads such refs one by one would wait two shard messages for each.

use upwell_protocol::ObjectId;

use crate::context::Context;
use crate::shard::log::ShardLog;

/// Each read of another shard's value pays for so many prefetches, which bounds those that are made in vain.
const PREFETCHES_PER_READ: usize = 4;
const MAX_CREDIT: usize = 4096;

#[derive(Default)]
pub(super) struct Prefetch {
    credit: usize,
}

impl Prefetch {
    pub fn handle_get(&mut self, shard_log: &ShardLog, objects: &[ObjectId]) {
        // A list is asked for all at once anyway.
        if matches!(objects, [object] if object.owner() != shard_log.shard) {
            self.credit = MAX_CREDIT.min(self.credit + PREFETCHES_PER_READ);
        }
    }

    pub fn handle_sealed(&mut self, cx: &mut Context, shard_log: &mut ShardLog, object: ObjectId) {
        if self.credit == 0 || object.owner() != shard_log.shard {
            return;
        }
        let objects = shard_log.tables().objects();
        let refs = objects.value(object).into_iter().flat_map(|(value, _)| &value.refs);
        let wanted: Vec<_> = refs.copied().filter(|id| objects.is_unasked(*id)).take(self.credit).collect();
        self.credit -= wanted.len();
        shard_log.ask_for(cx, wanted);
    }
}
