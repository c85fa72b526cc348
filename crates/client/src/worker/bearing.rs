//! Whether an actor shares its core with the task that is stepping it.
//!
//! On a crowded machine the kernel no longer looks for an idle core on which to wake a thread. It mostly picks one with
//! another actor in the middle of a step, and the thread may wait there for milliseconds. But the core of the actor that
//! has just replied is sure to be free.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use upwell_link::cores::{self, ACTOR_SLICE, RunQueues};

/// A call that keeps its core busy for this long is heavy. Moving a caller is not worth it for any other.
const HEAVY_CALL: Duration = Duration::from_millis(1);
/// The actor changes its ways once the calls that speak for that lead the others by this many.
const CONVICTION: u8 = 16;
/// With most of so long a slice left at any time, an actor makes way for whoever wakes on its core.
const SHARING_SLICE: Duration = Duration::from_millis(10);

const LOOK_GAP: Duration = Duration::from_millis(50);
/// The load is a mean over about this many looks.
const LOOKS: f32 = 8.0;
/// A machine is crowded with this many runnable threads for each core.
const CROWDED: f32 = 0.85;

#[derive(Default)]
pub struct Bearing {
    score: u8,
    is_sharing: bool,
    /// The thread's processor time after its last long call.
    worked: Duration,
    /// Made when it is first needed, which for most actors is never.
    crowd: Option<Crowd>,
}

impl Bearing {
    /// Call it from the actor's own thread.
    pub fn handle_call(&mut self, took_us: u32, is_direct: bool) {
        let took = Duration::from_micros(took_us.into());
        // A call that is long because it waits would itself want to be woken promptly.
        let is_heavy = is_direct && took >= HEAVY_CALL && self.take_time_worked() >= took / 2;
        let is_for = is_heavy && self.crowd.get_or_insert_with(Crowd::new).is_dense();
        self.score = if is_for { CONVICTION.min(self.score + 1) } else { self.score.saturating_sub(1) };
        if self.score == if self.is_sharing { 0 } else { CONVICTION } {
            self.is_sharing = !self.is_sharing;
            cores::set_slice(None, if self.is_sharing { SHARING_SLICE } else { ACTOR_SLICE });
        }
    }

    pub fn is_sharing(&self) -> bool {
        self.is_sharing
    }

    fn take_time_worked(&mut self) -> Duration {
        let worked = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        worked.saturating_sub(std::mem::replace(&mut self.worked, worked))
    }
}

struct Crowd {
    queues: RunQueues,
    cores: f32,
    /// Runnable threads for each core.
    load: Option<f32>,
    look_at: Instant,
}

impl Crowd {
    fn new() -> Self {
        Crowd { queues: RunQueues::open(), cores: cores::count() as f32, load: None, look_at: Instant::now() }
    }

    fn is_dense(&mut self) -> bool {
        let now = Instant::now();
        if now >= self.look_at {
            let seen = self.queues.length().unwrap_or(0) as f32 / self.cores;
            self.load = Some(self.load.map_or(seen, |load| load + (seen - load) / LOOKS));
            self.look_at = now + LOOK_GAP;
        }
        self.load >= Some(CROWDED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether an actor shares its core after calls that take `took_us` and compute for as long as `works`.
    fn shares(took_us: u32, works: Duration, is_direct: bool, load: f32) -> bool {
        let crowd = Crowd { load: Some(load), look_at: Instant::now() + Duration::from_secs(3600), ..Crowd::new() };
        let (mut bearing, mut clock) = (Bearing { crowd: Some(crowd), ..Bearing::default() }, Bearing::default());
        for _ in 0..2 * CONVICTION {
            let mut worked = Duration::ZERO;
            while worked < works {
                worked += clock.take_time_worked();
            }
            bearing.handle_call(took_us, is_direct);
        }
        bearing.is_sharing()
    }

    #[test]
    fn only_heavy_calls_by_a_direct_channel_on_a_crowded_machine_share_a_core() {
        assert!(shares(1_000, HEAVY_CALL, true, 1.0));
        assert!(!shares(1_000, HEAVY_CALL, true, 0.5));
        assert!(!shares(1_000, HEAVY_CALL, false, 1.0));
        assert!(!shares(100, HEAVY_CALL, true, 1.0));
        assert!(!shares(400_000, HEAVY_CALL, true, 1.0));
    }
}
