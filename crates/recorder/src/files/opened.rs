//! Looks at a descriptor that a system call has been given.

use std::fs::{self, Metadata};
use std::os::fd::{BorrowedFd, RawFd};
use std::os::unix::fs::MetadataExt;

use rustix::fs::{OFlags, fcntl_getfl};
use upwell_files::entries::Stamp;
pub use upwell_proc::link_to;

pub fn borrow(descriptor: RawFd) -> BorrowedFd<'static> {
    // SAFETY: it is used only during a call that was given it.
    unsafe { BorrowedFd::borrow_raw(descriptor) }
}

/// Whether it can only append.
pub fn is_log(descriptor: RawFd) -> bool {
    fcntl_getfl(borrow(descriptor)).is_ok_and(|flags| flags.contains(OFlags::WRONLY | OFlags::APPEND))
}

pub fn stamp_of(metadata: &Metadata) -> Stamp {
    (metadata.len(), metadata.mtime().saturating_mul(1_000_000_000).saturating_add(metadata.mtime_nsec()))
}

pub fn stamp_at(descriptor: RawFd) -> Option<Stamp> {
    fs::metadata(link_to(descriptor)).ok().as_ref().map(stamp_of)
}
