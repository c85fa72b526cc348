//! Switches and stopwatches for experiments, shared through a file. `benchmarks/lab.py` works them.
//!
//! 0: a thread writes the log. 1: no flush (1), or no disk (2). 2: blobs are not written. 3: loops spin, µs. 4: without
//! yielding. 5: actors stay awake, µs. 6, 7: a blob's pieces, KB, and the pause between them, µs. 9: writes at once.
//! 10: saves in flight. 11: the wait to share a save, µs. 12: packets before replies. 13: no relay. 14: no spare files.
//! 16: callers spin, µs. 17: the blobs' folder is not synced. 18: no loop is busy. 19: loops leave the disk's core.
//! 20, 21: readers and actors are woken early, and spin, µs. 22: saves are not shared (1), or only behind another (2).
//! Several are unsafe, and serve only as bounds.
#![allow(clippy::all, clippy::undocumented_unsafe_blocks)]

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

unsafe extern "C" {
    fn mmap(at: usize, length: usize, protection: i32, flags: i32, file: i32, offset: i64) -> *const AtomicU64;
}

const WORDS: usize = 64 + 32 * 16 * 1024;

static SHARED: LazyLock<Option<&'static [AtomicU64]>> = LazyLock::new(|| {
    let file = std::fs::OpenOptions::new().read(true).write(true).open(std::env::var("UPWELL_LAB").ok()?).ok()?;
    Some(unsafe { std::slice::from_raw_parts(mmap(0, WORDS * 8, 3, 1, file.as_raw_fd(), 0), WORDS) })
});

pub fn knob(index: usize) -> u64 {
    SHARED.map_or(0, |words| words[index].load(Relaxed))
}

pub fn note(stat: usize, took: std::time::Duration) {
    if let Some(words) = *SHARED {
        let bucket = (took.as_micros() as usize / 10).min(1023);
        words[64 + (knob(63) as usize * 16 + stat) * 1024 + bucket].fetch_add(1, Relaxed);
    }
}
