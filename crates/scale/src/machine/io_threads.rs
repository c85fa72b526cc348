//! The threads that read and write for a busy node, as in the real runtime.

use upwell_protocol::{Duration, Time};

use super::Context;
use crate::costs::micros;
use crate::meter::Count;

/// These are the runtime's own rules: how many threads there are, and when its loop counts as busy.
const CORES_PER_THREAD: u32 = 16;
const WAIT_TO_WORK_RATIO: u32 = 2;
const CREDIT_TO_BE_BUSY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct IoThreads {
    /// When each has done all that it was given.
    free_at: Vec<Time>,
    credit: Duration,
}

impl IoThreads {
    pub fn handle_turn(&mut self, waited: Duration, worked: Duration, cx: &Context) {
        self.credit = (self.credit.saturating_sub(waited) + worked * WAIT_TO_WORK_RATIO).min(2 * CREDIT_TO_BE_BUSY);
        self.free_at.resize(cx.shape.io_threads.unwrap_or(cx.shape.cores / CORES_PER_THREAD) as usize, Time(0));
    }

    /// The loop and these threads all stay awake meanwhile.
    pub fn are_in_use(&self) -> bool {
        !self.free_at.is_empty() && self.credit >= CREDIT_TO_BE_BUSY
    }

    /// What the loop pays for a read or write that costs this much.
    pub fn loop_share_us(&self, cost_us: f64, cx: &Context) -> f64 {
        if self.are_in_use() { cx.shape.costs.lending_us } else { cost_us }
    }

    /// When a read or write that is asked for now is done, unless the loop does it. A connection keeps to one thread,
    /// and so to its order.
    pub fn perform(&mut self, now: Time, connection: u64, cost_us: f64, cx: &mut Context) -> Option<Time> {
        let (are_in_use, count) = (self.are_in_use(), self.free_at.len().max(1));
        let free_at = self.free_at.get_mut(connection as usize % count)?;
        if !are_in_use {
            return Some(*free_at).filter(|at| *at >= cx.agenda.now()).map(|at| at.max(now));
        }
        *free_at = now.max(*free_at) + micros(cost_us);
        cx.meter.tally[Count::IoThreadCpuUs] += cost_us / count as f64;
        cx.meter.tally[Count::CoreUs] += cost_us;
        Some(*free_at)
    }
}
