//! A ring of shared memory in which a worker leaves frames for its node. That takes no system call and wakes nobody,
//! yet the frames outlive the worker, as those written to a socket would.

use std::io::{self, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{ops::Range, ptr};

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};

const RING_BYTES: usize = 60 << 10;
const SIZE_BYTES: usize = size_of::<Header>() + RING_BYTES;

/// The counts are of all bytes so far. Each has one writer.
#[repr(C, align(64))]
struct Header {
    left: AtomicU64,
    taken: AtomicU64,
    is_watched: AtomicU64,
}

/// One side of a tray: the worker only leaves frames, and the node only reads them.
pub struct Tray(MmapRaw);

impl Tray {
    /// The node's side, and the memory to give the worker.
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        let memory = memfd_create("upwell-tray", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&memory, SIZE_BYTES as u64)?;
        fcntl_add_seals(&memory, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Self::map(&memory)?, memory))
    }

    pub fn map(memory: impl AsFd) -> io::Result<Self> {
        MmapOptions::new().len(SIZE_BYTES).map_raw(&memory.as_fd()).map(Tray)
    }

    /// Returns whether there was room. Unless the tray is watched afterwards, the node must be told.
    pub fn leave(&mut self, frames: &[u8]) -> bool {
        let left = self.header().left.load(SeqCst);
        let fits = self.unread_bytes().is_some_and(|unread| unread + frames.len() <= RING_BYTES);
        if fits {
            for (place, part) in self.parts(left, frames.len()) {
                // SAFETY: `parts` stays within the ring, and the node does not read past `left`.
                unsafe { ptr::copy_nonoverlapping(frames[part.clone()].as_ptr(), place, part.len()) };
            }
            self.header().left.store(left + frames.len() as u64, SeqCst);
        }
        fits
    }

    pub fn is_empty(&self) -> bool {
        self.unread_bytes() == Some(0)
    }

    /// Whether the node will soon look here by itself.
    pub fn is_watched(&self) -> bool {
        self.header().is_watched.load(SeqCst) != 0
    }

    /// A node that stops watching must look once more afterwards.
    pub fn set_watched(&self, is_watched: bool) {
        self.header().is_watched.store(is_watched.into(), SeqCst);
    }

    fn header(&self) -> &Header {
        // SAFETY: the mapping begins on a page, outlives this borrow, and is longer than a header,
        // which is all atomics.
        unsafe { &*self.0.as_ptr().cast() }
    }

    /// `None` if it is more than the ring has, so that something has written over the header.
    fn unread_bytes(&self) -> Option<usize> {
        let Header { left, taken, .. } = self.header();
        Some(left.load(SeqCst).wrapping_sub(taken.load(SeqCst)) as usize).filter(|unread| *unread <= RING_BYTES)
    }

    /// Where the bytes from `count` on are, before and after the ring wraps. `size_bytes` is at most the ring's.
    fn parts(&self, count: u64, size_bytes: usize) -> [(*mut u8, Range<usize>); 2] {
        let (ring, start) = (self.0.as_mut_ptr().wrapping_add(size_of::<Header>()), count as usize % RING_BYTES);
        let wraps_at = size_bytes.min(RING_BYTES - start);
        [(ring.wrapping_add(start), 0..wraps_at), (ring, wraps_at..size_bytes)]
    }
}

/// Reads nothing if the tray is empty.
impl Read for Tray {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let unread = self.unread_bytes().ok_or(io::ErrorKind::InvalidData)?;
        let (taken, count) = (self.header().taken.load(SeqCst), unread.min(bytes.len()));
        for (place, part) in self.parts(taken, count) {
            // SAFETY: `parts` stays within the ring, and the worker leaves these bytes alone until they are taken.
            unsafe { ptr::copy_nonoverlapping(place, bytes[part.clone()].as_mut_ptr(), part.len()) };
        }
        self.header().taken.store(taken.wrapping_add(count as u64), SeqCst);
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_come_out_in_order_across_the_wrap_and_a_full_tray_takes_none() {
        let (mut node, memory) = Tray::new().unwrap();
        let mut worker = Tray::map(memory).unwrap();
        for round in 0..5 {
            let sent: Vec<u8> = (round..).take(RING_BYTES * 2 / 3).map(|number: usize| (number % 251) as u8).collect();
            assert_eq!([worker.leave(&sent), worker.leave(&sent)], [true, false]);
            let mut received = Vec::new();
            node.read_to_end(&mut received).unwrap();
            assert!(received == sent && node.is_empty());
        }
    }
}
