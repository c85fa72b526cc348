//! Turns one request of a client into records and replies.

use std::sync::Arc;

use upwell_protocol::appends::Appended;
use upwell_protocol::jobs::{Author, JobNews, JobNote};
use upwell_protocol::session::{CallSite, Notice, Op, PutKind, Reply, Request};
use upwell_protocol::watch::{Subject, What};
use upwell_protocol::{
    Body, CallerId, Demand, Digest, Durability, Duration, Failure, Kind, Lsn, ObjectId, Placement, SessionId, Spec,
    TaskId,
};
use upwell_store::tables::{Answer, By, Record, StepId, Tables, WorkItem, is_news};

use super::background;
use super::flush_predictor::FlushPredictor;
use super::long_history::warn_if_long;
use super::reads::{ReadId, Reader, Reads, Wait};
use super::throttle::Throttle;
use crate::context::Context;
use crate::shard::execution::{
    Asks, Executor, Interruptions, Question, Verdict, captures, cuts, judge_background, lead, unwinding,
};
use crate::shard::log::{
    AT_ONCE, AppendAsker, Appender, Deferred, Mark, ShardLog, Visibility, borrow_route, name_route,
};
use crate::shard::placement::Surveys;
use crate::shard::upkeep::BlobReplicator;
use crate::{Output, Recording};

/// A backlog is long from this small a part of what slows its caller, since a log holds it some three times over.
const CROWDED_RATIO: u64 = 4;
/// A younger task is never held back. It is probably a branch of a recursion, and its core would only go to another.
const YOUNG_TASK: Duration = Duration::from_millis(250);

/// The parts of a shard that serve requests.
pub(crate) struct RequestHandler<'a> {
    pub shard_log: &'a mut ShardLog,
    pub appender: &'a mut Appender,
    pub executor: &'a mut Executor,
    pub interruptions: &'a mut Interruptions,
    pub blob_replicator: &'a mut BlobReplicator,
    pub flush_predictor: &'a mut FlushPredictor,
    pub reads: &'a mut Reads,
    pub surveys: &'a mut Surveys,
    pub throttle: &'a mut Throttle,
}

#[derive(Clone, Copy)]
struct Asker {
    id: ReadId,
    /// The step that is asking, if one is.
    reader: Reader,
    /// Who holds what the request names, when that does not enter a history.
    by: By,
}

/// Whether a driver that has come back is sending again what the log already has.
pub(super) fn is_repeat(tables: &Tables, driver: CallerId, request: &Request) -> bool {
    request.op.is_logged() && tables.leases().get(driver).is_some_and(|lease| request.number <= lease.applied)
}

