//! What a system call asks of a file.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::{CString, OsStr, c_int};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use libc::*;
use upwell_files::entries::Request;
use upwell_interpose::{Syscall, read_memory};

const MAX_PIECES: usize = 1024;

/// Which of a call's arguments is a path, and which the folder that it is relative to.
#[derive(Clone, Copy)]
pub struct PathArgument {
    pub folder: Option<usize>,
    pub path: usize,
}

/// A call on paths.
#[derive(Clone, Copy, PartialEq)]
pub enum ByPath {
    Open {
        flags: c_int,
    },
    /// It fills so many bytes at that argument.
    Ask {
        output: Option<(usize, usize)>,
    },
    Remove,
    Move,
    /// Its last path is new.
    Make,
    Other,
}

/// A call on the descriptor that is its first argument.
#[derive(Clone, Copy, PartialEq)]
pub enum ByDescriptor {
    /// It fills the buffer that is its second argument.
    Read,
    Ask {
        output: Option<(usize, usize)>,
    },
    Write,
    Change,
    Lock {
        waits: bool,
    },
    GetFlags,
    Close,
    /// It does the same to any descriptor.
    Harmless,
    Other,
}

const fn plain(path: usize) -> PathArgument {
    PathArgument { folder: None, path }
}

const fn within(folder: usize) -> PathArgument {
    PathArgument { folder: Some(folder), path: folder + 1 }
}

pub fn by_path(call: &Syscall) -> Option<(ByPath, &'static [PathArgument])> {
    const FIRST: &[PathArgument] = &[plain(0)];
    const WITHIN: &[PathArgument] = &[within(0)];
    const BOTH: &[PathArgument] = &[plain(0), plain(1)];
    const BOTH_WITHIN: &[PathArgument] = &[within(0), within(2)];
    let [_, second, third, ..] = call.arguments.map(|it| it as c_int);
    let ask = |output| ByPath::Ask { output };
    Some(match call.number {
        SYS_open => (ByPath::Open { flags: second }, FIRST),
        SYS_openat => (ByPath::Open { flags: third }, WITHIN),
        SYS_creat => (ByPath::Open { flags: O_WRONLY | O_CREAT | O_TRUNC }, FIRST),
        SYS_newfstatat | SYS_statx if has_empty_path(call) => return None,
        SYS_stat | SYS_lstat => (ask(Some((1, size_of::<stat>()))), FIRST),
        SYS_newfstatat => (ask(Some((2, size_of::<stat>()))), WITHIN),
        SYS_statx => (ask(Some((4, size_of::<statx>()))), WITHIN),
        SYS_access => (ask(None), FIRST),
        SYS_faccessat | SYS_faccessat2 => (ask(None), WITHIN),
        SYS_unlink => (ByPath::Remove, FIRST),
        SYS_unlinkat if third & AT_REMOVEDIR == 0 => (ByPath::Remove, WITHIN),
        SYS_rename => (ByPath::Move, BOTH),
        SYS_renameat | SYS_renameat2 => (ByPath::Move, BOTH_WITHIN),
        SYS_mkdir => (ByPath::Make, FIRST),
        SYS_mkdirat => (ByPath::Make, WITHIN),
        SYS_link => (ByPath::Make, BOTH),
        SYS_linkat => (ByPath::Make, BOTH_WITHIN),
        SYS_symlink => (ByPath::Make, const { &[plain(1)] }),
        SYS_symlinkat => (ByPath::Make, const { &[within(1)] }),
        SYS_rmdir | SYS_truncate | SYS_chmod | SYS_readlink | SYS_chdir | SYS_statfs => (ByPath::Other, FIRST),
        SYS_unlinkat | SYS_fchmodat | SYS_readlinkat => (ByPath::Other, WITHIN),
        _ => return None,
    })
}

/// For one of the `Other` calls on paths.
pub fn only_looks(call: &Syscall) -> bool {
    [SYS_readlink, SYS_readlinkat, SYS_statfs, SYS_chdir].contains(&call.number)
}

/// The flags of a question about a path.
pub fn write_mode_of(call: &Syscall) -> c_int {
    let place = match call.number {
        SYS_access => 1,
        SYS_faccessat | SYS_faccessat2 | SYS_statx => 2,
        SYS_newfstatat => 3,
        _ => return 0,
    };
    call.arguments[place] as c_int
}

