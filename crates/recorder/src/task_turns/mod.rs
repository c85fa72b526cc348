//! Lets one of a task's threads at a time run its code, and records their order, so that its calls need no output
//! snapshots.
//!
//! A thread hands over only at a *point*: a call, a `get`, a `wait`, a sleep, or a wait for a lock or a queue. Each
//! turn that follows is an entry in the task's input log. Nothing is preempted. If a turn keeps others waiting for too
//! long the turns end, and the task has snapshots again. `checkpoint/image/task_turns.py` says when they begin.

mod schedule;
pub mod waits;

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use pyo3::sync::MutexExt;
use pyo3::{ffi, prelude::*};
use upwell_interpose::{Global, ThreadEnd, per_thread};

use self::schedule::{Name, Schedule, Verdict};
use self::waits::Awaited;
use crate::inputs::recorder;
use crate::nondeterminism::races::Races;

/// A thread that waits looks this often at whether the turns have begun or ended, and at who is keeping it waiting.
const TICK: Duration = Duration::from_millis(100);

static ARE_ON: AtomicBool = AtomicBool::new(false);
/// How often they have begun in this process.
static ERA: AtomicU64 = AtomicU64::new(0);
static SCHEDULE: Global<Option<Schedule>> = Global::new(|| None);

per_thread! {
    static MEMBER: Member = const { Member(Cell::new(None)) };
    /// It is in a `get` or a `wait`, and hands over if that has to sleep.
    static IS_READING: Cell<bool> = const { Cell::new(false) };
}

/// The thread's name, and the era of that.
struct Member(Cell<Option<(u64, Name)>>);

/// A thread keeps its last turn until the interpreter has let go of it, so that `join` and `is_alive` are repeatable.
static LAST_TURN: ThreadEnd = ThreadEnd::new(|| {
    if let Some(name) = MEMBER.with(Member::name).filter(|_| are_on())
        && let Some(schedule) = SCHEDULE.lock().as_mut()
    {
        schedule.remove(name);
    }
});

impl Member {
    fn name(&self) -> Option<Name> {
        self.0.get().filter(|(era, _)| *era == ERA.load(Relaxed)).map(|(_, name)| name)
    }
}

pub fn are_on() -> bool {
    ARE_ON.load(Relaxed)
}

fn lock(py: Python) -> MutexGuard<'static, Option<Schedule>> {
    crate::restored_threads::wait(py);
    SCHEDULE.mutex().lock_py_attached(py).unwrap_or_else(PoisonError::into_inner)
}

fn with_schedule<T>(py: Python, work: impl FnOnce(&mut Schedule) -> T) -> Option<T> {
    lock(py).as_mut().map(work)
}

/// The thread's name, if a replay would come to this place too. That is the input stream that it had at its first.
fn name_at_point() -> Option<Name> {
    let (_, input_stream) = recorder()?.reader().filter(|_| !Races::is_collecting())?;
    MEMBER.with(|member| {
        let name = member.name().unwrap_or(input_stream.id);
        if member.0.replace(Some((ERA.load(Relaxed), name))).is_none() {
            LAST_TURN.expect();
        }
        Some(name)
    })
}

/// Ends the thread's turn, if it has one, and waits for its next. That comes once it has what it `awaits`, or none of
/// its time is `left`. A replay's comes when the log says so. Returns `None` if the turns end first, and otherwise
/// whether the turn was replayed.
fn take_turn(py: Python, name: Name, awaits: Option<Awaited>, left: &mut Option<Duration>) -> PyResult<Option<bool>> {
    let era = ERA.load(Relaxed);
    let mut verdict = lock(py).as_mut().map_or(Verdict::Over, |it| it.enqueue(py, name, awaits, left.is_some()));
    while verdict == Verdict::Wait {
        let (began, pause) = (Instant::now(), left.filter(|it| !it.is_zero()).map_or(TICK, |it| it.min(TICK)));
        py.detach(|| thread::park_timeout(pause));
        // A restored process may find that its clock has leapt.
        *left = left.map(|it| it.saturating_sub(began.elapsed().min(pause)));
        crate::nondeterminism::admit_signals(py);
        // SAFETY: the interpreter's lock is held. In the main thread this runs handlers, and may take a savepoint.
        if !crate::files::loans::is_any_open() && unsafe { ffi::Py_MakePendingCalls() } < 0 {
            let error = PyErr::fetch(py);
            return TaskTurns::end(py).and(Err(error));
        }
        let is_late = left.is_some_and(|it| it.is_zero());
        let mut schedule = lock(py);
        let schedule = schedule.as_mut().filter(|_| era == ERA.load(Relaxed));
        verdict = schedule.map_or(Verdict::Over, |it| it.look(py, name, is_late));
    }
    match verdict {
        Verdict::Go { is_replayed } => Ok(Some(is_replayed)),
        Verdict::Fail => TaskTurns::end(py).map(|()| None),
        Verdict::Wait | Verdict::Over => Ok(None),
    }
}

