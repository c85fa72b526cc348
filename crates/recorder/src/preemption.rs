//! Slurm warns of a preemption by sending SIGTERM, or the signal that the job has asked for, to every process. A
//! worker outlasts that, unless its children do not: it would save their deaths as its step's result. So it then dies
//! with them, as it would with its machine.
//!
//! All of this runs in a signal's handler, before the interrupted thread can see a child's end, and allocates nothing.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{mem, ptr};

use pyo3::prelude::*;
use rustix::process::{Pid, WaitId, WaitIdOptions, WaitIdStatus, waitid};
use rustix::time::{ClockId, clock_gettime};
use upwell_proc::Stat;
use upwell_proc::in_place::{for_each_number, read_line};

const PEEK: WaitIdOptions = WaitIdOptions::EXITED.union(WaitIdOptions::NOHANG).union(WaitIdOptions::NOWAIT);
const WARNING_SPREAD_MS: u64 = upwell_link::shutdown::SIGNAL_SPREAD.as_millis() as u64;
const PID_BITS: u32 = 22;

/// When some children ended, each above its PID. The kernel does not keep that.
static ENDS: [AtomicU64; 251] = [const { AtomicU64::new(0) }; 251];

/// A bit for each signal that this process outlasts if a stranger sends it.
static WARNINGS: AtomicU64 = AtomicU64::new(0);

/// For SIGTERM it takes the place of the interpreter's handler, which only the main thread runs, and perhaps much
/// later. The others are trapped while they have their default action, which the work item's own signals still have.
#[pyfunction]
pub fn trap_warnings(signals: Vec<libc::c_int>) {
    extern "C" fn handle(signal: libc::c_int) {
        hear(signal);
    }
    extern "C" fn forget() {
        WARNINGS.store(0, Relaxed);
    }
    extern "C" fn note_end(_signal: libc::c_int, info: *mut libc::siginfo_t, _context: *mut libc::c_void) {
        // SAFETY: the kernel has filled it in, for a signal that has a sender.
        let pid = unsafe { (*info).si_pid() }.cast_unsigned();
        ENDS[pid as usize % ENDS.len()].store(now_ms() << PID_BITS | u64::from(pid), Relaxed);
    }
    // SAFETY: all zeros is a valid action, and each handler has the signature that its flags ask for.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (handle as *const () as libc::sighandler_t, libc::SA_RESTART);
        libc::sigaction(libc::SIGTERM, &action, ptr::null_mut());
        action.sa_sigaction = note_end as *const () as libc::sighandler_t;
        action.sa_flags |= libc::SA_SIGINFO | libc::SA_NOCLDSTOP;
        libc::sigaction(libc::SIGCHLD, &action, ptr::null_mut());
        libc::pthread_atfork(None, None, Some(forget));
    }
    WARNINGS.store(signals.iter().copied().map(bit_of).sum(), Relaxed);
    signals.into_iter().for_each(crate::traps::trap_signal);
}

fn bit_of(signal: libc::c_int) -> u64 {
    1 << (signal - 1)
}

pub fn is_warning(signal: libc::c_int) -> bool {
    WARNINGS.load(Relaxed) & bit_of(signal) != 0
}

/// For a handler.
pub fn hear(signal: libc::c_int) {
    // SAFETY: it is this thread's own.
    let error = unsafe { *libc::__errno_location() };
    die_with_children(signal);
    // SAFETY: as above.
    unsafe { *libc::__errno_location() = error };
}

fn now_ms() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    (now.tv_sec * 1_000 + now.tv_nsec / 1_000_000).cast_unsigned()
}

/// False if its end was not noted, as when two signals were merged or the code has a handler of its own.
fn has_long_ended(pid: u32) -> bool {
    let end = ENDS[pid as usize % ENDS.len()].load(Relaxed);
    end % (1 << PID_BITS) == u64::from(pid) && now_ms().saturating_sub(end >> PID_BITS) > WARNING_SPREAD_MS
}

#[pyfunction]
pub fn die_with_children(signal: libc::c_int) {
    let has_children = waitid(WaitId::All, PEEK).is_ok();
    if has_children && !spares_all_children(signal) {
        // SAFETY: all zeros is an empty set. By this signal its node knows the death for part of the warning.
        unsafe {
            let mut own = mem::zeroed();
            libc::sigaddset(&mut own, libc::SIGTERM);
            libc::signal(libc::SIGTERM, libc::SIG_DFL);
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &own, ptr::null_mut());
            libc::raise(libc::SIGTERM);
        }
    }
}

fn spares_all_children(signal: libc::c_int) -> bool {
    let (mut list, mut count, mut are_spared) = ([0; 256], 0, true);
    let visit = |thread, _| {
        let children = read_line(format_args!("/proc/self/task/{thread}/children"), &mut list);
        let mut is_spared = |child| (count += 1, spares(signal, child) == Some(true)).1;
        are_spared = are_spared && children.is_some_and(|it| it.split_whitespace().all(&mut is_spared));
    };
    // If there is none, another thread has just seen one end.
    for_each_number(c"/proc/self/task", visit).is_ok() && are_spared && count > 0
}

/// It ignores the signal, as `multiprocessing`'s resource tracker does, or has ended earlier or for another reason.
fn spares(signal: libc::c_int, pid: &str) -> Option<bool> {
    let stat = Stat::parse(read_line(format_args!("/proc/{pid}/stat"), &mut [0; 1024])?.as_bytes());
    let [ignores, handles] = [stat.ignored_signals(), stat.handled_signals()].map(|it| it & bit_of(signal) != 0);
    // One with a handler may have just answered the signal by exiting, with any status.
    let ended = match waitid(WaitId::Pid(Pid::from_raw(pid.parse().ok()?)?), PEEK) {
        Err(rustix::io::Errno::CHILD) => return Some(true), // It is the engine's, as an image's writer is.
        ended => ended.ok()?,
    };
    let is_old = ended.is_some() && has_long_ended(pid.parse().ok()?);
    let is_by_it =
        |end: WaitIdStatus| end.terminating_signal() == Some(signal) || end.exit_status() == Some(128 + signal);
    Some(ignores || is_old || ended.is_some_and(|end| !handles && !is_by_it(end)))
}
