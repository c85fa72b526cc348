//! Memory that no image or output snapshot holds, for all that a snapshot allocates.
//!
//! A stopped thread may hold the allocator's lock, and whatever a snapshot wrote to the heap would be part of the next
//! one.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::hint::black_box;
use std::ops::Range;
use std::{io, ptr};

use crate::sys::{PAGE_BYTES, syscall};

/// Above mimalloc's arenas, and below the zone in which a restore builds. Only as much is mapped as is used.
pub const ADDRESSES: Range<usize> = 0x2800_0000_0000..0x2900_0000_0000;
const GROWTH_BYTES: usize = 1 << 20;
const MIN_BLOCK_BYTES: usize = 16;
/// A block of this size gives its pages back as it is freed.
const LARGE_BLOCK_BYTES: usize = 1 << 20;

thread_local!(static IS_INSIDE: Cell<bool> = const { Cell::new(false) });

/// A program that takes output snapshots must wrap its global allocator in this.
pub struct Allocator<A>(pub A);

// SAFETY: each block goes back to where it came from, which its address tells. Only one thread is ever inside.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Allocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promise, and there is an arena while a thread is inside.
        unsafe { if IS_INSIDE.get() { header().take(layout) } else { self.0.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if !IS_INSIDE.get() {
                return self.0.alloc_zeroed(layout);
            }
            let block = header().take(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promise. What is allocated in the arena stays with whoever holds that.
        unsafe { if holds(block) { header().give_back(block, layout) } else { self.0.dealloc(block, layout) } }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if !holds(block) {
                return self.0.realloc(block, layout, bytes);
            }
            let moved = header().take(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, layout.size().min(bytes));
                header().give_back(block, layout);
            }
            moved
        }
    }
}

fn holds(block: *const u8) -> bool {
    ADDRESSES.contains(&block.addr())
}

/// It is at the arena's start. Every block is a power of two in size.
struct Header {
    used_to: usize,
    mapped_to: usize,
    /// For each size, a list through the first words of the free blocks.
    free: [usize; usize::BITS as usize],
}

/// # Safety
/// The caller must hold the arena.
unsafe fn header<'a>() -> &'a mut Header {
    // SAFETY: `Arena::map` wrote it.
    unsafe { &mut *ptr::with_exposed_provenance_mut(ADDRESSES.start) }
}

fn block_bytes(layout: Layout) -> usize {
    layout.size().max(layout.align()).max(MIN_BLOCK_BYTES).next_power_of_two()
}

impl Header {
    fn take(&mut self, layout: Layout) -> *mut u8 {
        let bytes = block_bytes(layout);
        let first = &mut self.free[bytes.ilog2() as usize];
        if *first != 0 && layout.align() <= PAGE_BYTES {
            let block = ptr::with_exposed_provenance_mut::<usize>(*first);
            // SAFETY: it is a free block, so it begins with the address of the next.
            *first = unsafe { block.read() };
            return block.cast();
        }
        let start = self.used_to.next_multiple_of(bytes.min(PAGE_BYTES).max(layout.align()));
        let end = start.saturating_add(bytes);
        if end > self.mapped_to {
            if end > ADDRESSES.end || map(self.mapped_to..end.next_multiple_of(GROWTH_BYTES)).is_err() {
                return ptr::null_mut();
            }
            self.mapped_to = end.next_multiple_of(GROWTH_BYTES);
        }
        self.used_to = end;
        ptr::with_exposed_provenance_mut(start)
    }

    /// # Safety
    /// The block must have been taken with this layout.
    unsafe fn give_back(&mut self, block: *mut u8, layout: Layout) {
        let bytes = block_bytes(layout);
        let first = &mut self.free[bytes.ilog2() as usize];
        // SAFETY: nothing else uses it now.
        unsafe {
            if bytes >= LARGE_BLOCK_BYTES {
                _ = syscall(libc::SYS_madvise, [block.addr(), bytes, libc::MADV_DONTNEED as usize]);
            }
            block.cast::<usize>().write(*first);
        }
        *first = block.expose_provenance();
    }
}

