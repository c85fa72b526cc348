//! Weighs a thing by dropping it, and counting what the allocator is given back.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

thread_local! {
    static FREED_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct Scales;

#[global_allocator]
static ALLOCATOR: Scales = Scales;

// SAFETY: every call is passed on unchanged, and the counter neither allocates nor unwinds.
unsafe impl GlobalAlloc for Scales {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are those that mimalloc asks for.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above, and the block came from mimalloc.
        unsafe { MiMalloc.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        FREED_BYTES.set(FREED_BYTES.get().wrapping_add(layout.size()));
        // SAFETY: as above.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

/// The bytes of heap that `thing` alone was keeping.
pub fn weigh<T>(thing: T) -> usize {
    let before = FREED_BYTES.get();
    drop(thing);
    FREED_BYTES.get().wrapping_sub(before)
}
