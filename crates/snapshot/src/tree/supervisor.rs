//! What the caller may have that holds its descendants' system calls.

use std::os::fd::RawFd;
use std::sync::OnceLock;

use super::status;
use crate::sys;

pub static SUPERVISOR: OnceLock<&dyn Supervisor> = OnceLock::new();

/// The first four are called during a pause. They may keep nothing that they allocate, and free nothing older.
pub trait Supervisor: Sync {
    /// If there is one now. Images leave it out, and a member may then have one seccomp filter more than the process.
    fn descriptor(&self) -> Option<RawFd>;

    /// For a thread that has been told to stop, and has yet to.
    fn restart_call_of(&self, thread: i32);

    /// The processes that it has started, and that belong to it though they have lost their parents.
    fn orphans(&self) -> Vec<i32>;

    /// All members have stopped. Returns whether an image of this moment would do. It may ask which inodes they have
    /// shared maps of.
    fn agrees_to_pause(&self, may_store_to: &dyn Fn(u64) -> bool) -> bool;

    /// Ahead of a restore that has members. The restored process is passed this descriptor after all others.
    fn start(&self) -> Option<RawFd>;

    /// In a fork that is about to become a member.
    fn enrol(&self);
}

pub fn descriptor() -> Option<RawFd> {
    SUPERVISOR.get()?.descriptor()
}

/// Whether the thread has a seccomp filter beyond the process's own and the supervisor's.
pub(super) fn has_other_filters(thread: i32) -> bool {
    more_filters(thread) > i32::from(descriptor().is_some())
}

/// How many more it has than the process.
pub(super) fn more_filters(thread: i32) -> i32 {
    let count = |id| sys::field(&status::text_of(id, "status").ok()?, "\nSeccomp_filters:")?.parse::<i32>().ok();
    count(thread).zip(count(std::process::id() as i32)).map_or(0, |(its, ours)| its - ours)
}
