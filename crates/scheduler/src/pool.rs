//! The worker processes that run tasks: which one takes the next, and how many there should be.

use std::collections::{BTreeMap, VecDeque};

use upwell_protocol::{CallerId, Duration, SessionId, Time};

/// Blocked tasks get processes of their own until there are this many more processes than cores. A task that shares
/// one may have to wait for the interpreter's lock when it wakes.
const MAX_EXTRA_PROCESSES: usize = 12;
/// Idle workers kept ready, so that a task seldom waits for a fork.
const SPARE_PROCESSES: usize = 2;
const MAX_WARM_PROCESSES: usize = 64;
const IDLE_LIFE: Duration = Duration::from_secs(30);

pub struct Pool {
    /// How many workers are kept even when there is nothing to do.
    warm: usize,
    workers: BTreeMap<SessionId, Worker>,
    /// Those that have run nothing are first, and the most recently used is last.
    idle: VecDeque<SessionId>,
    starting: usize,
}

/// A driver, and one of its program's environments.
pub type Tenant = (CallerId, u64);

struct Worker {
    /// Whose task it last took. A process has one program's modules, directory and variables at a time.
    tenant: Option<Tenant>,
    tasks: u32,
    blocked: u32,
    active_at: Time,
}

impl Pool {
    pub fn new(cores: usize) -> Self {
        Pool { warm: cores.min(MAX_WARM_PROCESSES), workers: BTreeMap::new(), idle: VecDeque::new(), starting: 0 }
    }

    pub fn add(&mut self, now: Time, session: SessionId) {
        self.starting = self.starting.saturating_sub(1);
        self.workers.insert(session, Worker { tenant: None, tasks: 0, blocked: 0, active_at: now });
        self.idle.push_front(session);
    }

    pub fn remove(&mut self, session: SessionId) {
        self.workers.remove(&session);
        self.idle.retain(|idle| *idle != session);
    }

    fn is_full(&self) -> bool {
        self.workers.len() + self.starting >= self.warm + MAX_EXTRA_PROCESSES
    }

    /// The warmest idle worker or, in a full pool, the one of this tenant's whose tasks have been blocked for longest.
    pub fn claim_for_task(&mut self, now: Time, tenant: Tenant) -> Option<SessionId> {
        let session = self.idle.pop_back().or_else(|| {
            let stalled = self.workers.iter().filter(|(_, it)| it.blocked == it.tasks && it.tenant == Some(tenant));
            self.is_full().then(|| stalled.min_by_key(|(_, worker)| worker.active_at))?.map(|(session, _)| *session)
        })?;
        self.update(now, session, |worker| (worker.tasks, worker.tenant) = (worker.tasks + 1, Some(tenant)));
        Some(session)
    }

    /// The worker has begun one more task of its own accord.
    pub fn join(&mut self, now: Time, session: SessionId) {
        self.update(now, session, |worker| worker.tasks += 1);
    }

    /// The coldest idle worker, which leaves the pool.
    pub fn claim_for_actor(&mut self) -> Option<SessionId> {
        let session = self.idle.pop_front()?;
        self.workers.remove(&session);
        Some(session)
    }

    /// A worker that has run nothing, which leaves the pool. A process chooses its GPUs once, when it first uses any.
    pub fn claim_unused(&mut self) -> Option<SessionId> {
        self.idle.front().filter(|session| self.workers[session].tenant.is_none())?;
        self.claim_for_actor()
    }

    pub fn has_one_task(&self, session: SessionId) -> bool {
        self.workers.get(&session).is_some_and(|worker| worker.tasks == 1)
    }

    pub fn block(&mut self, now: Time, session: SessionId) {
        self.update(now, session, |worker| worker.blocked += 1);
    }

    pub fn unblock(&mut self, now: Time, session: SessionId) {
        self.update(now, session, |worker| worker.blocked -= 1);
    }

    pub fn finish(&mut self, now: Time, session: SessionId) {
        self.update(now, session, |worker| worker.tasks -= 1);
        self.idle.extend(self.workers.get(&session).filter(|worker| worker.tasks == 0).map(|_| session));
    }

