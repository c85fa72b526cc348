//! The files that this worker's work item has made, by Python or by native code: see the `files` crate.

#[cfg(target_arch = "x86_64")]
mod append_marks;
mod barrier;
#[cfg(target_arch = "x86_64")]
mod calls;
mod child_changes;
#[cfg_attr(not(target_arch = "x86_64"), path = "children/unsupported.rs")]
pub mod children;
#[cfg(target_arch = "x86_64")]
mod covered;
#[cfg(target_arch = "x86_64")]
mod deferred;
pub mod descriptors;
mod displaced;
#[cfg(target_arch = "x86_64")]
mod former_inodes;
mod held;
#[cfg(target_arch = "x86_64")]
mod input_log;
#[cfg(target_arch = "x86_64")]
mod journals;
mod lending;
pub mod loans;
#[cfg(target_arch = "x86_64")]
mod locks;
mod lost;
pub mod mapped;
mod marks;
mod mutexes;
#[cfg(target_arch = "x86_64")]
mod native;
pub mod notes;
#[cfg(target_arch = "x86_64")]
mod observer;
mod opened;
pub mod output_snapshots;
#[cfg(target_arch = "x86_64")]
mod predecessors;
#[cfg_attr(not(target_arch = "x86_64"), path = "protected/unsupported.rs")]
pub mod protected;
#[cfg(target_arch = "x86_64")]
mod read_back;
#[cfg(target_arch = "x86_64")]
mod repeats;
#[cfg(target_arch = "x86_64")]
mod reservations;
#[cfg(target_arch = "x86_64")]
mod sessions;
#[cfg(target_arch = "x86_64")]
pub mod shared_mutexes;
#[cfg(target_arch = "x86_64")]
mod stopwatch;
mod transactions;
#[cfg(target_arch = "x86_64")]
mod unlogged;
pub mod watched;

/// No other processor has interception.
#[cfg(not(target_arch = "x86_64"))]
mod native {
    pub fn end_task() {}
    pub fn suspend() {}
    pub fn set_rebuilt(_places: super::BTreeSet<super::PathBuf>) {}
    pub fn is_logging() -> bool {
        false
    }
}
#[cfg(not(target_arch = "x86_64"))]
mod journals {
    pub fn keep(_journal: super::PathBuf, _proof: super::PathBuf, _is_wanted: bool) {}
}
#[cfg(not(target_arch = "x86_64"))]
mod read_back {
    pub fn watch(_inodes: Vec<u64>) {}
}
#[cfg(not(target_arch = "x86_64"))]
mod repeats {
    pub fn warn_running_steps(_: String) {}
    pub static RECOVERED_WITHOUT_OUTPUT_SNAPSHOTS: std::sync::OnceLock<upwell_protocol::CallerId> =
        std::sync::OnceLock::new();
    pub fn handle_image() {}
    pub fn cover_or_note(_path: &super::Path) {}
}
#[cfg(not(target_arch = "x86_64"))]
mod reservations {
    pub use super::native::{end_task as reserve_for_work_item, end_task as reserve_for_step};
    pub fn being_released() -> Option<i32> {
        None
    }
}
#[cfg(not(target_arch = "x86_64"))]
mod unlogged {
    pub use super::native::{end_task as cover_reads, end_task as note_read};
    pub use super::native::{is_logging as has_read, is_logging as take_read};
}
#[cfg(not(target_arch = "x86_64"))]
mod former_inodes {
    pub use super::native::end_task;
    pub fn note(_rebuilt: Vec<([u64; 2], [u64; 2])>) {}
}
#[cfg(not(target_arch = "x86_64"))]
mod deferred {
    pub fn await_all() {}
}

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::MutexGuard;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use upwell_files::{Disks, OwnedFiles, Tracker, changes};
use upwell_interpose::Global;

pub use self::child_changes::{ChildChanges, ChildMaps};
pub use self::held::{CoveredChanges, cover_answer, cover_draw, cover_send, cover_soon};
pub use self::native::suspend as suspend_logging;
use self::notes::Act;
pub use self::unlogged::cover_reads;

/// What is there can be made again, or is no file.
const PASSED_OVER: [&[u8]; 2] = [b"/.cache/", b"/__pycache__"];
const KERNELS_FOLDERS: [&str; 3] = ["/dev", "/proc", "/sys"];

struct WorkItem {
    owned_files: OwnedFiles,
    disks: Option<Disks>,
    /// What native code has opened for writing since that was last asked, whoever made it.
    written: BTreeSet<PathBuf>,
    /// For the checkpoints that Python takes.
    tracker: Option<Tracker>,
}

const NO_WORK_ITEM: WorkItem =
    WorkItem { owned_files: OwnedFiles::new(), disks: None, written: BTreeSet::new(), tracker: None };

