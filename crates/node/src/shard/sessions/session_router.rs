//! Lets drivers and workers in and out, and passes each one's requests to the request handler in order,
//! as they become safe to serve.

use std::collections::{BTreeSet, VecDeque};

use upwell_protocol::session::{Notice, Op, Reply, Request};
use upwell_protocol::{BlobId, CallerId, Durability, Invalid, Purpose, SessionId, Value, Variables};
use upwell_store::tables::{Record, Tables};

use super::admission;
use super::callers::Callers;
use super::hints::{self, Check};
use super::quota::{self, Burst, QuotaTimer, Ruling};
use super::reads::ReadId;
use super::requests::{RequestHandler, is_repeat};
use crate::context::Context;
use crate::shard::execution::{lead, output_snapshots, recording};
use crate::shard::log::{Deferred, Mark, ProvisionalBlobs, Waiter, retention};
use crate::shard::upkeep::price;
use crate::{LastResult, Output};

/// Of one request. To begin copying them takes some tens of microseconds each, all in one turn.
const BLOBS_COPIED_AT_ONCE: usize = 2048;
/// Only the last few of those wake it.
const BLOBS_AWAITED: usize = 8;

pub(crate) struct SessionRouter<'a> {
    pub callers: &'a mut Callers,
    pub quota_timer: &'a mut QuotaTimer,
    pub burst: &'a mut Burst,
    pub handler: RequestHandler<'a>,
}

fn welcome(cx: &Context, caller: CallerId, applied: u64) -> Reply {
    Reply::Welcome {
        caller,
        node: cx.me(),
        applied,
        saves: cx.view.cluster_config.durability != Durability::None,
        boot: cx.view.cluster_config.boot,
    }
}

/// The values that a request wants recorded before anything after it is served.
fn values_of(request: &Request) -> impl Iterator<Item = &Value> {
    let (values, checkpoint) = match &request.op {
        Op::Put { value, .. } => (std::slice::from_ref(value), None),
        Op::Yield(yielded) => (yielded.item.as_slice(), None),
        Op::OutputSnapshot(output_snapshot) => (std::slice::from_ref(&output_snapshot.state), None),
        Op::Finish(finish) => (&finish.results[..], finish.checkpoint.as_ref()),
        _ => (&[][..], None),
    };
    values.iter().chain(checkpoint)
}

fn blobs_of(request: &Request) -> Vec<BlobId> {
    values_of(request).filter_map(Value::blob).map(|blob| blob.id).collect()
}

/// How many requests at the front of a backlog are served together.
fn batch_size(backlog: &VecDeque<Request>) -> usize {
    match backlog.front() {
        Some(Request { op: Op::OutputSnapshot(output_snapshot), .. }) => 1 + output_snapshot.requests as usize,
        _ => 1,
    }
}

fn may_be_provisional(cx: &Context, caller: CallerId, value: &Value) -> bool {
    value.blob().is_some_and(|blob| blob.size_bytes <= ProvisionalBlobs::limit_bytes(cx, caller.shard))
}

/// Whether a driver's request makes something that has been read as expired. Its driver gave up on it, and settled it
/// by its ID while it was still on its way. That answer must stand, so nothing more of that driver's may take effect.
fn is_too_late(tables: &Tables, caller: CallerId, request: &Request) -> bool {
    let exists = match &request.op {
        Op::Submit { spec, .. } => spec.creates().any(|id| tables.objects().contains(id)),
        Op::Put { id, .. } => tables.objects().contains(id.result(0)),
        _ => false,
    };
    exists && tables.leases().get(caller).is_none_or(|lease| request.number > lease.applied)
}

