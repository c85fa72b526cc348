//! The state that a hook may keep.
//!
//! A hook runs wherever the program calls the C library: in a fork, in a signal's handler, inside `malloc`, and as a
//! thread ends. Rust's usual statics are not made for that. A lock may be held by a thread that a fork lacks,
//! `parking_lot` allocates as it waits, and a thread's variable with a destructor panics once that has run. So the
//! crates that have hooks refuse those, in their `clippy.toml`, and use these.

#![allow(clippy::disallowed_types, reason = "these are built on them")]

use std::cell::UnsafeCell;
use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError};
use std::thread;
use std::time::Duration;

static FORKS: AtomicU32 = AtomicU32::new(0);

/// It runs as the library is loaded, so every other handler of a fork finds that counted.
#[used]
#[unsafe(link_section = ".init_array")]
static COUNT_FORKS: extern "C" fn() = {
    extern "C" fn in_child() {
        FORKS.fetch_add(1, Ordering::Relaxed);
    }
    extern "C" fn register() {
        // SAFETY: the handler neither waits nor allocates.
        unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
    }
    register
};

/// How many lie between this process and the one that loaded the library.
#[inline]
pub fn forks() -> u32 {
    FORKS.load(Ordering::Relaxed)
}

/// A static behind a lock. A fork inherits its value, unless another thread held the lock just then. The value may then
/// be half changed, so the fork begins afresh. No thread may fork while it holds one.
///
/// To take them all ahead of a fork would be no cure, since that may wait for an output snapshot, which needs them.
pub struct Global<T> {
    mutex: UnsafeCell<MaybeUninit<Mutex<T>>>,
    initial: fn() -> T,
    salvage: fn(&mut T, &mut T),
    /// [`UNUSED`], or else as [`ready_stamp`] gave it. It is one less while a thread is making the lock ready.
    stamp: AtomicU32,
    has_value: UnsafeCell<bool>,
}

const UNUSED: u32 = 0;

#[inline]
fn ready_stamp() -> u32 {
    2 * forks() + 2
}

// SAFETY: the cells are written only by the one thread that has claimed the stamp, before any other may read them.
unsafe impl<T: Send> Sync for Global<T> {}

impl<T> Global<T> {
    /// `initial` must not use this one.
    pub const fn new(initial: fn() -> T) -> Self {
        Self::salvaging(initial, |_, _| ())
    }

    /// For a value with parts that are always whole. `salvage` moves those from a fork's old value to its new one.
    pub const fn salvaging(initial: fn() -> T, salvage: fn(&mut T, &mut T)) -> Self {
        let (mutex, has_value) = (UnsafeCell::new(MaybeUninit::uninit()), UnsafeCell::new(false));
        Global { mutex, initial, salvage, stamp: AtomicU32::new(UNUSED), has_value }
    }

    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.mutex().lock().unwrap_or_else(PoisonError::into_inner)
    }

    #[inline]
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        match self.mutex().try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }

    /// For a signal's handler, which may have interrupted the very thread that holds it.
    pub fn try_lock_for(&self, timeout: Duration) -> Option<MutexGuard<'_, T>> {
        const TICK: Duration = Duration::from_micros(100);
        let try_or_sleep = |_| self.try_lock().or_else(|| (thread::sleep(TICK), None).1);
        (0..=timeout.as_micros() / TICK.as_micros()).find_map(try_or_sleep)
    }

    /// For a thread that must let go of something else while it waits.
    #[inline]
    pub fn mutex(&self) -> &Mutex<T> {
        if self.stamp.load(Ordering::Acquire) != ready_stamp() {
            self.make_ready();
        }
        // SAFETY: it has a value, which is not replaced again in this process.
        unsafe { (*self.mutex.get()).assume_init_ref() }
    }

    #[cold]
    fn make_ready(&self) {
        let (ready, claimed) = (ready_stamp(), ready_stamp() - 1);
        let claim = |stamp| (stamp < claimed).then_some(claimed);
        while let Err(stamp) = self.stamp.fetch_update(Ordering::Acquire, Ordering::Acquire, claim) {
            if stamp == ready {
                return;
            }
            thread::yield_now();
        }
        // SAFETY: no other thread of this process has come past the stamp, and the one that forked held no guard. The
        // old value is not dropped.
        unsafe {
            let (mutex, has_value) = (&mut *self.mutex.get(), self.has_value.get());
            if !*has_value || matches!(mutex.assume_init_ref().try_lock(), Err(TryLockError::WouldBlock)) {
                let mut value = (self.initial)();
                if has_value.replace(false) {
                    let old = mutex.assume_init_mut().get_mut().unwrap_or_else(PoisonError::into_inner);
                    (self.salvage)(old, &mut value);
                }
                std::sync::atomic::fence(Ordering::Release);
                mutex.write(Mutex::new(value));
                std::sync::atomic::fence(Ordering::Release);
                has_value.write(true);
            }
        }
        self.stamp.store(ready, Ordering::Release);
    }
}

