//! What children have made since the last pause, where nobody else looks, is *scratch*. No change to that needs an
//! output snapshot: a restore removes it, and they make it anew. So a compiler's temporary files cost nothing.
//!
//! Each is first noted in a list on the same disk, which is lost only if they are.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use upwell_client::{Clock, Site};

use super::changes::{Change, Deed};

pub struct Scratch {
    /// Each entry is the number of pauses so far, a path and a NUL.
    list: Option<PathBuf>,
    /// The work item would go on from an output snapshot that knows of the list.
    is_covered: bool,
    /// The list is a command's, and the work item's history knows of it too.
    is_commands: bool,
    pauses: u64,
    made: BTreeSet<PathBuf>,
    /// How many pauses there had been when those were made.
    made_after: u64,
    /// Those that children have made as `mkdtemp` does.
    folders: BTreeSet<PathBuf>,
}

fn list_named(token: u64) -> Option<PathBuf> {
    Some(std::env::temp_dir().canonicalize().ok()?.join(format!(".upwell-scratch-{token:x}")))
}

impl Scratch {
    pub const fn new() -> Self {
        Scratch {
            list: None,
            is_covered: false,
            is_commands: false,
            pauses: 0,
            made: BTreeSet::new(),
            made_after: 0,
            folders: BTreeSet::new(),
        }
    }

    /// For a work item's only child, whose token is in the log. It may have been begun before.
    pub fn begin_command(&mut self, token: u64) {
        self.note_output_snapshot(false);
        (self.list, self.is_covered, self.is_commands) = (list_named(token), true, true);
        self.remove_since(0);
    }

    /// Its end is in the log.
    pub fn end_command(&mut self) {
        self.note_output_snapshot(false);
        (self.list, self.is_commands) = (None, false);
        self.folders.clear();
    }

    pub fn prepare_for_output_snapshot(&mut self) {
        self.list = self.list.take().or_else(|| list_named(Site::of(&(std::process::id(), Clock::Wall.real_ns())).0));
        self.folders.retain(|folder| folder.exists());
    }

    /// Either way, no restore will need to remove what has been made so far.
    pub fn note_output_snapshot(&mut self, is_saved: bool) {
        self.is_covered = is_saved;
        self.made.clear();
        _ = self.list.as_ref().map(fs::remove_file);
    }

    pub fn note_pause(&mut self) {
        self.pauses += 1;
    }

    /// Whether it needs no output snapshot. It `is_secretive` if it makes its path as `mkstemp` or `mkdtemp` would.
    pub fn admits(&mut self, change: &Change, is_secretive: bool) -> bool {
        (std::mem::replace(&mut self.made_after, self.pauses) != self.pauses).then(|| self.made.clear());
        match (self.made.contains(&change.path), &change.deed) {
            (true, Deed::Move { target }) => {
                crate::files::place_of(target).is_some_and(|it| !change.path.is_dir() && self.add(&it, false))
            }
            (true, _) => !change.is_link(),
            (false, deed) => *deed == Deed::Make && !change.is_link() && self.add(&change.path, is_secretive),
        }
    }

    fn add(&mut self, path: &Path, is_secretive: bool) -> bool {
        let Some(temporary) = self.list.as_ref().and_then(|it| it.parent()).filter(|_| self.is_covered) else {
            return false;
        };
        let is_new_top = is_secretive && path.parent() == Some(temporary);
        let is_within = || path.ancestors().any(|it| self.folders.contains(it)) || crate::files::is_in_temporary(path);
        let is_free = self.made.contains(path) || path.symlink_metadata().is_err();
        let entry = [&self.pauses.to_le_bytes(), path.as_os_str().as_bytes(), &[0]].concat();
        let is_added = is_free
            && (is_new_top || (path.starts_with(temporary) && is_within()))
            && self.open_list().and_then(|mut list| list.write_all(&entry)).is_ok();
        self.made.extend(is_added.then(|| path.into()));
        self.folders.extend((is_added && is_new_top).then(|| path.into()));
        is_added
    }

    fn open_list(&self) -> io::Result<File> {
        let (path, mut options) = (self.list.as_ref().ok_or(io::ErrorKind::NotFound)?, File::options());
        options.read(true).append(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
        let list = options.open(path)?;
        let is_own = list.metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw() && it.nlink() == 1);
        if is_own { Ok(list) } else { Err(io::ErrorKind::PermissionDenied.into()) }
    }

    pub fn come_back(&mut self, is_from_output_snapshot: bool) {
        (is_from_output_snapshot || self.is_commands).then(|| self.remove_since(self.pauses));
        self.note_output_snapshot(false);
        (self.list, self.is_commands) = (None, false);
    }

    fn remove_since(&self, pause: u64) {
        let (mut entries, mut later) = (Vec::new(), BTreeSet::new());
        _ = self
            .list
            .as_ref()
            .filter(|it| it.exists())
            .map(|_| self.open_list().and_then(|mut list| list.read_to_end(&mut entries)));
        let mut rest = &entries[..];
        while let Some((pauses, tail)) = rest.split_first_chunk()
            && let Some(length) = memchr::memchr(0, tail)
        {
            later.extend((u64::from_le_bytes(*pauses) >= pause).then(|| Path::new(OsStr::from_bytes(&tail[..length]))));
            rest = &tail[length + 1..];
        }
        later.iter().rev().for_each(|path| _ = fs::remove_file(path).or_else(|_| fs::remove_dir(path)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its list is in a temporary folder of its own.
    fn covered() -> (tempfile::TempDir, Scratch) {
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch { list: Some(folder.path().join("list")), is_covered: true, ..Scratch::new() };
        (folder, scratch)
    }

    #[test]
    fn a_restore_removes_only_what_was_made_since_its_pause() {
        let (folder, mut scratch) = covered();
        let [earlier, later, inner] = ["earlier", "later", "later/inner"].map(|name| folder.path().join(name));
        assert!(scratch.add(&earlier, true));
        fs::write(&earlier, "kept").unwrap();
        scratch.note_pause();
        assert!(scratch.add(&later, true));
        fs::create_dir(&later).unwrap();
        assert!(scratch.add(&inner, false));
        fs::write(&inner, "gone").unwrap();

        scratch.come_back(true);
        assert!(earlier.exists() && !later.exists());
    }

    #[test]
    fn what_is_there_already_or_lies_elsewhere_is_no_scratch() {
        let ((folder, mut scratch), elsewhere) = (covered(), tempfile::tempdir().unwrap());
        fs::write(folder.path().join("old"), "").unwrap();
        assert!(!scratch.add(&folder.path().join("old"), true));
        assert!(!scratch.add(&elsewhere.path().join("new"), true));
    }

    #[test]
    fn nor_is_anything_that_no_restore_would_know_to_remove() {
        let (folder, mut scratch) = covered();
        scratch.note_output_snapshot(false);
        assert!(!scratch.add(&folder.path().join("new"), true));
    }
}
