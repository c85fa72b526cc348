//! A file that is being appended to.

use std::fs::{self, File};
use std::path::PathBuf;
use std::{io, mem};

use super::direct::{self, BLOCK_BYTES};
use crate::os::aio::Aio;

/// A file grows by this many zeros at a time. A sync of blocks that a file already has needs no journal commit.
const GROWTH_BYTES: u64 = 128 << 10;
const KEPT_ROOM_BYTES: usize = 256 << 10;

pub struct Growing {
    pub path: PathBuf,
    pub file: File,
    /// The contents from `tail_offset` on: the last, partial block and whatever is unwritten.
    tail: Vec<u8>,
    tail_offset: u64,
    /// Counts the zeros too.
    size_bytes: u64,
    unwritten: bool,
    unsynced: bool,
}

impl Growing {
    /// The file is new, unless a replacement made it.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = direct::open(&path)?;
        let tail = fs::read(&path)?;
        let size_bytes = tail.len() as u64;
        let mut growing = Growing { path, file, tail, tail_offset: 0, size_bytes, unwritten: false, unsynced: false };
        growing.forget_whole_blocks();
        Ok(growing)
    }

    pub fn append(&mut self, bytes: &[u8]) {
        self.tail.extend_from_slice(bytes);
        self.unwritten = true;
    }

    pub fn write(&mut self) -> io::Result<()> {
        if mem::take(&mut self.unwritten) {
            let mut end = direct::whole_blocks(self.tail_offset + self.tail.len() as u64);
            if end > self.size_bytes {
                end += GROWTH_BYTES;
                self.size_bytes = end;
            }
            direct::write(&self.file, self.tail_offset, end, [&self.tail, &[]], direct::PIECE_BYTES)?;
            self.unsynced = true;
            self.forget_whole_blocks();
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if mem::take(&mut self.unsynced) { self.file.sync_data() } else { Ok(()) }
    }

    pub fn is_synced(&self) -> bool {
        !self.unwritten && !self.unsynced
    }

    /// Whether this much more could be written in one piece of `limit_bytes`, over zeros that the file already has.
    pub fn has_room(&self, more_bytes: usize, limit_bytes: usize) -> bool {
        let piece_bytes = direct::whole_blocks((self.tail.len() + more_bytes) as u64);
        piece_bytes <= limit_bytes as u64 && self.tail_offset + piece_bytes <= self.size_bytes
    }

    /// Starts to write and sync what has been appended, for which there must be room.
    pub fn start_write(&self, aio: &mut Aio) -> io::Result<()> {
        aio.start(&self.file, self.tail_offset, &self.tail, self.tail.len().next_multiple_of(BLOCK_BYTES))
    }

    /// That write has succeeded, and nothing was appended meanwhile.
    pub fn finish_write(&mut self) {
        self.unwritten = false;
        self.forget_whole_blocks();
    }

    fn forget_whole_blocks(&mut self) {
        let whole_bytes = self.tail.len() - self.tail.len() % BLOCK_BYTES;
        self.tail.drain(..whole_bytes);
        self.tail.shrink_to(KEPT_ROOM_BYTES);
        self.tail_offset += whole_bytes as u64;
    }
}
