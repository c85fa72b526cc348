//! A handle on a process that stays true to it, even once its number is used again.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::threads;

/// It becomes readable when the process ends.
pub struct Process(OwnedFd, Pid);

impl Process {
    pub fn open(pid: u32) -> io::Result<Self> {
        let pid = i32::try_from(pid).ok().and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidInput)?;
        Ok(Process(pidfd_open(pid, PidfdFlags::empty())?, pid))
    }

    /// See [`threads::set_slice`].
    pub fn set_slice(&self, slice_ns: u64) {
        threads::set_slice(self.1, slice_ns);
    }

    /// Has a worker read its socket, even while it computes. Any other process ignores this signal.
    pub fn nudge(&self) {
        let _ = pidfd_send_signal(&self.0, Signal::URG);
    }

    /// Does nothing if it has ended already.
    pub fn kill(&self) {
        let _ = pidfd_send_signal(&self.0, Signal::KILL);
    }
}

impl AsFd for Process {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
