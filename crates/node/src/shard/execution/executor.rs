//! Runs a shard's work items on this node's workers. A shard that is away from home gives it nothing to do.

use std::collections::{BTreeSet, VecDeque};

use upwell_protocol::session::{DISPATCH_BATCH_LIFETIME, Finish, NativeAppend, Reply};
use upwell_protocol::{Duration, Failure, Map, ObjectId, Resources, SessionId, Set, TaskId, Time, Value, earliest};
use upwell_scheduler::{Arrival, Mobility, RunTime, RunTimes};
use upwell_store::tables::{Crash, During, MoveReason, Progress, Reach, Record, StepId, WorkItem};

use super::actor::ActorInstance;
use super::attempt::{Attempt, Waking};
use super::blame::{Blame, Testimony};
use super::checkpoints::{Effort, Pacer, PendingCheckpoints, References, retained_logs};
use super::divergence::Replay;
use super::forgetting::EarlierChanges;
use super::interruptions::FAREWELL_TIMEOUT;
use super::lateness::{self, Lateness};
use super::lines::Lines;
use super::matcher::Matcher;
use super::memory_kills::{self, MemoryKills};
use super::pooling::Pooling;
use super::recording::record_crash;
use super::vitals::Vitals;
use super::worker_pool::{WorkerPool, keeps_resources};
use super::{captures, carriers, cuts, dispatch_batch, lead, losses, outcome, unwinding};
use crate::Output;
use crate::context::Context;
use crate::shard::log::{ShardLog, Visibility, Waiter};
use crate::shard::placement::{arrival_of, is_pinned, mobility_of};
use crate::shard::upkeep::BlobReplicator;

/// Asking for this many values takes some milliseconds. All of a long history's would silence the node for seconds.
const MAX_FETCHED_AHEAD: usize = 16 << 10;
/// An actor is never given up for being killed, so from its third death in a row each restart waits this much longer.
const BACKOFF_STEP: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

pub(crate) struct Executor {
    pub pooling: Pooling,
    pub worker_pool: WorkerPool,
    pub run_times: RunTimes,
    /// By the ID of the step's own spec, which is what a worker quotes.
    pub attempts: Map<TaskId, Attempt>,
    pub instances: Map<TaskId, ActorInstance>,
    hosted_by: Map<SessionId, TaskId>,
    /// The task that each other worker is running.
    running: Map<SessionId, TaskId>,
    /// The tasks that have been evicted and have not run since, with what each has printed.
    evicted: Map<TaskId, Lines>,
    checkpoints: Pacer,
    pub pending_checkpoints: PendingCheckpoints,
    pub references: References,
    /// The workers that are loading a task's savepoint.
    pub restoring: Map<SessionId, TaskId>,
    /// Restored workers that have not said [`upwell_protocol::session::Op::KnowsLead`].
    pub older_engines: Set<SessionId>,
    pub testimony: Testimony,
    pub memory_kills: MemoryKills,
    /// The tasks whose replays have differed, and that get no worker which has run others.
    cold_tasks: Set<TaskId>,
    earlier_changes: EarlierChanges,
    /// Actors whose workers keep dying get no other before this.
    backoffs: Map<TaskId, Time>,
    /// For an actor whose worker was aborted, the first call that no worker has been sent.
    never_sent: Map<TaskId, u64>,
    pub lateness: Lateness,
    /// What each worker has said in an [`upwell_protocol::session::Op::Follow`], until its next submission.
    pub followed: Map<SessionId, TaskId>,
    /// For each worker, the last task that it submitted while it was replaying. Such tasks redo lost work too.
    pub redone: Map<SessionId, TaskId>,
    /// When to look at a work item again, for the sake of an actor's checkpoint.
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
            worker_pool: WorkerPool::new(resources),
            run_times: RunTimes::default(),
            attempts: Map::default(),
            instances: Map::default(),
            hosted_by: Map::default(),
            running: Map::default(),
            evicted: Map::default(),
            checkpoints: Pacer::default(),
            pending_checkpoints: PendingCheckpoints::default(),
            references: References::default(),
            restoring: Map::default(),
            older_engines: Set::default(),
            testimony: Testimony::default(),
            memory_kills: MemoryKills::default(),
            cold_tasks: Set::default(),
            earlier_changes: EarlierChanges::default(),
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

    pub fn enqueue(&mut self, now: Time, work_item: &WorkItem, mobility: Mobility) {
        self.enqueue_fetched(now, work_item, mobility, 0);
    }

    fn enqueue_fetched(&mut self, now: Time, work_item: &WorkItem, mobility: Mobility, fetched_bytes: u64) {
        let code = work_item.spec().code();
        let arrival = Arrival { fetched_bytes, ..arrival_of(work_item, self.run_times.estimate(code)) };
        let is_shut_out = mobility == Mobility::Free && self.worker_pool.local.shuts_out(&arrival.shape);
        let is_oversubscribed_task =
            is_shut_out && code.is_some_and(|code| self.run_times.welcomes_oversubscribed_task(code));
        let mobility = if is_oversubscribed_task { Mobility::OversubscribedTask } else { mobility };
        match (mobility, work_item.last_move) {
            (Mobility::Free, Some(MoveReason::Spillback)) => self.worker_pool.local.push_forwarded_task(now, arrival),
            _ => self.worker_pool.local.push(now, arrival, mobility),
        }
        if work_item.actor.is_none() {
            self.lateness.note_queued_task(now, work_item.spec().id);
        }
    }

