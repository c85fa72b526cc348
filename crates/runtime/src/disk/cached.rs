//! Appends that the loop hands to the page cache itself, so that they outlast the process before any sync.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{io, mem};

use super::At;
use crate::Error;

/// A file grows by these zeros. Neither a write nor a sync of blocks that it already has touches the file system's own
/// records, which cost more than the write and would be shared with every other file on the disk.
static GROWTH: [u8; 256 << 10] = [0; _];

pub struct Cached {
    folder: PathBuf,
    /// The file that was written last.
    open: Option<Open>,
    unsynced: Unsynced,
}

struct Open {
    name: String,
    path: PathBuf,
    file: Arc<File>,
    end: u64,
    /// Counts the zeros too.
    size_bytes: u64,
}

/// What the next sync must cover.
#[derive(Default)]
pub struct Unsynced {
    pub files: Vec<(PathBuf, Arc<File>)>,
    pub has_new_name: bool,
}

impl Cached {
    pub fn new(folder: PathBuf) -> Self {
        Cached { folder, open: None, unsynced: Unsynced::default() }
    }

    /// The file is new, unless it is the one that was written last.
    pub fn append(&mut self, name: String, bytes: &[u8]) -> Result<(), Error> {
        let open = match &mut self.open {
            Some(open) if open.name == name => open,
            other => {
                self.unsynced.has_new_name = true;
                let path = self.folder.join(&name);
                let file = OpenOptions::new().write(true).create_new(true).open(&path).at(&path)?;
                other.insert(Open { name, path, file: file.into(), end: 0, size_bytes: 0 })
            }
        };
        open.append(bytes).at(&open.path)?;
        if self.unsynced.files.last().is_none_or(|(_, last)| !Arc::ptr_eq(last, &open.file)) {
            self.unsynced.files.push((open.path.clone(), open.file.clone()));
        }
        Ok(())
    }

    pub fn take_unsynced(&mut self) -> Unsynced {
        mem::take(&mut self.unsynced)
    }
}

impl Open {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, self.end)?;
        self.end += bytes.len() as u64;
        if self.end > self.size_bytes {
            self.size_bytes = self.end;
            // A page at a time, or the kernel might make one folio of them all, and write all of it with each sync.
            for zeros in GROWTH.chunks(super::direct::BLOCK_BYTES) {
                self.file.write_all_at(zeros, self.size_bytes)?;
                self.size_bytes += zeros.len() as u64;
            }
        }
        Ok(())
    }
}
