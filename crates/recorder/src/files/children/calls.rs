//! What a child's system call asks for, and making it in the child's stead.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::{CStr, OsStr};
use std::fs;
use std::os::fd::{FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use libc::*;
use upwell_interpose::Syscall;
use upwell_link::supervisor::{Answer, Condition, Filter, HeldCall, WRITERS};

use self::Argument::*;

const CHANGING_FLAGS: c_int = O_CREAT | O_TRUNC;
const MAX_PIECES: usize = 1024;
const PAGE_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Open,
    /// Its last path is new.
    Make,
    Remove,
    Move,
    Resize,
    /// It only looks, or does the same however often it is made.
    Repeatable,
}

#[derive(Clone, Copy, PartialEq)]
enum Argument {
    Number,
    OpenFlags,
    /// The descriptor that the next is relative to.
    Folder,
    Name,
    Text,
    /// The address of so many bytes that the call reads, or fills.
    Given(usize),
    Filled(usize),
    /// The same, for as many bytes as the argument at this place says. The call may fill them.
    Buffer(usize),
    Process,
    /// It says what kind of ID the next is, and has this value for a process.
    KindOfId(usize),
    /// An address that only the child could use, so nobody can make the call in its stead.
    Opaque,
}

const TIMES: Argument = Given(2 * size_of::<timespec>());
const STATUS: Argument = Filled(size_of::<stat>());
const BY_PATH: [(c_long, Kind, &[Argument]); 33] = [
    (SYS_open, Kind::Open, &[Name, OpenFlags]),
    (SYS_openat, Kind::Open, &[Folder, Name, OpenFlags]),
    (SYS_creat, Kind::Open, &[Name]),
    (SYS_mkdir, Kind::Make, &[Name]),
    (SYS_mkdirat, Kind::Make, &[Folder, Name]),
    (SYS_mknod, Kind::Make, &[Name]),
    (SYS_mknodat, Kind::Make, &[Folder, Name]),
    (SYS_link, Kind::Make, &[Name, Name]),
    (SYS_linkat, Kind::Make, &[Folder, Name, Folder, Name]),
    (SYS_symlink, Kind::Make, &[Text, Name]),
    (SYS_symlinkat, Kind::Make, &[Text, Folder, Name]),
    (SYS_unlink, Kind::Remove, &[Name]),
    (SYS_unlinkat, Kind::Remove, &[Folder, Name]),
    (SYS_rmdir, Kind::Remove, &[Name]),
    (SYS_rename, Kind::Move, &[Name, Name]),
    (SYS_renameat, Kind::Move, &[Folder, Name, Folder, Name]),
    (SYS_renameat2, Kind::Move, &[Folder, Name, Folder, Name]),
    (SYS_truncate, Kind::Resize, &[Name]),
    (SYS_stat, Kind::Repeatable, &[Name, STATUS]),
    (SYS_lstat, Kind::Repeatable, &[Name, STATUS]),
    (SYS_newfstatat, Kind::Repeatable, &[Folder, Name, STATUS]),
    (SYS_statx, Kind::Repeatable, &[Folder, Name, Number, Number, Filled(size_of::<statx>())]),
    (SYS_readlink, Kind::Repeatable, &[Name, Buffer(2)]),
    (SYS_readlinkat, Kind::Repeatable, &[Folder, Name, Buffer(3)]),
    (SYS_access, Kind::Repeatable, &[Name]),
    (SYS_faccessat, Kind::Repeatable, &[Folder, Name]),
    (SYS_faccessat2, Kind::Repeatable, &[Folder, Name]),
    (SYS_chmod, Kind::Repeatable, &[Name]),
    (SYS_fchmodat, Kind::Repeatable, &[Folder, Name]),
    (SYS_chown, Kind::Repeatable, &[Name]),
    (SYS_lchown, Kind::Repeatable, &[Name]),
    (SYS_fchownat, Kind::Repeatable, &[Folder, Name]),
    (SYS_utimensat, Kind::Repeatable, &[Folder, Name, TIMES]),
];

