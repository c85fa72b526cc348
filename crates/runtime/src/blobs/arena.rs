//! The shared memory. It has no name, so it is gone as soon as the node and its clients are.

use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex, atomic::AtomicU64};
use std::{io, slice, thread, time::Duration};

use memmap2::{MmapOptions, MmapRaw};
use offset_allocator::{Allocation, Allocator, ext::min_allocator_size};
use rustix::fs::{FallocateFlags, MemfdFlags, SealFlags, fallocate, fcntl_add_seals, ftruncate, memfd_create};
use upwell_link::{bequest::is_bequeathed, core_map::CoreMap};
use upwell_protocol::INLINE_LIMIT_BYTES;

use super::pages::{Pages, STRETCH_BYTES};

/// The alignment of every blob, which is all that NumPy's vector instructions want.
const UNIT_BYTES: u64 = 64;
/// Leaves the allocator's 32 bits room to round up.
const UNITS_LIMIT: u64 = 3 << 30;
/// The allocator's bookkeeping is set up in advance. With more blobs than this, the arena counts as full.
const BLOBS_LIMIT: u64 = 128 << 10;
const BLOBS_FLOOR: u64 = 1 << 10;
const TRIM_PAUSE: Duration = Duration::from_micros(200);

pub struct Arena {
    memory: OwnedFd,
    map: MmapRaw,
    /// It takes the smallest hole that fits, so pages that have been touched are used again before fresh ones.
    allocator: Mutex<Allocator>,
    pages: Mutex<Pages>,
    /// Freed, but for a forked child that may still read them.
    bequeathed: Mutex<Vec<(Allocation, Range<u64>)>>,
}

impl Arena {
    pub fn new(size_bytes: u64) -> io::Result<Arc<Self>> {
        let units = (size_bytes / UNIT_BYTES).clamp(1, UNITS_LIMIT);
        let memory = memfd_create("upwell-store", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&memory, units * UNIT_BYTES + CoreMap::TRAILER_BYTES)?;
        fcntl_add_seals(&memory, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        let map = MmapOptions::new().map_raw(&memory)?;
        let blobs = (2 * (size_bytes / INLINE_LIMIT_BYTES as u64)).clamp(BLOBS_FLOOR, BLOBS_LIMIT);
        let allocator = Mutex::new(Allocator::with_max_allocs(units as u32, blobs as u32));
        Ok(Arc::new(Arena { memory, map, allocator, pages: Mutex::default(), bequeathed: Mutex::default() }))
    }

    /// Whether a blob of this size would fit if the arena were empty.
    pub fn could_hold(&self, size_bytes: u64) -> bool {
        self.units(size_bytes).is_some()
    }

    pub fn allocate(self: &Arc<Self>, size_bytes: u64) -> Option<Buffer> {
        let units = self.units(size_bytes)?;
        let allocation = self.allocator.lock().unwrap().allocate(units)?;
        let extent = Extent { arena: self.clone(), allocation, size_bytes: size_bytes as usize };
        self.pages.lock().unwrap().occupy(extent.span());
        Some(Buffer::Shared(extent))
    }

    /// No blob lies there.
    pub fn last_words(&self) -> &[AtomicU64; 2] {
        // SAFETY: the mapping ends with them, and its length is a multiple of a word.
        unsafe { &*self.map.as_ptr().add(self.map.len()).cast::<[AtomicU64; 2]>().sub(1) }
    }

    pub fn core_map(&self) -> &CoreMap {
        CoreMap::of(&self.map).expect("the memory has room for it")
    }

    pub fn resident_bytes(&self) -> u64 {
        self.pages.lock().unwrap().resident_bytes()
    }

    /// What is resident, and no blob's.
    pub fn spare_bytes(&self) -> u64 {
        self.pages.lock().unwrap().spare_bytes()
    }

    pub fn has_spare_pages(&self) -> bool {
        self.pages.lock().unwrap().has_spare() || !self.bequeathed.lock().unwrap().is_empty()
    }

    /// Blocks to take back what children have done with.
    pub fn reclaim(&self) {
        let bequeathed = std::mem::take(&mut *self.bequeathed.lock().unwrap());
        bequeathed.into_iter().for_each(|(allocation, span)| self.free(allocation, span));
    }

    fn free(&self, allocation: Allocation, span: Range<u64>) {
        if is_bequeathed(self.as_fd(), span.clone()) {
            return self.bequeathed.lock().unwrap().push((allocation, span));
        }
        self.pages.lock().unwrap().vacate(span);
        self.allocator.lock().unwrap().free(allocation);
    }

    /// Blocks to give the operating system the pages that nothing has used since the last call.
    pub fn trim(&self, is_allowed: impl Fn() -> bool) {
        self.reclaim();
        let stale = self.pages.lock().unwrap().begin_round();
        for number in stale {
            // Under the lock, or a new blob could be written there first.
            let mut pages = self.pages.lock().unwrap();
            if !is_allowed() {
                return;
            }
            if pages.forget_if_stale(number) {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                let _ = fallocate(&self.memory, flags, number * STRETCH_BYTES, STRETCH_BYTES);
            }
            drop(pages);
            // The lock is not fair, and the event loop may be waiting for it.
            thread::sleep(TRIM_PAUSE);
        }
    }

    /// Rounded up to one of the allocator's classes, or else a blob's hole would not be offered to the next blob of
    /// the same size.
    fn units(&self, size_bytes: u64) -> Option<u32> {
        let capacity = (self.map.len() as u64 - CoreMap::TRAILER_BYTES) / UNIT_BYTES;
        let exact = Some(size_bytes.div_ceil(UNIT_BYTES).max(1)).filter(|units| *units <= capacity)?;
        Some(min_allocator_size(exact as u32)).filter(|units| u64::from(*units) <= capacity)
    }
}

impl AsFd for Arena {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.memory.as_fd()
    }
}

