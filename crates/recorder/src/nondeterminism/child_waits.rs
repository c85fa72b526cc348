//! Waits for a restored child by the ID that it had, and tells of its end by that too.
//!
//! These take the places of the C library's functions from the start, since a thread may be waiting in one at an output
//! snapshot.

use std::ffi::c_int;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::Relaxed};
use std::{io, iter, mem, ptr};

use libc::{id_t, idtype_t, pid_t, rusage, siginfo_t};
use upwell_client::shutdown;
use upwell_snapshot::ids;

/// The real ones. The engine's own imports would hide the calls from interception.
pub static WAIT4: AtomicUsize = AtomicUsize::new(0);
pub static WAITID: AtomicUsize = AtomicUsize::new(0);

/// The children that the last output snapshot has left out. A restored process is told that they have been killed,
/// since Python takes one that is missing for a success. A wait may be made in a signal's handler, so this has no lock.
static LEFT: [AtomicI32; MAX_LEFT] = [const { AtomicI32::new(0) }; MAX_LEFT];
const MAX_LEFT: usize = 4096;

pub fn note_left(children: &[pid_t]) {
    LEFT.iter()
        .zip(children.iter().chain(iter::repeat(&0)))
        .for_each(|(place, id)| place.store(ids::known(*id), Relaxed));
}

fn take_left(id: pid_t) -> bool {
    id > 0 && LEFT.iter().find(|place| place.load(Relaxed) == id).is_some_and(|place| place.swap(0, Relaxed) == id)
}

/// It waits again if the process was restored in the middle of it.
fn by_present_id(known: pid_t, wait: impl Fn(pid_t) -> c_int) -> c_int {
    loop {
        let present = ids::present(known);
        let (result, error) = (wait(present), io::Error::last_os_error().raw_os_error());
        if result != -1 || error != Some(libc::ECHILD) || ids::present(known) == present {
            return result;
        }
    }
}

pub unsafe extern "C-unwind" fn wait4(id: pid_t, status: *mut c_int, options: c_int, usage: *mut rusage) -> pid_t {
    type Real = unsafe extern "C-unwind" fn(pid_t, *mut c_int, c_int, *mut rusage) -> pid_t;
    // SAFETY: it is the function that the caller meant, with its arguments. It fills in the status of any that it finds.
    match by_present_id(id, |id| unsafe {
        let ended = mem::transmute::<usize, Real>(WAIT4.load(Relaxed))(id, status, options, usage);
        status.as_ref().filter(|_| ended > 0).inspect(|status| shutdown::note_end_of(ended, **status));
        ended
    }) {
        1.. if id > 0 => (take_left(id), id).1,
        -1 if io::Error::last_os_error().raw_os_error() == Some(libc::ECHILD) && take_left(id) => {
            // SAFETY: the caller has given it to be written to.
            unsafe { status.as_mut() }.into_iter().for_each(|status| *status = libc::SIGKILL);
            id
        }
        ended => ids::known(ended),
    }
}

pub unsafe extern "C-unwind" fn wait3(status: *mut c_int, options: c_int, usage: *mut rusage) -> pid_t {
    // SAFETY: as for the function that the caller meant.
    unsafe { wait4(-1, status, options, usage) }
}

pub unsafe extern "C-unwind" fn waitpid(id: pid_t, status: *mut c_int, options: c_int) -> pid_t {
    // SAFETY: as above.
    unsafe { wait4(id, status, options, ptr::null_mut()) }
}

pub unsafe extern "C-unwind" fn wait(status: *mut c_int) -> pid_t {
    // SAFETY: as above.
    unsafe { waitpid(-1, status, 0) }
}

pub unsafe extern "C-unwind" fn waitid(kind: idtype_t, id: id_t, info: *mut siginfo_t, options: c_int) -> c_int {
    type Real = unsafe extern "C-unwind" fn(idtype_t, id_t, *mut siginfo_t, c_int) -> c_int;
    const SENDER_OFFSET: usize = 16;
    let known = if [libc::P_PID, libc::P_PGID].contains(&kind) { id as pid_t } else { 0 };
    // SAFETY: as above. On success the kernel has filled in the details, whose sender is there.
    unsafe {
        let real = mem::transmute::<usize, Real>(WAITID.load(Relaxed));
        let result =
            by_present_id(known, |present| real(kind, if known == 0 { id } else { present as id_t }, info, options));
        if result == 0 && !info.is_null() {
            shutdown::note_end_in(&*info);
            info.byte_add(SENDER_OFFSET).cast::<pid_t>().write(ids::known((*info).si_pid()));
        }
        result
    }
}
