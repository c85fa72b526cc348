//! The clocks of a worker, which go on from where they were though its work item has moved.
//!
//! Each machine's monotonic clock counts from its own boot. So all workers go by that of the cluster's founder: exactly
//! where they share it, and elsewhere as nearly as the wall clocks agree.

use std::cell::Cell;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use upwell_link::boot::this_boot;
use upwell_protocol::Boot;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clock {
    Wall,
    Monotonic,
    ProcessTime,
    ThreadTime,
}

/// This process's, and the founder's.
static BOOTS: Mutex<[Option<Boot>; 2]> = Mutex::new([None; 2]);
static MONOTONIC_OFFSET_NS: AtomicI64 = AtomicI64::new(0);

/// The kernel's clocks of processor time start from zero in a new process. So each goes on from its image, if it has
/// one, and for the code that is recorded from the last reading that was replayed.
static PROCESS_RESTORED_NS: AtomicI64 = AtomicI64::new(0);
static PROCESS_REPLAYED_NS: AtomicI64 = AtomicI64::new(0);
thread_local! {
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
            Clock::Wall | Clock::Monotonic => self.real_ns(),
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

    /// A template does this, so that its workers agree however the wall clock is set later. So does a restored image.
    pub fn note_boot() {
        let (boot, mut boots) = (this_boot(), BOOTS.lock());
        if boots[0].is_none_or(|known| known.id != boot.id) {
            boots[0] = Some(boot);
            MONOTONIC_OFFSET_NS.store(offset_ns(*boots), Relaxed);
        }
    }

    /// The node counts the founder's boot from this machine's.
    pub(crate) fn follow(founder: Option<Boot>) {
        Clock::note_boot();
        let mut boots = BOOTS.lock();
        boots[1] =
            founder.zip(boots[0]).map(|(founder, own)| Boot { wall_ns: own.wall_ns + founder.wall_ns, ..founder });
        MONOTONIC_OFFSET_NS.store(offset_ns(*boots), Relaxed);
    }
}

fn offset_ns(boots: [Option<Boot>; 2]) -> i64 {
    match boots {
        [Some(own), Some(founder)] if own.id != founder.id => own.wall_ns.saturating_sub(founder.wall_ns),
        _ => 0,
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

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_NS: i64 = 86_400_000_000_000;

    #[test]
    fn a_machine_that_booted_later_adds_the_difference_and_the_founders_own_adds_nothing() {
        let founder = Boot { id: 1, wall_ns: DAY_NS };
        let offset_of = |id| offset_ns([Some(Boot { id, wall_ns: 3 * DAY_NS }), Some(founder)]);
        assert_eq!([offset_of(2), offset_of(1)], [2 * DAY_NS, 0]);
    }
}
