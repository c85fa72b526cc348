//! The worker processes that run tasks: which one takes the next, and how many there should be. Each runs one task at
//! a time, and serves one tenant for life.

use std::collections::{BTreeMap, VecDeque};

use upwell_protocol::{Duration, SessionId, Tenant, Time, Variables};

/// Unused workers kept ready, so that a work item seldom waits for a fork.
const SPARE_PROCESSES: usize = 2;
const MAX_WARM_PROCESSES: usize = 64;
/// With this many more idle workers than cores, none of which a task may have, the one that it gets replaces one of
/// them.
const MAX_EXTRA_IDLE: usize = 16;
/// Each time that a tenant comes back for a worker that was replaced, one more is kept, up to this many.
const MAX_REGULARS: usize = 512;
const IDLE_LIFETIME: Duration = Duration::from_secs(30);
/// A worker is forked in some milliseconds, once its template is running.
const LONGEST_START: Duration = Duration::from_secs(2);

pub struct Pool {
    /// How many workers are kept even when there is nothing to do.
    warm: usize,
    workers: BTreeMap<SessionId, Worker>,
    /// Those that have run nothing are first, and the most recently used is last.
    idle: VecDeque<SessionId>,
    /// Those that were replaced, and are to be stopped.
    replaced: Vec<SessionId>,
    /// Whose those were, lately.
    turned_out: VecDeque<Tenant>,
    regulars: usize,
    /// When the latest worker came.
    added_at: Option<Time>,
    /// When each was asked for, in order.
    starting: BTreeMap<Variables, VecDeque<Time>>,
    /// How many work items have found no worker since the last [`Pool::poll_starts`].
    wanted: BTreeMap<Variables, usize>,
}

struct Worker {
    variables: Variables,
    /// `None` if it has run nothing.
    tenant: Option<Tenant>,
    /// It was forked after this.
    asked_at: Time,
    idle_since: Time,
}

impl Pool {
    pub fn new(cores: usize) -> Self {
        let (workers, idle, replaced, turned_out, regulars, starting, wanted) = Default::default();
        let warm = cores.min(MAX_WARM_PROCESSES);
        Pool { warm, workers, idle, replaced, turned_out, regulars, added_at: None, starting, wanted }
    }

    pub fn add(&mut self, now: Time, session: SessionId, variables: Variables) {
        let asked_at = self.starting.get_mut(&variables).and_then(VecDeque::pop_front).unwrap_or_default();
        self.starting.retain(|_, asked| !asked.is_empty());
        self.workers.insert(session, Worker { variables, tenant: None, asked_at, idle_since: now });
        self.idle.push_front(session);
        self.added_at = Some(now);
    }

    /// Whether it has asked for workers, and none has ever come, or none is idle and none has come lately.
    pub fn is_cold(&self, now: Time) -> bool {
        let asked_at = self.starting.get(&Variables::default()).and_then(VecDeque::front);
        let is_late = |asked_at: Time, added_at| self.idle.is_empty() && now - asked_at.max(added_at) >= LONGEST_START;
        asked_at.is_some_and(|asked_at| self.added_at.is_none_or(|added_at| is_late(*asked_at, added_at)))
    }

    pub fn remove(&mut self, session: SessionId) {
        self.workers.remove(&session);
        self.idle.retain(|idle| *idle != session);
        self.replaced.retain(|replaced| *replaced != session);
    }

    fn unused(&self, variables: Variables) -> impl Iterator<Item = usize> {
        let unused = self.idle.iter().map(|session| &self.workers[session]).take_while(|it| it.tenant.is_none());
        unused.enumerate().filter(move |(_, worker)| worker.variables == variables).map(|(place, _)| place)
    }

    /// The one that has waited longest, of those that were forked after `since`. If there is none, one is started.
    fn take_unused(&mut self, variables: Variables, since: Time) -> Option<SessionId> {
        let place = self.unused(variables).filter(|place| self.workers[&self.idle[*place]].asked_at >= since).last();
        if place.is_none() {
            *self.wanted.entry(variables).or_default() += 1;
        }
        self.idle.remove(place?)
    }

    /// The idle worker that has run a task of the tenant's most recently.
    pub fn claim_warm(&mut self, tenant: Tenant) -> Option<SessionId> {
        let place = self.idle.iter().rposition(|session| self.workers[session].tenant == Some(tenant))?;
        self.idle.remove(place)
    }

