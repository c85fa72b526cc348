//! System calls that the libraries lack. None of these allocates, so they serve while other threads are stopped.

use std::ffi::c_long;
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;
use std::{io, ptr};

use rustix::fs::OFlags;
pub use upwell_proc::in_place::{for_each_number, read_into, read_line};
pub use upwell_proc::{field, hex_field};

pub const PAGE_BYTES: usize = 4096;
/// All signals but `SIGSYS`. A thread whose system calls are trapped is killed if it makes one with that blocked.
pub const BLOCKED_IN_PAUSE: u64 = !(1 << (libc::SIGSYS - 1));

/// # Safety
/// The call must be sound with these arguments. Those that are not given are zero.
pub unsafe fn syscall<const N: usize>(number: c_long, given: [usize; N]) -> io::Result<usize> {
    let mut all = [0; 6];
    all[..N].copy_from_slice(&given);
    // SAFETY: the caller's promise.
    match unsafe { libc::syscall(number, all[0], all[1], all[2], all[3], all[4], all[5]) } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result as usize),
    }
}

/// As an argument of a system call that reads there.
pub fn address<T>(value: &T) -> usize {
    ptr::from_ref(value).expose_provenance()
}

/// As an argument of a system call that writes there.
pub fn address_mut<T>(value: &mut T) -> usize {
    ptr::from_mut(value).expose_provenance()
}

pub fn exit(code: i32) -> ! {
    // SAFETY: it ends the process, and runs nothing.
    unsafe { libc::_exit(code) }
}

/// Forks without running any library's handlers. The child sends no signal as it ends, and `wait` does not see it.
///
/// # Safety
/// The child must not wait for a lock that another thread may have held, and must end in [`exit`].
pub unsafe fn fork_unseen() -> io::Result<Option<libc::pid_t>> {
    // SAFETY: with no flags, the child gets a copy of everything.
    unsafe { syscall(libc::SYS_clone, []) }.map(|pid| (pid != 0).then_some(pid as libc::pid_t))
}

/// Runs `work` on `stack`, in a child that shares this thread's memory and locals but has copies of its descriptors.
/// If that crashes, this only returns early.
///
/// # Safety
/// Signals must be blocked, and the stack must be large enough.
pub unsafe fn run_with_own_descriptors(stack: &mut [MaybeUninit<u8>], work: &mut dyn FnMut()) -> io::Result<()> {
    type Start<'a> = (rustix::process::Pid, &'a mut dyn FnMut());
    extern "C" fn run(start: *mut std::ffi::c_void) -> i32 {
        // SAFETY: it is the argument below, whose owner waits.
        let (parent, work) = unsafe { &mut *start.cast::<Start>() };
        die_with(*parent);
        _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        0
    }
    let mut start: Start = (rustix::process::getpid(), work);
    let top = stack.as_mut_ptr_range().end.cast();
    // SAFETY: this thread does not run until the child has ended, so they never use their locals at once.
    match unsafe { libc::clone(run, top, libc::CLONE_VM | libc::CLONE_VFORK, (&raw mut start).cast()) } {
        -1 => Err(io::Error::last_os_error()),
        child => {
            _ = reap(child);
            Ok(())
        }
    }
}

static REAPED_FAULTS: AtomicI64 = AtomicI64::new(0);

/// It changes when a child has been waited for, unless that was one which made or tried a snapshot.
pub fn faults_of_other_children() -> i64 {
    let mut usage = MaybeUninit::<libc::rusage>::zeroed();
    // SAFETY: it is a valid place to write, and holds only numbers.
    unsafe {
        _ = syscall(libc::SYS_getrusage, [libc::RUSAGE_CHILDREN as usize, address_mut(&mut usage)]);
        usage.assume_init().ru_minflt - REAPED_FAULTS.load(Relaxed)
    }
}

/// Waits for a child to end. Gives its status, and the processor time that it and its own children took.
pub fn reap(child: libc::pid_t) -> io::Result<(i32, Duration)> {
    let (mut status, mut usage) = (0, MaybeUninit::<libc::rusage>::zeroed());
    // SAFETY: both are valid places to write.
    while unsafe { libc::wait4(child, &mut status, libc::__WALL, usage.as_mut_ptr()) } == -1 {
        let error = io::Error::last_os_error();
        if error.kind() != io::ErrorKind::Interrupted {
            return Err(error);
        }
    }
    // SAFETY: it holds only numbers.
    let usage = unsafe { usage.assume_init() };
    REAPED_FAULTS.fetch_add(usage.ru_minflt, Relaxed);
    let duration = |time: libc::timeval| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    Ok((status, duration(usage.ru_utime) + duration(usage.ru_stime)))
}

pub fn kill(child: libc::pid_t) {
    // SAFETY: it touches no memory. The C library's `kill` would be caught, and taken for the program's own.
    _ = unsafe { syscall(libc::SYS_kill, [child as usize, libc::SIGKILL as usize]) };
}

/// Sets the signals that this thread blocks, even those that the C library reserves, and gives the mask that it had.
pub fn set_signal_mask(mask: u64) -> u64 {
    let (how, mut before) = (libc::SIG_SETMASK as usize, 0_u64);
    // SAFETY: both sets are of the size given.
    _ = unsafe { syscall(libc::SYS_rt_sigprocmask, [how, address(&mask), address_mut(&mut before), 8]) };
    before
}

/// Those for this thread or its process that are blocked and waiting.
pub fn pending_signals() -> u64 {
    let mut pending = 0_u64;
    // SAFETY: the set is of the size given.
    _ = unsafe { syscall(libc::SYS_rt_sigpending, [address_mut(&mut pending), 8]) };
    pending
}

pub fn open_descriptors() -> io::Result<Vec<RawFd>> {
    let mut numbers = Vec::new();
    for_each_number(c"/proc/thread-self/fd", |number, own| numbers.extend((number != own).then_some(number)))?;
    Ok(numbers)
}

/// # Safety
/// Nothing may use the descriptor afterwards, or close it again.
pub unsafe fn close(number: RawFd) {
    // SAFETY: the caller's promise.
    unsafe { libc::close(number) };
}

/// For asking about a descriptor that other code owns.
pub fn borrow(number: RawFd) -> BorrowedFd<'static> {
    // SAFETY: if it has been closed meanwhile, the question fails or its answer is found not to match.
    unsafe { BorrowedFd::borrow_raw(number) }
}

pub fn monotonic_ns() -> i64 {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it is a valid place to write.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut now) };
    now.tv_sec * 1_000_000_000 + now.tv_nsec
}

/// For the seconds and nanoseconds of a `timespec`.
pub fn later([seconds, nanoseconds]: [i64; 2], by_ns: i64) -> [i64; 2] {
    const NS_PER_S: i64 = 1_000_000_000;
    let ns = nanoseconds + by_ns;
    [seconds.saturating_add(ns.div_euclid(NS_PER_S)).max(0), ns.rem_euclid(NS_PER_S)]
}

/// Whether a restore has put something there that only keeps the number.
pub fn was_left(number: RawFd) -> bool {
    rustix::fs::fcntl_getfl(borrow(number)).is_ok_and(|flags| flags.contains(OFlags::PATH))
}

/// Has this fork killed when the thread that made it ends.
pub fn die_with(parent: rustix::process::Pid) {
    _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL));
    if rustix::process::getppid() != Some(parent) {
        exit(1);
    }
}

/// How a child ended, given its status.
pub fn describe_end(status: i32) -> String {
    <std::process::ExitStatus as std::os::unix::process::ExitStatusExt>::from_raw(status).to_string()
}
