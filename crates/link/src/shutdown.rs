//! What a node and its workers take for the shutdown of their machine.

use std::time::Duration;

use libc::c_int;

/// It signals all of its processes within this time of each other. So does Slurm.
pub const SIGNAL_SPREAD: Duration = Duration::from_secs(1);
const SIGNALS: [c_int; 2] = [libc::SIGTERM, libc::SIGHUP];
/// As a shell reports SIGTERM. Its like for SIGHUP is also that of each of Git's usage errors.
const TERMINATED: c_int = 128 + libc::SIGTERM;

/// Whether it may have ended a process that has this status, as `wait` gives it.
pub fn may_have_caused(status: c_int) -> bool {
    (libc::WIFSIGNALED(status) && SIGNALS.contains(&libc::WTERMSIG(status)))
        || (libc::WIFEXITED(status) && libc::WEXITSTATUS(status) == TERMINATED)
}
