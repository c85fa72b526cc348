//! Follows the ways in which the program's memory can reach another process with no call that a gate could hold.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use libc::*;

use super::sys::{self, PAGE_BYTES};
use super::{descriptors, libraries, outputs};
use crate::Syscall;
use crate::report::HAS_ESCAPED;

const MAX_MAPS: usize = 256;
/// `multiprocessing` gives one a random name, and tells that only to its children.
const OWN_SEMAPHORE: [u8; 16] = *b"/dev/shm/sem.mp-";

/// A shared map that the program can store to.
struct Map {
    /// 0 if the place is free.
    start: AtomicUsize,
    size_bytes: AtomicUsize,
    /// Only a child could reach it, and none has been started since it was made.
    is_private: AtomicBool,
}

// SAFETY: all zeros is a valid atomic.
static MAPS: [Map; MAX_MAPS] = unsafe { std::mem::zeroed() };
/// No place from here on has ever been taken.
static USED: AtomicUsize = AtomicUsize::new(0);
static LAST_SEMAPHORE: AtomicUsize = AtomicUsize::new(0);
/// There is some such memory that is not among those, and so may be there for good.
static IS_UNLISTED: AtomicBool = AtomicBool::new(false);
/// The kernel may read a buffer long after its call has returned, or a handler may run that could not wait.
static IS_UNGUARDED: AtomicBool = AtomicBool::new(false);
/// Shared maps that are being made, and writes. One that is blocked sends what its buffer holds later.
static CALLS_UNDER_WAY: AtomicUsize = AtomicUsize::new(0);

fn maps() -> impl Iterator<Item = &'static Map> {
    MAPS[..USED.load(SeqCst)].iter().filter(|it| it.start.load(SeqCst) != 0)
}

/// Whether there is any shared map but semaphores, which can pass on no value.
pub fn shares_data() -> bool {
    IS_UNLISTED.load(SeqCst) || maps().any(|it| it.size_bytes.load(SeqCst) != size_of::<sem_t>())
}

/// Whether what the process learnt now could reach another past the gate. The call that makes it so is held after that.
pub fn is_exposed() -> bool {
    !super::is_up()
        || CALLS_UNDER_WAY.load(SeqCst) > 0
        || [&IS_UNLISTED, &IS_UNGUARDED, &HAS_ESCAPED].iter().any(|it| it.load(SeqCst))
        || maps().any(|it| !it.is_private.load(SeqCst))
}

/// Ahead of the gate's wait for a new process.
pub fn expect_child() {
    maps().for_each(|it| it.is_private.store(false, SeqCst));
}

fn is_shared_map(call: &Syscall) -> bool {
    call.number == SYS_mmap && call.arguments[3] as c_int & MAP_SHARED != 0
}

/// Ahead of each call, and of its wait at the gate. Returns whether its end must be shown to [`finish`].
pub fn follow(call: &Syscall) -> bool {
    let descriptor = outputs::written_descriptor(call).or(is_send(call).then_some(call.arguments[0]));
    let is_followed = is_shared_map(call) || descriptor.is_some_and(|it| !descriptors::stays_here(it));
    is_followed.then(|| CALLS_UNDER_WAY.fetch_add(1, SeqCst)).is_some()
}

pub fn is_send(call: &Syscall) -> bool {
    [SYS_sendto, SYS_sendmsg, SYS_sendmmsg].contains(&call.number)
}

/// For an `mmap`. One that is only read may be made writable later.
fn is_writable(call: &Syscall) -> bool {
    let [.., access, flags, descriptor, _] = call.arguments.map(|it| it as c_int);
    // SAFETY: it touches no memory.
    let mode = || unsafe { sys::call(SYS_fcntl, [descriptor as usize, F_GETFL as usize]) } as c_int & O_ACCMODE;
    access & PROT_WRITE != 0 || flags & MAP_ANONYMOUS != 0 || mode() == O_RDWR
}

/// Ahead of each call. Returns whether it may expose the process, and so must wait even if it changes nothing.
pub fn look_at(call: &Syscall) -> bool {
    let [start, size_bytes, third, fourth, ..] = call.arguments;
    let is_unguarded = match call.number {
        SYS_mmap => return is_shared_map(call) && fourth as c_int & MAP_ANONYMOUS == 0 && is_writable(call),
        SYS_munmap if start.is_multiple_of(PAGE_BYTES) => {
            let end = start.saturating_add(size_bytes.div_ceil(PAGE_BYTES).saturating_mul(PAGE_BYTES));
            let is_within = |it: &&Map| {
                let first = it.start.load(SeqCst);
                first >= start && first + it.size_bytes.load(SeqCst) <= end
            };
            maps().filter(is_within).for_each(|it| it.start.store(0, SeqCst));
            false
        }
        SYS_mremap if maps().any(|it| start.wrapping_sub(it.start.load(SeqCst)) < it.size_bytes.load(SeqCst)) => {
            IS_UNLISTED.store(true, SeqCst);
            return true;
        }
        SYS_shmat => {
            IS_UNLISTED.store(true, SeqCst);
            return true;
        }
        SYS_link => {
            let mut name = [0; OWN_SEMAPHORE.len()];
            let is_own = sys::read_memory(call.arguments[1], &mut name) > 0 && name == OWN_SEMAPHORE;
            let semaphore = maps().find(|it| is_own && it.start.load(SeqCst) == LAST_SEMAPHORE.load(SeqCst));
            semaphore.inspect(|it| it.is_private.store(true, SeqCst));
            false
        }
        SYS_vmsplice | SYS_io_submit | SYS_userfaultfd => true,
        SYS_io_uring_setup => call.is_claimed,
        SYS_setsockopt => [size_bytes, third].map(|it| it as c_int) == [SOL_SOCKET, SO_ZEROCOPY],
        SYS_rt_sigaction if [SIGPROF, SIGURG].contains(&(start as c_int)) => {
            let is_native = |[handler]: [usize; 1]| handler > SIG_IGN && libraries::is_programs(handler);
            sys::read_words(size_bytes).is_some_and(is_native)
        }
        _ => false,
    };
    is_unguarded.then(|| IS_UNGUARDED.store(true, SeqCst)).is_some()
}

pub fn finish(call: &Syscall, result: i64) {
    if let Ok(start @ 1..) = usize::try_from(result)
        && is_shared_map(call)
        && is_writable(call)
    {
        add(start, call.arguments[1], call.arguments[3] as c_int & MAP_ANONYMOUS != 0);
    }
    CALLS_UNDER_WAY.fetch_sub(1, SeqCst);
}

fn add(start: usize, size_bytes: usize, is_private: bool) {
    let Some(place) = MAPS.iter().position(|it| it.start.compare_exchange(0, start, SeqCst, SeqCst).is_ok()) else {
        return IS_UNLISTED.store(true, SeqCst);
    };
    MAPS[place].size_bytes.store(size_bytes, SeqCst);
    MAPS[place].is_private.store(is_private, SeqCst);
    USED.fetch_max(place + 1, SeqCst);
    (size_bytes == size_of::<sem_t>()).then(|| LAST_SEMAPHORE.store(start, SeqCst));
}
