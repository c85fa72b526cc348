//! Tells other processes that native code may be removing files: see `_worker/startup/inventory.py`.

use std::os::unix::fs::symlink;
use std::path::PathBuf;

use upwell_interpose::Global;

static DUE: Global<Vec<PathBuf>> = Global::new(Vec::new);

/// Returns whether the last ones were still due.
pub fn set_due(flags: Vec<PathBuf>) -> bool {
    !std::mem::replace(&mut *DUE.lock(), flags).is_empty()
}

/// Ahead of a change to a folder. It never waits, since this may be a signal's handler or a fork's child.
pub fn raise() {
    for flag in DUE.try_lock().map(|mut due| std::mem::take(&mut *due)).unwrap_or_default() {
        _ = symlink("-", flag);
    }
}
