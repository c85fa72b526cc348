//! Follows threads from their start, and notes that a native library's has run.
//!
//! Nothing records what such a *foreign* thread computes, or when. It counts as running from the end of one wait to the
//! beginning of the next, so a pool that has no work is never noted.

use std::ffi::c_int;
use std::sync::atomic::Ordering::SeqCst;

use super::libraries::Library;
use super::sys::read_words;
use super::thread::Thread;
use super::{children, descriptors, libraries, stubs};
use crate::Syscall;
use crate::report::{self, HAS_ESCAPED, RUNNING_THREADS, THREAD_ESCAPED, THREAD_RAN};

/// glibc keeps the function that a thread begins with in this much of its control block.
const CONTROL_BLOCK_WORDS: usize = 256;
/// The threads of OpenMP, BLAS and XLA only work out shares of what they are given, and a replay gives them the same.
const COMPUTING_POOLS: [&str; 6] =
    ["libgomp", "libomp", "libiomp", "libopenblas", "libscipy_openblas", "libjax_common"];

/// For a call that starts a thread or a process.
pub struct Start {
    flags: usize,
    thread_pointer: usize,
}

impl Start {
    pub fn of(call: &Syscall) -> Option<Self> {
        let (flags, thread_pointer) = match call.number {
            libc::SYS_fork => (0, 0),
            libc::SYS_vfork => ((libc::CLONE_VM | libc::CLONE_VFORK) as usize, 0),
            libc::SYS_clone => (call.arguments[0], call.arguments[4]),
            libc::SYS_clone3 => read_words(call.arguments[0]).map(|it: [usize; 8]| (it[0], it[7]))?,
            _ => return None,
        };
        Some(Start { flags, thread_pointer })
    }

    fn has(&self, flag: c_int) -> bool {
        self.flags & flag as usize != 0
    }

    pub fn is_thread(&self) -> bool {
        self.has(libc::CLONE_THREAD)
    }

    /// Where to make the call. `None` if that cannot be done under interception.
    pub fn stub(&self, call: &Syscall, stack: usize) -> Option<usize> {
        if self.is_thread() && self.has_control_block() {
            let is_foreign = !self.begins_in_known_code();
            // One that a library starts as it is loaded, or for a shim, is on its way to wait for work.
            let is_running = is_foreign && !call.is_claimed;
            if is_running {
                report::note_at(THREAD_RAN, call.caller, stack);
            }
            // SAFETY: the thread has yet to start.
            unsafe { Thread::at(self.thread_pointer) }.begin(is_foreign, is_running);
            return stubs::for_new_thread(call.caller);
        }
        descriptors::share_all();
        if self.has(libc::CLONE_VM) && !self.has(libc::CLONE_VFORK) {
            escape(stack);
        }
        if self.has(libc::CLONE_VFORK) {
            children::prepare(); // For glibc's `fork` that has been done already.
        }
        stubs::for_new_process(call.caller, !self.has(libc::CLONE_FILES) && children::is_wanted(call))
    }

    /// One of glibc's, which has its own address twice.
    fn has_control_block(&self) -> bool {
        let is_own = |[first, _, third]: [usize; 3]| first == self.thread_pointer && third == first;
        self.has(libc::CLONE_SETTLS) && read_words(self.thread_pointer).is_some_and(is_own)
    }

    /// The loader's list may be asked, since `pthread_create` has just taken stronger locks.
    fn begins_in_known_code(&self) -> bool {
        // SAFETY: glibc's control block is larger than that.
        let words = unsafe { &*std::ptr::with_exposed_provenance::<[usize; CONTROL_BLOCK_WORDS]>(self.thread_pointer) };
        let begins_in = |library: &Library| words.iter().any(|word| library.code.contains(word));
        let mut is_known = begins_in(&libraries::get().interpreter) || begins_in(&libraries::get().engine);
        if !is_known {
            libraries::for_each(|path, library| {
                let name = path.rsplit(|byte| *byte == b'/').next().unwrap_or_default();
                is_known |= COMPUTING_POOLS.iter().any(|it| name.starts_with(it.as_bytes())) && begins_in(&library);
            });
        }
        is_known
    }
}

/// Something shares this process's memory whose calls cannot be caught.
pub fn escape(stack: usize) {
    HAS_ESCAPED.store(true, SeqCst);
    report::note_at(THREAD_ESCAPED, 0, stack);
}

/// The thread is about to wait, or to end.
pub fn handle_rest(thread: &Thread, stack: usize) {
    if thread.is_running.replace(false) {
        report::note_at(THREAD_RAN, 0, stack);
        RUNNING_THREADS.fetch_sub(1, SeqCst);
    }
}

/// Its wait has ended.
pub fn handle_wake(thread: &Thread, stack: usize) {
    if !thread.is_running.replace(true) {
        RUNNING_THREADS.fetch_add(1, SeqCst);
        report::note_at(THREAD_RAN, 0, stack);
    }
}
