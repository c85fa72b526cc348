//! Has an output snapshot taken for a thread that stands in a system call, be that one of Python's or a library's own.
//!
//! A snapshot needs the interpreter. A thread that holds it lends it for the wait. Another may hold it while it waits
//! for this very thread, so the step fails in the end if that one cannot be made to lend it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{mem, thread};

use pyo3::{ffi, prelude::*};
use rustix::process::{Signal, getpid, kill_process};
use upwell_client::{Ending, Error, Gate, Host, Recorder};

pub use super::loans::without_interpreter;

pub const TICK: Duration = Duration::from_micros(200);
/// For work that may go on without an output snapshot it is halved each time, since a library that keeps the
/// interpreter will again.
const TIMEOUT: Duration = Duration::from_secs(40);
const MAX_HALVINGS: u32 = 12;
const NOTABLE_WAIT: Duration = Duration::from_secs(10);
/// No tick counts for more, so that a pause of the whole process uses up nothing.
const MAX_TICK: Duration = Duration::from_millis(100);
const KEPT: &str = "another thread keeps the interpreter";

/// Begins output snapshots, and returns whether the work item may have any. It returns `None` between two tasks.
pub static BEGIN: OnceLock<Py<PyAny>> = OnceLock::new();
static HAS_BEGUN: AtomicBool = AtomicBool::new(false);
static IS_FORBIDDEN: AtomicBool = AtomicBool::new(false);
static IS_TO_BEGIN: AtomicBool = AtomicBool::new(false);
static AWAITS_INTERPRETER: AtomicBool = AtomicBool::new(false);
/// In a row.
static REFUSALS: AtomicU64 = AtomicU64::new(0);
static TIMEOUTS: AtomicU32 = AtomicU32::new(0);

pub enum Outcome {
    /// An output snapshot with the thread just here has been saved. This process may have been restored from it.
    Taken,
    /// The work item is left to its history.
    Refused,
    /// This attempt is no longer the work item's, and must change nothing.
    Superseded,
}

pub fn end_task() {
    [&HAS_BEGUN, &IS_FORBIDDEN].iter().for_each(|flag| flag.store(false, SeqCst));
    TIMEOUTS.store(0, SeqCst);
    REFUSALS.store(0, SeqCst);
}

/// An actor that has asked for pickles may have output snapshots for the sake of a draw.
pub fn note_draw() {
    IS_FORBIDDEN.store(false, SeqCst);
}

pub fn gate() -> Option<Gate<'static>> {
    crate::inputs::session().filter(|it| Recorder(Some(it)).is_durable()).map(Gate)
}

/// Whether the work item has turned out to be of a kind that has none.
pub fn is_forbidden() -> bool {
    IS_FORBIDDEN.load(SeqCst)
}

pub fn is_possible() -> bool {
    // SAFETY: it only reads a flag. A submitted script ends its interpreter.
    let has_interpreter = unsafe { ffi::Py_IsInitialized() } != 0;
    has_interpreter
        && BEGIN.get().is_some()
        && !is_forbidden()
        && gate().is_some_and(|it| it.may_take_output_snapshot().unwrap_or(true))
}

/// What the user does under `unrecorded` is meant to be done in every attempt.
pub fn is_unrecorded() -> bool {
    // SAFETY: it only reads a key of the thread's. A library's own thread must not touch thread-local variables.
    !unsafe { ffi::PyGILState_GetThisThreadState() }.is_null() && {
        let is_paused = Recorder::set_paused(false);
        Recorder::set_paused(is_paused);
        is_paused
    }
}

pub fn has_begun() -> bool {
    HAS_BEGUN.load(SeqCst) && is_possible()
}

/// Returns whether the work item's outputs now wait for output snapshots. Call it [`without_interpreter`].
pub fn begin() -> bool {
    while !HAS_BEGUN.load(SeqCst) && !reach_interpreter() && !may_do_without() {
        thread::sleep(MAX_TICK);
    }
    HAS_BEGUN.load(SeqCst)
}

/// For a thread that has waited for the interpreter in vain. If it may not, its step is failed, and it must wait on.
fn may_do_without() -> bool {
    let Some(gate) = gate() else { return true };
    let may_go_on = gate.forgo_output_snapshot(KEPT, true).unwrap_or(true);
    TIMEOUTS.fetch_add(may_go_on.into(), SeqCst);
    (!may_go_on).then(|| gate.report_obstacle(KEPT, true));
    may_go_on
}