/// As `thread_local!`, for constants with no destructor. Whatever they own is left to a [`ThreadEnd`].
#[macro_export]
macro_rules! per_thread {
    ($($(#[$attribute:meta])* $visibility:vis static $name:ident: $type:ty = const $value:block;)+) => {$(
        const _: () = assert!(!::std::mem::needs_drop::<$type>(), "a hook may run after a thread's destructors");
        #[allow(clippy::disallowed_methods, reason = "it has no destructor")]
        $(#[$attribute])*
        $visibility const $name: ::std::thread::LocalKey<$type> = {
            ::std::thread_local!(static KEY: $type = const $value);
            KEY
        };
    )+};
}

/// Cleans up after each thread that has asked for that, even from another library's destructor.
pub struct ThreadEnd {
    clean_up: fn(),
    key: AtomicU32,
}

const NO_KEY: libc::pthread_key_t = libc::pthread_key_t::MAX;

impl ThreadEnd {
    pub const fn new(clean_up: fn()) -> Self {
        ThreadEnd { clean_up, key: AtomicU32::new(NO_KEY) }
    }

    /// For the calling thread.
    pub fn expect(&'static self) {
        extern "C" fn run(end: *mut c_void) {
            // SAFETY: the key is only ever given a static one.
            (unsafe { &*end.cast::<ThreadEnd>() }.clean_up)();
        }
        let mut key = self.key.load(Ordering::Acquire);
        // SAFETY: a key is only written to the local variable, and is never deleted. Two threads may each make one.
        unsafe {
            if key == NO_KEY && libc::pthread_key_create(&mut key, Some(run)) == 0 {
                self.key.store(key, Ordering::Release);
            }
            libc::pthread_setspecific(key, (&raw const *self).cast());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn status_of_fork(work: fn() -> i32) -> i32 {
        let mut status = 0;
        // SAFETY: the child only uses what is under test, and ends at once.
        unsafe {
            let child = libc::fork();
            if child == 0 {
                libc::alarm(60);
                libc::_exit(work());
            }
            libc::waitpid(child, &mut status, 0);
        }
        assert!(libc::WIFEXITED(status));
        libc::WEXITSTATUS(status)
    }

    #[test]
    fn a_fork_inherits_a_value_unless_another_thread_held_it() {
        static VALUE: Global<i32> = Global::new(|| 1);
        *VALUE.lock() = 2;
        assert_eq!(status_of_fork(|| *VALUE.lock()), 2);
        let ((held, is_held), (forked, has_forked)) = (mpsc::channel(), mpsc::channel::<()>());
        let holder = thread::spawn(move || {
            let _guard = VALUE.lock();
            held.send(()).unwrap();
            _ = has_forked.recv();
        });
        is_held.recv().unwrap();
        assert_eq!(status_of_fork(|| *VALUE.lock()), 1);
        drop(forked);
        holder.join().unwrap();
        assert_eq!(*VALUE.lock(), 2);
    }

    #[test]
    fn a_thread_is_cleaned_up_after_though_it_asks_only_as_it_ends() {
        static CLEANED: AtomicU32 = AtomicU32::new(0);
        static LATE: ThreadEnd = ThreadEnd::new(|| _ = CLEANED.fetch_add(1, Ordering::SeqCst));
        static FIRST: ThreadEnd = ThreadEnd::new(|| LATE.expect());
        thread::spawn(|| FIRST.expect()).join().unwrap();
        assert_eq!(CLEANED.load(Ordering::SeqCst), 1);
    }
}