const LIMITS: usize = size_of::<rlimit64>();
const PRIORITY: usize = size_of::<sched_param>();
const BY_PROCESS: [(c_long, &[Argument]); 27] = [
    (SYS_kill, &[Process]),
    (SYS_tkill, &[Process]),
    (SYS_tgkill, &[Process, Process]),
    (SYS_rt_sigqueueinfo, &[Process, Number, Given(size_of::<siginfo_t>())]),
    (SYS_pidfd_open, &[Process]),
    (SYS_getpgid, &[Process]),
    (SYS_getsid, &[Process]),
    (SYS_getpriority, &[KindOfId(PRIO_PROCESS as usize), Process]),
    (SYS_setpriority, &[KindOfId(PRIO_PROCESS as usize), Process]),
    (SYS_ioprio_get, &[KindOfId(1), Process]),
    (SYS_ioprio_set, &[KindOfId(1), Process]),
    (SYS_prlimit64, &[Process, Number, Given(LIMITS), Filled(LIMITS)]),
    (SYS_sched_getaffinity, &[Process, Number, Buffer(1)]),
    (SYS_sched_setaffinity, &[Process, Number, Buffer(1)]),
    (SYS_sched_getscheduler, &[Process]),
    (SYS_sched_setscheduler, &[Process, Number, Given(PRIORITY)]),
    (SYS_sched_getparam, &[Process, Filled(PRIORITY)]),
    (SYS_sched_setparam, &[Process, Given(PRIORITY)]),
    (SYS_sched_getattr, &[Process, Buffer(2)]),
    (SYS_sched_setattr, &[Process, Given(PAGE_BYTES)]),
    (SYS_sched_rr_get_interval, &[Process, Filled(size_of::<timespec>())]),
    (SYS_ptrace, &[Opaque, Process]),
    (SYS_perf_event_open, &[Opaque, Process]),
    (SYS_process_vm_readv, &[Process, Opaque]),
    (SYS_process_vm_writev, &[Process, Opaque]),
    (SYS_move_pages, &[Process, Opaque]),
    (SYS_migrate_pages, &[Process, Opaque]),
];

/// The first holds only changes. The second holds all uses of paths and PIDs, for a work item whose files may be displaced
/// or whose former PID may be given to a command.
/// The third holds only signals, where nothing is saved.
#[allow(clippy::disallowed_types, reason = "it is made as the worker starts")]
pub static FILTERS: std::sync::LazyLock<[Filter; 3]> = std::sync::LazyLock::new(|| {
    let changes = BY_PATH.iter().filter(|(_, kind, _)| *kind != Kind::Repeatable).map(|(number, _, arguments)| {
        let flags = arguments.iter().position(|it| *it == OpenFlags);
        (*number, flags.map_or(Condition::Always, |place| Condition::HasAnyBit(place, CHANGING_FLAGS as u32)))
    });
    let uses = BY_PATH.iter().map(|(number, ..)| (*number, Condition::Always));
    let others = [
        (SYS_mmap, Condition::HasAnyBit(3, MAP_SHARED as u32)),
        (SYS_openat2, Condition::Always),
        // Nothing sees what a ring does. Programs do without, as they must in most containers.
        (SYS_io_uring_setup, Condition::Refused),
        (SYS_connect, Condition::Always),
        (SYS_ioctl, Condition::Equals(1, TIOCSPGRP as u32)),
    ];
    let probes = BY_PROCESS.iter().filter_map(|(number, arguments)| {
        Some((*number, Condition::HasAnyBit(arguments.iter().position(|it| *it == Process)?, u32::MAX)))
    });
    let probes = [(SYS_kill, Condition::Always)].into_iter().chain(probes);
    [Filter::new(changes.chain(others)), Filter::new(uses.chain(others).chain(probes)), Filter::for_signals()]
});

/// An `openat2` is known by the `openat` that does the same, if it is allowed to.
pub fn simplified(mut call: HeldCall) -> HeldCall {
    let [folder, mut name, how, ..] = call.arguments;
    let how = if call.number == SYS_openat2 { read(&call, how, size_of::<[usize; 3]>()) } else { Vec::new() };
    let Some([flags, mode, rules]) = how.as_chunks().0.first_chunk().map(|it| it.map(usize::from_ne_bytes)) else {
        return call;
    };
    if rules as u64 & RESOLVE_IN_ROOT != 0 {
        name += read_text(&call, name).unwrap_or_default().iter().take_while(|byte| **byte == b'/').count();
    }
    (call.number, call.arguments) = (SYS_openat, [folder, name, flags, mode, 0, 0]);
    call
}

/// A restored shell gives its terminal to a group by the ID that it had, which no translator sees.
pub fn translate_group(call: &HeldCall) -> Option<usize> {
    let address = (call.number == SYS_ioctl).then_some(call.arguments[2])?;
    let known = i32::from_ne_bytes(read(call, address, size_of::<i32>()).try_into().ok()?);
    Some(transfer(call, SYS_process_vm_writev, address, &mut upwell_snapshot::ids::present(known).to_ne_bytes()))
}

/// Whether it reaches a server. The C library tries for some that are seldom there.
pub fn connects(call: &HeldCall) -> bool {
    let place = match call.number {
        SYS_connect => 1,
        SYS_sendto if call.arguments[5] as u32 != 0 => 4,
        _ => return false,
    };
    let (address, family) = (call.arguments[place], (AF_UNIX as sa_family_t).to_ne_bytes());
    let is_absent = |path: Vec<u8>| path.starts_with(b"/") && !Path::new(OsStr::from_bytes(&path)).exists();
    read(call, address, family.len()) != family || !read_text(call, address + family.len()).is_some_and(is_absent)
}

