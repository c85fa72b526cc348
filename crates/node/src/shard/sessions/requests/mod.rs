//! Turns one request of a client into records and replies.

mod appends;
mod checkpoints;
mod making;
mod notices;
mod reading;
mod replays;
mod reports;

use upwell_protocol::session::{Op, PutKind, Reply, Request};
use upwell_protocol::{CallerId, Durability, Failure, SessionId};
use upwell_store::tables::{By, Record, StepId, Tables};

use crate::Output;
use crate::context::Context;
use crate::shard::execution::{Asks, Executor, Interruptions, captures, output_snapshots};
use crate::shard::log::{AT_ONCE, Appender, Deferred, Mark, ShardLog, Visibility, borrow_route};
use crate::shard::placement::Surveys;
use crate::shard::sessions::flush_predictor::FlushPredictor;
use crate::shard::sessions::reads::{ReadId, Reader, Reads, Wait};
use crate::shard::sessions::throttle::Throttle;
use crate::shard::upkeep::BlobReplicator;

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
        let followed = matches!(op, Op::Submit { .. }).then(|| self.executor.workers.take_followed(session)).flatten();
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
                // A process that has been restored from an output snapshot goes on naming it as its first session did.
                let is_background = within.is_some_and(|id| id == id.caller.background());
                let instance = self.executor.host_on(session).filter(|_| is_background);
                let living = instance
                    .map(|instance| instance.work_item)
                    .filter(|work_item| tables.work_item(*work_item).is_some_and(|work_item| !work_item.is_dead()));
                let by = living.map_or(lease, |work_item| By::Step { step: StepId::background(work_item), slot: None });
                let visibility = if driver { Visibility::Driver } else { Visibility::Nondeterministic };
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
            matches!(op, Op::Submit { .. }) && !confirm && asker.reader.visibility == Visibility::Nondeterministic;
        if !is_repeat {
            self.shard_log.private.note_request(&op);
            if !driver && matches!(op, Op::Submit { .. } | Op::Yield(_) | Op::Finish(_)) {
                self.appender.note_output(self.shard_log, session);
            }
            if let Some(attempt) = self.executor.attempt(session, asker.reader.task).filter(|_| op.is_output()) {
                attempt.note_output();
            }
            if let Some(instance) = self.executor.host_on(session) {
                instance.note_request(&op);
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
                (op, _) if driver && op.is_kept_notice() => {
                    // Its own record does not say whose request it was, and the driver may send it again.
                    let was_in_transaction = cx.copies.set_in_transaction(self.shard_log.shard, true);
                    self.shard_log.commit(cx, Record::Release { by: lease, objects: Vec::new() });
                    self.carry_out(cx, asker, lease, op);
                    cx.copies.set_in_transaction(self.shard_log.shard, was_in_transaction);
                }
                (op, _) => self.carry_out(cx, asker, lease, op),
            }
            if self.executor.host_on(session).is_some_and(|instance| instance.findings.must_end()) {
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
            Op::Put { id, value, kind: PutKind::Input | PutKind::File, .. } => self.keep_input(cx, asker, id, value),
            Op::Put { id, value, digest, kind } => self.put(cx, asker, id, value, digest, kind),
            Op::Hold(objects) => self.shard_log.commit(cx, borrow_route::hold(cx, self.shard_log, by, objects)),
            Op::Release(objects) => self.shard_log.commit(cx, Record::Release { by: lease, objects }),
            Op::Pin(object) => self.shard_log.commit(cx, Record::Pin { by, object }),
            Op::Cancel(cancel) => self.shard_log.commit(cx, Record::Cancel { by, cancel }),
            Op::Consume { task, count } => self.shard_log.commit(cx, Record::Consume { by, task, count }),
            Op::Unrepeatable | Op::AcceptEviction(_) | Op::ExitRecord(_) | Op::Hinted { .. } | Op::Flush => {}
            Op::Append(append) => self.append(cx, asker, lease, *append),
            Op::Synced(receipt) => self.handle_receipt(cx, asker, lease, receipt, true),
            Op::SyncedOpen(receipt) => self.handle_receipt(cx, asker, lease, receipt, false),
            Op::AwaitSave => self.await_save(asker),
            // One that is among another's requests. Its session router sees to any other.
            Op::OutputSnapshot(_) => cx.reply(id.session, Reply::OutputSnapshot { is_kept: false }),
            Op::Inexact(reason) => {
                output_snapshots::pass_inexact(cx, self.shard_log, self.executor, id.session, reason)
            }
            Op::Obstructed(reason) => self.fail_obstructed(cx, asker, reason),
            Op::WroteToValue if self.executor.fail_for_write(cx, self.shard_log, id.session, reader.task) => {
                self.end_process(asker)
            }
            Op::WroteToValue => {}
            Op::StaleLook => self.handle_stale_look(cx, asker),
            Op::Uncover => output_snapshots::uncover(cx, self.shard_log, self.executor, id.session),

            Op::Get(objects) => self.get(cx, asker, objects),
            Op::Wait { objects, count, timeout, until_error, fetches } => {
                self.wait(cx, asker, Wait { objects, count: count as usize, timeout, until_error, fetches })
            }
            Op::AwaitRoom { below } => self.await_room(cx, asker, below),
            Op::Abandon(number) => self.reads.close(self.shard_log, self.executor, ReadId { number, ..id }),
            Op::Describe => self.surveys.start(cx, self.shard_log.shard, Some(id), None, Vec::new()),
            Op::ListMembers => Surveys::describe(cx, id, &Default::default()),
            Op::ListLatestMembers => self.surveys.describe_latest(cx.now, id),
            Op::KeepGpus(former) => self.keep_gpus(cx, asker, former),
            Op::MayRecord(_) => cx.reply(id.session, Reply::Ready { number: id.number, indices: Vec::new() }),
            Op::IsNextInHistory(digest) => self.tell_if_next_in_history(cx, asker, digest),
            Op::IsCall(task) => self.tell_if_call(cx, asker, task),

            Op::Follow(task) => self.executor.workers.follow(id.session, task),
            Op::InputStream(input_stream) => self.set_input_stream(asker, input_stream),
            Op::Inputs { piece, is_provisional, has_marker } => {
                self.add_inputs(cx, asker, piece, is_provisional, has_marker)
            }
            Op::Finish(finish) => self.finish(cx, asker, finish),
            Op::Yield(yielded) => self.add_item(cx, asker, yielded),
            Op::Withdraw => self.withdraw(cx, asker),
            Op::Turns(piece) => self.add_turns(cx, asker, piece),
            Op::Begin => self.executor.handle_begin(id.session, reader.task),
            Op::ReadCancellation => self.note_cancellation_read(cx, asker),
            Op::Interrupted => self.note_interruption(cx, asker),
            Op::KeepInputs => self.keep_inputs(asker),
            Op::HasChanged(when) => self.note_change(asker, when),
            Op::Dying => self.executor.crash_evidence.handle_dying(id.session, reader.task),
            Op::Unsure if reader.task.is_some() => self.doubt_step(cx, asker),
            Op::Unsure => self.doubt_actor(cx, asker),
            Op::ReadAfresh => self.note_read_afresh(asker),
            Op::ExpectShutdownHook if self.executor.actor_on(id.session).is_none() => {
                self.interruptions.expect_shutdown_hook(id.session)
            }
            Op::ExpectShutdownHook => self.expect_actors_shutdown_hook(cx, asker),
            Op::Retire => self.interruptions.retire(self.executor, id.session),
            Op::Outdated => cx.outbox.push(Output::Dismiss(id.session)),
            Op::Preparing => self.executor.handle_preparing(cx, self.shard_log, id.session, reader.task),
            Op::Decline => self.decline(cx, asker),
            Op::Checkpoint { state, took_us } => self.keep_checkpoint(cx, asker, state, took_us),
            Op::LetGo(actors) => self.executor.let_go(cx, self.shard_log, id.session, actors),
            Op::Disown => self.disown(cx, asker),
            Op::BeginCheckpoint => self.begin_checkpoint(cx, asker),
            Op::EndCheckpoint(capture) => self.end_checkpoint(cx, asker, lease, capture),
            Op::FindReference { kind, proposed } => self.find_reference(cx, asker, kind, proposed),
            Op::Restored => self.handle_restored(cx, asker),
            Op::KnowsLead => self.note_new_engine(cx, asker),
            Op::Unfit => captures::handle_unfit(cx, self.shard_log, self.executor, id.session, reader.task, None),
            Op::UnfitBut(node) => {
                captures::handle_unfit(cx, self.shard_log, self.executor, id.session, reader.task, Some(node))
            }
            Op::Exit { .. } if captures::handle_failure(cx, self.shard_log, self.executor, id.session) => {}
            Op::Exit { reason } => self.exit(cx, asker, reason),
            Op::Notify { driver, notice } => self.notify(cx, asker, driver, notice),
            Op::Warn { driver, warning } => self.shard_log.commit(cx, Record::Warn(driver, warning)),
            Op::Diverge { reason } => self.diverge(cx, asker, reason),
            Op::Repeat { reason } => self.refuse_repeat(cx, asker, reason),
            Op::WillAppend(append) => self.check_native_append(cx, asker, append),
            Op::HasAppended(append) => self.note_native_append(asker, append),
            Op::KeepRecording { name } => self.keep_recording(cx, asker, name),
            Op::Remark(remark) => {
                if let By::Lease { caller, .. } = lease {
                    cx.event_buffer.note_remark(cx.now, caller, *remark);
                }
            }
        }
    }

    /// If the asker runs ahead. So it may if it is a worker's thread, or its lease, and no step.
    fn visibility_ahead(&self, Asker { id, reader, .. }: Asker) -> Option<Visibility> {
        let is_thread = reader.task.is_none() && reader.visibility != Visibility::Driver;
        let visibility =
            if is_thread { self.executor.visibility_of(self.shard_log, id.session) } else { reader.visibility };
        visibility.is_ahead().then_some(visibility)
    }

    fn is_open(&self, step: StepId) -> bool {
        self.shard_log.tables().work_item(step.work_item).is_some_and(|work_item| work_item.is_open(step.index))
    }

    fn is_replaying(&mut self, Asker { id, reader, .. }: Asker) -> bool {
        self.executor.attempt(id.session, reader.task).is_some_and(|attempt| attempt.is_replaying())
    }

    /// Not only the attempt goes, since its process may hold what the replay did otherwise.
    fn end_process(&mut self, Asker { id, reader, .. }: Asker) {
        reader.task.into_iter().for_each(|task| self.executor.require_cold_worker(self.shard_log, task));
        self.interruptions.silence(id.session);
    }
}
