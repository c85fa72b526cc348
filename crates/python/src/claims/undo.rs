//! Logs what a step's native code is about to overwrite in a file that it has locked, so that its next attempt can undo that.
//!
//! It serves where no image holds the file: in a task, a constructor or a first call, or if the file is large. Each entry is
//! saved among the step's inputs ahead of the write, and gives the file's claim its next tenure. So the log is known to be
//! whole only if it has the claim's tenure, and to give up on a file takes no save. `snapshots/undo.py` reads the entries.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ffi::{CStr, c_int};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::{fs, process};

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use rustix::fd::{AsFd, BorrowedFd};
use rustix::fs::{FileType, Mode, OFlags, Stat, fstat, open, stat};
use upwell_client::{OwnTape, Plain, Recorder, Site};
use upwell_protocol::TaskId;
use upwell_protocol::session::Branch;

use super::record::{Claim, PARTS, now_ns};
use super::{watch_changes, with_locked};
use crate::inputs::recorder;

/// Its entries are on a branch of their own, since any of the library's threads may write.
const TRACK: u64 = u64::from_le_bytes(*b"undo log");
const BLOCK_BYTES: i64 = 64 << 10;
/// For one file, between two images. A step's tape moves between nodes in one piece.
const MAX_LOGGED_BYTES: i64 = 24 << 20;
const MAX_FILES: usize = 64;
const MAX_SOURCES: usize = 8;
const NO_TENURE: i64 = 0;

/// The lock of each is held while it waits for a save, and that of the list is not.
static FILES: Mutex<Vec<Arc<File>>> = Mutex::new(Vec::new());
/// This process, once it has any. A fork has no step.
static LOGGER_PID: AtomicU32 = AtomicU32::new(0);
static LEFT_OUT: Mutex<Option<TaskId>> = Mutex::new(None);
static IS_STOPPED: AtomicBool = AtomicBool::new(false);
/// An image is being taken, so the session saves nothing.
static IS_SUSPENDED: AtomicBool = AtomicBool::new(false);
/// The step whose last save said that it has a marker. These saves leave that as it is.
static MARKED: Mutex<Option<TaskId>> = Mutex::new(None);
/// The inodes of the files that have been read unrecorded since the last reply. The last place stands for all that found no room.
static SOURCES: [AtomicU64; MAX_SOURCES + 1] = [const { AtomicU64::new(0) }; MAX_SOURCES + 1];

thread_local! {
    /// If this thread's native code has just opened a file to update it: whether that has made the file.
    static HAS_MADE: Cell<Option<bool>> = const { Cell::new(None) };
    /// It holds the lock of a log, and what it does now is the engine's.
    static IS_LOGGING: Cell<bool> = const { Cell::new(false) };
}

/// What a call is about to do to the files at some paths.
pub struct Change<'a> {
    pub paths: [&'a [u8]; 2],
    /// Unless it names them.
    pub file: Option<BorrowedFd<'a>>,
    pub overwritten: Range<i64>,
    /// How far into them it may write.
    pub end: i64,
}

struct File {
    step: TaskId,
    inode: u64,
    /// Tells which paths are its parts.
    names: Claim,
    log: Mutex<Option<Log>>,
}

struct Log {
    claim: Claim,
    /// The one by which it was last locked.
    descriptor: c_int,
    inode: u64,
    is_flock: bool,
    is_new: bool,
    first_tenure: i64,
    /// None until it is written to.
    tenure: Option<i64>,
    /// Since the last image, as is the next.
    parts: [Option<Part>; PARTS],
    logged_bytes: i64,
}

struct Part {
    /// How long it was, or -1 if it was not there.
    bytes: i64,
    mode: u32,
    logged_blocks: BTreeSet<i64>,
}

impl Log {
    /// None if the change could not be undone.
    fn prepare(&mut self, recorder: Recorder, parts: [bool; PARTS], change: &Change) -> Option<()> {
        // To open the file itself here, and close it, would give up its lock.
        (!parts[0] || change.file.is_some()).then_some(())?;
        let mut entries = Vec::new();
        for place in (0..PARTS).filter(|place| parts[*place]) {
            self.add_entries(place, change, &mut entries)?;
        }
        if entries.is_empty() {
            return Some(());
        }
        let before = *self.tenure.get_or_insert_with(|| self.claim.renew(false, Some(self.first_tenure)));
        self.claim.has_only_changes_of(before).then_some(())?;
        for (tenure, entry) in (before + 1..).zip(&entries) {
            recorder.record(Site(TRACK), &[&tenure.to_le_bytes()[..], entry].concat());
        }
        recorder.usage().is_none_or(|usage| !usage.has_gap).then_some(())?;
        recorder.save(&Plain, true, with_locked(&MARKED, |it| *it) == present_step()).ok()?;
        self.tenure = Some(self.claim.renew(false, Some(before + entries.len() as i64)));
        Some(())
    }

