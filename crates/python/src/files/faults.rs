//! Catches the stores to a [protected](super::protected) map, and passes any other fault on.

use std::ffi::{c_int, c_long, c_void};
use std::sync::Mutex;
use std::{mem, ptr};

use super::protected;
use crate::claims::programs_syscall;

/// The handler's own stack may be small. So it makes this call, which has no such arguments, and the net answers it.
pub const REPORT: c_long = libc::SYS_sched_yield;
pub const PASSWORD: usize = 0x7570_7765_6c6c_2d66;
const FORBIDDEN_ACCESS: c_int = 2;

/// Each that this has replaced. A later one may pass a fault back here, for the one before it.
static REPLACED: Mutex<Vec<libc::sigaction>> = Mutex::new(Vec::new());

/// Call it each time, since the program may have set a handler meanwhile.
pub fn catch() {
    programs_syscall();
    // SAFETY: all zeros is a valid action, and only those are read and written.
    unsafe {
        let (mut own, mut found): (libc::sigaction, libc::sigaction) = mem::zeroed();
        (own.sa_sigaction, own.sa_flags) = ((handle as *const ()).addr(), libc::SA_SIGINFO | libc::SA_ONSTACK);
        libc::sigaction(libc::SIGSEGV, ptr::null(), &mut found);
        if let (true, Ok(mut replaced)) = (found.sa_sigaction != own.sa_sigaction, REPLACED.lock()) {
            replaced.push(found);
            libc::sigaction(libc::SIGSEGV, &own, ptr::null_mut());
        }
    }
}

/// The instruction is run again once this returns.
extern "C" fn handle(signal: c_int, info: &libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: a fault has an address. The calls only read actions, of which all zeros is the default.
    unsafe {
        if info.si_code == FORBIDDEN_ACCESS && programs_syscall()(REPORT, info.si_addr(), PASSWORD) == 1 {
            return;
        }
        protected::lift();
        let earlier = REPLACED.try_lock().ok().and_then(|mut it| it.pop()).unwrap_or(mem::zeroed());
        libc::sigaction(signal, &earlier, ptr::null_mut());
        if info.si_code <= 0 {
            libc::raise(signal); // Somebody has sent it.
        }
    }
}
