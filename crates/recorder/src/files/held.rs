//! What the threads that change files and the thread that takes output snapshots tell each other: see
//! `checkpoint/image/held_files.py`.
//!
//! A lock dies with its holder, so a restore must know whether another has written since. Each covered change leaves a
//! *mark* on its file, which says that this process made it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, Ordering::SeqCst};
use std::thread;

use pyo3::prelude::*;
use rustix::fs::fstat;
use upwell_client::{Clock, Site};
use upwell_interpose::Global;

use super::lending::Borrower;
use super::output_snapshots::{self, Outcome};
use super::{barrier, marks, mutexes, opened, unlogged};

const MARK: &str = "user.upwell.covered";
const MAX_CHANGED: usize = 4096;

/// A restored process has the same.
pub fn token() -> u64 {
    static TOKEN: Global<u64> = Global::new(|| Site::of(&(std::process::id(), Clock::Wall.real_ns())).0);
    *TOKEN.lock()
}
/// How often the files have been listed for an output snapshot.
static LISTINGS: AtomicU64 = AtomicU64::new(0);
/// From a listing until its output snapshot has been taken: the process that took it. So a restored one finds another's
/// here, until it has its locks again.
static TAKEN_BY: AtomicU64 = AtomicU64::new(0);
static RESTORES: AtomicU64 = AtomicU64::new(0);
static RELEASED: AtomicI32 = AtomicI32::new(-1);
static WAS_COVERED: AtomicBool = AtomicBool::new(false);
/// The task has read something under `unrecorded`, or the like.
pub static READS_AFRESH: AtomicBool = AtomicBool::new(false);
static HAS_CHANGES: AtomicBool = AtomicBool::new(false);
/// The inodes of the files with covered changes, but for logs, until they are unlocked or closed.
static CHANGED: Global<BTreeSet<u64>> = Global::new(BTreeSet::new);
static COVERING: Global<BTreeSet<libc::pthread_t>> = Global::new(BTreeSet::new);
/// Stand-ins that are making a logged change by way of a library, which may use its threads for that.
static SAVERS: AtomicI32 = AtomicI32::new(0);
static DOOMED: Global<Vec<PathBuf>> = Global::new(Vec::new);

pub fn this_process() -> u64 {
    let (id, restores) = upwell_snapshot::incarnation();
    u64::from(id) << 32 | u64::from(restores)
}

/// While it lasts, its thread is in a change that a restored process would settle by itself.
pub struct Covering {
    /// None within another.
    thread: Option<libc::pthread_t>,
    _borrower: Borrower,
}

impl Covering {
    pub fn begin() -> Self {
        // SAFETY: it only reads the thread's pointer.
        let thread = unsafe { libc::pthread_self() };
        let thread = COVERING.lock().insert(thread).then_some(thread);
        Covering { thread, _borrower: Borrower::begin() }
    }
}

impl Drop for Covering {
    fn drop(&mut self) {
        self.thread.map(|thread| COVERING.lock().remove(&thread));
    }
}

/// While it lasts, the file at this path may lose its name at any moment. An output snapshot that finds it open takes
/// it along.
pub struct Doomed(PathBuf);

impl Doomed {
    pub fn begin(path: PathBuf) -> Self {
        DOOMED.lock().push(path.clone());
        Doomed(path)
    }
}

impl Drop for Doomed {
    fn drop(&mut self) {
        let mut doomed = DOOMED.lock();
        doomed.iter().position(|path| *path == self.0).map(|place| doomed.swap_remove(place));
    }
}

/// If so, the new files and folders of a library's threads need no output snapshots.
pub fn has_saver() -> bool {
    SAVERS.load(SeqCst) > 0
}

pub fn restores() -> u64 {
    RESTORES.load(SeqCst)
}

/// Or whether this process has been restored from one, and has yet to have its files.
pub fn is_output_snapshot_under_way() -> bool {
    TAKEN_BY.load(SeqCst) != 0
}