    fn add_entries(&mut self, place: usize, change: &Change, entries: &mut Vec<Vec<u8>>) -> Option<()> {
        let (path, is_first) = (self.claim.part(place), self.parts[place].is_none());
        let part = self.parts[place].get_or_insert_with(|| {
            let found = stat(path).ok().filter(|it| !(place == 0 && self.is_new && it.st_size == 0));
            let (bytes, mode) = found.map_or((-1, 0), |it| (it.st_size, it.st_mode));
            Part { bytes, mode, logged_blocks: BTreeSet::new() }
        });
        let (start, end) = (change.overwritten.start.max(0), change.overwritten.end.min(part.bytes));
        let blocks = if start < end { start / BLOCK_BYTES..(end - 1) / BLOCK_BYTES + 1 } else { 0..0 };
        let blocks: Vec<_> = blocks.filter(|block| !part.logged_blocks.contains(block)).collect();
        self.logged_bytes += blocks.len() as i64 * BLOCK_BYTES;
        (self.logged_bytes <= MAX_LOGGED_BYTES).then_some(())?;

        let name = self.claim.path().as_os_str().as_bytes();
        let entry = |offset: i64, contents: &[u8]| {
            let (is_flock, name_bytes) = (self.is_flock.into(), name.len() as i64);
            let words = [self.first_tenure, is_flock, place as i64, part.bytes, part.mode.into(), offset, name_bytes];
            [words.map(i64::to_le_bytes).as_flattened(), name, contents].concat()
        };
        entries.extend(is_first.then(|| entry(0, &[])));
        let opened = (place > 0 && !blocks.is_empty()).then(|| open(path, OFlags::CLOEXEC, Mode::empty()));
        let opened = opened.transpose().ok()?;
        for offset in blocks.iter().map(|block| block * BLOCK_BYTES) {
            let mut contents = vec![0; BLOCK_BYTES.min(part.bytes - offset) as usize];
            let source = opened.as_ref().map(AsFd::as_fd).or(change.file)?;
            (rustix::io::pread(source, &mut contents[..], offset as u64) == Ok(contents.len())).then_some(())?;
            entries.push(entry(offset, &contents));
        }
        part.logged_blocks.extend(blocks);
        Some(())
    }

    fn is_open(&self) -> bool {
        status_of(self.descriptor).is_some_and(|it| it.st_ino == self.inode)
    }
}

impl File {
    /// No attempt will then undo what has been written to it.
    fn give_up_if(self: &Arc<Self>, is_lost: impl FnOnce(&Log) -> bool) {
        let has_ended = with_locked(&self.log, |log| {
            if let Some(Log { mut claim, tenure: Some(tenure), .. }) = log.take_if(|log| is_lost(log))
                && claim.has_only_changes_of(tenure)
            {
                claim.renew(false, Some(NO_TENURE));
            }
            log.is_none()
        });
        if has_ended {
            with_locked(&FILES, |files| files.retain(|it| !Arc::ptr_eq(it, self)));
        }
    }
}

fn files() -> Vec<Arc<File>> {
    let logger = LOGGER_PID.load(Relaxed);
    if logger != 0 && logger == process::id() { with_locked(&FILES, |files| files.clone()) } else { Vec::new() }
}

pub fn status_of(descriptor: c_int) -> Option<Stat> {
    // SAFETY: it is only asked about.
    (descriptor >= 0).then(|| fstat(unsafe { BorrowedFd::borrow_raw(descriptor) }).ok())?
}

/// The thread's, unless its writes are not to be made again by a replay of that.
fn present_step() -> Option<TaskId> {
    recorder().filter(|_| !OwnTape::is_mounted())?.reader().map(|(step, _)| step)
}

