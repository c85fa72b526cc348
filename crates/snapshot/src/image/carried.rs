//! The data files that a process has open or mapped travel in its image, and stand in where they are gone.
//!
//! Their pages are stored as though they were memory beyond the end of the address space, so deltas cover them too.

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use rustix::fs::{AtFlags, CWD, linkat};

use super::files::{FileCatalog, FileId, OpenedFile};
use super::pages::PageWriter;
use crate::sys::PAGE_BYTES;

/// A larger one is needed in place, as a library is.
pub const MAX_CARRIED_BYTES: u64 = 64 << 20;
/// Large files that come to no more than this have spares. One is carried once it has lost its path.
pub const MAX_SPARED_BYTES: u64 = 768 << 20;
const FIRST_ADDRESS: usize = 1 << 60;
const ADDRESSES_EACH: usize = 1 << 32;

pub fn write(files: &FileCatalog, pages: &mut PageWriter<impl Write>) -> io::Result<()> {
    for (place, (needed, file)) in files.files.iter().enumerate().filter(|(_, (needed, _))| needed.is_carried()) {
        let (mut page, mut known) = ([0; PAGE_BYTES], pages.digests_of(needed).into_iter());
        for offset in (0..needed.bytes as usize).step_by(PAGE_BYTES) {
            if known.next().is_some_and(|digest| pages.add_if_known(address_of(place) + offset, digest)) {
                continue;
            }
            let (part, padding) = page.split_at_mut(PAGE_BYTES.min(needed.bytes as usize - offset));
            file.as_ref().expect("a carried file is kept open").read_exact_at(part, offset as u64)?;
            padding.fill(0);
            pages.add(address_of(place) + offset, &page)?;
        }
    }
    Ok(())
}

/// In an image a file's *slot* is its place among the files. In a chain it keeps the one that it had first.
pub fn address_of(slot: usize) -> usize {
    FIRST_ADDRESS + slot * ADDRESSES_EACH
}

/// Which file the pages with this address are of, and where in it.
pub fn locate(address: usize) -> Option<(FileId, u64)> {
    let beyond = address.checked_sub(FIRST_ADDRESS)?;
    Some((FileId(beyond / ADDRESSES_EACH), (beyond % ADDRESSES_EACH) as u64))
}

impl OpenedFile {
    pub fn is_stand_in(&self) -> bool {
        self.stands_in_for.is_some()
    }

    pub fn fill(&self, offset: u64, pages: &[u8]) -> io::Result<()> {
        let Some(needed) = &self.stands_in_for else { return Ok(()) };
        self.file.write_all_at(&pages[..pages.len().min(needed.bytes.saturating_sub(offset) as usize)], offset)
    }

    /// Puts the contents of an output's stand-in at its path. A trial does not, so that it leaves nothing behind.
    pub fn settle(&mut self) -> io::Result<()> {
        if let Some(segment) = self.stands_in_for.take_if(|needed| needed.is_named_segment()) {
            _ = fs::remove_file(&segment.path);
            let unnamed = format!("/proc/thread-self/fd/{}", self.file.as_raw_fd());
            return Ok(linkat(CWD, unnamed, CWD, &segment.path, AtFlags::SYMLINK_FOLLOW)?);
        }
        let Some(needed) = self.stands_in_for.take().filter(|needed| needed.is_output()) else { return Ok(()) };
        needed.path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut made = File::options().write(true).create_new(true).mode(needed.mode).open(&needed.path)?;
        self.file.rewind()?;
        io::copy(&mut self.file, &mut made)?;
        // To close it for writing any later would be an event for the process's own watches.
        self.file = File::open(&needed.path).unwrap_or(made);
        Ok(())
    }
}