pub fn is_unsettled() -> bool {
    let taker = TAKEN_BY.load(SeqCst);
    taker != 0 && taker != this_process()
}

/// The threads of a restored process run before it has taken its locks again.
pub fn await_locks() {
    while is_unsettled() {
        output_snapshots::without_interpreter(|| thread::sleep(output_snapshots::TICK));
    }
}

/// As [`output_snapshots::take`], for an output snapshot whose files are listed from now on. It does not count on the
/// lock that is `released`.
pub fn take_output_snapshot(released: Option<RawFd>) -> Outcome {
    RELEASED.store(released.unwrap_or(-1), SeqCst);
    let (listings, has_read) = (LISTINGS.load(SeqCst), has_changes() && unlogged::take_read());
    let outcome = loop {
        let outcome = output_snapshots::take();
        if !matches!(outcome, Outcome::Taken) || LISTINGS.load(SeqCst) != listings {
            break outcome;
        }
    };
    await_locks();
    RELEASED.store(-1, SeqCst);
    (has_read && !matches!(outcome, Outcome::Taken)).then(unlogged::note_read);
    WAS_COVERED.store(matches!(outcome, Outcome::Taken), SeqCst);
    outcome
}

/// Ahead of a change that may show what no replay would draw again. Returns whether an output snapshot has been saved.
pub fn cover_draw() -> bool {
    // A task has been promised that its next attempt reads its secrets afresh, so that is tried first.
    cover(!crate::nondeterminism::Nondeterminism::must_read_afresh())
}

/// The same ahead of a send. A replay is tried first while the connection is open, since an output snapshot would find
/// that reset.
pub fn cover_send() {
    cover(false);
}

/// The same ahead of an answer to a client.
pub fn cover_answer() -> bool {
    cover(true)
}

/// Returns whether an output snapshot of this moment has been saved.
pub fn cover(forbids_replay: bool) -> bool {
    if output_snapshots::is_unrecorded() || !output_snapshots::is_possible() {
        return false;
    }
    let _covering = Covering::begin();
    forbids_replay.then(note_changes);
    let outcome = output_snapshots::without_interpreter(output_snapshots::take);
    await_locks();
    matches!(outcome, Outcome::Taken)
}

/// The same with no wait, for what it is about to be sent.
pub fn cover_soon() {
    if !output_snapshots::is_unrecorded()
        && output_snapshots::is_possible()
        && output_snapshots::without_interpreter(output_snapshots::begin)
    {
        note_changes();
        output_snapshots::gate().inspect(|gate| _ = gate.cover(&output_snapshots::InSyscall, false));
    }
}

/// Whether the last change had its output snapshot.
pub fn was_covered() -> bool {
    WAS_COVERED.load(SeqCst) && output_snapshots::has_begun()
}

pub fn end_task() {
    HAS_CHANGES.store(false, SeqCst);
    READS_AFRESH.store(false, SeqCst);
    barrier::end_task();
    super::read_back::watch(Vec::new());
    super::lending::end_task();
}

pub fn note_changes() {
    HAS_CHANGES.store(true, SeqCst);
}

/// Whether the work item has made any that a replay would repeat, but for appends to logs.
pub fn has_changes() -> bool {
    HAS_CHANGES.load(SeqCst)
}

pub fn take_change(inode: u64) -> bool {
    CHANGED.lock().remove(&inode)
}

/// Has a change made, and leaves this process's mark.
pub fn marked(descriptor: RawFd, make: impl FnOnce() -> i64) -> i64 {
    marks::around(descriptor, MARK, token(), make)
}

/// Has a covered change made.
pub fn change(descriptor: RawFd, make: impl FnOnce() -> i64) -> i64 {
    let (file, result) = (opened::borrow(descriptor), marked(descriptor, make));
    // No call shows when that is given up.
    _ = output_snapshots::gate().filter(|_| mutexes::is_any_held_here()).map(|gate| gate.want_output_snapshot());
    if let (Ok(status), false, mut changed) = (fstat(file), opened::is_log(descriptor), CHANGED.lock()) {
        (changed.len() >= MAX_CHANGED).then(|| changed.pop_first());
        changed.insert(status.st_ino);
        note_changes();
    }
    result
}

