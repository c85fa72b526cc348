//! Accounts for the files whose use no replay minds: what is installed, what never left the process, and its output.
//!
//! A descriptor is judged as it is made, so such a call is made here. Any other descriptor is unknown.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::SeqCst};

use libc::*;

use super::paths::{self, Place};
use super::sys::{self, address_mut, read_memory, read_words};
use crate::{Effect, Syscall, Verdict};

const UNKNOWN: u8 = 0;
/// It is open only for reading.
const INSTALLED: u8 = 1;
/// A pipe or the like, of which no other process has an end.
const PRIVATE: u8 = 2;
/// What is written to it is only ever shown to people, or is thrown away.
const SINK: u8 = 3;
const MAX_DESCRIPTORS: usize = 16384;
const MAX_POLLED: usize = 64;

static KINDS: [AtomicU8; MAX_DESCRIPTORS] = [const { AtomicU8::new(UNKNOWN) }; MAX_DESCRIPTORS];
/// If so, to close any file may release a lock.
static HAS_LOCKED: AtomicBool = AtomicBool::new(false);

pub fn adopt_standard_streams() {
    (0..3).for_each(|descriptor| mark(descriptor, SINK));
}

/// A child is being started, or descriptors may be sent away.
pub fn share_all() {
    KINDS.iter().filter(|kind| kind.load(SeqCst) == PRIVATE).for_each(|kind| kind.store(UNKNOWN, SeqCst));
}

fn kind_of(descriptor: usize) -> u8 {
    KINDS.get(descriptor as u32 as usize).map_or(UNKNOWN, |kind| kind.load(SeqCst))
}

fn mark(descriptor: usize, kind: u8) {
    KINDS.get(descriptor as u32 as usize).inspect(|it| it.store(kind, SeqCst));
}

/// Call it for each call that names a file and is to be made, whoever else accounts for that.
pub fn judge(call: &Syscall) -> Verdict {
    let [first, second, third, fourth, fifth, _] = call.arguments;
    let accounted_if = |is_accounted| if is_accounted { Verdict::Accounted } else { Verdict::Unknown };
    let is_known = |descriptor| kind_of(descriptor) != UNKNOWN;
    let is_lock = [F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW].contains(&(second as c_int));
    match call.number {
        SYS_open => open(call, AT_FDCWD as usize, first),
        SYS_openat => open(call, first, second),
        SYS_stat | SYS_lstat | SYS_access | SYS_readlink | SYS_statfs => {
            accounted_if(kind_at(AT_FDCWD as usize, first) != UNKNOWN)
        }
        SYS_newfstatat | SYS_statx | SYS_faccessat | SYS_faccessat2 | SYS_readlinkat => {
            accounted_if(kind_at(first, second) != UNKNOWN)
        }
        SYS_eventfd | SYS_eventfd2 | SYS_epoll_create | SYS_epoll_create1 => make(call, PRIVATE),
        SYS_pipe | SYS_pipe2 => make_pair(call, first),
        SYS_socketpair if second as c_int & !(SOCK_CLOEXEC | SOCK_NONBLOCK) == SOCK_STREAM => make_pair(call, fourth),
        SYS_dup => make(call, kind_of(first)),
        SYS_fcntl if [F_DUPFD, F_DUPFD_CLOEXEC].contains(&(second as c_int)) => make(call, kind_of(first)),
        SYS_dup2 | SYS_dup3 => {
            let is_unnoticed = closes_unnoticed(second);
            mark(second, kind_of(first));
            accounted_if(is_unnoticed)
        }
        SYS_close => {
            let is_unnoticed = closes_unnoticed(first);
            mark(first, UNKNOWN);
            accounted_if(is_unnoticed)
        }
        SYS_close_range => {
            (first as u32 as usize..=(second as u32 as usize).min(MAX_DESCRIPTORS)).for_each(|it| mark(it, UNKNOWN));
            Verdict::Unknown
        }
        SYS_epoll_ctl if !is_known(third) && second as c_int != EPOLL_CTL_DEL => {
            mark(first, UNKNOWN);
            Verdict::Unknown
        }
        SYS_flock | SYS_fcntl if call.number == SYS_flock || is_lock => {
            HAS_LOCKED.store(true, SeqCst);
            Verdict::Unknown
        }
        SYS_sendmsg | SYS_sendmmsg => {
            share_all();
            Verdict::Unknown
        }
        SYS_mmap => accounted_if(is_known(fifth)),
        SYS_poll | SYS_ppoll => accounted_if(are_polled_known(first, second as u32 as usize)),
        SYS_select | SYS_pselect6 => {
            accounted_if([second, third, fourth].iter().all(|set| are_selected_known(*set, first as u32 as usize)))
        }
        SYS_read | SYS_readv | SYS_pread64 | SYS_preadv | SYS_preadv2 | SYS_write | SYS_writev | SYS_lseek
        | SYS_fstat | SYS_fstatfs | SYS_getdents64 | SYS_fcntl | SYS_ioctl | SYS_sendto | SYS_recvfrom
        | SYS_recvmsg | SYS_shutdown | SYS_getsockname | SYS_getpeername | SYS_getsockopt | SYS_epoll_wait
        | SYS_epoll_pwait | SYS_epoll_pwait2 | SYS_fsync | SYS_fdatasync => accounted_if(is_known(first)),
        _ => Verdict::Unknown,
    }
}

