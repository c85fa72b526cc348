//! Notices that native code sends a message or a signal, neither of which the kernel counts as a write.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::OnceLock;
use std::{mem, process, ptr};

use upwell_client::{footprint, last_words};

/// What is sent by Python's own sockets is seen to in Python.
pub static SOCKET_MODULES_CODE: OnceLock<Range<usize>> = OnceLock::new();

pub fn handle_send(caller: usize) {
    if !SOCKET_MODULES_CODE.get().is_some_and(|code| code.contains(&caller)) {
        footprint::note_act();
    }
}

pub fn handle_kill(pid: libc::pid_t, signal: c_int) {
    if pid as u32 == process::id() {
        handle_own_signal(signal);
    } else if signal != 0 {
        footprint::note_act();
    }
}

/// Nothing else could tell these two from a kill by another.
pub fn handle_own_signal(signal: c_int) {
    if signal == libc::SIGKILL || (signal == libc::SIGTERM && is_fatal_now(signal)) {
        last_words::say();
    }
}

/// One that is blocked may be another's, which its handler is passing on.
fn is_fatal_now(signal: c_int) -> bool {
    // SAFETY: all zeros is a valid action and a valid set, and only those are written to.
    unsafe {
        let (mut action, mut blocked): (libc::sigaction, libc::sigset_t) = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action);
        libc::pthread_sigmask(libc::SIG_BLOCK, ptr::null(), &mut blocked);
        action.sa_sigaction == libc::SIG_DFL && libc::sigismember(&blocked, signal) == 0
    }
}
