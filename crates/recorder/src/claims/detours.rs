//! Notes each change to a claimed file. Interception shows those. Where there is none, the C library's functions that
//! change a file begin with a jump, in this process's copy.
//!
//! Libraries have been linked to them already, and its own streams call them directly. A change that comes another
//! way, as by a bare system call, is taken for another process's, so it is never undone.

use std::ffi::{CStr, c_long};
use std::io::{Cursor, Write};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::{mem::MaybeUninit, process, ptr, slice};

use libc::{SYS_fallocate, SYS_ftruncate, SYS_open, SYS_pwrite64, SYS_pwritev, SYS_rename, SYS_unlink};
use libc::{SYS_write, SYS_writev};
use rustix::fd::BorrowedFd;
use rustix::fs::{CWD, FileType, Mode, OFlags, fcntl_getfl, fstat, open, readlinkat_raw, tell};
use upwell_interpose::Syscall;

use super::{CLAIMANT_PID, CLAIMS, with_locked};

/// The C library's own. The engine's goes past interception, and these are the program's calls.
pub fn programs_syscall() -> unsafe extern "C" fn(c_long, ...) -> c_long {
    static FOUND: OnceLock<usize> = OnceLock::new();
    // SAFETY: that is the name of a function of this type.
    unsafe {
        std::mem::transmute(
            *FOUND.get_or_init(|| find(c"syscall").map_or(libc::syscall as *const () as usize, |it| it.addr().get())),
        )
    }
}

