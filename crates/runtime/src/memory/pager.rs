//! The thread that tends the swap file. It sleeps while that is empty.

use std::fs::File;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use upwell_link::memory;

use super::allocator::{Budget, Statm};
use super::swap::SwapFile;
use crate::os::threads::{self, Priority};

/// Between two rounds while blocks are being swapped, and while they may only be being read.
const BUSY_GAP: Duration = Duration::from_millis(20);
const QUIET_GAP: Duration = Duration::from_millis(500);

/// Puts the process under a budget, with this as its swap file.
pub fn start(file: File, limit_bytes: u64) -> io::Result<()> {
    let (swap, statm) = (SwapFile::new(file)?, Statm::open()?);
    let pager = threads::spawn("pager", Priority::Normal, || {
        loop {
            if Budget::get().is_some_and(tend) {
                thread::park_timeout(QUIET_GAP)
            } else {
                thread::park()
            }
            thread::sleep(BUSY_GAP);
        }
    })?;
    Budget::impose(swap, statm, limit_bytes, pager.thread().clone());
    Ok(())
}

/// Returns whether the file is large enough to need tending again.
fn tend(Budget { swap, limit_bytes, pager, .. }: &Budget) -> bool {
    let began = Instant::now();
    while began.elapsed() < BUSY_GAP / 2 && (swap.release_some() || swap.pages.evict()) {}
    if swap.has_freed() {
        pager.unpark();
    }
    let (used_bytes, limit_bytes) = (swap.used_bytes(), limit_bytes.load(Relaxed));
    if swap.pages.written_bytes.load(Relaxed) > limit_bytes / 2 {
        swap.pages.written_bytes.store(0, Relaxed);
        // Only a clean page can be dropped, and under cgroup v1 the kernel writes by what the whole machine has free.
        if memory::usage().is_some_and(|usage| 2 * used_bytes > usage.free_bytes()) {
            swap.start_writeback();
        }
    }
    used_bytes > limit_bytes / 2
}
