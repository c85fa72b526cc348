//! Fetches the large arguments of an actor's queued calls before their turn.
//!
//! Calls run in order. Fetched one by one, each would cost a round trip, and a replay or a backlog would never catch
//! up.

use std::collections::VecDeque;

use upwell_protocol::{TaskId, Value};

use crate::context::Context;
use crate::shard::log::ShardLog;

const MAX_STEPS: u64 = 256;
/// No step is begun beyond this, so that a long queue does not fill the store.
const MAX_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub(super) struct ReadAhead {
    /// The steps before this have been looked at.
    end: u64,
    /// The index and the bytes of each waiting step that has large arguments.
    steps: VecDeque<(u64, u64)>,
    bytes: u64,
}

impl ReadAhead {
    /// Call when the actor's step `next` has to wait.
    pub fn advance(&mut self, cx: &mut Context, shard_log: &ShardLog, actor: TaskId, next: u64) {
        while let Some((_, bytes)) = self.steps.pop_front_if(|(index, _)| *index < next) {
            self.bytes -= bytes;
        }
        let Some(work_item) = shard_log.tables().work_item(actor) else { return };
        self.end = self.end.max(next);
        while self.end < next + MAX_STEPS
            && self.bytes < MAX_BYTES
            && let Some(step) = work_item.step(self.end)
        {
            let values = step.spec.needs.iter().filter_map(|id| Some(shard_log.tables().objects().value(*id)?.0));
            let blobs = values.filter_map(Value::blob).inspect(|blob| _ = shard_log.obtain(cx, blob.id));
            let bytes = blobs.map(|blob| blob.size_bytes).sum();
            self.steps.extend((bytes > 0).then_some((self.end, bytes)));
            (self.end, self.bytes) = (self.end + 1, self.bytes + bytes);
        }
    }
}
