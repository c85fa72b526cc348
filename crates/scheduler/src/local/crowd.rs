//! Tells when actors keep cores busy that they have not reserved. The node is then *crowded*.
//!
//! The kernel shares a core evenly among its processes, so a task among twenty busy actors gets a twentieth of the core
//! that it has reserved. Brief tasks therefore get more slots, and their share together is about what one was promised.
//! See `journal/crowded-nodes.md`.

use upwell_protocol::{Duration, Time, UNIT};

const PERIOD: Duration = Duration::from_millis(250);
/// A node becomes crowded with this many actors in a call for each core, and stays so with half as many...
const LEAST_BUSY_PER_CORE: f32 = 3.0;
/// ...if they compute for this part of its cores' time, and do not merely sleep or wait.
const LEAST_WORK_SHARE: f32 = 0.15;
const MOST_EXTRA_SLOTS_PER_CORE: f32 = 7.0;

#[derive(Default)]
pub(super) struct Crowd {
    pub cores: f32,
    began_at: Time,
    work: Duration,
    /// Recent means, for each core.
    busy: f32,
    work_share: f32,
    /// By how much brief tasks may overcommit the node. Zero unless it is crowded.
    pub extra_cpu: i64,
}

impl Crowd {
    pub fn new(cores: u32) -> Self {
        Crowd { cores: cores.max(1) as f32, ..Crowd::default() }
    }

    pub fn note_work(&mut self, work: Duration) {
        self.work += work;
    }

    /// `count_busy` says how many actors are in a call.
    pub fn poll(&mut self, now: Time, count_busy: impl FnOnce() -> usize) {
        let length = now - self.began_at;
        if length < PERIOD {
            return;
        }
        let work_share = std::mem::take(&mut self.work).div_duration_f32(length) / self.cores;
        self.began_at = now;
        self.work_share = self.work_share.midpoint(work_share.min(1.0));
        self.busy = self.busy.midpoint(count_busy() as f32 / self.cores);
        let leniency = if self.extra_cpu > 0 { 2.0 } else { 1.0 };
        let is_crowded = self.busy * leniency >= LEAST_BUSY_PER_CORE && self.work_share * leniency >= LEAST_WORK_SHARE;
        let slots = if is_crowded { (self.busy.min(MOST_EXTRA_SLOTS_PER_CORE) * self.cores).ceil() } else { 0.0 };
        self.extra_cpu = slots as i64 * UNIT;
    }
}
