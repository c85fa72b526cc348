//! Whether to stay awake for what a socket will bring next. Waking an idle core can take longer than a whole round trip
//! on loopback, and a save wakes five.
//!
//! A thread spins only while its waits have been short and most of the machine's cores are idle. So an idle cluster
//! does not. One that is *busy*, and so has much of a core already, keeps that core as long as the machine has one to
//! spare.

use std::thread;
use std::time::{Duration, Instant};

use crate::cores::RunQueues;

/// A short wait adds one to the score, and a longer one takes this many away.
const MISS_PENALTY: u8 = 2;
const SCORE_TO_SPIN: u8 = 8;
const MAX_SCORE: u8 = 16;
/// After a wait this long, the score starts again.
const LONG_WAIT: Duration = Duration::from_millis(20);
/// How often the machine's load is looked at.
const LOOK_GAP: Duration = Duration::from_millis(2);
/// The mean load is of about this many looks.
const LOOKS_IN_MEAN: f32 = 16.0;
/// The count includes threads that are still on their way to an idle core, so a full machine has more than one a core.
const FULL_THREADS_PER_CORE: f32 = 1.15;
/// A thread is busy while it waits for less than this many times as long as it works...
const WAIT_TO_WORK_RATIO: u32 = 2;
/// ...and has been so for long enough to have earned this much waiting. It can put by twice as much.
const CREDIT_TO_BE_BUSY: Duration = Duration::from_millis(10);

pub struct Spinner {
    /// The longest spin, and the longest wait that counts as short.
    window: Duration,
    score: u8,
    credit: Duration,
    /// Counting them reads files, which later on would be taken for an input of the actor whose thread this is.
    cores: f32,
    /// Opened when it is first needed, which for most processes is never.
    load: Option<Load>,
}

impl Spinner {
    pub fn new(window: Duration) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from) as f32;
        Spinner { window, score: 0, credit: Duration::ZERO, cores, load: None }
    }

    /// Until when to spin, in a wait that begins now.
    pub fn until(&mut self, now: Instant) -> Option<Instant> {
        if self.score < SCORE_TO_SPIN {
            return None;
        }
        let is_busy = self.credit >= CREDIT_TO_BE_BUSY;
        let load = self.load(now);
        let is_worthwhile = load.is_light() || (is_busy && load.spares_a_core());
        is_worthwhile.then_some(now + self.window)
    }

    /// Whether the thread is busy, and the machine has a core for another to share its work.
    pub fn wants_help(&mut self) -> bool {
        self.credit >= CREDIT_TO_BE_BUSY && self.load(Instant::now()).spares_a_core()
    }

    fn load(&mut self, now: Instant) -> &Load {
        let load = self.load.get_or_insert_with(|| Load::new(now, self.cores));
        load.look(now);
        load
    }

    /// A thread that never calls this is never busy.
    pub fn handle_work(&mut self, length: Duration) {
        self.credit = (self.credit + length * WAIT_TO_WORK_RATIO).min(2 * CREDIT_TO_BE_BUSY);
    }

    /// Call after every wait, spun or slept.
    pub fn handle_wait(&mut self, length: Duration) {
        self.credit = self.credit.saturating_sub(length);
        self.score = match length {
            length if length <= self.window => MAX_SCORE.min(self.score + 1),
            length if length < LONG_WAIT => self.score.saturating_sub(MISS_PENALTY),
            _ => 0,
        };
    }
}

struct Load {
    queues: RunQueues,
    /// Those that this process may use. What is runnable is counted on all, which errs towards sleeping.
    cores: f32,
    look_at: Instant,
    /// How many threads want a core.
    latest: f32,
    mean: f32,
}

impl Load {
    fn new(now: Instant, cores: f32) -> Self {
        let full = FULL_THREADS_PER_CORE * cores;
        Load { queues: RunQueues::open(), cores, look_at: now, latest: full, mean: full }
    }

    fn look(&mut self, now: Instant) {
        if now >= self.look_at {
            self.look_at = now + LOOK_GAP;
            self.latest = self.queues.length().map_or(self.latest, |length| length as f32);
            self.mean += (self.latest - self.mean) / LOOKS_IN_MEAN;
        }
    }

    fn is_light(&self) -> bool {
        2.0 * self.latest <= self.cores
    }

    fn spares_a_core(&self) -> bool {
        self.mean + 1.0 <= FULL_THREADS_PER_CORE * self.cores
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_micros(500);

    /// Whether a thread spins after these waits, with that much work before each, when so many of 32 cores are in use.
    fn spins(waits_us: &[u64], work_us: u64, runnable: f32) -> bool {
        let now = Instant::now();
        let load =
            Load { queues: RunQueues::open(), cores: 32.0, look_at: now + LOOK_GAP, latest: runnable, mean: runnable };
        let mut spinner = Spinner { load: Some(load), ..Spinner::new(WINDOW) };
        for us in waits_us {
            spinner.handle_work(Duration::from_micros(work_us));
            spinner.handle_wait(Duration::from_micros(*us));
        }
        spinner.until(now).is_some()
    }

    #[test]
    fn only_a_run_of_short_waits_with_cores_to_spare_starts_a_spin() {
        assert!(spins(&[100; 10], 0, 4.0));
        assert!(!spins(&[100; 10], 0, 20.0));
        assert!(!spins(&[100, 100, 2_000].repeat(50), 0, 4.0));
        assert!(!spins(&[[100; 50].as_slice(), &[100_000, 100]].concat(), 0, 4.0));
    }

    #[test]
    fn a_busy_thread_keeps_its_core_until_the_machine_is_full() {
        assert!(spins(&[100; 1_000], 100, 28.0));
        assert!(!spins(&[100; 1_000], 30, 28.0));
        assert!(!spins(&[100; 1_000], 100, 40.0));
    }

    #[test]
    fn a_thread_that_begins_to_spin_owns_up_to_every_byte_that_it_reads() {
        let counters = || std::fs::read_to_string("/proc/thread-self/io").unwrap();
        let bytes_in = |counters: &str| counters.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap();
        let mut spinner = Spinner { score: MAX_SCORE, ..Spinner::new(WINDOW) };
        assert_eq!(crate::cores::own_reads(), (0, 0), "they are counted from the first question");
        let before = counters();
        spinner.until(Instant::now());
        assert_eq!(bytes_in(&counters()) - bytes_in(&before) - before.len() as u64, crate::cores::own_reads().0);
    }

    #[test]
    fn the_kernel_says_how_many_threads_want_a_core() {
        assert!(RunQueues::open().length() >= Some(1));
    }
}
