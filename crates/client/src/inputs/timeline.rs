//! The clocks of a worker, which go on from where they were though its work item has moved.
//!
//! Each machine's monotonic clock counts from its own boot. So all workers go by the cluster's, which began as its
//! founder's, and add what their node tells them to.

use std::cell::Cell;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use upwell_interpose::per_thread;
use upwell_link::boot::published_offset_ns;
use upwell_protocol::Boot;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clock {
    Wall,
    Monotonic,
    ProcessTime,
    ThreadTime,
}

/// A node moves its offset on once it finds that its machine has been suspended.
const OFFSET_TRUSTED_NS: u64 = 100_000_000;

static OFFSET_READ_AT_NS: AtomicI64 = AtomicI64::new(0);
static MONOTONIC_OFFSET_NS: AtomicI64 = AtomicI64::new(0);

/// The kernel's clocks of processor time start from zero in a new process. So each goes on from its image, if it has
/// one, and for the code that is recorded from the last reading that was replayed.
static PROCESS_RESTORED_NS: AtomicI64 = AtomicI64::new(0);
static PROCESS_REPLAYED_NS: AtomicI64 = AtomicI64::new(0);
per_thread! {
    static THREAD_RESTORED_NS: Cell<i64> = const { Cell::new(0) };
    static THREAD_REPLAYED_NS: Cell<i64> = const { Cell::new(0) };
}

impl Clock {
    /// For the engine and the standard library.
    pub fn real_ns(self) -> i64 {
        let (clock, offset_ns) = match self {
            Clock::Wall => (ClockId::Realtime, 0),
            Clock::Monotonic => (ClockId::Monotonic, MONOTONIC_OFFSET_NS.load(Relaxed)),
            Clock::ProcessTime => (ClockId::ProcessCPUTime, PROCESS_RESTORED_NS.load(Relaxed)),
            Clock::ThreadTime => (ClockId::ThreadCPUTime, THREAD_RESTORED_NS.get()),
        };
        let now = clock_gettime(clock);
        now.tv_sec * 1_000_000_000 + now.tv_nsec + offset_ns
    }

    /// For the code that is recorded.
    pub(super) fn now_ns(self) -> i64 {
        match self {
            Clock::Wall => self.real_ns(),
            Clock::Monotonic => match self.real_ns() {
                now_ns if now_ns.abs_diff(OFFSET_READ_AT_NS.load(Relaxed)) < OFFSET_TRUSTED_NS => now_ns,
                _ => Clock::catch_up(),
            },
            Clock::ProcessTime => self.real_ns() + PROCESS_REPLAYED_NS.load(Relaxed),
            Clock::ThreadTime => self.real_ns() + THREAD_REPLAYED_NS.get(),
        }
    }

    /// A replay has shown this time. Monotonic time never goes back, even where the wall clock is behind.
    pub(super) fn pass(self, time_ns: i64) {
        match self {
            Clock::Wall => {}
            Clock::Monotonic => _ = MONOTONIC_OFFSET_NS.fetch_add((time_ns - self.real_ns()).max(0), Relaxed),
            Clock::ProcessTime => PROCESS_REPLAYED_NS.store(time_ns - self.real_ns(), Relaxed),
            Clock::ThreadTime => THREAD_REPLAYED_NS.set(time_ns - self.real_ns()),
        }
    }

    pub fn continue_processor_time(process_ns: i64, thread_ns: i64) {
        PROCESS_RESTORED_NS.fetch_add(process_ns - Clock::ProcessTime.real_ns(), Relaxed);
        THREAD_RESTORED_NS.set(THREAD_RESTORED_NS.get() + thread_ns - Clock::ThreadTime.real_ns());
    }

    /// The node counts the cluster's clock's start from this machine's boot.
    pub(crate) fn follow(start: Option<Boot>) {
        MONOTONIC_OFFSET_NS.store(start.map_or(0, |it| -it.wall_ns), Relaxed);
    }

    /// Returns the monotonic time.
    #[cold]
    fn catch_up() -> i64 {
        let [_, memory] = crate::write_lease::descriptors();
        published_offset_ns(memory).inspect(|offset_ns| _ = MONOTONIC_OFFSET_NS.fetch_max(*offset_ns, Relaxed));
        let now_ns = Clock::Monotonic.real_ns();
        OFFSET_READ_AT_NS.store(now_ns, Relaxed);
        now_ns
    }
}

/// Both clocks at one moment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Anchor {
    pub wall_ns: i64,
    pub monotonic_ns: i64,
}

impl Anchor {
    pub fn now() -> Self {
        Anchor { wall_ns: Clock::Wall.real_ns(), monotonic_ns: Clock::Monotonic.real_ns() }
    }
}