/// Its lock is never held while the interpreter's is waited for.
static WORK_ITEM: Global<WorkItem> = Global::new(|| NO_WORK_ITEM);
static IS_IN_USE: AtomicBool = AtomicBool::new(false);

/// With all that native code has done so far.
fn work_item() -> MutexGuard<'static, WorkItem> {
    let mut work_item = WORK_ITEM.lock();
    IS_IN_USE.store(true, Relaxed);
    let mut notes = notes::take().into_iter();
    while let Some((act, path)) = notes.next() {
        let target = if act == Act::Move { notes.next().map(|(_, target)| target) } else { None };
        match (place_of(&path), target.as_deref().and_then(place_of)) {
            (Some(source), Some(target)) => {
                work_item.owned_files.follow_move(&source, &target);
                work_item.written.extend([source, target]);
            }
            (Some(place), None) if act != Act::Move => {
                if act == Act::Make {
                    work_item.owned_files.add(place.clone(), false);
                }
                work_item.written.insert(place);
            }
            _ => {}
        }
    }
    work_item
}

/// How the owned files knows a path: by the folder that it really lies in. None if it is not for the owned files.
fn place_of(path: &Path) -> Option<PathBuf> {
    let mut folders = path.ancestors().skip(1);
    let place = folders.find_map(|folder| Some(folder.canonicalize().ok()?.join(path.strip_prefix(folder).ok()?)))?;
    is_users(&place).then_some(place)
}

fn is_users(path: &Path) -> bool {
    let is_kernels = KERNELS_FOLDERS.iter().any(|it| path.starts_with(it)) && !path.starts_with("/dev/shm");
    !is_kernels && !PASSED_OVER.iter().any(|part| memchr::memmem::find(path.as_os_str().as_bytes(), part).is_some())
}

/// Whether it lies in one of the work item's temporary folders.
#[cfg(target_arch = "x86_64")]
fn is_in_temporary(place: &Path) -> bool {
    work_item().owned_files.is_in_tree(place)
}

fn is_own(path: &Path) -> bool {
    place_of(path).is_some_and(|place| work_item().owned_files.has(&place))
}

#[cfg(target_arch = "x86_64")]
fn note_own(path: &Path) {
    OwnFiles::add(path.into(), false);
}

/// For the fork server.
pub fn observe() {
    #[cfg(target_arch = "x86_64")]
    upwell_interpose::set_observer(&observer::Files);
}

/// Ahead of a request of the outside.
pub fn await_appends() {
    crate::inputs::await_nodes_appends();
    await_own_appends();
}

/// Ahead of a call, an item or a result.
pub fn await_appends_for_output() {
    upwell_client::Recorder(crate::inputs::session()).await_appends_for_output();
    await_own_appends();
}

/// The engine's own requests do not wait, since the appends' output snapshot may be waiting for those.
pub fn await_own_appends() {
    if !upwell_interpose::is_claimed() {
        deferred::await_all();
        reservations::reserve_for_step();
    }
}

/// Ahead of an ordinary image. Unless that `is_awaited`, it may come to nothing after the work item has gone on.
pub fn handle_image(is_awaited: bool) {
    repeats::handle_image();
    reservations::reserve_for_work_item();
    is_awaited.then(unlogged::take_read);
}

fn claim_thread() {
    upwell_interpose::set_claimed(true);
}

#[pyclass(frozen, module = "upwell._native", get_all)]
pub struct FileEntry {
    mode: u32,
    size_bytes: u64,
    modified_ns: i64,
    inode: u64,
    born_ns: u64,
    is_mapped: bool,
    target: Option<OsString>,
    changed_ns: i64,
}

