//! What interception keeps for each thread.
//!
//! A library's thread-local variables are allocated at their first use, which may be inside `malloc`. So this lies in
//! two words of the thread's control block, which glibc reserves and never uses: its `unused_vgetcpu_cache`.

use std::cell::Cell;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst, compiler_fence};

use crate::Exemption;

/// From the thread pointer.
pub const OFFSET: usize = 0x38;
/// The values of the selector.
pub const ALLOW: u8 = 0;
pub const BLOCK: u8 = 1;

#[repr(C)]
pub struct Thread {
    /// The kernel reads it at each call.
    pub selector: AtomicU8,
    pub is_in_handler: Cell<bool>,
    /// It has interception, though that may be letting the engine's calls through for the moment.
    pub is_caught: Cell<bool>,
    pub is_claimed: Cell<bool>,
    /// Native code has started it, so nothing records what it computes.
    pub is_foreign: Cell<bool>,
    /// It is foreign, and is not waiting.
    pub is_running: Cell<bool>,
    pub exemption: Cell<Exemption>,
    /// How far its last reading was behind the truth, having been replayed, and of which clock.
    pub lags_wall_clock: Cell<bool>,
    pub lag_ns: Cell<i64>,
}

const _: () = assert!(size_of::<Thread>() <= 2 * size_of::<usize>());

impl Thread {
    #[inline]
    pub fn current<'a>() -> &'a Self {
        let pointer;
        // SAFETY: the ABI has the control block begin with its own address. The reference cannot leave the thread.
        unsafe {
            std::arch::asm!("mov {}, fs:0", out(reg) pointer, options(nostack, readonly, preserves_flags));
            Self::at(pointer)
        }
    }

    /// # Safety
    /// It must be the pointer of this thread, or of one that has yet to start.
    #[inline]
    pub unsafe fn at<'a>(thread_pointer: usize) -> &'a Self {
        // SAFETY: the caller's promise. The words begin as zeros, and only this crate writes to them.
        unsafe { &*std::ptr::with_exposed_provenance(thread_pointer + OFFSET) }
    }

    /// The block may have been an earlier thread's.
    pub fn begin(&self, is_foreign: bool, is_running: bool) {
        self.is_in_handler.set(false);
        self.is_caught.set(true);
        self.is_claimed.set(false);
        self.is_foreign.set(is_foreign);
        self.is_running.set(is_running);
        self.exemption.set(Exemption::None);
        self.lag_ns.set(0);
        self.selector.store(BLOCK, SeqCst);
    }

    #[inline]
    pub fn is_exempted(&self) -> bool {
        self.is_claimed.get() || self.exemption.get() > Exemption::Inputs
    }

    pub fn leave(&self) {
        self.is_caught.set(false);
        self.selector.store(ALLOW, SeqCst);
    }

    /// None of the calls that `work` makes is caught.
    #[inline]
    pub fn exempt<T>(&self, work: impl FnOnce() -> T) -> T {
        use std::sync::atomic::Ordering::Relaxed;
        let before = self.selector.load(Relaxed);
        self.selector.store(ALLOW, Relaxed);
        compiler_fence(SeqCst);
        let outcome = work();
        compiler_fence(SeqCst);
        self.selector.store(before, Relaxed);
        outcome
    }
}
