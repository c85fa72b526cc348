//! Notices that a child's native code reads a pipe, a socket or a semaphore that its siblings may have too. It takes no
//! lock.

use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use rustix::fd::BorrowedFd;
use rustix::fs::{FileType, fstat, fstatfs};

const MAX_INODES: usize = 256;
const PIPEFS_MAGIC: i64 = 0x5049_5045;

/// Of those that it began with.
static INODES: [AtomicU64; MAX_INODES] = [const { AtomicU64::new(0) }; MAX_INODES];
/// If not all of them have found room, any pipe or socket counts.
static COUNT: AtomicUsize = AtomicUsize::new(0);
static IS_WATCHING: AtomicBool = AtomicBool::new(false);
static HAS_READ: AtomicBool = AtomicBool::new(false);

pub fn watch(inodes: &[u64]) {
    INODES.iter().zip(inodes).for_each(|(place, inode)| place.store(*inode, Relaxed));
    COUNT.store(inodes.len(), Relaxed);
    HAS_READ.store(false, Relaxed);
    IS_WATCHING.store(true, Relaxed);
}

pub fn note_read(descriptor: c_int) {
    if descriptor < 0 || !IS_WATCHING.load(Relaxed) || has_read() {
        return;
    }
    // SAFETY: it is only asked about, during a call that was given it.
    let file = unsafe { BorrowedFd::borrow_raw(descriptor) };
    let Ok(status) = fstat(file) else { return };
    let kind = FileType::from_raw_mode(status.st_mode);
    let is_inherited =
        || INODES.get(..COUNT.load(Relaxed)).is_none_or(|all| all.iter().any(|it| it.load(Relaxed) == status.st_ino));
    let is_named = || kind.is_fifo() && fstatfs(file).is_ok_and(|it| it.f_type != PIPEFS_MAGIC);
    if (kind.is_fifo() || kind.is_socket()) && (is_inherited() || is_named()) {
        HAS_READ.store(true, Relaxed);
    }
}

pub fn note_semaphore(address: usize, is_accounted_for: impl FnOnce() -> bool) {
    // SAFETY: the function that is about to be called takes it for glibc's semaphore, whose third word says so.
    let is_shared = || unsafe { *(address as *const i32).add(2) } != 0;
    if IS_WATCHING.load(Relaxed) && !has_read() && is_shared() && !is_accounted_for() {
        HAS_READ.store(true, Relaxed);
    }
}

/// Where nothing is seen, it may have.
pub fn has_read() -> bool {
    HAS_READ.load(Relaxed) || !cfg!(all(target_arch = "x86_64", target_env = "gnu"))
}

#[cfg(all(test, target_arch = "x86_64", target_env = "gnu"))]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn only_a_pipe_that_the_child_began_with_counts_unless_there_were_too_many() {
        let [(inherited, _), (own, _)] = [(); 2].map(|()| std::io::pipe().unwrap());
        watch(&[fstat(&inherited).unwrap().st_ino]);
        note_read(own.as_raw_fd());
        assert!(!has_read());
        note_read(inherited.as_raw_fd());
        assert!(has_read());

        watch(&[0; MAX_INODES + 1]);
        note_read(tempfile::tempfile().unwrap().as_raw_fd());
        assert!(!has_read());
        note_read(own.as_raw_fd());
        assert!(has_read());
    }
}