/// A part of the arena, which is freed when this is dropped.
pub struct Extent {
    arena: Arc<Arena>,
    allocation: Allocation,
    size_bytes: usize,
}

impl Extent {
    fn offset(&self) -> u64 {
        u64::from(self.allocation.offset) * UNIT_BYTES
    }

    fn span(&self) -> Range<u64> {
        self.offset()..self.offset() + self.size_bytes as u64
    }

    fn start(&self) -> *mut u8 {
        self.arena.map.as_mut_ptr().wrapping_add(self.offset() as usize)
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        self.arena.free(self.allocation, self.span());
    }
}

/// Memory for one blob's bytes. Whoever has an `Arc` of one pins it.
pub enum Buffer {
    Shared(Extent),
    /// For when the arena has no room. It counts against the heap's budget, and clients get copies.
    Private(Box<[u8]>),
}

impl Buffer {
    pub fn private(size_bytes: u64) -> io::Result<Self> {
        let bytes = bytemuck::try_zeroed_slice_box(size_bytes as usize);
        bytes.map(Buffer::Private).map_err(|()| io::ErrorKind::OutOfMemory.into())
    }

    /// Where clients find it in the shared memory.
    pub fn offset(&self) -> Option<u64> {
        match self {
            Buffer::Shared(extent) => Some(extent.offset()),
            Buffer::Private(_) => None,
        }
    }

    pub fn bytes(&self) -> &[u8] {
        match self {
            // SAFETY: the extent lies within the mapping, which it keeps alive and which cannot shrink. No other
            // extent overlaps it, and a client writes to it only before saying that it is written.
            Buffer::Shared(extent) => unsafe { slice::from_raw_parts(extent.start(), extent.size_bytes) },
            Buffer::Private(bytes) => bytes,
        }
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        match self {
            // SAFETY: as above, and an extent that the node fills has not been shown to any client.
            Buffer::Shared(extent) => unsafe { slice::from_raw_parts_mut(extent.start(), extent.size_bytes) },
            Buffer::Private(bytes) => bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blob_takes_the_warm_hole_that_one_of_its_size_left() {
        let arena = Arena::new(64 << 20).unwrap();
        let [first, _second] = [(); 2].map(|()| arena.allocate(100_001).unwrap());
        let hole = first.offset();
        drop(first);
        assert_eq!(arena.allocate(100_001).unwrap().offset(), hole);
        assert!(arena.allocate(u64::MAX).is_none());
    }

    #[test]
    fn what_a_child_may_read_is_used_again_only_when_it_has_gone() {
        let arena = Arena::new(1 << 20).unwrap();
        let blob = arena.allocate(600_000).unwrap();
        let part = blob.offset().map(|start| start..start + 600_000);
        let bequest = upwell_link::bequest::Bequest::new(arena.as_fd(), Vec::from_iter(part)).unwrap();
        drop(blob);
        arena.reclaim();
        assert!(arena.allocate(600_000).is_none());
        drop(bequest);
        // Another test's child has the mapping too, until it execs.
        while arena.allocate(600_000).is_none() {
            arena.reclaim();
        }
    }

    #[test]
    fn pages_go_back_after_a_round_unused_and_a_neighbour_keeps_its_bytes() {
        let arena = Arena::new(64 << 20).unwrap();
        let resident_mb = || (rustix::fs::fstat(&arena).unwrap().st_blocks * 512) >> 20;
        let [mut freed, mut kept] = [20_000_000, 100_000].map(|size_bytes| arena.allocate(size_bytes).unwrap());
        freed.bytes_mut().fill(1);
        kept.bytes_mut().fill(2);
        drop(freed);
        arena.trim(|| true);
        assert!(resident_mb() >= 19);
        arena.trim(|| true);
        assert!(resident_mb() <= 2 && !arena.has_spare_pages());
        assert!(kept.bytes().iter().all(|byte| *byte == 2));
    }
}
