//! Keeps the names of the last files that native code has opened for writing. It neither allocates nor waits to note one.

use std::ffi::{CStr, OsStr, OsString, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::process;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use pyo3::{ffi, prelude::*};

const MAX_PATHS: usize = 32;
const PATH_BYTES: usize = 1024;
const KERNELS_FOLDERS: [&[u8]; 3] = [b"/dev/", b"/proc/", b"/sys/"];

struct Paths {
    /// How many have been noted since the last look.
    count: usize,
    latest: [(usize, [u8; PATH_BYTES]); MAX_PATHS],
}

static PATHS: Mutex<Paths> = Mutex::new(Paths { count: 0, latest: [(0, [0; PATH_BYTES]); MAX_PATHS] });

/// This process, if its task has updated a file. A fork has no step to save.
static UPDATER_PID: AtomicU32 = AtomicU32::new(0);
pub static AFTER_CLOSE: OnceLock<Py<PyAny>> = OnceLock::new();
/// The main thread has been asked to call that, and has yet to.
static IS_ASKED: AtomicBool = AtomicBool::new(false);

/// Returns whether it is the name of a file on a disk.
pub fn note(path: &CStr) -> bool {
    let path = path.to_bytes();
    if KERNELS_FOLDERS.iter().any(|folder| path.starts_with(folder)) {
        return false;
    }
    if let Some(mut paths) = PATHS.try_lock().filter(|_| path.len() <= PATH_BYTES) {
        let slot = paths.count % MAX_PATHS;
        paths.latest[slot].0 = path.len();
        paths.latest[slot].1[..path.len()].copy_from_slice(path);
        paths.count += 1;
    }
    true
}

pub fn take() -> Vec<OsString> {
    let Some(mut paths) = PATHS.try_lock() else { return Vec::new() };
    let count = std::mem::take(&mut paths.count);
    paths.latest.iter().take(count).map(|(length, bytes)| OsStr::from_bytes(&bytes[..*length]).into()).collect()
}

pub fn note_update() {
    UPDATER_PID.store(process::id(), Relaxed);
}

pub fn has_updated() -> bool {
    let updater = UPDATER_PID.load(Relaxed);
    updater != 0 && updater == process::id()
}

pub fn forget() {
    UPDATER_PID.store(0, Relaxed);
    take();
}

/// The file is closed by the time that the interpreter gets to its next instruction.
pub fn handle_close() {
    extern "C" fn call(_: *mut c_void) -> c_int {
        IS_ASKED.store(false, Relaxed);
        Python::attach(|py| {
            let outcome = AFTER_CLOSE.get().filter(|_| super::is_noted()).map(|it| it.call0(py)).transpose();
            outcome.map_or_else(|error| (error.restore(py), -1).1, |_| 0)
        })
    }
    // SAFETY: any thread may add a pending call.
    if !IS_ASKED.swap(true, Relaxed) && unsafe { ffi::Py_AddPendingCall(Some(call), std::ptr::null_mut()) } != 0 {
        IS_ASKED.store(false, Relaxed);
    }
}