fn kind_at(folder: usize, path: usize) -> u8 {
    match paths::place_of(path) {
        Place::Installed => INSTALLED,
        Place::Sink => SINK,
        Place::Empty => kind_of(folder),
        Place::Relative if kind_of(folder) == INSTALLED => INSTALLED,
        Place::Relative | Place::Elsewhere => UNKNOWN,
    }
}

fn open(call: &Syscall, folder: usize, path: usize) -> Verdict {
    match kind_at(folder, path) {
        SINK => make(call, SINK),
        INSTALLED if call.effect() == Effect::Input => make(call, INSTALLED),
        _ => Verdict::Unknown,
    }
}

fn make(call: &Syscall, kind: u8) -> Verdict {
    // SAFETY: it is the program's own call.
    let result = unsafe { call.perform() };
    mark(result as usize, kind);
    Verdict::Answer(result)
}

fn make_pair(call: &Syscall, ends: usize) -> Verdict {
    // SAFETY: it is the program's own call.
    let result = unsafe { call.perform() };
    if let Some([both]) = read_words(ends).filter(|_| result == 0) {
        [both, both >> 32].into_iter().for_each(|end| mark(end, PRIVATE));
    }
    Verdict::Answer(result)
}

fn closes_unnoticed(descriptor: usize) -> bool {
    // SAFETY: all zeros is a valid status, and only that is written to.
    let kind_of_file = || unsafe {
        let mut status: stat = std::mem::zeroed();
        (sys::call(SYS_fstat, [descriptor, address_mut(&mut status)]) == 0).then_some(status.st_mode & S_IFMT)
    };
    kind_of(descriptor) != UNKNOWN
        || kind_of_file().is_none_or(|kind| [S_IFREG, S_IFDIR].contains(&kind) && !HAS_LOCKED.load(SeqCst))
}

fn are_polled_known(entries: usize, count: usize) -> bool {
    let is_known = |[entry]: [usize; 1]| (entry as c_int) < 0 || kind_of(entry) != UNKNOWN;
    count <= MAX_POLLED
        && (0..count).all(|index| read_words(entries + index * size_of::<pollfd>()).is_some_and(is_known))
}

fn are_selected_known(set: usize, count: usize) -> bool {
    let mut bits = [0; FD_SETSIZE / 8];
    let Some(bits) = bits.get_mut(..count.div_ceil(8)) else { return false };
    read_memory(set, bits);
    (0..count).all(|descriptor| bits[descriptor / 8] >> (descriptor % 8) & 1 == 0 || kind_of(descriptor) != UNKNOWN)
}
