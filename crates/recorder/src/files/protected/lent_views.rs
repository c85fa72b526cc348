//! A replay's fork shares its parent's views, and must go back to the file when the parent does. It stands still while
//! the parent publishes what both have stored.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{ptr, thread};

use upwell_interpose::exempt;

use super::blocks::MappedFile;
use super::{fence, spans};
use crate::files::stopwatch::Stopwatch;
use crate::files::{children, held, output_snapshots, repeats};

const TICK: Duration = Duration::from_millis(5);
/// A fork that has ended never answers.
const TIMEOUT: Duration = Duration::from_secs(1);

/// What is in doubt may be another process's, which no fork will store again. Nothing tells, so the step then raises.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// Of one file's views. It lies in memory that the forks share.
pub struct Loan {
    forks: AtomicU32,
    /// How many of them have begun, and the IDs of the first.
    begun: AtomicU32,
    pids: [AtomicU32; 256],
    is_recalled: AtomicBool,
    standing: AtomicU32,
    is_over: AtomicBool,
}

impl Loan {
    pub fn new() -> Option<&'static Self> {
        let flags = libc::MAP_SHARED | libc::MAP_ANONYMOUS;
        // SAFETY: all zeros is a valid one, and the memory is never unmapped.
        unsafe {
            let memory = libc::mmap(ptr::null_mut(), size_of::<Self>(), spans::WRITABLE, flags, -1, 0);
            (memory != libc::MAP_FAILED).then(|| &*memory.cast())
        }
    }

    pub fn add_fork(&self) {
        self.forks.fetch_add(1, SeqCst);
    }

    /// None once they have all ended.
    fn living_forks(&self) -> Option<Vec<i32>> {
        let begun = self.begun.load(SeqCst);
        let mut pids = Vec::from_iter(self.pids.iter().take(begun as usize).map(|it| it.load(SeqCst) as i32));
        pids.retain(|pid| *pid == 0 || std::fs::read_link(format!("/proc/{pid}/exe")).is_ok());
        (begun < self.forks.load(SeqCst) || !pids.is_empty()).then_some(pids)
    }

    pub fn end(&self, publish: impl FnOnce()) {
        self.is_recalled.store(true, SeqCst);
        let began = Instant::now();
        sleep_until(|| self.standing.load(SeqCst) >= self.forks.load(SeqCst) || began.elapsed() > TIMEOUT);
        publish();
        self.is_over.store(true, SeqCst);
    }
}

/// Before views end. The lost attempt's forks may have got further than these have by now, unless no fork could run
/// until it had an output snapshot.
pub fn await_stores() {
    let (mut stopwatch, mut waited) = (Stopwatch::new(), Duration::ZERO);
    let in_doubt =
        |it: &MappedFile| it.loan.filter(|_| it.pages_in_doubt().next().is_some()).map(|loan| (it.path.clone(), loan));
    let lent = super::with_state(|state| Vec::from_iter(state.files.values().filter_map(in_doubt)));
    for (path, loan) in lent {
        let is_in_doubt =
            || super::with_state(|state| state.files.values().filter_map(in_doubt).any(|it| it.0 == path));
        while let Some(forks) = exempt(|| loan.living_forks()).filter(|_| is_in_doubt() && !children::maps::has_any()) {
            if waited > CATCH_UP_TIMEOUT {
                repeats::refuse_stores(&path, "its child processes");
                break;
            }
            let _covering = held::Covering::begin();
            output_snapshots::without_interpreter(|| thread::sleep(TICK));
            waited += exempt(|| stopwatch.lap(&forks));
        }
    }
}

fn sleep_until(is_met: impl Fn() -> bool) {
    while !is_met() {
        thread::sleep(TICK);
    }
}

/// In a new fork, while it still has the aliases.
pub fn borrow(file: &MappedFile) {
    let Some(loan) = file.loan else { return };
    loan.pids.get(loan.begun.fetch_add(1, SeqCst) as usize).inspect(|it| it.store(std::process::id(), SeqCst));
    let maps = file.maps.iter().chain(&file.readers);
    // SAFETY: nothing is replaced.
    let beneath =
        maps.filter_map(|it| Some((unsafe { spans::duplicate(it.alias, it.span.len(), None) }?, it.span.clone())));
    let beneath = Vec::from_iter(beneath);
    _ = thread::Builder::new().name("upwell-maps".into()).spawn(move || {
        super::block_signals();
        sleep_until(|| loan.is_recalled.load(SeqCst));
        fence::hold_fork(|| {
            loan.standing.fetch_add(1, SeqCst);
            sleep_until(|| loan.is_over.load(SeqCst));
            for (alias, span) in beneath.into_iter().filter(|(_, span)| is_still_mapped(span.start)) {
                // SAFETY: only that map, with its views, is replaced.
                unsafe { spans::duplicate(alias, span.len(), Some(span.start)) };
            }
        });
    });
}

/// The fork may have closed the map, and have other memory there by now.
fn is_still_mapped(address: usize) -> bool {
    let table = upwell_proc::maps::read("self").unwrap_or_default();
    upwell_proc::maps::lines(&table).any(|line| line.range.start == address && line.is_shared())
}
