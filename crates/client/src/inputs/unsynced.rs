//! The files that the worker has appended to by itself, and has yet to sync.
//!
//! The log must not say that an append was made while a power cut could still undo it. So no input leaves the process
//! before they are synced, and a run of appends shares one sync.
//!
//! Linux reports a failure to write only once for each open file. So one that the engine has met by the program's own
//! descriptor is kept here, until the program can be told.

use std::os::fd::{BorrowedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use upwell_interpose::Global;

static DESCRIPTORS: Global<Vec<RawFd>> = Global::new(Vec::new);
static HAS_ANY: AtomicBool = AtomicBool::new(false);
/// Each file's device and inode, and the `errno`.
static ERRORS: Global<Vec<((u64, u64), i32)>> = Global::new(Vec::new);
static HAS_ERRORS: AtomicBool = AtomicBool::new(false);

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
        for descriptor in descriptors.drain(..) {
            _ = rustix::fs::fdatasync(borrow(descriptor)).map_err(|it| keep_error(descriptor, it.raw_os_error()));
        }
        HAS_ANY.store(false, SeqCst);
    }
}

/// Of a sync that the program has not asked for.
pub fn keep_error(descriptor: RawFd, errno: i32) {
    // Any other says that the file is of a kind that has no syncs, or has been closed.
    if let Some(file) = file_of(descriptor).filter(|_| [libc::EIO, libc::ENOSPC, libc::EDQUOT].contains(&errno)) {
        let mut errors = ERRORS.lock();
        errors.retain(|(it, _)| *it != file);
        errors.push((file, errno));
        HAS_ERRORS.store(true, SeqCst);
    }
}

pub fn take_error(descriptor: RawFd) -> Option<i32> {
    let file = HAS_ERRORS.load(SeqCst).then(|| file_of(descriptor))??;
    ERRORS.lock().extract_if(.., |(it, _)| *it == file).last().map(|(_, errno)| errno)
}

fn file_of(descriptor: RawFd) -> Option<(u64, u64)> {
    let status = rustix::fs::fstat(borrow(descriptor.max(0))).ok()?;
    Some((status.st_dev, status.st_ino))
}

fn borrow(descriptor: RawFd) -> BorrowedFd<'static> {
    // SAFETY: to sync or describe a number that has been closed, or is another file's by now, does no harm.
    unsafe { BorrowedFd::borrow_raw(descriptor) }
}
