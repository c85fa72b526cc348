//! Appends that the loop hands to the page cache itself, so that they outlast the process before any sync.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::mem;
use std::path::PathBuf;
use std::sync::Arc;

use super::At;
use crate::Error;

pub struct Cached {
    folder: PathBuf,
    /// The file that was written last.
    open: Option<(String, Arc<File>)>,
    unsynced: Unsynced,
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

    pub fn append(&mut self, name: String, bytes: &[u8]) -> Result<(), Error> {
        let path = self.folder.join(&name);
        let (_, file) = match &mut self.open {
            Some(open) if open.0 == name => open,
            other => {
                self.unsynced.has_new_name = true;
                let file = OpenOptions::new().append(true).create(true).open(&path).at(&path)?;
                other.insert((name, file.into()))
            }
        };
        file.write_all(bytes).at(&path)?;
        if self.unsynced.files.last().is_none_or(|(_, last)| !Arc::ptr_eq(last, file)) {
            self.unsynced.files.push((path, file.clone()));
        }
        Ok(())
    }

    pub fn take_unsynced(&mut self) -> Unsynced {
        mem::take(&mut self.unsynced)
    }
}
