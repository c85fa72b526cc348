//! Gives a core of its own to each actor that one caller keeps busy, one call at a time.
//!
//! That core is idle just when the caller has work, so the caller is best woken there. On a crowded machine the kernel
//! stops looking for idle cores, and would wake it behind another such actor. Workers pin themselves, by the
//! [`CoreMap`]. journal/actors-keep-their-cores.md has the measurements.

use std::os::fd::OwnedFd;

use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::thread::{CpuSet, sched_getaffinity};
use upwell_link::core_map::{CoreMap, Key};
use upwell_link::cores::RunQueues;
use upwell_protocol::session::{Finish, Reply};
use upwell_protocol::{ActorId, Duration, Map, SessionId, Time};

use crate::os::process::Process;

/// An actor is judged by this much of its time.
const WINDOW: Duration = Duration::from_millis(250);
/// With fewer in a window, their wake-ups cost it little.
const MIN_CALLS: u32 = 8;
/// Briefer calls are better served by two cores that both stay awake.
const MIN_CALL: Duration = Duration::from_millis(1);
/// How long an actor goes without a core once it has had to share one.
const BACKOFF: Duration = Duration::from_secs(5);

pub struct CoreClaims {
    /// Those that have lately been called.
    actors: Map<SessionId, Actor>,
    look_at: Time,
    load: RunQueues,
}

struct Actor {
    id: ActorId,
    in_flight: u32,
    window: Window,
    /// Its processor time at the last look, and the time of that.
    ran: Option<(Time, Duration)>,
    claim: Option<Claim>,
    may_claim_at: Time,
}

/// An actor's calls between two looks.
#[derive(Clone, Copy, Default)]
struct Window {
    calls: u32,
    /// Those that were sent while it had another.
    queued: u32,
    took: Duration,
    /// Less the waits for a core.
    work: Duration,
}

/// The nodes of a machine keep clear of one another by the names of sockets, which a node that dies gives up.
struct Claim {
    core: usize,
    _name: OwnedFd,
}

impl Claim {
    fn new(core: usize) -> Option<Self> {
        let name = SocketAddrUnix::new_abstract_name(format!("upwell-core-{core}").as_bytes()).ok()?;
        let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None).ok()?;
        net::bind(&socket, &name).ok().map(|()| Claim { core, _name: socket })
    }

    /// The core that the kernel has found for the worker, or else the next that is free.
    fn near(worker: &Process, allowed: &CpuSet) -> Option<Self> {
        let present = worker.core()?;
        (present..CpuSet::MAX_CPU).chain(0..present).filter(|core| allowed.is_set(*core)).find_map(Claim::new)
    }
}

impl Window {
    /// Whether the actor computes on about one core, and waits for each call.
    fn suits_a_core(&self, length: Duration, ran: Duration) -> bool {
        let is_stepped = self.calls >= MIN_CALLS && 8 * self.queued <= self.calls;
        let computes = self.work >= MIN_CALL * self.calls && 2 * ran >= self.work && 2 * self.work >= length;
        is_stepped && computes && 2 * ran <= 3 * length
    }

    /// Something that cannot move may have the same core, such as an actor in another container.
    fn has_shared_its_core(&self) -> bool {
        4 * self.work < 3 * self.took
    }
}

impl CoreClaims {
    pub fn new() -> Self {
        CoreClaims { actors: Map::default(), look_at: Time(0), load: RunQueues::open() }
    }

    pub fn handle_reply(&mut self, worker: SessionId, reply: &Reply) {
        let Reply::Run(run) = reply else { return };
        let Some(id) = run.spec.callee() else { return };
        let (window, may_claim_at) = (Window::default(), Time(0));
        let new = || Actor { id, in_flight: 0, window, ran: None, claim: None, may_claim_at };
        let actor = self.actors.entry(worker).or_insert_with(new);
        actor.window.queued += u32::from(actor.in_flight > 0);
        actor.in_flight += 1;
    }

    /// With `None` the call has been withdrawn.
    pub fn handle_end(&mut self, worker: SessionId, finish: Option<&Finish>) {
        let Some(Actor { in_flight, window, .. }) = self.actors.get_mut(&worker) else { return };
        *in_flight = in_flight.saturating_sub(1);
        if let Some(finish) = finish {
            window.calls += 1;
            window.took += Duration::from_micros(finish.took_us.into());
            window.work += Duration::from_micros(finish.work_us.into());
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.actors.is_empty()).then_some(self.look_at)
    }

    pub fn poll<'a>(&mut self, now: Time, map: &CoreMap, process_of: impl Fn(SessionId) -> Option<&'a Process>) {
        if self.deadline().is_none_or(|at| now < at) {
            return;
        }
        self.look_at = now + WINDOW;
        let CoreClaims { actors, load, .. } = self;
        // With half of the cores idle the kernel finds one by itself.
        let is_crowded = |cores: &CpuSet| load.length().is_some_and(|wanted| 2 * wanted >= cores.count() as usize);
        let mut may_claim = true;
        actors.retain(|session, actor| {
            let (window, worker) = (std::mem::take(&mut actor.window), process_of(*session));
            let ran = worker.filter(|_| window.calls >= MIN_CALLS).and_then(Process::cpu_us);
            let ran = ran.map(|us| (now, Duration::from_micros(us)));
            let span = std::mem::replace(&mut actor.ran, ran).zip(ran);
            if actor.claim.is_some() && window.has_shared_its_core() {
                actor.may_claim_at = now + BACKOFF;
            }
            let is_suited = span.is_some_and(|(from, to)| window.suits_a_core(to.0 - from.0, to.1 - from.1));
            if !is_suited || now < actor.may_claim_at {
                actor.claim.take().inspect(|claim| map.set(claim.core, None));
            } else if let Some(worker) = worker.filter(|_| actor.claim.is_none() && may_claim) {
                let allowed = sched_getaffinity(None).ok().filter(|it| it.count() > 1 && is_crowded(it));
                actor.claim = allowed.and_then(|allowed| Claim::near(worker, &allowed));
                actor.claim.as_ref().inspect(|claim| map.set(claim.core, Some(Key::of(actor.id))));
                may_claim = actor.claim.is_some();
            }
            worker.is_some() && window.calls > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn suits(calls: u32, queued: u32, work_ms: u64, ran_ms: u64) -> bool {
        let work = Duration::from_millis(work_ms);
        Window { calls, queued, took: work, work }.suits_a_core(WINDOW, Duration::from_millis(ran_ms))
    }

    #[test]
    fn only_an_actor_that_computes_alone_and_waits_for_each_call_suits_a_core() {
        assert!(suits(35, 1, 210, 220));
        assert!(!suits(35, 30, 240, 240), "its calls queue");
        assert!(!suits(35, 0, 210, 10), "it sleeps");
        assert!(!suits(35, 0, 210, 800), "it has threads");
        assert!(!suits(35, 0, 70, 80), "it is mostly idle");
        assert!(!suits(2000, 0, 150, 250), "its calls are brief");
        assert!(!suits(3, 0, 240, 240), "its calls are long");
    }

    #[test]
    fn a_core_is_claimed_once_until_it_is_given_up() {
        let core = CpuSet::MAX_CPU + std::process::id() as usize;
        let first = Claim::new(core);
        assert!(first.is_some() && Claim::new(core).is_none());
        drop(first);
        // A child that another test has forked may have it for a moment.
        while Claim::new(core).is_none() {
            std::thread::yield_now();
        }
    }
}
