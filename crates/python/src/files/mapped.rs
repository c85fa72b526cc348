//! Files that the program has mapped. It reads and writes those with no system call.

use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use pyo3::prelude::*;
use upwell_client::Site;

use super::protected;

const MAX_NOTED: usize = 64;

/// The last that have been mapped for reading, with nothing to record what they hold.
static UNRECORDED: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
static HAS_UNRECORDED: AtomicBool = AtomicBool::new(false);

#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "no other processor has the net"))]
pub fn note_unrecorded(path: PathBuf) {
    let mut paths = UNRECORDED.lock();
    paths.retain(|it| *it != path);
    paths.insert(0, path);
    paths.truncate(MAX_NOTED);
    HAS_UNRECORDED.store(true, SeqCst);
}

/// Whether a replay would read any map as it is then, and not as it was.
pub fn has_unrecorded(is_reply: bool) -> bool {
    // An actor that has a writable one is saved with each reply in any case.
    (!is_reply && protected::has_uncopied()) || is_any_still_mapped()
}

fn is_any_still_mapped() -> bool {
    HAS_UNRECORDED.load(SeqCst) && {
        let (table, mut paths) = (std::fs::read("/proc/self/maps").unwrap_or_default(), UNRECORDED.lock());
        paths.retain(|path| memchr::memmem::find(&table, &[path.as_os_str().as_bytes(), b"\n"].concat()).is_some());
        HAS_UNRECORDED.store(!paths.is_empty(), SeqCst);
        !paths.is_empty()
    }
}

pub fn forget_unrecorded() {
    if HAS_UNRECORDED.load(SeqCst) {
        HAS_UNRECORDED.store(false, SeqCst);
        UNRECORDED.lock().clear();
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
