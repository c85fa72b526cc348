//! Finds for how long a member's thread had been waiting. No system call says, but the scheduler knows when it last ran.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use upwell_proc::Stat;

use super::status;

/// What the scheduler said of a thread just before it was asked to stop.
#[derive(Clone, Copy)]
pub struct LastRun {
    core: usize,
    /// By that core's own clock.
    at_ns: i64,
    sleeps: i64,
}

impl LastRun {
    pub fn of(thread: i32) -> Option<Self> {
        let text = status::text_of(thread, "sched").ok()?;
        // A time is in milliseconds, with six decimals.
        let number = |key| text.split_once(key)?.1.split_whitespace().nth(1)?.replace('.', "").parse().ok();
        let core = Stat::of_thread(thread, thread).ok()?.core();
        let at_ns = number("\nse.exec_start").filter(|at_ns| *at_ns != 0)?;
        Some(LastRun { core, at_ns, sleeps: number("\nnr_voluntary_switches")? })
    }

    /// Whether the thread, which has just stopped, had begun no other wait since.
    pub fn is_latest_of(&self, thread: i32) -> bool {
        LastRun::of(thread).is_some_and(|now| now.sleeps <= self.sleeps + 1)
    }

    pub fn age_ns(self) -> Option<i64> {
        let (own_cores, mut core) = (sched_getaffinity(None).ok()?, CpuSet::new());
        core.set(self.core);
        sched_setaffinity(None, &core).ok()?;
        let own = LastRun::of(rustix::thread::gettid().as_raw_nonzero().get());
        sched_setaffinity(None, &own_cores).ok()?;
        Some((own?.at_ns - self.at_ns).max(0))
    }
}
