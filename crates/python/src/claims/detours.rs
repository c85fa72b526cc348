//! Has the C library's functions that change a file begin with a jump, in this process's copy.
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

use super::{CLAIMANT_PID, CLAIMS, with_locked};

type Arguments = [usize; 4];

/// The C library's own. The engine's goes past the net, and these are the program's calls.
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
    let found = crate::noise::past_stub(found);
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
    const BRANCH_TARGET: [u8; 4] = [0xf3, 0x0f, 0x1e, 0xfa];
    const JUMP: u8 = 0xe9;
    const JUMP_BYTES: usize = 5;
    let function = find(name)?;
    // SAFETY: a function's code can be read.
    let start =
        unsafe { function.addr().get() + if function.cast::<[u8; 4]>().read() == BRANCH_TARGET { 4 } else { 0 } };
    let distance = handler.addr().wrapping_sub(start + JUMP_BYTES).cast_signed();
    let jump = [&[JUMP][..], &i32::try_from(distance).ok()?.to_le_bytes()].concat();
    let memory = open("/proc/self/mem", OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    rustix::io::pwrite(memory, &jump, start as u64).ok().map(drop)
}

/// It may be running in a signal's handler. Only the call itself sets `errno`.
extern "C" fn handle<const CALL: c_long>(first: usize, second: usize, third: usize, fourth: usize) -> c_long {
    // SAFETY: this is all that the function would have done with its arguments.
    let call = || unsafe { programs_syscall()(CALL, first, second, third, fourth, 0_usize) };
    let is_file = || {
        let status = descriptor(first).and_then(|it| fstat(it).ok());
        status.is_some_and(|it| FileType::from_raw_mode(it.st_mode).is_file() && it.st_nlink > 0)
    };
    let is_change = match CALL {
        libc::SYS_open => second as i32 & libc::O_TRUNC != 0 && first != 0,
        libc::SYS_unlink => first != 0,
        libc::SYS_rename => first != 0 && second != 0,
        _ => is_file(),
    };
    let is_watched = is_change && CLAIMANT_PID.load(Relaxed) == process::id();
    is_watched.then(|| under_claim(CALL, [first, second, third, fourth], &call)).flatten().unwrap_or_else(call)
}

/// Makes the call only if it is to a file that is claimed.
#[inline(never)] // Other calls need none of its stack.
fn under_claim(number: c_long, arguments: Arguments, call: &dyn Fn() -> c_long) -> Option<c_long> {
    // SAFETY: these calls are given strings that end with a NUL.
    let path = |place: usize| unsafe { CStr::from_ptr(ptr::with_exposed_provenance(arguments[place])) }.to_bytes();
    let mut buffer = [MaybeUninit::uninit(); libc::PATH_MAX as usize];
    let (paths, file) = match number {
        libc::SYS_open | libc::SYS_unlink => ([path(0), b""], None),
        libc::SYS_rename => ([path(0), path(1)], None),
        _ => ([path_of(arguments[0] as i32, &mut buffer)?, b""], descriptor(arguments[0])),
    };
    with_locked(&CLAIMS, |claims| {
        let mut is_claimed = false;
        for claim in claims.iter_mut() {
            let parts = claim.parts_among(&paths);
            if parts.contains(&true) {
                is_claimed = true;
                claim.begin_change(parts, file.and_then(|it| end_of(number, it, arguments)).unwrap_or(i64::MAX));
            }
        }
        let outcome = is_claimed.then(call)?;
        claims.iter_mut().filter(|it| it.parts_among(&paths).contains(&true)).for_each(|it| it.end_change());
        Some(outcome)
    })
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
fn end_of(number: c_long, file: BorrowedFd, [_, second, third, fourth]: Arguments) -> Option<i64> {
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
