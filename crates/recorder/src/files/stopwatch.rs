//! Measures how long some processes have been free to run. A recovery is given as much of that as the lost attempt can
//! have had, however long its machine makes it wait.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// A pause of the whole machine uses up no more.
const MAX_LAP: Duration = Duration::from_millis(500);
const NOTABLE_WAIT: Duration = Duration::from_secs(10);

pub struct Stopwatch {
    /// When it was first and last read.
    readings: Option<(Instant, Instant)>,
    /// For how long each thread had waited for a core by then.
    delays: BTreeMap<PathBuf, Duration>,
    has_told: bool,
}

impl Stopwatch {
    pub const fn new() -> Self {
        Stopwatch { readings: None, delays: BTreeMap::new(), has_told: false }
    }

    pub fn since_lap(&self) -> Duration {
        self.readings.map_or(Duration::MAX, |(_, last)| last.elapsed())
    }

    /// The time since the last, without that in which any of their threads has waited for a core or a disk.
    pub fn lap(&mut self, processes: &[i32]) -> Duration {
        let delay_of = |thread: PathBuf| {
            let delay_ns = fs::read_to_string(thread.join("schedstat")).ok()?.split(' ').nth(1)?.parse().ok()?;
            Some((thread, Duration::from_nanos(delay_ns)))
        };
        let threads = || processes.iter().flat_map(|it| threads_of(*it));
        let awaits_disk = |thread: PathBuf| {
            fs::read(thread.join("stat")).is_ok_and(|it| upwell_proc::Stat::parse(&it).state() == 'D')
        };
        let (delays, now) = (BTreeMap::from_iter(threads().filter_map(delay_of)), Instant::now());
        let delay = delays.iter().filter_map(|(thread, it)| it.checked_sub(*self.delays.get(thread)?)).max();
        let (first, last) = self.readings.unwrap_or((now, now));
        (self.readings, self.delays) = (Some((first, now)), delays);
        let free = (now - last).min(MAX_LAP).saturating_sub(delay.unwrap_or_default());
        if threads().any(awaits_disk) { Duration::ZERO } else { free }
    }

    /// True once, when the driver is to be told.
    pub fn take_notable(&mut self) -> bool {
        self.readings.is_some_and(|(first, _)| first.elapsed() > NOTABLE_WAIT)
            && !std::mem::replace(&mut self.has_told, true)
    }
}

fn threads_of(process: i32) -> impl Iterator<Item = PathBuf> {
    upwell_proc::threads(process).map(move |thread| format!("/proc/{process}/task/{thread}").into())
}
