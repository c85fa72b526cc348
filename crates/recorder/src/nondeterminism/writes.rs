//! Keeps the names of the last files that native code has opened for writing. It neither allocates nor waits to note
//! one.

use std::ffi::{CStr, OsStr, OsString, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::process;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use pyo3::{ffi, prelude::*};
use upwell_interpose::Global;

const MAX_PATHS: usize = 32;
const PATH_BYTES: usize = 1024;
const LOCK_TIMEOUT: Duration = Duration::from_millis(100);
const KERNELS_FOLDERS: [&[u8]; 3] = [b"/dev/", b"/proc/", b"/sys/"];

#[derive(Clone, Copy, PartialEq)]
enum Change {
    /// A replay would begin it afresh too, and so end with the same, whatever is added to it.
    Afresh,
    Update,
    /// An update that has been counted as nondeterminism.
    NotedUpdate,
}

#[derive(Clone, Copy)]
struct File {
    change: Option<Change>,
    length: usize,
    name: [u8; PATH_BYTES],
}

struct Files {
    /// How many have been given a slot.
    count: usize,
    latest: [File; MAX_PATHS],
}

static FILES: Global<Files> =
    Global::new(|| Files { count: 0, latest: [File { change: None, length: 0, name: [0; PATH_BYTES] }; MAX_PATHS] });
static HAS_NEWS: AtomicBool = AtomicBool::new(false);

/// This process, if its task has updated a file. A fork has no step to save.
static UPDATER_PID: AtomicU32 = AtomicU32::new(0);
/// This process, if its actor keeps a file locked, has lent it, or has an image that needs a map's. Any close, removal
/// or new lock may change that.
static HOLDER_PID: AtomicU32 = AtomicU32::new(0);
pub static AFTER_CLOSE: OnceLock<Py<PyAny>> = OnceLock::new();
/// The main thread has been asked to call that, and has yet to.
static IS_ASKED: AtomicBool = AtomicBool::new(false);

/// Returns whether an update has found no room here, and so is nondeterminism at once.
///
/// Otherwise that waits for the next look, since HDF5 opens a file as if to update it just before it begins it afresh.
pub fn note(path: &CStr, is_afresh: bool) -> bool {
    let path = path.to_bytes();
    if KERNELS_FOLDERS.iter().any(|folder| path.starts_with(folder)) {
        return false;
    }
    if !is_afresh {
        UPDATER_PID.store(process::id(), Relaxed);
    }
    let Some(mut files) = FILES.try_lock().filter(|_| path.len() <= PATH_BYTES) else { return !is_afresh };
    HAS_NEWS.store(true, Relaxed);
    let change = Some(if is_afresh { Change::Afresh } else { Change::Update });
    if let Some(file) = files.latest.iter_mut().find(|it| it.change.is_some() && it.name[..it.length] == *path) {
        if file.change != Some(Change::Afresh) {
            file.change = change;
        }
        return false;
    }
    let slot = files.count % MAX_PATHS;
    files.count += 1;
    let file = &mut files.latest[slot];
    file.length = path.len();
    file.name[..path.len()].copy_from_slice(path);
    std::mem::replace(&mut file.change, change) == Some(Change::Update)
}

/// In a fork the lock may have been left held.
fn with_files<T: Default>(act: impl FnOnce(&mut [File]) -> T) -> T {
    FILES.try_lock_for(LOCK_TIMEOUT).map_or_else(T::default, |mut files| {
        let count = files.count.min(MAX_PATHS);
        act(&mut files.latest[..count])
    })
}

/// Whether there has been any since last time.
pub fn take_update() -> bool {
    HAS_NEWS.swap(false, Relaxed)
        && with_files(|files| {
            let updated = files.iter_mut().filter(|it| it.change == Some(Change::Update));
            updated.map(|it| it.change = Some(Change::NotedUpdate)).count() > 0
        })
}

/// Each with whether it was begun afresh.
pub fn list() -> Vec<(OsString, bool)> {
    let entry = |it: &File| Some((OsStr::from_bytes(&it.name[..it.length]).into(), it.change? == Change::Afresh));
    with_files(|files| files.iter().filter_map(entry).collect())
}

/// A replay will begin from here on, and so will begin none of them afresh.
pub fn note_checkpoint() {
    with_files(|files| {
        for file in files.iter_mut().filter(|it| it.change == Some(Change::Afresh)) {
            file.change = Some(Change::NotedUpdate);
        }
    });
}

pub fn has_updated() -> bool {
    let updater = UPDATER_PID.load(Relaxed);
    updater != 0 && updater == process::id()
}

pub fn set_holds_lock(holds: bool) {
    HOLDER_PID.store(if holds { process::id() } else { 0 }, Relaxed);
}

pub fn holds_lock() -> bool {
    let holder = HOLDER_PID.load(Relaxed);
    holder != 0 && holder == process::id()
}

pub fn forget() {
    UPDATER_PID.store(0, Relaxed);
    with_files(|files| files.iter_mut().for_each(|it| it.change = it.change.filter(|it| *it == Change::Update)));
}

/// The file is closed by the time that the interpreter gets to its next instruction.
pub fn handle_close() {
    extern "C" fn call(_: *mut c_void) -> c_int {
        IS_ASKED.store(false, Relaxed);
        crate::pending_calls::run(AFTER_CLOSE.get().filter(|_| holds_lock() || super::is_noted()))
    }
    // SAFETY: any thread may add a pending call.
    if !IS_ASKED.swap(true, Relaxed) && unsafe { ffi::Py_AddPendingCall(Some(call), std::ptr::null_mut()) } != 0 {
        IS_ASKED.store(false, Relaxed);
    }
}