impl From<changes::Entry> for FileEntry {
    fn from(entry: changes::Entry) -> Self {
        let changes::Entry { mode, size_bytes, modified_ns, inode, born_ns, is_mapped, target, changed_ns } = entry;
        FileEntry { mode, size_bytes, modified_ns, inode, born_ns, is_mapped, target, changed_ns }
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct OwnFiles;

#[pymethods]
impl OwnFiles {
    #[staticmethod]
    #[pyo3(signature = (path, *, is_tree = false))]
    fn add(path: PathBuf, is_tree: bool) {
        if let Some(place) = place_of(&path) {
            work_item().owned_files.add(place, is_tree);
        }
    }

    #[staticmethod]
    fn remove(path: PathBuf) {
        place_of(&path).inspect(|place| work_item().owned_files.remove(place));
    }

    #[staticmethod]
    fn has(path: PathBuf) -> bool {
        is_own(&path)
    }

    #[staticmethod]
    fn follow_move(source: PathBuf, target: PathBuf) {
        place_of(&source)
            .zip(place_of(&target))
            .inspect(|(source, target)| work_item().owned_files.follow_move(source, target));
    }

    #[staticmethod]
    fn paths() -> Vec<(OsString, bool)> {
        work_item().owned_files.paths().map(|(path, is_tree)| (path.into(), is_tree)).collect()
    }

    #[staticmethod]
    fn is_empty() -> bool {
        work_item().owned_files.is_empty()
    }

    #[staticmethod]
    fn end_task() {
        children::end_task();
        crate::inputs::append_runs::end_task();
        notes::take();
        native::end_task();
        output_snapshots::end_task();
        crate::nondeterminism::output_gate::take_draw();
        held::end_task();
        former_inodes::end_task();
        mapped::end_task();
        if displaced::has_any() {
            displaced::set(BTreeMap::new());
        }
        if lost::has_any() {
            lost::set(BTreeMap::new());
        }
        if IS_IN_USE.load(Relaxed) {
            IS_IN_USE.store(false, Relaxed);
            *WORK_ITEM.lock() = NO_WORK_ITEM;
        }
    }

    #[staticmethod]
    fn set_displaced(paths: BTreeMap<PathBuf, PathBuf>) {
        displaced::set(paths);
    }

    #[staticmethod]
    fn set_lost(folders: BTreeMap<PathBuf, Vec<PathBuf>>) {
        lost::set(folders);
    }

    #[staticmethod]
    fn take_displaced() -> Vec<(OsString, OsString)> {
        displaced::take_new().into_iter().map(|(path, hidden)| (path.into(), hidden.into())).collect()
    }

    #[staticmethod]
    fn is_logging() -> bool {
        native::is_logging()
    }

    #[staticmethod]
    fn set_in_transaction(is_open: bool) {
        transactions::set_open(is_open);
    }

    #[staticmethod]
    fn has_omitted_changes() -> bool {
        transactions::has_omissions()
    }

    #[staticmethod]
    fn suspend_logging() {
        native::suspend();
    }

    #[staticmethod]
    fn set_rebuilt(places: Vec<PathBuf>) {
        native::set_rebuilt(places.into_iter().collect());
    }

    #[staticmethod]
    fn keep_inodes(rebuilt: Vec<([u64; 2], [u64; 2])>) {
        former_inodes::note(rebuilt);
    }

    #[staticmethod]
    fn keep_journal(journal: PathBuf, proof: PathBuf, is_wanted: bool) {
        journals::keep(journal, proof, is_wanted);
    }

    #[staticmethod]
    fn take_written() -> Vec<OsString> {
        std::mem::take(&mut work_item().written).into_iter().map(PathBuf::into).collect()
    }

    #[staticmethod]
    fn sync(py: Python, paths: Vec<PathBuf>) -> io::Result<()> {
        py.detach(|| upwell_files::sync(&paths, claim_thread))
    }

    #[staticmethod]
    fn find_append(path: PathBuf, size_bytes: u64, data: &[u8]) -> io::Result<Option<u64>> {
        upwell_files::appends::find(&path, size_bytes, data, claim_thread)
    }

    #[staticmethod]
    fn read(path: PathBuf, spans: Vec<(u64, usize)>) -> io::Result<Vec<Vec<u8>>> {
        upwell_files::read(&path, &spans, claim_thread)
    }

    #[staticmethod]
    fn look(mounts: BTreeMap<PathBuf, bool>, temporary: Vec<PathBuf>) -> io::Result<()> {
        protected::close_for_copy();
        children::note_copy();
        let WorkItem { owned_files, disks, tracker, .. } = &mut *work_item();
        tracker.get_or_insert_default().look(owned_files, disks.insert(Disks { mounts, temporary }))
    }

    #[staticmethod]
    fn next_link(py: Python, max_bytes: usize) -> io::Result<Bound<PyBytes>> {
        let link = work_item().tracker.get_or_insert_default().next_link(max_bytes, claim_thread)?;
        Ok(PyBytes::new(py, &link))
    }

    #[staticmethod]
    fn begin_chain() {
        work_item().tracker = None;
    }

    #[staticmethod]
    fn whole_bytes() -> usize {
        work_item().tracker.as_ref().map_or(0, Tracker::whole_bytes)
    }

    #[staticmethod]
    fn listed_bytes() -> u64 {
        work_item().tracker.as_ref().map_or(0, Tracker::listed_bytes)
    }

    #[staticmethod]
    fn carried() -> Vec<OsString> {
        work_item().tracker.iter().flat_map(Tracker::paths).map(OsString::from).collect()
    }

    #[staticmethod]
    fn entries(link: &[u8]) -> io::Result<Vec<(OsString, Option<FileEntry>)>> {
        Ok(changes::entries(link)?.into_iter().map(|(path, entry)| (path.into(), entry.map(FileEntry::from))).collect())
    }

    #[staticmethod]
    fn apply(link: &[u8], drafts: BTreeMap<PathBuf, PathBuf>) -> io::Result<()> {
        changes::apply(link, &drafts)
    }
}
