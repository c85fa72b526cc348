//! Follows the memory that the program can store to and that another process may read, since no call shows a store.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use libc::*;

use super::sys::{self, PAGE_BYTES};
use crate::Syscall;

const MAX_MAPS: usize = 256;

struct Map {
    /// 0 if the place is free.
    start: AtomicUsize,
    size_bytes: AtomicUsize,
}

static MAPS: [Map; MAX_MAPS] = [const { Map { start: AtomicUsize::new(0), size_bytes: AtomicUsize::new(0) } }; _];
/// No place from here on has ever been taken.
static USED: AtomicUsize = AtomicUsize::new(0);
/// There is some such memory that is not among those, and so may be there for good.
static IS_UNLISTED: AtomicBool = AtomicBool::new(false);

fn maps() -> impl Iterator<Item = &'static Map> {
    MAPS[..USED.load(SeqCst)].iter().filter(|it| it.start.load(SeqCst) != 0)
}

/// Whether there is any but semaphores, which can pass on no value.
pub fn shares_data() -> bool {
    IS_UNLISTED.load(SeqCst) || maps().any(|it| it.size_bytes.load(SeqCst) != size_of::<sem_t>())
}

/// For an `mmap`. One that is only read may be made writable later.
pub fn is_map(call: &Syscall) -> bool {
    let [.., access, flags, descriptor, _] = call.arguments.map(|it| it as c_int);
    // SAFETY: it touches no memory.
    let mode = || unsafe { sys::call(SYS_fcntl, [descriptor as usize, F_GETFL as usize]) } as c_int & O_ACCMODE;
    flags & MAP_SHARED != 0 && (access & PROT_WRITE != 0 || flags & MAP_ANONYMOUS != 0 || mode() == O_RDWR)
}

/// Ahead of each call. Returns whether its result must be shown to [`finish`].
pub fn look_at(call: &Syscall) -> bool {
    let [start, size_bytes, ..] = call.arguments;
    match call.number {
        SYS_mmap => return is_map(call),
        SYS_munmap if start.is_multiple_of(PAGE_BYTES) => {
            let end = start.saturating_add(size_bytes.div_ceil(PAGE_BYTES).saturating_mul(PAGE_BYTES));
            let is_within = |it: &&Map| {
                let first = it.start.load(SeqCst);
                first >= start && first + it.size_bytes.load(SeqCst) <= end
            };
            maps().filter(is_within).for_each(|it| it.start.store(0, SeqCst));
        }
        SYS_mremap if maps().any(|it| start.wrapping_sub(it.start.load(SeqCst)) < it.size_bytes.load(SeqCst)) => {
            IS_UNLISTED.store(true, SeqCst)
        }
        SYS_shmat => IS_UNLISTED.store(true, SeqCst),
        _ => {}
    }
    false
}

pub fn finish(call: &Syscall, result: i64) {
    let Ok(start @ 1..) = usize::try_from(result) else { return };
    let Some(place) = MAPS.iter().position(|it| it.start.compare_exchange(0, start, SeqCst, SeqCst).is_ok()) else {
        return IS_UNLISTED.store(true, SeqCst);
    };
    MAPS[place].size_bytes.store(call.arguments[1], SeqCst);
    USED.fetch_max(place + 1, SeqCst);
}
