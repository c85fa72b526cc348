//! Notes the files that native libraries lock, since one may be closed again before the call that opened it has ended.

use std::ffi::{CStr, OsStr, OsString, c_long, c_void};
use std::mem::{self, MaybeUninit};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::Ordering::Relaxed;
use std::{arch::naked_asm, process, ptr};

use upwell_interpose::Global;

use super::detours::{divert, path_of, programs_syscall};
use super::{CLAIMANT_PID, with_locked};
use crate::nondeterminism::writes;

const MAX_NOTED: usize = 64;

/// Each with whether it was by `flock`, and the code that asked.
static NOTED: Global<Vec<(OsString, bool, usize)>> = Global::new(Vec::new);

pub fn install() {
    divert(c"flock", enter::<{ libc::SYS_flock }> as *const ());
    divert(c"fcntl", enter::<{ libc::SYS_fcntl }> as *const ());
}

/// Python's own are left out, since what it writes is recorded, and a replay does not write that again.
pub fn take() -> Vec<(OsString, bool)> {
    let noted = with_locked(&NOTED, mem::take);
    noted.into_iter().filter(|(.., caller)| !is_pythons(*caller)).map(|(path, is_flock, _)| (path, is_flock)).collect()
}

/// Its `os.lockf` comes by way of the C library.
fn is_pythons(caller: usize) -> bool {
    // SAFETY: all zeros is a valid answer, and only that is written to.
    let library_of = |address: *const c_void| unsafe {
        let mut found: libc::Dl_info = mem::zeroed();
        (libc::dladdr(address, &mut found) != 0 && !found.dli_fname.is_null()).then_some(found)
    };
    library_of(ptr::without_provenance(caller)).is_none_or(|library| {
        // SAFETY: the name of a library that is loaded ends with a NUL.
        let name = unsafe { CStr::from_ptr(library.dli_fname) }.to_string_lossy();
        let interpreter = library_of(pyo3::ffi::Py_IsInitialized as *const c_void);
        name.contains("/fcntl.")
            || name.contains("/libc.so")
            || interpreter.is_some_and(|it| it.dli_fbase == library.dli_fbase)
    })
}

/// Gives the address that it would return to as a fourth argument.
// SAFETY: neither function has a fourth of its own, and the stack is left as it is.
#[unsafe(naked)]
extern "C" fn enter<const CALL: c_long>() {
    naked_asm!("mov rcx, [rsp]", "jmp {}", sym handle::<CALL>)
}

extern "C" fn handle<const CALL: c_long>(descriptor: i32, command: i32, argument: usize, caller: usize) -> c_long {
    // SAFETY: this is all that the function would have done with its arguments.
    let outcome = unsafe { programs_syscall()(CALL, descriptor, command, argument) };
    let is_exclusive = || match (CALL, command) {
        (libc::SYS_flock, _) => command & libc::LOCK_EX != 0,
        (_, libc::F_SETLK | libc::F_SETLKW | libc::F_OFD_SETLK | libc::F_OFD_SETLKW) => {
            // SAFETY: the kernel has just read such a request there.
            let lock = unsafe { ptr::with_exposed_provenance::<libc::flock>(argument).read_unaligned() };
            (lock.l_type.into(), lock.l_whence.into(), lock.l_start, lock.l_len)
                == (libc::F_WRLCK, libc::SEEK_SET, 0, 0)
        }
        _ => false,
    };
    if outcome == 0 && is_exclusive() && CLAIMANT_PID.load(Relaxed) == process::id() {
        note(descriptor, CALL == libc::SYS_flock, caller);
        if writes::holds_lock() {
            writes::handle_close();
        }
    }
    outcome
}

#[inline(never)] // Other calls need none of its stack.
fn note(descriptor: i32, is_flock: bool, caller: usize) -> Option<()> {
    let mut buffer = [MaybeUninit::uninit(); libc::PATH_MAX as usize];
    let lock = (OsStr::from_bytes(path_of(descriptor, &mut buffer)?).into(), is_flock, caller);
    with_locked(&NOTED, |noted| (noted.len() < MAX_NOTED && !noted.contains(&lock)).then(|| noted.push(lock)))
}
