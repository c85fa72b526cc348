//! Sorts the calls that others could notice by what each can show them, and takes them to the output gate.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::c_int;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use libc::*;

use super::descriptors;
use super::thread::Thread;
use crate::hooks::OUTPUT_GATE;
use crate::{Output, Syscall};

/// Those of glibc's that have passed the gate, and have yet to come to their system call.
static FORKS_PASSED: AtomicU32 = AtomicU32::new(0);

/// The descriptor whose contents a call changes.
pub fn written_descriptor(call: &Syscall) -> Option<usize> {
    match call.number {
        SYS_write | SYS_writev | SYS_pwrite64 | SYS_pwritev | SYS_pwritev2 | SYS_sendfile | SYS_ftruncate
        | SYS_fallocate => Some(call.arguments[0]),
        SYS_splice | SYS_copy_file_range => Some(call.arguments[2]),
        _ => None,
    }
}

/// The folder and the path, if it is an `open` that may make a file or empty one.
pub fn begun_file(call: &Syscall) -> Option<(usize, usize)> {
    let [first, second, third, ..] = call.arguments;
    let (folder, path, flags) = match call.number {
        SYS_open => (AT_FDCWD as usize, first, second),
        SYS_creat => (AT_FDCWD as usize, first, O_CREAT as usize),
        SYS_openat => (first, second, third),
        SYS_openat2 => (first, second, super::sys::read_words::<1>(third)?[0]),
        _ => return None,
    };
    (flags as c_int & (O_CREAT | O_TRUNC) != 0).then_some((folder, path))
}

/// Whether it changes a folder's entries or a file's attributes.
pub fn changes_metadata(call: &Syscall) -> bool {
    #[rustfmt::skip]
    const CALLS: [c_long; 33] = [
        SYS_mkdir, SYS_mkdirat, SYS_rmdir, SYS_unlink, SYS_unlinkat, SYS_rename, SYS_renameat, SYS_renameat2, SYS_link,
        SYS_linkat, SYS_symlink, SYS_symlinkat, SYS_mknod, SYS_mknodat, SYS_truncate, SYS_chmod, SYS_fchmod,
        SYS_fchmodat, SYS_fchmodat2, SYS_chown, SYS_fchown, SYS_lchown, SYS_fchownat, SYS_utime, SYS_utimes,
        SYS_futimesat, SYS_utimensat, SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr, SYS_removexattr, SYS_lremovexattr,
        SYS_fremovexattr,
    ];
    CALLS.contains(&call.number)
}

/// glibc draws a name for each that it makes, and none outlives its machine.
fn names_semaphore(call: &Syscall) -> bool {
    const PREFIX: [u8; 13] = *b"/dev/shm/sem.";
    let (mut start, by_name) = ([0; PREFIX.len()], [SYS_link, SYS_unlink].contains(&call.number));
    let path = begun_file(call).map(|(_, path)| path).or(by_name.then_some(call.arguments[0]));
    path.is_some_and(|path| super::read_memory(path, &mut start) > 0 && start == PREFIX)
}

pub fn output_of(call: &Syscall) -> Output {
    if let Some(descriptor) = written_descriptor(call) {
        return match () {
            () if descriptors::is_output(descriptor) => Output::Print,
            () if descriptors::is_accounted_for(descriptor as c_int) => Output::Repeatable,
            () => Output::Message,
        };
    }
    match call.number {
        _ if names_semaphore(call) => Output::Message,
        _ if begun_file(call).is_some() || changes_metadata(call) => Output::Lasting,
        SYS_clone | SYS_clone3 | SYS_fork | SYS_vfork => Output::Lasting,
        SYS_read | SYS_readv | SYS_preadv2 | SYS_recvfrom | SYS_recvmsg | SYS_recvmmsg | SYS_accept | SYS_accept4
        | SYS_close | SYS_close_range | SYS_dup2 | SYS_dup3 | SYS_fcntl | SYS_flock | SYS_wait4 | SYS_waitid => {
            Output::Repeatable
        }
        _ => Output::Message,
    }
}

/// For a call that others could notice, and that nobody else records.
pub fn pass_gate(call: &Syscall) {
    let is_fork = call.number == SYS_clone && call.arguments[0] & CLONE_VM as usize == 0;
    let has_passed = is_fork && FORKS_PASSED.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1)).is_ok();
    if call.number == SYS_fork || (is_fork && !has_passed) {
        super::children::prepare(); // A bare system call has run no handlers of glibc's.
    }
    OUTPUT_GATE.get().filter(|_| !has_passed).inspect(|hold| hold(call, output_of(call)));
}

/// By the time of its system call, glibc has locked the heap, which the gate may use.
pub extern "C" fn before_fork() {
    let thread = Thread::current();
    if super::is_up() && thread.is_caught.get() && !thread.is_exempted() {
        pass_gate(&Syscall { number: SYS_fork, arguments: [0; 6], caller: 0, is_claimed: false });
        FORKS_PASSED.fetch_add(1, SeqCst);
    }
    if super::is_up() && thread.is_caught.get() && !super::is_exempt() {
        super::lead::pass_fork();
    }
}
