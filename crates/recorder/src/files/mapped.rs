//! Files that the program has mapped. It reads and writes those with no system call.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use memchr::memmem;
use pyo3::prelude::*;
use upwell_client::Site;
use upwell_interpose::Global;

use super::{protected, unlogged};

const MAX_NOTED: usize = 1024;

/// A map for reading. It shows each later change to its file, and nothing records when that was seen.
struct ReadMap {
    path: PathBuf,
    /// The file's device and inode.
    identity: (u64, u64),
    /// Output snapshots have yet to be begun for it.
    is_due: bool,
    /// By the work item itself.
    is_changed: bool,
}

impl ReadMap {
    /// The file may have been renamed, and a layered file system may show another inode.
    fn is_in(&self, table: &[u8]) -> bool {
        let has_name =
            |at| table[at..].split(|it: &u8| *it == b'\n').next().is_some_and(|it| !it.ends_with(b" (deleted)"));
        memmem::find(table, &[self.path.as_os_str().as_bytes(), b"\n"].concat()).is_some()
            || memmem::find_iter(table, &format!(" {} ", self.identity.1)).any(has_name)
    }
}

/// The latest come first.
static READ_MAPS: Global<Vec<ReadMap>> = Global::new(Vec::new);
static HAS_READ_MAPS: AtomicBool = AtomicBool::new(false);

fn identity_of(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().filter(|it| it.is_file()).map(|it| (it.dev(), it.ino()))
}

/// Unless it `is_due`, it calls for output snapshots only once the work item changes the file.
pub fn note_read_map(path: PathBuf, is_due: bool) -> Option<()> {
    let (identity, mut maps) = (identity_of(&path)?, READ_MAPS.lock());
    maps.retain(|it| it.identity != identity);
    maps.insert(0, ReadMap { path, identity, is_due, is_changed: false });
    maps.truncate(MAX_NOTED);
    HAS_READ_MAPS.store(true, SeqCst);
    Some(())
}

#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "no other processor has interception"))]
pub fn has_read_maps() -> bool {
    HAS_READ_MAPS.load(SeqCst) && !upwell_interpose::is_in_handler()
}

/// Whether a replay would read any map as it is then, and not as it was.
pub fn has_unrecorded(is_reply: bool) -> bool {
    // An actor that has a writable one is saved with each reply in any case.
    (!is_reply && protected::has_uncopied()) || is_any_still_mapped(|it| it.is_due)
}

/// Whether a replay would find the work item's own later writes in one.
pub fn has_changed() -> bool {
    is_any_still_mapped(|it| it.is_changed)
}

/// Ahead of a change to this file. If it is mapped, an output snapshot goes ahead of the next save.
pub fn note_change(path: &Path) -> Option<()> {
    let identity = HAS_READ_MAPS.load(SeqCst).then(|| upwell_interpose::exempt(|| identity_of(path)))??;
    is_any_still_mapped(|it| it.identity == identity).then(unlogged::note_read)?;
    READ_MAPS.lock().iter_mut().find(|it| it.identity == identity).map(|it| it.is_changed = true)
}

fn is_any_still_mapped(is_meant: impl Fn(&ReadMap) -> bool) -> bool {
    HAS_READ_MAPS.load(SeqCst) && READ_MAPS.lock().iter().any(&is_meant) && {
        let table = upwell_interpose::exempt(|| upwell_proc::maps::read("self")).unwrap_or_default();
        let mut maps = READ_MAPS.lock();
        maps.retain(|it| !is_meant(it) || it.is_in(&table));
        HAS_READ_MAPS.store(!maps.is_empty(), SeqCst);
        maps.iter().any(is_meant)
    }
}

/// Output snapshots have been begun, or the work item can have none.
pub fn forget_unrecorded() {
    if HAS_READ_MAPS.load(SeqCst) {
        READ_MAPS.lock().iter_mut().for_each(|it| it.is_due = false);
    }
}

pub fn end_task() {
    if HAS_READ_MAPS.load(SeqCst) {
        HAS_READ_MAPS.store(false, SeqCst);
        READ_MAPS.lock().clear();
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct ProtectedMaps;

#[pymethods]
impl ProtectedMaps {
    #[staticmethod]
    fn watch(path: Option<PathBuf>) {
        protected::watch(path)
    }

    #[staticmethod]
    fn note_read_map(path: PathBuf) {
        note_read_map(path, true);
    }

    #[staticmethod]
    fn note_change(path: PathBuf) {
        note_change(&path);
    }

    #[staticmethod]
    fn watch_all(is_on: bool) {
        protected::watch_all(is_on)
    }

    #[staticmethod]
    fn call_before_native_forks(prepare: Py<PyAny>) {
        protected::call_before_native_forks(prepare)
    }

    #[staticmethod]
    fn expect_pythons_fork() {
        protected::expect_pythons_fork()
    }

    #[staticmethod]
    fn fence_fork() {
        protected::fence_fork()
    }

    #[staticmethod]
    fn all() -> Vec<(usize, usize, usize)> {
        protected::list()
    }

    #[staticmethod]
    fn release(address: usize) {
        protected::release(address)
    }

    #[staticmethod]
    fn carry(path: PathBuf) {
        protected::carry(path)
    }

    #[staticmethod]
    fn close() {
        protected::close()
    }

    #[staticmethod]
    fn rest() {
        protected::rest()
    }

    #[staticmethod]
    fn note_copies(addresses: Vec<usize>) {
        protected::note_copies(&addresses)
    }

    #[staticmethod]
    fn begin_copied(address: usize, shown: Option<&[u8]>, was_completed: bool) {
        protected::begin_copied(address, shown, was_completed)
    }

    #[staticmethod]
    fn begin_logged(address: usize, site: u64, has_views: bool, is_enough: bool) {
        protected::begin_logged(address, Site(site), has_views, is_enough)
    }

    #[staticmethod]
    fn show_originals(address: usize, size_bytes: usize, offset: usize, site: u64) {
        // SAFETY: the caller has just mapped that privately.
        unsafe { protected::show_originals(address..address + size_bytes, offset, Site(site)) }
    }

    #[staticmethod]
    fn catch_up(is_news: bool) {
        protected::catch_up(is_news)
    }

    #[staticmethod]
    fn end(is_news: bool) {
        protected::end(is_news)
    }
}
