//! Turns one request of a client into records and replies.

use std::sync::Arc;

use upwell_protocol::session::{CallSite, Notice, Op, PutKind, Reply, Request};
use upwell_protocol::watch::{Subject, What};
use upwell_protocol::{
    Body, CallerId, Demand, Digest, Durability, Duration, Failure, Kind, Lsn, ObjectId, Placement, SessionId, Spec,
    TaskId,
};
use upwell_store::tables::{Answer, By, Job, Record, StepId, Tables, is_news};

use super::background;
use super::long_history::warn_if_long;
use super::pairing::Pairing;
use super::reads::{ReadId, Reader, Reads, Wait};
use super::throttle::Throttle;
use crate::context::Context;
use crate::shard::execution::{
    Asks, Executor, Interruptions, Question, Verdict, captures, cuts, judge_background, unwinding,
};
use crate::shard::log::{AT_ONCE, Deferred, Ledger, Mark, Sight, borrow_route, name_route};
use crate::shard::placement::Surveys;
use crate::shard::upkeep::Keeper;
use crate::{Output, Recording};

/// A backlog is long from this small a part of what slows its caller, since a log holds it some three times over.
const CROWDED_RATIO: u64 = 4;
/// A younger task is never held back. It is probably a branch of a recursion, and its core would only go to another.
const YOUNG_TASK: Duration = Duration::from_millis(250);

/// The parts of a shard that serve requests.
pub(crate) struct Desk<'a> {
    pub ledger: &'a mut Ledger,
    pub executor: &'a mut Executor,
    pub interruptions: &'a mut Interruptions,
    pub keeper: &'a mut Keeper,
    pub pairing: &'a mut Pairing,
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

