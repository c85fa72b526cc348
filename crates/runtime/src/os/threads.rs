//! The node's threads: how soon they run, and what happens if one panics.

use std::cell::Cell;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, process};

use upwell_link::cores::schedule;

const URGENT_NICE: i32 = -10;
/// Shorter than the default, which lets a waking thread take the core from a worker in the middle of its slice.
const URGENT_SLICE: Duration = Duration::from_micros(500);

static NO_PRIORITY: libc::c_int = 0;

thread_local!(static IS_PATIENT: Cell<bool> = const { Cell::new(false) });

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Priority {
    /// Short bursts of work that somebody is waiting for.
    Urgent,
    Normal,
}

pub fn spawn(name: &str, priority: Priority, work: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    let inherited = IS_PATIENT.get();
    thread::Builder::new().name(format!("upwell-{name}")).spawn(move || {
        let _guard = AbortOnPanic;
        IS_PATIENT.set(inherited);
        set_patient(false);
        if priority == Priority::Urgent {
            hurry();
        }
        work();
    })
}

/// Makes this thread urgent, as far as this user may. Its threads and children do not inherit that.
pub fn hurry() {
    let inherited = rustix::process::getpriority_process(None).unwrap_or(0);
    let flags = libc::SCHED_FLAG_RESET_ON_FORK;
    _ = [URGENT_NICE.min(inherited), inherited].into_iter().any(|nice| schedule(None, nice, URGENT_SLICE, flags));
}

/// A *patient* thread that wakes takes no core from another, but waits until that blocks or its slice ends. Those that
/// it starts by [`spawn`] are not patient.
pub fn set_patient(is_patient: bool) {
    if IS_PATIENT.replace(is_patient) != is_patient {
        let policy = if is_patient { libc::SCHED_BATCH } else { libc::SCHED_OTHER };
        // SAFETY: the kernel only reads a `sched_param`, which is one `int`.
        unsafe {
            libc::syscall(libc::SYS_sched_setscheduler, 0, policy | libc::SCHED_RESET_ON_FORK, &raw const NO_PRIORITY)
        };
    }
}

/// Whether this user may make a thread less nice than it has been.
pub fn may_raise_priority() -> bool {
    let trial = || rustix::process::nice(1).and_then(|_| rustix::process::nice(-1)).is_ok();
    thread::Builder::new().spawn(trial).is_ok_and(|thread| thread.join().unwrap_or(false))
}

/// A node that has lost a thread would answer heartbeats but do no work. A dead node is simply replaced.
pub struct AbortOnPanic;

impl Drop for AbortOnPanic {
    fn drop(&mut self) {
        if thread::panicking() {
            process::abort();
        }
    }
}

/// A thread that is waited for when this is dropped. It must have been told to end by then.
pub struct Joined(Option<JoinHandle<()>>);

impl From<JoinHandle<()>> for Joined {
    fn from(thread: JoinHandle<()>) -> Self {
        Joined(Some(thread))
    }
}

impl Drop for Joined {
    fn drop(&mut self) {
        let _ = self.0.take().map(JoinHandle::join);
    }
}

type Chore = Box<dyn FnOnce() + Send>;

/// A queue of slow things, for a thread that does them in order.
#[derive(Clone)]
pub struct Chores(Sender<Option<Chore>>);

/// Dropping this finishes the chores queued so far. Later ones are never done.
pub struct ChoreThread {
    pub chores: Chores,
    _thread: Joined,
}

impl Chores {
    pub fn add(&self, chore: impl FnOnce() + Send + 'static) {
        let _ = self.0.send(Some(Box::new(chore)));
    }
}

impl ChoreThread {
    pub fn start(name: &str, priority: Priority) -> io::Result<Self> {
        let (sender, queue) = mpsc::channel::<Option<Chore>>();
        let thread = spawn(name, priority, move || queue.iter().map_while(|chore| chore).for_each(|chore| chore()))?;
        Ok(ChoreThread { chores: Chores(sender), _thread: thread.into() })
    }

    /// As dropping it does, except that a thread which is still busy then is left to itself.
    pub fn finish_by(mut self, deadline: Instant) {
        let (done, wait) = mpsc::channel::<()>();
        self.chores.add(move || drop(done));
        _ = wait.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        self._thread.0 = None;
    }
}

impl Drop for ChoreThread {
    fn drop(&mut self) {
        let _ = self.chores.0.send(None);
    }
}
