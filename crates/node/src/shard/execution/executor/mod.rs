//! Runs a shard's work items on this node's workers. A shard that is away from home gives it nothing to do.

mod deaths;
mod dispatch;
mod endings;
mod saving;
mod workers;

use std::collections::BTreeSet;

use upwell_protocol::session::NativeAppend;
use upwell_protocol::{CallerId, Map, ObjectId, Resources, SessionId, Set, TaskId, Time, earliest};
use upwell_scheduler::{Arrival, Mobility, RunTimes};
use upwell_store::tables::{MoveReason, Reach, Record, StepId, WorkItem};

pub(crate) use self::workers::Assignment;
use self::workers::Workers;
use super::actor::ActorInstance;
use super::attempt::Attempt;
use super::blame::CrashEvidence;
use super::checkpoints::{Pacer, PendingCheckpoints, References};
use super::divergence::Replay;
use super::favourites::Favourites;
use super::forgetting::EarlierChanges;
use super::lateness::Lateness;
use super::lines::Lines;
use super::long_runs::LongRuns;
use super::memory_kills::MemoryKills;
use super::pooling::Pooling;
use super::preparations::Preparations;
use super::unwinding;
use super::worker_pool::WorkerPool;
use crate::context::Context;
use crate::shard::log::{ShardLog, Visibility};
use crate::shard::placement::arrival_of;

