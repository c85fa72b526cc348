//! A *stint* is a stretch in which one thread acts for one step, and that step's replay cannot have ended. So what was
//! decided at its start, such as whether a global generator needs a seed, can be checked by one comparison.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const UNNUMBERED: u64 = 0;

static LAST: AtomicU64 = AtomicU64::new(UNNUMBERED);

/// They lie together, since each thread-local variable of a library costs a call.
pub(super) struct OfThread {
    stint: Cell<u64>,
    pub tally: Cell<u64>,
}

thread_local! {
    pub(super) static OF_THREAD: OfThread = const { OfThread { stint: Cell::new(UNNUMBERED), tally: Cell::new(0) } };
}

impl OfThread {
    #[inline]
    fn stint(&self) -> u64 {
        if self.stint.get() == UNNUMBERED {
            self.stint.set(LAST.fetch_add(1, Relaxed) + 1);
        }
        self.stint.get()
    }
}

/// The calling thread's. No other in the process has this number, and it is never 0.
#[inline]
pub fn current() -> u64 {
    OF_THREAD.with(OfThread::stint)
}

/// The same, and it adds to the thread's [tally](super::tally).
#[inline]
pub fn count_input() -> u64 {
    OF_THREAD.with(|it| (it.tally.set(it.tally.get() + 1), it.stint()).1)
}

pub(crate) fn end() {
    OF_THREAD.with(|it| it.stint.set(UNNUMBERED));
}
