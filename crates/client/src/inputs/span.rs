//! A *span* is a stretch in which one thread acts for one step, and that step's replay cannot have ended. So what was
//! decided at its start, such as whether a global generator needs a seed, can be checked by one comparison.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use upwell_interpose::per_thread;

const UNNUMBERED: u64 = 0;

static LAST: AtomicU64 = AtomicU64::new(UNNUMBERED);

/// They lie together, since each thread-local variable of a library costs a call.
pub(super) struct OfThread {
    span: Cell<u64>,
    pub tally: Cell<u64>,
}

per_thread! {
    pub(super) static OF_THREAD: OfThread = const { OfThread { span: Cell::new(UNNUMBERED), tally: Cell::new(0) } };
}

impl OfThread {
    #[inline]
    fn span(&self) -> u64 {
        if self.span.get() == UNNUMBERED {
            self.span.set(LAST.fetch_add(1, Relaxed) + 1);
        }
        self.span.get()
    }
}

/// The calling thread's. No other in the process has this number, and it is never 0.
#[inline]
pub fn current() -> u64 {
    OF_THREAD.with(OfThread::span)
}

/// The same, and it adds to the thread's [tally](super::tally).
#[inline]
pub fn count_input() -> u64 {
    OF_THREAD.with(|it| (it.tally.set(it.tally.get() + 1), it.span()).1)
}

pub(crate) fn end() {
    OF_THREAD.with(|it| it.span.set(UNNUMBERED));
}
