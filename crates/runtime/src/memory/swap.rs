//! Memory in a nameless file. Every part has its blocks on disk before it is handed out, so a full disk fails an
//! allocation and never a write. They are given back once it is freed.

use std::alloc::Layout;
use std::ffi::c_void;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::ptr::{self, NonNull};
use std::sync::{Mutex, OnceLock};

use mimalloc::sys as mi;
use rangemap::RangeSet;
use rustix::fs::{FallocateFlags, fallocate, fstat, fstatvfs};

use super::pages::{FILE_BYTES, Pages};
use super::spare::Spare;
use crate::blobs::reserve_bytes;

/// The file's first part is an arena of mimalloc's, which has a limit to the size of a block. Large ones come after it.
const ARENA_BYTES: usize = 256 << 30;
const LARGE_BYTES: usize = 8 << 20;
/// Of a large block. No folio of the page cache is larger, so none is shared by two.
const ALIGNMENT_BYTES: usize = 2 << 20;
const RELEASE_BYTES: usize = 16 << 20;

pub struct SwapFile {
    pub pages: &'static Pages,
    /// It is made when first wanted, since its bookkeeping takes room on the disk. `None` if there was none for that.
    heap: OnceLock<Option<Heap>>,
    /// The offsets of large blocks, until they read as zeros again.
    taken: Mutex<RangeSet<usize>>,
    freed: Mutex<Vec<Range<usize>>>,
    spare: Mutex<Spare>,
}

struct Heap(NonNull<mi::mi_heap_t>);

// SAFETY: any thread may allocate from a heap of mimalloc's.
unsafe impl Send for Heap {}
// SAFETY: as above.
unsafe impl Sync for Heap {}

impl SwapFile {
    pub fn new(file: File) -> io::Result<Self> {
        Ok(SwapFile {
            pages: Pages::install(file)?,
            heap: OnceLock::new(),
            taken: Mutex::default(),
            freed: Mutex::default(),
            spare: Spare::new(ARENA_BYTES).into(),
        })
    }

    /// `None` if the disk has no room for it.
    pub fn allocate(&'static self, layout: Layout, is_zeroed: bool) -> Option<NonNull<u8>> {
        if layout.size() >= LARGE_BYTES {
            return (layout.align() <= rustix::param::page_size()).then(|| self.allocate_large(layout.size()))?;
        }
        let allocate = if is_zeroed { mi::mi_heap_zalloc_aligned } else { mi::mi_heap_malloc_aligned };
        let Heap(heap) = self.heap.get_or_init(|| self.make_heap()).as_ref()?;
        // SAFETY: the heap is never deleted.
        NonNull::new(unsafe { allocate(heap.as_ptr(), layout.size(), layout.align()) }.cast())
    }

    fn make_heap(&'static self) -> Option<Heap> {
        let (start, this) = (self.pages.at(0), ptr::from_ref(self).cast_mut().cast());
        let (is_committed, is_pinned, is_zero, any_numa_node, is_exclusive) = (false, false, true, -1, true);
        let mut arena = ptr::null_mut();
        // SAFETY: nothing else uses this part of the mapping, and both it and `self` last for ever.
        unsafe {
            let is_managed = mi::mi_manage_memory(
                start,
                ARENA_BYTES,
                is_committed,
                is_pinned,
                is_zero,
                any_numa_node,
                is_exclusive,
                Some(commit),
                this,
                &mut arena,
            );
            is_managed.then(|| NonNull::new(mi::mi_heap_new_in_arena(arena)).map(Heap))?
        }
    }

    fn allocate_large(&self, size_bytes: usize) -> Option<NonNull<u8>> {
        let size_bytes = size_bytes.next_multiple_of(ALIGNMENT_BYTES);
        let mut taken = self.taken.lock().unwrap();
        let start = taken.gaps(&(ARENA_BYTES..FILE_BYTES)).find(|gap| gap.len() >= size_bytes)?.start;
        self.reserve(start..start + size_bytes).then(|| taken.insert(start..start + size_bytes))?;
        NonNull::new(self.pages.at(start).cast())
    }

    /// If not, the block is mimalloc's, wherever it lies.
    #[inline]
    pub fn may_be_large(layout: Layout) -> bool {
        layout.size() >= LARGE_BYTES
    }

    /// Its room is given back by [`SwapFile::release_some`].
    pub fn free_large(&self, block: *mut u8, size_bytes: usize) {
        let start = block.addr() - self.pages.addresses().start;
        self.freed.lock().unwrap().push(start..start + size_bytes.next_multiple_of(ALIGNMENT_BYTES));
    }

    pub fn has_freed(&self) -> bool {
        !self.spare.lock().unwrap().is_empty() || !self.freed.lock().unwrap().is_empty()
    }

    /// Blocks to give back a little of what is freed. Page faults wait meanwhile. Returns false if there was none.
    pub fn release_some(&self) -> bool {
        let large = self.freed.lock().unwrap().pop();
        let Some(Range { start, end }) = large else {
            // Under the lock, or it could be in use again first.
            let mut spare = self.spare.lock().unwrap();
            return spare.pop().map(|part| self.release(part)).is_some();
        };
        let middle = end.min(start + RELEASE_BYTES);
        self.freed.lock().unwrap().extend((middle < end).then_some(middle..end));
        if self.release(start..middle) {
            self.taken.lock().unwrap().remove(start..middle);
        }
        true
    }

    /// As [`mimalloc::collect`].
    pub fn collect(&self, is_forced: bool) {
        if let Some(Some(Heap(heap))) = self.heap.get() {
            // SAFETY: the heap is never deleted.
            unsafe { mi::mi_heap_collect(heap.as_ptr(), is_forced) }
        }
    }