fn on_track<T>(step: TaskId, act: impl FnOnce(Recorder) -> Option<T>) -> Option<T> {
    let recorder = recorder()?;
    let outer = recorder.enter(Some((step, Branch { id: TRACK, shares_work: false })));
    let outcome = (present_step() == Some(step)).then(|| act(recorder));
    recorder.enter(outer);
    outcome?
}

/// Makes the call only if it has been logged. Python's own changes are recorded and never made again, so they end a log.
pub fn make_change<T>(change: &Change, call: &dyn Fn() -> T) -> Option<T> {
    let parts_of = |file: &File| file.names.parts_among(&change.paths);
    let file = with_locked(&FILES, |files| files.iter().find(|it| parts_of(it).contains(&true)).cloned())?;
    if has_other_sources() {
        handle_lasting_act();
    }
    let outcome = with_locked(&file.log, |log| {
        let (log, parts) = (log.as_mut().filter(|_| !IS_SUSPENDED.load(Relaxed))?, parts_of(&file));
        IS_LOGGING.set(true);
        let logged = on_track(file.step, |recorder| log.prepare(recorder, parts, change));
        IS_LOGGING.set(false);
        logged?;
        log.claim.begin_change(parts, change.end);
        let outcome = call();
        log.claim.end_change();
        Some(outcome)
    });
    if outcome.is_none() {
        file.give_up_if(|_| true);
    }
    outcome
}

/// For a file that is about to be read where nothing records that. It takes no lock, since any thread may be here.
pub fn note_source(status: Option<Stat>) {
    if let Some(status) = status.filter(|it| FileType::from_raw_mode(it.st_mode).is_file() && it.st_nlink > 0) {
        let has_it = |place: &AtomicU64| {
            place.compare_exchange(0, status.st_ino, Relaxed, Relaxed).map_or_else(|it| it == status.st_ino, |_| true)
        };
        if !SOURCES[..MAX_SOURCES].iter().any(has_it) {
            SOURCES[MAX_SOURCES].store(u64::MAX, Relaxed);
        }
    }
}

pub fn forget_sources() {
    SOURCES.iter().for_each(|it| it.store(0, Relaxed));
}

/// What is written may come from one. If that has gone by the next attempt, nothing could write it again.
fn has_other_sources() -> bool {
    let mut sources = SOURCES.iter().map(|it| it.load(Relaxed)).filter(|inode| *inode != 0);
    with_locked(&FILES, |files| sources.any(|inode| files.iter().all(|it| it.inode != inode)))
}

/// Ahead of anything that native code does which nothing would undo. It may tell the next attempt that rows have been
/// written, and that would then leave them out.
pub fn handle_lasting_act() {
    for file in files().iter().filter(|_| !IS_LOGGING.get()) {
        with_locked(&LEFT_OUT, |it| *it = Some(file.step));
        file.give_up_if(|_| true);
    }
}

/// A replay would end with the same in a file that is begun afresh. But a library may do that only if it finds none.
pub fn handle_open(path: &CStr, flags: c_int) {
    if flags & libc::O_ACCMODE == libc::O_RDWR {
        let is_new = flags & libc::O_CREAT != 0 && stat(path).is_err();
        HAS_MADE.set((is_new || flags & libc::O_TRUNC == 0).then_some(is_new));
    }
}

/// For an exclusive lock on a whole file, which is about to be asked for.
pub fn handle_lock(descriptor: c_int, is_flock: bool) {
    if let Some(is_new) = HAS_MADE.take().filter(|_| !IS_STOPPED.load(Relaxed)) {
        begin_log(descriptor, is_flock, is_new);
    }
}

fn begin_log(descriptor: c_int, is_flock: bool, is_new: bool) -> Option<()> {
    let step = present_step()?;
    let status = status_of(descriptor).filter(|it| FileType::from_raw_mode(it.st_mode).is_file() && it.st_nlink > 0)?;
    let (path, inode) = (fs::read_link(format!("/proc/self/fd/{descriptor}")).ok()?, status.st_ino);
    if let Some(file) = files().into_iter().find(|it| it.names.path() == path) {
        file.give_up_if(|log| file.step != step || log.inode != inode);
        if with_locked(&file.log, |log| log.as_mut().map(|log| log.descriptor = descriptor)).is_some() {
            return Some(());
        }
    }
    // One that is dropped here leaves its claim, which accounts for no later change.
    with_locked(&FILES, |files| files.retain(|it| it.step == step));
    let (claim, is_left_out) = (Claim::for_undo(&path), with_locked(&LEFT_OUT, |it| *it == Some(step)));
    (!is_left_out && claim.can_be_stored() && files().len() < MAX_FILES).then_some(())?;
    let (first_tenure, parts) = (now_ns(), Default::default());
    let log = Log { claim, descriptor, inode, is_flock, is_new, first_tenure, tenure: None, parts, logged_bytes: 0 };
    let file = File { step, inode, names: Claim::for_undo(&path), log: Mutex::new(Some(log)) };
    with_locked(&FILES, |files| files.push(Arc::new(file)));
    LOGGER_PID.store(process::id(), Relaxed);
    watch_changes();
    Some(())
}

