//! Native code goes on being told the IDs that its process and its threads began with, through any restore.
//!
//! A library takes a new PID for a fork, and then drops its threads and its sockets, which an image has brought back.
//! `former_pids` makes the old numbers work in system calls.

use std::ffi::c_long;
use std::mem;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use libc::pid_t;
use pyo3::prelude::*;
use rustix::process::{Pid, WaitOptions, waitpid};
use upwell_snapshot::thread_ids;

use super::draws::{self, Function};
use super::former_pids;

/// The C library's own.
pub static FORK: AtomicUsize = AtomicUsize::new(0);
/// The places that are told the truth. Zero ends the list.
static INFORMED: [AtomicUsize; 64] = [const { AtomicUsize::new(0) }; 64];
static IS_PROBING: AtomicBool = AtomicBool::new(false);

/// Python's own functions are told the truth. Their shims decide what a program is told.
pub fn install(py: Python) -> PyResult<()> {
    upwell_interpose::set_identifier(answer);
    let module = py.import("posix")?;
    IS_PROBING.store(true, Relaxed);
    let outcome = ["getpid", "getppid"].into_iter().try_for_each(|name| module.call_method0(name).map(drop));
    IS_PROBING.store(false, Relaxed);
    outcome
}

pub fn inform(caller: usize) {
    INFORMED.iter().find(|it| [0, caller].contains(&it.load(Relaxed))).inspect(|it| it.store(caller, Relaxed));
}

fn as_told_to(caller: usize, pid: pid_t) -> c_long {
    if IS_PROBING.load(Relaxed) {
        inform(caller);
    }
    thread_ids::first(pid).filter(|_| INFORMED.iter().all(|it| it.load(Relaxed) != caller)).unwrap_or(pid).into()
}

fn own_pid() -> pid_t {
    rustix::process::getpid().as_raw_pid()
}

pub extern "C" fn getpid(caller: usize) -> c_long {
    draws::handle_call(Function::GetPid, &mut [0; 6], caller);
    // A child that has been restored is told its old ID by the C library's function.
    as_told_to(caller, std::process::id() as pid_t)
}

/// A fork compares it with what its parent was told.
pub extern "C" fn getppid(caller: usize) -> c_long {
    as_told_to(caller, std::os::unix::process::parent_id() as pid_t)
}

/// A new thread may have been given the number by which an old one is known. It then goes by that one's.
pub extern "C" fn gettid() -> c_long {
    let mut id = rustix::thread::gettid().as_raw_pid();
    if let Some(first) = thread_ids::first(id) {
        return first.into();
    }
    while let Some(other) = thread_ids::present(id).filter(|_| thread_ids::first(own_pid()).is_some()) {
        id = other;
    }
    id.into()
}

/// For a system call that is made without the C library.
fn answer(call: &upwell_interpose::Syscall) -> i64 {
    match call.number {
        libc::SYS_getpid => as_told_to(call.caller, own_pid()),
        libc::SYS_getppid => as_told_to(call.caller, Pid::as_raw(rustix::process::getppid())),
        _ => gettid(),
    }
}

/// A child that is given a number which stands for its parent could not tell that it is one. So it makes way for
/// another.
pub unsafe extern "C" fn fork() -> pid_t {
    loop {
        // SAFETY: it is the function that the caller meant.
        match unsafe { mem::transmute::<usize, unsafe extern "C" fn() -> pid_t>(FORK.load(Relaxed))() } {
            0 if former_pids::contains(own_pid()) => crate::traps::exit_now(0),
            child @ 1.. if former_pids::contains(child) => {
                _ = rustix::io::retry_on_intr(|| waitpid(Pid::from_raw(child), WaitOptions::empty()));
            }
            outcome => return outcome,
        }
    }
}