/// Call it [`without_interpreter`].
pub fn take() -> Outcome {
    let Some(gate) = gate() else { return Outcome::Refused };
    if !begin() {
        return Outcome::Refused;
    }
    let cover = || gate.cover_change(&Waiter(Instant::now()));
    // After a refusal output snapshots rest for a while. That is cut short ever more seldom, since most causes are soon
    // gone.
    let may_insist = || (REFUSALS.fetch_add(1, SeqCst) + 1).is_power_of_two() && reach_interpreter();
    let mut outcome = cover();
    while matches!(outcome, Ok(false)) && may_insist() {
        outcome = cover();
    }
    match outcome {
        Ok(true) => (REFUSALS.store(0, SeqCst), Outcome::Taken).1,
        Ok(false) | Err(Error::Interrupted(_)) => Outcome::Refused,
        Err(_) => (end_if_orphaned(), Outcome::Superseded).1,
    }
}

/// A worker outlives its node by a moment, in which each wait for a save ends at once. A store or a send that had waited
/// cannot be failed, so the process ends here, as it was about to.
pub fn end_if_orphaned() {
    if let Some(Err(Error::Ended(ending))) = gate().map(Gate::may_take_output_snapshot)
        && !matches!(ending, Ending::Closed | Ending::Forked)
    {
        _ = upwell_interpose::exempt(|| kill_process(getpid(), Signal::KILL));
    }
}

/// And has [`BEGIN`] called.
fn reach_interpreter() -> bool {
    IS_TO_BEGIN.store(true, SeqCst);
    // Another thread may just have been answered.
    is_interpreter_free() && (!IS_TO_BEGIN.load(SeqCst) || is_interpreter_free())
}

/// It asks by a thread of its own, since no Python can run on the stack of a hook.
fn is_interpreter_free() -> bool {
    if super::loans::is_deadlocked() {
        return false;
    }
    let ask = || {
        upwell_interpose::adopt_thread();
        Python::attach(|py| {
            if IS_TO_BEGIN.swap(false, SeqCst) {
                let has_begun = BEGIN.get().and_then(|it| it.call0(py).ok()?.extract::<bool>(py).ok());
                HAS_BEGUN.store(has_begun == Some(true), SeqCst);
                IS_FORBIDDEN.store(has_begun == Some(false), SeqCst);
            }
        });
        AWAITS_INTERPRETER.store(false, SeqCst);
    };
    if !AWAITS_INTERPRETER.swap(true, SeqCst) && thread::Builder::new().name("upwell-files".into()).spawn(ask).is_err()
    {
        return (AWAITS_INTERPRETER.store(false, SeqCst), false).1;
    }
    let (mut watch, mut waited, mut at) = (super::lending::watch(), Duration::ZERO, Instant::now());
    while waited < max_wait() {
        thread::sleep(TICK);
        watch();
        if !AWAITS_INTERPRETER.load(SeqCst) {
            return true;
        }
        let tick = mem::replace(&mut at, Instant::now()).elapsed().min(MAX_TICK);
        if (waited..waited + tick).contains(&NOTABLE_WAIT) {
            super::repeats::warn_running_steps(format!("A task or actor waits for a snapshot, since {KEPT}."));
        }
        waited += tick;
    }
    false
}

fn max_wait() -> Duration {
    TIMEOUT / (1 << TIMEOUTS.load(SeqCst).min(MAX_HALVINGS))
}

/// The host of a thread that waits for a save, which a gate may hold for an output snapshot.
pub struct InSyscall;

fn awaits_output_snapshot() -> bool {
    Recorder(crate::inputs::session()).awaits_output_snapshot()
}

impl Host for InSyscall {
    fn block<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        if awaits_output_snapshot() { without_interpreter(work) } else { work() }
    }

    /// So that it looks again.
    fn is_interruptible(&self) -> bool {
        true
    }

    fn check_interrupt(&self) -> Result<(), Error> {
        if awaits_output_snapshot() && !super::held::is_unsettled() && !without_interpreter(is_interpreter_free) {
            may_do_without();
        }
        Ok(())
    }
}

/// Has when it began to wait.
struct Waiter(Instant);

impl Host for Waiter {
    fn is_interruptible(&self) -> bool {
        true
    }

    fn check_interrupt(&self) -> Result<(), Error> {
        const USUAL_WAIT: Duration = Duration::from_millis(90);
        let is_in_vain = self.0.elapsed() > USUAL_WAIT && !super::held::is_unsettled() && !reach_interpreter();
        if is_in_vain && may_do_without() { Err(Error::Interrupted(KEPT.into())) } else { Ok(()) }
    }
}