    /// An unused one, which becomes the tenant's.
    pub fn claim_cold(&mut self, tenant: Tenant, since: Time) -> Option<SessionId> {
        let session = self.take_unused(tenant.variables, since)?;
        self.workers.entry(session).and_modify(|worker| worker.tenant = Some(tenant));
        let has_idle = self.idle.iter().any(|session| self.workers[session].tenant == Some(tenant));
        if let Some(place) = self.turned_out.iter().position(|it| *it == tenant).filter(|_| !has_idle) {
            self.turned_out.remove(place);
            self.regulars = (self.regulars + 1).min(MAX_REGULARS);
        }
        let coldest = self.idle.iter().position(|session| self.workers[session].tenant.is_some());
        if let Some(place) =
            coldest.filter(|place| self.idle.len() - place > self.warm + MAX_EXTRA_IDLE + self.regulars)
        {
            let replaced = self.idle[place];
            self.turned_out.extend(self.workers[&replaced].tenant);
            self.turned_out.drain(..self.turned_out.len().saturating_sub(MAX_REGULARS));
            self.remove(replaced);
            self.replaced.push(replaced);
        }
        Some(session)
    }

    /// A worker that has run nothing, which leaves the pool.
    pub fn claim_unused(&mut self, variables: Variables, since: Time) -> Option<SessionId> {
        self.take_unused(variables, since).inspect(|session| _ = self.workers.remove(session))
    }

    pub fn finish(&mut self, now: Time, session: SessionId) {
        if let Some(worker) = self.workers.get_mut(&session) {
            worker.idle_since = now;
            self.idle.push_back(session);
        }
    }

    /// The workers to start now. Every work item that lacks one must have tried to claim one since the last call.
    pub fn poll_starts(&mut self, now: Time) -> Vec<Variables> {
        let plain = Variables::default();
        let spare = if self.warm == 0 { 0 } else { SPARE_PROCESSES }.saturating_sub(self.unused(plain).count());
        let lacking =
            (self.wanted.remove(&plain).unwrap_or(0) + spare).max(self.warm.saturating_sub(self.workers.len()));
        let mut starts = Vec::new();
        for (variables, lacking) in std::mem::take(&mut self.wanted).into_iter().chain([(plain, lacking)]) {
            let starting = self.starting.get(&variables).map_or(0, VecDeque::len);
            if lacking > starting {
                self.starting.entry(variables).or_default().resize(lacking, now);
                starts.resize(starts.len() + lacking - starting, variables);
            }
        }
        starts
    }

    /// Returns whether there were any.
    pub fn retire_idle(&mut self) -> bool {
        self.idle.iter().for_each(|session| _ = self.workers.remove(session));
        self.replaced.extend(self.idle.drain(..));
        !self.replaced.is_empty()
    }

    /// The next worker to stop if it stays idle. The spare ones are never stopped, since they would be started again.
    /// One that has been used always is, since its program may have ended and it keeps whatever that has loaded.
    fn surplus(&self) -> Option<SessionId> {
        let has_too_many = self.idle.len() > self.warm.max(SPARE_PROCESSES);
        let unused = self.idle.iter().take_while(|session| self.workers[session].tenant.is_none()).count();
        let is_spare = |place: &usize| self.unused(Variables::default()).take(SPARE_PROCESSES).any(|it| it == *place);
        let oldest_unused = (0..unused).rfind(|place| has_too_many && !is_spare(place));
        let candidates = oldest_unused.into_iter().chain([unused]).filter_map(|place| self.idle.get(place));
        candidates.copied().min_by_key(|session| self.workers[session].idle_since)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.surplus().map(|session| self.workers[&session].idle_since + IDLE_LIFETIME)
    }

