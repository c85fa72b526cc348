//! Accounts for the files whose use no replay minds: what is installed, what never left the process, and its output.
//!
//! A descriptor is judged as it is made, so such a call is made here. Any other descriptor is unknown.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::c_int;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::SeqCst};

use libc::*;

use self::Kind::*;
use super::paths::{self, Place};
use super::sys::{self, address_mut, read_memory, read_words};
use crate::{Effect, Syscall, Verdict, report};

#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
enum Kind {
    Unknown,
    /// It is open only for reading.
    Installed,
    /// A pipe or the like, of which no other process has an end.
    Private,
    /// What is written to it is thrown away...
    Sink,
    /// ...or is only ever shown to people.
    Output,
    /// A file that a shim has given to native code. A replay is given what it held...
    Recorded,
    /// ...and may as well write this one again, since it was begun afresh.
    Rewritten,
    /// A socket that a shim has connected. A client asks whether that is still there before each request.
    Followed,
}

const ALL_KINDS: [Kind; 8] = [Unknown, Installed, Private, Sink, Output, Recorded, Rewritten, Followed];
const MAX_DESCRIPTORS: usize = 16384;
const MAX_POLLED: usize = 64;

static KINDS: [AtomicU8; MAX_DESCRIPTORS] = [const { AtomicU8::new(Unknown as u8) }; MAX_DESCRIPTORS];
/// If so, to close any file may release a lock that nobody has accounted for.
static HAS_LOCKED: AtomicBool = AtomicBool::new(false);

/// What is written there is only shown to people.
pub fn mark_as_output(descriptor: c_int) {
    mark(descriptor as usize, Output);
}

/// Only the engine reads what is written there, even once the process has children.
pub fn mark_as_sink(descriptor: c_int) {
    mark(descriptor as usize, Sink);
}

/// A replay will read the same from this file, until it is closed. `with_writes`, it will also make it afresh.
pub fn mark_as_recorded(descriptor: c_int, with_writes: bool) {
    mark(descriptor as usize, if with_writes { Rewritten } else { Recorded });
}

/// For an observer that answers a `close` itself.
pub fn mark_as_closed(descriptor: c_int) {
    mark(descriptor as usize, Unknown);
}

pub fn is_unknown(descriptor: c_int) -> bool {
    kind_of(descriptor as usize) == Unknown
}

pub fn is_rewritten(descriptor: c_int) -> bool {
    kind_of(descriptor as usize) == Rewritten
}

/// Whether a replay may as well write there again.
pub fn is_accounted_for(descriptor: c_int) -> bool {
    !matches!(kind_of(descriptor as usize), Unknown | Recorded)
}

pub fn is_output(descriptor: usize) -> bool {
    kind_of(descriptor) == Output
}

pub fn is_followed(descriptor: usize) -> bool {
    kind_of(descriptor) == Followed
}

/// Whether no other process could read what is written there.
pub fn stays_here(descriptor: usize) -> bool {
    matches!(kind_of(descriptor), Private | Sink)
}

/// A child is being started, or descriptors may be sent away.
pub fn share_all() {
    KINDS.iter().filter(|kind| kind.load(SeqCst) == Private as u8).for_each(|kind| kind.store(Unknown as u8, SeqCst));
}

fn kind_of(descriptor: usize) -> Kind {
    KINDS.get(descriptor as u32 as usize).map_or(Unknown, |kind| ALL_KINDS[usize::from(kind.load(SeqCst))])
}

fn mark(descriptor: usize, kind: Kind) {
    KINDS.get(descriptor as u32 as usize).inspect(|it| it.store(kind as u8, SeqCst));
}

