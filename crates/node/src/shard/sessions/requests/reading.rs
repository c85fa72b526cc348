//! The requests that have an answer.

use upwell_protocol::session::Reply;
use upwell_protocol::{ObjectId, TaskId};
use upwell_store::tables::By;

use super::{Asker, RequestHandler};
use crate::context::Context;
use crate::shard::execution::lead;
use crate::shard::log::{Deferred, Mark, Visibility, borrow_route};
use crate::shard::sessions::reads::{Reader, Wait};

/// A backlog is long from this small a part of what slows its caller, since a log holds it some three times over.
const CROWDED_RATIO: u64 = 4;

impl RequestHandler<'_> {
    pub(super) fn get(&mut self, cx: &mut Context, Asker { id, reader, by }: Asker, objects: Vec<ObjectId>) {
        self.flush_predictor.handle_get(cx.now, id.session, &objects);
        self.hold_strays(cx, by, &objects);
        let is_thread = reader.task.is_none() && reader.visibility != Visibility::Driver;
        let visibility =
            if is_thread { self.executor.visibility_of(self.shard_log, id.session) } else { reader.visibility };
        let visibility = visibility.behind_gate(lead::may_run_ahead(cx, self.shard_log, self.executor, id.session));
        self.reads.get(cx, self.shard_log, self.executor, id, Reader { visibility, ..reader }, objects);
    }

    pub(super) fn wait(&mut self, cx: &mut Context, asker: Asker, wait: Wait) {
        let Asker { id, reader, by } = asker;
        self.hold_strays(cx, by, &wait.objects);
        let visibility = self.visibility_ahead(asker).unwrap_or(reader.visibility);
        let visibility = visibility.behind_gate(lead::may_run_ahead(cx, self.shard_log, self.executor, id.session));
        self.reads.wait(cx, self.shard_log, self.executor, id, Reader { visibility, ..reader }, wait);
    }

    pub(super) fn await_room(&mut self, cx: &mut Context, asker: Asker, below: u64) {
        let Asker { id, reader, .. } = asker;
        if self.is_replaying(asker) {
            self.throttle.release(id.session);
        }
        let held = self.throttle.handle_request_for_room(id.session);
        if let Some((_, after)) = held {
            cx.event_buffer.totals.held_back += 1;
            cx.reply(id.session, Reply::SlowDown { after });
        }
        if self.shard_log.tables().unfinished() >= below / CROWDED_RATIO {
            cx.reply(id.session, Reply::Crowded);
        }
        let below = held.map_or(below, |(cap, _)| cap.min(below));
        self.reads.await_room(cx, self.shard_log, self.executor, id, reader, below)
    }

    pub(super) fn await_save(&mut self, Asker { id, .. }: Asker) {
        let reply = Deferred::SavedAsOf(id.session, id.number);
        self.shard_log.wait_for(Mark::Replicated, self.shard_log.known_to(id.session), reply)
    }

    pub(super) fn keep_gpus(&mut self, cx: &mut Context, Asker { id, .. }: Asker, former: Vec<u32>) {
        let indices = self.executor.keep_gpus(id.session, &former);
        cx.reply(id.session, Reply::Ready { number: id.number, indices });
    }

    pub(super) fn tell_if_call(&mut self, cx: &mut Context, Asker { id, .. }: Asker, task: TaskId) {
        let indices = Vec::from_iter(self.shard_log.tables().is_call(task).then_some(0));
        cx.reply(id.session, Reply::Ready { number: id.number, indices });
    }

    /// A step may read a ref that an earlier one left in a global variable, and that nothing here holds any more.
    fn hold_strays(&mut self, cx: &mut Context, by: By, objects: &[ObjectId]) {
        if !matches!(by, By::Step { .. }) {
            return;
        }
        let strays: Vec<_> =
            objects.iter().copied().filter(|id| !self.shard_log.tables().objects().contains(*id)).collect();
        if !strays.is_empty() {
            self.shard_log.commit(cx, borrow_route::hold(cx, self.shard_log, by, strays));
        }
    }
}
