//! Gives work items the node's resources, and then worker processes, and takes both back.

use upwell_protocol::{GroupId, Map, Resources, SessionId, TaskId, Tenant, Time, UNIT, Variables, earliest};
use upwell_scheduler::{BlockedPeriod, Local, Pool};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::attempt::Attempt;
use crate::shard::log::ShardLog;
use crate::shard::placement::{LentRoom, is_pinned, parking};

pub(crate) struct WorkerPool {
    pub local: Local,
    pub lent_room: LentRoom,
    /// Those whose turn has come while their job is parked, and that are to be placed again.
    pub parked_tasks: Vec<TaskId>,
    pool: Pool,
    /// Started work items that lack only a worker.
    unstaffed: Vec<TaskId>,
    /// The displaced tasks that wait for values, and whether each still has its resources.
    fetching: Map<TaskId, bool>,
    /// Work items that may have only a worker that was forked after this.
    new_since: Map<TaskId, Time>,
    /// Workers that are to be ended.
    spent: Vec<SessionId>,
}

/// A task that has begun keeps any but cores between two runs, or else another would get in between them.
pub(super) fn keeps_resources(shard_log: &ShardLog, id: TaskId) -> bool {
    shard_log.tables().work_item(id).is_some_and(|task| {
        let holds_more = task.spec().group().is_some() || !task.demand().resources.other.is_empty();
        holds_more && task.step(0).is_some_and(|step| step.has_run())
    })
}

/// What an attempt has done with its CPU while it waits for other work.
#[derive(Default)]
pub(crate) struct CpuLoan {
    /// How many of its reads are waiting for other work.
    blocked_reads: u32,
    /// The latest in which there were any.
    blocked_period: BlockedPeriod,
    /// How many tasks lie between its driver and it.
    depth: u32,
    /// The last work item that was started on its CPU while it polled.
    borrower: Option<TaskId>,
    /// Its job is parked, which counts as one more such read.
    is_parked: bool,
}

impl CpuLoan {
    pub fn at_depth(depth: u32) -> Self {
        CpuLoan { depth, ..CpuLoan::default() }
    }

    pub fn depth(&self) -> u32 {
        self.depth
    }

    pub fn is_blocked(&self) -> bool {
        self.blocked_reads > 0
    }

    /// Returns whether that is a change.
    pub fn set_parked(&mut self, is_parked: bool) -> bool {
        std::mem::replace(&mut self.is_parked, is_parked) != is_parked
    }

    /// Returns whether the read is the first that waits.
    pub fn block(&mut self) -> bool {
        self.blocked_reads += 1;
        self.blocked_reads == 1
    }

    /// Returns whether the read was the last that waited.
    pub fn unblock(&mut self) -> bool {
        let was_last = self.blocked_reads == 1;
        self.blocked_reads = self.blocked_reads.saturating_sub(1);
        was_last
    }
}

impl WorkerPool {
    pub fn new(resources: Resources) -> Self {
        WorkerPool {
            pool: Pool::new((resources.cpu.max(0) as usize).div_ceil(UNIT as usize)),
            local: Local::new(resources),
            lent_room: LentRoom::default(),
            parked_tasks: Vec::new(),
            unstaffed: Vec::new(),
            fetching: Map::default(),
            new_since: Map::default(),
            spent: Vec::new(),
        }
    }

    pub fn add_worker(&mut self, now: Time, session: SessionId, variables: Variables) {
        self.pool.add(now, session, variables);
    }

    /// Gives the worker no more tasks.
    pub fn withhold(&mut self, worker: SessionId) {
        self.pool.remove(worker);
    }

    /// The worker has gone, and need not be retired.
    pub fn forget(&mut self, worker: SessionId) {
        self.spent.retain(|spent| *spent != worker);
    }

    /// Whether no work item is waiting, for resources or for a worker.
    pub fn has_no_queue(&self) -> bool {
        self.unstaffed.is_empty() && self.local.load().queued == 0
    }