fn pass_point(py: Python) -> PyResult<()> {
    let name = are_on().then(name_at_point).flatten();
    name.map_or(Ok(()), |name| take_turn(py, name, None, &mut None).map(drop))
}

/// Ahead of a submission, each of which would otherwise need an output snapshot.
#[inline]
pub fn before_call(py: Python) -> PyResult<()> {
    if !are_on() {
        return Ok(());
    }
    if recorder().and_then(|it| it.usage()).is_some_and(|usage| usage.has_gap) {
        return TaskTurns::end(py);
    }
    with_schedule(py, Schedule::note_call);
    pass_point(py)
}

/// For a `get` or a `wait`.
#[inline]
pub fn around_read<T>(py: Python, read: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
    let was_reading = are_on().then(|| IS_READING.replace(name_at_point().is_some()));
    let outcome = read();
    was_reading.inspect(|it| IS_READING.set(*it));
    match outcome {
        _ if !are_on() => outcome,
        Ok(_) => pass_point(py).and(outcome),
        Err(_) => TaskTurns::end(py).and(outcome),
    }
}

/// For any sleep on the session. One that is no point keeps the turn, but is not the program's fault.
#[inline]
pub fn around_sleep<T>(py: Python, sleep: impl FnOnce() -> T) -> T {
    let Some(name) = are_on().then(|| MEMBER.with(Member::name)).flatten() else { return sleep() };
    if IS_READING.get() {
        with_schedule(py, |it| it.leave(py, name));
        return sleep();
    }
    with_schedule(py, |it| it.set_excused(name, true));
    let outcome = sleep();
    with_schedule(py, |it| it.set_excused(name, false));
    outcome
}

#[pyclass(frozen, module = "upwell._native")]
pub struct TaskTurns;

#[pymethods]
impl TaskTurns {
    #[staticmethod]
    fn are_on() -> bool {
        are_on()
    }

    #[staticmethod]
    fn begin(py: Python, site: u64, on_end: Py<PyAny>) {
        let Some((step, _)) = recorder().and_then(|it| it.reader()) else { return };
        lock(py).get_or_insert_with(|| {
            ERA.fetch_add(1, Relaxed);
            ARE_ON.store(true, Relaxed);
            Schedule::new(step, upwell_client::Site(site), on_end)
        });
    }

    #[staticmethod]
    pub fn end(py: Python) -> PyResult<()> {
        let Some(schedule) = are_on().then(|| lock(py).take()).flatten() else { return Ok(()) };
        ARE_ON.store(false, Relaxed);
        Races::note();
        schedule.end(py)
    }

    #[staticmethod]
    fn forget() {
        ARE_ON.store(false, Relaxed);
    }

    #[staticmethod]
    fn leave(py: Python) {
        are_on().then(name_at_point).flatten().and_then(|name| with_schedule(py, |it| it.leave(py, name)));
    }

    #[staticmethod]
    fn take(py: Python) -> PyResult<()> {
        pass_point(py)
    }

    #[staticmethod]
    fn is_waiting(py: Python) -> bool {
        MEMBER.with(Member::name).is_some_and(|name| lock(py).as_ref().is_some_and(|it| it.has_waiter(name)))
    }

    #[staticmethod]
    fn freeze(py: Python) -> PyResult<bool> {
        if waits::is_in_real_wait() {
            return Ok(false);
        }
        if MEMBER.with(Member::name).is_none() {
            pass_point(py)?;
        }
        Ok(MEMBER.with(Member::name).is_some() && with_schedule(py, Schedule::freeze).is_some())
    }

    #[staticmethod]
    fn at_rest(py: Python) -> Option<Vec<u64>> {
        lock(py).as_ref()?.at_rest(MEMBER.with(Member::name)?)
    }

    #[staticmethod]
    fn thaw(py: Python) {
        with_schedule(py, |it| it.thaw(py));
    }
}