pub struct PathCall<'a> {
    call: &'a HeldCall,
    arguments: &'static [Argument],
    pub kind: Kind,
    /// They are absolute.
    pub paths: Vec<PathBuf>,
    pub open_flags: c_int,
}

impl<'a> PathCall<'a> {
    pub fn of(call: &'a HeldCall) -> Option<Self> {
        let &(_, kind, arguments) = BY_PATH.iter().find(|(number, ..)| *number == call.number)?;
        let path_at = |place: usize| {
            let text = read_text(call, call.arguments[place]).filter(|it| !it.is_empty())?;
            let given = Path::new(OsStr::from_bytes(&text));
            let has_folder = arguments[..place].last() == Some(&Folder);
            let folder = match if has_folder { call.arguments[place - 1] as c_int } else { AT_FDCWD } {
                _ if given.is_absolute() => PathBuf::new(),
                AT_FDCWD => fs::read_link(format!("/proc/{}/cwd", call.thread)).ok()?,
                folder => fs::read_link(format!("/proc/{}/fd/{folder}", call.thread)).ok()?,
            };
            Some(folder.join(given).components().collect::<PathBuf>())
        };
        let paths = (0..arguments.len()).filter(|place| arguments[*place] == Name).map(path_at);
        let flags = arguments.iter().position(|it| *it == OpenFlags).map(|place| call.arguments[place] as c_int);
        let open_flags = flags.unwrap_or(O_WRONLY | CHANGING_FLAGS);
        Some(PathCall { call, arguments, kind, paths: paths.collect::<Option<_>>()?, open_flags })
    }

    /// Whether it makes its path as `mkstemp` or `mkdtemp` would.
    pub fn is_secretive(&self) -> bool {
        let mode = self.call.arguments[self.arguments.len()] as mode_t;
        (self.kind, mode) == (Kind::Make, 0o700)
            || ((self.kind, mode) == (Kind::Open, 0o600) && self.open_flags & O_EXCL != 0)
    }

    /// Makes it in this process, with the paths and the flags as they are now.
    pub fn perform(&self) -> Answer {
        let result = perform(self.call, self.arguments, &self.paths, self.open_flags);
        if self.kind == Kind::Open { give(result, self.open_flags & O_CLOEXEC != 0) } else { Answer::Return(result) }
    }
}

/// The places of the arguments that are PIDs.
pub fn processes_in(call: &HeldCall) -> impl Iterator<Item = usize> + use<> {
    let kinds = BY_PROCESS.iter().find(|it| it.0 == call.number).map_or(&[][..], |it| it.1);
    let is_of_others = matches!(kinds.first(), Some(KindOfId(kind)) if *kind as c_int != call.arguments[0] as c_int);
    (0..kinds.len()).filter(move |place| kinds[*place] == Process && !is_of_others)
}

/// Makes a call that has those in this process, if that can be done.
pub fn perform_by_process(call: &HeldCall) -> Option<Answer> {
    let (_, kinds) = BY_PROCESS.iter().find(|it| it.0 == call.number && !it.1.contains(&Opaque))?;
    let result = perform(call, kinds, &[], 0);
    Some(if call.number == SYS_pidfd_open { give(result, true) } else { Answer::Return(result) })
}

fn perform(call: &HeldCall, kinds: &[Argument], paths: &[PathBuf], open_flags: c_int) -> i64 {
    let (mut arguments, mut paths) = (call.arguments, paths.iter());
    let mut copies = vec![Vec::new(); kinds.len()];
    for (place, (kind, copy)) in kinds.iter().zip(&mut copies).enumerate() {
        let value = arguments[place];
        let sized = |size_bytes| {
            let mut bytes = read(call, value, size_bytes);
            bytes.resize(size_bytes, 0);
            bytes
        };
        match *kind {
            Number | Folder | Process | KindOfId(_) | Opaque => {}
            OpenFlags => arguments[place] = open_flags as usize,
            Name => *copy = [paths.next().map_or(&[][..], |it| it.as_os_str().as_bytes()), &[0]].concat(),
            Text => *copy = [read_text(call, value).unwrap_or_default(), vec![0]].concat(),
            Given(_) | Filled(_) | Buffer(_) if value == 0 => {}
            Given(size_bytes) | Filled(size_bytes) => *copy = sized(size_bytes),
            Buffer(length) => {
                arguments[length] = (arguments[length] as u32 as usize).min(PAGE_BYTES);
                *copy = sized(arguments[length]);
            }
        }
        if !copy.is_empty() {
            arguments[place] = copy.as_mut_ptr().expose_provenance();
        }
    }
    // SAFETY: each address that it is given is that of a copy, of the size that it expects.
    let result = unsafe { Syscall { number: call.number, arguments, caller: 0, is_claimed: true }.perform() };
    if let Some(place) = kinds.iter().position(|it| matches!(it, Filled(_) | Buffer(_))) {
        transfer(call, SYS_process_vm_writev, call.arguments[place], &mut copies[place]);
    }
    result
}

