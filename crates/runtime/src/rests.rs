//! On a crowded node the loop rests between turns, so that one wake-up, packet and sync serve many messages.
//!
//! A rest is a small part of what a worker waits for its core anyway. So a node whose cores are merely full takes none.
//! See `journal/rests-and-images.md`.

use std::time::{Duration, Instant};

const LOOK_GAP: Duration = Duration::from_millis(200);
/// So many workers stand for all of them, from one look to the next.
const SAMPLE: usize = 8;
/// The mean is of about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// With no more workers than this in line for each core, it does not rest.
const SHORT_QUEUE: f32 = 3.0;
/// Each further one keeps the others waiting for a slice of 3 ms, and lengthens the rest by this.
const REST_FOR_EACH: Duration = Duration::from_micros(600);
/// Other nodes' saves wait for it too.
const MAX_REST: Duration = Duration::from_millis(6);
/// A takeover, and the fetches of those who are given the work, are long chains of round trips through any node.
const ALERT: Duration = Duration::from_secs(3);

pub struct Rests {
    cores: f32,
    looked_at: Instant,
    /// Each worker's PID, and how long it had waited for a core in all its life.
    sample: Vec<(u32, Duration)>,
    next: usize,
    /// How many workers wait for each core.
    queue: f32,
    /// The version of the last view, and how many nodes lived in it.
    view: (u64, usize),
    alert_until: Instant,
}

impl Rests {
    pub fn new(now: Instant, cores: f32) -> Self {
        Rests {
            cores: cores.max(1.0),
            looked_at: now,
            sample: Vec::new(),
            next: 0,
            queue: 0.0,
            view: (0, 0),
            alert_until: now,
        }
    }

    pub fn handle_view(&mut self, now: Instant, version: u64, count_living: impl FnOnce() -> usize) {
        if version != self.view.0 {
            let (_, before) = std::mem::replace(&mut self.view, (version, count_living()));
            self.alert_until = if self.view.1 < before { now + ALERT } else { self.alert_until };
        }
    }

    /// How long after the start of one turn the next may begin.
    pub fn length(
        &mut self,
        now: Instant,
        workers: impl FnOnce() -> Vec<u32>,
        waited: impl Fn(u32) -> Option<Duration>,
    ) -> Duration {
        if now >= self.looked_at + LOOK_GAP {
            self.look(now, &workers(), waited);
        }
        let excess = if now < self.alert_until { 0.0 } else { self.queue - SHORT_QUEUE };
        REST_FOR_EACH.mul_f32(excess.max(0.0)).min(MAX_REST)
    }

    fn look(&mut self, now: Instant, workers: &[u32], waited: impl Fn(u32) -> Option<Duration>) {
        let interval = now - std::mem::replace(&mut self.looked_at, now);
        let (count, share_of) = (self.sample.len().max(1), |wait: Duration| wait.div_duration_f32(interval).min(1.0));
        let waits = self.sample.drain(..).filter_map(|(pid, before)| waited(pid)?.checked_sub(before));
        let queue = waits.map(share_of).sum::<f32>() / count as f32 * workers.len() as f32 / self.cores;
        self.queue += (queue - self.queue) * interval.div_duration_f32(MEMORY).min(1.0);
        if workers.len() as f32 > SHORT_QUEUE * self.cores {
            // Neighbours were started together, and are often of one kind.
            let stride = workers.len().div_ceil(SAMPLE);
            self.next += 1;
            let chosen = workers.iter().skip(self.next % stride).step_by(stride);
            self.sample.extend(chosen.filter_map(|pid| Some((*pid, waited(*pid)?))));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rest on two cores after each period, in which so many of a hundred workers have been in line.
    fn rests_ms(intervals: &[(u32, u32)]) -> Vec<u128> {
        let (mut now, mut waited) = (Instant::now(), [Duration::ZERO; 100]);
        let mut rests = Rests::new(now, 2.0);
        let mut after = |&(looks, in_line): &(u32, u32)| {
            let look = |_| {
                now += LOOK_GAP;
                waited[..in_line as usize].iter_mut().for_each(|it| *it += LOOK_GAP);
                rests.length(now, || (0..100).collect(), |pid| Some(waited[pid as usize]))
            };
            (0..looks).map(look).fold(Duration::ZERO, |_, rest| rest).as_millis()
        };
        intervals.iter().map(&mut after).collect()
    }

    #[test]
    fn it_rests_only_for_as_long_as_many_workers_are_in_line() {
        assert_eq!(rests_ms(&[(50, 0), (50, 2), (50, 40), (15, 0)]), [0, 0, 6, 0]);
    }

    #[test]
    fn it_does_not_rest_for_a_while_after_a_death() {
        let now = Instant::now();
        let mut rests = Rests { queue: 20.0, looked_at: now + ALERT, ..Rests::new(now, 1.0) };
        let is_rest = [(1, 4, now), (2, 5, now), (3, 4, now), (4, 4, now + ALERT)].map(|(version, living, now)| {
            rests.handle_view(now, version, || living);
            !rests.length(now, Vec::new, |_| None).is_zero()
        });
        assert_eq!(is_rest, [true, true, false, true]);
    }

    #[test]
    fn a_node_with_few_workers_reads_nothing() {
        let (began, unread) = (Instant::now(), |_| panic!("a worker's times were read"));
        let mut rests = Rests::new(began, 2.0);
        (1..10).for_each(|looks| assert!(rests.length(began + LOOK_GAP * looks, || vec![1; 6], unread).is_zero()));
    }
}
