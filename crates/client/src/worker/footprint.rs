//! Whether a worker could be ended, and its task run again later, with nobody the wiser.
//!
//! Others may be relying on a thread, a child process, a socket or a lock of the task's. So it must have none.
//! Nor may it have written anything that a replay would write again, or have read anything that a replay might find changed.
//! The kernel's counts show both.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use rustix::io::Errno;
use rustix::process::{WaitId, WaitIdOptions, waitid};
use upwell_link::cores;

/// The main thread, and the keeper.
const OWN_THREADS: usize = 2;

static HAS_ACTED_UNRECORDED: AtomicBool = AtomicBool::new(false);
static ACTS: AtomicU64 = AtomicU64::new(0);
static KNOWN_WRITES_BYTES: AtomicU64 = AtomicU64::new(0);
static KNOWN_READS: AtomicU64 = AtomicU64::new(0);

/// The process may have done something that a re-run would do again.
pub fn note_unrecorded() {
    HAS_ACTED_UNRECORDED.store(true, Relaxed);
}

/// Native code has changed a folder, or sent something. What a worker's template did is no task's, so these are counted.
pub fn note_act() {
    ACTS.fetch_add(1, Relaxed);
}

/// The process has written this much for the engine, or in a way that a re-run would leave out.
pub fn note_write(size_bytes: usize) {
    KNOWN_WRITES_BYTES.fetch_add(size_bytes as u64, Relaxed);
}

/// The process has made this many reads for the engine, or of what a re-run would find the same.
pub fn note_reads(count: u64) {
    KNOWN_READS.fetch_add(count, Relaxed);
}

/// How many more it has made.
pub fn unknown_reads() -> u64 {
    unknown().map_or(0, |(reads, _)| reads)
}

/// A worker as it was before it ran anything.
pub struct Footprint {
    open: BTreeSet<(PathBuf, PathBuf)>,
    unknown_writes_bytes: u64,
    acts: u64,
}

impl Footprint {
    pub fn take() -> Option<Self> {
        let descriptors = fs::read_dir("/proc/self/fd").ok()?.flatten().map(|entry| entry.path());
        let open = descriptors.filter_map(|path| Some((fs::read_link(&path).ok()?, path)));
        let open = open.filter(|(target, _)| !target.starts_with("/proc")).collect();
        Some(Footprint { open, unknown_writes_bytes: unknown()?.1, acts: ACTS.load(Relaxed) })
    }

    pub fn is_unchanged(&self) -> bool {
        !HAS_ACTED_UNRECORDED.load(Relaxed)
            && fs::read_dir("/proc/self/task").is_ok_and(|threads| threads.count() <= OWN_THREADS)
            && ACTS.load(Relaxed) == self.acts
            && !has_children()
            && !has_alarm()
            && unknown_reads() == 0
            && Footprint::take().is_some_and(|now| {
                now.open.is_subset(&self.open) && now.unknown_writes_bytes == self.unknown_writes_bytes
            })
    }
}

/// Reads, and bytes written. The kernel counts those of ended threads and children too.
fn unknown() -> Option<(u64, u64)> {
    let (mut file, mut text) = (File::open("/proc/self/io").ok()?, [0; 512]);
    let (length, known_reads) =
        (file.read(&mut text), KNOWN_READS.fetch_add(1, Relaxed).wrapping_add(cores::all_own_reads()));
    let counters = str::from_utf8(&text[..length.ok()?]).ok()?;
    let count = |name| counters.lines().find_map(|line| line.strip_prefix(name))?.parse::<u64>().ok();
    Some((
        count("syscr: ")?.wrapping_sub(known_reads),
        count("wchar: ")?.wrapping_sub(KNOWN_WRITES_BYTES.load(Relaxed)),
    ))
}

fn has_children() -> bool {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    !matches!(waitid(WaitId::All, options), Err(Errno::CHILD))
}

fn has_alarm() -> bool {
    let zero = libc::timeval { tv_sec: 0, tv_usec: 0 };
    let mut timer = libc::itimerval { it_interval: zero, it_value: zero };
    // SAFETY: it writes only to `timer`.
    unsafe { libc::syscall(libc::SYS_getitimer, libc::ITIMER_REAL, &raw mut timer) };
    timer.it_value.tv_sec != 0 || timer.it_value.tv_usec != 0
}
