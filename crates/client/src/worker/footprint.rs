//! Whether a worker could be ended, and its task run again later, with nobody the wiser.
//!
//! Others may be relying on a thread, a child process, a socket or a lock of the task's. So it must have none.
//! Nor may it have written anything that a replay would write again, or have read anything that a replay might find
//! changed. Only interception could show that, so a worker that has none is never ended.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::io::Errno;
use rustix::process::{WaitId, WaitIdOptions, waitid};

/// The main thread, and the IO thread.
const OWN_THREADS: usize = 2;

static HAS_ACTED_UNRECORDED: AtomicBool = AtomicBool::new(false);

/// The process may have done something that a re-run would do again.
pub fn note_unrecorded() {
    HAS_ACTED_UNRECORDED.store(true, Relaxed);
}

/// A worker as it was before it ran anything.
pub struct Footprint {
    open: BTreeSet<(PathBuf, PathBuf)>,
}

impl Footprint {
    pub fn take() -> Option<Self> {
        let descriptors = fs::read_dir("/proc/self/fd").ok()?.flatten().map(|entry| entry.path());
        let open = descriptors.filter_map(|path| Some((fs::read_link(&path).ok()?, path)));
        Some(Footprint { open: open.filter(|(target, _)| !target.starts_with("/proc")).collect() })
    }

    pub fn is_unchanged(&self) -> bool {
        !HAS_ACTED_UNRECORDED.load(Relaxed)
            && upwell_interpose::is_up()
            && upwell_interpose::count() == 0
            && fs::read_dir("/proc/self/task").is_ok_and(|threads| threads.count() <= OWN_THREADS)
            && !has_children()
            && !has_alarm()
            && Footprint::take().is_some_and(|now| now.open.is_subset(&self.open))
    }
}

fn has_children() -> bool {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    !matches!(waitid(WaitId::All, options), Err(Errno::CHILD))
}

fn has_alarm() -> bool {
    let zero = libc::timeval { tv_sec: 0, tv_usec: 0 };
    let mut timer = libc::itimerval { it_interval: zero, it_value: zero };
    // SAFETY: it writes only to `timer`.
    unsafe { libc::syscall(libc::SYS_getitimer, libc::ITIMER_REAL, &raw mut timer) };
    timer.it_value.tv_sec != 0 || timer.it_value.tv_usec != 0
}
