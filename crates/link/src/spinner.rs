//! Whether to stay awake for what a socket will bring next. Waking an idle core can take longer than a whole round trip
//! on loopback, and a save wakes five.
//!
//! A thread spins only while its waits have been short and most of the machine's cores are idle. So neither an idle
//! cluster nor a busy one does.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, Instant};

/// A short wait adds one to the score, and a longer one takes this many away.
const MISS_PENALTY: u8 = 2;
const SCORE_TO_SPIN: u8 = 8;
const MAX_SCORE: u8 = 16;
/// After a wait this long, the score starts again.
const LULL: Duration = Duration::from_millis(20);
/// How often the machine's load is looked at.
const LOOK_GAP: Duration = Duration::from_millis(2);

pub struct Spinner {
    /// The longest spin, and the longest wait that counts as short.
    window: Duration,
    score: u8,
    /// Opened when it is first needed, which for most processes is never.
    load: Option<Load>,
}

impl Spinner {
    pub fn new(window: Duration) -> Self {
        Spinner { window, score: 0, load: None }
    }

    /// Until when to spin, in a wait that begins now.
    pub fn until(&mut self, now: Instant) -> Option<Instant> {
        let is_worthwhile =
            self.score >= SCORE_TO_SPIN && self.load.get_or_insert_with(|| Load::new(now)).is_light(now);
        is_worthwhile.then_some(now + self.window)
    }

    /// Call after every wait, spun or slept.
    pub fn handle_wait(&mut self, length: Duration) {
        self.score = match length {
            length if length <= self.window => MAX_SCORE.min(self.score + 1),
            length if length < LULL => self.score.saturating_sub(MISS_PENALTY),
            _ => 0,
        };
    }
}

struct Load {
    file: Option<File>,
    /// Those that this process may use. What is runnable is counted on all, which errs towards sleeping.
    cores: usize,
    look_at: Instant,
    is_light: bool,
}

impl Load {
    fn new(now: Instant) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Load { file: File::open("/proc/loadavg").ok(), cores, look_at: now, is_light: false }
    }

    fn is_light(&mut self, now: Instant) -> bool {
        if now >= self.look_at {
            self.look_at = now + LOOK_GAP;
            self.is_light = self.runnable().is_some_and(|runnable| 2 * runnable <= self.cores);
        }
        self.is_light
    }

    /// How many threads are running or waiting to, this one included.
    fn runnable(&self) -> Option<usize> {
        let mut line = [0; 64];
        let length = self.file.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..length]).ok()?.split_once('/')?.0.rsplit_once(' ')?.1.parse().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_micros(500);

    /// Whether a thread spins after these waits, in microseconds, on a machine with so many cores.
    fn spins(waits_us: &[u64], cores: usize) -> bool {
        let now = Instant::now();
        let mut spinner = Spinner { load: Some(Load { cores, ..Load::new(now) }), ..Spinner::new(WINDOW) };
        waits_us.iter().for_each(|us| spinner.handle_wait(Duration::from_micros(*us)));
        spinner.until(now).is_some()
    }

    #[test]
    fn only_a_run_of_short_waits_with_cores_to_spare_starts_a_spin() {
        let many = 1 << 20;
        assert!(spins(&[100; 10], many));
        assert!(!spins(&[100; 10], 1));
        assert!(!spins(&[100, 100, 2_000].repeat(50), many));
        assert!(!spins(&[[100; 50].as_slice(), &[100_000, 100]].concat(), many));
    }
}
