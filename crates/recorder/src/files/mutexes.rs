//! Robust mutexes in a file that processes map, such as LMDB's lock for writers. They die with their holder as file
//! locks do, so a restored process takes them again. The kernel knows of them by a list that each thread keeps.

use std::ptr;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use rustix::thread::{Pid, gettid};
use upwell_interpose::read_memory;

const OWNER: u32 = 0x3fff_ffff;
const HAS_WAITERS: u32 = 0x8000_0000;

/// The one that a thread has locked last. The rest of its list lies in memory that others may have written since.
pub struct Held {
    thread: u32,
    head: usize,
    link: usize,
    offset: isize,
}

pub fn held() -> impl Iterator<Item = Held> {
    upwell_proc::threads("self").filter_map(|id| Held::by(id.cast_unsigned()))
}

pub fn is_any_held_here() -> bool {
    const THIS_THREAD: u32 = 0;
    Held::by(THIS_THREAD).is_some()
}

/// The C library notes a thread's ID before it waits. So one that has been restored meanwhile takes the mutex under
/// its `former` ID, for which neither it nor the kernel could give that up.
///
/// # Safety
/// The whole mutex must be mapped for writing.
pub unsafe fn renew_owner(mutex: *mut u32, former: Pid) {
    let [former, present] = [former, gettid()].map(|it| it.as_raw_pid().cast_unsigned());
    let renew = |word| (former != present && word & OWNER == former).then_some(word & !OWNER | present);
    // SAFETY: the caller's promise. Only its owner writes to any of it but the first word.
    unsafe {
        if AtomicU32::from_ptr(mutex).fetch_update(SeqCst, SeqCst, renew).is_ok() {
            _ = AtomicU32::from_ptr(mutex.add(2)).compare_exchange(former, present, SeqCst, SeqCst);
        }
    }
}

impl Held {
    fn by(thread: u32) -> Option<Self> {
        let (mut head, mut head_bytes, mut words) = (0_usize, 0_usize, [[0; 8]; 2]);
        // SAFETY: it writes only those two.
        unsafe { libc::syscall(libc::SYS_get_robust_list, thread, &raw mut head, &raw mut head_bytes) };
        (head != 0 && read_memory(head, words.as_flattened_mut()) == size_of_val(&words)).then_some(())?;
        let [link, offset] = words.map(usize::from_ne_bytes);
        (link != head && link % 2 == 0).then_some(Held { thread, head, link, offset: offset.cast_signed() })
    }

    pub fn address(&self) -> usize {
        self.link.wrapping_add_signed(self.offset)
    }

    /// Leaves it as the C library does. False if another process has it, which none can if this one `is_alone`.
    ///
    /// # Safety
    /// The whole mutex must be mapped for writing.
    pub unsafe fn try_to_take(&self, is_alone: bool) -> bool {
        let start = ptr::with_exposed_provenance_mut::<u32>(self.address());
        // SAFETY: the caller's promise. Only its owner writes to any of it but the first word.
        unsafe {
            let take = |word| {
                (word & OWNER == 0 || (is_alone && word & OWNER != self.thread))
                    .then_some(word & HAS_WAITERS | self.thread)
            };
            if let Err(word) = AtomicU32::from_ptr(start).fetch_update(SeqCst, SeqCst, take) {
                return word & OWNER == self.thread;
            }
            let count_owner_and_users = [1, self.thread, 1];
            start.add(1).cast::<[u32; 3]>().write(count_owner_and_users);
            ptr::with_exposed_provenance_mut::<usize>(self.link).sub(1).cast::<[usize; 2]>().write([self.head; 2]);
        }
        true
    }
}
