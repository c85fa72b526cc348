//! The ways for a script to end that run none of its code: C's `_exit`, and signals that it has brought on itself.
//!
//! Only its own process has the session and the last of the output, so that must last until the step is finished. A
//! trap may interrupt a thread that holds any lock. So it only notes the status, and another thread does the rest.

use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::{mem, process, ptr, thread, time::Duration};

use libc::c_int;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

/// Plus the signal's number, as a shell has it.
const SIGNALLED: c_int = 128;
/// These come of the script's own timers, limits and pipes, if the kernel sends them.
const OWN_SIGNALS: [c_int; 5] = [libc::SIGALRM, libc::SIGVTALRM, libc::SIGPROF, libc::SIGXCPU, libc::SIGPIPE];
const REQUESTS_TO_END: [c_int; 6] =
    [libc::SIGTERM, libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGUSR1, libc::SIGUSR2];
/// A thread that a signal has interrupted goes on after this, since the step's end may be waiting for its locks.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(1);
/// One that has called `_exit` cannot go on, so the process then ends as if it had crashed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
/// Beyond the first real-time signal. `_commands/script.py` has it too.
const STOP_NOW_SIGNAL: c_int = 7;
/// The same for the one that raises `KeyboardInterrupt`, which `_worker/run/exits.py` has.
const OWN_INTERRUPT_SIGNAL: c_int = 5;
const NO_STATUS: c_int = -1;

/// A child has the same traps, and no part in the ending.
static SCRIPT_PID: AtomicU32 = AtomicU32::new(0);
static STATUS: AtomicI32 = AtomicI32::new(NO_STATUS);
static IS_FINISHED: AtomicBool = AtomicBool::new(false);
/// A bit for each signal whose action the script has set.
static CHANGED_SIGNALS: AtomicU32 = AtomicU32::new(0);
/// The interpreter has one handler for all signals.
static PYTHONS_HANDLER: AtomicUsize = AtomicUsize::new(0);
/// One of the script's handlers has been given a request to end that was not the work item's own.
static HAS_HEARD_STRANGER: AtomicBool = AtomicBool::new(false);
/// By signal, the last of its descendants that was seen to send it. That may be gone by the time that it is handled.
static OWN_SENDERS: [AtomicI32; 32] = [const { AtomicI32::new(-1) }; 32];
static IS_STOPPED: AtomicBool = AtomicBool::new(false);

/// Also for a process that has been restored from an image.
pub fn set() {
    let earlier_pid = SCRIPT_PID.swap(process::id(), SeqCst);
    HAS_HEARD_STRANGER.fetch_and(earlier_pid == process::id(), SeqCst);
    if earlier_pid == 0 {
        OWN_SIGNALS.into_iter().chain(REQUESTS_TO_END).for_each(trap_signal);
        // SAFETY: the handler has the signature that is asked for.
        unsafe { libc::signal(libc::SIGRTMIN() + STOP_NOW_SIGNAL, handle_stop as *const () as libc::sighandler_t) };
    }
    #[cfg(target_arch = "x86_64")]
    trap_exit();
}

/// For every worker.
#[pyo3::pyfunction]
pub fn trap_interrupt() {
    trap_signal(libc::SIGINT);
}

/// Whether the signal raises `KeyboardInterrupt` if a child sends it.
pub fn is_interrupt(signal: c_int) -> bool {
    signal == libc::SIGINT && CHANGED_SIGNALS.load(SeqCst) & (1 << signal) == 0 && handler_of(signal) == Some(trap())
}

pub fn is_script() -> bool {
    SCRIPT_PID.load(SeqCst) == process::id()
}

/// Of the first end that has been trapped.
pub fn status() -> Option<u8> {
    STATUS.load(SeqCst).try_into().ok()
}

pub fn is_stopped() -> bool {
    IS_STOPPED.load(SeqCst)
}

#[cfg(target_arch = "x86_64")]
pub fn note_own_sender(signal: c_int, sender: libc::pid_t) {
    OWN_SENDERS.get(signal as usize).inspect(|it| it.store(sender, SeqCst));
}

pub fn note_finished() {
    IS_FINISHED.store(true, SeqCst);
}

pub fn note_changed_action(signal: c_int) {
    if OWN_SIGNALS.contains(&signal) || REQUESTS_TO_END.contains(&signal) {
        CHANGED_SIGNALS.fetch_or(1 << signal, SeqCst);
        trap_signal(signal);
    }
}

