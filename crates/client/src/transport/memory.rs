//! A node's shared memory, and loans from it.

use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::{mem, ops::Range, sync::Arc};

use bytes::Bytes;
use memmap2::{MmapOptions, MmapRaw};
use parking_lot::Mutex;
use upwell_protocol::BlobId;

use crate::threads::alarm::{Alarm, CHORE_DELAY};
use crate::threads::fork::{Birthplace, Uninherited};

/// The most pieces that Linux takes in one write.
const PIECES_PER_WRITE: usize = 1024;

/// Mapped read-only, so that no stray write of a user's can change a value. It lives as long as any loan does.
pub struct Memory {
    file: OwnedFd,
    map: MmapRaw,
    returns: Mutex<Vec<BlobId>>,
    alarm: Arc<Alarm>,
    birthplace: Birthplace,
    /// A node takes back all loans when the socket closes, so they keep it open even after the session has ended.
    _socket: Arc<Uninherited>,
}

impl Memory {
    pub fn map(file: OwnedFd, socket: Arc<Uninherited>, alarm: Arc<Alarm>) -> io::Result<Arc<Self>> {
        let map = MmapOptions::new().map_raw_read_only(&file)?;
        let birthplace = Birthplace::here();
        Ok(Arc::new(Memory { file, map, returns: Mutex::default(), alarm, birthplace, _socket: socket }))
    }

    /// Fills room that the node has allocated. The kernel copies, which spares a page fault for every page.
    pub fn write(&self, mut offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
        let mut slices: Vec<_> =
            pieces.iter().filter(|piece| !piece.is_empty()).map(|piece| IoSlice::new(piece)).collect();
        let mut left = &mut slices[..];
        while !left.is_empty() {
            let batch = &left[..left.len().min(PIECES_PER_WRITE)];
            let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.file, batch, offset))?;
            offset += written as u64;
            IoSlice::advance_slices(&mut left, written);
        }
        Ok(())
    }

    /// The loan is returned when these bytes and all slices of them are dropped. `None` if it is out of bounds.
    pub fn borrow(self: &Arc<Self>, blob: BlobId, offset: u64, size_bytes: u64) -> Option<Bytes> {
        let end = offset.checked_add(size_bytes).filter(|end| *end <= self.map.len() as u64)?;
        Some(Bytes::from_owner(Loan { memory: self.clone(), blob, range: offset as usize..end as usize }))
    }

    pub fn returns(&self) -> Vec<BlobId> {
        mem::take(&mut self.returns.lock())
    }
}

struct Loan {
    memory: Arc<Memory>,
    blob: BlobId,
    range: Range<usize>,
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the range was checked against the mapping, which this loan keeps alive, and the node does not let
        // lent bytes change.
        unsafe { std::slice::from_raw_parts(self.memory.map.as_ptr().add(self.range.start), self.range.len()) }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if self.memory.birthplace.is_here() {
            self.memory.returns.lock().push(self.blob);
            self.memory.alarm.ring_within(CHORE_DELAY);
        }
    }
}
