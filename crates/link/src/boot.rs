//! Which monotonic clock this process has.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::fd::BorrowedFd;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use upwell_protocol::Boot;

/// A thread may lose its core between two readings, so the closest of several pairs is taken.
const READINGS: usize = 5;
/// A node's shared memory ends with its clock's offset, and then its write lease.
pub const TRAILER_BYTES: u64 = 2 * size_of::<u64>() as u64 + crate::write_lease::SIZE_BYTES;
const TAG: [u8; 8] = *b"up-clock";

fn read_ns(clock: ClockId) -> i64 {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default().as_nanos() as i64
}

pub fn monotonic_ns() -> i64 {
    read_ns(ClockId::Monotonic)
}

pub fn this_boot() -> Boot {
    let mut hasher = DefaultHasher::new();
    for path in ["/proc/sys/kernel/random/boot_id", "/proc/self/timens_offsets"] {
        fs::read(path).ok().hash(&mut hasher);
    }
    Boot { id: hasher.finish(), wall_ns: wall_ns() }
}

/// The time of this machine's boot, by its wall clock as that is now set.
pub fn wall_ns() -> i64 {
    (0..READINGS).map(|_| read_ns(ClockId::Realtime) - read_ns(ClockId::Monotonic)).max().unwrap_or_default()
}

fn place_in(memory: BorrowedFd) -> Option<u64> {
    (rustix::fs::fstat(memory).ok()?.st_size as u64).checked_sub(TRAILER_BYTES)
}

/// By how much the cluster's monotonic clock is ahead of this machine's, for a node's running workers.
pub fn publish_offset(memory: BorrowedFd, offset_ns: i64) {
    _ = place_in(memory).map(|at| rustix::io::pwrite(memory, [TAG, offset_ns.to_ne_bytes()].as_flattened(), at));
}

pub fn published_offset_ns(memory: BorrowedFd) -> Option<i64> {
    let mut words = [[0; 8]; 2];
    crate::cores::read_at(memory, words.as_flattened_mut(), place_in(memory)?)?;
    (words[0] == TAG).then(|| i64::from_ne_bytes(words[1]))
}
