//! A work item that watches a folder by `inotify` would see a write of its own there being made again. So each has an
//! output snapshot ahead of it, which names the file.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::MutexGuard;

use upwell_interpose::Global;
use upwell_snapshot::WatchedWrite;

use super::held;

/// By thread, each with whether the kernel has been asked to open it.
type Writes = BTreeMap<libc::pthread_t, (WatchedWrite, bool)>;

static WRITES: Global<Writes> = Global::new(BTreeMap::new);

fn writes() -> (MutexGuard<'static, Writes>, libc::pthread_t) {
    // SAFETY: it only reads the thread's pointer.
    (WRITES.lock(), unsafe { libc::pthread_self() })
}

/// Ahead of an opening for writing.
pub fn cover(path: &Path) {
    let is_wanted = upwell_interpose::is_up() && WatchedWrite::is_possible();
    if let Some(write) = is_wanted.then(|| WatchedWrite::begin(path)).flatten() {
        let (mut writes, thread) = writes();
        writes.insert(thread, (write, false));
        drop(writes);
        held::cover_answer();
    }
}

/// For each call that interception has caught.
#[cfg(target_arch = "x86_64")]
pub fn follow(call: &upwell_interpose::Syscall) {
    use super::calls::{self, ByPath};

    if !WatchedWrite::is_possible() || upwell_interpose::is_in_handler() {
        return;
    }
    let opened = match calls::by_path(call) {
        Some((ByPath::Open { flags }, [name])) if flags & libc::O_ACCMODE != libc::O_RDONLY => Some(name),
        _ => None,
    };
    opened.filter(|_| !call.is_claimed).and_then(|name| name.absolute(call)).inspect(|path| cover(path));
    let (mut writes, thread) = writes();
    match writes.get_mut(&thread) {
        Some((_, true)) => _ = writes.remove(&thread),
        Some((_, is_opened)) => *is_opened = opened.is_some(),
        None => {}
    }
}
