//! Notices that a thread of Python's may have raced with the step that is running.
//!
//! One that an earlier task has left behind counts only once it has been woken, so an idle pool costs nothing.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::prelude::*;
use upwell_interpose::{Global, per_thread};

use crate::task_turns;

type CpuTime = (libc::time_t, libc::c_long);

static HAS_RACED: AtomicBool = AtomicBool::new(false);
/// The same since the task or the actor began. What a race has decided may show at any later time.
static HAS_EVER_RACED: AtomicBool = AtomicBool::new(false);
/// Each with the processor time that it had used when it was last found asleep. The lock is only held with the
/// interpreter's, which a thread needs in order to end.
static THREADS: Global<BTreeMap<libc::pthread_t, Option<CpuTime>>> = Global::new(BTreeMap::new);

per_thread! {
    static IS_WAITER: Cell<bool> = const { Cell::new(false) };
}

/// A thread that makes a call does more than wait.
pub fn note_call() {
    upwell_client::tally::add();
    if IS_WAITER.replace(false) {
        Races::follow_thread();
    }
}

/// `None` unless it is asleep.
fn time_at_rest(thread: libc::pthread_t) -> Option<CpuTime> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: the thread has not ended, since it is still listed.
    (unsafe { libc::pthread_getcpuclockid(thread, &mut clock) } == 0).then_some(())?;
    // One that has been woken may have had no time yet. The kernel names a thread's clock by its ID.
    upwell_proc::Stat::of_thread("self", !clock >> 3).ok().filter(|it| it.state() == 'S')?;
    // SAFETY: only `time` is written to.
    (unsafe { libc::clock_gettime(clock, &mut time) } == 0).then_some((time.tv_sec, time.tv_nsec))
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Races;

#[pymethods]
impl Races {
    #[staticmethod]
    pub fn note() {
        HAS_RACED.store(true, Relaxed);
    }

    #[staticmethod]
    pub fn has_any() -> bool {
        HAS_EVER_RACED.load(Relaxed) || HAS_RACED.load(Relaxed)
    }

    #[staticmethod]
    fn set_has_any(has_any: bool) {
        HAS_EVER_RACED.store(has_any, Relaxed);
    }

    #[staticmethod]
    fn follow_thread() {
        // SAFETY: it has no preconditions.
        THREADS.lock().insert(unsafe { libc::pthread_self() }, None);
    }

    #[staticmethod]
    fn begin_waiter() {
        IS_WAITER.set(true);
    }

    #[staticmethod]
    pub fn is_collecting() -> bool {
        super::IS_COLLECTING.get()
    }

    #[staticmethod]
    fn end_thread() {
        // SAFETY: it has no preconditions.
        THREADS.lock().remove(&unsafe { libc::pthread_self() });
        (!task_turns::are_on()).then(Self::note);
    }

    #[staticmethod]
    fn forget_threads() {
        THREADS.lock().clear();
    }

    #[staticmethod]
    pub fn take() -> bool {
        let mut has_raced = HAS_RACED.load(Relaxed) && HAS_RACED.swap(false, Relaxed);
        for (thread, before) in THREADS.lock().iter_mut().take_while(|_| !task_turns::are_on()) {
            let now = upwell_interpose::exempt(|| time_at_rest(*thread));
            has_raced |= std::mem::replace(before, now) != now || now.is_none();
        }
        HAS_EVER_RACED.fetch_or(has_raced, Relaxed);
        has_raced
    }
}
