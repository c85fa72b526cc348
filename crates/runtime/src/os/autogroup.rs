//! Linux's automatic scheduling groups: see "The autogroup feature" in sched(7).
//!
//! Where they are in force, cores are shared equally between sessions, and a process's niceness counts only within its
//! own. To give way to processes of other sessions, the whole group must be made nice.

use std::time::Duration;
use std::{fs, io, thread};

/// The kernel takes one change in this time from all of a machine's unprivileged processes together.
const CHANGE_GAP: Duration = Duration::from_millis(100);
const MAX_ATTEMPTS: usize = 100;

/// Of the session that `leader` leads. It may block, until `is_wanted` says no more. A kernel without groups, or with
/// them turned off, goes by each process's own niceness.
pub fn set_niceness(leader: u32, niceness: i32, is_wanted: impl Fn() -> bool) {
    let is_too_soon = |error: io::Error| error.kind() == io::ErrorKind::WouldBlock;
    for _ in 0..MAX_ATTEMPTS {
        if !fs::write(format!("/proc/{leader}/autogroup"), niceness.to_string()).is_err_and(is_too_soon) || !is_wanted()
        {
            return;
        }
        thread::sleep(CHANGE_GAP);
    }
}