    /// The attempt that a worker means, unless that is over.
    pub fn attempt(&mut self, session: SessionId, task: Option<TaskId>) -> Option<&mut Attempt> {
        self.attempts.get_mut(&task?).filter(|attempt| attempt.session == session)
    }

    /// The same, for a request that may differ from the attempt's history.
    pub fn replay(&mut self, session: SessionId, task: Option<TaskId>) -> Option<Replay<'_>> {
        let attempt = self.attempts.get_mut(&task?).filter(|attempt| attempt.session == session)?;
        let instance = attempt.replaying.then(|| self.instances.get_mut(&attempt.step.work_item)).flatten();
        Some(Replay { attempt, instance })
    }

    pub fn is_repeat(&mut self, session: SessionId, task: Option<TaskId>, append: NativeAppend) -> bool {
        let step = self.attempt(session, task).map(|attempt| attempt.step);
        step.is_some_and(|step| self.earlier_changes.is_repeat(step, append))
    }

    /// For the threads that a worker's steps have started: they are declared, or run ahead, if all those steps do.
    pub fn visibility_of(&self, shard_log: &ShardLog, session: SessionId) -> Visibility {
        let tables = shard_log.tables();
        let on_worker = self.attempts.values().filter(|attempt| attempt.session == session);
        let sights = on_worker.filter_map(|attempt| Visibility::of_step(tables, attempt.step));
        let common = sights.reduce(|one, other| if one == other { one } else { Visibility::Undeclared });
        let of_idle_actor = || Some(Visibility::of(tables.work_item(self.actor_on(session)?)?.spec(), None));
        common.or_else(of_idle_actor).unwrap_or(Visibility::Undeclared)
    }

    pub fn actor_on(&self, session: SessionId) -> Option<TaskId> {
        self.hosted_by.get(&session).copied()
    }

    pub fn work_item_on(&self, worker: SessionId) -> Option<TaskId> {
        [&self.hosted_by, &self.running, &self.restoring]
            .into_iter()
            .find_map(|work_items| work_items.get(&worker))
            .copied()
    }

    /// Only of what the worker has got past, since a step that it has yet to replay may come by another handle.
    pub fn let_go(&mut self, cx: &mut Context, shard_log: &mut ShardLog, worker: SessionId, mut actors: Vec<ObjectId>) {
        let attempts = self.attempts.values().filter(|attempt| attempt.session == worker && !attempt.replaying);
        let mut steps: Vec<_> = attempts.map(|attempt| attempt.step).collect();
        steps.sort_unstable();
        let instance = self.actor_on(worker).and_then(|actor| self.instances.get_mut(&actor));
        let Some(work_item) =
            instance.as_ref().map(|instance| instance.work_item).or(steps.first().map(|step| step.work_item))
        else {
            return;
        };
        // A pending checkpoint has counted the step's holds. The worker will speak again.
        let Some(state) =
            shard_log.tables().work_item(work_item).filter(|_| !self.pending_checkpoints.is_under_way(worker))
        else {
            return;
        };
        actors.retain(|id| *id != work_item.actor().object());
        let background =
            instance.as_ref().filter(|instance| state.background().is_some() && instance.may_background_let_go());
        steps.extend(background.map(|_| StepId::background(work_item)));
        let Some(before) = instance.map_or(Some(0), |instance| instance.let_go(state, &actors)) else { return };
        let running: Vec<_> = steps
            .iter()
            .filter(|step| step.work_item == work_item && state.is_open(step.index))
            .map(|step| step.index)
            .collect();
        if shard_log.tables().would_let_go(work_item, Reach { before, running: &running }, &actors) {
            unwinding::note_dropped(cx, shard_log, self, work_item, &actors);
            shard_log.commit(cx, Record::LetGo { work_item, before, running, actors });
        }
    }

    pub fn is_busy(&self, worker: SessionId) -> bool {
        self.attempts.values().any(|attempt| attempt.session == worker)
    }

    pub fn host_on(&mut self, worker: SessionId) -> Option<&mut ActorInstance> {
        self.instances.get_mut(self.hosted_by.get(&worker)?)
    }

    pub fn handle_begin(&mut self, worker: SessionId, task: Option<TaskId>) {
        self.testimony.handle_begin(worker);
        let outputs = self.host_on(worker).map_or(0, |instance| instance.outputs);
        if let Some(attempt) = self.attempt(worker, task) {
            (attempt.is_pending, attempt.outputs_before) = (false, outputs);
        }
    }

    /// Returns all of the node's GPUs, and first those that this worker's actor then has.
    pub fn keep_gpus(&mut self, worker: SessionId, former: &[u32]) -> Vec<u32> {
        self.hosted_by.get(&worker).map_or_else(Vec::new, |actor| self.worker_pool.local.exchange_gpus(*actor, former))
    }

    /// Starts all that can start.
    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog, blob_replicator: &mut BlobReplicator) {
        while let Some(&(_, work_item)) = self.alarms.first().filter(|(at, _)| *at <= cx.now) {
            self.alarms.pop_first();
            self.pump(cx, shard_log, blob_replicator, work_item);
        }
        self.backoffs.retain(|_, until| *until > cx.now);
        lateness::report(cx, shard_log, self);
        let count_busy = || self.instances.values().filter(|instance| !instance.in_flight.is_empty()).count();
        self.worker_pool.local.poll_crowd(cx.now, count_busy);
        while let Some(actor) = self.checkpoints.poll(cx.now) {
            match self.instances.get_mut(&actor).is_some_and(ActorInstance::grant_checkpoint) {
                true => self.pump(cx, shard_log, blob_replicator, actor),
                false => self.checkpoints.withdraw(actor),
            }
        }
        let mut waiting = self.worker_pool.take_unstaffed().into_iter();
        while let Some(work_item) = waiting.next().or_else(|| self.worker_pool.start_next(cx.now, shard_log)) {
            if !self.staff(cx, shard_log, blob_replicator, work_item) {
                self.worker_pool.await_worker(work_item);
            }
        }
        for variables in self.worker_pool.poll_starts(cx.now) {
            cx.outbox.push(Output::StartWorker(variables));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([
            self.alarms.first().map(|(at, _)| *at),
            self.checkpoints.deadline(),
            self.lateness.deadline(),
            self.worker_pool.deadline(),
        ])
    }

    pub fn drain(&mut self) {
        self.is_draining = true;
        self.alarms.extend(self.instances.keys().map(|actor| (Time(0), *actor)));
    }

    /// The worker of an actor that can move now without replaying anything that a checkpoint could cover.
    pub fn packed_actor(&self, shard_log: &ShardLog) -> Option<SessionId> {
        let leaving =
            self.instances.iter().filter(|(actor, instance)| instance.is_leaving() && !is_pinned(shard_log, **actor));
        let packed = leaving.filter(|(_, instance)| self.is_packed(instance));
        packed.map(|(_, instance)| instance.session).min()
    }

    pub fn is_packed(&self, instance: &ActorInstance) -> bool {
        instance.is_packed() && !self.pending_checkpoints.is_under_way(instance.session)
    }

    /// Whether nothing is running or about to, and only actors that cannot move are left.
    pub fn is_spent(&self, shard_log: &ShardLog) -> bool {
        let is_idle = self.attempts.is_empty() && self.restoring.is_empty() && self.worker_pool.has_no_queue();
        is_idle && self.instances.keys().all(|actor| is_pinned(shard_log, *actor))
    }

    /// Returns false if the work item must go on waiting for a worker.
    fn staff(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        id: TaskId,
    ) -> bool {
        cuts::drop_if_behind(cx, shard_log, id);
        unwinding::end_if_hopeless(cx, shard_log, id);
        // What a work item read before it moved stayed behind. Asked for one by one, each would cost a replay two shard
        // messages.
        let held = shard_log.tables().work_item(id).into_iter().flat_map(WorkItem::held_by_steps);
        let left_behind: Vec<_> = held.take(MAX_FETCHED_AHEAD).collect();
        shard_log.ask_for(cx, left_behind.iter().copied());
        let Some(work_item) = shard_log.tables().work_item(id) else {
            self.evicted.remove(&id);
            self.never_sent.remove(&id);
            self.worker_pool.release(id);
            return true;
        };
        let (tenant, gpus) = (work_item.demand().tenant, self.worker_pool.local.gpus_of(id));
        if self.memory_kills.is_paused(id) {
            return false;
        }
        if work_item.actor.is_some() {
            if self.backoffs.contains_key(&id) {
                return false;
            }
            let Some(session) = self.worker_pool.claim_unused(id, tenant) else { return false };
            unwinding::count_worker(cx, shard_log, id);
            let work_item = shard_log.tables().work_item(id).expect("that ends no actor");
            let background = shard_log.tables().step(StepId::background(id)).map(|step| Matcher::new(&step.history));
            let mut instance = ActorInstance::new(cx.now, id, session, gpus, background.unwrap_or_default());
            instance.vitals = Vitals::begin(cx, work_item);
            instance.keeps_no_history = work_item.spec().keeps_no_history();
            instance.trial = unwinding::Trial::of(cx.now, work_item);
            instance.arrange_turns(cx, work_item, self.never_sent.remove(&id));
            self.instances.insert(id, instance);
            self.hosted_by.insert(session, id);
            self.testimony.hand_over(session);
            carriers::tell_of_all(cx, shard_log, session, &left_behind);
            self.pump(cx, shard_log, blob_replicator, id);
            return true;
        }
        if self.worker_pool.is_fetching(id) || memory_kills::holds_back(cx.now, shard_log, self, work_item) {
            return false;
        }
        // It may have moved since, but several nodes' workers may be killed together.
        if work_item.crashes() > 0 {
            self.worker_pool.require_new_worker(cx.now, id);
        }
        if work_item.is_captured() || work_item.current_chain().is_some() {
            return captures::restore_task(cx, shard_log, self, id);
        }
        let visibility = Visibility::of_arguments(work_item.spec(), work_item.spec());
        let (needs, visibility) = (work_item.spec().needs.clone(), visibility.behind_gate(lead::suits(cx, work_item)));
        let Ok(values) = shard_log.gather(cx, Waiter::WorkItem(id), &needs, 0, visibility) else {
            return self.worker_pool.put_off(shard_log, id);
        };
        let must_be_cold = self.cold_tasks.contains(&id) || self.evicted.contains_key(&id);
        let Some((session, is_warm)) = self.worker_pool.claim_for_task(id, tenant, must_be_cold) else { return false };
        if self.redone.values().any(|last| last.caller == id.caller && id.position <= last.position) {
            cx.outbox.push(Output::Favour(session));
        }
        carriers::tell_of_all(cx, shard_log, session, &left_behind);
        let step = StepId { work_item: id, index: 0 };
        dispatch_batch::prepare_replay(cx, shard_log, session, step);
        let run = dispatch_batch::order(shard_log, step, values, gpus);
        let may_lead = run.deferrable && run.gpus.is_empty();
        let (reply, followers) = match may_lead {
            true => dispatch_batch::lead(cx, shard_log, &mut self.worker_pool.local, &self.run_times, run),
            false => (Reply::Run(run), VecDeque::new()),
        };
        let is_alone = followers.is_empty();
        let is_unannounced = is_alone && matches!(reply, Reply::DispatchBatch(_));
        let steps = followers.iter().chain([&id]).map(|task| StepId { work_item: *task, index: 0 });
        let lead = steps.map(|step| lead::of_order(cx, shard_log, step, visibility)).max().unwrap_or_default();
        shard_log.warn_if_unsaved(cx, session, lead);
        cx.reply(session, reply);
        self.begin_task(cx.now, shard_log, id, session, followers);
        self.attempts.entry(id).and_modify(|attempt| {
            (attempt.is_timed, attempt.is_pending) = (is_alone, true);
            (attempt.is_unannounced, attempt.is_warm) = (is_unannounced, is_warm);
        });
        true
    }

    pub(super) fn begin_task(
        &mut self,
        now: Time,
        shard_log: &ShardLog,
        id: TaskId,
        session: SessionId,
        followers: VecDeque<TaskId>,
    ) {
        *(if id.owner() == shard_log.shard { &mut self.started_where_made } else { &mut self.started_for_others }) += 1;
        let mut attempt = Attempt::new(shard_log, StepId { work_item: id, index: 0 }, session, now);
        attempt.followers = followers;
        if let Some(lines) = self.evicted.remove(&id) {
            (attempt.waking, attempt.lines) = (Waking::Woken, lines);
        }
        if let Some(work_item) = shard_log.tables().work_item(id) {
            attempt.depth = work_item.depth;
            self.most_moves = self.most_moves.max(work_item.moves);
        }
        self.worker_pool.end_wait(id);
        self.attempts.insert(id, attempt);
        self.running.insert(session, id);
    }

    /// The attempt's process is about to be ended, and the next is to have a cold one.
    pub fn require_cold_worker(&mut self, shard_log: &ShardLog, task: TaskId) {
        self.cold_tasks.insert(task);
        self.cold_tasks.retain(|task| shard_log.tables().work_item(*task).is_some());
    }

    /// Queues the rest of a running task's dispatch batch again, since the task has turned out not to be brief.
    pub fn take_back(&mut self, now: Time, shard_log: &ShardLog, task: TaskId) {
        let followers = self.attempts.get_mut(&task).map(|attempt| std::mem::take(&mut attempt.followers));
        for work_item in followers.into_iter().flatten().rev().filter_map(|id| shard_log.tables().work_item(id)) {
            self.worker_pool.local.put_back(
                now,
                arrival_of(work_item, RunTime::default()),
                mobility_of(work_item, shard_log.shard),
            );
        }
        if let Some(code) = shard_log.tables().work_item(task).and_then(|work_item| work_item.spec().code()) {
            self.run_times.note(code, DISPATCH_BATCH_LIFETIME);
        }
    }

    /// Something that the work item lacked may have come.
    pub fn retry(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        id: TaskId,
    ) {
        if let Some(instance) = self.instances.get_mut(&id) {
            instance.stalled = false;
            return self.pump(cx, shard_log, blob_replicator, id);
        }
        if !self.worker_pool.end_wait(id) {
            return;
        }
        if let Some(task) = shard_log.tables().work_item(id).filter(|work_item| work_item.actor.is_none()) {
            // Only this node knows what an evicted task has printed.
            let at_most = if self.evicted.contains_key(&id) { Mobility::Settled } else { Mobility::Free };
            let blobs = task.spec().needs.iter().filter_map(|id| shard_log.tables().objects().value(*id)?.0.blob());
            let fetched_bytes = blobs.map(|blob| blob.size_bytes).fold(0, u64::saturating_add);
            self.enqueue_fetched(cx.now, task, mobility_of(task, shard_log.shard).min(at_most), fetched_bytes);
        } else {
            self.evicted.remove(&id);
        }
    }

    /// The task's worker is about to be ended, and it is not to be queued until [`Executor::retry`].
    pub fn make_evicted(&mut self, task: TaskId) {
        let attempt = self.attempts.get_mut(&task).expect("it is blocked");
        self.evicted.insert(task, std::mem::take(&mut attempt.lines).begin_again());
    }

    /// Whether the task has been evicted, and has yet to get back to where it was.
    pub fn is_returning(&self, task: TaskId) -> bool {
        self.evicted.contains_key(&task) || self.attempts.get(&task).is_some_and(|it| it.waking == Waking::Woken)
    }

    /// Whether the worker's driver has yet to be shown this text.
    pub fn is_new_output(&mut self, worker: SessionId, text: &str) -> bool {
        let attempt = self.running.get(&worker).and_then(|task| self.attempts.get_mut(task));
        attempt.is_none_or(|attempt| attempt.lines.is_news(text))
    }

    /// Gives an actor all that is ready for it.
    pub fn pump(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        actor: TaskId,
    ) {
        self.checkpoints.review(cx, self.instances.values().map(|instance| instance.schedule.work()));
        unwinding::review_trial(cx, shard_log, self, actor);
        let Some(instance) = self.instances.get_mut(&actor) else { return };
        instance.schedule.set_crowding(self.checkpoints.crowding);
        let is_drained = self.is_draining && !is_pinned(shard_log, actor);
        instance.set_leaving(shard_log, instance.is_suspending || instance.is_rebalancing || is_drained);
        instance.record_checkpoint(cx, shard_log, blob_replicator, &mut self.checkpoints);
        if !self.pending_checkpoints.is_under_way(instance.session) {
            instance.end_image(cx.now, &mut self.checkpoints);
        }
        instance.warn_if_far_behind(cx, shard_log);
        let session = instance.session;
        let is_older = self.older_engines.contains(&session);
        while let Some((step, values)) =
            self.instances.get_mut(&actor).and_then(|instance| instance.next_step(cx, shard_log, is_older))
        {
            let gpus = if step.index == 0 { self.worker_pool.local.gpus_of(actor) } else { Vec::new() };
            dispatch_batch::prepare_replay(cx, shard_log, session, step);
            let run = dispatch_batch::order(shard_log, step, values, gpus);
            let mut attempt = Attempt::new(shard_log, step, session, cx.now);
            attempt.is_timed =
                self.instances[&actor].in_flight.len() == 1 && run.spec.callee().is_some() && !run.finished;
            attempt.is_pending = run.is_announced() && !attempt.is_resumed;
            attempt.outputs_before = self.instances[&actor].outputs;
            self.attempts.insert(run.spec.id, attempt);
            if !losses::admit(cx, shard_log, self, run.spec.id, &run.spec.needs, &run.values) {
                return;
            }
            cx.reply(session, Reply::Run(run));
        }
        let instance = self.instances.get_mut(&actor).expect("running a step removes no host");
        if instance.is_due_for_farewell(shard_log) {
            return shard_log.commit(cx, Record::Farewell(actor.actor()));
        }
        let running = instance.running().and_then(|step| shard_log.tables().step(step));
        if running.is_some_and(|step| step.spec.id.is_farewell()) {
            let by = *instance.farewell_by.get_or_insert(cx.now + FAREWELL_TIMEOUT);
            if by <= cx.now {
                let (class, reason) = ("an actor".into(), "its hooks took too long".into());
                return shard_log
                    .commit(cx, Record::Fail { work_item: actor, failure: Failure::ActorDied { class, reason } });
            }
            self.alarms.insert((by, actor));
        }
        instance.read_ahead(cx, shard_log);
        if (instance.stalled || instance.in_flight.len() > 1)
            && !instance.allows_overlap()
            && let Some(last) =
                shard_log.tables().work_item(actor).and_then(|work_item| work_item.indices().next_back())
        {
            self.lateness.note_queued_call(cx.now, StepId { work_item: actor, index: last });
        }
        self.alarms.extend(instance.request_checkpoint(cx.now, &mut self.checkpoints).map(|at| (at, actor)));
        instance.order_checkpoint_if_granted(cx, shard_log);
        if instance.holds_calls_until().is_some_and(|until| cx.now < until && self.alarms.insert((until, actor))) {
            // Its image has just become urgent.
            captures::advance(cx, shard_log, blob_replicator, self, session);
        }
    }

    pub fn handle_checkpoint(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        session: SessionId,
        state: Option<Value>,
        took: Duration,
    ) {
        if let Some((actor, instance)) =
            self.actor_on(session).and_then(|actor| Some((actor, self.instances.get_mut(&actor)?)))
        {
            let background = shard_log.tables().work_item(actor).map(WorkItem::background_extent).unwrap_or_default();
            instance.handle_checkpoint(
                cx.now,
                &mut self.checkpoints,
                (state, self.pending_checkpoints.is_under_way(session)),
                background,
                took,
            );
            self.pump(cx, shard_log, blob_replicator, actor);
        }
    }

    pub fn handle_image_written(&mut self, now: Time, worker: SessionId) {
        if let Some(instance) = self.actor_on(worker).and_then(|actor| self.instances.get(&actor)) {
            instance.handle_image_written(now, &mut self.checkpoints);
        }
    }

    /// Room is needed.
    pub fn give_up_retained_logs(&self, cx: &mut Context, shard_log: &mut ShardLog) {
        let running = self.instances.keys().chain(self.attempts.values().map(|attempt| &attempt.step.work_item));
        let spare = running.filter(|work_item| !shard_log.tables().is_retained_log_within(**work_item, 0)).copied();
        spare
            .collect::<BTreeSet<_>>()
            .into_iter()
            .for_each(|work_item| shard_log.commit(cx, Record::DropRetainedLog(work_item)));
    }

    /// Several checkpoints may have been let in for the same room, and each would wait for the others for ever.
    pub fn give_up_a_checkpoint(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
    ) {
        if let Some(worker) = self.pending_checkpoints.give_up_one(cx, shard_log, blob_replicator) {
            return self.alarms.extend(self.actor_on(worker).map(|actor| (cx.now, actor)));
        }
        let copying = self.instances.iter_mut().filter(|(_, instance)| instance.is_copying_checkpoint());
        let Some((&actor, instance)) = copying.min_by_key(|(actor, _)| **actor) else { return };
        instance.drop_checkpoint().into_iter().for_each(|blob| blob_replicator.let_go(shard_log, blob));
        self.checkpoints.withdraw(actor);
        self.pump(cx, shard_log, blob_replicator, actor);
    }

    /// The step that a worker's read holds up. Any thread's holds up its process's task.
    pub fn waiter(&self, session: SessionId, reader: Option<TaskId>) -> Option<TaskId> {
        reader.or_else(|| self.running.get(&session).copied())
    }

    /// A wait of the worker's has run out of time. Its task may well be polling for work that needs its CPU.
    pub fn handle_vain_wait(&mut self, now: Time, shard_log: &ShardLog, session: SessionId) {
        if let Some(attempt) = self.running.get(&session).and_then(|task| self.attempts.get_mut(task)) {
            self.worker_pool.lend_to_next(now, shard_log, attempt);
        }
    }

    /// A task that waits for other work lends out its CPU. An actor keeps it.
    pub fn block(&mut self, session: SessionId, task: TaskId) {
        let Some(attempt) = self.attempts.get_mut(&task).filter(|attempt| attempt.session == session) else { return };
        attempt.blocked += 1;
        if attempt.blocked == 1 && !self.hosted_by.contains_key(&session) {
            self.worker_pool.block(attempt);
        }
    }

    pub fn unblock(&mut self, session: SessionId, task: TaskId) {
        let is_blocked = |attempt: &&mut Attempt| attempt.session == session && attempt.blocked > 0;
        let Some(attempt) = self.attempts.get_mut(&task).filter(is_blocked) else { return };
        attempt.blocked -= 1;
        if attempt.blocked == 0 && !self.hosted_by.contains_key(&session) {
            self.worker_pool.unblock(attempt);
        }
    }

    pub fn finish(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        task: TaskId,
        mut finish: Finish,
    ) {
        let mut attempt = self.end_attempt(cx.now, shard_log, task);
        let id = attempt.step;
        let Some(step) = shard_log.tables().step(id) else { return };
        if let Some(code) = step.spec.code() {
            self.run_times.note(code, Duration::from_micros(finish.took_us.into()));
            self.memory_kills.note_finish(code);
        }
        if task.caller.shard != shard_log.shard
            && !self.instances.contains_key(&id.work_item)
            && self.worker_pool.local.has_brief_queue()
        {
            self.pooling.start(task.caller.shard);
        }
        let instance = self.instances.get(&id.work_item).zip(shard_log.tables().work_item(id.work_item));
        if instance.is_some() {
            self.worker_pool.local.note_actors_work(Duration::from_micros(finish.work_us.into()));
        }
        let partial = finish
            .checkpoint
            .take_if(|_| id.index > 0 && instance.is_some_and(|(it, work_item)| it.is_catching_up(work_item)));
        if let Some(blob) = partial.as_ref().and_then(Value::blob) {
            blob_replicator.let_go(shard_log, blob.id);
        }
        let replay = Replay { attempt: &mut attempt, instance: self.instances.get_mut(&id.work_item) };
        let has_checkpoint = finish.checkpoint.is_some();
        outcome::record(cx, shard_log, replay, finish);
        if has_checkpoint {
            retained_logs::trim(cx, shard_log, id.work_item, self.instances.len());
        }
        self.pump(cx, shard_log, blob_replicator, id.work_item);
    }

    /// The worker will not begin this step, because it is cancelled. Or it has run it, and the reply meets a `refusal`.
    pub fn withdraw(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        task: TaskId,
        refusal: Option<Failure>,
    ) {
        let id = self.end_attempt(cx.now, shard_log, task).step;
        self.instances
            .entry(id.work_item)
            .and_modify(|instance| instance.handle_finished(cx.now, id, Effort::default(), None));
        if let Some(step) = shard_log.tables().step(id).filter(|step| step.progress == Progress::Open) {
            let failure = refusal.unwrap_or_else(|| Failure::Cancelled { function: step.spec.label.clone() });
            shard_log.commit(cx, Record::Skip { step: id, failure });
        }
        self.pump(cx, shard_log, blob_replicator, id.work_item);
    }

    pub fn may_abort(&self, shard_log: &ShardLog, task: Option<TaskId>) -> bool {
        task.and_then(|task| self.attempts.get(&task)).is_some_and(|attempt| self.may_leave_out(shard_log, attempt))
    }

    fn may_leave_out(&self, shard_log: &ShardLog, attempt: &Attempt) -> bool {
        let instance = self.actor_on(attempt.session).and_then(|actor| self.instances.get(&actor));
        let has_one_thread =
            || shard_log.tables().work_item(attempt.step.work_item).is_some_and(WorkItem::has_one_thread);
        self.may_be_running(shard_log, attempt)
            && instance.is_none_or(|it| has_one_thread() || attempt.step.index == 0 || it.has_not_shown(attempt))
    }

    fn may_be_running(&self, shard_log: &ShardLog, attempt: &Attempt) -> bool {
        let instance = self.actor_on(attempt.session).and_then(|actor| self.instances.get(&actor));
        shard_log.tables().work_item(attempt.step.work_item).is_some_and(|it| it.is_open(attempt.step.index))
            && instance.is_none_or(|instance| instance.allows_overlap() || instance.running() == Some(attempt.step))
    }

    /// Fails what the worker is running, as far as a replay can do without it. If it fails anything, the worker must
    /// go.
    ///
    /// Where an actor has several threads, one may have shown what another's call has done so far. That call stays.
    pub fn abort(&mut self, cx: &mut Context, shard_log: &mut ShardLog, worker: SessionId, failure: &Failure) -> bool {
        let steps = self.steps_on(worker, |attempt| self.may_leave_out(shard_log, attempt));
        self.fail_steps(cx, shard_log, worker, steps, |_| failure.clone())
    }

    /// The same for all that it is running, since none of that can have a cut. A call that was seen is unwound.
    pub fn fail_obstructed(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        worker: SessionId,
        reason: &str,
    ) -> bool {
        let steps = self.steps_on(worker, |attempt| self.may_be_running(shard_log, attempt) && !attempt.is_pending);
        self.fail_steps(cx, shard_log, worker, steps, |label| Failure::obstructed(label, reason))
    }

    fn steps_on(&self, worker: SessionId, is_meant: impl Fn(&Attempt) -> bool) -> BTreeSet<StepId> {
        self.attempts.values().filter(|it| it.session == worker && is_meant(it)).map(|it| it.step).collect()
    }

    fn fail_steps(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        worker: SessionId,
        steps: BTreeSet<StepId>,
        failure_of: impl Fn(String) -> Failure,
    ) -> bool {
        let instance = self.actor_on(worker).and_then(|actor| self.instances.get(&actor));
        self.never_sent.extend(
            instance.filter(|_| !steps.is_empty()).map(|instance| (instance.work_item, instance.first_never_sent())),
        );
        for &step in &steps {
            let Some(failure) = shard_log.tables().step(step).map(|it| failure_of(it.spec.label.clone())) else {
                continue;
            };
            if instance.is_some() && step.index == 0 {
                shard_log.commit(cx, Record::Fail { work_item: step.work_item, failure });
                break;
            }
            shard_log.commit(cx, Record::Skip { step, failure });
        }
        !steps.is_empty()
    }

    /// A task is left with its resources.
    fn remove_attempt(&mut self, shard_log: &mut ShardLog, task: TaskId) -> Attempt {
        let attempt = self.attempts.remove(&task).expect("only a running step ends");
        shard_log.private.remove_all(&attempt.private);
        if !self.instances.contains_key(&attempt.step.work_item) {
            self.running.remove(&attempt.session);
            if attempt.blocked > 0 {
                self.worker_pool.unblock(&attempt);
            }
        }
        attempt
    }

    /// The next task of its dispatch batch, if there is one, inherits its worker and all that it had taken.
    fn end_attempt(&mut self, now: Time, shard_log: &mut ShardLog, task: TaskId) -> Attempt {
        let mut attempt = self.remove_attempt(shard_log, task);
        if !self.instances.contains_key(&attempt.step.work_item) {
            if let Some(next) = attempt.followers.pop_front() {
                self.worker_pool.pass_on(task, next);
                self.begin_task(now, shard_log, next, attempt.session, std::mem::take(&mut attempt.followers));
                return attempt;
            }
            self.worker_pool.finish(now, attempt.session, task);
            if attempt.is_resumed {
                self.worker_pool.retire(attempt.session);
            }
        }
        attempt
    }

    /// Another shard is gone for good.
    pub fn handle_loss(&mut self, now: Time) {
        for (actor, instance) in &mut self.instances {
            instance.handle_loss();
            self.alarms.insert((now, *actor));
        }
    }

    /// The worker of a work item, if it has one yet.
    pub fn worker_of(&self, work_item: TaskId) -> Option<SessionId> {
        let running = self
            .instances
            .get(&work_item)
            .map(|instance| instance.session)
            .or_else(|| Some(self.attempts.get(&work_item)?.session));
        running.or_else(|| self.restoring.iter().find(|(_, task)| **task == work_item).map(|(worker, _)| *worker))
    }

    /// Has all that the worker was running start again. A crash counts against whatever may have caused it.
    pub fn remove_worker(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        blob_replicator: &mut BlobReplicator,
        session: SessionId,
        crashed: bool,
    ) {
        let kill = self.memory_kills.reports.remove(&session);
        let crashed = crashed && !kill.is_some_and(|kill| memory_kills::handle(cx, shard_log, self, session, kill));
        let crashed = crashed && !captures::handle_crash(cx, shard_log, self, session);
        self.worker_pool.withhold(session);
        self.redone.remove(&session);
        self.followed.remove(&session);
        self.pending_checkpoints.drop(shard_log, blob_replicator, session);
        let death = self.testimony.take(session);
        if let Some(task) = self.restoring.remove(&session) {
            if let Some(crash) = death.in_restore().filter(|_| crashed && shard_log.tables().work_item(task).is_some())
            {
                shard_log.commit(cx, Record::Crash { work_item: task, crash });
            }
            return self.worker_pool.await_worker(task);
        }
        let on_worker = self.attempts.iter().filter(|(_, attempt)| attempt.session == session);
        let on_worker = on_worker.map(|(task, attempt)| (*task, attempt)).collect();
        let instance = self
            .actor_on(session)
            .and_then(|actor| shard_log.tables().work_item(actor).zip(self.instances.get(&actor)));
        let actors_crash = instance
            .and_then(|(work_item, instance)| death.in_actor(work_item, instance, &on_worker))
            .filter(|_| crashed);
        let first = actors_crash
            .as_ref()
            .and_then(|it| if let During::Steps(steps) = &it.during { steps.first() } else { None });
        let culprit = on_worker.values().find(|attempt| first.is_some_and(|(index, _)| attempt.step.index == *index));
        let is_own_doing = actors_crash.as_ref().is_some_and(|it| it.is_own_doing);
        let actors_changes =
            culprit.map(|it| self.earlier_changes.add(shard_log, it, is_own_doing)).unwrap_or_default();
        let blame = Blame::new(on_worker, death);
        let mut ended = Vec::new();
        for task in blame.running() {
            self.take_back(cx.now, shard_log, task);
            let attempt = match crashed && keeps_resources(shard_log, task) {
                true => self.remove_attempt(shard_log, task),
                false => self.end_attempt(cx.now, shard_log, task),
            };
            ended.push((task, attempt));
        }
        self.worker_pool.forget(session);
        self.older_engines.remove(&session);

        if let Some(actor) = self.hosted_by.remove(&session) {
            let mut instance = self.instances.remove(&actor).expect("a hosted actor has a host");
            self.checkpoints.withdraw(actor);
            if let Some(blob) = instance.drop_checkpoint() {
                blob_replicator.let_go(shard_log, blob);
            }
            let is_loss = shard_log.tables().work_item(actor).is_some_and(WorkItem::has_state_to_lose);
            if let Some(crash) = actors_crash.or(is_loss.then_some(Crash { is_own_doing: false, during: During::Rest }))
            {
                record_crash(cx, shard_log, actor, crash, actors_changes);
                self.back_off(cx.now, shard_log, actor);
                self.worker_pool.require_new_worker(cx.now, actor);
            }
            return self.worker_pool.await_worker(actor);
        }
        if crashed {
            blame.record_suspects(cx, shard_log);
        }
        for (task, attempt) in ended {
            let is_to_blame = crashed && blame.falls_on(task) && shard_log.tables().work_item(task).is_some();
            if let Some(crash) = death.in_task(&attempt).filter(|_| is_to_blame) {
                let changes = self.earlier_changes.add(shard_log, &attempt, crash.is_own_doing);
                record_crash(cx, shard_log, task, crash, changes);
            }
            if self.worker_pool.has_started(task) {
                self.worker_pool.await_worker(task);
            } else if !self.evicted.contains_key(&task) {
                self.retry(cx, shard_log, blob_replicator, task);
            }
        }
    }

    fn back_off(&mut self, now: Time, shard_log: &ShardLog, actor: TaskId) {
        if let Some(crashes @ 3..) = shard_log.tables().work_item(actor).map(WorkItem::crashes) {
            let until = now + (BACKOFF_STEP * (crashes - 2)).min(MAX_BACKOFF);
            self.backoffs.insert(actor, until);
            self.alarms.insert((until, actor));
        }
    }
}
