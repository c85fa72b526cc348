//! Chooses between memory and the swap file for each allocation.

use std::alloc::{GlobalAlloc, Layout};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::ptr::{self, NonNull};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread::Thread;

use mimalloc::MiMalloc;

use super::swap::SwapFile;

/// A block of this size is likely to be a payload, which is written once and seldom read. Those are swapped first.
const PAYLOAD_BYTES: usize = 1 << 10;
/// One part in this many of the budget is kept for smaller blocks.
const SMALL_BLOCKS_RATIO: u64 = 4;
/// The process is measured each time that payloads have come to this much, whichever thread is allocating.
const STRIDE_BYTES: u64 = 4 << 20;
/// With less room than this on its disk, the swap file is not tried.
pub const MIN_ROOM_BYTES: u64 = 64 << 20;

/// Smaller blocks go straight to memory. So this is all that the budget costs those, or a process that is no node.
static WATCHED_FROM_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static BUDGET: OnceLock<Budget> = OnceLock::new();

/// A node keeps to its budget only if this is its program's global allocator.
pub struct Allocator;

pub struct Budget {
    pub swap: SwapFile,
    statm: Statm,
    pub limit_bytes: AtomicU64,
    unmeasured_bytes: AtomicU64,
    is_swapping: AtomicBool,
    pub pager: Thread,
}

impl Budget {
    pub fn get() -> Option<&'static Self> {
        BUDGET.get()
    }

    /// It holds for as long as the process lives.
    pub fn impose(swap: SwapFile, statm: Statm, first_bytes: u64, pager: Thread) {
        let (limit_bytes, unmeasured_bytes, is_swapping) = (first_bytes.into(), 0.into(), false.into());
        BUDGET
            .get_or_init(|| Budget { swap, statm, limit_bytes, unmeasured_bytes, is_swapping, pager })
            .set(first_bytes);
    }

    /// Half as much again is for pages of the swap file.
    pub fn set(&self, limit_bytes: u64) {
        self.swap.pages.set_limit(limit_bytes / 2);
        self.limit_bytes.store(limit_bytes, Relaxed);
        self.review(0);
    }

    /// Decides where blocks go from now on. Returns whether a payload of this size should be swapped.
    fn review(&self, size_bytes: u64) -> bool {
        let (own_bytes, limit_bytes) = (self.statm.own_bytes(), self.limit_bytes.load(Relaxed));
        let payload_limit_bytes = limit_bytes - limit_bytes / SMALL_BLOCKS_RATIO;
        let swaps = own_bytes + size_bytes > payload_limit_bytes && self.swap.room_bytes() >= MIN_ROOM_BYTES;
        self.unmeasured_bytes.store(0, Relaxed);
        self.is_swapping.store(swaps && own_bytes > payload_limit_bytes, Relaxed);
        WATCHED_FROM_BYTES.store(if swaps && own_bytes > limit_bytes { 0 } else { PAYLOAD_BYTES }, Relaxed);
        if swaps {
            self.pager.unpark();
        }
        swaps
    }
}

#[inline]
fn is_watched(size_bytes: usize) -> bool {
    size_bytes >= WATCHED_FROM_BYTES.load(Relaxed)
}

/// `None` if it is to be in memory.
#[inline(never)]
fn allocate_beyond_budget(layout: Layout, is_zeroed: bool) -> Option<NonNull<u8>> {
    let (budget, size_bytes) = (Budget::get()?, layout.size() as u64);
    let is_due = budget.unmeasured_bytes.fetch_add(size_bytes, Relaxed).saturating_add(size_bytes) >= STRIDE_BYTES;
    let swaps = if is_due { budget.review(size_bytes) } else { budget.is_swapping.load(Relaxed) };
    swaps.then(|| budget.swap.allocate(layout, is_zeroed))?
}

pub fn is_swapped(block: *const u8) -> bool {
    Budget::get().is_some_and(|budget| budget.swap.pages.addresses().contains(&block.addr()))
}

pub fn swapped_bytes() -> u64 {
    Budget::get().map_or(0, |budget| budget.swap.used_bytes())
}

// SAFETY: a large block of the swap file goes back there. Every other is from one of mimalloc's heaps.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if is_watched(layout.size())
            && let Some(block) = allocate_beyond_budget(layout, false)
        {
            return block.as_ptr();
        }
        // SAFETY: the caller's promise.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if is_watched(layout.size())
            && let Some(block) = allocate_beyond_budget(layout, true)
        {
            return block.as_ptr();
        }
        // SAFETY: the caller's promise.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if SwapFile::may_be_large(layout)
            && is_swapped(block)
            && let Some(budget) = Budget::get()
        {
            budget.swap.free_large(block, layout.size());
            return budget.pager.unpark();
        }
        // SAFETY: the caller's promise.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: the caller's promises, and a new block overlaps no other.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(size_bytes, layout.align());
            // mimalloc refuses to move a block from one of its heaps to another.
            let moved = if is_swapped(block) {
                self.alloc(new_layout)
            } else if is_watched(size_bytes)
                && let Some(moved) = allocate_beyond_budget(new_layout, false)
            {
                moved.as_ptr()
            } else {
                return MiMalloc.realloc(block, layout, size_bytes);
            };
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, layout.size().min(size_bytes));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// It is kept open, so that reading it neither allocates nor needs a descriptor.
pub struct Statm(File);

impl Statm {
    pub fn open() -> io::Result<Self> {
        File::open("/proc/self/statm").map(Statm)
    }

    /// What is resident, and belongs to no file, nor to the swap file.
    pub fn own_bytes(&self) -> u64 {
        let mut text = [0; 128];
        let length = self.0.read_at(&mut text, 0).unwrap_or(0);
        let mut words = str::from_utf8(&text[..length]).unwrap_or_default().split_whitespace().skip(1);
        let [resident, shared] = [(); 2].map(|()| words.next().and_then(|it| it.parse::<u64>().ok()).unwrap_or(0));
        let loaded_bytes = Budget::get().map_or(0, |budget| budget.swap.pages.resident_bytes());
        (resident.saturating_sub(shared) * rustix::param::page_size() as u64).saturating_sub(loaded_bytes)
    }
}
