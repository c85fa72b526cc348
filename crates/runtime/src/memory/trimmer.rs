//! Gives freed memory back to the operating system. The allocator does that only in the course of allocating, so a
//! node that has gone quiet would keep all that it took at its busiest.

use upwell_protocol::{Duration, Time};

use super::allocator::{Allocator, Budget};
use crate::os::threads::Chores;

const GAP: Duration = Duration::from_secs(5);

/// It has no deadline, since that would wake an idle node. Any turn of the loop will do.
#[derive(Default)]
pub struct HeapTrimmer {
    next_at: Time,
}

impl HeapTrimmer {
    pub fn poll(&mut self, now: Time, janitor: impl FnOnce() -> Chores) {
        if self.next_at <= now {
            self.next_at = now + GAP;
            // Only this thread can give up its own empty pages, but any can do the slow part.
            Allocator::collect(false);
            janitor().add(|| Allocator::collect(true));
        }
    }
}

impl Allocator {
    /// Gives back what has been freed. If it `is_forced`, that blocks.
    pub fn collect(is_forced: bool) {
        mimalloc::collect(is_forced);
        let budget = Budget::get().inspect(|budget| budget.swap.collect(is_forced));
        budget.filter(|budget| is_forced && budget.swap.has_freed()).inspect(|budget| budget.pager.unpark());
    }
}
