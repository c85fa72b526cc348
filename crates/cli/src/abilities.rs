//! What a node needs of a kernel or a sandbox. If only recovery needs it, the node starts all the same, and says so.

use std::{ffi::c_void, os::fd::AsRawFd, ptr};

use rustix::process::{self, Pid, PidfdFlags, PidfdGetfdFlags, Signal, WaitOptions};

use crate::error::Error;

/// `PTRACE_GET_RSEQ_CONFIGURATION`, the newest request that a snapshot makes.
const GET_RSEQ: libc::c_uint = 0x420f;

/// A node has no other safe way to watch and signal its workers.
pub fn require_pidfds() -> Result<(), Error> {
    process::pidfd_open(process::getpid(), PidfdFlags::empty()).map(drop).map_err(|it| Error::NoPidfds(it.into()))
}

pub fn warn_of_lacks() {
    if let Some(obstacle) = upwell_interpose::obstacle() {
        eprintln!(
            "upwell: this machine's workers run without interception, since {obstacle}. So each reply of an actor waits \
             for a snapshot. After a failure, what a native server has exchanged may be lost, and so may the files \
             that a child process has not named. A script that a departed process ends by a signal is run again"
        );
    }
    // A sandbox may answer a forbidden call by killing its caller.
    let status =
        fork(|| can_hold_a_child().is_some()).and_then(|it| process::waitpid(Some(it), WaitOptions::empty()).ok());
    if status.flatten().is_some_and(|(_, status)| status.exit_status() != Some(0)) {
        eprintln!(
            "upwell: snapshots on this machine cannot hold child processes, so a recovered task or actor starts its \
             own afresh. That needs Linux 5.13, ptrace and pidfd_getfd. Give a container CAP_SYS_PTRACE"
        );
    }
}

/// Makes the calls that a snapshot would.
fn can_hold_a_child() -> Option<()> {
    let own = process::getpid();
    let descriptor = process::pidfd_open(own, PidfdFlags::empty()).ok()?;
    let child = fork(|| {
        _ = process::set_parent_process_death_signal(Some(Signal::KILL));
        while process::getppid() == Some(own) {
            rustix::event::pause();
        }
        true
    })?;
    let nothing = ptr::null_mut::<c_void>();
    // SAFETY: none of these requests is given any memory to write to.
    let ask = |request| unsafe { libc::ptrace(request, child.as_raw_pid(), nothing, nothing) } >= 0;
    let is_stopped = || process::waitpid(Some(child), WaitOptions::empty()).is_ok();
    let borrow = |it| process::pidfd_getfd(it, descriptor.as_raw_fd(), PidfdGetfdFlags::empty());
    let is_held = ask(libc::PTRACE_SEIZE) && ask(libc::PTRACE_INTERRUPT) && is_stopped() && ask(GET_RSEQ);
    let is_held = is_held && process::pidfd_open(child, PidfdFlags::empty()).and_then(borrow).is_ok();
    _ = process::kill_process(child, Signal::KILL);
    _ = process::waitpid(Some(child), WaitOptions::empty());
    is_held.then_some(())
}

/// The child exits with 0 if `work`, which must make only system calls, returns true.
fn fork(work: impl FnOnce() -> bool) -> Option<Pid> {
    // SAFETY: the child neither allocates nor locks.
    match unsafe { libc::fork() } {
        // SAFETY: it has no preconditions.
        0 => unsafe { libc::_exit((!work()).into()) },
        child => Pid::from_raw(child.max(0)),
    }
}
