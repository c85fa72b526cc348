//! The paths that the process has asked to watch.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, Once, PoisonError};
use std::{fs, io};

use super::{Listing, Mark};

/// By inode and device.
static PATHS: Mutex<BTreeMap<(u64, u64), PathBuf>> = Mutex::new(BTreeMap::new());
static FIRST: Once = Once::new();
const LEAST_TO_PRUNE: usize = 1 << 12;

/// Call it for each `inotify_add_watch`. No image holds an instance with a watch that was not noted.
pub fn note_watched(path: &Path) {
    // SAFETY: the handler only closes descriptors.
    FIRST.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(super::twins::close_in_fork)) });
    if let (Ok(path), Ok(status)) = (fs::canonicalize(path), fs::metadata(path)) {
        let mut paths = PATHS.lock().unwrap_or_else(PoisonError::into_inner);
        if paths.insert((status.ino(), status.dev()), path).is_none() && paths.len().is_multiple_of(LEAST_TO_PRUNE) {
            paths.retain(|(inode, _), path| has_inode(path, *inode));
        }
    }
}

pub(super) fn may_have_any() -> bool {
    FIRST.is_completed()
}

pub(super) fn is_noted(inode: u64, device: u64) -> bool {
    PATHS.lock().unwrap_or_else(PoisonError::into_inner).contains_key(&(inode, device))
}

/// One that has been renamed is looked for beside its old name, and in the other watched folders.
pub(super) fn find(marks: &[Mark]) -> io::Result<Option<Vec<PathBuf>>> {
    // A thread may have been stopped with the lock.
    let paths = PATHS.try_lock().map_err(|_| rustix::io::Errno::AGAIN)?;
    // Some file systems give `stat` a device of their own.
    let noted = |mark: &Mark| {
        let any = || paths.range((mark.inode, 0)..=(mark.inode, u64::MAX)).next().map(|(_, path)| path);
        paths.get(&(mark.inode, mark.device)).or_else(any)
    };
    let mut found: Vec<_> =
        marks.iter().map(|it| noted(it).filter(|path| has_inode(path, it.inode)).cloned()).collect();
    let parents = marks.iter().zip(&found).filter(|(_, it)| it.is_none()).filter_map(|(mark, _)| noted(mark)?.parent());
    let mut folders: Vec<PathBuf> = found.iter().flatten().cloned().chain(parents.map(PathBuf::from)).collect();
    while let Some(folder) = folders.pop().filter(|_| found.contains(&None)) {
        for (name, inode) in Listing::read(&folder).iter().flat_map(Listing::inodes) {
            if let Some(place) = (0..marks.len()).find(|it| found[*it].is_none() && marks[*it].inode == inode) {
                folders.push(found[place].insert(folder.join(name)).clone());
            }
        }
    }
    Ok(found.into_iter().collect())
}

fn has_inode(path: &Path, inode: u64) -> bool {
    fs::metadata(path).is_ok_and(|status| status.ino() == inode)
}
