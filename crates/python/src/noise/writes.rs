//! Keeps the names of the last files that native code has opened for writing. It neither allocates nor waits to note one.

use std::ffi::{CStr, OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use parking_lot::Mutex;

const MAX_PATHS: usize = 32;
const PATH_BYTES: usize = 1024;
const KERNELS_FOLDERS: [&[u8]; 3] = [b"/dev/", b"/proc/", b"/sys/"];

struct Paths {
    /// How many have been noted since the last look.
    count: usize,
    latest: [(usize, [u8; PATH_BYTES]); MAX_PATHS],
}

static PATHS: Mutex<Paths> = Mutex::new(Paths { count: 0, latest: [(0, [0; PATH_BYTES]); MAX_PATHS] });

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