fn map(range: Range<usize>) -> io::Result<()> {
    let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE) as usize;
    let protection = (libc::PROT_READ | libc::PROT_WRITE) as usize;
    // SAFETY: it replaces nothing, and the advice changes no contents.
    unsafe {
        syscall(libc::SYS_mmap, [range.start, range.len(), protection, flags, usize::MAX, 0])?;
        syscall(libc::SYS_madvise, [range.start, range.len(), libc::MADV_DONTFORK as usize]).map(drop)
    }
}

/// The right to use it. A fork or a restored process has no arena, and must forget its copy of this.
pub struct Arena(());

impl Arena {
    pub fn map() -> io::Result<Self> {
        let mapped_to = ADDRESSES.start + GROWTH_BYTES;
        map(ADDRESSES.start..mapped_to)
            .map_err(|error| io::Error::other(format!("no memory for output snapshots: {error}")))?;
        // SAFETY: it has just been mapped, and zeros are a valid header.
        let header = unsafe { header() };
        (header.used_to, header.mapped_to) = (ADDRESSES.start + size_of::<Header>(), mapped_to);
        let mut arena = Arena(());
        // SAFETY: the box does not leave.
        match unsafe { arena.inside(|| holds(&*black_box(Box::new(0_u8)))) } {
            true => Ok(arena),
            false => Err(io::Error::other("the global allocator is not an `upwell_snapshot::Allocator`")),
        }
    }

    /// Has this thread allocate in the arena meanwhile.
    ///
    /// # Safety
    /// Nothing that is allocated may outlive the arena, or be freed by another thread.
    pub unsafe fn inside<T>(&mut self, run: impl FnOnce() -> T) -> T {
        struct Leave;
        impl Drop for Leave {
            fn drop(&mut self) {
                leave();
            }
        }
        let _leave = Leave;
        IS_INSIDE.set(true);
        run()
    }
}

/// For a restored thread, which was inside as the output snapshot was taken.
pub fn leave() {
    IS_INSIDE.set(false);
}

impl Drop for Arena {
    fn drop(&mut self) {
        // SAFETY: nothing in it is used again.
        _ = unsafe { syscall(libc::SYS_munmap, [ADDRESSES.start, header().mapped_to - ADDRESSES.start]) };
    }
}

/// The use of the arena for one pause, whether or not a chain has it.
pub struct Loan(Option<Arena>);

impl Loan {
    /// The caller must have the turn to pause.
    pub fn begin() -> io::Result<Self> {
        // SAFETY: it changes no contents.
        let is_mapped =
            unsafe { syscall(libc::SYS_madvise, [ADDRESSES.start, PAGE_BYTES, libc::MADV_NORMAL as usize]) };
        Ok(Loan(is_mapped.is_err().then(Arena::map).transpose()?))
    }

    /// # Safety
    /// As for [`Arena::inside`].
    pub unsafe fn inside<T>(&mut self, run: impl FnOnce() -> T) -> T {
        let mut lent = std::mem::ManuallyDrop::new(Arena(()));
        // SAFETY: the caller's promise.
        unsafe { self.0.as_mut().unwrap_or(&mut lent).inside(run) }
    }
}

/// For a thread that is inside, and whose fork is to read what it has allocated.
pub fn shown_to_forks<T>(run: impl FnOnce() -> T) -> T {
    assert!(IS_INSIDE.get());
    // SAFETY: the thread holds the arena, and the advice changes no contents.
    let advise = |advice: i32| unsafe {
        _ = syscall(libc::SYS_madvise, [ADDRESSES.start, header().mapped_to - ADDRESSES.start, advice as usize]);
    };
    advise(libc::MADV_DOFORK);
    let outcome = run();
    advise(libc::MADV_DONTFORK);
    outcome
}
