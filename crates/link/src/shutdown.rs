//! What a node and its workers take for the shutdown of their machine.

use std::time::Duration;

use libc::c_int;

/// It signals all of its processes within this time of each other. So does Slurm.
pub const SIGNAL_SPREAD: Duration = Duration::from_secs(1);
const SIGNALS: [c_int; 2] = [libc::SIGTERM, libc::SIGHUP];
/// Plus the signal's number, as a shell has it.
const SIGNALLED: c_int = 128;

/// Whether it may have ended a process that has this status, as `wait` gives it.
pub fn may_have_caused(status: c_int) -> bool {
    (libc::WIFSIGNALED(status) && SIGNALS.contains(&libc::WTERMSIG(status)))
        || (libc::WIFEXITED(status) && SIGNALS.contains(&(libc::WEXITSTATUS(status) - SIGNALLED)))
}
