//! Runs a shard's jobs on this node's workers. A shard that is away from home gives it nothing to do.

use std::collections::{BTreeSet, VecDeque};

use upwell_protocol::session::{BUNDLE_LIFE, Finish, Reply};
use upwell_protocol::{Duration, Failure, Map, ObjectId, Resources, SessionId, TaskId, Time, Value, earliest};
use upwell_scheduler::{Mobility, RunTime, RunTimes};
use upwell_store::tables::{Crash, During, Job, MoveReason, Progress, Reach, Record, StepId};

use super::actor::Host;
use super::attempt::Attempt;
use super::blame::{Blame, Testimony};
use super::checkpoints::{Drafts, Effort, Pacer, References, fallbacks};
use super::divergence::Replay;
use super::interruptions::FAREWELL_TIMEOUT;
use super::lateness::{self, Lateness};
use super::lines::Lines;
use super::matcher::{Findings, Matcher};
use super::memory_kills::{self, MemoryKills};
use super::pooling::Pooling;
use super::recording::record_crash;
use super::staffing::Staffing;
use super::vitals::Vitals;
use super::{bundle, captures, carriers, cuts, outcome, unwinding};
use crate::Output;
use crate::context::Context;
use crate::shard::log::{Ledger, Sight, Waiter};
use crate::shard::placement::{arrival_of, is_pinned, mobility_of};
use crate::shard::upkeep::Keeper;

/// Asking for this many values takes some milliseconds. All of a long history's would silence the node for seconds.
const MAX_FETCHED_AHEAD: usize = 16 << 10;
/// An actor is never given up for being killed, so from its third death in a row each restart waits this much longer.
const BACKOFF_STEP: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

pub(crate) struct Executor {
    pub pooling: Pooling,
    pub staffing: Staffing,
    pub run_times: RunTimes,
    /// By the ID of the step's own spec, which is what a worker quotes.
    pub attempts: Map<TaskId, Attempt>,
    pub hosts: Map<TaskId, Host>,
    hosted_by: Map<SessionId, TaskId>,
    /// The task that each other worker is running.
    running: Map<SessionId, TaskId>,
    /// The tasks that have been made dormant and have not run since, with what each has printed.
    dormant: Map<TaskId, Lines>,
    checkpoints: Pacer,
    pub drafts: Drafts,
    pub references: References,
    /// The workers that are loading a task's savepoint.
    pub restoring: Map<SessionId, TaskId>,
    pub testimony: Testimony,
    pub memory_kills: MemoryKills,
    /// Of the steps that have been begun again for the sake of a guess, by the IDs of their specs.
    findings: Map<TaskId, (StepId, Findings)>,
    /// Actors whose workers keep dying get no other before this.
    backoffs: Map<TaskId, Time>,
    /// For an actor whose worker was aborted, the first call that no worker has been sent.
    never_sent: Map<TaskId, u64>,
    pub lateness: Lateness,
    /// What each worker has said in an [`upwell_protocol::session::Op::Follow`], until its next submission.
    pub followed: Map<SessionId, TaskId>,
    /// For each worker, the last task that it submitted while it was replaying. Such tasks redo lost work too.
    pub redone: Map<SessionId, TaskId>,
    /// When to look at a job again, for the sake of an actor's checkpoint.
    pub alarms: BTreeSet<(Time, TaskId)>,
    /// Large results are always copied, and actors take no more calls unless they cannot move.
    pub is_draining: bool,
    pub started_where_made: u64,
    pub started_for_others: u64,
    pub most_moves: u8,
}

impl Executor {
    pub fn new(resources: Resources) -> Self {
        Executor {
            pooling: Pooling::default(),
            staffing: Staffing::new(resources),
            run_times: RunTimes::default(),
            attempts: Map::default(),
            hosts: Map::default(),
            hosted_by: Map::default(),
            running: Map::default(),
            dormant: Map::default(),
            checkpoints: Pacer::default(),
            drafts: Drafts::default(),
            references: References::default(),
            restoring: Map::default(),
            testimony: Testimony::default(),
            memory_kills: MemoryKills::default(),
            findings: Map::default(),
            backoffs: Map::default(),
            never_sent: Map::default(),
            lateness: Lateness::default(),
            followed: Map::default(),
            redone: Map::default(),
            alarms: BTreeSet::new(),
            is_draining: false,
            started_where_made: 0,
            started_for_others: 0,
            most_moves: 0,
        }
    }

