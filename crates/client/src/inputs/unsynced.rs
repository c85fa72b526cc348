//! The files that the worker has appended to by itself, and has yet to sync.
//!
//! The log must not say that an append was made while a power cut could still undo it. So no input leaves the process
//! before they are synced, and a run of appends shares one sync.

use std::os::fd::{BorrowedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;

static DESCRIPTORS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());
static HAS_ANY: AtomicBool = AtomicBool::new(false);

/// Whoever closes it is to sync it first.
pub fn note(descriptor: RawFd) {
    let mut descriptors = DESCRIPTORS.lock();
    if !descriptors.contains(&descriptor) {
        descriptors.push(descriptor);
    }
    HAS_ANY.store(true, SeqCst);
}

pub fn has_any() -> bool {
    HAS_ANY.load(SeqCst)
}

/// Call it with the session's lock, which keeps it from forks and output snapshots.
pub fn sync() {
    if has_any() {
        let mut descriptors = DESCRIPTORS.lock();
        // SAFETY: to sync a number that has been closed, or is another file's by now, does no harm.
        descriptors.drain(..).for_each(|it| _ = rustix::fs::fdatasync(unsafe { BorrowedFd::borrow_raw(it) }));
        HAS_ANY.store(false, SeqCst);
    }
}
