//! What a worker says of its steps as they run and end.

use bytes::Bytes;
use upwell_protocol::session::{Finish, InputStream};
use upwell_protocol::{Failure, Yield};
use upwell_store::tables::{By, Record, StepId, WorkItem, is_news};

use super::{Asker, RequestHandler};
use crate::context::Context;
use crate::shard::execution::output_snapshots;

impl RequestHandler<'_> {
    pub(super) fn set_input_stream(&mut self, Asker { id, reader, .. }: Asker, input_stream: InputStream) {
        if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
            attempt.set_input_stream(input_stream);
        }
    }

    pub(super) fn add_inputs(
        &mut self,
        cx: &mut Context,
        Asker { by, .. }: Asker,
        piece: Bytes,
        is_provisional: bool,
        has_marker: bool,
    ) {
        if let By::Step { step, .. } = by
            && self.is_open(step)
        {
            self.shard_log.commit(cx, Record::Inputs { step, piece, is_provisional, has_marker });
        }
    }

    pub(super) fn finish(&mut self, cx: &mut Context, asker: Asker, finish: Finish) {
        let Asker { id, reader, by } = asker;
        let replay = self.executor.replay(id.session, reader.task);
        let must_end = replay.is_some_and(|mut replay| !replay.may_finish(cx, self.shard_log, &finish));
        let is_open =
            |step: &StepId| self.shard_log.tables().work_item(step.work_item).is_some_and(|it| it.is_open(step.index));
        let call = if let By::Step { step, .. } = by { Some(step).filter(|it| it.index > 0) } else { None };
        if must_end
            || call
                .filter(is_open)
                .is_some_and(|call| output_snapshots::outruns_replay(cx, self.shard_log, self.executor, call))
        {
            self.end_process(asker);
        } else if let Some(task) = reader.task {
            self.executor.finish(cx, self.shard_log, self.blob_replicator, task, finish);
        }
    }

    pub(super) fn add_item(&mut self, cx: &mut Context, asker: Asker, yielded: Yield) {
        let Asker { id, reader, by } = asker;
        let attempt = reader.task.and_then(|task| self.executor.attempts.get_mut(&task));
        let is_retry = attempt.is_some_and(|attempt| attempt.note_item(yielded.index));
        if let (By::Step { step, .. }, Some(_)) = (by, reader.task)
            && let Some(work_item) = self
                .shard_log
                .tables()
                .work_item(step.work_item)
                .filter(|work_item| is_news(work_item, step.index, &yielded))
        {
            let differs = yielded.index < work_item.yielded(step.index);
            let replay = self.executor.replay(id.session, reader.task).filter(|_| differs && !is_retry);
            if replay.is_some_and(|mut it| it.turns_to_reserve(cx, self.shard_log) || it.tries_cold_worker())
                || output_snapshots::outruns_replay(cx, self.shard_log, self.executor, step)
            {
                return self.end_process(asker);
            }
            let replay = self.executor.replay(id.session, reader.task).filter(|_| differs);
            if !replay.is_some_and(|mut replay| replay.pass_over_items(cx, self.shard_log, is_retry)) {
                self.shard_log.commit(cx, Record::Yield { step, yielded });
            }
        }
    }

    pub(super) fn withdraw(&mut self, cx: &mut Context, Asker { reader, .. }: Asker) {
        if let Some(task) = reader.task {
            self.executor.withdraw(cx, self.shard_log, self.blob_replicator, task, None);
        }
    }

    pub(super) fn decline(&mut self, cx: &mut Context, Asker { reader, .. }: Asker) {
        if let Some(task) = reader.task {
            self.executor.take_back(cx.now, self.shard_log, task);
        }
    }

    pub(super) fn add_turns(&mut self, cx: &mut Context, Asker { id, .. }: Asker, piece: Bytes) {
        let Some(instance) = self.executor.host_on(id.session).filter(|instance| !instance.keeps_no_history()) else {
            return;
        };
        let (work_item, had_new_turns) = (instance.work_item, instance.note_turns());
        if !had_new_turns {
            self.executor.alarms.insert((cx.now, work_item));
        }
        if self.shard_log.tables().work_item(work_item).is_some() {
            self.shard_log.commit(cx, Record::Turns { work_item, piece });
        }
    }

    pub(super) fn note_cancellation_read(&mut self, cx: &mut Context, Asker { id, reader, .. }: Asker) {
        if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
            self.interruptions.handle_return(cx, self.shard_log, attempt);
        }
    }

    /// A replay that is behind its history has been here before, and the rest of that is its cleaning up.
    pub(super) fn note_interruption(&mut self, cx: &mut Context, Asker { id, reader, .. }: Asker) {
        let Some(attempt) = self.executor.attempt(id.session, reader.task) else { return };
        let (step, tables) = (attempt.step, self.shard_log.tables());
        let is_new = tables.work_item(step.work_item).is_some_and(|it| !attempt.is_behind_history(it));
        if is_new && tables.cancellation(step).is_some_and(|cancel| cancel.recursive) {
            self.shard_log.commit(cx, Record::Interrupted(step));
        }
    }

    pub(super) fn expect_actors_shutdown_hook(&mut self, cx: &mut Context, Asker { id, .. }: Asker) {
        let actor = self.executor.actor_on(id.session);
        let state = actor.and_then(|actor| self.shard_log.tables().work_item(actor)?.actor.as_ref());
        if let Some(state) = state.filter(|state| !state.has_shutdown_hook()) {
            self.shard_log.commit(cx, Record::ExpectShutdownHook(state.spec.id));
        }
    }

    pub(super) fn exit(&mut self, cx: &mut Context, Asker { id, .. }: Asker, reason: String) {
        let task = self
            .executor
            .workers
            .assignment(id.session)
            .restoring_task()
            .and_then(|task| self.shard_log.tables().work_item(task));
        if let Some(spec) = task.map(WorkItem::spec) {
            let failure = Failure::ReplayDiffered { function: spec.label.clone(), difference: reason };
            return self.shard_log.commit(cx, Record::Fail { work_item: spec.id, failure });
        }
        let work_item = self.executor.actor_on(id.session).and_then(|actor| self.shard_log.tables().work_item(actor));
        if let Some(actor) = work_item.and_then(|work_item| work_item.actor.as_ref()) {
            self.shard_log.commit(cx, Record::Fail { work_item: actor.spec.id, failure: actor.died(reason) });
        }
    }
}