fn has_empty_path(call: &Syscall) -> bool {
    let mut first = [0];
    read_memory(call.arguments[1], &mut first);
    first == [0]
}

pub fn by_descriptor(call: &Syscall) -> ByDescriptor {
    let [_, second, third, ..] = call.arguments.map(|it| it as c_int);
    let ask = |output| ByDescriptor::Ask { output };
    match call.number {
        SYS_read | SYS_pread64 => ByDescriptor::Read,
        SYS_fstat => ask(Some((1, size_of::<stat>()))),
        SYS_newfstatat => ask(Some((2, size_of::<stat>()))),
        SYS_statx => ask(Some((4, size_of::<statx>()))),
        SYS_lseek if ![SEEK_SET, SEEK_CUR].contains(&third) => ask(None),
        SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev => ByDescriptor::Write,
        SYS_ftruncate | SYS_fallocate | SYS_fchmod => ByDescriptor::Change,
        SYS_flock => ByDescriptor::Lock { waits: second & (LOCK_NB | LOCK_UN) == 0 },
        SYS_fcntl if [F_SETLK, F_OFD_SETLK].contains(&second) => ByDescriptor::Lock { waits: false },
        SYS_fcntl if [F_SETLKW, F_OFD_SETLKW].contains(&second) => ByDescriptor::Lock { waits: true },
        SYS_fcntl if second == F_GETFL => ByDescriptor::GetFlags,
        SYS_fcntl if [F_GETFD, F_SETFD].contains(&second) => ByDescriptor::Harmless,
        SYS_ioctl if [TCGETS, TCGETS2, FIOCLEX, FIONCLEX].contains(&(second as u32).into()) => ByDescriptor::Harmless,
        SYS_lseek | SYS_fsync | SYS_fdatasync | SYS_sync_file_range | SYS_fadvise64 | SYS_readahead | SYS_fstatfs => {
            ByDescriptor::Harmless
        }
        SYS_close => ByDescriptor::Close,
        _ => ByDescriptor::Other,
    }
}

/// The descriptor whose contents a call reads.
pub fn source_of(call: &Syscall) -> Option<RawFd> {
    let place = match call.number {
        SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2 | SYS_splice | SYS_copy_file_range => 0,
        SYS_sendfile => 1,
        SYS_mmap => 4,
        _ => return None,
    };
    Some(call.arguments[place] as RawFd)
}

/// Whether a call that names no path may use this descriptor.
pub fn uses(call: &Syscall, descriptor: RawFd) -> bool {
    let is_at = |places: &[usize]| places.iter().any(|place| call.arguments[*place] == descriptor as usize);
    match call.number {
        SYS_mmap => call.arguments[4] as c_int == descriptor,
        SYS_dup2 | SYS_dup3 | SYS_sendfile | SYS_tee => is_at(&[0, 1]),
        SYS_splice | SYS_copy_file_range => is_at(&[0, 2]),
        SYS_close_range => (call.arguments[0] as u32..=call.arguments[1] as u32).contains(&(descriptor as u32)),
        SYS_socket | SYS_socketpair | SYS_eventfd | SYS_eventfd2 | SYS_epoll_create | SYS_epoll_create1
        | SYS_timerfd_create | SYS_inotify_init | SYS_inotify_init1 | SYS_pidfd_open | SYS_select | SYS_pselect6
        | SYS_io_uring_setup => false,
        _ => is_at(&[0]),
    }
}

/// Of a call on a descriptor.
pub fn request_of(call: &Syscall) -> Request {
    let [_, second, third, fourth, ..] = call.arguments.map(|it| it as u64);
    let numbers = match call.number {
        SYS_read | SYS_write => [third, 0, 0],
        SYS_pread64 | SYS_pwrite64 => [third, fourth, 0],
        SYS_writev => [written_bytes(call) as u64, 0, 0],
        SYS_pwritev => [written_bytes(call) as u64, fourth, 0],
        SYS_ftruncate => [second, 0, 0],
        SYS_lseek => [second, (third as u32).into(), 0],
        SYS_fallocate => [(second as u32).into(), third, fourth],
        SYS_flock | SYS_fchmod => [(second as u32).into(), 0, 0],
        SYS_fcntl => {
            let mut lock = [0; size_of::<flock>()];
            read_memory(call.arguments[2], &mut lock);
            let word = |place: usize| u64::from_ne_bytes(lock.as_chunks().0[place]);
            [second << 32 | u64::from(word(0) as u32), word(1), word(2)]
        }
        _ => [0; 3],
    };
    (call.number, numbers)
}