pub(crate) struct Executor {
    pub pooling: Pooling,
    pub worker_pool: WorkerPool,
    pub run_times: RunTimes,
    pub long_runs: LongRuns,
    /// By the ID of the step's own spec, which is what a worker quotes.
    pub attempts: Map<TaskId, Attempt>,
    pub instances: Map<TaskId, ActorInstance>,
    pub workers: Workers,
    /// The tasks that have been evicted and have not run since, with what each has printed.
    evicted: Map<TaskId, Lines>,
    checkpoints: Pacer,
    pub pending_checkpoints: PendingCheckpoints,
    pub references: References,
    pub crash_evidence: CrashEvidence,
    pub memory_kills: MemoryKills,
    /// The tasks whose replays have differed, and that get no worker which has run others.
    cold_tasks: Set<TaskId>,
    earlier_changes: EarlierChanges,
    /// Actors whose workers keep dying get no other before this.
    backoffs: Map<TaskId, Time>,
    /// For an actor whose worker was aborted, the first call that no worker has been sent.
    never_sent: Map<TaskId, u64>,
    pub lateness: Lateness,
    /// When each job was last seen to be parked.
    pub parked_at: Map<CallerId, Time>,
    favourites: Favourites,
    preparations: Preparations,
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
            long_runs: LongRuns::default(),
            attempts: Map::default(),
            instances: Map::default(),
            workers: Workers::default(),
            evicted: Map::default(),
            checkpoints: Pacer::default(),
            pending_checkpoints: PendingCheckpoints::default(),
            references: References::default(),
            crash_evidence: CrashEvidence::default(),
            memory_kills: MemoryKills::default(),
            cold_tasks: Set::default(),
            earlier_changes: EarlierChanges::default(),
            backoffs: Map::default(),
            never_sent: Map::default(),
            parked_at: Map::default(),
            lateness: Lateness::default(),
            favourites: Favourites::default(),
            preparations: Preparations::default(),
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
        let instance = attempt.is_replaying().then(|| self.instances.get_mut(&attempt.step.work_item)).flatten();
        Some(Replay { attempt, instance })
    }

    pub fn is_repeat(&mut self, session: SessionId, task: Option<TaskId>, append: NativeAppend) -> bool {
        let step = self.attempt(session, task).map(|attempt| attempt.step);
        step.is_some_and(|step| self.earlier_changes.is_repeat(step, append))
    }

    /// For the threads that a worker's steps have started: they are deterministic, or run ahead, if all those steps do.
    pub fn visibility_of(&self, shard_log: &ShardLog, session: SessionId) -> Visibility {
        let tables = shard_log.tables();
        let on_worker = self.attempts.values().filter(|attempt| attempt.session == session);
        let sights = on_worker.filter_map(|attempt| Visibility::of_step(tables, attempt.step));
        let common = sights.reduce(|one, other| if one == other { one } else { Visibility::Nondeterministic });
        let of_idle_actor = || Some(Visibility::of(tables.work_item(self.actor_on(session)?)?.spec(), None));
        common.or_else(of_idle_actor).unwrap_or(Visibility::Nondeterministic)
    }

    pub fn actor_on(&self, session: SessionId) -> Option<TaskId> {
        self.workers.assignment(session).actor()
    }

    pub fn work_item_on(&self, worker: SessionId) -> Option<TaskId> {
        self.workers.assignment(worker).work_item()
    }

    /// Only of what the worker has got past, since a step that it has yet to replay may come by another handle.
    pub fn let_go(&mut self, cx: &mut Context, shard_log: &mut ShardLog, worker: SessionId, mut actors: Vec<ObjectId>) {
        let attempts = self.attempts.values().filter(|attempt| attempt.session == worker && !attempt.is_replaying());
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
        self.instances.get_mut(&self.actor_on(worker)?)
    }

    pub fn handle_begin(&mut self, worker: SessionId, task: Option<TaskId>) {
        self.crash_evidence.handle_begin(worker);
        let outputs = self.host_on(worker).map_or(0, |instance| instance.outputs());
        if let Some(attempt) = self.attempt(worker, task) {
            attempt.handle_begin(outputs);
        }
    }

    /// Returns all of the node's GPUs, and first those that this worker's actor then has.
    pub fn keep_gpus(&mut self, worker: SessionId, former: &[u32]) -> Vec<u32> {
        self.actor_on(worker).map_or_else(Vec::new, |actor| self.worker_pool.local.exchange_gpus(actor, former))
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.next_alarm(), self.lateness.deadline(), self.worker_pool.deadline()])
    }

    /// When an actor is next to be looked at.
    pub fn next_alarm(&self) -> Option<Time> {
        earliest([self.alarms.first().map(|(at, _)| *at), self.checkpoints.deadline()])
    }

    /// The task's worker is about to be ended, and it is not to be queued until [`Executor::retry`].
    pub fn make_evicted(&mut self, task: TaskId) {
        let attempt = self.attempts.get_mut(&task).expect("it is blocked");
        self.evicted.insert(task, attempt.evict());
    }

    /// The queued work item has gone to another node.
    pub fn handle_spilled(&mut self, work_item: TaskId) {
        self.evicted.remove(&work_item);
    }

    /// Whether the task has been evicted, and has yet to get back to where it was.
    pub fn is_returning(&self, task: TaskId) -> bool {
        self.evicted.contains_key(&task) || self.attempts.get(&task).is_some_and(Attempt::is_returning)
    }

    /// Whether the worker's driver has yet to be shown this text.
    pub fn is_new_output(&mut self, worker: SessionId, text: &str) -> bool {
        let attempt = self.workers.assignment(worker).task().and_then(|task| self.attempts.get_mut(&task));
        attempt.is_none_or(|attempt| attempt.is_new_output(text))
    }

    /// The step that a worker's read holds up. Any thread's holds up its process's task.
    pub fn waiter(&self, session: SessionId, reader: Option<TaskId>) -> Option<TaskId> {
        reader.or_else(|| self.workers.assignment(session).task())
    }

    /// A wait of the worker's has run out of time. Its task may well be polling for work that needs its CPU.
    pub fn handle_vain_wait(&mut self, now: Time, shard_log: &ShardLog, session: SessionId) {
        if let Some(attempt) = self.workers.assignment(session).task().and_then(|task| self.attempts.get_mut(&task)) {
            self.worker_pool.lend_to_next(now, shard_log, attempt);
        }
    }

    /// A task that waits for other work lends out its CPU. An actor keeps it.
    pub fn block(&mut self, session: SessionId, task: TaskId) {
        let Some(attempt) = self.attempts.get_mut(&task).filter(|attempt| attempt.session == session) else { return };
        if attempt.loan.block() && self.workers.assignment(session).actor().is_none() {
            self.worker_pool.block(attempt);
        }
    }

    pub fn unblock(&mut self, session: SessionId, task: TaskId) {
        let Some(attempt) = self.attempts.get_mut(&task).filter(|attempt| attempt.session == session) else { return };
        if attempt.loan.unblock() && self.workers.assignment(session).actor().is_none() {
            self.worker_pool.unblock(attempt);
        }
    }

    /// The actors and the tasks that have workers.
    pub fn running_work_items(&self) -> impl Iterator<Item = TaskId> {
        self.instances.keys().copied().chain(self.workers.running_tasks())
    }

    /// Lets others have the cores of a parked job's work item that goes on running, or takes them back.
    pub fn set_lending(&mut self, work_item: TaskId, is_lending: bool) {
        if !is_lending {
            self.worker_pool.local.take_back_actors_cpu(work_item);
        }
        if self.instances.contains_key(&work_item) {
            if is_lending {
                self.worker_pool.local.lend_actors_cpu(work_item);
            }
        } else if let Some(attempt) = self.attempts.get_mut(&work_item)
            && attempt.loan.set_parked(is_lending)
        {
            let session = attempt.session;
            if is_lending { self.block(session, work_item) } else { self.unblock(session, work_item) }
        }
    }

    /// The worker of a work item, if it has one yet.
    pub fn worker_of(&self, work_item: TaskId) -> Option<SessionId> {
        let running = self
            .instances
            .get(&work_item)
            .map(|instance| instance.session)
            .or_else(|| Some(self.attempts.get(&work_item)?.session));
        running
            .or_else(|| self.workers.restoring_tasks().find(|(_, task)| *task == work_item).map(|(worker, _)| worker))
    }
}