impl SessionRouter<'_> {
    pub fn admit_worker(&mut self, cx: &mut Context, session: SessionId, variables: Variables) {
        let caller = self.callers.add_worker(session);
        cx.reply(session, welcome(cx, caller, 0));
        self.handler.shard_log.add_worker(session);
        lead::allow(cx, session);
        self.handler.executor.worker_pool.add_worker(cx.now, session, variables);
    }

    pub fn admit_driver(&mut self, cx: &mut Context, session: SessionId, resume: Option<CallerId>) {
        if let Some(earlier) = resume.and_then(|caller| self.callers.session_of(caller)) {
            self.close(cx, earlier);
        }
        let caller = self.callers.add_driver(session, resume);
        let applied = self.handler.shard_log.tables().leases().get(caller).map_or(0, |lease| lease.applied);
        let welcome = welcome(cx, caller, applied);
        if resume.is_none() {
            return cx.reply(session, welcome);
        }
        // A primary that has been replaced may not know it, and would tell the driver that its saved requests are
        // gone. Saving any new record proves that this one is current.
        self.handler.shard_log.commit(cx, Record::Settle);
        let proof = self.handler.shard_log.appended();
        self.callers.get(session).expect("it was just added").welcomed_at = proof;
        self.handler.shard_log.wait_for(Mark::Saved, proof, Deferred::Reply(session, Box::new(welcome)));
        for warning in self.handler.shard_log.tables().warnings().of(caller).to_vec() {
            self.handler.shard_log.wait_for(
                Mark::Saved,
                proof,
                Deferred::Reply(session, Reply::Notice(Notice::Saved(warning)).into()),
            );
        }
    }

    pub fn handle_request(&mut self, cx: &mut Context, session: SessionId, request: Request) {
        let Some(caller) = self.callers.get(session) else { return };
        if let Err(invalid) = request.validate(caller.id, caller.driver) {
            return self.refuse(cx, session, request.number, &invalid);
        }
        if let Op::Submit { spec, .. } = &request.op {
            caller.runs_ahead = spec.runs_ahead;
            caller.batched_task = spec.code().filter(|_| caller.driver && !request.confirm && spec.callee().is_none());
        } else if let Op::Put { .. } = &request.op {
            let task = caller.batched_task.filter(|_| self.handler.flush_predictor.is_alone(cx.now, session));
            let run_time = self.handler.executor.run_times.estimate(task);
            caller.next_task_time = run_time.is_known.then(|| run_time.expected());
        }
        if let Op::Put { value, .. } = &request.op
            && !caller.backlog.is_empty()
            && !(caller.may_put_off_copying(&request.op) && may_be_provisional(cx, caller.id, value))
            && !cx.disks.may_lack(value.blob().map_or(0, |blob| blob.size_bytes))
        {
            self.handler.blob_replicator.copy_ahead(cx, self.handler.shard_log, value);
        }
        caller.backlog.push_back(request);
        if caller.backlog.len() == batch_size(&caller.backlog) {
            caller.short_since = None;
            self.serve_backlog(cx, session);
        }
    }

    /// The client has gone. A worker may have gone on from each of its requests, and how it ended shows that. So they
    /// are all served first, and its end is judged as if it had waited for them.
    pub fn handle_end(&mut self, cx: &mut Context, session: SessionId, died: bool, last: Option<LastResult>) {
        let Some(caller) = self.callers.get(session).filter(|caller| !caller.driver) else {
            return self.detach(cx, session, died);
        };
        (caller.has_crashed, caller.last_result) = (Some(died), last.map(Box::new));
        self.handler.executor.handle_end(session);
        self.serve_backlog(cx, session);
    }

    /// If it counts, it is served as the worker's own would have been.
    fn take_last_result(&mut self, cx: &mut Context, session: SessionId, last: LastResult) {
        let (
            RequestHandler { shard_log, executor, blob_replicator, .. },
            LastResult { step, finish, has_exited, notes },
        ) = (&mut self.handler, last);
        let request = Request { number: u64::MAX, within: Some(step), confirm: false, op: Op::Finish(finish) };
        let attempt = executor.attempt(session, Some(step)).filter(|attempt| {
            let work_item = shard_log
                .tables()
                .work_item(attempt.step.work_item)
                .filter(|work_item| work_item.is_open(attempt.step.index));
            work_item
                .is_some_and(|work_item| has_exited || work_item.is_last_attempt(attempt.step.index, attempt.outputs()))
        });
        let Some((attempt, caller)) = attempt.zip(self.callers.get(session)) else {
            return blobs_of(&request).into_iter().for_each(|blob| blob_replicator.let_go(shard_log, blob));
        };
        if !has_exited {
            recording::keep_last_crash(cx, shard_log.tables(), attempt.step);
        }
        if let Some(driver) = shard_log.tables().step(attempt.step).map(|step| step.spec.driver) {
            notes.into_iter().for_each(|note| shard_log.notify_once_saved(cx, driver, Notice::Job(note.into())));
        }
        caller.backlog.push_back(request);
    }

    pub fn serve_backlog(&mut self, cx: &mut Context, session: SessionId) {
        while let Some(caller) = self.callers.get(session) {
            let RequestHandler { shard_log, executor, reads, blob_replicator, .. } = &mut self.handler;
            if caller.backlog.len() < batch_size(&caller.backlog) {
                let Some(has_crashed) = caller.has_crashed else { return };
                // An output snapshot that has come in part counts for nothing, and nor do its requests.
                let unserved = std::mem::take(&mut caller.backlog);
                unserved.iter().flat_map(blobs_of).for_each(|blob| blob_replicator.let_go(shard_log, blob));
                if has_crashed {
                    executor.credit_progress(cx, shard_log, session);
                }
                if let Some(last) = caller.last_result.take() {
                    self.take_last_result(cx, session, *last);
                    continue;
                }
                cx.outbox.push(Output::Close(session));
                return self.detach(cx, session, has_crashed);
            }
            let place = caller.ready.len();
            let request = &mut caller.backlog[place];
            if caller.driver && is_too_late(shard_log.tables(), caller.id, request) {
                cx.outbox.push(Output::Close(session));
                return self.detach(cx, session, true);
            }
            let is_repeat = caller.driver && is_repeat(shard_log.tables(), caller.id, request);
            let is_checked_later = is_repeat || place > 0;
            if !is_checked_later
                && let Err(invalid) = admission::check(shard_log.tables(), executor, reads, session, request)
            {
                let number = request.number;
                return self.refuse(cx, session, number, &invalid);
            }
            if let Op::AcceptEviction(number) = request.op
                && place == 0
                && reads.make_evicted(cx.now, shard_log, executor, ReadId { session, number })
            {
                return self.close(cx, session);
            }
            if let Op::Hinted { object, digest } = request.op {
                match hints::check(cx, shard_log, session, (object, digest), &mut caller.hinted_since) {
                    Check::Right => {}
                    Check::Pending => return self.quota_timer.set(cx.now),
                    Check::Wrong => return self.close(cx, session),
                }
            }
            if let Op::Unrepeatable = request.op {
                caller.unrepeatable = request.within;
            }
            let blobs = blobs_of(request);
            let objects = shard_log.tables().objects();
            if blobs.iter().any(|blob| !cx.blobs.is_present(*blob) && !objects.contains(blob.object())) {
                // A driver writes the blob again when it comes back, and a worker's step is run again.
                return self.close(cx, session);
            }
            if let Op::Finish(finish) = &mut request.op
                && !blobs.is_empty()
                && !executor.is_draining
                && caller.unrepeatable != request.within
                && let Some(attempt) = executor.attempt(session, request.within)
            {
                price(cx, shard_log, blob_replicator, attempt.step, finish);
            }
            let RequestHandler { shard_log, appender, executor, .. } = &mut self.handler;
            if !caller.driver && appender.holds_back(shard_log, session, request, || executor.work_item_on(session)) {
                return;
            }
            let ruling =
                if is_repeat { Ruling::Serve } else { quota::rule(cx, &mut self.handler, self.burst, session, caller) };
            let refusal = match ruling {
                Ruling::Serve => None,
                Ruling::Abort(failure)
                    if self.handler.executor.abort(cx, self.handler.shard_log, session, &failure) =>
                {
                    return self.close(cx, session);
                }
                Ruling::Wait | Ruling::Abort(_) => return self.quota_timer.set(cx.now),
                Ruling::Refuse(failure) => Some(failure),
            };
            let (RequestHandler { shard_log, executor, blob_replicator, .. }, request) =
                (&mut self.handler, &caller.backlog[place]);
            let may_put_off = || {
                if caller.driver {
                    caller.may_put_off_copying(&request.op)
                } else {
                    executor.visibility_of(shard_log, session).is_ahead()
                }
            };
            if !blobs.is_empty()
                && !is_repeat
                && may_put_off()
                && !blob_replicator.put_off_copying(cx, shard_log, Waiter::Session(session), values_of(request))
            {
                return;
            }
            // Many values are tried at once, so that their copies are made side by side.
            let uncopied = values_of(request)
                .filter(|_| refusal.is_none() || !matches!(request.op, Op::OutputSnapshot(_)))
                .filter(|value| {
                    !blob_replicator.secure(cx, shard_log, Waiter::Session(session), value, Purpose::Awaited)
                });
            let uncopied: Vec<_> = uncopied
                .take(BLOBS_COPIED_AT_ONCE)
                .filter_map(|value| value.blob())
                .map(|blob| blob.id.object())
                .collect();
            if !uncopied.is_empty() {
                // The whole request is looked at each time that it is woken, and it may have thousands.
                let others = uncopied.iter().rev().skip(BLOBS_AWAITED);
                return others.for_each(|blob| shard_log.unpark(*blob, Waiter::Session(session)));
            }
            if matches!(caller.backlog[0].op, Op::OutputSnapshot(_)) {
                caller.ready.push(refusal);
                if caller.ready.len() == batch_size(&caller.backlog) {
                    cx.copies.set_in_transaction(shard_log.shard, true);
                    self.serve_with_output_snapshot(cx, session);
                    cx.copies.set_in_transaction(self.handler.shard_log.shard, false);
                }
                continue;
            }
            let request = caller.backlog.pop_front().expect("it was looked at");
            self.burst.note(cx.now, self.handler.shard_log, &request.op);
            self.handler.serve(cx, session, caller.id, caller.driver, request, refusal);
            blobs.into_iter().for_each(|blob| self.handler.blob_replicator.let_go(self.handler.shard_log, blob));
        }
    }

    /// Serves the requests that an output snapshot covers, and then records that. All of them are ready.
    fn serve_with_output_snapshot(&mut self, cx: &mut Context, session: SessionId) {
        let caller = self.callers.get(session).expect("its backlog is being served");
        let (id, refusals) = (caller.id, std::mem::take(&mut caller.ready));
        let requests: Vec<_> = caller.backlog.drain(..refusals.len()).collect();
        let blobs: Vec<_> = requests.iter().flat_map(blobs_of).collect();
        let only_replies =
            requests.iter().all(|it| !it.op.is_output() || matches!(it.op, Op::Finish(_) | Op::OutputSnapshot(_)));
        let has_outputs = requests[1..].iter().any(|it| it.op.is_output() || it.confirm);
        let occasion = output_snapshots::Occasion::of(&requests);
        let mut batch = requests.into_iter().zip(refusals);
        let Some((Request { op: Op::OutputSnapshot(output_snapshot), .. }, refusal)) = batch.next() else {
            unreachable!("one comes first")
        };
        let may_keep = refusal.is_none()
            && output_snapshots::can_keep(self.handler.shard_log, self.handler.executor, session, &output_snapshot);
        if let Some(failure) = refusal.as_ref().filter(|_| has_outputs) {
            output_snapshots::pass_inexact(
                cx,
                self.handler.shard_log,
                self.handler.executor,
                session,
                failure.to_string(),
            );
        }
        let may_catch_up = refusal.is_none() && only_replies;
        // A flush logs nothing, so it would be confirmed before the output snapshot that it waits for had been saved.
        let (flushes, batch): (Vec<_>, Vec<_>) = batch.partition(|(request, _)| matches!(request.op, Op::Flush));
        let mut flaw = None;
        for (request, refusal) in batch {
            let RequestHandler { shard_log, executor, reads, .. } = &mut self.handler;
            if let Err(invalid) = admission::check(shard_log.tables(), executor, reads, session, &request) {
                flaw = Some((request.number, invalid));
                break;
            }
            self.burst.note(cx.now, self.handler.shard_log, &request.op);
            self.handler.serve(cx, session, id, false, request, refusal);
        }
        let RequestHandler { shard_log, executor, interruptions, blob_replicator, .. } = &mut self.handler;
        if !interruptions.is_silenced(session) {
            // A call that has left out some of its history has no more to replay once it has replied.
            let may_keep = may_keep
                || (may_catch_up && output_snapshots::can_keep(shard_log, executor, session, &output_snapshot));
            output_snapshots::record(
                cx,
                shard_log,
                executor,
                session,
                *output_snapshot,
                may_keep && flaw.is_none(),
                occasion,
            );
        }
        blobs.into_iter().for_each(|blob| blob_replicator.let_go(shard_log, blob));
        if let Some((number, invalid)) = flaw {
            return self.refuse(cx, session, number, &invalid);
        }
        flushes.into_iter().for_each(|(flush, refusal)| self.handler.serve(cx, session, id, false, flush, refusal));
    }

    /// A worker's steps are tried again as after a crash, and so only as often as their limits allow.
    fn refuse(&mut self, cx: &mut Context, session: SessionId, number: u64, invalid: &Invalid) {
        let Some(caller) = self.callers.get(session).map(|caller| caller.id) else { return };
        let reason = format!("request {number} of the client {caller} is invalid: {invalid}");
        let RequestHandler { shard_log, executor, .. } = &self.handler;
        let steps = executor.attempts.values().filter(|attempt| attempt.session == session);
        let drivers: BTreeSet<_> = steps.filter_map(|it| Some(shard_log.tables().step(it.step)?.spec.driver)).collect();
        for driver in drivers {
            cx.notify(driver, Notice::Warning(format!("A worker of this program was ended, since {reason}")));
        }
        cx.outbox.push(Output::Log(format!("a session is ended, since {reason}")));
        cx.reply(session, Reply::Terminated(reason));
        cx.outbox.push(Output::Close(session));
        self.detach(cx, session, true);
    }

    /// Ends a session whose replies could not all be sent. A worker is heard out, and a driver will come back.
    pub fn break_off(&mut self, cx: &mut Context, session: SessionId) {
        match self.callers.get(session) {
            Some(caller) if !caller.driver => cx.outbox.push(Output::Dismiss(session)),
            _ => self.close(cx, session),
        }
    }

    /// Ends a session through no fault of its client.
    pub fn close(&mut self, cx: &mut Context, session: SessionId) {
        cx.outbox.push(Output::Close(session));
        self.detach(cx, session, false);
    }

    fn detach(&mut self, cx: &mut Context, session: SessionId, died: bool) {
        self.handler.flush_predictor.forget(session);
        let RequestHandler { shard_log, appender, executor, interruptions, blob_replicator, reads, .. } =
            &mut self.handler;
        let Some(caller) = self.callers.remove(session) else { return };
        let of_last_result = caller.last_result.iter().flat_map(|last| &last.finish.results).filter_map(Value::blob);
        let unserved = caller.backlog.iter().flat_map(blobs_of).chain(of_last_result.map(|blob| blob.id));
        unserved.for_each(|blob| blob_replicator.let_go(shard_log, blob));
        if !caller.driver {
            shard_log.remove_worker(session);
            appender.remove_worker(cx, shard_log, session);
            executor.remove_worker(cx, shard_log, blob_replicator, session, died);
            interruptions.remove_worker(session);
        }
        reads.close_all(shard_log, executor, session);
        if caller.driver && !died {
            self.callers.expect_back(caller.id, cx.now..cx.now + retention(cx));
        } else if shard_log.tables().leases().get(caller.id).is_some() {
            shard_log.commit(cx, Record::Leave(caller.id));
        }
    }

    /// A driver that is away hears of it when it comes back.
    pub fn handle_warning(&mut self, cx: &mut Context, driver: CallerId, index: usize) {
        let Some(warning) = self.handler.shard_log.tables().warnings().of(driver).get(index) else { return };
        let notice = Notice::Saved(warning.clone());
        cx.event_buffer.note_notice(cx.now, &notice);
        let Some(session) = self.callers.session_of(driver) else { return };
        match self
            .callers
            .get(session)
            .map(|caller| caller.welcomed_at)
            .filter(|at| !self.handler.shard_log.is_saved(*at))
        {
            Some(welcomed_at) => self.handler.shard_log.wait_for(
                Mark::Saved,
                welcomed_at,
                Deferred::Reply(session, Reply::Notice(notice).into()),
            ),
            None => cx.reply(session, Reply::Notice(notice)),
        }
    }

    pub fn handle_notice(&mut self, cx: &mut Context, driver: CallerId, notice: Notice) {
        if let Some(session) = self.callers.session_of(driver)
            && self.callers.get(session).is_some_and(|caller| self.handler.shard_log.is_saved(caller.welcomed_at))
        {
            cx.reply(session, Reply::Notice(notice));
        }
    }
}