#[pyclass(frozen, module = "upwell._native")]
pub struct CoveredChanges;

#[pymethods]
impl CoveredChanges {
    #[staticmethod]
    fn begin_output_snapshots_by(begin: Py<PyAny>) {
        output_snapshots::BEGIN.get_or_init(|| begin);
    }

    #[staticmethod]
    fn note_recovery_without_output_snapshots(driver: &str) -> PyResult<()> {
        _ = super::repeats::RECOVERED_WITHOUT_OUTPUT_SNAPSHOTS.set(crate::ids::parse_id(driver)?);
        Ok(())
    }

    #[staticmethod]
    fn threads() -> Vec<libc::pthread_t> {
        COVERING.lock().iter().copied().collect()
    }

    #[staticmethod]
    fn await_appends() {
        super::deferred::await_all();
    }

    #[staticmethod]
    fn was_covered() -> bool {
        was_covered()
    }

    #[staticmethod]
    fn has_any() -> bool {
        has_changes()
    }

    #[staticmethod]
    fn note_reading_afresh() {
        READS_AFRESH.store(true, SeqCst);
    }

    #[staticmethod]
    fn note_unlogged_read() {
        unlogged::note_read();
    }

    #[staticmethod]
    fn has_unlogged_reads() -> bool {
        unlogged::has_read() && output_snapshots::is_possible()
    }

    #[staticmethod]
    fn begin_output_snapshot() -> (u64, RawFd) {
        barrier::close();
        super::reservations::reserve_for_work_item();
        TAKEN_BY.store(this_process(), SeqCst);
        LISTINGS.fetch_add(1, SeqCst);
        (
            token(),
            Some(RELEASED.load(SeqCst))
                .filter(|it| *it >= 0)
                .or_else(super::reservations::being_released)
                .unwrap_or(-1),
        )
    }

    #[staticmethod]
    fn watch_for_reads(inodes: Vec<u64>) {
        super::read_back::watch(inodes);
    }

    #[staticmethod]
    fn cover_commit(path: PathBuf) {
        super::repeats::cover_or_note(&path);
    }

    #[staticmethod]
    fn end_output_snapshots() {
        output_snapshots::end_task();
        HAS_CHANGES.store(false, SeqCst);
    }

    #[staticmethod]
    fn end_output_snapshot() {
        if is_unsettled() {
            crate::claims::resume();
            RESTORES.fetch_add(1, SeqCst);
        }
        TAKEN_BY.store(0, SeqCst);
        barrier::open();
    }

    #[staticmethod]
    fn admit_changes() -> bool {
        barrier::open()
    }

    #[staticmethod]
    fn add_savers(count: i32) {
        SAVERS.fetch_add(count, SeqCst);
    }

    #[staticmethod]
    fn doomed() -> Vec<OsString> {
        DOOMED.lock().iter().map(OsString::from).collect()
    }

    #[staticmethod]
    fn is_last_change_by(path: PathBuf, token: u64) -> bool {
        marks::is_last_change_by(&path, MARK, token)
    }

    #[staticmethod]
    fn held_mutexes() -> Vec<usize> {
        mutexes::held().map(|it| it.address()).collect()
    }

    #[staticmethod]
    fn take_mutexes_again(ranges: Vec<(usize, usize)>, is_alone: bool) -> bool {
        let is_shared = |it: &mutexes::Held| ranges.iter().any(|(start, end)| (*start..*end).contains(&it.address()));
        // SAFETY: a thread has the mutex on its list, and the caller has found that memory mapped for writing.
        mutexes::held().filter(is_shared).all(|it| unsafe { it.try_to_take(is_alone) })
    }
}
