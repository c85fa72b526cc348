//! What a watched folder held, and how that differs from what it holds now.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{Dir, Mode, OFlags, open};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub own: Status,
    /// A file that is watched itself has one, with an empty name.
    entries: BTreeMap<Vec<u8>, Status>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Status {
    pub is_folder: bool,
    inode: u64,
    size_bytes: u64,
    mode: u32,
    modified: (i64, i64),
    changed: (i64, i64),
    born: Option<Duration>,
}

pub struct Change {
    pub name: Vec<u8>,
    pub is_folder: bool,
    pub kind: Kind,
    /// Unknown for a removal.
    pub at: Option<(i64, i64)>,
}

pub enum Kind {
    Removed,
    Created,
    /// Another file has its name.
    Replaced,
    Written,
    NewMode,
    RenamedFrom(Vec<u8>),
}

impl From<Metadata> for Status {
    fn from(it: Metadata) -> Self {
        let (modified, changed) = ((it.mtime(), it.mtime_nsec()), (it.ctime(), it.ctime_nsec()));
        let born = it.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Status {
            is_folder: it.is_dir(),
            inode: it.ino(),
            size_bytes: it.len(),
            mode: it.mode(),
            modified,
            changed,
            born,
        }
    }
}

impl Listing {
    pub fn read(path: &Path) -> io::Result<Self> {
        let own = Status::from(fs::metadata(path)?);
        if !own.is_folder {
            return Ok(Listing { own, entries: [(Vec::new(), own)].into() });
        }
        let mut entries = BTreeMap::new();
        // The C library's way would use the heap.
        for entry in Dir::new(open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)? {
            let name = entry?.file_name().to_bytes().to_vec();
            let is_engines = name.starts_with(b".") && memchr::memmem::find(&name, b".upwell-").is_some();
            if name != b"." && name != b".." && !is_engines {
                entries.extend(fs::symlink_metadata(path.join(OsStr::from_bytes(&name))).map(|it| (name, it.into())));
            }
        }
        Ok(Listing { own, entries })
    }

    pub fn inodes(&self) -> impl Iterator<Item = (&OsStr, u64)> {
        self.entries.iter().map(|(name, status)| (OsStr::from_bytes(name), status.inode))
    }

    /// What takes away all of it. The last is to the watched thing itself.
    pub fn removal(&self) -> Vec<Change> {
        let own = self.own.is_folder.then_some((const { &Vec::new() }, &self.own));
        self.entries.iter().chain(own).map(|(name, status)| status.change(name, Kind::Removed)).collect()
    }

    pub fn changes_to(&self, now: &Listing) -> Vec<Change> {
        // A copy on another disk has other inodes and times.
        let is_copy = (self.own.inode, self.own.born) != (now.own.inode, now.own.born) && self.own.is_folder;
        let is_same =
            |old: &Status, new: &Status| old.is_folder == new.is_folder && (is_copy || old.inode == new.inode);
        let has_gone = |(name, old): &(&Vec<u8>, &Status)| !now.entries.get(*name).is_some_and(|new| is_same(old, new));
        let mut gone: BTreeMap<_, _> = self.entries.iter().filter(has_gone).collect();
        let old_names: BTreeMap<_, _> = gone.iter().map(|(name, old)| (old.identity(), *name)).collect();
        let mut changes = Vec::new();
        for (name, new) in &now.entries {
            let old_name = old_names.get(&new.identity()).filter(|it| !is_copy && !now.entries.contains_key(**it));
            let kind = match self.entries.get(name) {
                Some(old) if is_same(old, new) => {
                    let is_written = old.size_bytes != new.size_bytes || (!is_copy && old.modified != new.modified);
                    match (is_written && !new.is_folder, old.mode != new.mode) {
                        (true, _) => Kind::Written,
                        (false, true) => Kind::NewMode,
                        (false, false) => continue,
                    }
                }
                _ if old_name.is_some_and(|it| gone.remove(it).is_some()) => {
                    gone.remove(name);
                    Kind::RenamedFrom(old_name.map(|it| it.to_vec()).unwrap_or_default())
                }
                Some(old) if !old.is_folder && !new.is_folder => {
                    gone.remove(name);
                    if name.is_empty() { Kind::Written } else { Kind::Replaced }
                }
                _ => Kind::Created,
            };
            changes.push(new.change(name, kind));
        }
        changes.extend(gone.into_iter().map(|(name, old)| old.change(name, Kind::Removed)));
        changes
    }
}

impl Status {
    /// An inode alone may have been given to a new file.
    fn identity(&self) -> (u64, bool, (i64, i64)) {
        (self.inode, self.is_folder, self.modified)
    }

    fn change(&self, name: &[u8], kind: Kind) -> Change {
        let at = (!matches!(kind, Kind::Removed)).then_some(self.changed);
        Change { name: name.to_vec(), is_folder: self.is_folder, kind, at }
    }
}