/// Python has just set its handler, which would not be told who sends the signal.
pub fn note_handler(signal: c_int) {
    let Some(mut action) = action_of(signal).filter(|_| REQUESTS_TO_END.contains(&signal)) else { return };
    if !has_default_action(signal) && ![libc::SIG_IGN, overhearer()].contains(&action.sa_sigaction) {
        PYTHONS_HANDLER.store(action.sa_sigaction, SeqCst);
        (action.sa_sigaction, action.sa_flags) = (overhearer(), action.sa_flags | libc::SA_SIGINFO);
        // SAFETY: the handler has the signature that `SA_SIGINFO` calls for.
        unsafe { libc::sigaction(signal, &action, ptr::null_mut()) };
    }
}

/// If so, a signal that it sends itself may be that one passed on, and its machine may be going down.
pub fn has_heard_stranger() -> bool {
    HAS_HEARD_STRANGER.load(SeqCst)
}

/// Only if it has its default action. Python is not told, so the script sees no handler.
pub fn trap_signal(signal: c_int) {
    if handler_of(signal) == Some(libc::SIG_DFL) {
        // SAFETY: all zeros is a valid action, and the handler has the signature that `SA_SIGINFO` calls for.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (trap(), libc::SA_SIGINFO | libc::SA_RESTART);
            libc::sigaction(signal, &action, ptr::null_mut());
        }
    }
}

/// Python does not know of the handlers that native code has set.
pub fn has_default_action(signal: c_int) -> bool {
    handler_of(signal).is_some_and(|handler| handler == libc::SIG_DFL || handler == trap())
}

fn handler_of(signal: c_int) -> Option<libc::sighandler_t> {
    action_of(signal).map(|action| action.sa_sigaction)
}

fn action_of(signal: c_int) -> Option<libc::sigaction> {
    // SAFETY: all zeros is a valid action, and only that is written to.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        (libc::sigaction(signal, ptr::null(), &mut action) == 0).then_some(action)
    }
}

fn overhearer() -> libc::sighandler_t {
    overhear as *const () as libc::sighandler_t
}

fn trap() -> libc::sighandler_t {
    handle_signal as *const () as libc::sighandler_t
}

fn is_own_kind(signal: c_int) -> bool {
    OWN_SIGNALS.contains(&signal)
}

