//! Tells a stretch of a thread that has only read clocks, or looked for files, from one that may have been given a
//! secret.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use super::thread::Thread;
use crate::{Effect, Syscall};

const MAX_WATCHED: usize = 64;
/// Beyond those that are harmless.
const INNOCENT: [i64; 7] = [
    libc::SYS_clock_gettime,
    libc::SYS_gettimeofday,
    libc::SYS_time,
    libc::SYS_times,
    libc::SYS_getrusage,
    libc::SYS_pselect6,
    libc::SYS_rt_sigpending,
];
const LOOKS: [i64; 7] = [
    libc::SYS_stat,
    libc::SYS_lstat,
    libc::SYS_newfstatat,
    libc::SYS_statx,
    libc::SYS_access,
    libc::SYS_faccessat,
    libc::SYS_faccessat2,
];

static WATCHED: [AtomicUsize; MAX_WATCHED] = [const { AtomicUsize::new(0) }; MAX_WATCHED];
static MAY_HAVE_SECRET: AtomicBool = AtomicBool::new(false);
static HAS_LOOKED: AtomicBool = AtomicBool::new(false);

fn this_thread() -> usize {
    std::ptr::from_ref(Thread::current()).addr()
}

/// Begins or ends a stretch of the calling thread, whose calls must be claimed meanwhile.
pub fn watch_for_secrets(is_beginning: bool) {
    let (from, to) = if is_beginning { (0, this_thread()) } else { (this_thread(), 0) };
    let has_place = WATCHED.iter().any(|place| place.compare_exchange(from, to, SeqCst, SeqCst).is_ok());
    MAY_HAVE_SECRET.fetch_or(!has_place || !Thread::current().is_caught.get(), SeqCst);
}

/// For the engine's own work, which may interrupt the calling thread in such a stretch.
pub fn suspend_watch(is_suspended: bool) {
    let (watched, suspended) = (this_thread(), this_thread() + 1);
    let (from, to) = if is_suspended { (watched, suspended) } else { (suspended, watched) };
    WATCHED.iter().for_each(|place| _ = place.compare_exchange(from, to, SeqCst, SeqCst));
}

/// For an input that the engine fetches on the thread's behalf.
pub fn note_secret() {
    note(&MAY_HAVE_SECRET);
}

fn note(flag: &AtomicBool) {
    if Thread::current().is_claimed.get() && WATCHED.iter().any(|place| place.load(SeqCst) == this_thread()) {
        flag.store(true, SeqCst);
    }
}

/// Whether any stretch may have had one since this was last asked.
pub fn take_secret() -> bool {
    MAY_HAVE_SECRET.swap(false, SeqCst)
}

/// The same for a look at a file's status.
pub fn take_look() -> bool {
    HAS_LOOKED.swap(false, SeqCst)
}

pub(super) fn look_at(call: &Syscall) {
    if call.effect() != Effect::Harmless && !INNOCENT.contains(&call.number) {
        note(if LOOKS.contains(&call.number) { &HAS_LOOKED } else { &MAY_HAVE_SECRET });
    }
}
