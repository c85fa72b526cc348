//! A *stint* is a stretch in which one thread acts for one step, and that step's replay cannot have ended. So what was
//! decided at its start, such as whether a global generator needs a seed, can be checked by one comparison.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const UNNUMBERED: u64 = 0;

static LAST: AtomicU64 = AtomicU64::new(UNNUMBERED);

thread_local! {
    static CURRENT: Cell<u64> = const { Cell::new(UNNUMBERED) };
}

/// The calling thread's. No other in the process has this number, and it is never 0.
pub fn current() -> u64 {
    if CURRENT.get() == UNNUMBERED {
        CURRENT.set(LAST.fetch_add(1, Relaxed) + 1);
    }
    CURRENT.get()
}

pub(crate) fn end() {
    CURRENT.set(UNNUMBERED);
}