/// Call it for each call that names a file and is to be made, whoever else accounts for that.
///
/// `before_change` is called ahead of a change that others might notice, and that a replay may as well make again.
pub fn judge(call: &Syscall, before_change: impl Fn()) -> Verdict {
    let [first, second, third, fourth, fifth, _] = call.arguments;
    let accounted_if = |is_accounted| if is_accounted { Verdict::Accounted } else { Verdict::Unknown };
    let is_known = |descriptor| !matches!(kind_of(descriptor), Unknown | Followed);
    let is_lock = [F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW].contains(&(second as c_int));
    match call.number {
        SYS_open => open(call, [AT_FDCWD as usize, first, second], before_change),
        SYS_openat => open(call, [first, second, third], before_change),
        SYS_stat | SYS_lstat | SYS_access | SYS_readlink | SYS_statfs => {
            accounted_if(kind_at(call, AT_FDCWD as usize, first) != Unknown)
        }
        SYS_newfstatat | SYS_statx | SYS_faccessat | SYS_faccessat2 | SYS_readlinkat => {
            accounted_if(kind_at(call, first, second) != Unknown)
        }
        SYS_eventfd | SYS_eventfd2 | SYS_epoll_create | SYS_epoll_create1 => make(call, Private),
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
            mark(first, Unknown);
            accounted_if(is_unnoticed)
        }
        SYS_close_range => accounted_if(range_of(call).all(closes_unnoticed)),
        SYS_epoll_ctl if !is_known(third) && second as c_int != EPOLL_CTL_DEL => {
            mark(first, Unknown);
            Verdict::Unknown
        }
        SYS_flock | SYS_fcntl if call.number == SYS_flock || is_lock => {
            HAS_LOCKED.fetch_or(!call.is_claimed, SeqCst);
            Verdict::Unknown
        }
        SYS_connect => {
            mark(first, if call.is_claimed { Followed } else { Unknown });
            Verdict::Unknown
        }
        SYS_sendmsg | SYS_sendmmsg if kind_of(first) != Followed => {
            share_all();
            Verdict::Unknown
        }
        SYS_mmap => accounted_if(is_known(fifth) && (kind_of(fifth) == Sink || call.effect() == Effect::Input)),
        SYS_write | SYS_writev | SYS_pwrite64 | SYS_pwritev | SYS_ftruncate | SYS_fallocate => {
            matches!(kind_of(first), Output | Rewritten).then(before_change);
            accounted_if(is_known(first) && kind_of(first) != Recorded)
        }
        SYS_poll | SYS_ppoll => accounted_if(are_polled_known(first, second as u32 as usize)),
        SYS_select | SYS_pselect6 => {
            accounted_if([second, third, fourth].iter().all(|set| are_selected_known(*set, first as u32 as usize)))
        }
        SYS_read | SYS_readv | SYS_pread64 | SYS_preadv | SYS_preadv2 | SYS_lseek | SYS_fstat | SYS_fstatfs
        | SYS_getdents64 | SYS_fcntl | SYS_ioctl | SYS_sendto | SYS_recvfrom | SYS_recvmsg | SYS_shutdown
        | SYS_getsockname | SYS_getpeername | SYS_getsockopt | SYS_epoll_wait | SYS_epoll_pwait | SYS_epoll_pwait2 => {
            accounted_if(is_known(first))
        }
        _ => Verdict::Unknown,
    }
}

fn range_of(call: &Syscall) -> RangeInclusive<usize> {
    call.arguments[0] as u32 as usize..=(call.arguments[1] as u32 as usize).min(MAX_DESCRIPTORS)
}

/// For `close_range`, once it has been judged.
pub fn forget_range(call: &Syscall) {
    range_of(call).for_each(|descriptor| mark(descriptor, Unknown));
}

fn kind_at(call: &Syscall, folder: usize, path: usize) -> Kind {
    match paths::place_of(path) {
        Place::Installed => Installed,
        Place::Code => {
            // A warning shows its line. But the user may edit that, so it counts against giving up the process.
            (!call.is_claimed).then(report::count_one);
            Installed
        }
        Place::Sink => Sink,
        Place::Empty => kind_of(folder),
        Place::Relative if kind_of(folder) == Installed => Installed,
        Place::Relative | Place::Elsewhere => Unknown,
    }
}

fn open(call: &Syscall, [folder, path, flags]: [usize; 3], before_change: impl Fn()) -> Verdict {
    match kind_at(call, folder, path) {
        Sink => make(call, Sink),
        Installed if call.effect() == Effect::Input => make(call, Installed),
        _ if call.is_claimed => Verdict::Unknown,
        _ if flags as c_int & O_TRUNC != 0 && is_file_or_absent(folder, path) => {
            before_change();
            make(call, Rewritten)
        }
        // HDF5 opens a file as if to update it, just before it begins it afresh. Any use of it is unknown.
        _ if flags as c_int & !O_CLOEXEC == O_RDWR && is_file_or_absent(folder, path) => Verdict::Accounted,
        _ => Verdict::Unknown,
    }
}

