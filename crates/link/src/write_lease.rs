//! A node's *write lease*: the time until which none of its work items can have been given to another machine for its
//! silence.
//!
//! It lies at the end of the node's shared memory, so a worker can look at it from anywhere, with no lock and no
//! request.

use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rustix::time::{ClockId, clock_gettime};

/// For a node that no other could declare dead.
pub const UNLIMITED: u64 = u64::MAX;
pub const SIZE_BYTES: u64 = 2 * size_of::<u64>() as u64;
const TAG: [u8; 8] = *b"up-lease";

/// By a clock that goes on while the machine is suspended.
pub fn now_us() -> u64 {
    let now = clock_gettime(ClockId::Boottime);
    now.tv_sec as u64 * 1_000_000 + now.tv_nsec as u64 / 1_000
}

fn place_in(memory: BorrowedFd) -> Option<u64> {
    (rustix::fs::fstat(memory).ok()?.st_size as u64).checked_sub(SIZE_BYTES)
}

/// To the last words of a mapping of that memory. A `pwrite` would wait for every client that is filling a blob.
pub fn publish([tag, until]: &[AtomicU64; 2], until_us: u64) {
    until.store(until_us, SeqCst);
    tag.store(u64::from_ne_bytes(TAG), SeqCst);
}

/// None if nobody has published one there.
pub fn read(memory: BorrowedFd) -> Option<u64> {
    let mut words = [[0; 8]; 2];
    crate::cores::read_at(memory, words.as_flattened_mut(), place_in(memory)?)?;
    (words[0] == TAG).then(|| u64::from_ne_bytes(words[1]))
}