/// Makes the C library's `_exit` begin with a jump, in this process's copy. Libraries have been linked to it already,
/// and a filter of system calls would pass to every program that the script starts.
#[cfg(target_arch = "x86_64")]
fn trap_exit() -> Option<()> {
    use std::{fs::OpenOptions, os::unix::fs::FileExt};

    const MOVE_TO_RAX: [u8; 2] = [0x48, 0xb8];
    const JUMP_TO_RAX: [u8; 2] = [0xff, 0xe0];
    // SAFETY: both names end with a NUL, and nothing is loaded.
    let exit = unsafe {
        let library = libc::dlopen(c"libc.so.6".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        ptr::NonNull::new(libc::dlsym(ptr::NonNull::new(library)?.as_ptr(), c"_exit".as_ptr()))?
    };
    let jump = [&MOVE_TO_RAX[..], &(handle_exit as *const () as u64).to_le_bytes(), &JUMP_TO_RAX].concat();
    let memory = OpenOptions::new().write(true).open("/proc/self/mem").ok()?;
    memory.write_all_at(&jump, exit.as_ptr() as u64).ok()
}

pub extern "C" fn handle_exit(status: c_int) -> ! {
    if is_script() {
        ask_to_end(status, EXIT_TIMEOUT);
    }
    exit_now(status)
}

/// `upwell stop` has had no answer from Python.
extern "C" fn handle_stop(_signal: c_int) {
    IS_STOPPED.store(true, SeqCst);
    _ = STATUS.compare_exchange(NO_STATUS, 1, SeqCst, SeqCst);
}

pub fn exit_now(status: c_int) -> ! {
    loop {
        // SAFETY: it has no preconditions.
        unsafe { libc::syscall(libc::SYS_exit_group, status) };
    }
}

#[inline(never)] // So that it has one address.
extern "C" fn handle_signal(signal: c_int, info: *mut libc::siginfo_t, context: *mut libc::c_void) {
    // A library that handles a signal may then call the handler that it has replaced, as Tokio does.
    if !has_default_action(signal) {
        return;
    }
    // SAFETY: the kernel gives valid details, which name a sender unless they are of the kernel's own signal or a
    // timer's. Only system calls are made.
    unsafe {
        let is_own = is_own_doing(signal, &*info, context.cast::<libc::ucontext_t>().as_ref());
        // A task's library may be passing on one from outside.
        if is_own && is_interrupt(signal) && (is_script() || (*info).si_pid() != libc::getpid()) {
            libc::kill(libc::getpid(), libc::SIGRTMIN() + OWN_INTERRUPT_SIGNAL);
            return;
        }
        if is_own && is_script() {
            return ask_to_end(SIGNALLED + signal, SIGNAL_TIMEOUT);
        }
        let is_from_stranger = !is_own && (*info).si_code == libc::SI_USER && (*info).si_pid() != libc::getpid();
        if is_from_stranger && crate::preemption::is_warning(signal) {
            return crate::preemption::hear(signal);
        }
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

#[inline(never)] // So that it has one address.
extern "C" fn overhear(signal: c_int, info: *mut libc::siginfo_t, context: *mut libc::c_void) {
    // SAFETY: the details are read only if the kernel was asked for them, which a library that has saved and put back
    // the handler may not have done. Python's was stored before this one was set.
    unsafe {
        let error = *libc::__errno_location();
        let is_told =
            action_of(signal).is_some_and(|it| it.sa_sigaction == overhearer() && it.sa_flags & libc::SA_SIGINFO != 0);
        if !(is_told && is_own_doing(signal, &*info, context.cast::<libc::ucontext_t>().as_ref())) {
            HAS_HEARD_STRANGER.store(true, SeqCst);
            upwell_client::shutdown::note_sign();
        }
        *libc::__errno_location() = error;
        mem::transmute::<usize, extern "C" fn(c_int)>(PYTHONS_HANDLER.load(SeqCst))(signal);
    }
}

fn is_own_doing(signal: c_int, info: &libc::siginfo_t, context: Option<&libc::ucontext_t>) -> bool {
    // SAFETY: the details name a sender unless they are of the kernel's own signal or a timer's.
    let sender = || unsafe { info.si_pid() };
    match info.si_code {
        libc::SI_TIMER => true,
        1.. => is_own_kind(signal),
        _ if sender().cast_unsigned() == process::id() => is_own_kind(signal) || !has_heard_stranger(),
        _ if OWN_SENDERS.get(signal as usize).is_some_and(|it| it.load(SeqCst) == sender()) => true,
        _ => is_of_this_work_item(sender()) || is_child(sender()) || has_just_reaped(sender(), context),
    }
}

fn is_child(pid: libc::pid_t) -> bool {
    let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    Pid::from_raw(pid.max(0)).is_some_and(|pid| waitid(WaitId::Pid(pid), peek).is_ok())
}

/// A child that signals and exits may be gone before its signal is handled, at the end of the call that waited for it.
fn has_just_reaped(pid: libc::pid_t, context: Option<&libc::ucontext_t>) -> bool {
    #[cfg(target_arch = "x86_64")]
    let returned = context.map(|it| it.uc_mcontext.gregs[libc::REG_RAX as usize]);
    #[cfg(not(target_arch = "x86_64"))]
    let returned = context.and(None::<i64>);
    // SAFETY: no signal is sent.
    pid > 0 && returned == Some(pid.into()) && unsafe { libc::kill(pid, 0) } != 0
}

/// By the mark that `_core/marks.py` gives its processes.
fn is_of_this_work_item(pid: libc::pid_t) -> bool {
    let mark_of = |pid| {
        let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: it writes only to the local variable that it is given.
        let is_read = unsafe { libc::prlimit(pid, libc::RLIMIT_LOCKS, ptr::null(), &mut limit) } == 0;
        Some(limit.rlim_cur).filter(|mark| is_read && *mark < limit.rlim_max)
    };
    // A sender in another namespace has the number 0.
    pid > 0 && mark_of(pid).is_some_and(|mark| Some(mark) == mark_of(0))
}

/// Returns only if the step has not been finished in time.
fn ask_to_end(status: c_int, max_wait: Duration) {
    _ = STATUS.compare_exchange(NO_STATUS, status & 0xff, SeqCst, SeqCst);
    thread::sleep(max_wait);
    if IS_FINISHED.load(SeqCst) {
        await_end();
    }
}

/// Another thread is ending the script.
pub fn await_end() -> ! {
    loop {
        rustix::event::pause();
    }
}
