//! Which files are a work item's own: those that it has made, or has begun afresh.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::ops::Bound;
use std::path::{Path, PathBuf};

/// The owned files is not searched for what has gone until it has this many paths.
const LEAST_PRUNED: usize = 1024;

/// Where a file could be lost while its work item lives on.
#[derive(Clone, Debug, Default)]
pub struct Disks {
    /// Each mount point, with whether only this machine sees what is there.
    pub mounts: BTreeMap<PathBuf, bool>,
    /// Folders that may be emptied, as by a reboot.
    pub temporary: Vec<PathBuf>,
}

/// Its paths are absolute, and lead through no link.
#[derive(Debug, Default)]
pub struct OwnedFiles {
    /// Each with whether it is a folder that nobody else knows of, so that all in it is the work item's too.
    paths: BTreeMap<PathBuf, bool>,
    pruned_to: usize,
}

impl OwnedFiles {
    pub const fn new() -> Self {
        OwnedFiles { paths: BTreeMap::new(), pruned_to: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.paths.is_empty()
    }

    pub fn add(&mut self, path: PathBuf, is_tree: bool) {
        if self.paths.len() >= LEAST_PRUNED.max(2 * self.pruned_to) {
            self.paths.retain(|path, _| path.symlink_metadata().is_ok());
            self.pruned_to = self.paths.len();
        }
        *self.paths.entry(path).or_default() |= is_tree;
    }

    pub fn remove(&mut self, path: &Path) {
        self.paths.remove(path);
    }

    pub fn has(&self, path: &Path) -> bool {
        self.paths.contains_key(path) || self.is_in_tree(path)
    }

    pub fn is_in_tree(&self, path: &Path) -> bool {
        path.ancestors().any(|folder| self.paths.get(folder) == Some(&true))
    }

    /// Each with whether all in it is the work item's.
    pub fn paths(&self) -> impl Iterator<Item = (&Path, bool)> {
        self.paths.iter().map(|(path, is_tree)| (path.as_path(), *is_tree))
    }

    /// The old paths stay until they are found to have gone, since the move may fail.
    pub fn follow_move(&mut self, source: &Path, target: &Path) {
        let onwards = self.paths.range::<Path, _>((Bound::Included(source), Bound::Unbounded));
        let within = onwards.map_while(|(path, is_tree)| Some((path.strip_prefix(source).ok()?, *is_tree)));
        let mut moved: Vec<_> = within.map(|(rest, is_tree)| (target.iter().chain(rest).collect(), is_tree)).collect();
        if self.has(source) && !self.paths.contains_key(source) {
            moved.push((target.into(), true));
        }
        moved.into_iter().for_each(|(path, is_tree)| *self.paths.entry(path).or_default() |= is_tree);
    }

    /// Those that are there, and could be lost. A folder comes before what is in it.
    pub(crate) fn at_risk(&self, disks: &Disks) -> BTreeMap<PathBuf, Metadata> {
        let mut found = BTreeMap::new();
        let listed = self.paths().filter(|(path, _)| self.is_at_risk(path, disks));
        let mut ahead: Vec<_> = listed.map(|(path, is_tree)| (path.to_owned(), is_tree)).collect();
        while let Some((path, is_tree)) = ahead.pop() {
            let Ok(metadata) = path.symlink_metadata() else { continue };
            if is_tree && metadata.is_dir() {
                let inside = fs::read_dir(&path).into_iter().flatten().flatten().map(|entry| entry.path());
                ahead.extend(inside.filter(|it| !disks.mounts.contains_key(it)).map(|it| (it, true)));
            }
            if metadata.is_dir() || metadata.is_file() || metadata.is_symlink() {
                found.insert(path, metadata);
            }
        }
        found
    }

    /// What lies in another's folder within a temporary one goes only with that folder, which nothing would put back.
    fn is_at_risk(&self, path: &Path, disks: &Disks) -> bool {
        let is_local = path.ancestors().find_map(|folder| disks.mounts.get(folder)) == Some(&true);
        let anothers_folder = path.ancestors().find(|folder| !self.has(folder));
        is_local || anothers_folder.is_some_and(|folder| disks.temporary.iter().any(|it| it == folder))
    }
}
