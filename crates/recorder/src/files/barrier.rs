//! An output snapshot copies the work item's own files first, and stops the process afterwards. The two must agree, so
//! the other threads change no file in between.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use super::{lending, output_snapshots};

/// A thread that is held up may have something that the output snapshot needs. It then goes on, and spoils the
/// snapshot. This is doubled each time, so that large files are copied in the end.
const TIMEOUT: Duration = Duration::from_secs(2);
const MAX_DOUBLINGS: u32 = 10;

/// The work item has begun an output snapshot.
static IS_IN_USE: AtomicBool = AtomicBool::new(false);
/// The thread that is taking one, or 0.
static CLOSED_BY: AtomicU64 = AtomicU64::new(0);
static CHANGING_THREADS: AtomicU32 = AtomicU32::new(0);
static IS_BREACHED: AtomicBool = AtomicBool::new(false);
static BREACHES: AtomicU32 = AtomicU32::new(0);

fn this_thread() -> u64 {
    // SAFETY: it only reads the thread's pointer.
    unsafe { libc::pthread_self() }
}

/// Returns false if the timeout has run out. Ticks are counted, so that a pause of the whole process uses up nothing.
fn wait_until(is_over: impl Fn() -> bool) -> bool {
    let ticks = (TIMEOUT.div_duration_f32(output_snapshots::TICK) as usize) << BREACHES.load(SeqCst).min(MAX_DOUBLINGS);
    let wait = || {
        let (_borrower, mut watch) = (lending::Borrower::begin(), lending::watch());
        (0..ticks).any(|_| (thread::sleep(output_snapshots::TICK), watch(), is_over() || IS_BREACHED.load(SeqCst)).2)
    };
    let is_in_time = is_over() || output_snapshots::without_interpreter(wait);
    BREACHES.fetch_add((!is_in_time && !IS_BREACHED.swap(true, SeqCst)).into(), SeqCst);
    !IS_BREACHED.load(SeqCst)
}

#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "no other processor has interception"))]
pub fn is_in_use() -> bool {
    IS_IN_USE.load(SeqCst)
}

pub fn end_task() {
    IS_IN_USE.store(false, SeqCst);
    BREACHES.store(0, SeqCst);
}

pub fn close() {
    IS_IN_USE.store(true, SeqCst);
    IS_BREACHED.store(false, SeqCst);
    CLOSED_BY.store(this_thread(), SeqCst);
    wait_until(|| CHANGING_THREADS.load(SeqCst) == 0);
}

/// Returns whether it has held since it was closed.
pub fn open() -> bool {
    CLOSED_BY.store(0, SeqCst);
    !IS_BREACHED.load(SeqCst)
}

/// Makes a change that waits for nothing but its disk.
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "no other processor has interception"))]
pub fn pass<T>(change: impl FnOnce() -> T) -> T {
    let is_open = || [0, this_thread()].contains(&CLOSED_BY.load(SeqCst)) || IS_BREACHED.load(SeqCst);
    CHANGING_THREADS.fetch_add(1, SeqCst);
    while !is_open() {
        CHANGING_THREADS.fetch_sub(1, SeqCst);
        wait_until(is_open);
        CHANGING_THREADS.fetch_add(1, SeqCst);
    }
    let outcome = change();
    CHANGING_THREADS.fetch_sub(1, SeqCst);
    outcome
}