    fn update(&mut self, now: Time, session: SessionId, change: impl FnOnce(&mut Worker)) {
        if let Some(worker) = self.workers.get_mut(&session) {
            worker.active_at = now;
            change(worker);
        }
    }

    /// How many workers to start now, given how many jobs could claim none. It stops at a full pool, in which some of
    /// them may share a worker after all: let them try, and then ask again.
    pub fn poll_starts(&mut self, waiting: usize) -> usize {
        let spare = if self.warm == 0 || self.is_full() { 0 } else { SPARE_PROCESSES };
        let lacking =
            (waiting + spare.saturating_sub(self.idle.len())).max(self.warm.saturating_sub(self.workers.len()));
        let room = (self.warm + MAX_EXTRA_PROCESSES).saturating_sub(self.workers.len() + self.starting);
        let starts = lacking.saturating_sub(self.starting).min(if self.is_full() { usize::MAX } else { room });
        self.starting += starts;
        starts
    }

    pub fn deadline(&self) -> Option<Time> {
        let has_too_many = self.idle.len() > self.warm.max(SPARE_PROCESSES);
        self.idle.front().filter(|_| has_too_many).map(|session| self.workers[session].active_at + IDLE_LIFE)
    }

    /// A worker that has been idle long enough to be stopped.
    pub fn poll_retirement(&mut self, now: Time) -> Option<SessionId> {
        self.deadline().filter(|deadline| *deadline <= now).and_then(|_| self.claim_for_actor())
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{Epoch, ShardId};

    use super::*;

    const TENANT: Tenant = (CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 }, 0);

    #[test]
    fn blocked_tasks_stop_costing_processes_once_the_pool_is_full() {
        let (mut pool, mut forked) = (Pool::new(2), 0);
        for task in 0..1000 {
            let session = loop {
                if let Some(session) = pool.claim_for_task(Time(task), TENANT) {
                    break session;
                }
                for _ in 0..pool.poll_starts(1) {
                    forked += 1;
                    pool.add(Time(task), SessionId(forked));
                }
            };
            pool.block(Time(task), session);
        }
        assert!(forked as usize <= 2 + MAX_EXTRA_PROCESSES + SPARE_PROCESSES, "{forked} processes");
    }

    #[test]
    fn a_burst_of_tasks_fills_the_pool_before_it_overflows_it() {
        let mut pool = Pool::new(2);
        assert_eq!([100, 0, 20].map(|waiting| pool.poll_starts(waiting)), [2 + MAX_EXTRA_PROCESSES, 0, 6]);
    }

    #[test]
    fn a_task_never_joins_one_that_is_running() {
        let mut pool = Pool::new(1);
        for session in 0..2 * MAX_EXTRA_PROCESSES as u64 {
            pool.add(Time(0), SessionId(session));
            assert_eq!(pool.claim_for_task(Time(0), TENANT), Some(SessionId(session)));
        }
        assert_eq!(pool.claim_for_task(Time(0), TENANT), None);
    }

    #[test]
    fn a_task_never_joins_those_of_another_driver() {
        let mut pool = Pool::new(1);
        for session in (0..2 * MAX_EXTRA_PROCESSES as u64).map(SessionId) {
            pool.add(Time(0), session);
            pool.claim_for_task(Time(0), TENANT);
            pool.block(Time(0), session);
        }
        assert_eq!(pool.claim_for_task(Time(0), (CallerId { serial: 2, ..TENANT.0 }, 0)), None);
        assert_eq!(pool.poll_starts(1), 1);
        assert!(pool.claim_for_task(Time(0), TENANT).is_some());
    }

    #[test]
    fn a_job_that_needs_an_unused_worker_gets_one_started_although_others_are_idle() {
        let mut pool = Pool::new(4);
        let sessions = || (0..4).map(SessionId);
        sessions().for_each(|session| pool.add(Time(0), session));
        sessions().for_each(|_| _ = pool.claim_for_task(Time(0), TENANT));
        sessions().for_each(|session| pool.finish(Time(0), session));
        assert_eq!((pool.claim_unused(), pool.poll_starts(1)), (None, 1));
        pool.add(Time(0), SessionId(4));
        assert_eq!(pool.claim_unused(), Some(SessionId(4)));
    }
}
