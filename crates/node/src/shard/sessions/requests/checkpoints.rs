//! Checkpoints, as they are taken and restored.

use upwell_protocol::session::{Capture, Reply};
use upwell_protocol::{Digest, Duration, TaskId, Value};
use upwell_store::tables::By;

use super::{Asker, RequestHandler};
use crate::context::Context;
use crate::shard::execution::{captures, lead};
use crate::shard::sessions::background;
use crate::{Favour, Output};

impl RequestHandler<'_> {
    pub(super) fn fail_obstructed(&mut self, cx: &mut Context, asker: Asker, reason: String) {
        let Asker { id, .. } = asker;
        if self.executor.fail_obstructed(cx, self.shard_log, id.session, &reason) {
            self.end_process(asker);
        }
    }

    pub(super) fn keep_checkpoint(
        &mut self,
        cx: &mut Context,
        Asker { id, .. }: Asker,
        state: Option<Value>,
        took_us: u32,
    ) {
        let instance = self.executor.host_on(id.session).filter(|_| state.is_some());
        if instance.is_some_and(|instance| !background::handle_checkpoint(cx, self.shard_log, instance)) {
            return;
        }
        let took = Duration::from_micros(took_us.into());
        self.executor.handle_checkpoint(cx, self.shard_log, self.blob_replicator, id.session, state, took)
    }

    pub(super) fn disown(&mut self, cx: &mut Context, Asker { id, .. }: Asker) {
        if let Some(instance) = self.executor.host_on(id.session) {
            instance.disown(cx, self.shard_log)
        }
    }

    pub(super) fn begin_checkpoint(&mut self, cx: &mut Context, Asker { id, reader, .. }: Asker) {
        let instance = self.executor.host_on(id.session).filter(|_| reader.task.is_none());
        if instance.is_none_or(|instance| background::handle_checkpoint(cx, self.shard_log, instance)) {
            captures::begin(cx, self.shard_log, self.executor, id.session, reader.task)
        }
    }

    pub(super) fn end_checkpoint(
        &mut self,
        cx: &mut Context,
        Asker { id, .. }: Asker,
        lease: By,
        capture: Option<Box<Capture>>,
    ) {
        self.executor.handle_image_written(cx.now, id.session);
        self.executor.pending_checkpoints.end(
            cx,
            self.shard_log,
            self.blob_replicator,
            (id.session, lease),
            capture.map(|it| *it),
        );
        captures::advance(cx, self.shard_log, self.blob_replicator, self.executor, id.session)
    }

    pub(super) fn find_reference(&mut self, cx: &mut Context, Asker { id, .. }: Asker, kind: Digest, proposed: TaskId) {
        let (executor, number) = (&mut *self.executor, id.number);
        let found = executor.references.find(
            cx.now,
            (self.shard_log.tables(), &executor.pending_checkpoints),
            kind,
            (proposed, id.session),
        );
        if found == Some(proposed) {
            // Its siblings will wait for its writer, which inherits this.
            cx.outbox.push(Output::Favour(id.session, Favour::Reference));
        }
        let identity = found.map(|id| Reply::Identity { number, id, replaying: false });
        cx.reply(id.session, identity.unwrap_or(Reply::Ready { number, indices: Vec::new() }));
    }

    pub(super) fn handle_restored(&mut self, cx: &mut Context, Asker { id, .. }: Asker) {
        self.executor.workers.set_older_engine(id.session, true);
        let Self { shard_log, blob_replicator, executor, interruptions, .. } = self;
        captures::handle_restored(cx, shard_log, blob_replicator, executor, interruptions, id.session)
    }

    pub(super) fn note_new_engine(&mut self, cx: &mut Context, Asker { id, .. }: Asker) {
        self.executor.workers.set_older_engine(id.session, false);
        lead::allow(cx, id.session);
    }
}
