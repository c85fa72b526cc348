//! The files of one volume.

use std::collections::hash_map::Entry;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{io, mem};

use upwell_protocol::{DiskOp, Map};

use super::cached::Unsynced;
use super::growing::Growing;
use super::{At, folder, pulse, sync_folder};
use crate::Error;
use crate::os::threads::Chores;

pub struct Writer {
    folder: PathBuf,
    janitor: Chores,
    files: Map<String, Growing>,
    /// The folder's names have changed since it was last synced.
    renamed: bool,
    /// What follows a failed batch would be written out of order.
    has_failed: bool,
}

impl Writer {
    pub fn new(folder: PathBuf, janitor: Chores) -> Self {
        Writer { folder, janitor, files: Map::default(), renamed: false, has_failed: false }
    }

    /// The file, if everything else in the volume already lasts.
    pub fn sole_concern(&mut self, name: &str) -> Option<&mut Growing> {
        let is_settled = !self.renamed && self.files.values().all(Growing::is_synced);
        self.files.get_mut(name).filter(|_| is_settled)
    }

    /// Blocks. All the syncs among `ops` share one `fdatasync`. Returns the ticket that answers them.
    pub fn carry_out(&mut self, cached: Unsynced, ops: Vec<DiskOp>) -> Result<Option<u64>, Error> {
        if mem::replace(&mut self.has_failed, true) {
            return Ok(None);
        }
        self.renamed |= cached.has_new_name;
        for (path, file) in cached.files {
            file.sync_data().at(&path)?;
            pulse::beat();
        }
        let (mut ticket, mut must_sync) = (None, false);
        for op in ops {
            match op {
                DiskOp::Append { file, bytes } => self.open(file)?.append(&bytes),
                DiskOp::Write { .. } => unreachable!("the loop does these itself"),
                DiskOp::Sync { ticket: latest } => (ticket, must_sync) = (ticket.max(Some(latest)), true),
                // An earlier sync must last even if only a part of what follows it does, so it goes first.
                DiskOp::Replace { file, bytes } => {
                    self.commit(mem::take(&mut must_sync))?;
                    self.retire(&file, |path| folder::replace(path, &bytes))?;
                }
                DiskOp::Remove { file } => {
                    self.commit(mem::take(&mut must_sync))?;
                    self.retire(&file, remove_if_present)?;
                }
            }
        }
        self.commit(must_sync)?;
        self.has_failed = false;
        Ok(ticket)
    }

    pub fn open(&mut self, name: String) -> Result<&mut Growing, Error> {
        Ok(match self.files.entry(name) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                self.renamed = true;
                let path = self.folder.join(entry.key());
                entry.insert(Growing::open(path.clone()).at(&path)?)
            }
        })
    }

    /// Takes a name away from its file. Freeing the blocks is slow, and falls to whoever closes the file last.
    fn retire(&mut self, name: &str, unlink: impl FnOnce(&Path) -> io::Result<()>) -> Result<(), Error> {
        let path = self.folder.join(name);
        let old = self.files.remove(name).map(|growing| growing.file).or_else(|| File::open(&path).ok());
        unlink(&path).at(&path)?;
        self.renamed = true;
        self.janitor.add(move || drop(old));
        pulse::beat();
        Ok(())
    }

    /// Writes what has been appended and, with `must_sync`, makes everything last.
    fn commit(&mut self, must_sync: bool) -> Result<(), Error> {
        for file in self.files.values_mut() {
            file.write().at(&file.path)?;
        }
        if !must_sync {
            return Ok(());
        }
        for file in self.files.values_mut() {
            file.sync().at(&file.path)?;
            pulse::beat();
        }
        if mem::take(&mut self.renamed) {
            sync_folder(&self.folder).at(&self.folder)?;
        }
        Ok(())
    }
}

fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
