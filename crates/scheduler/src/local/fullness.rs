//! Tells when a node's own stream of tasks keeps its cores busy. The node is then *full*.
//!
//! Its cores still fall free between two bursts. But a task that took one would displace one of the node's own, and
//! nodes that are all full would end up trading most of their tasks. See `journal/full-nodes.md`.

use upwell_protocol::{Duration, Time};

use crate::cost::WAKE_WORK;

const PERIOD: Duration = Duration::from_millis(50);
/// A node becomes full once its own tasks would take this share of its cores, with their making, and stays so down to the second.
const FULL_SHARE: f32 = 0.7;
const ROOMY_SHARE: f32 = 0.6;
/// Visitors slow the makers of its own tasks, so the share is not judged again until they have had time to leave.
const TRIAL: Duration = Duration::from_millis(300);
/// One that has passed a flood on, and is idle, has room for some of it to come back.
const LEAST_HELD: f32 = 0.4;
/// Each period counts for this much of the next, since bursts may be several periods apart.
const DECAY: f32 = 0.75;
/// Fewer tasks a second than this are no stream, and moving them costs little.
const LEAST_OWN_RATE: f32 = 80.0;

#[derive(Default)]
pub(super) struct Fullness {
    cores: f32,
    began_at: Time,
    /// The share of the cores that tasks have held since this time.
    held: (Time, f32),
    /// All of these are sums that decay.
    length_s: f32,
    busy_s: f32,
    own: f32,
    started: f32,
    trial_ends_at: Time,
    pub is_full: bool,
}

impl Fullness {
    pub fn new(cores: u32) -> Self {
        Fullness { cores: cores as f32, ..Fullness::default() }
    }

    /// A task that was made here has been queued, wherever it will run.
    pub fn note_own(&mut self) {
        self.own += 1.0;
    }

    pub fn note_started(&mut self) {
        self.started += 1.0;
    }

    /// `held` is the share of the cores that tasks hold from now on.
    pub fn poll(&mut self, now: Time, held: f32) {
        let (since, was_held) = std::mem::replace(&mut self.held, (now, held));
        let (interval_s, period) = ((now - since).as_secs_f32(), now - self.began_at);
        (self.length_s, self.busy_s) = (self.length_s + interval_s, self.busy_s + interval_s * was_held);
        if period < PERIOD {
            return;
        }
        let held = self.busy_s / self.length_s;
        let making_s = self.own * WAKE_WORK.as_secs_f32() / self.cores.max(1.0);
        let share = held * self.own / self.started.max(1.0) + making_s / self.length_s;
        if share >= FULL_SHARE && !self.is_full {
            self.trial_ends_at = now + TRIAL;
        }
        let is_high = now < self.trial_ends_at || (self.is_full && share >= ROOMY_SHARE);
        self.is_full = is_high && held >= LEAST_HELD && self.own >= LEAST_OWN_RATE * self.length_s;
        let decay = DECAY.powi((period.as_micros() / PERIOD.as_micros()).min(64) as i32);
        [&mut self.length_s, &mut self.busy_s, &mut self.own, &mut self.started]
            .into_iter()
            .for_each(|it| *it *= decay);
        self.began_at = now;
    }

    /// A node that falls idle must say so.
    pub fn deadline(&self) -> Option<Time> {
        self.is_full.then_some(self.began_at + PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is full after each second, in which it has made and started so many tasks, and held so much.
    fn after<const N: usize>(seconds: [(u32, u32, f32); N]) -> [bool; N] {
        let (mut fullness, mut now) = (Fullness::new(1), Time(0));
        seconds.map(|(own, started, held)| {
            for _ in 0..20 {
                (0..own / 20).for_each(|_| fullness.note_own());
                (0..started / 20).for_each(|_| fullness.note_started());
                now = now + PERIOD;
                fullness.poll(now, held);
            }
            fullness.is_full
        })
    }

    #[test]
    fn only_a_nodes_own_tasks_make_it_full_wherever_they_run() {
        assert_eq!(after([(400, 800, 1.0), (800, 800, 0.4), (800, 800, 0.9)]), [false, false, true]);
        assert_eq!(after([(4000, 400, 0.5), (800, 800, 0.53), (0, 800, 1.0)]), [true, true, false]);
    }

    #[test]
    fn a_few_long_tasks_are_no_stream() {
        assert_eq!(after([(20, 20, 1.0)]), [false]);
    }
}
