//! Writes that go around the page cache. Nothing written here is read back soon, and a sync then has less to do.

use std::cell::RefCell;
use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

pub const BLOCK_BYTES: usize = 4 << 10;
/// The most that one write usually asks of the disk. A log's sync waits behind whatever the disk has been given.
pub const PIECE_BYTES: usize = 256 << 10;

thread_local! {
    static STAGE: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Opens or creates a file for [`write()`], even on a file system that insists on its cache.
pub fn open(path: &Path) -> io::Result<File> {
    match open_with(path, libc::O_DIRECT) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => open_cached(path),
        result => result,
    }
}

pub fn open_cached(path: &Path) -> io::Result<File> {
    open_with(path, 0)
}

fn open_with(path: &Path, flags: i32) -> io::Result<File> {
    OpenOptions::new().write(true).create(true).truncate(false).custom_flags(flags).open(path)
}

/// Writes `parts` from `start`, and then zeros up to `end`. Those and the pieces are whole numbers of blocks.
pub fn write(file: &File, start: u64, end: u64, mut parts: [&[u8]; 2], piece_bytes: usize) -> io::Result<()> {
    STAGE.with_borrow_mut(|stage| {
        stage.resize(stage.len().max(piece_bytes.min((end - start) as usize) + BLOCK_BYTES), 0);
        let aligned = stage.as_ptr().align_offset(BLOCK_BYTES);
        for offset in (start..end).step_by(piece_bytes) {
            let piece = &mut stage[aligned..][..piece_bytes.min((end - offset) as usize)];
            let mut filled = 0;
            for part in &mut parts {
                filled += part.read(&mut piece[filled..])?;
            }
            piece[filled..].fill(0);
            file.write_all_at(piece, offset)?;
            super::pulse::beat();
        }
        Ok(())
    })
}

pub fn whole_blocks(bytes: u64) -> u64 {
    bytes.next_multiple_of(BLOCK_BYTES as u64)
}
