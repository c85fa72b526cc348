//! The stored form of a work item's files: a chain of *links*, each with what has changed since the one before.
//!
//! A link is a run of records, so links that follow each other may be joined end to end.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// With the bits that tell a file from a folder or a symbolic link.
    pub mode: u32,
    pub size_bytes: u64,
    pub modified_ns: i64,
    pub inode: u64,
    /// A later file may be given the same inode. It is 0 if the file system does not say.
    pub born_ns: u64,
    /// The work item has it mapped for writing.
    pub is_mapped: bool,
    /// Of a symbolic link.
    pub target: Option<OsString>,
    /// It has a record of its own. A link that lacks that gives `modified_ns`.
    #[serde(skip)]
    pub changed_ns: i64,
}

impl Entry {
    pub(crate) fn append_to(&self, path: &Path, link: &mut Vec<u8>) {
        Record::Entry(path.as_os_str().as_bytes(), self.clone()).append_to(link);
        Record::Changed(self.changed_ns).append_to(link);
    }

    pub(crate) fn of(path: &Path, metadata: &Metadata, is_mapped: bool) -> Self {
        let born = metadata.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        Entry {
            mode: metadata.mode(),
            size_bytes: if metadata.is_file() { metadata.len() } else { 0 },
            modified_ns: metadata.mtime().saturating_mul(1_000_000_000).saturating_add(metadata.mtime_nsec()),
            inode: metadata.ino(),
            born_ns: born.map_or(0, |born| born.as_nanos() as u64),
            is_mapped,
            target: metadata.is_symlink().then(|| path.read_link().unwrap_or_default().into()),
            changed_ns: metadata.ctime().saturating_mul(1_000_000_000).saturating_add(metadata.ctime_nsec()),
        }
    }
}

/// Checkpoints hold these, so variants are only ever appended.
#[derive(Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    /// What is at this path now. A file keeps what it held, up to its new size, and has zeros beyond that.
    Entry(#[serde(with = "serde_bytes")] &'a [u8], Entry),
    /// Bytes of the last entry's file, and their offset.
    Block(u64, #[serde(with = "serde_bytes")] &'a [u8]),
    Gone(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The last entry's `changed_ns`.
    Changed(i64),
}

impl Record<'_> {
    pub(crate) fn append_to(&self, link: &mut Vec<u8>) {
        postcard::to_io(self, link).expect("a vector has room");
    }
}

fn each_record<'a>(mut link: &'a [u8], mut act: impl FnMut(Record<'a>) -> io::Result<()>) -> io::Result<()> {
    while !link.is_empty() {
        let record;
        (record, link) =
            postcard::take_from_bytes(link).map_err(|it| io::Error::new(io::ErrorKind::InvalidData, it))?;
        act(record)?;
    }
    Ok(())
}

fn path_of(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

/// Each path that a link mentions, with what it leaves there.
pub fn entries(link: &[u8]) -> io::Result<BTreeMap<PathBuf, Option<Entry>>> {
    let (mut entries, mut last) = (BTreeMap::<PathBuf, Option<Entry>>::new(), Path::new(""));
    each_record(link, |record| {
        match record {
            Record::Entry(path, entry) => {
                last = path_of(path);
                entries.insert(last.into(), Some(Entry { changed_ns: entry.modified_ns, ..entry }));
            }
            Record::Changed(date_ns) => {
                if let Some(Some(entry)) = entries.get_mut(last) {
                    entry.changed_ns = date_ns;
                }
            }
            Record::Gone(path) => _ = entries.insert(path_of(path).into(), None),
            Record::Block(..) => {}
        }
        Ok(())
    })?;
    Ok(entries)
}

/// Makes a link's changes to each path in `drafts`, in the file that is given for it. Those are empty before the first.
pub fn apply(link: &[u8], drafts: &BTreeMap<PathBuf, PathBuf>) -> io::Result<()> {
    let resize = |path: &[u8], size_bytes: u64| -> io::Result<Option<File>> {
        let Some(draft) = drafts.get(path_of(path)) else { return Ok(None) };
        let file = File::options().write(true).custom_flags(libc::O_NOFOLLOW).open(draft)?;
        file.set_len(size_bytes).map(|()| Some(file))
    };
    let mut current = None;
    each_record(link, |record| match record {
        Record::Entry(path, entry) => resize(path, entry.size_bytes).map(|file| current = file),
        Record::Gone(path) => resize(path, 0).map(|_| current = None),
        Record::Block(offset, bytes) => current.as_ref().map_or(Ok(()), |file| file.write_all_at(bytes, offset)),
        Record::Changed(_) => Ok(()),
    })
}
