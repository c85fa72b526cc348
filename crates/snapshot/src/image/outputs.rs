//! A file that the process only writes, such as a log, travels in the image, and is made anew where it is absent.
//!
//! Its pages are stored as though they were memory beyond the end of the address space, so deltas cover them too.

use std::fs::{self, File};
use std::io::{self, Seek, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use super::files::{FileId, NeededFile, OpenedFile};
use super::pages::PageWriter;
use crate::sys::PAGE_BYTES;

/// A larger one is needed in place, as any other file is.
pub const MAX_CARRIED_BYTES: u64 = 64 << 20;
const FIRST_ADDRESS: usize = 1 << 60;
const ADDRESSES_EACH: usize = 1 << 32;

pub fn write(files: &[NeededFile], pages: &mut PageWriter<impl Write>) -> io::Result<()> {
    for (place, needed) in files.iter().enumerate().filter(|(_, needed)| needed.is_carried()) {
        let (file, mut page) = (File::open(&needed.path)?, [0; PAGE_BYTES]);
        for offset in (0..needed.bytes as usize).step_by(PAGE_BYTES) {
            let (part, padding) = page.split_at_mut(PAGE_BYTES.min(needed.bytes as usize - offset));
            file.read_exact_at(part, offset as u64)?;
            padding.fill(0);
            pages.add(FIRST_ADDRESS + place * ADDRESSES_EACH + offset, &page)?;
        }
    }
    Ok(())
}

/// Which file the pages with this address are of, and where in it.
pub fn locate(address: usize) -> Option<(FileId, u64)> {
    let beyond = address.checked_sub(FIRST_ADDRESS)?;
    Some((FileId(beyond / ADDRESSES_EACH), (beyond % ADDRESSES_EACH) as u64))
}

impl OpenedFile {
    pub fn fill(&self, offset: u64, pages: &[u8]) -> io::Result<()> {
        self.stands_in_for.as_ref().map_or(Ok(()), |_| self.file.write_all_at(pages, offset))
    }

    /// Puts a stand-in's contents at the path that is theirs. A trial does not, so that it leaves nothing behind.
    pub fn settle(&mut self) -> io::Result<()> {
        let Some(needed) = self.stands_in_for.take() else { return Ok(()) };
        needed.path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut made = File::options().write(true).create_new(true).mode(needed.mode).open(&needed.path)?;
        self.file.set_len(needed.bytes)?;
        self.file.rewind()?;
        io::copy(&mut self.file, &mut made)?;
        self.file = made;
        Ok(())
    }
}