    /// Whether nothing waits for resources or for a worker, and no worker waits to be ended.
    pub fn is_settled(&self) -> bool {
        self.has_no_queue() && self.spent.is_empty() && !self.local.has_claims()
    }

    /// Whether the work item has been given its resources.
    pub fn has_started(&self, work_item: TaskId) -> bool {
        self.local.has_started(work_item)
    }

    pub fn start_next(&mut self, now: Time, shard_log: &ShardLog) -> Option<TaskId> {
        self.local.set_unstaffed(self.unstaffed.len());
        loop {
            let work_item = self.local.start(now)?;
            if !self.turns_away(shard_log, work_item) {
                return Some(work_item);
            }
        }
    }

    fn turns_away(&mut self, shard_log: &ShardLog, id: TaskId) -> bool {
        let Some(work_item) = shard_log.tables().work_item(id) else { return false };
        if parking::is_parked_task(shard_log.tables(), work_item) {
            self.parked_tasks.push(id);
        } else if !self.lent_room.turns_away(shard_log, &self.local, work_item) {
            return false;
        }
        self.release(id);
        true
    }

    /// A task that has looked for a value in vain lends its CPU to one job at a time, which is to be staffed.
    pub fn lend_to_next(&mut self, now: Time, shard_log: &ShardLog, poller: &mut Attempt) {
        if poller.loan.is_blocked() || poller.loan.borrower.is_some_and(|work_item| self.has_started(work_item)) {
            return;
        }
        if let Some(work_item) = self.local.start_on_loan(now, poller.step.work_item, poller.loan.depth)
            && !self.turns_away(shard_log, work_item)
        {
            self.await_worker(work_item);
            poller.loan.borrower = Some(work_item);
        }
    }

    pub fn await_worker(&mut self, work_item: TaskId) {
        self.unstaffed.push(work_item);
    }

    /// The work item no longer waits for a worker, and gives back its resources.
    pub fn withdraw(&mut self, work_item: TaskId) {
        self.unstaffed.retain(|waiting| *waiting != work_item);
        self.release(work_item);
    }

    pub fn unstaffed(&self) -> &[TaskId] {
        &self.unstaffed
    }

    /// Makes room for the workers that work items are waiting for. Returns whether any will go.
    pub fn retire_idle_workers(&mut self) -> bool {
        !self.unstaffed.is_empty() && self.pool.retire_idle()
    }

    pub fn take_unstaffed(&mut self) -> Vec<TaskId> {
        std::mem::take(&mut self.unstaffed)
    }

    /// The work item's worker has died. Whoever killed it may be going through all that there were, and must not hit it
    /// twice.
    pub fn require_new_worker(&mut self, now: Time, work_item: TaskId) {
        self.new_since.entry(work_item).or_insert(now);
    }

    /// For an actor, or for an image, which takes the place of the whole process. It has run nothing, and runs no other
    /// work item.
    pub fn claim_unused(&mut self, work_item: TaskId, tenant: Tenant) -> Option<SessionId> {
        let since = self.new_since.get(&work_item).copied().unwrap_or_default();
        self.pool.claim_unused(tenant.variables, since).inspect(|_| _ = self.new_since.remove(&work_item))
    }

    /// Also returns whether it has run other tasks. A process chooses its GPUs once, when it first uses any.
    pub fn claim_for_task(
        &mut self,
        work_item: TaskId,
        tenant: Tenant,
        must_be_cold: bool,
    ) -> Option<(SessionId, bool)> {
        // Such a worker retires after one task, and so gives back its memory on them, unless it was asked to stay.
        let of_gpu = |program: u64, gpu: u32| xxh3_64_with_seed(&gpu.to_le_bytes(), program);
        let tenant =
            Tenant { program: self.local.gpus_of(work_item).into_iter().fold(tenant.program, of_gpu), ..tenant };
        let since = self.new_since.get(&work_item).copied();
        let warm = if must_be_cold || since.is_some() { None } else { self.pool.claim_warm(tenant) };
        let worker = warm.or_else(|| self.pool.claim_cold(tenant, since.unwrap_or_default()))?;
        self.new_since.remove(&work_item);
        Some((worker, warm.is_some()))
    }