/// For the result of a call that opens a descriptor.
fn give(result: i64, closes_on_exec: bool) -> Answer {
    match result {
        ..0 => Answer::Return(result),
        // SAFETY: it has just been opened.
        _ => Answer::Give { file: unsafe { OwnedFd::from_raw_fd(result as c_int) }, closes_on_exec },
    }
}

/// A call that changes a file by a descriptor.
pub struct WriteCall {
    /// Under `/proc`.
    pub link: PathBuf,
    pub is_append: bool,
    /// The first byte that it may change, if it is no append.
    pub offset: u64,
    /// It makes the file no longer than this.
    pub end: u64,
    pub is_locked: bool,
}

impl WriteCall {
    pub fn of(call: &HeldCall) -> Option<Self> {
        let descriptor = call.arguments[WRITERS.iter().find(|(number, _)| *number == call.number)?.1] as c_int;
        let about = upwell_proc::text_of(call.thread, &format!("fdinfo/{descriptor}")).ok()?;
        let field = |key, radix| u64::from_str_radix(upwell_proc::field(&about, key)?, radix).ok();
        let [_, second, third, fourth, fifth, sixth] = call.arguments;
        let (is_log, position) = (field("flags:", 8)? as c_int & O_APPEND != 0, field("pos:", 10)?);
        let (is_append, offset) = match call.number {
            SYS_pwrite64 | SYS_pwritev => (is_log, fourth as u64),
            SYS_pwritev2 => (
                is_log || sixth as c_int & RWF_APPEND != 0,
                if fourth == usize::MAX { position } else { fourth as u64 },
            ),
            SYS_copy_file_range | SYS_splice if fourth != 0 => {
                (false, u64::from_ne_bytes(read(call, fourth, size_of::<u64>()).try_into().ok()?))
            }
            SYS_write | SYS_writev => (is_log, position),
            SYS_ftruncate => (false, second as u64),
            SYS_fallocate => (false, third as u64),
            _ if is_log => return None, // The kernel refuses these.
            _ => (false, position),
        };
        let end = offset.saturating_add(match call.number {
            SYS_ftruncate => 0,
            SYS_fallocate | SYS_sendfile => fourth,
            SYS_copy_file_range | SYS_splice => fifth,
            _ => written(call, 0).1,
        } as u64);
        let link = format!("/proc/{}/fd/{descriptor}", call.thread).into();
        Some(WriteCall { link, is_append, offset, end, is_locked: about.contains("\nlock:") })
    }
}

/// The first of the bytes that it writes, and how many there are in all.
pub fn written(call: &HeldCall, max_sample_bytes: usize) -> (Vec<u8>, usize) {
    let [_, address, count, ..] = call.arguments;
    let words = match call.number {
        SYS_write | SYS_pwrite64 => vec![address, count],
        _ => {
            let table = read(call, address, (count as u32 as usize).min(MAX_PIECES) * size_of::<iovec>());
            table.as_chunks().0.iter().map(|word| usize::from_ne_bytes(*word)).collect()
        }
    };
    let (mut sample, mut size_bytes) = (Vec::new(), 0_usize);
    for &[address, length] in words.as_chunks().0 {
        sample.extend(read(call, address, length.min(max_sample_bytes - sample.len())));
        size_bytes = size_bytes.saturating_add(length);
    }
    (sample, size_bytes)
}

fn read_text(call: &HeldCall, address: usize) -> Option<Vec<u8>> {
    [PAGE_BYTES - address % PAGE_BYTES, PATH_MAX as usize]
        .into_iter()
        .find_map(|most| Some(CStr::from_bytes_until_nul(&read(call, address, most)).ok()?.to_bytes().into()))
}

/// As much as there is of it.
fn read(call: &HeldCall, address: usize, size_bytes: usize) -> Vec<u8> {
    let mut bytes = vec![0; size_bytes];
    let count = transfer(call, SYS_process_vm_readv, address, &mut bytes);
    bytes.truncate(count);
    bytes
}

fn transfer(call: &HeldCall, number: c_long, address: usize, bytes: &mut [u8]) -> usize {
    let here = iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    let there = iovec { iov_base: std::ptr::without_provenance_mut(address), iov_len: bytes.len() };
    // SAFETY: in this process it touches only those bytes.
    unsafe { syscall(number, call.thread, &here, 1_usize, &there, 1_usize, 0_usize) }.max(0) as usize
}