/// For a request of a lock.
pub fn unlocks_all(request: Request) -> bool {
    match request {
        (SYS_flock, [operation, ..]) => operation as c_int & LOCK_UN != 0,
        (_, [kind, start, length]) => (kind as c_int, start, length) == (F_UNLCK, 0, 0),
    }
}

/// For an `open` whose file an earlier attempt has made.
pub fn without_exclusion(call: &Syscall) -> Syscall {
    let mut call = *call;
    call.arguments[if call.number == SYS_open { 1 } else { 2 }] &= !(O_EXCL as usize);
    call
}

/// Takes a lock as that request did, but without waiting.
pub fn try_lock((number, [kind, start, length]): Request, descriptor: RawFd) -> bool {
    let command = if [F_SETLK, F_SETLKW].contains(&((kind >> 32) as c_int)) { F_SETLK } else { F_OFD_SETLK };
    let lock: [u64; size_of::<flock>() / 8] = [(kind as u32).into(), start, length, 0];
    // SAFETY: the kernel only reads the lock.
    0 == unsafe {
        if number == SYS_flock { flock(descriptor, kind as c_int | LOCK_NB) } else { fcntl(descriptor, command, &lock) }
    }
}

fn pieces_of(call: &Syscall) -> Vec<(usize, usize)> {
    let [_, address, count, ..] = call.arguments;
    if ![SYS_writev, SYS_pwritev].contains(&call.number) {
        return vec![(address, count)];
    }
    let mut table = vec![0; (count as u32 as usize).min(MAX_PIECES) * size_of::<iovec>()];
    read_memory(address, &mut table);
    let words: Vec<_> = table.as_chunks().0.iter().map(|word| usize::from_ne_bytes(*word)).collect();
    words.as_chunks().0.iter().map(|&[address, length]| (address, length)).collect()
}

pub fn written_bytes(call: &Syscall) -> usize {
    pieces_of(call).iter().fold(0, |sum, (_, length)| sum.saturating_add(*length))
}

pub fn written_data(call: &Syscall) -> Vec<u8> {
    pieces_of(call).into_iter().flat_map(|(address, length)| copy_from(address, length)).collect()
}

pub fn copy_from(address: usize, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    let count = read_memory(address, &mut bytes);
    bytes.truncate(count);
    bytes
}

impl PathArgument {
    pub fn folder_in(self, call: &Syscall) -> c_int {
        self.folder.map_or(AT_FDCWD, |place| call.arguments[place] as c_int)
    }

    /// As the caller has given it.
    pub fn read<'a>(self, call: &Syscall, buffer: &'a mut [u8]) -> Option<&'a std::ffi::CStr> {
        let count = read_memory(call.arguments[self.path], buffer);
        std::ffi::CStr::from_bytes_until_nul(&buffer[..count]).ok().filter(|path| !path.is_empty())
    }

    /// It does not allocate.
    pub fn is_installed(self, call: &Syscall) -> bool {
        let mut buffer = [0; PATH_MAX as usize];
        self.read(call, &mut buffer)
            .is_some_and(|it| it.to_bytes().starts_with(b"/proc/") || upwell_interpose::is_installed(it))
    }

    pub fn absolute(self, call: &Syscall) -> Option<PathBuf> {
        let mut buffer = [0; PATH_MAX as usize];
        let given = Path::new(OsStr::from_bytes(self.read(call, &mut buffer)?.to_bytes()));
        let folder = match self.folder_in(call) {
            _ if given.is_absolute() => PathBuf::new(),
            AT_FDCWD => std::env::current_dir().ok()?,
            folder => std::fs::read_link(format!("/proc/thread-self/fd/{folder}")).ok()?,
        };
        Some(folder.join(given).components().collect())
    }
}

pub fn c_string(path: &Path) -> CString {
    CString::new(path.as_os_str().as_bytes()).expect("it came from the kernel, or was on its way there")
}

pub fn perform(call: &Syscall) -> i64 {
    // SAFETY: it is the program's own call, on a regular file, and its caller is waiting for the result.
    let make = || unsafe { call.perform() };
    crate::claims::account(call, &make).unwrap_or_else(make)
}