    pub fn enqueue(&mut self, now: Time, job: &Job, mobility: Mobility) {
        let code = job.spec().code();
        let arrival = arrival_of(job, self.run_times.estimate(code));
        let is_shut_out = mobility == Mobility::Free && self.staffing.local.shuts_out(&arrival.shape);
        let is_guest = is_shut_out && code.is_some_and(|code| self.run_times.welcomes_guest(code));
        let mobility = if is_guest { Mobility::Guest } else { mobility };
        match (mobility, job.last_move) {
            (Mobility::Free, Some(MoveReason::Overflow)) => self.staffing.local.push_visitor(now, arrival),
            _ => self.staffing.local.push(now, arrival, mobility),
        }
        if job.actor.is_none() {
            self.lateness.note_queued_task(now, job.spec().id);
        }
    }

    /// The attempt that a worker means, unless that is over.
    pub fn attempt(&mut self, session: SessionId, task: Option<TaskId>) -> Option<&mut Attempt> {
        self.attempts.get_mut(&task?).filter(|attempt| attempt.session == session)
    }

    /// The same, for a request that may differ from the attempt's history.
    pub fn replay(&mut self, session: SessionId, task: Option<TaskId>) -> Option<Replay<'_>> {
        let attempt = self.attempts.get_mut(&task?).filter(|attempt| attempt.session == session)?;
        let host = attempt.replaying.then(|| self.hosts.get_mut(&attempt.step.job)).flatten();
        Some(Replay { attempt, host })
    }

    /// For the threads that a worker's steps have started: they are declared, or run ahead, if all those steps do.
    pub fn sight_of(&self, ledger: &Ledger, session: SessionId) -> Sight {
        let tables = ledger.tables();
        let on_worker = self.attempts.values().filter(|attempt| attempt.session == session);
        let sights = on_worker.filter_map(|attempt| Sight::of_step(tables, attempt.step));
        let common = sights.reduce(|one, other| if one == other { one } else { Sight::Undeclared });
        let of_idle_actor = || Some(Sight::of(tables.job(self.actor_on(session)?)?.spec(), None));
        common.or_else(of_idle_actor).unwrap_or(Sight::Undeclared)
    }

    pub fn actor_on(&self, session: SessionId) -> Option<TaskId> {
        self.hosted_by.get(&session).copied()
    }

    pub fn job_on(&self, worker: SessionId) -> Option<TaskId> {
        [&self.hosted_by, &self.running, &self.restoring].into_iter().find_map(|jobs| jobs.get(&worker)).copied()
    }

    /// Only of what the worker has got past, since a step that it has yet to replay may come by another handle.
    pub fn let_go(&mut self, cx: &mut Context, ledger: &mut Ledger, worker: SessionId, mut actors: Vec<ObjectId>) {
        let attempts = self.attempts.values().filter(|attempt| attempt.session == worker && !attempt.replaying);
        let mut steps: Vec<_> = attempts.map(|attempt| attempt.step).collect();
        steps.sort_unstable();
        let host = self.actor_on(worker).and_then(|actor| self.hosts.get_mut(&actor));
        let Some(job) = host.as_ref().map(|host| host.job).or(steps.first().map(|step| step.job)) else { return };
        // A draft has counted the step's holds. The worker will speak again.
        let Some(state) = ledger.tables().job(job).filter(|_| !self.drafts.is_under_way(worker)) else { return };
        actors.retain(|id| *id != job.actor().object());
        let background = host.as_ref().filter(|host| state.background().is_some() && host.may_background_let_go());
        steps.extend(background.map(|_| StepId::background(job)));
        let Some(before) = host.map_or(Some(0), |host| host.let_go(state, &actors)) else { return };
        let running: Vec<_> =
            steps.iter().filter(|step| step.job == job && state.is_open(step.index)).map(|step| step.index).collect();
        if ledger.tables().would_let_go(job, Reach { before, running: &running }, &actors) {
            unwinding::note_dropped(cx, ledger, self, job, &actors);
            ledger.commit(cx, Record::LetGo { job, before, running, actors });
        }
    }

    pub fn is_busy(&self, worker: SessionId) -> bool {
        self.attempts.values().any(|attempt| attempt.session == worker)
    }

    pub fn host_on(&mut self, worker: SessionId) -> Option<&mut Host> {
        self.hosts.get_mut(self.hosted_by.get(&worker)?)
    }

    pub fn handle_begin(&mut self, worker: SessionId, task: Option<TaskId>) {
        self.testimony.handle_begin(worker);
        let outputs = self.host_on(worker).map_or(0, |host| host.outputs);
        if let Some(attempt) = self.attempt(worker, task) {
            (attempt.is_pending, attempt.outputs_before) = (false, outputs);
        }
    }

    /// Returns all of the node's GPUs, and first those that this worker's actor then has.
    pub fn keep_gpus(&mut self, worker: SessionId, former: &[u32]) -> Vec<u32> {
        self.hosted_by.get(&worker).map_or_else(Vec::new, |actor| self.staffing.local.exchange_gpus(*actor, former))
    }

    /// Starts all that can start.
    pub fn poll(&mut self, cx: &mut Context, ledger: &mut Ledger, keeper: &mut Keeper) {
        while let Some(&(_, job)) = self.alarms.first().filter(|(at, _)| *at <= cx.now) {
            self.alarms.pop_first();
            self.pump(cx, ledger, keeper, job);
        }
        self.backoffs.retain(|_, until| *until > cx.now);
        lateness::report(cx, ledger, self);
        while let Some(actor) = self.checkpoints.poll(cx.now) {
            match self.hosts.get_mut(&actor).is_some_and(Host::grant_checkpoint) {
                true => self.pump(cx, ledger, keeper, actor),
                false => self.checkpoints.withdraw(actor),
            }
        }
        let mut waiting = self.staffing.take_unstaffed().into_iter();
        while let Some(job) = waiting.next().or_else(|| self.staffing.start_next(cx.now, ledger)) {
            if !self.staff(cx, ledger, keeper, job) {
                self.staffing.await_worker(job);
            }
        }
        for variables in self.staffing.poll_starts(cx.now) {
            cx.outbox.push(Output::StartWorker(variables));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([
            self.alarms.first().map(|(at, _)| *at),
            self.checkpoints.deadline(),
            self.lateness.deadline(),
            self.staffing.deadline(),
        ])
    }

    pub fn drain(&mut self) {
        self.is_draining = true;
        self.alarms.extend(self.hosts.keys().map(|actor| (Time(0), *actor)));
    }

    /// The worker of an actor that can move now without replaying anything that a checkpoint could cover.
    pub fn packed_actor(&self, ledger: &Ledger) -> Option<SessionId> {
        let leaving = self.hosts.iter().filter(|(actor, host)| host.is_leaving && !is_pinned(ledger, **actor));
        let packed = leaving.filter(|(_, host)| self.is_packed(host));
        packed.map(|(_, host)| host.session).min()
    }

    pub fn is_packed(&self, host: &Host) -> bool {
        host.is_packed() && !self.drafts.is_under_way(host.session)
    }

    /// Whether nothing is running or about to, and only actors that cannot move are left.
    pub fn is_spent(&self, ledger: &Ledger) -> bool {
        let is_idle = self.attempts.is_empty() && self.restoring.is_empty() && self.staffing.has_no_queue();
        is_idle && self.hosts.keys().all(|actor| is_pinned(ledger, *actor))
    }

    /// Returns false if the job must go on waiting for a worker.
    fn staff(&mut self, cx: &mut Context, ledger: &mut Ledger, keeper: &mut Keeper, id: TaskId) -> bool {
        cuts::drop_if_behind(cx, ledger, id);
        unwinding::end_if_hopeless(cx, ledger, id);
        // What a job read before it moved stayed behind. Asked for one by one, each would cost a replay two letters.
        let held = ledger.tables().job(id).into_iter().flat_map(Job::held_by_steps);
        let left_behind: Vec<_> = held.take(MAX_FETCHED_AHEAD).collect();
        ledger.ask_for(cx, left_behind.iter().copied());
        let Some(job) = ledger.tables().job(id) else {
            self.dormant.remove(&id);
            self.never_sent.remove(&id);
            self.staffing.release(id);
            return true;
        };
        let (tenant, gpus) = (job.demand().tenant, self.staffing.local.gpus_of(id));
        if job.actor.is_some() {
            if self.backoffs.contains_key(&id) {
                return false;
            }
            let Some(session) = self.staffing.claim_unused(id, tenant) else { return false };
            unwinding::count_worker(cx, ledger, id);
            let job = ledger.tables().job(id).expect("that ends no actor");
            let background = ledger.tables().step(StepId::background(id)).map(|step| Matcher::new(&step.history));
            let mut host = Host::new(cx.now, id, session, gpus, background.unwrap_or_default());
            host.vitals = Vitals::begin(cx, job);
            host.keeps_no_history = job.spec().keeps_no_history();
            host.trial = unwinding::Trial::of(cx.now, job);
            host.arrange_turns(cx, job, self.never_sent.remove(&id));
            self.hosts.insert(id, host);
            self.hosted_by.insert(session, id);
            self.testimony.hand_over(session);
            carriers::tell_of_all(cx, ledger, session, &left_behind);
            self.pump(cx, ledger, keeper, id);
            return true;
        }
        if memory_kills::holds_back(cx.now, ledger, self, job) {
            return false;
        }
        // It may have moved since, but several nodes' workers may be killed together.
        if job.crashes() > 0 {
            self.staffing.require_new_worker(cx.now, id);
        }
        if job.is_captured() || job.current_chain().is_some() {
            return captures::restore_task(cx, ledger, self, id);
        }
        let (needs, sight) = (job.spec().needs.clone(), Sight::of_arguments(job.spec(), job.spec()));
        let Ok(values) = ledger.gather(cx, Waiter::Job(id), &needs, 0, sight) else {
            self.staffing.release(id);
            return true;
        };
        let must_be_cold = self.findings.contains_key(&id) || self.dormant.contains_key(&id);
        let Some((session, is_warm)) = self.staffing.claim_for_task(id, tenant, must_be_cold) else { return false };
        if self.redone.values().any(|last| last.caller == id.caller && id.position <= last.position) {
            cx.outbox.push(Output::Favour(session));
        }
        carriers::tell_of_all(cx, ledger, session, &left_behind);
        let step = StepId { job: id, index: 0 };
        bundle::prepare_replay(cx, ledger, session, step);
        let run = bundle::order(ledger, step, values, gpus);
        let may_lead = run.unhurried && run.gpus.is_empty();
        let (reply, followers) = match may_lead {
            true => bundle::lead(cx, ledger, &mut self.staffing.local, &self.run_times, run),
            false => (Reply::Run(run), VecDeque::new()),
        };
        let is_alone = followers.is_empty();
        let is_unannounced = is_alone && matches!(reply, Reply::Bundle(_));
        cx.reply(session, reply);
        self.begin_task(cx.now, ledger, id, session, followers);
        self.attempts.entry(id).and_modify(|attempt| (attempt.is_timed, attempt.is_pending) = (is_alone, true));
        self.attempts
            .entry(id)
            .and_modify(|attempt| (attempt.is_unannounced, attempt.is_warm) = (is_unannounced, is_warm));
        true
    }

    pub(super) fn begin_task(
        &mut self,
        now: Time,
        ledger: &Ledger,
        id: TaskId,
        session: SessionId,
        followers: VecDeque<TaskId>,
    ) {
        *(if id.owner() == ledger.shard { &mut self.started_where_made } else { &mut self.started_for_others }) += 1;
        let mut attempt = Attempt::new(ledger, StepId { job: id, index: 0 }, session, now);
        attempt.followers = followers;
        if let Some(lines) = self.dormant.remove(&id) {
            (attempt.has_woken, attempt.lines) = (true, lines);
        }
        *attempt.findings() = self.findings_of(id);
        if let Some(job) = ledger.tables().job(id) {
            attempt.depth = job.depth;
            self.most_moves = self.most_moves.max(job.moves);
        }
        self.attempts.insert(id, attempt);
        self.running.insert(session, id);
    }

    /// The attempt's process is about to be ended. The next has a cold one, and begins with what this has found out.
    pub fn keep_findings(&mut self, ledger: &Ledger, task: TaskId) {
        self.findings.retain(|_, (step, _)| ledger.tables().job(step.job).is_some_and(|job| job.is_open(step.index)));
        if let Some(attempt) = self.attempts.get_mut(&task) {
            self.findings.insert(task, (attempt.step, attempt.findings().clone()));
        }
    }

    fn findings_of(&self, task: TaskId) -> Findings {
        self.findings.get(&task).map(|(_, findings)| findings.clone()).unwrap_or_default()
    }

    /// Queues the rest of a running task's bundle again, since the task has turned out not to be brief.
    pub fn take_back(&mut self, now: Time, ledger: &Ledger, task: TaskId) {
        let followers = self.attempts.get_mut(&task).map(|attempt| std::mem::take(&mut attempt.followers));
        for job in followers.into_iter().flatten().rev().filter_map(|id| ledger.tables().job(id)) {
            self.staffing.local.put_back(now, arrival_of(job, RunTime::default()), mobility_of(job, ledger.shard));
        }
        if let Some(code) = ledger.tables().job(task).and_then(|job| job.spec().code()) {
            self.run_times.note(code, BUNDLE_LIFE);
        }
    }

    /// Something that the job lacked may have come.
    pub fn retry(&mut self, cx: &mut Context, ledger: &mut Ledger, keeper: &mut Keeper, id: TaskId) {
        if let Some(host) = self.hosts.get_mut(&id) {
            host.stalled = false;
            self.pump(cx, ledger, keeper, id);
        } else if let Some(task) = ledger.tables().job(id).filter(|job| job.actor.is_none()) {
            // Its arguments are here now, so here is best. Only this node knows what a dormant task has printed.
            let at_most = if self.dormant.contains_key(&id) { Mobility::Settled } else { Mobility::Reluctant };
            self.enqueue(cx.now, task, mobility_of(task, ledger.shard).min(at_most));
        } else {
            self.dormant.remove(&id);
        }
    }

    /// The task's worker is about to be ended, and it is not to be queued until [`Executor::retry`].
    pub fn make_dormant(&mut self, task: TaskId) {
        let attempt = self.attempts.get_mut(&task).expect("it is blocked");
        self.dormant.insert(task, std::mem::take(&mut attempt.lines).begin_again());
    }

    /// Whether the task has been made dormant, and has yet to get back to where it was.
    pub fn is_returning(&self, task: TaskId) -> bool {
        self.dormant.contains_key(&task) || self.attempts.get(&task).is_some_and(|it| it.has_woken && !it.has_blocked)
    }

    /// Whether the worker's driver has yet to be shown this text.
    pub fn is_new_output(&mut self, worker: SessionId, text: &str) -> bool {
        let attempt = self.running.get(&worker).and_then(|task| self.attempts.get_mut(task));
        attempt.is_none_or(|attempt| attempt.lines.is_news(text))
    }

    /// Gives an actor all that is ready for it.
    pub fn pump(&mut self, cx: &mut Context, ledger: &mut Ledger, keeper: &mut Keeper, actor: TaskId) {
        self.checkpoints.review(cx, self.hosts.values().map(|host| host.schedule.work()));
        unwinding::review_trial(cx, ledger, self, actor);
        let Some(host) = self.hosts.get_mut(&actor) else { return };
        host.schedule.set_crowding(self.checkpoints.crowding);
        host.set_leaving(ledger, host.is_suspending || (self.is_draining && !is_pinned(ledger, actor)));
        host.record_checkpoint(cx, ledger, keeper, &mut self.checkpoints);
        if !self.drafts.is_under_way(host.session) {
            host.end_image(cx.now, &mut self.checkpoints);
        }
        host.warn_if_far_behind(cx, ledger);
        let session = host.session;
        while let Some((step, values)) = self.hosts.get_mut(&actor).and_then(|host| host.next_step(cx, ledger)) {
            let gpus = if step.index == 0 { self.staffing.local.gpus_of(actor) } else { Vec::new() };
            bundle::prepare_replay(cx, ledger, session, step);
            let run = bundle::order(ledger, step, values, gpus);
            let mut attempt = Attempt::new(ledger, step, session, cx.now);
            attempt.is_timed = self.hosts[&actor].in_flight.len() == 1 && run.spec.callee().is_some() && !run.finished;
            *attempt.findings() = self.findings_of(run.spec.id);
            attempt.is_pending = run.is_announced() && !attempt.is_resumed;
            attempt.outputs_before = self.hosts[&actor].outputs;
            self.attempts.insert(run.spec.id, attempt);
            cx.reply(session, Reply::Run(run));
        }
        let host = self.hosts.get_mut(&actor).expect("running a step removes no host");
        if host.is_due_for_farewell(ledger) {
            return ledger.commit(cx, Record::Farewell(actor.actor()));
        }
        let running = host.running().and_then(|step| ledger.tables().step(step));
        if running.is_some_and(|step| step.spec.id.is_farewell()) {
            let by = *host.farewell_by.get_or_insert(cx.now + FAREWELL_TIMEOUT);
            if by <= cx.now {
                let (class, reason) = ("an actor".into(), "its hooks took too long".into());
                return ledger.commit(cx, Record::Fail { job: actor, failure: Failure::ActorDied { class, reason } });
            }
            self.alarms.insert((by, actor));
        }
        host.read_ahead(cx, ledger);
        if (host.stalled || host.in_flight.len() > 1)
            && !host.allows_overlap()
            && let Some(last) = ledger.tables().job(actor).and_then(|job| job.indices().next_back())
        {
            self.lateness.note_queued_call(cx.now, StepId { job: actor, index: last });
        }
        self.alarms.extend(host.request_checkpoint(cx.now, &mut self.checkpoints).map(|at| (at, actor)));
        host.order_checkpoint_if_granted(cx, ledger);
    }

    pub fn handle_checkpoint(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        keeper: &mut Keeper,
        session: SessionId,
        state: Option<Value>,
        took: Duration,
    ) {
        if let Some((actor, host)) = self.actor_on(session).and_then(|actor| Some((actor, self.hosts.get_mut(&actor)?)))
        {
            let background = ledger.tables().job(actor).map(Job::background_extent).unwrap_or_default();
            host.handle_checkpoint(
                cx.now,
                &mut self.checkpoints,
                (state, self.drafts.is_under_way(session)),
                background,
                took,
            );
            self.pump(cx, ledger, keeper, actor);
        }
    }

    pub fn handle_image_written(&mut self, now: Time, worker: SessionId) {
        if let Some(host) = self.actor_on(worker).and_then(|actor| self.hosts.get(&actor)) {
            host.handle_image_written(now, &mut self.checkpoints);
        }
    }

    /// Room is needed.
    pub fn give_up_fallbacks(&self, cx: &mut Context, ledger: &mut Ledger) {
        let running = self.hosts.keys().chain(self.attempts.values().map(|attempt| &attempt.step.job));
        let spare = running.filter(|job| !ledger.tables().is_fallback_within(**job, 0)).copied();
        spare.collect::<BTreeSet<_>>().into_iter().for_each(|job| ledger.commit(cx, Record::DropFallback(job)));
    }

    /// Several checkpoints may have been let in for the same room, and each would wait for the others for ever.
    pub fn give_up_a_checkpoint(&mut self, cx: &mut Context, ledger: &mut Ledger, keeper: &mut Keeper) {
        if let Some(worker) = self.drafts.give_up_one(cx, ledger, keeper) {
            return self.alarms.extend(self.actor_on(worker).map(|actor| (cx.now, actor)));
        }
        let copying = self.hosts.iter_mut().filter(|(_, host)| host.is_copying_checkpoint());
        let Some((&actor, host)) = copying.min_by_key(|(actor, _)| **actor) else { return };
        host.drop_checkpoint().into_iter().for_each(|blob| keeper.let_go(ledger, blob));
        self.checkpoints.withdraw(actor);
        self.pump(cx, ledger, keeper, actor);
    }

    /// The step that a worker's read holds up. Any thread's holds up its process's task.
    pub fn waiter(&self, session: SessionId, reader: Option<TaskId>) -> Option<TaskId> {
        reader.or_else(|| self.running.get(&session).copied())
    }

    /// A wait of the worker's has run out of time. Its task may well be polling for work that needs its CPU.
    pub fn handle_vain_wait(&mut self, now: Time, ledger: &Ledger, session: SessionId) {
        if let Some(attempt) = self.running.get(&session).and_then(|task| self.attempts.get_mut(task)) {
            self.staffing.lend_to_next(now, ledger, attempt);
        }
    }

    /// A task that waits for other work lends out its CPU. An actor keeps it.
    pub fn block(&mut self, session: SessionId, task: TaskId) {
        let Some(attempt) = self.attempts.get_mut(&task).filter(|attempt| attempt.session == session) else { return };
        attempt.blocked += 1;
        if attempt.blocked == 1 && !self.hosted_by.contains_key(&session) {
            self.staffing.block(attempt);
        }
    }

    pub fn unblock(&mut self, session: SessionId, task: TaskId) {
        let is_blocked = |attempt: &&mut Attempt| attempt.session == session && attempt.blocked > 0;
        let Some(attempt) = self.attempts.get_mut(&task).filter(is_blocked) else { return };
        attempt.blocked -= 1;
        if attempt.blocked == 0 && !self.hosted_by.contains_key(&session) {
            self.staffing.unblock(attempt);
        }
    }

    pub fn finish(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        keeper: &mut Keeper,
        task: TaskId,
        mut finish: Finish,
    ) {
        let mut attempt = self.end_attempt(cx.now, ledger, task);
        let id = attempt.step;
        let Some(step) = ledger.tables().step(id) else { return };
        if let Some(code) = step.spec.code() {
            self.run_times.note(code, Duration::from_micros(finish.took_us.into()));
            self.memory_kills.note_finish(code);
        }
        if task.caller.shard != ledger.shard
            && !self.hosts.contains_key(&id.job)
            && self.staffing.local.has_brief_queue()
        {
            self.pooling.start(task.caller.shard);
        }
        let host = self.hosts.get(&id.job).zip(ledger.tables().job(id.job));
        let partial =
            finish.checkpoint.take_if(|_| id.index > 0 && host.is_some_and(|(it, job)| it.is_catching_up(job)));
        if let Some(blob) = partial.as_ref().and_then(Value::blob) {
            keeper.let_go(ledger, blob.id);
        }
        let replay = Replay { attempt: &mut attempt, host: self.hosts.get_mut(&id.job) };
        let has_checkpoint = finish.checkpoint.is_some();
        outcome::record(cx, ledger, replay, finish);
        if has_checkpoint {
            fallbacks::trim(cx, ledger, id.job, self.hosts.len());
        }
        self.pump(cx, ledger, keeper, id.job);
    }

    /// The worker will not begin this step, because it is cancelled. Or it has run it, and the reply meets a `refusal`.
    pub fn withdraw(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        keeper: &mut Keeper,
        task: TaskId,
        refusal: Option<Failure>,
    ) {
        let id = self.end_attempt(cx.now, ledger, task).step;
        self.hosts.entry(id.job).and_modify(|host| host.handle_finished(cx.now, id, Effort::default(), None));
        if let Some(step) = ledger.tables().step(id).filter(|step| step.progress == Progress::Open) {
            let failure = refusal.unwrap_or_else(|| Failure::Cancelled { function: step.spec.label.clone() });
            ledger.commit(cx, Record::Skip { step: id, failure });
        }
        self.pump(cx, ledger, keeper, id.job);
    }

    pub fn may_abort(&self, ledger: &Ledger, task: Option<TaskId>) -> bool {
        task.and_then(|task| self.attempts.get(&task)).is_some_and(|attempt| self.may_leave_out(ledger, attempt))
    }

    fn may_leave_out(&self, ledger: &Ledger, attempt: &Attempt) -> bool {
        let host = self.actor_on(attempt.session).and_then(|actor| self.hosts.get(&actor));
        let job = ledger.tables().job(attempt.step.job).filter(|job| job.is_open(attempt.step.index));
        job.is_some_and(|job| {
            host.is_none_or(|host| {
                (host.allows_overlap() || host.running() == Some(attempt.step))
                    && (job.has_one_thread() || attempt.step.index == 0 || host.has_not_shown(attempt))
            })
        })
    }

    /// Fails what the worker is running, as far as a replay can do without it. If it fails anything, the worker must go.
    ///
    /// Where an actor has several threads, one may have shown what another's call has done so far. That call stays.
    pub fn abort(&mut self, cx: &mut Context, ledger: &mut Ledger, worker: SessionId, failure: &Failure) -> bool {
        let host = self.actor_on(worker).and_then(|actor| self.hosts.get(&actor));
        let may_go = |attempt: &&Attempt| self.may_leave_out(ledger, attempt);
        let on_worker = self.attempts.values().filter(|attempt| attempt.session == worker);
        let steps: BTreeSet<_> = on_worker.filter(may_go).map(|attempt| attempt.step).collect();
        self.never_sent.extend(host.filter(|_| !steps.is_empty()).map(|host| (host.job, host.first_never_sent())));
        let is_constructor = |step: &&StepId| host.is_some() && step.index == 0;
        match steps.first().filter(is_constructor) {
            Some(step) => ledger.commit(cx, Record::Fail { job: step.job, failure: failure.clone() }),
            None => steps.iter().for_each(|&step| ledger.commit(cx, Record::Skip { step, failure: failure.clone() })),
        }
        !steps.is_empty()
    }

    /// The next task of its bundle, if there is one, inherits its worker and all that it had taken.
    fn end_attempt(&mut self, now: Time, ledger: &mut Ledger, task: TaskId) -> Attempt {
        let mut attempt = self.attempts.remove(&task).expect("only a running step ends");
        ledger.private.remove_all(&attempt.private);
        if !self.hosts.contains_key(&attempt.step.job) {
            self.running.remove(&attempt.session);
            if attempt.blocked > 0 {
                self.staffing.unblock(&attempt);
            }
            if let Some(next) = attempt.followers.pop_front() {
                self.staffing.pass_on(task, next);
                self.begin_task(now, ledger, next, attempt.session, std::mem::take(&mut attempt.followers));
                return attempt;
            }
            self.staffing.finish(now, attempt.session, task);
            if attempt.is_resumed {
                self.staffing.retire(attempt.session);
            }
        }
        attempt
    }

    /// The worker of a job, if it has one yet.
    pub fn worker_of(&self, job: TaskId) -> Option<SessionId> {
        let running = self.hosts.get(&job).map(|host| host.session).or_else(|| Some(self.attempts.get(&job)?.session));
        running.or_else(|| self.restoring.iter().find(|(_, task)| **task == job).map(|(worker, _)| *worker))
    }

    /// Has all that the worker was running start again. A crash counts against whatever may have caused it.
    pub fn remove_worker(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        keeper: &mut Keeper,
        session: SessionId,
        crashed: bool,
    ) {
        let kill = self.memory_kills.reports.remove(&session);
        let crashed = crashed && !kill.is_some_and(|kill| memory_kills::handle(cx, ledger, self, session, kill));
        let crashed = crashed && !captures::handle_crash(cx, ledger, self, session);
        self.staffing.withhold(session);
        self.redone.remove(&session);
        self.followed.remove(&session);
        self.drafts.drop(ledger, keeper, session);
        let death = self.testimony.take(session);
        if let Some(task) = self.restoring.remove(&session) {
            if let Some(crash) = death.in_restore().filter(|_| crashed && ledger.tables().job(task).is_some()) {
                ledger.commit(cx, Record::Crash { job: task, crash });
            }
            return self.staffing.await_worker(task);
        }
        let on_worker = self.attempts.iter().filter(|(_, attempt)| attempt.session == session);
        let on_worker = on_worker.map(|(task, attempt)| (*task, attempt)).collect();
        let host = self.actor_on(session).and_then(|actor| ledger.tables().job(actor).zip(self.hosts.get(&actor)));
        let actors_crash = host.and_then(|(job, host)| death.in_actor(job, host, &on_worker)).filter(|_| crashed);
        let blame = Blame::new(on_worker, death);
        let mut ended = Vec::new();
        for task in blame.running() {
            self.take_back(cx.now, ledger, task);
            ended.push((task, self.end_attempt(cx.now, ledger, task)));
        }
        self.staffing.forget(session);

        if let Some(actor) = self.hosted_by.remove(&session) {
            let mut host = self.hosts.remove(&actor).expect("a hosted actor has a host");
            self.checkpoints.withdraw(actor);
            if let Some(blob) = host.drop_checkpoint() {
                keeper.let_go(ledger, blob);
            }
            let is_loss = ledger.tables().job(actor).is_some_and(Job::has_state_to_lose);
            if let Some(crash) = actors_crash.or(is_loss.then_some(Crash { is_own_doing: false, during: During::Rest }))
            {
                record_crash(cx, ledger, actor, crash);
                self.back_off(cx.now, ledger, actor);
                self.staffing.require_new_worker(cx.now, actor);
            }
            return self.staffing.await_worker(actor);
        }
        if crashed {
            blame.record_suspects(cx, ledger);
        }
        for (task, attempt) in ended {
            let is_to_blame = crashed && blame.falls_on(task) && ledger.tables().job(task).is_some();
            if let Some(crash) = death.in_task(&attempt).filter(|_| is_to_blame) {
                record_crash(cx, ledger, task, crash);
            }
            if !self.dormant.contains_key(&task) {
                self.retry(cx, ledger, keeper, task);
            }
        }
    }

    fn back_off(&mut self, now: Time, ledger: &Ledger, actor: TaskId) {
        if let Some(crashes @ 3..) = ledger.tables().job(actor).map(Job::crashes) {
            let until = now + (BACKOFF_STEP * (crashes - 2)).min(MAX_BACKOFF);
            self.backoffs.insert(actor, until);
            self.alarms.insert((until, actor));
        }
    }
}
