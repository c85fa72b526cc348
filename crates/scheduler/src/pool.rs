//! The worker processes that run tasks: which one takes the next, and how many there should be. Each runs one at a time.

use std::collections::{BTreeMap, VecDeque};

use upwell_protocol::{CallerId, Duration, SessionId, Time};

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
    active_at: Time,
}

impl Pool {
    pub fn new(cores: usize) -> Self {
        Pool { warm: cores.min(MAX_WARM_PROCESSES), workers: BTreeMap::new(), idle: VecDeque::new(), starting: 0 }
    }

    pub fn add(&mut self, now: Time, session: SessionId) {
        self.starting = self.starting.saturating_sub(1);
        self.workers.insert(session, Worker { tenant: None, active_at: now });
        self.idle.push_front(session);
    }

    pub fn remove(&mut self, session: SessionId) {
        self.workers.remove(&session);
        self.idle.retain(|idle| *idle != session);
    }

    /// The warmest idle worker.
    pub fn claim_for_task(&mut self, tenant: Tenant) -> Option<SessionId> {
        let session = self.idle.pop_back()?;
        self.workers.entry(session).and_modify(|worker| worker.tenant = Some(tenant));
        Some(session)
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

    pub fn finish(&mut self, now: Time, session: SessionId) {
        if let Some(worker) = self.workers.get_mut(&session) {
            worker.active_at = now;
            self.idle.push_back(session);
        }
    }

    /// How many workers to start now, given how many jobs could claim none.
    pub fn poll_starts(&mut self, waiting: usize) -> usize {
        let spare = if self.warm == 0 { 0 } else { SPARE_PROCESSES };
        let lacking =
            (waiting + spare.saturating_sub(self.idle.len())).max(self.warm.saturating_sub(self.workers.len()));
        let starts = lacking.saturating_sub(self.starting);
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
    fn a_task_never_joins_another() {
        let mut pool = Pool::new(1);
        for session in 0..1000 {
            pool.add(Time(0), SessionId(session));
            assert_eq!(pool.claim_for_task(TENANT), Some(SessionId(session)));
        }
        assert_eq!(pool.claim_for_task(TENANT), None);
    }

    #[test]
    fn a_job_that_needs_an_unused_worker_gets_one_started_although_others_are_idle() {
        let mut pool = Pool::new(4);
        let sessions = || (0..4).map(SessionId);
        sessions().for_each(|session| pool.add(Time(0), session));
        sessions().for_each(|_| _ = pool.claim_for_task(TENANT));
        sessions().for_each(|session| pool.finish(Time(0), session));
        assert_eq!((pool.claim_unused(), pool.poll_starts(1)), (None, 1));
        pool.add(Time(0), SessionId(4));
        assert_eq!(pool.claim_unused(), Some(SessionId(4)));
    }
}