    /// A worker that is to be stopped.
    pub fn poll_retirement(&mut self, now: Time) -> Option<SessionId> {
        self.replaced.pop().or_else(|| {
            let session = self.surplus().filter(|session| self.workers[session].idle_since + IDLE_LIFETIME <= now)?;
            self.remove(session);
            self.regulars = self.regulars.saturating_sub(1);
            Some(session)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: Variables = Variables(0);

    fn tenant(program: u64) -> Tenant {
        Tenant { program, variables: PLAIN }
    }

    /// Starts workers as the pool asks, until the tenant has one.
    fn claim(pool: &mut Pool, forked: &mut u64, tenant: Tenant) -> SessionId {
        loop {
            let claimed = pool.claim_warm(tenant).or_else(|| pool.claim_cold(tenant, Time(0)));
            for variables in pool.poll_starts(Time(0)) {
                *forked += 1;
                pool.add(Time(0), SessionId(*forked), variables);
            }
            if let Some(session) = claimed {
                return session;
            }
        }
    }

    #[test]
    fn a_task_never_joins_another() {
        let (mut pool, mut forked) = (Pool::new(1), 0);
        let claimed: BTreeMap<_, _> = (0..1000).map(|_| (claim(&mut pool, &mut forked, tenant(0)), ())).collect();
        assert_eq!(claimed.len(), 1000);
    }

    #[test]
    fn a_worker_serves_one_tenant_and_never_an_actor_after_it() {
        let (mut pool, mut forked) = (Pool::new(1), 0);
        let first = claim(&mut pool, &mut forked, tenant(1));
        pool.finish(Time(0), first);
        assert_ne!(claim(&mut pool, &mut forked, tenant(2)), first);
        assert!(std::iter::from_fn(|| pool.claim_unused(PLAIN, Time(0))).all(|session| session != first));
        assert_eq!(claim(&mut pool, &mut forked, tenant(1)), first);
    }

    #[test]
    fn a_work_item_with_variables_gets_a_worker_that_was_started_with_them() {
        let (mut pool, variables) = (Pool::new(4), Variables(7));
        (0..4).for_each(|session| pool.add(Time(0), SessionId(session), PLAIN));
        assert_eq!((pool.claim_unused(variables, Time(0)), pool.poll_starts(Time(0))), (None, vec![variables]));
        assert_eq!((pool.claim_unused(variables, Time(0)), pool.poll_starts(Time(0))), (None, vec![]));
        pool.add(Time(0), SessionId(4), variables);
        assert_eq!(pool.claim_unused(variables, Time(0)), Some(SessionId(4)));
    }

    #[test]
    fn a_worker_that_was_on_its_way_is_not_new() {
        let mut pool = Pool::new(1);
        assert_eq!(pool.poll_starts(Time(1)).len(), SPARE_PROCESSES);
        for session in (0..).take(SPARE_PROCESSES) {
            pool.add(Time(3), SessionId(session), PLAIN);
        }
        assert_eq!((pool.claim_unused(PLAIN, Time(2)), pool.poll_starts(Time(3))), (None, vec![PLAIN]));
        pool.add(Time(4), SessionId(9), PLAIN);
        assert_eq!(pool.claim_unused(PLAIN, Time(2)), Some(SessionId(9)));
    }

    #[test]
    fn many_programs_that_take_turns_each_keep_a_worker() {
        let (mut pool, mut forked) = (Pool::new(2), 0);
        for program in (0..100).cycle().take(10_000) {
            let session = claim(&mut pool, &mut forked, tenant(program));
            pool.finish(Time(0), session);
        }
        assert!(forked < 200, "{forked}");
    }

    #[test]
    fn programs_that_come_and_go_leave_few_workers_behind() {
        let (mut pool, mut forked) = (Pool::new(2), 0);
        for program in 0..1000 {
            let session = claim(&mut pool, &mut forked, tenant(program));
            pool.finish(Time(0), session);
            while pool.poll_retirement(Time(0)).is_some() {}
        }
        assert!(pool.workers.len() <= 2 + MAX_EXTRA_IDLE + SPARE_PROCESSES + 1, "{}", pool.workers.len());
        while pool.poll_retirement(Time(0) + IDLE_LIFETIME).is_some() {}
        assert_eq!((pool.workers.len(), pool.poll_starts(Time(0)), pool.deadline()), (2, vec![], None));
    }

    #[test]
    fn no_worker_of_a_program_that_has_ended_stays() {
        let (mut pool, mut forked) = (Pool::new(6), 0);
        let used: Vec<_> = (0..6).map(|_| claim(&mut pool, &mut forked, tenant(0))).collect();
        used.iter().for_each(|session| pool.finish(Time(0), *session));
        while pool.poll_retirement(Time(0) + IDLE_LIFETIME).is_some() {}
        assert!(used.iter().all(|session| !pool.workers.contains_key(session)));
    }
}