impl RequestHandler<'_> {
    /// Every blob in the request is safe to name by now. With a `refusal`, it is a submission that must not run,
    /// or a reply that must not be given.
    pub fn serve(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: CallerId,
        driver: bool,
        request: Request,
        refusal: Option<Failure>,
    ) {
        if self.interruptions.is_silenced(session) {
            return;
        }
        let is_repeat = driver && is_repeat(self.shard_log.tables(), caller, &request);
        let Request { number, within, confirm, op } = request;
        let (id, tables) = (ReadId { session, number }, self.shard_log.tables());
        let followed = matches!(op, Op::Submit { .. }).then(|| self.executor.followed.remove(&session)).flatten();
        // A thread that C has started follows nothing, and takes its place in the task that its process is running.
        let work_item = self.executor.actor_on(session).or_else(|| self.executor.waiter(session, followed));
        let lease = By::Lease { caller, number, driver, work_item };
        let step = self.executor.attempt(session, within).map(|attempt| attempt.step);
        let step = step.and_then(|step| Some((step, Visibility::of_step(tables, step)?)));
        // The work item has just ended, say for what its replay did. Made on the lease, these could be made a second
        // time.
        if step.is_none() && matches!(op, Op::Submit { .. }) && self.executor.attempt(session, within).is_some() {
            return;
        }
        let asker = match step {
            Some((step, visibility)) => {
                Asker { id, reader: Reader { task: within, visibility }, by: By::Step { step, slot: None } }
            }
            None => {
                // A process that has been restored from a cut goes on naming it as its first session did.
                let is_background = within.is_some_and(|id| id == id.caller.background());
                let instance = self.executor.host_on(session).filter(|_| is_background);
                let living = instance
                    .map(|instance| instance.work_item)
                    .filter(|work_item| tables.work_item(*work_item).is_some_and(|work_item| !work_item.is_dead()));
                let by = living.map_or(lease, |work_item| By::Step { step: StepId::background(work_item), slot: None });
                let visibility = if driver { Visibility::Driver } else { Visibility::Undeclared };
                Asker { id, reader: Reader { task: None, visibility }, by }
            }
        };
        let deadline = match &op {
            Op::Submit { spec, .. } if confirm => self.flush_predictor.handle_submission(cx.now, session, spec),
            _ => AT_ONCE,
        };
        if self.fails_trial(cx, asker, &op) {
            return self.end_process(asker);
        }
        let is_pin = matches!(op, Op::Pin(_));
        let (end, may_rely_on_it) = (self.shard_log.appended(), !matches!(op, Op::Release(_) | Op::LetGo(_)));
        let is_unawaited =
            matches!(op, Op::Submit { .. }) && !confirm && asker.reader.visibility == Visibility::Undeclared;
        if !is_repeat {
            self.shard_log.private.note_request(&op);
            if let Some(attempt) = self.executor.attempt(session, asker.reader.task) {
                attempt.outputs += u64::from(op.is_output());
            }
            if let Some(instance) = self.executor.host_on(session) {
                instance.outputs += u64::from(op.is_output() && !matches!(op, Op::Turns(_)));
                instance.submissions += u64::from(matches!(op, Op::Submit { .. }));
            }
            match (op, refusal) {
                (Op::Submit { spec, digest, site }, Some(failure)) => {
                    let question = (digest, site, Asks::Submission(&spec));
                    let refuse =
                        |by, _| Record::Refuse { by, spec: spec.without_arguments().into(), failure: failure.clone() };
                    self.make(cx, asker, spec.id, question, refuse);
                    self.tell_of_refusal(asker, spec.id, failure);
                }
                (Op::Finish(_), failure @ Some(_)) if let Some(task) = asker.reader.task => {
                    self.executor.withdraw(cx, self.shard_log, self.blob_replicator, task, failure);
                }
                (Op::MayRecord(_), Some(failure)) => {
                    cx.reply(session, Reply::Stuck { number, reason: failure.to_string() });
                }
                (op, _) => self.carry_out(cx, asker, lease, op),
            }
            if self.executor.host_on(session).is_some_and(|instance| instance.must_end) {
                self.interruptions.silence(session);
            }
        }
        if may_rely_on_it && self.shard_log.appended() > end {
            self.shard_log.note_known(session);
        }
        if is_unawaited {
            self.shard_log.last_unawaited = self.shard_log.appended();
        }
        if confirm && !self.interruptions.is_silenced(session) {
            self.shard_log.flush_by(Mark::Replicated, self.shard_log.appended(), deadline);
            self.confirm(cx, id, driver, is_pin);
        }
    }

    fn confirm(&mut self, cx: &Context, ReadId { session, number }: ReadId, driver: bool, is_pin: bool) {
        let (shard_log, confirmation) = (&mut *self.shard_log, |mark| Deferred::Confirm(session, (mark, number)));
        let (lsn, has_two_marks) = (shard_log.appended(), cx.view.cluster_config.durability == Durability::Memory);
        if !has_two_marks {
            return shard_log.defer(Mark::Saved, lsn, confirmation(Mark::Saved));
        }
        // An ID that is written down outlasts any power cut. So must a refusal, which no confirmation may overtake.
        if is_pin || !shard_log.is_saved(shard_log.last_refusal) {
            return shard_log.wait_for(Mark::Saved, lsn, confirmation(Mark::Saved));
        }
        shard_log.defer(Mark::Replicated, lsn, confirmation(Mark::Replicated));
        if driver {
            shard_log.defer(Mark::Saved, lsn, confirmation(Mark::Saved));
        }
    }

    fn carry_out(&mut self, cx: &mut Context, asker: Asker, lease: By, op: Op) {
        let Asker { id, reader, by } = asker;
        match op {
            Op::Submit { spec, digest, site } => self.submit(cx, asker, spec, (digest, site)),
            Op::Put { id, value, kind: PutKind::Input | PutKind::File, .. } => {
                if matches!(by, By::Step { .. }) {
                    self.shard_log.commit(cx, Record::Put { by, id, value, program: None, is_arguments: false });
                }
            }
            Op::Put { id, value, digest, kind } => {
                let refusal = if let Body::Failure(failure) = &value.body { Some(failure.clone()) } else { None };
                let program = match self.visibility_ahead(asker).unwrap_or(reader.visibility) {
                    Visibility::Ahead(program) => Some(program),
                    Visibility::Driver => Some(id.caller),
                    _ => None,
                };
                let is_arguments =
                    kind == PutKind::Arguments && reader.visibility == Visibility::Driver && refusal.is_none();
                let put = |by, _| Record::Put { by, id, value, program, is_arguments };
                self.make(cx, asker, id, (digest, None, Asks::Put), put);
                refusal.into_iter().for_each(|failure| self.tell_of_refusal(asker, id, failure));
            }
            Op::Hold(objects) => self.shard_log.commit(cx, borrow_route::hold(cx, self.shard_log, by, objects)),
            Op::Release(objects) => self.shard_log.commit(cx, Record::Release { by: lease, objects }),
            Op::Pin(object) => self.shard_log.commit(cx, Record::Pin { by, object }),
            Op::Cancel(cancel) => self.shard_log.commit(cx, Record::Cancel { by, cancel }),
            Op::Consume { task, count } => self.shard_log.commit(cx, Record::Consume { by, task, count }),
            Op::Unrepeatable | Op::AcceptEviction(_) | Op::ExitRecord(_) => {}
            Op::Flush => {}
            Op::Append(append) => {
                let step =
                    if let By::Step { step, .. } = by { Some(step).filter(|it| self.is_open(*it)) } else { None };
                let By::Lease { caller, .. } = lease else { unreachable!("it is a lease") };
                if step.is_none() && !append.inputs.is_empty() {
                    return cx.reply(id.session, Reply::Appended { number: id.number, outcome: Appended::Refused });
                }
                let work_item = step.map(|it| it.work_item).or_else(|| self.executor.work_item_on(id.session));
                let asker = AppendAsker { session: id.session, request: id.number, caller, work_item, step };
                self.appender.add(cx, self.shard_log, asker, *append)
            }
            Op::Synced(receipt) => {
                if matches!(lease, By::Lease { caller, .. } if caller == receipt.caller) {
                    self.appender.handle_receipt(cx, self.shard_log, id.session, receipt);
                }
            }
            Op::AwaitSave => {
                let reply = Deferred::SavedAsOf(id.session, id.number);
                self.shard_log.wait_for(Mark::Replicated, self.shard_log.known_to(id.session), reply)
            }
            // One that is among another's requests. Its session router sees to any other.
            Op::Cut(_) => cx.reply(id.session, Reply::Cut { is_kept: false }),
            Op::Inexact(reason) => cuts::pass_inexact(cx, self.shard_log, self.executor, id.session, reason),
            Op::Obstructed(reason) => {
                if self.executor.fail_obstructed(cx, self.shard_log, id.session, &reason) {
                    self.end_process(asker);
                }
            }
            Op::StaleLook => {
                if matches!(by, By::Step { step, .. } if cuts::go_further_back(cx, self.shard_log, step.work_item)) {
                    self.end_process(asker);
                }
            }
            Op::Uncover => cuts::uncover(cx, self.shard_log, self.executor, id.session),

            Op::Get(objects) => {
                self.flush_predictor.handle_get(cx.now, id.session, &objects);
                self.hold_strays(cx, by, &objects);
                let is_thread = reader.task.is_none() && reader.visibility != Visibility::Driver;
                let visibility =
                    if is_thread { self.executor.visibility_of(self.shard_log, id.session) } else { reader.visibility };
                let visibility =
                    visibility.behind_gate(lead::may_run_ahead(cx, self.shard_log, self.executor, id.session));
                self.reads.get(cx, self.shard_log, self.executor, id, Reader { visibility, ..reader }, objects);
            }
            Op::Wait { objects, count, timeout, until_error, fetches } => {
                self.hold_strays(cx, by, &objects);
                let visibility = self.visibility_ahead(asker).unwrap_or(reader.visibility);
                let visibility =
                    visibility.behind_gate(lead::may_run_ahead(cx, self.shard_log, self.executor, id.session));
                self.reads.wait(
                    cx,
                    self.shard_log,
                    self.executor,
                    id,
                    Reader { visibility, ..reader },
                    Wait { objects, count: count as usize, timeout, until_error, fetches },
                );
            }
            Op::AwaitRoom { below } => {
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
            Op::Abandon(number) => self.reads.close(self.shard_log, self.executor, ReadId { number, ..id }),
            Op::Describe => self.surveys.start(cx, self.shard_log.shard, Some(id), None, Vec::new()),
            Op::ListMembers => Surveys::describe(cx, id, &Default::default()),
            Op::ListLatestMembers => self.surveys.describe_latest(cx.now, id),
            Op::KeepGpus(former) => {
                let indices = self.executor.keep_gpus(id.session, &former);
                cx.reply(id.session, Reply::Ready { number: id.number, indices });
            }
            Op::MayRecord(_) => cx.reply(id.session, Reply::Ready { number: id.number, indices: Vec::new() }),
            Op::IsCall(task) => {
                let indices = Vec::from_iter(self.shard_log.tables().is_call(task).then_some(0));
                cx.reply(id.session, Reply::Ready { number: id.number, indices });
            }

            Op::Follow(task) => _ = self.executor.followed.insert(id.session, task),
            Op::InputStream(input_stream) => {
                if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
                    attempt.input_stream = input_stream;
                }
            }
            Op::Inputs { piece, is_provisional, has_marker } => {
                if let By::Step { step, .. } = by
                    && self.is_open(step)
                {
                    self.shard_log.commit(cx, Record::Inputs { step, piece, is_provisional, has_marker });
                }
            }
            Op::Finish(finish) => {
                let replay = self.executor.replay(id.session, reader.task);
                let must_end = replay.is_some_and(|mut replay| !replay.may_finish(cx, self.shard_log, &finish));
                let is_open = |step: &StepId| {
                    self.shard_log.tables().work_item(step.work_item).is_some_and(|it| it.is_open(step.index))
                };
                let call = if let By::Step { step, .. } = by { Some(step).filter(|it| it.index > 0) } else { None };
                if must_end
                    || call
                        .filter(is_open)
                        .is_some_and(|call| cuts::outruns_replay(cx, self.shard_log, self.executor, call))
                {
                    self.end_process(asker);
                } else if let Some(task) = reader.task {
                    self.executor.finish(cx, self.shard_log, self.blob_replicator, task, finish);
                }
            }
            Op::Yield(yielded) => {
                let mut is_retry = false;
                if let Some(attempt) = reader.task.and_then(|task| self.executor.attempts.get_mut(&task)) {
                    is_retry = yielded.index < attempt.items;
                    attempt.items = attempt.items.max(yielded.index.saturating_add(1));
                }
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
                        || cuts::outruns_replay(cx, self.shard_log, self.executor, step)
                    {
                        return self.end_process(asker);
                    }
                    let replay = self.executor.replay(id.session, reader.task).filter(|_| differs);
                    if !replay.is_some_and(|mut replay| replay.pass_over_items(cx, self.shard_log, is_retry)) {
                        self.shard_log.commit(cx, Record::Yield { step, yielded });
                    }
                }
            }
            Op::Withdraw => {
                if let Some(task) = reader.task {
                    self.executor.withdraw(cx, self.shard_log, self.blob_replicator, task, None);
                }
            }
            Op::Turns(piece) => {
                let Some(instance) = self.executor.host_on(id.session).filter(|instance| !instance.keeps_no_history)
                else {
                    return;
                };
                let (work_item, had_new_turns) =
                    (instance.work_item, std::mem::replace(&mut instance.has_new_turns, true));
                if !had_new_turns {
                    self.executor.alarms.insert((cx.now, work_item));
                }
                if self.shard_log.tables().work_item(work_item).is_some() {
                    self.shard_log.commit(cx, Record::Turns { work_item, piece });
                }
            }
            Op::Begin => self.executor.handle_begin(id.session, reader.task),
            Op::ReadCancellation => {
                if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
                    self.interruptions.handle_return(cx, self.shard_log, attempt);
                }
            }
            Op::KeepInputs => {
                if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
                    // In a restored process the cause may lie in the state, unless a script has left its chain behind.
                    let work_item = self.shard_log.tables().work_item(attempt.step.work_item);
                    let is_past_chain = work_item.is_some_and(|it| it.actor.is_some() && !it.is_covered());
                    attempt.keeps_inputs = !attempt.is_resumed || is_past_chain;
                }
            }
            Op::HasChanged(when) => {
                if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
                    attempt.changes.note(when, attempt.outputs);
                }
            }
            Op::Dying => self.executor.testimony.handle_dying(id.session, reader.task),
            Op::Unsure if reader.task.is_some() => {
                if matches!(by, By::Step { step, .. } if cuts::turn_to_reserve(cx, self.shard_log, step.work_item)) {
                    self.end_process(asker);
                } else if let Some(mut replay) = self.executor.replay(id.session, reader.task) {
                    replay.doubt(cx, self.shard_log);
                    if replay.attempt.must_end {
                        self.end_process(asker);
                    }
                }
            }
            Op::Unsure => {
                if let Some(instance) = self.executor.host_on(id.session) {
                    instance.is_unsure = true;
                }
            }
            Op::ReadAfresh => {
                if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
                    attempt.has_read_afresh = true;
                }
            }
            Op::ExpectFarewell if self.executor.actor_on(id.session).is_none() => {
                self.interruptions.expect_farewell(id.session)
            }
            Op::ExpectFarewell => {
                let actor = self.executor.actor_on(id.session);
                let state = actor.and_then(|actor| self.shard_log.tables().work_item(actor)?.actor.as_ref());
                if let Some(state) = state.filter(|state| !state.says_farewell()) {
                    self.shard_log.commit(cx, Record::ExpectFarewell(state.spec.id));
                }
            }
            Op::Retire => self.interruptions.retire(self.executor, id.session),
            Op::Outdated => cx.outbox.push(Output::Dismiss(id.session)),
            Op::Decline => {
                if let Some(task) = reader.task {
                    self.executor.take_back(cx.now, self.shard_log, task);
                }
            }
            Op::Checkpoint { state, took_us } => {
                let instance = self.executor.host_on(id.session).filter(|_| state.is_some());
                if instance.is_some_and(|instance| !background::handle_checkpoint(cx, self.shard_log, instance)) {
                    return;
                }
                let took = Duration::from_micros(took_us.into());
                self.executor.handle_checkpoint(cx, self.shard_log, self.blob_replicator, id.session, state, took)
            }
            Op::LetGo(actors) => self.executor.let_go(cx, self.shard_log, id.session, actors),
            Op::Disown => {
                if let Some(instance) = self.executor.host_on(id.session) {
                    instance.disown(cx, self.shard_log)
                }
            }
            Op::BeginCheckpoint => {
                let instance = self.executor.host_on(id.session).filter(|_| reader.task.is_none());
                if instance.is_none_or(|instance| background::handle_checkpoint(cx, self.shard_log, instance)) {
                    captures::begin(cx, self.shard_log, self.executor, id.session, reader.task)
                }
            }
            Op::EndCheckpoint(capture) => {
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
            Op::FindReference { kind, proposed } => {
                let (executor, number) = (&mut *self.executor, id.number);
                let found = executor.references.find(
                    cx.now,
                    (self.shard_log.tables(), &executor.pending_checkpoints),
                    kind,
                    (proposed, id.session),
                );
                let identity = found.map(|id| Reply::Identity { number, id, replaying: false });
                cx.reply(id.session, identity.unwrap_or(Reply::Ready { number, indices: Vec::new() }));
            }
            Op::Restored => {
                self.executor.older_engines.insert(id.session);
                let Self { shard_log, blob_replicator, executor, interruptions, .. } = self;
                captures::handle_restored(cx, shard_log, blob_replicator, executor, interruptions, id.session)
            }
            Op::KnowsLead => {
                self.executor.older_engines.remove(&id.session);
                lead::allow(cx, id.session);
            }
            Op::Unfit => captures::handle_unfit(cx, self.shard_log, self.executor, id.session, reader.task, None),
            Op::UnfitBut(node) => {
                captures::handle_unfit(cx, self.shard_log, self.executor, id.session, reader.task, Some(node))
            }
            Op::Exit { .. } if captures::handle_failure(cx, self.shard_log, self.executor, id.session) => {}
            Op::Exit { reason } => {
                let task =
                    self.executor.restoring.get(&id.session).and_then(|task| self.shard_log.tables().work_item(*task));
                if let Some(spec) = task.map(WorkItem::spec) {
                    let failure = Failure::ReplayDiffered { function: spec.label.clone(), difference: reason };
                    return self.shard_log.commit(cx, Record::Fail { work_item: spec.id, failure });
                }
                let work_item =
                    self.executor.actor_on(id.session).and_then(|actor| self.shard_log.tables().work_item(actor));
                if let Some(actor) = work_item.and_then(|work_item| work_item.actor.as_ref()) {
                    self.shard_log.commit(cx, Record::Fail { work_item: actor.spec.id, failure: actor.died(reason) });
                }
            }
            Op::Notify { notice: Notice::Stdout { text, .. } | Notice::Stderr { text, .. }, .. }
                if !self.executor.is_new_output(id.session, &text) => {}
            Op::Notify { driver, notice: Notice::Job(note) } => self.keep_note(cx, id.session, driver, note),
            Op::Notify { driver, notice: Notice::Measured(measures) } => {
                let attempt = self.executor.attempt(id.session, measures.step.map(|(step, _)| step));
                let step = attempt.map(|attempt| attempt.step).filter(|step| self.is_open(*step));
                self.shard_log.commit(cx, Record::Measured { driver, work_item: step.map(|it| it.work_item), measures })
            }
            Op::Notify { driver, notice } if reader.visibility == Visibility::Driver => cx.notify(driver, notice),
            Op::Notify { driver, notice } => self.shard_log.notify_once_saved(cx, driver, notice),
            Op::Warn { driver, warning } => self.shard_log.commit(cx, Record::Warn(driver, warning)),
            Op::Diverge { reason } => {
                if let Some(mut replay) = self.executor.replay(id.session, reader.task) {
                    replay.report(cx, self.shard_log, reason);
                    if replay.attempt.must_end {
                        self.end_process(asker);
                    }
                } else if let Some(instance) = self.executor.host_on(id.session) {
                    judge_background(cx, self.shard_log, instance, &reason);
                }
            }
            Op::Repeat { reason } => self.refuse_repeat(cx, asker, reason),
            Op::WillAppend(append) => {
                if self.executor.is_repeat(id.session, reader.task, append) {
                    let reason = "its native code came to an append that it had made before it crashed";
                    self.refuse_repeat(cx, asker, reason.into());
                }
            }
            Op::HasAppended(append) => {
                if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
                    attempt.last_appends.insert(append.file, append);
                }
            }
            Op::KeepRecording { name } => {
                if let (By::Step { step, .. }, Some(_)) = (by, reader.task) {
                    let sent = self.executor.instances.get(&step.work_item).and_then(|instance| instance.next);
                    let recording = Recording::of(cx, self.shard_log.tables(), step, sent, name);
                    cx.outbox.outputs.extend(recording.map(|it| Output::Keep(it.into())));
                }
            }
            Op::Remark(remark) => {
                if let By::Lease { caller, .. } = lease {
                    cx.event_buffer.note_remark(cx.now, caller, *remark);
                }
            }
        }
    }

    fn keep_note(&mut self, cx: &mut Context, session: SessionId, driver: CallerId, mut note: Box<JobNote>) {
        if let JobNews::Printed { actor, text, .. } = &mut note.news {
            if !self.executor.is_new_output(session, text) {
                return;
            }
            let work_item = self.executor.actor_on(session).and_then(|id| self.shard_log.tables().work_item(id));
            *actor = work_item.and_then(|work_item| Author::of(work_item.spec()));
        }
        self.shard_log.notify_once_saved(cx, driver, Notice::Job(note))
    }

    /// If the asker runs ahead. So it may if it is a worker's thread, or its lease, and no step.
    fn visibility_ahead(&self, Asker { id, reader, .. }: Asker) -> Option<Visibility> {
        let is_thread = reader.task.is_none() && reader.visibility != Visibility::Driver;
        let visibility =
            if is_thread { self.executor.visibility_of(self.shard_log, id.session) } else { reader.visibility };
        visibility.is_ahead().then_some(visibility)
    }

    /// A step is not told, since its replay would not be.
    fn tell_of_refusal(&mut self, asker: Asker, id: TaskId, failure: Failure) {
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

    fn submit(&mut self, cx: &mut Context, asker: Asker, spec: Arc<Spec>, (digest, site): (Digest, Option<CallSite>)) {
        let (proposed, callee) = (spec.id, spec.callee());
        // A group may be removed by others, and a node may not come back.
        let can_always_run = spec.group().is_none()
            && !matches!(spec.demand(), Some(Demand { placement: Placement::Node { soft: false, .. }, .. }));
        self.push_back_if_overloaded(cx, asker, &spec);
        self.reads.handle_submission(cx, self.shard_log, asker.id.session, &spec);
        if callee.is_none() && self.is_replaying(asker) {
            self.executor.redone.insert(asker.id.session, proposed);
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
            parent.private.push(id);
            self.shard_log.private.add(id);
        }
    }

    fn is_open(&self, step: StepId) -> bool {
        self.shard_log.tables().work_item(step.work_item).is_some_and(|work_item| work_item.is_open(step.index))
    }

    fn is_replaying(&mut self, Asker { id, reader, .. }: Asker) -> bool {
        self.executor.attempt(id.session, reader.task).is_some_and(|attempt| attempt.replaying)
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
        let is_exempt = attempt.is_some_and(|it| !is_actor && cx.now - it.started_at < YOUNG_TASK);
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

    /// See [`unwinding::fails_trial`]. Whether a submission is new is known only later.
    fn fails_trial(&mut self, cx: &mut Context, asker: Asker, op: &Op) -> bool {
        let (
            By::Step { step, .. },
            Op::Finish(_) | Op::Yield(_) | Op::Append(_) | Op::Inputs { is_provisional: true, .. },
        ) = (asker.by, op)
        else {
            return false;
        };
        let is_new = |work_item: &WorkItem| match op {
            Op::Yield(yielded) => is_news(work_item, step.index, yielded),
            _ => work_item.is_open(step.index),
        };
        self.shard_log
            .tables()
            .work_item(step.work_item)
            .is_some_and(|work_item| work_item.has_call_on_trial() && is_new(work_item))
            && unwinding::fails_trial(cx, self.shard_log, self.executor, step.work_item)
    }

    fn refuse_repeat(&mut self, cx: &mut Context, asker: Asker, reason: String) {
        if let Some(mut replay) = self.executor.replay(asker.id.session, asker.reader.task) {
            replay.refuse_repeat(cx, self.shard_log, reason);
            if replay.attempt.must_end {
                self.end_process(asker);
            }
        }
    }

    /// Not only the attempt goes, since its process may hold what the replay did otherwise.
    fn end_process(&mut self, Asker { id, reader, .. }: Asker) {
        reader.task.into_iter().for_each(|task| self.executor.require_cold_worker(self.shard_log, task));
        self.interruptions.silence(id.session);
    }

    /// Records a submission or a put, unless an earlier attempt already did. Returns its true ID.
    fn make(
        &mut self,
        cx: &mut Context,
        asker: Asker,
        proposed: TaskId,
        (digest, site, asks): (Digest, Option<CallSite>, Asks),
        record: impl FnOnce(By, Option<Failure>) -> Record,
    ) -> TaskId {
        let ReadId { session, number } = asker.id;
        let Some(mut replay) = self.executor.replay(session, asker.reader.task) else {
            let instance = self.executor.host_on(session).filter(|instance| instance.trial.is_some());
            let past = instance.filter(|instance| instance.has_background_caught_up());
            if let (Some(actor), Asks::Submission(_)) = (past.map(|instance| instance.work_item), asks)
                && unwinding::fails_trial(cx, self.shard_log, self.executor, actor)
            {
                self.end_process(asker);
                return proposed;
            }
            let is_new = self.executor.host_on(session).is_some_and(|instance| instance.has_background_caught_up());
            if let (true, By::Step { step, .. }, Asks::Submission(_)) = (is_new, asker.by, asks)
                && cuts::outruns_replay(cx, self.shard_log, self.executor, step)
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
            Question { input_stream: replay.attempt.input_stream, digest, site, asks },
        );
        let Some(verdict) = verdict else {
            if replay.attempt.must_end {
                self.end_process(asker);
            }
            return proposed;
        };
        if matches!((&verdict, asks), (Verdict::New(_), Asks::Submission(_)))
            && (unwinding::fails_trial(cx, self.shard_log, self.executor, step.work_item)
                || cuts::outruns_replay(cx, self.shard_log, self.executor, step)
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
            _ if is_derivable => attempt.began,
            _ => self.shard_log.appended(),
        };
        if attempt.replaying {
            if let Some(news) =
                self.shard_log.tables().step(attempt.step).and_then(|it| attempt.news_of_catching_up(it))
            {
                cx.reply(session, news);
            }
            attempt.replaying =
                self.shard_log.tables().step(attempt.step).is_some_and(|step| attempt.has_more_to_replay(step));
            let identity = Reply::Identity { number, id, replaying: attempt.replaying };
            self.shard_log.wait_for(Mark::Replicated, saved_at, Deferred::Reply(session, identity.into()));
        }
        id
    }
}
