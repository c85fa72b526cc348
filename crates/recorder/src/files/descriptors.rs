//! What a stand-in asks of a descriptor for its own sake. Interception sees none of it, so it waits for no deferred
//! append.

use std::io;
use std::os::fd::RawFd;

use pyo3::prelude::*;
use upwell_interpose::exempt;

use super::opened::borrow;

/// `None` if the number is not open.
#[pyfunction]
pub fn inode_of(descriptor: RawFd) -> Option<u64> {
    exempt(|| (descriptor >= 0).then(|| rustix::fs::fstat(borrow(descriptor)).ok())?.map(|it| it.st_ino))
}

/// On the file's disk.
pub fn free_bytes(descriptor: RawFd) -> io::Result<u64> {
    let status = exempt(|| rustix::fs::fstatvfs(borrow(descriptor)))?;
    Ok(status.f_bavail.saturating_mul(status.f_frsize))
}
