//! A restored process closes the files that it was writing, as its lost attempt has. It must be told of that only once.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{fs, io};

use rustix::fs::{OFlags, fcntl_getfl};

use super::paths;
use crate::sys;

static INTENDED: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

fn intended() -> MutexGuard<'static, Vec<PathBuf>> {
    INTENDED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// While it lasts, the process is about to open a file that it watches, for writing.
pub struct WatchedWrite(PathBuf);

impl WatchedWrite {
    pub fn is_possible() -> bool {
        paths::may_have_any()
    }

    pub fn begin(path: &Path) -> Option<Self> {
        let place = fs::canonicalize(path)
            .ok()
            .or_else(|| Some(fs::canonicalize(path.parent()?).ok()?.join(path.file_name()?)))?;
        place.ancestors().take(2).flat_map(fs::metadata).find(|it| paths::is_noted(it.ino(), it.dev()))?;
        intended().push(place.clone());
        Some(WatchedWrite(place))
    }
}

impl Drop for WatchedWrite {
    fn drop(&mut self) {
        let mut intended = intended();
        intended.iter().position(|path| *path == self.0).map(|place| intended.swap_remove(place));
    }
}

/// Those that are open for writing, or about to be.
pub(super) fn paths() -> io::Result<Vec<PathBuf>> {
    let writes = |number: &i32| fcntl_getfl(sys::borrow(*number)).is_ok_and(|it| it.intersects(OFlags::ACCMODE));
    let open = sys::open_descriptors()?.into_iter().filter(writes);
    // A thread may have been stopped with the lock.
    let intended = INTENDED.try_lock().map_err(|_| rustix::io::Errno::AGAIN)?;
    Ok(open
        .flat_map(|it| fs::read_link(format!("/proc/thread-self/fd/{it}")))
        .chain(intended.iter().cloned())
        .collect())
}
