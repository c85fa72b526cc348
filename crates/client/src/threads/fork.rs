//! Keeps a forked child away from its parent's session, whose locks may be held by threads that the child lacks.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Once;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};

const NO_SOCKET: i32 = -1;

static LATEST_SOCKET: AtomicI32 = AtomicI32::new(NO_SOCKET);

/// The process in which something was made. Checking it costs no system call.
#[derive(Clone, Copy, Debug)]
pub struct Birthplace(u32);

impl Birthplace {
    pub fn here() -> Self {
        Birthplace(upwell_interpose::forks())
    }

    pub fn is_here(self) -> bool {
        self.0 == upwell_interpose::forks()
    }
}

/// A socket that children do not inherit. One that did would hide its parent's death from the node.
#[derive(Debug)]
pub struct Uninherited(OwnedFd);

impl Uninherited {
    pub fn new(socket: OwnedFd) -> Self {
        static REGISTER: Once = Once::new();
        // SAFETY: the handler does only what is allowed between a fork and an exec.
        REGISTER.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(in_child)) });
        LATEST_SOCKET.store(socket.as_raw_fd(), SeqCst);
        Uninherited(socket)
    }
}

impl AsFd for Uninherited {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Drop for Uninherited {
    fn drop(&mut self) {
        _ = LATEST_SOCKET.compare_exchange(self.0.as_raw_fd(), NO_SOCKET, SeqCst, SeqCst);
    }
}

extern "C" fn in_child() {
    let socket = LATEST_SOCKET.swap(NO_SOCKET, SeqCst);
    if socket != NO_SOCKET {
        // SAFETY: these calls are async-signal-safe. `socket` is open, since its owner withdraws it before closing it,
        // and it is replaced rather than closed, so that its owner may still close it.
        unsafe {
            let dummy = libc::socket(libc::AF_UNIX, libc::SOCK_STREAM, 0);
            libc::dup3(dummy, socket, libc::O_CLOEXEC);
            libc::close(dummy);
        }
    }
}