impl Desk<'_> {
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
        let is_repeat = driver && is_repeat(self.ledger.tables(), caller, &request);
        let Request { number, within, confirm, op } = request;
        let (id, tables) = (ReadId { session, number }, self.ledger.tables());
        let followed = matches!(op, Op::Submit { .. }).then(|| self.executor.followed.remove(&session)).flatten();
        // A thread that C has started follows nothing, and takes its place in the task that its process is running.
        let job = self.executor.actor_on(session).or_else(|| self.executor.waiter(session, followed));
        let lease = By::Lease { caller, number, driver, job };
        let step = self.executor.attempt(session, within).map(|attempt| attempt.step);
        let step = step.and_then(|step| Some((step, Sight::of_step(tables, step)?)));
        // The job has just ended, say for what its replay did. Made on the lease, these could be made a second time.
        if step.is_none() && matches!(op, Op::Submit { .. }) && self.executor.attempt(session, within).is_some() {
            return;
        }
        let asker = match step {
            Some((step, sight)) => {
                Asker { id, reader: Reader { task: within, sight }, by: By::Step { step, slot: None } }
            }
            None => {
                // A process that has been restored from a cut goes on naming it as its first session did.
                let is_background = within.is_some_and(|id| id == id.caller.background());
                let host = self.executor.host_on(session).filter(|_| is_background);
                let living = host.map(|host| host.job).filter(|job| tables.job(*job).is_some_and(|job| !job.is_dead()));
                let by = living.map_or(lease, |job| By::Step { step: StepId::background(job), slot: None });
                let sight = if driver { Sight::Driver } else { Sight::Undeclared };
                Asker { id, reader: Reader { task: None, sight }, by }
            }
        };
        let deadline = match &op {
            Op::Submit { spec, .. } if confirm => self.pairing.handle_submission(cx.now, session, spec),
            _ => AT_ONCE,
        };
        if self.fails_trial(cx, asker, &op) {
            return self.end_process(asker);
        }
        let is_pin = matches!(op, Op::Pin(_));
        if !is_repeat {
            self.ledger.private.note_request(&op);
            if let Some(attempt) = self.executor.attempt(session, asker.reader.task) {
                attempt.outputs += u64::from(op.is_output());
            }
            if let Some(host) = self.executor.host_on(session) {
                host.outputs += u64::from(op.is_output() && !matches!(op, Op::Turns(_)));
                host.submissions += u64::from(matches!(op, Op::Submit { .. }));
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
                    self.executor.withdraw(cx, self.ledger, self.keeper, task, failure);
                }
                (Op::MayRecord(_), Some(failure)) => {
                    cx.reply(session, Reply::Stuck { number, reason: failure.to_string() });
                }
                (op, _) => self.carry_out(cx, asker, lease, op),
            }
            if self.executor.host_on(session).is_some_and(|host| host.must_end) {
                self.interruptions.silence(session);
            }
        }
        if confirm && !self.interruptions.is_silenced(session) {
            self.ledger.flush_by(Mark::Mirrored, self.ledger.appended(), deadline);
            self.confirm(cx, id, driver, is_pin);
        }
    }

    fn confirm(&mut self, cx: &Context, ReadId { session, number }: ReadId, driver: bool, is_pin: bool) {
        let (ledger, confirmation) = (&mut *self.ledger, |mark| Deferred::Confirm(session, (mark, number)));
        let (lsn, has_two_marks) = (ledger.appended(), cx.view.charter.durability == Durability::Memory);
        if !has_two_marks {
            return ledger.defer(Mark::Saved, lsn, confirmation(Mark::Saved));
        }
        // An ID that is written down outlasts any power cut. So must a refusal, which no confirmation may overtake.
        if is_pin || !ledger.is_saved(ledger.last_refusal) {
            return ledger.wait_for(Mark::Saved, lsn, confirmation(Mark::Saved));
        }
        ledger.defer(Mark::Mirrored, lsn, confirmation(Mark::Mirrored));
        if driver {
            ledger.defer(Mark::Saved, lsn, confirmation(Mark::Saved));
        }
    }

    fn carry_out(&mut self, cx: &mut Context, asker: Asker, lease: By, op: Op) {
        let Asker { id, reader, by } = asker;
        match op {
            Op::Submit { spec, digest, site } => self.submit(cx, asker, spec, (digest, site)),
            Op::Put { id, value, kind: PutKind::Input | PutKind::File, .. } => {
                if matches!(by, By::Step { .. }) {
                    self.ledger.commit(cx, Record::Put { by, id, value, program: None, is_arguments: false });
                }
            }
            Op::Put { id, value, digest, kind } => {
                let refusal = if let Body::Failure(failure) = &value.body { Some(failure.clone()) } else { None };
                let program = match self.sight_ahead(asker).unwrap_or(reader.sight) {
                    Sight::Ahead(program) => Some(program),
                    Sight::Driver => Some(id.caller),
                    _ => None,
                };
                let is_arguments = kind == PutKind::Arguments && reader.sight == Sight::Driver && refusal.is_none();
                let put = |by, _| Record::Put { by, id, value, program, is_arguments };
                self.make(cx, asker, id, (digest, None, Asks::Put), put);
                refusal.into_iter().for_each(|failure| self.tell_of_refusal(asker, id, failure));
            }
            Op::Hold(objects) => self.ledger.commit(cx, borrow_route::hold(cx, self.ledger, by, objects)),
            Op::Release(objects) => self.ledger.commit(cx, Record::Release { by: lease, objects }),
            Op::Pin(object) => self.ledger.commit(cx, Record::Pin { by, object }),
            Op::Cancel(cancel) => self.ledger.commit(cx, Record::Cancel { by, cancel }),
            Op::Consume { task, count } => self.ledger.commit(cx, Record::Consume { by, task, count }),
            Op::Unrepeatable | Op::AcceptDormancy(_) | Op::Will(_) => {}
            Op::Flush => {}
            // One that is among another's requests. Its reception sees to any other.
            Op::Cut(_) => cx.reply(id.session, Reply::Cut { is_kept: false }),
            Op::Uncover => cuts::uncover(cx, self.ledger, self.executor, id.session),

            Op::Get(objects) => {
                self.pairing.handle_get(cx.now, id.session, &objects);
                self.hold_strays(cx, by, &objects);
                let is_thread = reader.task.is_none() && reader.sight != Sight::Driver;
                let sight = if is_thread { self.executor.sight_of(self.ledger, id.session) } else { reader.sight };
                self.reads.get(cx, self.ledger, self.executor, id, Reader { sight, ..reader }, objects);
            }
            Op::Wait { objects, count, timeout, until_error, fetches } => {
                self.hold_strays(cx, by, &objects);
                let sight = self.sight_ahead(asker).unwrap_or(reader.sight);
                self.reads.wait(
                    cx,
                    self.ledger,
                    self.executor,
                    id,
                    Reader { sight, ..reader },
                    Wait { objects, count: count as usize, timeout, until_error, fetches },
                );
            }
            Op::AwaitRoom { below } => {
                if self.is_replaying(asker) {
                    self.throttle.release(id.session);
                }
                let held = self.throttle.handle_request_for_room(id.session);
                if let Some((_, after)) = held {
                    cx.chronicle.totals.held_back += 1;
                    cx.reply(id.session, Reply::SlowDown { after });
                }
                if self.ledger.tables().unfinished() >= below / CROWDED_RATIO {
                    cx.reply(id.session, Reply::Crowded);
                }
                let below = held.map_or(below, |(cap, _)| cap.min(below));
                self.reads.await_room(cx, self.ledger, self.executor, id, reader, below)
            }
            Op::Abandon(number) => self.reads.close(self.ledger, self.executor, ReadId { number, ..id }),
            Op::Describe => self.surveys.start(cx, self.ledger.shard, Some(id), None, Vec::new()),
            Op::ListMembers => Surveys::describe(cx, id, &Default::default()),
            Op::KeepGpus(former) => {
                let indices = self.executor.keep_gpus(id.session, &former);
                cx.reply(id.session, Reply::Ready { number: id.number, indices });
            }
            Op::MayRecord(_) => cx.reply(id.session, Reply::Ready { number: id.number, indices: Vec::new() }),
            Op::IsCall(task) => {
                let indices = Vec::from_iter(self.ledger.tables().is_call(task).then_some(0));
                cx.reply(id.session, Reply::Ready { number: id.number, indices });
            }

            Op::Follow(task) => _ = self.executor.followed.insert(id.session, task),
            Op::Branch(branch) => {
                if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
                    attempt.branch = branch;
                }
            }
            Op::Inputs { piece, is_provisional, has_marker } => {
                if let By::Step { step, .. } = by
                    && self.ledger.tables().job(step.job).is_some_and(|job| job.is_open(step.index))
                {
                    self.ledger.commit(cx, Record::Inputs { step, piece, is_provisional, has_marker });
                }
            }
            Op::Finish(finish) => {
                let has_failed = finish.results.iter().any(|result| result.is_error);
                let must_end = self.executor.replay(id.session, reader.task).is_some_and(|mut replay| {
                    (replay.ends_otherwise(self.ledger, finish.digest) && replay.turns_to_reserve(cx, self.ledger))
                        || (has_failed && replay.doubts_error(self.ledger))
                });
                let is_open =
                    |step: &StepId| self.ledger.tables().job(step.job).is_some_and(|it| it.is_open(step.index));
                let call = if let By::Step { step, .. } = by { Some(step).filter(|it| it.index > 0) } else { None };
                if must_end
                    || call
                        .filter(is_open)
                        .is_some_and(|call| cuts::outruns_replay(cx, self.ledger, self.executor, call))
                {
                    self.end_process(asker);
                } else if let Some(task) = reader.task {
                    self.executor.finish(cx, self.ledger, self.keeper, task, finish);
                }
            }
            Op::Yield(yielded) => {
                if let Some(attempt) = reader.task.and_then(|task| self.executor.attempts.get_mut(&task)) {
                    attempt.items = attempt.items.max(yielded.index.saturating_add(1));
                }
                if let (By::Step { step, .. }, Some(_)) = (by, reader.task)
                    && let Some(job) =
                        self.ledger.tables().job(step.job).filter(|job| is_news(job, step.index, &yielded))
                {
                    let differs = yielded.index < job.yielded(step.index);
                    if (differs && cuts::turn_to_reserve(cx, self.ledger, step.job))
                        || cuts::outruns_replay(cx, self.ledger, self.executor, step)
                    {
                        return self.end_process(asker);
                    }
                    let replay = self.executor.replay(id.session, reader.task).filter(|_| differs);
                    if !replay.is_some_and(|mut replay| replay.pass_over_items(cx, self.ledger)) {
                        self.ledger.commit(cx, Record::Yield { step, yielded });
                    }
                }
            }
            Op::Withdraw => {
                if let Some(task) = reader.task {
                    self.executor.withdraw(cx, self.ledger, self.keeper, task, None);
                }
            }
            Op::Turns(piece) => {
                let Some(host) = self.executor.host_on(id.session).filter(|host| !host.keeps_no_history) else {
                    return;
                };
                let (job, had_new_turns) = (host.job, std::mem::replace(&mut host.has_new_turns, true));
                if !had_new_turns {
                    self.executor.alarms.insert((cx.now, job));
                }
                if self.ledger.tables().job(job).is_some() {
                    self.ledger.commit(cx, Record::Turns { job, piece });
                }
            }
            Op::Begin => self.executor.handle_begin(id.session, reader.task),
            Op::Dying => self.executor.testimony.handle_dying(id.session, reader.task),
            Op::Unsure if reader.task.is_some() => {
                if matches!(by, By::Step { step, .. } if cuts::turn_to_reserve(cx, self.ledger, step.job)) {
                    self.end_process(asker);
                }
            }
            Op::Unsure => {
                if let Some(host) = self.executor.host_on(id.session) {
                    host.is_unsure = true;
                }
            }
            Op::ReadAfresh => {
                if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
                    attempt.has_read_afresh = true;
                }
            }
            Op::Retire => self.interruptions.retire(self.executor, id.session),
            Op::Outdated => cx.outbox.push(Output::Dismiss(id.session)),
            Op::Decline => {
                if let Some(task) = reader.task {
                    self.executor.take_back(cx.now, self.ledger, task);
                }
            }
            Op::Checkpoint { state, took_us } => {
                let host = self.executor.host_on(id.session).filter(|_| state.is_some());
                if host.is_some_and(|host| !background::handle_checkpoint(cx, self.ledger, host)) {
                    return;
                }
                let took = Duration::from_micros(took_us.into());
                self.executor.handle_checkpoint(cx, self.ledger, self.keeper, id.session, state, took)
            }
            Op::LetGo(actors) => self.executor.let_go(cx, self.ledger, id.session, actors),
            Op::Disown => {
                if let Some(host) = self.executor.host_on(id.session) {
                    host.disown(cx, self.ledger)
                }
            }
            Op::BeginCheckpoint => {
                let host = self.executor.host_on(id.session).filter(|_| reader.task.is_none());
                if host.is_none_or(|host| background::handle_checkpoint(cx, self.ledger, host)) {
                    captures::begin(cx, self.ledger, self.executor, id.session, reader.task)
                }
            }
            Op::EndCheckpoint(capture) => {
                self.executor.handle_image_written(cx.now, id.session);
                self.executor.drafts.end(cx, self.ledger, self.keeper, (id.session, lease), capture.map(|it| *it));
                captures::advance(cx, self.ledger, self.keeper, self.executor, id.session)
            }
            Op::FindReference { kind, proposed } => {
                let (executor, number) = (&mut *self.executor, id.number);
                let found = executor.references.find(
                    cx.now,
                    (self.ledger.tables(), &executor.drafts),
                    kind,
                    (proposed, id.session),
                );
                let identity = found.map(|id| Reply::Identity { number, id, replaying: false });
                cx.reply(id.session, identity.unwrap_or(Reply::Ready { number, indices: Vec::new() }));
            }
            Op::Restored => {
                captures::handle_restored(cx, self.ledger, self.keeper, self.executor, self.interruptions, id.session)
            }
            Op::Unfit => captures::handle_unfit(cx, self.ledger, self.executor, id.session, reader.task),
            Op::Exit { .. } if captures::handle_failure(cx, self.ledger, self.executor, id.session) => {}
            Op::Exit { reason } => {
                let task = self.executor.restoring.get(&id.session).and_then(|task| self.ledger.tables().job(*task));
                if let Some(spec) = task.map(Job::spec) {
                    let failure = Failure::ReplayDiffered { function: spec.label.clone(), difference: reason };
                    return self.ledger.commit(cx, Record::Fail { job: spec.id, failure });
                }
                let job = self.executor.actor_on(id.session).and_then(|actor| self.ledger.tables().job(actor));
                if let Some(actor) = job.and_then(|job| job.actor.as_ref()) {
                    self.ledger.commit(cx, Record::Fail { job: actor.spec.id, failure: actor.died(reason) });
                }
            }
            Op::Notify { notice: Notice::Stdout { text, .. } | Notice::Stderr { text, .. }, .. }
                if !self.executor.is_new_output(id.session, &text) => {}
            Op::Notify { driver, notice } => cx.notify(driver, notice),
            Op::Warn { driver, warning } => self.ledger.commit(cx, Record::Warn(driver, warning)),
            Op::Diverge { reason } => {
                if let Some(mut replay) = self.executor.replay(id.session, reader.task) {
                    replay.report(cx, self.ledger, reason);
                    if replay.attempt.must_end {
                        self.end_process(asker);
                    }
                } else if let Some(host) = self.executor.host_on(id.session) {
                    judge_background(cx, self.ledger, host, &reason);
                }
            }
            Op::KeepRecording { name } => {
                if let (By::Step { step, .. }, Some(_)) = (by, reader.task) {
                    let sent = self.executor.hosts.get(&step.job).and_then(|host| host.next);
                    let recording = Recording::of(cx, self.ledger.tables(), step, sent, name);
                    cx.outbox.outputs.extend(recording.map(|it| Output::Keep(it.into())));
                }
            }
            Op::Remark(remark) => {
                if let By::Lease { caller, .. } = lease {
                    cx.chronicle.note_remark(cx.now, caller, *remark);
                }
            }
        }
    }

    /// If the asker runs ahead. So it may if it is a worker's thread, or its lease, and no step.
    fn sight_ahead(&self, Asker { id, reader, .. }: Asker) -> Option<Sight> {
        let is_thread = reader.task.is_none() && reader.sight != Sight::Driver;
        let sight = if is_thread { self.executor.sight_of(self.ledger, id.session) } else { reader.sight };
        sight.is_ahead().then_some(sight)
    }

    /// A step is not told, since its replay would not be.
    fn tell_of_refusal(&mut self, asker: Asker, id: TaskId, failure: Failure) {
        if matches!(asker.by, By::Lease { .. }) {
            let reply = Reply::Refused { id, failure };
            self.ledger.last_refusal = self.ledger.appended();
            self.ledger.wait_for(Mark::Saved, self.ledger.appended(), Deferred::Reply(asker.id.session, reply.into()));
        }
    }

    /// A step may read a ref that an earlier one left in a global variable, and that nothing here holds any more.
    fn hold_strays(&mut self, cx: &mut Context, by: By, objects: &[ObjectId]) {
        if !matches!(by, By::Step { .. }) {
            return;
        }
        let strays: Vec<_> =
            objects.iter().copied().filter(|id| !self.ledger.tables().objects().contains(*id)).collect();
        if !strays.is_empty() {
            self.ledger.commit(cx, borrow_route::hold(cx, self.ledger, by, strays));
        }
    }

    fn submit(&mut self, cx: &mut Context, asker: Asker, spec: Arc<Spec>, (digest, site): (Digest, Option<CallSite>)) {
        let (proposed, callee) = (spec.id, spec.callee());
        // A group may be removed by others, and a node may not come back.
        let can_always_run = spec.group().is_none()
            && !matches!(spec.demand(), Some(Demand { placement: Placement::Node { soft: false, .. }, .. }));
        self.push_back_if_overloaded(cx, asker, &spec);
        self.reads.handle_submission(cx, self.ledger, asker.id.session, &spec);
        if callee.is_none() && self.is_replaying(asker) {
            self.executor.redone.insert(asker.id.session, proposed);
        }
        if matches!(spec.kind, Kind::Lookup(_)) {
            name_route::review(cx, self.ledger);
        }
        let asked = spec.clone();
        let question = (digest, site, Asks::Submission(&asked));
        let id = self.make(cx, asker, proposed, question, |by, divergence| match divergence {
            Some(failure) => Record::Refuse { by, spec, failure },
            None => Record::Submit { by, spec },
        });
        if asked.is_declared_task()
            && can_always_run
            && id == proposed
            && let Some(parent) = self.executor.attempt(asker.id.session, asker.reader.task)
            && self.ledger.tables().step(parent.step).is_some_and(|step| step.spec.is_declared_task())
        {
            parent.private.push(id);
            self.ledger.private.add(id);
        }
    }

    fn is_replaying(&mut self, Asker { id, reader, .. }: Asker) -> bool {
        self.executor.attempt(id.session, reader.task).is_some_and(|attempt| attempt.replaying)
    }

    /// A replay adds no work.
    fn push_back_if_overloaded(&mut self, cx: &mut Context, asker: Asker, spec: &Spec) {
        let session = asker.id.session;
        if self.is_replaying(asker)
            || !self.throttle.handle_submission(cx.now, self.ledger.tables().unfinished(), session, spec)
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
            cx.chronicle.note(cx.now, Subject::Job(spec.id, spec.label.clone()), What::HeldBack);
        }
        if self.throttle.hold(cx.now, session) {
            cx.reply(session, Reply::SlowDown { after: 1 });
        }
    }

    /// See [`unwinding::fails_trial`]. Whether a submission is new is known only later.
    fn fails_trial(&mut self, cx: &mut Context, asker: Asker, op: &Op) -> bool {
        let (By::Step { step, .. }, Op::Finish(_) | Op::Yield(_) | Op::Inputs { is_provisional: true, .. }) =
            (asker.by, op)
        else {
            return false;
        };
        let is_new = |job: &Job| match op {
            Op::Yield(yielded) => is_news(job, step.index, yielded),
            _ => job.is_open(step.index),
        };
        self.ledger.tables().job(step.job).is_some_and(|job| job.has_call_on_trial() && is_new(job))
            && unwinding::fails_trial(cx, self.ledger, self.executor, step.job)
    }

    /// Not only the attempt goes, since its process may have cached a wrong reply.
    fn end_process(&mut self, Asker { id, reader, .. }: Asker) {
        reader.task.into_iter().for_each(|task| self.executor.keep_findings(self.ledger, task));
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
            let host = self.executor.host_on(session).filter(|host| host.trial.is_some());
            let past = host.filter(|host| host.has_background_caught_up());
            if let (Some(actor), Asks::Submission(_)) = (past.map(|host| host.job), asks)
                && unwinding::fails_trial(cx, self.ledger, self.executor, actor)
            {
                self.end_process(asker);
                return proposed;
            }
            let is_new = self.executor.host_on(session).is_some_and(|host| host.has_background_caught_up());
            if let (true, By::Step { step, .. }, Asks::Submission(_)) = (is_new, asker.by, asks)
                && cuts::outruns_replay(cx, self.ledger, self.executor, step)
            {
                self.end_process(asker);
                return proposed;
            }
            if let Some(host) = self.executor.host_on(session).filter(|_| matches!(asker.by, By::Step { .. })) {
                return background::make(cx, self.ledger, host, asker.id, (proposed, digest, site), |by| {
                    record(by, None)
                });
            }
            self.ledger.commit(cx, record(asker.by, None));
            return proposed;
        };
        let step = replay.attempt.step;
        let verdict = replay.consult(cx, self.ledger, Question { branch: replay.attempt.branch, digest, site, asks });
        let Some(verdict) = verdict else {
            if replay.attempt.must_end {
                self.end_process(asker);
            }
            return proposed;
        };
        if matches!((&verdict, asks), (Verdict::New(_), Asks::Submission(_)))
            && (unwinding::fails_trial(cx, self.ledger, self.executor, step.job)
                || cuts::outruns_replay(cx, self.ledger, self.executor, step)
                || (asks.is_call() && unwinding::ends_stray_task(cx, self.ledger, self.executor, step)))
        {
            self.end_process(asker);
            return proposed;
        }
        let attempt = self.executor.attempt(session, asker.reader.task).expect("it gave the verdict");
        if let Verdict::New(by) = verdict {
            warn_if_long(cx, self.ledger, by);
        }
        let (id, record) = match verdict {
            Verdict::Known(Answer::Made(id)) => (id, None),
            Verdict::New(by) => (proposed, Some(record(by, None))),
            Verdict::Known(Answer::Ready(_)) | Verdict::Diverged => {
                let function = self.ledger.tables().step(step).expect("it gave the verdict").spec.label.clone();
                (proposed, Some(record(asker.by, Some(Failure::Diverged { function }))))
            }
        };
        let is_implied = record.is_none();
        if let Some(record) = record {
            self.ledger.commit(cx, record);
        }
        let saved_at = match asker.reader.sight {
            Sight::Ahead(_) => Lsn(0),
            _ if is_implied => attempt.began,
            _ => self.ledger.appended(),
        };
        if attempt.replaying {
            if let Some(news) = self.ledger.tables().step(attempt.step).and_then(|it| attempt.news_of_catching_up(it)) {
                cx.reply(session, news);
            }
            attempt.replaying =
                self.ledger.tables().step(attempt.step).is_some_and(|step| attempt.has_more_to_replay(step));
            let identity = Reply::Identity { number, id, replaying: attempt.replaying };
            self.ledger.wait_for(Mark::Mirrored, saved_at, Deferred::Reply(session, identity.into()));
        }
        id
    }
}
