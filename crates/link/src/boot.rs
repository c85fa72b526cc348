//! Which monotonic clock this process has.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use upwell_protocol::Boot;

/// A thread may lose its core between two readings, so the closest of several pairs is taken.
const READINGS: usize = 5;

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
    let wall_ns = (0..READINGS).map(|_| read_ns(ClockId::Realtime) - read_ns(ClockId::Monotonic)).max();
    Boot { id: hasher.finish(), wall_ns: wall_ns.unwrap_or_default() }
}
