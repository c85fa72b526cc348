//! A fork has only one thread, so it would wait for ever for a lock that another held just then. It frees these.
//!
//! To take them all ahead of the fork would be no cure, since interception may have that wait for an output snapshot,
//! which needs them.

use std::cell::UnsafeCell;
use std::ops::Deref;

/// For a lock that forks use, and that some thread takes without the interpreter's.
pub struct ForkSafe<Lock>(UnsafeCell<Lock>);

// SAFETY: it is changed only while the process has one thread.
unsafe impl<Lock: Sync> Sync for ForkSafe<Lock> {}

impl<Lock> ForkSafe<Lock> {
    pub const fn new(lock: Lock) -> Self {
        ForkSafe(UnsafeCell::new(lock))
    }

    /// `renew` gives a new lock if the old is held. That is not dropped, since its contents may be half changed.
    ///
    /// # Safety
    /// The process must have one thread, which has no guard of this lock.
    pub unsafe fn reset(&self, renew: impl FnOnce(&mut Lock) -> Option<Lock>) {
        // SAFETY: the caller's promise.
        unsafe {
            if let Some(new) = renew(&mut *self.0.get()) {
                self.0.get().write(new);
            }
        }
    }
}

impl<Lock> Deref for ForkSafe<Lock> {
    type Target = Lock;

    fn deref(&self) -> &Lock {
        // SAFETY: nobody is using it during a reset.
        unsafe { &*self.0.get() }
    }
}

pub fn watch() {
    extern "C" fn in_child() {
        // SAFETY: a new fork has one thread, and nothing forks while it holds one of these.
        unsafe {
            // It then knows of no files of its own, as one that was spawned does not.
            super::WORK_ITEM.reset(|lock| lock.is_locked().then(|| super::NO_WORK_ITEM.into()));
            super::notes::reset_in_fork();
            super::displaced::reset_in_fork();
            super::lost::reset_in_fork();
            super::mapped::reset_in_fork();
        }
    }
    // SAFETY: the handler neither waits nor allocates.
    unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
}