pub fn note_marker(has_marker: bool) {
    if let Some(step) = present_step() {
        with_locked(&MARKED, |it| *it = has_marker.then_some(step));
    }
}

/// Writes through a map are not seen.
pub fn handle_writable_map(descriptor: c_int) {
    if status_of(descriptor).is_some_and(|it| it.st_nlink > 0) {
        HAS_MADE.set(None);
        handle_lasting_act();
    }
}

/// Whoever gets a call or an item may rely on what has been written, which a replay might write differently.
pub fn handle_output() {
    for file in files() {
        if with_locked(&file.log, |log| log.as_ref().is_some_and(|it| it.tenure.is_some())) {
            return handle_lasting_act();
        }
        file.give_up_if(|log| !log.is_open());
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct UndoLog;

#[pymethods]
impl UndoLog {
    #[staticmethod]
    fn begin(descriptor: c_int, is_flock: bool) -> bool {
        begin_log(descriptor, is_flock, false).is_some()
    }

    #[staticmethod]
    fn take_past(py: Python<'_>) -> Vec<Bound<'_, PyBytes>> {
        let recall_all = |recorder: Recorder| {
            let entries: Vec<_> = std::iter::from_fn(|| recorder.recall(Site(TRACK))).collect();
            entries.rsplit(|entry| entry.is_empty()).next().map(<[_]>::to_vec)
        };
        let entries = present_step().and_then(|step| on_track(step, recall_all)).unwrap_or_default();
        entries.iter().map(|entry| PyBytes::new(py, entry)).collect()
    }

    #[staticmethod]
    fn end_past() {
        present_step().and_then(|step| {
            on_track(step, |recorder| {
                recorder.record(Site(TRACK), &[]);
                Some(())
            })
        });
    }

    #[staticmethod]
    fn tenure_of(path: PathBuf) -> Option<i64> {
        Claim::for_undo(&path).stored_tenure()
    }

    #[staticmethod]
    fn has_only_changes_of(path: PathBuf, tenure: i64, has_journals: bool) -> bool {
        Claim::for_undo(&path).accounts_for_parts(tenure, if has_journals { PARTS } else { 1 })
    }

    #[staticmethod]
    fn undo(path: PathBuf, tenure: i64, part: usize, end: i64, act: &Bound<PyAny>) -> PyResult<()> {
        let mut claim = Claim::for_undo(&path);
        claim.adopt(tenure);
        claim.begin_change(std::array::from_fn(|place| place == part), end);
        let outcome = act.call0().map(drop);
        claim.end_change();
        outcome
    }

    #[staticmethod]
    fn leave_out_step() {
        if let Some(step) = present_step() {
            with_locked(&LEFT_OUT, |it| *it = Some(step));
            files().iter().filter(|it| it.step == step).for_each(|file| file.give_up_if(|_| true));
        }
    }

    #[staticmethod]
    fn note_marker(has_marker: bool) {
        note_marker(has_marker);
    }

    #[staticmethod]
    fn stop() {
        IS_STOPPED.store(true, Relaxed);
    }

    #[staticmethod]
    fn suspend() {
        IS_SUSPENDED.store(true, Relaxed);
        for file in files() {
            with_locked(&file.log, |log| {
                log.iter_mut().for_each(|it| (it.parts, it.logged_bytes, it.is_new) = Default::default())
            });
        }
    }

    #[staticmethod]
    fn resume(is_restored: bool) {
        if is_restored {
            with_locked(&FILES, Vec::clear);
        }
        IS_SUSPENDED.store(false, Relaxed);
    }
}