fn make(call: &Syscall, kind: Kind) -> Verdict {
    // SAFETY: it is the program's own call.
    let result = unsafe { call.perform() };
    mark(result as usize, kind);
    Verdict::Answer(result)
}

fn make_pair(call: &Syscall, ends: usize) -> Verdict {
    // SAFETY: it is the program's own call.
    let result = unsafe { call.perform() };
    if let Some([both]) = read_words(ends).filter(|_| result == 0) {
        [both, both >> 32].into_iter().for_each(|end| mark(end, Private));
    }
    Verdict::Answer(result)
}

/// These two give `None` if it is not open.
fn status_of(descriptor: usize) -> Option<stat> {
    // SAFETY: all zeros is a valid status, and only that is written to.
    unsafe {
        let mut status: stat = std::mem::zeroed();
        (sys::call(SYS_fstat, [descriptor, address_mut(&mut status)]) == 0).then_some(status)
    }
}

pub fn is_file(descriptor: usize) -> Option<bool> {
    status_of(descriptor).map(|status| [S_IFREG, S_IFDIR].contains(&(status.st_mode & S_IFMT)))
}

pub fn draws_entropy(call: &Syscall) -> bool {
    const DEVICES: [dev_t; 2] = [makedev(1, 8), makedev(1, 9)];
    let is_uuid = |status: &stat| {
        let uuid = status_at(AT_FDCWD as usize, c"/proc/sys/kernel/random/uuid".as_ptr().expose_provenance());
        uuid.is_some_and(|it| (it.st_dev, it.st_ino) == (status.st_dev, status.st_ino))
    };
    let is_source = |status: stat| match status.st_mode & S_IFMT {
        S_IFCHR => DEVICES.contains(&status.st_rdev),
        kind => kind == S_IFREG && status.st_size == 0 && is_uuid(&status),
    };
    let is_read = [SYS_read, SYS_readv, SYS_pread64].contains(&call.number);
    // So glibc draws for `malloc`, and for a temporary name, which counts only once a file has it.
    let is_c_librarys = call.arguments[1..3] == [size_of::<u64>(), GRND_NONBLOCK as usize]
        && super::libraries::is_c_librarys_own(call.caller);
    (call.number == SYS_getrandom && !is_c_librarys) || (is_read && status_of(call.arguments[0]).is_some_and(is_source))
}

fn status_at(folder: usize, path: usize) -> Option<stat> {
    // SAFETY: all zeros is a valid status, and only that is written to.
    unsafe {
        let mut status: stat = std::mem::zeroed();
        (sys::call(SYS_newfstatat, [folder, path, address_mut(&mut status)]) == 0).then_some(status)
    }
}

/// To open one of these never waits.
pub fn is_file_or_absent(folder: usize, path: usize) -> bool {
    status_at(folder, path).is_none_or(|status| status.st_mode & S_IFMT == S_IFREG)
}

/// Nobody could notice that, as they could if it were a pipe.
pub fn only_reads_file(call: &Syscall) -> bool {
    [SYS_read, SYS_readv, SYS_preadv2].contains(&call.number) && is_file(call.arguments[0]) == Some(true)
}

fn closes_unnoticed(descriptor: usize) -> bool {
    matches!(kind_of(descriptor), Installed | Private | Sink | Output | Followed)
        || is_file(descriptor).is_none_or(|is_file| is_file && !HAS_LOCKED.load(SeqCst))
}

fn are_polled_known(entries: usize, count: usize) -> bool {
    let is_known = |[entry]: [usize; 1]| (entry as c_int) < 0 || kind_of(entry) != Unknown;
    count <= MAX_POLLED
        && (0..count).all(|index| read_words(entries + index * size_of::<pollfd>()).is_some_and(is_known))
}

fn are_selected_known(set: usize, count: usize) -> bool {
    let mut bits = [0; FD_SETSIZE / 8];
    let Some(bits) = bits.get_mut(..count.div_ceil(8)) else { return false };
    read_memory(set, bits);
    (0..count).all(|descriptor| bits[descriptor / 8] >> (descriptor % 8) & 1 == 0 || kind_of(descriptor) != Unknown)
}
