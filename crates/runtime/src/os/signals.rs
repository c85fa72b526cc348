//! SIGTERM and SIGINT, as something that an event loop can wait for.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::{io, sync::OnceLock};

use rustix::event::{EventfdFlags, eventfd};

/// It is never read, so a signal that comes between two lives of the node is seen by the second.
static STOP: OnceLock<OwnedFd> = OnceLock::new();
static COUNT: AtomicU32 = AtomicU32::new(0);

/// Takes over both signals for good. The result becomes readable each time that either arrives. `upwell slurm` blocks
/// them, and sends the last real-time signal in their place.
pub fn stop_requests() -> io::Result<BorrowedFd<'static>> {
    let fresh = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
    let stop = STOP.get_or_init(|| fresh);
    for signal in [libc::SIGTERM, libc::SIGINT, libc::SIGRTMAX()] {
        // SAFETY: the handler only uses atomics and makes one system call, which a signal handler may do.
        if unsafe { libc::signal(signal, request_stop as *const () as libc::sighandler_t) } == libc::SIG_ERR {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(stop.as_fd())
}

pub fn stop_request_count() -> u32 {
    COUNT.load(Ordering::SeqCst)
}

/// Takes the signals that have come and are blocked, as under `upwell slurm`. Returns whether there were any.
pub fn take_blocked() -> bool {
    let at_once = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: all zeros is a valid set, and only that is written to.
    let take = || unsafe {
        let mut pending = std::mem::zeroed();
        libc::sigpending(&mut pending) == 0 && libc::sigtimedwait(&pending, std::ptr::null_mut(), &at_once) > 0
    };
    std::iter::repeat_with(take).take_while(|has_taken| *has_taken).count() > 0
}

extern "C" fn request_stop(_signal: libc::c_int) {
    COUNT.fetch_add(1, Ordering::SeqCst);
    if let Some(stop) = STOP.get() {
        let _ = rustix::io::write(stop, &1u64.to_ne_bytes());
    }
}