    /// Gives `next` all that `task` had taken.
    pub fn pass_on(&mut self, task: TaskId, next: TaskId) {
        self.local.pass_on(task, next);
    }

    pub fn finish(&mut self, now: Time, worker: SessionId, task: TaskId) {
        self.pool.finish(now, worker);
        self.local.note_finished(now, task);
        self.release(task);
    }

    /// The worker is in no pool, and its one task has ended.
    pub fn retire(&mut self, worker: SessionId) {
        if !self.spent.contains(&worker) {
            self.spent.push(worker);
        }
    }

    /// The task lacks a value, and will be retried when that comes. Returns whether it has given back its resources.
    pub fn put_off(&mut self, shard_log: &ShardLog, id: TaskId) -> bool {
        let keeps = keeps_resources(shard_log, id);
        match keeps {
            true => _ = self.fetching.insert(id, true),
            false => self.release(id),
        }
        !keeps
    }

    pub fn is_fetching(&self, task: TaskId) -> bool {
        self.fetching.get(&task) == Some(&true)
    }

    /// What the task lacked may have come. Returns whether it is to be queued again.
    pub fn end_wait(&mut self, task: TaskId) -> bool {
        self.fetching.remove(&task).is_none() && !self.has_started(task)
    }

    pub fn release(&mut self, work_item: TaskId) {
        self.fetching.entry(work_item).and_modify(|has_resources| *has_resources = false);
        self.new_since.remove(&work_item);
        self.local.stop(work_item);
    }

    pub fn block(&mut self, attempt: &mut Attempt) {
        attempt.loan.blocked_period = self.local.block(attempt.step.work_item, attempt.loan.depth);
    }

    pub fn unblock(&mut self, attempt: &Attempt) {
        self.local.unblock(attempt.step.work_item, attempt.loan.blocked_period);
    }

    /// Gives up every work item that has no worker and could run elsewhere.
    pub fn evict(&mut self, shard_log: &ShardLog) -> Vec<TaskId> {
        let unstaffed: Vec<_> = self.unstaffed.extract_if(.., |work_item| !is_pinned(shard_log, *work_item)).collect();
        unstaffed.iter().for_each(|work_item| self.release(*work_item));
        [unstaffed, self.local.surrender_all()].concat()
    }

    /// Gives up the work items of a placement group that have no worker.
    pub fn unseat(&mut self, shard_log: &ShardLog, group: GroupId) -> Vec<TaskId> {
        let is_member = |work_item: &mut TaskId| {
            shard_log.tables().work_item(*work_item).is_some_and(|work_item| work_item.spec().group() == Some(group))
        };
        let unstaffed: Vec<_> = self.unstaffed.extract_if(.., is_member).collect();
        unstaffed.iter().for_each(|work_item| self.release(*work_item));
        let queued = self.local.surrender_where(|shape, _| {
            shape.constraints.bundle_slot.is_some_and(|bundle_slot| bundle_slot.group == group)
        });
        [unstaffed, queued].concat()
    }

    /// The workers to start, once all the work items that lack one have tried to claim one.
    pub fn poll_starts(&mut self, now: Time) -> Vec<Variables> {
        let starts = self.pool.poll_starts(now);
        self.local.set_cold(self.pool.is_cold(now));
        starts
    }

    /// A worker that is no longer needed.
    pub fn poll_retirement(&mut self, now: Time) -> Option<SessionId> {
        self.spent.pop().or_else(|| self.pool.poll_retirement(now))
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.pool.deadline(), self.local.deadline()])
    }
}
