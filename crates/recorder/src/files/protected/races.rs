//! Threads that store side by side may share out their work otherwise after a restore. The lost attempt's stores would
//! then stay beside theirs, and look like another process's. So such a step raises if any are left in doubt.

use std::ops::Range;
use std::path::PathBuf;

use libc::pthread_t;

use super::blocks::MappedFile;
use super::{this_thread, with_state};
use crate::files::{held, repeats};

#[derive(Default)]
pub struct Races {
    /// The first to store to a restored view since the blocks were opened.
    first: Option<pthread_t>,
    pub has_raced: bool,
    /// From the lowest address that has been stored to, up to the highest. What lies beyond may well be another's.
    stored: Option<Range<usize>>,
    to_refuse: Vec<PathBuf>,
}

impl Races {
    pub fn begin_opening(&mut self) {
        self.first = None;
    }

    pub fn note_store(&mut self, address: usize) {
        self.has_raced |= *self.first.get_or_insert_with(this_thread) != this_thread();
        let Range { start, end } = self.stored.take().unwrap_or(address..address);
        self.stored = Some(start.min(address)..end.max(address + 1));
    }

    /// Just before the restored views end.
    pub fn end<'a>(&mut self, files: impl Iterator<Item = &'a MappedFile>) {
        if let (true, Some(stored)) = (std::mem::take(&mut self.has_raced), self.stored.take()) {
            self.to_refuse.extend(files.filter(|it| it.has_doubt_in(&stored)).map(|it| it.path.clone()));
        }
    }
}

/// Each thread that comes by asks, so that none finishes the step meanwhile.
pub fn refuse() {
    let paths = with_state(|state| state.races.to_refuse.clone());
    if !paths.is_empty() {
        let _covering = held::Covering::begin();
        paths.iter().for_each(|path| repeats::refuse_stores(path, "its racing threads"));
        with_state(|state| state.races.to_refuse.clear());
    }
}