fn find(name: &CStr) -> Option<ptr::NonNull<libc::c_void>> {
    // SAFETY: both names end with a NUL, and nothing is loaded.
    let found = unsafe {
        let library = libc::dlopen(c"libc.so.6".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        libc::dlsym(ptr::NonNull::new(library)?.as_ptr(), name.as_ptr())
    };
    #[cfg(target_env = "gnu")]
    let found = crate::nondeterminism::past_stub(found);
    ptr::NonNull::new(found)
}

pub fn install() {
    programs_syscall();
    divert(c"write", handle::<SYS_write> as *const ());
    divert(c"writev", handle::<SYS_writev> as *const ());
    divert(c"pwrite64", handle::<SYS_pwrite64> as *const ());
    divert(c"pwritev", handle::<SYS_pwritev> as *const ());
    divert(c"ftruncate", handle::<SYS_ftruncate> as *const ());
    divert(c"fallocate", handle::<SYS_fallocate> as *const ());
    divert(c"open", handle::<SYS_open> as *const ());
    divert(c"unlink", handle::<SYS_unlink> as *const ());
    divert(c"rename", handle::<SYS_rename> as *const ());
}

/// A near jump covers no instruction that a thread could return to from the kernel.
pub fn divert(name: &CStr, handler: *const ()) -> Option<()> {
    const INPUT_STREAM_TARGET: [u8; 4] = [0xf3, 0x0f, 0x1e, 0xfa];
    const JUMP: u8 = 0xe9;
    const JUMP_BYTES: usize = 5;
    let function = find(name)?;
    // SAFETY: a function's code can be read.
    let start =
        unsafe { function.addr().get() + if function.cast::<[u8; 4]>().read() == INPUT_STREAM_TARGET { 4 } else { 0 } };
    let distance = handler.addr().wrapping_sub(start + JUMP_BYTES).cast_signed();
    let jump = [&[JUMP][..], &i32::try_from(distance).ok()?.to_le_bytes()].concat();
    let memory = open("/proc/self/mem", OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    rustix::io::pwrite(memory, &jump, start as u64).ok().map(drop)
}

/// It may be running in a signal's handler. Only the call itself sets `errno`.
extern "C" fn handle<const CALL: c_long>(first: usize, second: usize, third: usize, fourth: usize) -> c_long {
    // SAFETY: this is all that the function would have done with its arguments.
    let call = || unsafe { programs_syscall()(CALL, first, second, third, fourth, 0_usize) };
    let asked = Syscall { number: CALL, arguments: [first, second, third, fourth, 0, 0], caller: 0, is_claimed: false };
    account(&asked, &call).unwrap_or_else(call)
}

pub fn is_claimed(call: &Syscall) -> bool {
    with_paths(call, |paths, _| with_locked(&CLAIMS, |claims| claims.iter().any(|it| it.has_any(paths)).then_some(())))
        .is_some()
}

/// Has the call made only if it changes a file that is claimed.
pub fn account(call: &Syscall, make: &dyn Fn() -> c_long) -> Option<c_long> {
    with_paths(call, |paths, file| {
        with_locked(&CLAIMS, |claims| {
            claims.iter().any(|it| it.has_any(paths)).then_some(())?;
            let end = file.and_then(|it| end_of(call, it)).unwrap_or(i64::MAX);
            claims.iter_mut().filter(|it| it.has_any(paths)).for_each(|it| it.begin_change(it.parts_among(paths), end));
            let outcome = make();
            claims.iter_mut().filter(|it| it.has_any(paths)).for_each(|it| it.end_change());
            Some(outcome)
        })
    })
}

/// Gives `act` what a call changes, unless this process has no claims.
fn with_paths<T>(call: &Syscall, act: impl FnOnce(&[&[u8]], Option<BorrowedFd>) -> Option<T>) -> Option<T> {
    let claimant = CLAIMANT_PID.load(Relaxed);
    let empties = |place: usize| call.arguments[place] as i32 & libc::O_TRUNC != 0;
    #[allow(non_upper_case_globals, reason = "they are the C library's names")]
    let places: &[usize] = match call.number {
        _ if claimant == 0 => return None,
        SYS_open if empties(1) => &[0],
        libc::SYS_openat if empties(2) => &[1],
        SYS_unlink => &[0],
        SYS_rename => &[0, 1],
        SYS_write | SYS_writev | SYS_pwrite64 | SYS_pwritev | SYS_ftruncate | SYS_fallocate => &[],
        _ => return None,
    };
    let is_file = || {
        let status = descriptor(call.arguments[0]).and_then(|it| fstat(it).ok());
        status.is_some_and(|it| FileType::from_raw_mode(it.st_mode).is_file() && it.st_nlink > 0)
    };
    (claimant == process::id() && (!places.is_empty() || is_file())).then(|| read_paths(call, places, act))?
}

#[inline(never)] // Other calls need none of its stack.
fn read_paths<T>(
    call: &Syscall,
    places: &[usize],
    act: impl FnOnce(&[&[u8]], Option<BorrowedFd>) -> Option<T>,
) -> Option<T> {
    if places.is_empty() {
        let mut buffer = [MaybeUninit::uninit(); libc::PATH_MAX as usize];
        return act(&[path_of(call.arguments[0] as i32, &mut buffer)?], descriptor(call.arguments[0]));
    }
    let mut paths = [&b""[..]; 2];
    for (path, place) in paths.iter_mut().zip(places) {
        let start = ptr::NonNull::new(ptr::with_exposed_provenance_mut(call.arguments[*place]))?;
        // SAFETY: these calls are given strings that end with a NUL.
        *path = unsafe { CStr::from_ptr(start.as_ptr()) }.to_bytes();
    }
    act(&paths, None)
}

fn descriptor(argument: usize) -> Option<BorrowedFd<'static>> {
    // SAFETY: it is only asked about, during a call that was given it.
    (argument as i32 >= 0).then(|| unsafe { BorrowedFd::borrow_raw(argument as i32) })
}

pub fn path_of(descriptor: i32, buffer: &mut [MaybeUninit<u8>]) -> Option<&[u8]> {
    let mut link = [0; 40];
    write!(Cursor::new(&mut link[..]), "/proc/thread-self/fd/{descriptor}").ok()?;
    Some(readlinkat_raw(CWD, CStr::from_bytes_until_nul(&link).ok()?, buffer).ok()?.0)
}

/// How far into the file a call may write.
fn end_of(call: &Syscall, file: BorrowedFd) -> Option<i64> {
    let Syscall { number, arguments: [_, second, third, fourth, ..], .. } = *call;
    let bytes = match number {
        libc::SYS_ftruncate => return second.try_into().ok(),
        libc::SYS_fallocate => return third.checked_add(fourth)?.try_into().ok(),
        libc::SYS_write | libc::SYS_pwrite64 => third,
        _ => {
            let count = usize::try_from(third as i32).ok().filter(|count| *count > 0)?;
            // SAFETY: the caller has given so many buffers.
            let buffers = unsafe { slice::from_raw_parts(ptr::with_exposed_provenance::<libc::iovec>(second), count) };
            buffers.iter().try_fold(0, |sum, it| it.iov_len.checked_add(sum))?
        }
    };
    let start = match number {
        _ if fcntl_getfl(file).ok()?.contains(OFlags::APPEND) => fstat(file).ok()?.st_size,
        libc::SYS_pwrite64 | libc::SYS_pwritev => fourth.try_into().ok()?,
        _ => tell(file).ok()?.try_into().ok()?,
    };
    start.checked_add(bytes.try_into().ok()?)
}
