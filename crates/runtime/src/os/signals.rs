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

extern "C" fn request_stop(_signal: libc::c_int) {
    COUNT.fetch_add(1, Ordering::SeqCst);
    if let Some(stop) = STOP.get() {
        let _ = rustix::io::write(stop, &1u64.to_ne_bytes());
    }
}
