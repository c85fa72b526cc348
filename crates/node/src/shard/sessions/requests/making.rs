//! Submissions and puts, which a replay must be given again as they were.

use std::sync::Arc;

use upwell_protocol::session::{CallSite, PutKind, Reply};
use upwell_protocol::watch::{Subject, What};
use upwell_protocol::{Body, Demand, Digest, Duration, Failure, Kind, Lsn, Placement, Spec, TaskId, Value};
use upwell_store::tables::{Answer, By, Record};

use super::{Asker, RequestHandler};
use crate::context::Context;
use crate::shard::execution::{Asks, Question, Verdict, output_snapshots, unwinding};
use crate::shard::log::{Deferred, Mark, Visibility, name_route};
use crate::shard::sessions::background;
use crate::shard::sessions::long_history::warn_if_long;
use crate::shard::sessions::reads::ReadId;

/// A younger task is never held back. It is probably a branch of a recursion, and its core would only go to another.
const YOUNG_TASK: Duration = Duration::from_millis(250);

impl RequestHandler<'_> {
    pub(super) fn keep_input(&mut self, cx: &mut Context, Asker { by, .. }: Asker, id: TaskId, value: Value) {
        if matches!(by, By::Step { .. }) {
            self.shard_log.commit(cx, Record::Put { by, id, value, program: None, is_arguments: false });
        }
    }

    pub(super) fn put(
        &mut self,
        cx: &mut Context,
        asker: Asker,
        id: TaskId,
        value: Value,
        digest: Digest,
        kind: PutKind,
    ) {
        let Asker { reader, .. } = asker;
        let refusal = if let Body::Failure(failure) = &value.body { Some(failure.clone()) } else { None };
        let program = match self.visibility_ahead(asker).unwrap_or(reader.visibility) {
            Visibility::Ahead(program) => Some(program),
            Visibility::Driver => Some(id.caller),
            _ => None,
        };
        let is_arguments = kind == PutKind::Arguments && reader.visibility == Visibility::Driver && refusal.is_none();
        let put = |by, _| Record::Put { by, id, value, program, is_arguments };
        self.make(cx, asker, id, (digest, None, Asks::Put), put);
        refusal.into_iter().for_each(|failure| self.tell_of_refusal(asker, id, failure));
    }

    pub(super) fn submit(
        &mut self,
        cx: &mut Context,
        asker: Asker,
        spec: Arc<Spec>,
        (digest, site): (Digest, Option<CallSite>),
    ) {
        let (proposed, callee) = (spec.id, spec.callee());
        // A group may be removed by others, and a node may not come back.
        let can_always_run = spec.group().is_none()
            && !matches!(spec.demand(), Some(Demand { placement: Placement::Node { soft: false, .. }, .. }));
        self.push_back_if_overloaded(cx, asker, &spec);
        self.reads.handle_submission(cx, self.shard_log, asker.id.session, &spec);
        if callee.is_none() && self.is_replaying(asker) {
            self.executor.workers.note_redone(asker.id.session, proposed);
        }
        if matches!(spec.kind, Kind::Lookup(_)) {
            name_route::review(cx, self.shard_log);
        }
        let asked = spec.clone();
        let question = (digest, site, Asks::Submission(&asked));
        let id = self.make(cx, asker, proposed, question, |by, divergence| match divergence {
            Some(failure) => Record::Refuse { by, spec, failure },
            None => Record::Submit { by, spec },
        });
        if asked.is_deterministic_task()
            && can_always_run
            && id == proposed
            && let Some(parent) = self.executor.attempt(asker.id.session, asker.reader.task)
            && self.shard_log.tables().step(parent.step).is_some_and(|step| step.spec.is_deterministic_task())
        {
            parent.add_private_child(id);
            self.shard_log.private.add(id);
        }
    }

    /// A replay adds no work.
    fn push_back_if_overloaded(&mut self, cx: &mut Context, asker: Asker, spec: &Spec) {
        let session = asker.id.session;
        if self.is_replaying(asker)
            || !self.throttle.handle_submission(cx.now, self.shard_log.tables().unfinished(), session, spec)
        {
            return;
        }
        let is_actor = self.executor.actor_on(session).is_some();
        let attempt = self.executor.attempt(session, asker.reader.task);
        let is_exempt = attempt.is_some_and(|it| !is_actor && cx.now - it.started_at() < YOUNG_TASK);
        if is_exempt {
            return;
        }
        if !self.throttle.has_held_anyone() {
            cx.event_buffer.note(cx.now, Subject::WorkItem(spec.id, spec.label.clone()), What::HeldBack);
        }
        if self.throttle.hold(cx.now, session) {
            cx.reply(session, Reply::SlowDown { after: 1 });
        }
    }

    /// Records a submission or a put, unless an earlier attempt already did. Returns its true ID.
    pub(super) fn make(
        &mut self,
        cx: &mut Context,
        asker: Asker,
        proposed: TaskId,
        (digest, site, asks): (Digest, Option<CallSite>, Asks),
        record: impl FnOnce(By, Option<Failure>) -> Record,
    ) -> TaskId {
        let ReadId { session, number } = asker.id;
        let Some(mut replay) = self.executor.replay(session, asker.reader.task) else {
            let instance = self.executor.host_on(session).filter(|instance| instance.is_on_trial());
            let past = instance.filter(|instance| instance.has_background_caught_up());
            if let (Some(actor), Asks::Submission(_)) = (past.map(|instance| instance.work_item), asks)
                && unwinding::fails_trial(cx, self.shard_log, self.executor, actor)
            {
                self.end_process(asker);
                return proposed;
            }
            let is_new = self.executor.host_on(session).is_some_and(|instance| instance.has_background_caught_up());
            if let (true, By::Step { step, .. }, Asks::Submission(_)) = (is_new, asker.by, asks)
                && output_snapshots::outruns_replay(cx, self.shard_log, self.executor, step)
            {
                self.end_process(asker);
                return proposed;
            }
            if let Some(instance) = self.executor.host_on(session).filter(|_| matches!(asker.by, By::Step { .. })) {
                return background::make(cx, self.shard_log, instance, asker.id, (proposed, digest, site), |by| {
                    record(by, None)
                });
            }
            self.shard_log.commit(cx, record(asker.by, None));
            return proposed;
        };
        let step = replay.attempt.step;
        let verdict = replay.consult(
            cx,
            self.shard_log,
            Question { input_stream: replay.attempt.input_stream(), digest, site, asks },
        );
        let Some(verdict) = verdict else {
            if replay.must_end() {
                self.end_process(asker);
            }
            return proposed;
        };
        if matches!((&verdict, asks), (Verdict::New(_), Asks::Submission(_)))
            && (unwinding::fails_trial(cx, self.shard_log, self.executor, step.work_item)
                || output_snapshots::outruns_replay(cx, self.shard_log, self.executor, step)
                || (asks.is_call() && unwinding::ends_stray_task(cx, self.shard_log, self.executor, step)))
        {
            self.end_process(asker);
            return proposed;
        }
        let attempt = self.executor.attempt(session, asker.reader.task).expect("it gave the verdict");
        if let Verdict::New(by) = verdict {
            warn_if_long(cx, self.shard_log, by);
        }
        let (id, record) = match verdict {
            Verdict::Known(Answer::Made(id)) => (id, None),
            Verdict::New(by) => (proposed, Some(record(by, None))),
            Verdict::Known(Answer::Ready(_)) | Verdict::Diverged => {
                let function = self.shard_log.tables().step(step).expect("it gave the verdict").spec.label.clone();
                (proposed, Some(record(asker.by, Some(Failure::Diverged { function }))))
            }
        };
        let is_derivable = record.is_none();
        if let Some(record) = record {
            self.shard_log.commit(cx, record);
        }
        let saved_at = match asker.reader.visibility {
            Visibility::Ahead(_) => Lsn(0),
            _ if is_derivable => attempt.began(),
            _ => self.shard_log.appended(),
        };
        if attempt.is_replaying() {
            if let Some(news) =
                self.shard_log.tables().step(attempt.step).and_then(|it| attempt.news_of_catching_up(it))
            {
                cx.reply(session, news);
            }
            let replaying = attempt.goes_on_replaying(self.shard_log.tables().step(attempt.step));
            let identity = Reply::Identity { number, id, replaying };
            self.shard_log.wait_for(Mark::Replicated, saved_at, Deferred::Reply(session, identity.into()));
        }
        id
    }

    /// A step is not told, since its replay would not be.
    pub(super) fn tell_of_refusal(&mut self, asker: Asker, id: TaskId, failure: Failure) {
        if matches!(asker.by, By::Lease { .. }) {
            let reply = Reply::Refused { id, failure };
            self.shard_log.last_refusal = self.shard_log.appended();
            self.shard_log.wait_for(
                Mark::Saved,
                self.shard_log.appended(),
                Deferred::Reply(asker.id.session, reply.into()),
            );
        }
    }
}
