//! What the engine may have called around a system call.
//!
//! A hook runs on the calling thread, which may hold any lock: the interpreter's, the loader's, or that of `malloc`. So
//! it takes none of them, and uses no `per_thread!`, whose first use allocates. It has a stack of its own, may sleep
//! on a futex, and may be stopped for an image. Other signals wait for it, and its own system calls are not caught.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use crate::{Output, Showing, Syscall};

pub(crate) static OBSERVER: OnceLock<&dyn Observer> = OnceLock::new();
pub(crate) static OUTPUT_GATE: OnceLock<fn(&Syscall, Output)> = OnceLock::new();
pub(crate) static LEAD_GATE: OnceLock<fn(Showing)> = OnceLock::new();
pub(crate) static INTERPRETER: OnceLock<Interpreter> = OnceLock::new();
pub(crate) static BEFORE_NEW_TRAP_ACTION: OnceLock<fn()> = OnceLock::new();
pub(crate) static BEFORE_AFFINITY_SHOWS: OnceLock<fn()> = OnceLock::new();
pub(crate) static LEASE: OnceLock<fn() -> bool> = OnceLock::new();
pub(crate) static CHILDREN: OnceLock<&dyn Children> = OnceLock::new();
pub(crate) static REWRITER: OnceLock<Rewriter> = OnceLock::new();
static MEMORY_WATCHER: OnceLock<MemoryWatcher> = OnceLock::new();
static WATCHES_MEMORY: AtomicBool = AtomicBool::new(false);
pub(crate) static CLOCK_RECORDER: OnceLock<ClockRecorder> = OnceLock::new();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is made, and is not noted.
    Accounted,
    /// It is made, and is noted unless it is claimed or harmless.
    Unknown,
    /// It is not made, nor noted. This is its result, or an error's number below zero.
    Answer(i64),
}

/// Is shown each call that names a path or a descriptor, or makes one, even if it is claimed.
pub trait Observer: Sync {
    fn before(&self, call: &Syscall) -> Verdict;

    /// Whether `after` is to be called, which costs a second trap. It never is for a call that was answered.
    fn wants_result(&self, _call: &Syscall) -> bool {
        true
    }

    /// Returns the result that the program is given.
    fn after(&self, call: &Syscall, result: i64) -> i64;

    /// Whether `before_wait` is to be called for this call, in which its thread may stand still. It has little stack.
    fn minds_wait(&self, _call: &Syscall) -> bool {
        false
    }

    fn before_wait(&self) {}

    /// On a thread that has been [prompted](crate::prompt).
    fn handle_prompt(&self) {}
}

/// A process has one, for life.
pub fn set_observer(observer: &'static dyn Observer) {
    OBSERVER.get_or_init(|| observer);
}

/// It is called ahead of each call that another process might notice, unless that is claimed or the observer accounts
/// for it.
///
/// This one may allocate. For a `fork` it is called before that takes its locks, and for standard error not at all.
pub fn set_output_gate(hold: fn(&Syscall, Output)) {
    OUTPUT_GATE.get_or_init(|| hold);
}

/// It is called last of all ahead of such a call, whoever accounts for that. It may allocate too.
pub fn set_lead_gate(hold: fn(Showing)) {
    LEAD_GATE.get_or_init(|| hold);
}

/// It is called in a handler, before the program sets its own action for SIGTRAP.
pub fn before_new_trap_action(listener: fn()) {
    BEFORE_NEW_TRAP_ACTION.get_or_init(|| listener);
}

/// It is called ahead of each call that reads or sets a thread's cores, or passes them on.
pub fn before_affinity_shows(listener: fn()) {
    BEFORE_AFFINITY_SHOWS.get_or_init(|| listener);
}

/// No change to the outside is made while this is false, whether or not it is claimed. It is called from any handler.
pub fn set_lease(is_held: fn() -> bool) {
    LEASE.get_or_init(|| is_held);
}

/// What a library's handler of a signal must keep clear of. All of these are called in such a handler.
pub struct Interpreter {
    /// By the calling thread.
    pub is_held: fn() -> bool,
    /// Has its main thread [admit](crate::admit_postponed_signals) them soon.
    pub ask_for_pause: fn(),
    /// Says whether the calling thread's inputs go unrecorded, and returns whether they did.
    pub set_unrecorded: fn(bool) -> bool,
}

/// From now on the handlers that libraries set wait until their threads could pass the output gate.
pub fn set_interpreter(interpreter: Interpreter) {
    INTERPRETER.get_or_init(|| interpreter);
}

/// Is told of the processes that this one starts.
pub trait Children: Sync {
    /// Ahead of each. This one may allocate.
    fn prepare(&self, is_claimed: bool);

    /// Whether the one that this thread is starting is to call `begin`.
    fn wants(&self, is_claimed: bool) -> bool;

    /// The first thing that it does. It may share its parent's memory, and have a small stack.
    fn begin(&self);

    /// Of a child that may have been restored since it had this ID.
    fn present_id(&self, known: i32) -> i32;

    /// A wait for this one has given this status. It may be in a signal's handler.
    fn note_end(&self, child: i32, status: i32);
}

pub fn set_children(children: &'static dyn Children) {
    CHILDREN.get_or_init(|| children);
}

/// May change the arguments of a call that does not wait. A path that it points one to must lie in the buffer.
pub type Rewriter = fn(&mut Syscall, &mut [u8]);

/// It is shown each call that names a file or a process, ahead of the observer. One that it changes is made at once.
pub fn set_rewriter(rewriter: Rewriter) {
    REWRITER.get_or_init(|| rewriter);
}

/// May give a call's result, and it is then not made.
type MemoryWatcher = fn(&Syscall) -> Option<i64>;

/// It is shown every call first, while the engine has protected memory that the program may pass. A process has only
/// one.
pub fn set_memory_watcher(watcher: Option<MemoryWatcher>) {
    WATCHES_MEMORY.store(watcher.map(|it| MEMORY_WATCHER.get_or_init(|| it)).is_some(), SeqCst);
}

#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "no other processor has interception"))]
pub(crate) fn memory_watcher() -> Option<MemoryWatcher> {
    MEMORY_WATCHER.get().copied().filter(|_| WATCHES_MEMORY.load(SeqCst))
}

/// Native code has read a clock.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Stands for the clock and the place in the code. It is the same in every process.
    pub site: u64,
    pub now_ns: i64,
    /// The last reading of any clock, by any thread, had this site too.
    pub is_in_a_row: bool,
    /// Stands for the site within this process, and is quicker to find.
    pub place: u64,
    /// The processor's counter just afterwards, if the next reading may be estimated by that.
    pub ticks: Option<u64>,
}

/// Unlike the other hooks these are ordinary calls, on the thread's own stack, and never from a signal's handler or from
/// the engine's own code.
pub struct ClockRecorder {
    /// Gives the time that the code is to be told.
    pub record: fn(Reading) -> i64,
    /// The same by the last reading's site, this one's place, and the processor's counter, which is much quicker to read
    /// than a clock. It also gives about the true time. With `None` the clock is read.
    pub estimate: fn(u64, u64, u64) -> Option<(i64, i64)>,
}

pub fn set_clock_recorder(recorder: ClockRecorder) {
    CLOCK_RECORDER.get_or_init(|| recorder);
}
