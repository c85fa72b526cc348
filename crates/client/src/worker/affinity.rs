//! Pins a worker's main thread: an actor's to the core that its node has given it, and a caller's to the core of the
//! actor that it steps.
//!
//! The program is not to notice. So interception calls [`unpin`] ahead of each system call that would show the pin or
//! pass it on, and a process with no interception is never pinned. Nor does a pin outlast the pattern of calls that it
//! was made for.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::time::{Duration, Instant};

use rustix::process::getpid;
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};
use upwell_link::core_map::{CoreMap, Key};
use upwell_protocol::{ActorId, ObjectId, TaskId};

/// A pin that has not been used for this long ends, at the latest after twice as long.
const LIFETIME: Duration = Duration::from_millis(250);
/// A caller that does more than this while its call runs needs a core of its own.
const MAX_OVERLAP: Duration = Duration::from_micros(600);
/// A caller follows an actor from this many calls in a row on, each of which it has waited for.
const MIN_STREAK: u32 = 2;
/// The rest of a pin's word counts the pins, so that nobody ends a later one by mistake.
const CORE_BITS: u32 = 16;

/// Says whether interception catches the calling thread's calls.
pub static IS_HIDDEN: OnceLock<fn() -> bool> = OnceLock::new();
/// 0 unless the thread may be pinned.
static PIN: AtomicU64 = AtomicU64::new(0);
/// The cores that the thread had before.
static GIVEN: [AtomicBool; CpuSet::MAX_CPU] = [const { AtomicBool::new(false) }; CpuSet::MAX_CPU];

fn core_of(pin: u64) -> usize {
    (pin % (1 << CORE_BITS)) as usize
}

fn find(map: &CoreMap, actor: Key) -> Option<usize> {
    Some(core_of(PIN.load(SeqCst))).filter(|core| map.has(*core, actor)).or_else(|| map.core_of(actor))
}

fn only(core: usize) -> CpuSet {
    let mut cores = CpuSet::new();
    cores.set(core);
    cores
}

/// From any thread. It takes no lock, and does not allocate.
pub fn unpin() {
    let pin = PIN.load(SeqCst);
    if pin == 0 {
        return;
    }
    let main = Some(getpid());
    // Somebody outside may have chosen its cores since, or it may have been restored on another machine.
    if sched_getaffinity(main) == Ok(only(core_of(pin))) {
        let mut given = CpuSet::new();
        (0..CpuSet::MAX_CPU).filter(|core| GIVEN[*core].load(SeqCst)).for_each(|core| given.set(core));
        _ = sched_setaffinity(main, &given);
    }
    _ = PIN.compare_exchange(pin, 0, SeqCst, SeqCst);
}

#[derive(Default)]
pub struct Affinity {
    /// The actor that this process is.
    own: Option<Key>,
    last_call: Option<Call>,
    pins: u64,
    /// The pin has been wanted since the last look.
    is_used: bool,
    look_at: Option<Instant>,
}

struct Call {
    id: TaskId,
    previous: Option<TaskId>,
    actor: (ActorId, Key),
    /// `None` once it has been waited for.
    made_at: Option<Instant>,
    streak: u32,
}

/// A call to an actor that has this core, and the one before it.
pub struct Followed {
    pub core: usize,
    pub previous: Key,
    pub call: Key,
}

impl Affinity {
    pub fn become_actor(&mut self, actor: ActorId) {
        self.own.get_or_insert_with(|| Key::of(actor));
    }

    /// The thread that takes orders is about to wait for one. Returns how soon to [poll](Affinity::poll), if it is news.
    pub fn handle_idle(&mut self, map: &CoreMap) -> Option<Duration> {
        self.last_call = None;
        self.go_to(map, self.own)
    }

    pub fn handle_call(&mut self, id: TaskId, callee: ActorId) {
        let last = self.last_call.take().filter(|last| last.actor.0 == callee);
        let streak = last.as_ref().filter(|last| last.made_at.is_none()).map_or(0, |last| last.streak);
        let previous = last.as_ref().map(|last| last.id);
        let actor = last.map_or_else(|| (callee, Key::of(callee)), |last| last.actor);
        self.last_call = Some(Call { id, previous, actor, made_at: Some(Instant::now()), streak });
        if streak == 0 && self.own.is_none() {
            unpin();
        }
    }

    /// A thread is about to get this object. The result is as for [`Affinity::handle_idle`].
    pub fn handle_get(&mut self, map: &CoreMap, object: ObjectId) -> Option<Duration> {
        let call = self.last_call.as_mut().filter(|call| call.id == object.task)?;
        call.streak = if call.made_at.take()?.elapsed() <= MAX_OVERLAP { call.streak.saturating_add(1) } else { 0 };
        let followed = (call.streak >= MIN_STREAK).then_some(call.actor.1);
        self.go_to(map, self.own.filter(|own| map.core_of(*own).is_some()).or(followed))
    }

    /// After [`Affinity::handle_get`].
    pub fn followed(&self, map: &CoreMap, object: ObjectId) -> Option<Followed> {
        let call = self.last_call.as_ref().filter(|call| call.id.result(0) == object && call.streak > 0)?;
        Some(Followed { core: find(map, call.actor.1)?, previous: Key::of(call.previous?), call: Key::of(call.id) })
    }

    /// The core that this actor has been given.
    pub fn own_core(&self, map: &CoreMap) -> Option<usize> {
        find(map, self.own?)
    }

    fn go_to(&mut self, map: &CoreMap, actor: Option<Key>) -> Option<Duration> {
        let pin = PIN.load(SeqCst);
        if pin == 0 || !actor.is_some_and(|actor| map.has(core_of(pin), actor)) {
            unpin();
            self.pin(map.core_of(actor?)?)?;
        }
        self.is_used = true;
        self.look_at.is_none().then(|| self.look_at = Some(Instant::now() + LIFETIME)).map(|()| LIFETIME)
    }

    /// Not to a core that the program, or whoever runs it, has ruled out.
    fn pin(&mut self, core: usize) -> Option<()> {
        (IS_HIDDEN.get()?() && gettid() == getpid()).then_some(())?;
        let given = sched_getaffinity(None).ok().filter(|given| given.is_set(core))?;
        GIVEN.iter().enumerate().for_each(|(core, is_given)| is_given.store(given.is_set(core), Relaxed));
        self.pins += 1;
        let outcome = sched_setaffinity(None, &only(core));
        outcome.ok().map(|()| PIN.store(self.pins << CORE_BITS | core as u64, SeqCst))
    }

    /// For the IO thread. Returns how soon to call again.
    pub fn poll(&mut self) -> Option<Duration> {
        let now = Instant::now();
        if self.look_at.is_none_or(|at| at <= now) {
            self.look_at = std::mem::take(&mut self.is_used).then_some(now + LIFETIME);
            self.look_at.is_none().then(unpin);
        }
        self.look_at.map(|at| at - now)
    }
}
