//! Tells a stretch of a thread that has only read clocks from one that may have been given a secret.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use super::thread::Thread;
use crate::Syscall;

const MAX_WATCHED: usize = 64;
const INNOCENT: [i64; 14] = [
    libc::SYS_clock_gettime,
    libc::SYS_gettimeofday,
    libc::SYS_time,
    libc::SYS_times,
    libc::SYS_getrusage,
    libc::SYS_clock_nanosleep,
    libc::SYS_nanosleep,
    libc::SYS_pselect6,
    libc::SYS_futex,
    libc::SYS_sched_yield,
    libc::SYS_brk,
    libc::SYS_munmap,
    libc::SYS_mremap,
    libc::SYS_madvise,
];

static WATCHED: [AtomicUsize; MAX_WATCHED] = [const { AtomicUsize::new(0) }; MAX_WATCHED];
static MAY_HAVE_SECRET: AtomicBool = AtomicBool::new(false);

fn this_thread() -> usize {
    std::ptr::from_ref(Thread::current()).addr()
}

/// Begins or ends a stretch of the calling thread, whose calls must be claimed meanwhile.
pub fn watch_for_secrets(is_beginning: bool) {
    let (from, to) = if is_beginning { (0, this_thread()) } else { (this_thread(), 0) };
    let has_place = WATCHED.iter().any(|place| place.compare_exchange(from, to, SeqCst, SeqCst).is_ok());
    MAY_HAVE_SECRET.fetch_or(!has_place || !Thread::current().is_caught.get(), SeqCst);
}

/// For an input that the engine fetches on the thread's behalf.
pub fn note_secret() {
    if Thread::current().is_claimed.get() && WATCHED.iter().any(|place| place.load(SeqCst) == this_thread()) {
        MAY_HAVE_SECRET.store(true, SeqCst);
    }
}

/// Whether any stretch may have had one since this was last asked.
pub fn take_secret() -> bool {
    MAY_HAVE_SECRET.swap(false, SeqCst)
}

pub(super) fn look_at(call: &Syscall) {
    let allocates = call.number == libc::SYS_mmap && call.arguments[3] & libc::MAP_ANONYMOUS as usize != 0;
    if !allocates && !INNOCENT.contains(&call.number) {
        note_secret();
    }
}
