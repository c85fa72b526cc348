//! What recoveries have set aside, in case somebody wants it: a node's `abandoned-*`, and workers' `upwell-undone-*`.
//!
//! It may be the only copy of something. So only what has a twin is removed, and the operator is told of the rest.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, io};

use tracing::warn;
use upwell_protocol::{Duration, Time};
use xxhash_rust::xxh3::xxh3_128;

use crate::os::threads::Chores;

pub const ABANDONED_PREFIX: &str = "abandoned-";
const UNDONE_PREFIX: &str = "upwell-undone-";
const REVIEW_GAP: Duration = Duration::from_secs(3_600);
/// Each of those files has been named in a warning to its driver already.
const NOTABLE_UNDONE_BYTES: u64 = 100_000_000;
/// A younger one may still be being written.
const SETTLED_AGE: Duration = Duration::from_secs(600);
const MAX_COMPARED_BYTES: u64 = 64 << 20;

pub struct SetAsideReview {
    folder: PathBuf,
    next_at: Time,
}

impl SetAsideReview {
    pub fn new(folder: PathBuf) -> Self {
        SetAsideReview { folder, next_at: Time::default() }
    }

    pub fn poll(&mut self, now: Time, janitor: impl FnOnce() -> Chores) {
        if self.next_at <= now {
            self.next_at = now + REVIEW_GAP;
            let folder = self.folder.clone();
            let review =
                move || describe_abandoned(&folder).into_iter().chain(tidy_undone(&env::temp_dir(), SETTLED_AGE));
            janitor().add(move || review().for_each(|text| warn!("this node keeps {text}")));
        }
    }
}

pub fn describe_abandoned(folder: &Path) -> Option<String> {
    let size_bytes = own_folders(folder, ABANDONED_PREFIX).iter().map(|it| size_of(it)).reduce(u64::saturating_add)?;
    Some(describe(size_bytes, &folder.join(ABANDONED_PREFIX), "a history that it has given up"))
}

/// Describes what is left, if that is much.
fn tidy_undone(temporary: &Path, settled_age: Duration) -> Option<String> {
    let (mut seen, mut size_bytes) = (BTreeSet::new(), 0);
    for folder in own_folders(temporary, UNDONE_PREFIX) {
        for file in fs::read_dir(&folder).into_iter().flatten().flatten() {
            let Ok(status) = file.metadata() else { continue };
            let is_settled = status.modified().is_ok_and(|at| at.elapsed().is_ok_and(|age| age >= settled_age));
            let bytes =
                (status.is_file() && is_settled && status.len() <= MAX_COMPARED_BYTES).then(|| fs::read(file.path()));
            match bytes.and_then(io::Result::ok).is_some_and(|bytes| !seen.insert((file.file_name(), xxh3_128(&bytes))))
            {
                true => _ = fs::remove_file(file.path()).and_then(|()| fs::remove_dir(&folder)),
                false => size_bytes += status.len(),
            }
        }
    }
    let what = "files as they were before a recovery put them back";
    (size_bytes >= NOTABLE_UNDONE_BYTES).then(|| describe(size_bytes, &temporary.join(UNDONE_PREFIX), what))
}

fn describe(size_bytes: u64, prefix: &Path, what: &str) -> String {
    let (size_mb, prefix) = (size_bytes.div_ceil(1_000_000), prefix.display());
    format!("{size_mb} MB in {prefix}*, of {what}. Nothing reads that, so remove it once you have no use for it")
}

/// In order, so that nodes which share a machine keep the same twin. Links are left out.
fn own_folders(parent: &Path, prefix: &str) -> BTreeSet<PathBuf> {
    let is_own = |status: fs::Metadata| status.is_dir() && status.uid() == rustix::process::geteuid().as_raw();
    let entries = fs::read_dir(parent).into_iter().flatten().flatten();
    let named = entries.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()));
    named.filter(|entry| entry.metadata().is_ok_and(is_own)).map(|entry| entry.path()).collect()
}

fn size_of(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries
        .flat_map(|it| it.metadata().map(|status| if status.is_dir() { size_of(&it.path()) } else { status.len() }))
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(path: PathBuf, text: &str) -> PathBuf {
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, text)).unwrap();
        path
    }

    #[test]
    fn of_undone_files_only_a_twin_is_removed_and_much_is_told_of() {
        let dir = tempfile::tempdir().unwrap();
        let files = [
            ("upwell-undone-a/db", "1"),
            ("upwell-undone-b/db", "1"),
            ("upwell-undone-c/db", "2"),
            ("upwell-undone-d/log", "1"),
            ("z/db", "1"),
        ];
        let files = files.map(|(name, text)| write(dir.path().join(name), text));
        std::os::unix::fs::symlink(dir.path().join("z"), dir.path().join("upwell-undone-z")).unwrap();
        assert_eq!((tidy_undone(dir.path(), SETTLED_AGE), files[1].exists()), (None, true));
        fs::File::create(&files[2]).unwrap().set_len(NOTABLE_UNDONE_BYTES).unwrap();
        write(dir.path().join("upwell-undone-e/db"), "2");
        assert!(tidy_undone(dir.path(), Duration::ZERO).unwrap().starts_with("101 MB in"));
        assert_eq!(files.map(|file| file.exists()), [true, false, true, true, true]);
        assert!(dir.path().join("upwell-undone-e/db").exists());
    }

    #[test]
    fn an_abandoned_history_is_told_of_with_its_size() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(describe_abandoned(dir.path()), None);
        write(dir.path().join("abandoned-1/blobs/blob"), &"x".repeat(2_500_000));
        assert!(describe_abandoned(dir.path()).unwrap().starts_with("3 MB in"));
    }
}
