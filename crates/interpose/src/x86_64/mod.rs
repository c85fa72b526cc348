//! Interception for x86-64 with glibc.

mod children;
mod clocks;
mod deadlines;
mod descriptors;
mod engine;
mod interruptions;
mod lead;
mod lease;
mod libraries;
mod outputs;
mod paths;
mod postponed;
mod prompts;
mod secrets;
mod servers;
mod sharing;
mod side_stack;
mod signals;
mod stubs;
mod sys;
mod table;
mod thread;
mod threads;
mod transfers;
mod trap;
mod vdso;

pub use self::interruptions::resume_wait;
pub use self::lease::call_if;
pub use self::prompts::prompt;
pub use self::secrets::{note_secret, suspend_watch, take_look, take_secret, watch_for_secrets};
pub use self::servers::sends_to_client;
pub use self::sharing::{is_exposed, shares_data};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

pub use self::descriptors::{
    is_accounted_for, is_rewritten, is_unknown, mark_as_closed, mark_as_output, mark_as_recorded, mark_as_sink,
};
pub use self::paths::{is_in_installation, is_installed};
pub use self::postponed::{
    POSTPONED_SIGNAL, admit_postponed_signals, has_postponed_signals, hold_handlers, may_use_engine,
};
pub use self::sys::read_memory;
pub use self::table::name_of;
use self::thread::Thread;
use crate::Exemption;

static IS_PREPARED: AtomicBool = AtomicBool::new(false);
static IS_UP: AtomicBool = AtomicBool::new(false);

/// Why no process on this machine could have interception. First call it from a thread that has none.
pub fn obstacle() -> Option<&'static str> {
    static OBSTACLE: std::sync::OnceLock<Option<&str>> = std::sync::OnceLock::new();
    *OBSTACLE.get_or_init(|| match () {
        () if std::env::var_os("UPWELL_NET").is_some_and(|it| it == "off") => Some("UPWELL_NET is off"),
        () if stubs::dispatch_off() => None,
        () => Some("the kernel refuses syscall user dispatch, which Linux has had since 5.11"),
    })
}

/// Does what forks of this process can share. It must have one thread, and have rebound none of the C library's names.
///
/// `interpreter` is any address in the code whose threads the engine follows by other means. `installed` are folders
/// that every attempt finds the same, beyond the system's own.
///
/// If it fails only for the vDSO, which a kernel may have sealed, calls can be caught all the same.
pub fn prepare(interpreter: usize, installed: &[&[u8]]) -> io::Result<()> {
    if let Some(obstacle) = obstacle() {
        return Err(io::Error::new(io::ErrorKind::Unsupported, obstacle));
    }
    libraries::find(interpreter)?;
    engine::exempt_imports()?;
    stubs::map_gadget()?;
    lease::prepare();
    paths::set_folders(installed);
    // SAFETY: the child's handler makes only system calls.
    unsafe { libc::pthread_atfork(Some(outputs::before_fork), None, Some(leave_in_child)) };
    // SAFETY: it is called before `fork` takes any lock.
    unsafe { libc::pthread_atfork(Some(children::prepare), None, None) };
    IS_PREPARED.store(true, SeqCst);
    clocks::divert()
}

/// Catches the calls of this thread and of all that it starts, if the process has been prepared.
pub fn start() {
    if IS_PREPARED.load(SeqCst) && !is_up() && stubs::dispatch_off() && !IS_UP.swap(true, SeqCst) {
        (0..3).for_each(mark_as_output);
        signals::adopt_actions();
        Thread::current().begin(false, false);
        arm();
    }
}

/// For a thread that a hook has started, which is claimed from now on. Interception would not know of it otherwise.
pub fn adopt_thread() {
    signals::change_mask(libc::SIG_UNBLOCK, libc::SIGSYS);
    Thread::current().begin(false, false);
    set_claimed(true);
    arm();
}

pub fn is_up() -> bool {
    IS_UP.load(SeqCst)
}

/// Whether the calling thread is under interception.
pub fn is_caught() -> bool {
    is_up() && Thread::current().is_caught.get()
}

/// For each thread of a restored process, and for one whose restore has failed. It takes no lock.
pub fn arm() {
    if is_up() && Thread::current().is_caught.get() && !stubs::dispatch_on() {
        threads::escape(0);
    }
    postponed::resume();
}

/// For a thread that is about to turn into an image, which takes away its selector and the handler.
pub fn disarm() {
    stubs::dispatch_off();
}

/// None of the calls that `work` makes is caught, so it may block SIGSYS. It must start no thread of the program's.
pub fn exempt<T>(work: impl FnOnce() -> T) -> T {
    Thread::current().exempt(work)
}

/// For a call of the C library's that only waits on a futex of this process, or wakes its waiters. It is caught only if
/// interception might have something to do, as with a deadline that it must correct.
#[inline]
pub fn synchronise<T>(has_deadline: bool, work: impl FnOnce() -> T) -> T {
    let thread = Thread::current();
    let is_skewed = || [false, true].into_iter().any(|is_wall| clocks::correction_ns(thread, is_wall) != 0);
    let is_followed = thread.is_foreign.get() || signals::may_postpone_any() || (has_deadline && is_skewed());
    if is_followed { work() } else { thread.exempt(work) }
}

/// Whether the thread is in one of the program's signal handlers, or has left one by a jump.
pub fn is_in_handler() -> bool {
    Thread::current().is_in_handler.get()
}

/// Whether the thread is in a hook, or in other work that is [`exempt`].
pub fn is_exempt() -> bool {
    let thread = Thread::current();
    thread.is_caught.get() && thread.selector.load(SeqCst) == thread::ALLOW
}

/// Whether what this thread reads for the code at that address may be recorded, and should be.
pub fn is_recorded_caller(caller: usize) -> bool {
    let (thread, libraries) = (Thread::current(), libraries::get());
    let is_programs = ![&libraries.engine, &libraries.interpreter].iter().any(|it| it.code.contains(&caller));
    let is_apart = thread.is_exempted() || thread.is_foreign.get() || thread.is_in_handler.get();
    thread.selector.load(SeqCst) == thread::BLOCK && is_programs && !is_apart
}

pub fn is_claimed() -> bool {
    Thread::current().is_claimed.get()
}

/// While a thread is claimed, none of its calls is noted. Returns whether it was before.
pub fn set_claimed(is_claimed: bool) -> bool {
    Thread::current().is_claimed.replace(is_claimed)
}

/// Returns the one that the thread had before.
#[inline]
pub fn set_exemption(exemption: Exemption) -> Exemption {
    let thread = Thread::current();
    if thread.selector.load(SeqCst) == thread::BLOCK {
        thread.is_in_handler.set(false); // Only a hook calls this from a handler, but one may have left by a jump.
    }
    thread.exemption.replace(exemption)
}

/// The kernel catches no call of a child, so it is left with the signal actions that the program has set.
extern "C" fn leave_in_child() {
    if IS_UP.swap(false, SeqCst) {
        Thread::current().leave();
        signals::give_back_actions();
    }
}