    pub fn used_bytes(&self) -> u64 {
        fstat(&self.pages.file).map_or(0, |status| status.st_blocks as u64 * 512)
    }

    /// How much it could grow, and leave the log its reserve.
    pub fn room_bytes(&self) -> u64 {
        fstatvfs(&self.pages.file).map_or(0, |disk| {
            let [total_bytes, free_bytes] = [disk.f_blocks, disk.f_bavail].map(|it| it.saturating_mul(disk.f_frsize));
            free_bytes.saturating_sub(reserve_bytes(total_bytes))
        })
    }

    /// Blocks until the disk has been given all that is dirty.
    pub fn start_writeback(&self) {
        // SAFETY: it takes no pointers.
        unsafe { libc::sync_file_range(self.pages.file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
    }

    fn reserve(&self, part: Range<usize>) -> bool {
        let (offset, size_bytes) = (part.start as u64, part.len() as u64);
        let reserve = || fallocate(&self.pages.file, FallocateFlags::empty(), offset, size_bytes);
        size_bytes <= self.room_bytes() && rustix::io::retry_on_intr(reserve).is_ok()
    }

    fn release(&self, part: Range<usize>) -> bool {
        // SAFETY: it has been freed, and is not handed out again before this returns.
        unsafe { self.pages.discard(part.clone()) };
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&self.pages.file, flags, part.start as u64, part.len() as u64).is_ok()
    }
}

/// Called by mimalloc before it uses a part of its arena, and once it has done with one. It must not allocate.
unsafe extern "C" fn commit(
    is_wanted: bool,
    start: *mut c_void,
    bytes: usize,
    _: *mut bool,
    swap: *mut c_void,
) -> bool {
    // SAFETY: it is what `make_heap` gave.
    let swap = unsafe { &*swap.cast::<SwapFile>() };
    let start = start.addr() - swap.pages.addresses().start;
    if !is_wanted {
        swap.spare.lock().unwrap().insert(start..start + bytes);
        return true;
    }
    let was_spare = swap.spare.lock().unwrap().remove(start..start + bytes);
    was_spare || swap.reserve(start..start + bytes)
}

#[cfg(test)]
mod tests {
    use std::alloc::GlobalAlloc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    use std::{slice, thread};

    use upwell_link::memory::disk_file;

    use super::*;

    #[test]
    fn blocks_that_the_disk_can_hold_keep_their_bytes_out_of_memory_and_give_their_room_back() {
        let swap: &SwapFile = Box::leak(SwapFile::new(disk_file().unwrap()).unwrap().into());
        assert!(swap.allocate(Layout::array::<u8>(2 * swap.room_bytes() as usize).unwrap(), false).is_none());
        assert_eq!(swap.used_bytes(), 0);
        swap.pages.set_limit(1 << 20);
        for (size_bytes, count) in [(28_000, 2_000), (LARGE_BYTES + 1, 6), (LARGE_BYTES + 1, 6)] {
            let layout = Layout::array::<u8>(size_bytes).unwrap();
            // SAFETY: each block is that large, and is not used once it is freed.
            let fresh =
                |_| unsafe { slice::from_raw_parts_mut(swap.allocate(layout, true).unwrap().as_ptr(), size_bytes) };
            let mut blocks: Vec<_> = (0..count).map(fresh).collect();
            assert!(blocks.iter().all(|block| **block == vec![0; size_bytes]));
            blocks.iter_mut().enumerate().for_each(|(index, block)| block.fill(index as u8));
            assert!(swap.pages.resident_bytes() <= 1 << 20);
            let full_bytes = swap.used_bytes();
            assert!(full_bytes >= (size_bytes * count) as u64);
            for (index, block) in blocks.into_iter().enumerate() {
                assert!(
                    *block == vec![index as u8; size_bytes] && swap.pages.addresses().contains(&block.as_ptr().addr())
                );
                match SwapFile::may_be_large(layout) {
                    true => swap.free_large(block.as_mut_ptr(), size_bytes),
                    // SAFETY: it came from one of mimalloc's heaps.
                    false => unsafe { mimalloc::MiMalloc.dealloc(block.as_mut_ptr(), layout) },
                }
            }
            swap.collect(true);
            while swap.release_some() {}
            assert!(swap.used_bytes() + (40 << 20) < full_bytes, "{} of {full_bytes}", swap.used_bytes());
        }
        threads_and_the_kernel_lose_no_write(swap);
    }

    /// It is no test of its own, since a process has only one swap file.
    fn threads_and_the_kernel_lose_no_write(swap: &'static SwapFile) {
        let block = swap.allocate(Layout::array::<u8>(LARGE_BYTES).unwrap(), true).unwrap();
        // SAFETY: it is that large, and is never freed.
        let words: &[AtomicU64] = unsafe { slice::from_raw_parts(block.as_ptr().cast(), LARGE_BYTES / 8) };
        let counters = || words.iter().step_by(5_000);
        let file = disk_file().unwrap();
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| (0..20).flat_map(|_| counters()).for_each(|it| _ = it.fetch_add(1, Relaxed)));
            }
            for counter in (0..5).flat_map(|_| counters()) {
                let _pin = Pages::pin(counter, 8);
                // SAFETY: it has eight bytes.
                assert_eq!(unsafe { libc::write(file.as_raw_fd(), counter.as_ptr().cast(), 8) }, 8);
            }
        });
        assert!(counters().all(|it| it.load(Relaxed) == 80));
    }
}
