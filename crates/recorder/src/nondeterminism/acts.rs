//! Notices that native code sends its own process a signal that will end it.

use std::ffi::c_int;
use std::{mem, process, ptr};

use upwell_client::{last_words, shutdown};

pub fn handle_kill(pid: libc::pid_t, signal: c_int) {
    if pid as u32 == process::id() {
        handle_own_signal(signal);
    } else if signal != 0 {
        shutdown::explain_end_of(pid);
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
