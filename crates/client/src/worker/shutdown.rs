//! A machine that shuts down, like an allocation that ends, signals its processes one by one. Nothing that this causes
//! may be saved, whichever of them hears of it first.
//!
//! So a worker that has seen a *sign* of it says nothing more until its node has had the time to be signalled too. If
//! that is, the worker dies as it would with its machine, and the node charges nothing. Signs are noted in signals'
//! handlers, so that takes no lock.

use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use libc::{c_int, pid_t};
use rustix::process::{Signal, getpid, kill_process};
use upwell_link::core_map::CoreMap;
use upwell_link::shutdown::{SIGNAL_SPREAD, may_have_caused};

const LOOK_GAP: Duration = Duration::from_millis(10);

static HAS_SIGN: AtomicBool = AtomicBool::new(false);
static HAS_HAD_CHILD: AtomicBool = AtomicBool::new(false);
/// Some children whose ends are no sign, since this process has signalled them or has already waited that out.
static EXPLAINED: [AtomicI32; 1021] = [const { AtomicI32::new(0) }; 1021];

/// One of the process's handlers is being given a stranger's request to end.
pub fn note_sign() {
    HAS_SIGN.store(true, SeqCst);
}

/// Returns whether its end had no explanation yet. A group stands for its leader.
pub fn explain_end_of(child: pid_t) -> bool {
    EXPLAINED[child.unsigned_abs() as usize % EXPLAINED.len()].swap(child.wrapping_abs(), SeqCst) != child
}

/// `status` is as `wait` gives it.
pub fn note_end_of(child: pid_t, status: c_int) {
    if may_have_caused(status) && explain_end_of(child) {
        note_sign();
    }
}

/// The same, as `waitid` gives it.
pub fn note_end_in(info: &libc::siginfo_t) {
    // SAFETY: these are the details of a child's end, or all zeros.
    let (child, number) = unsafe { (info.si_pid(), info.si_status()) };
    match info.si_code {
        libc::CLD_EXITED => note_end_of(child, libc::W_EXITCODE(number, 0)),
        libc::CLD_KILLED => note_end_of(child, libc::W_EXITCODE(0, number)),
        _ => {}
    }
}

pub fn note_child() {
    HAS_HAD_CHILD.store(true, SeqCst);
}

/// As far as interception has seen. A worker that has had none spares each result a system call.
pub(crate) fn has_had_child() -> bool {
    HAS_HAD_CHILD.load(SeqCst)
}

/// Ahead of a failure or a result, which may have come of a child's pipe, with no wait for that child.
pub fn look_at_children() {
    // SAFETY: all zeros are valid details, and only those are written to.
    let info = unsafe {
        let mut info = std::mem::zeroed();
        libc::waitid(libc::P_ALL, 0, &mut info, libc::WEXITED | libc::WNOHANG | libc::WNOWAIT);
        info
    };
    note_end_in(&info);
}

pub(crate) fn take_sign() -> bool {
    HAS_SIGN.load(SeqCst) && HAS_SIGN.swap(false, SeqCst)
}

/// Call it with the session's lock, so that no other thread says anything either.
pub(crate) fn wait_out(node: &CoreMap) {
    let until = Instant::now() + SIGNAL_SPREAD;
    while !node.is_shutting_down() {
        if Instant::now() >= until {
            return;
        }
        thread::sleep(LOOK_GAP);
    }
    _ = kill_process(getpid(), Signal::KILL);
}
