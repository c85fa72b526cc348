//! A blob's file while it is being written. A large one is written as its bytes arrive, and gets its header last.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::{io, iter, thread};

use rustix::fs::{FallocateFlags, fallocate};
use xxhash_rust::xxh3::Xxh3;

use super::WriteMode;
use super::files::{self, HEADER_BYTES};
use super::store::is_large;
use crate::disk::direct::{self, BLOCK_BYTES, PIECE_BYTES};
use crate::os::threads::Chores;

/// A blob that is awaited has larger pieces than usual, up to this, if that leaves it so many.
const MAX_PIECE_BYTES: usize = 1 << 20;
const LEAST_PIECES: u64 = 64;
/// With so many to write, a second thread keeps the disk busy while the first hashes and copies.
const LEAST_SHARED_PIECES: usize = 4;

/// What has been written of a blob before anything has asked for all of it.
pub type HeadStart = Arc<Mutex<Option<Draft>>>;

/// It does not last until it is committed. If it is dropped without its name, its file is removed.
pub struct Draft {
    pub file: File,
    /// `None` once it has its name.
    written_as: Option<PathBuf>,
    pub path: PathBuf,
    pub file_bytes: u64,
    /// Where the next piece goes in the file. The checksum is of the bytes before that.
    offset: usize,
    checksum: Xxh3,
    janitor: Chores,
}

impl Draft {
    pub fn new(file: File, written_as: PathBuf, path: PathBuf, file_bytes: u64, janitor: Chores) -> Self {
        let checksum = Xxh3::with_seed(files::seed_of(&path));
        Draft { file, written_as: Some(written_as), path, file_bytes, offset: 0, checksum, janitor }
    }

    /// Blocks to write the whole pieces that are new in the blob's `beginning`. Each is hashed while it is in the cache.
    pub fn extend(&mut self, beginning: &[u8], write_mode: WriteMode) -> io::Result<()> {
        let is_hurried = write_mode == WriteMode::Hurried;
        let share_bytes = 1 << (self.file_bytes / LEAST_PIECES).max(1).ilog2();
        let piece_bytes = if is_hurried { share_bytes.clamp(PIECE_BYTES, MAX_PIECE_BYTES) } else { PIECE_BYTES };
        let pieces = (beginning.len() + HEADER_BYTES).saturating_sub(self.offset) / piece_bytes;
        if is_hurried && self.offset == 0 && pieces > 0 {
            // Writes that make a file longer take turns. Not every file system can do this.
            _ = fallocate(&self.file, FallocateFlags::empty(), 0, self.file_bytes);
        }
        let (file, progress) = (&self.file, Mutex::new((&mut self.offset, &mut self.checksum)));
        let take_next = || {
            let (offset, checksum) = &mut *progress.lock().unwrap();
            let start = **offset;
            let piece = beginning.get(start.saturating_sub(HEADER_BYTES)..start + piece_bytes - HEADER_BYTES)?;
            checksum.update(piece);
            **offset += piece_bytes;
            Some((start as u64, piece))
        };
        let write_all = || {
            iter::from_fn(take_next).try_for_each(|(start, piece)| {
                let no_header = &[0; HEADER_BYTES][..piece_bytes - piece.len()];
                direct::write(file, start, start + piece_bytes as u64, [no_header, piece], piece_bytes)
            })
        };
        thread::scope(|scope| {
            let help = || thread::Builder::new().name("upwell-persist".into()).spawn_scoped(scope, write_all).ok();
            let helper = (is_hurried && pieces >= LEAST_SHARED_PIECES).then(help).flatten();
            write_all()?;
            helper.map_or(Ok(()), |helper| helper.join().expect("it only writes"))
        })
    }

    /// Blocks to write the rest of the blob's `bytes`.
    pub fn finish(&mut self, bytes: &[u8], write_mode: WriteMode) -> io::Result<()> {
        if is_large(bytes.len() as u64) {
            self.extend(bytes, write_mode)?;
        }
        let rest = &bytes[self.written_bytes()..];
        self.checksum.update(rest);
        let header = files::header(bytes.len(), self.checksum.digest());
        if self.offset > 0 {
            self.write(self.offset, [&[], rest], PIECE_BYTES)?;
            return self.write(0, [&header, &bytes[..BLOCK_BYTES - HEADER_BYTES]], PIECE_BYTES);
        }
        self.write(0, [&header, bytes], if write_mode == WriteMode::Hurried { usize::MAX } else { PIECE_BYTES })?;
        // A power cut may now leave a torn file under its name, which its checksum will show.
        if write_mode == WriteMode::Replicated { self.take_name() } else { Ok(()) }
    }

    pub fn take_name(&mut self) -> io::Result<()> {
        self.written_as.take().map_or(Ok(()), |draft| fs::rename(draft, &self.path))
    }

    /// Of the blob.
    fn written_bytes(&self) -> usize {
        self.offset.saturating_sub(HEADER_BYTES)
    }

    fn write(&self, offset: usize, parts: [&[u8]; 2], piece_bytes: usize) -> io::Result<()> {
        let end = direct::whole_blocks((offset + parts[0].len() + parts[1].len()) as u64);
        direct::write(&self.file, offset as u64, end, parts, piece_bytes)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if let Some(draft) = self.written_as.take() {
            self.janitor.add(move || _ = fs::remove_file(draft));
        }
    }
}
