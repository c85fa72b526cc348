//! Has the kernel show every system call of a worker's first task, until one that a re-run must not repeat.
//!
//! This is the kernel's *syscall user dispatch*: a call raises SIGSYS instead of being made. Unlike a seccomp filter it
//! needs no privilege, can be lifted, and passes to no thread or child. A harmless call is then made from the one place
//! that is exempt. Any other lifts the filter, and is made again as it was, so the task keeps its process.

use std::ffi::{c_int, c_long, c_void};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::{mem, ptr};

use libc::{REG_R8, REG_R9, REG_R10, REG_RAX, REG_RCX, REG_RDI, REG_RDX, REG_RIP, REG_RSI};
use upwell_client::footprint;

use super::draws;

const SET_DISPATCH: c_int = 59;
const OFF: usize = 0;
const ON: usize = 1;
/// In a signal's details.
const OF_DISPATCH: c_int = 2;
const HAS_RESTORER: u64 = 0x0400_0000;
const SIGSYS_BIT: u64 = 1 << (libc::SIGSYS - 1);
const SYSCALL: [u8; 2] = [0x0f, 0x05];
const EXEMPT_BYTES: usize = 64;
const RETURN_FROM_SIGNAL_AT: usize = 32;

/// The kernel reads it at each call, and lets that through if it is 0.
static IS_ON: AtomicU8 = AtomicU8::new(0);
pub static ENGINES_CODE: OnceLock<Range<usize>> = OnceLock::new();

/// As the kernel has it.
#[derive(Default)]
#[repr(C)]
struct Action {
    handler: usize,
    flags: u64,
    restorer: usize,
    mask: u64,
}

/// Makes a call, and goes on at `rcx`, keeping clear of the stack's red zone. Further on, it returns from a signal.
#[unsafe(naked)]
extern "C" fn exempt() {
    std::arch::naked_asm!(
        "2: lea rsp, [rsp - 128]; push rcx; syscall; pop rcx; lea rsp, [rsp + 128]; jmp rcx",
        ".org 2b + {at}, 0xcc; mov eax, {number}; syscall",
        ".org 2b + {bytes}, 0xcc",
        at = const RETURN_FROM_SIGNAL_AT,
        number = const libc::SYS_rt_sigreturn,
        bytes = const EXEMPT_BYTES,
    )
}

fn exempt_at(offset: usize) -> usize {
    (exempt as *const ()).addr() + offset
}

/// For the main thread. Where the kernel has a filter, a worker that goes without it is never made dormant.
pub fn begin(is_wanted: bool) {
    if !set_dispatch(OFF) {
        return;
    }
    let flags = libc::SA_SIGINFO as u64 | HAS_RESTORER;
    let (handler, restorer) = ((handle_call as *const ()).addr(), exempt_at(RETURN_FROM_SIGNAL_AT));
    if is_wanted && is_signal_free() && set_dispatch(ON) {
        swap_action(libc::SIGSYS, Some(&Action { handler, flags, restorer, mask: u64::MAX }));
        IS_ON.store(1, Relaxed);
    } else {
        footprint::note_unrecorded();
    }
}

pub fn end() {
    if IS_ON.swap(0, Relaxed) == 1 {
        footprint::note_unrecorded();
        set_dispatch(OFF);
        // SAFETY: it sets no handler.
        unsafe { libc::signal(libc::SIGSYS, libc::SIG_DFL) };
    }
}

fn set_dispatch(mode: usize) -> bool {
    let (start, bytes, switch) =
        if mode == ON { (exempt_at(0), EXEMPT_BYTES, IS_ON.as_ptr()) } else { (0, 0, ptr::null_mut()) };
    // SAFETY: the switch is a static.
    unsafe { libc::prctl(SET_DISPATCH, mode, start, bytes, switch) == 0 }
}

fn swap_action(signal: c_int, new: Option<&Action>) -> Action {
    let (new, mut old) = (new.map_or(ptr::null(), ptr::from_ref), Action::default());
    // SAFETY: both have the kernel's layout, and a handler has the signature that its flags call for.
    unsafe { libc::syscall(libc::SYS_rt_sigaction, signal, new, &raw mut old, size_of::<u64>()) };
    old
}

/// The kernel kills a process that has SIGSYS blocked when it is due.
fn is_signal_free() -> bool {
    // SAFETY: all zeros is a valid set, and only that is written to.
    let is_blocked = unsafe {
        let mut blocked = mem::zeroed();
        libc::pthread_sigmask(libc::SIG_BLOCK, ptr::null(), &mut blocked);
        libc::sigismember(&blocked, libc::SIGSYS) != 0
    };
    !is_blocked
        && swap_action(libc::SIGSYS, None).handler == libc::SIG_DFL
        && (1..=64).all(|signal| swap_action(signal, None).mask & SIGSYS_BIT == 0)
}

extern "C" fn handle_call(_: c_int, info: &libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel gives the context, which is just past an instruction of two bytes if the signal is a call's.
    unsafe {
        if info.si_code != OF_DISPATCH {
            end();
            libc::raise(libc::SIGSYS);
            return;
        }
        let registers = &mut (*context.cast::<libc::ucontext_t>()).uc_mcontext.gregs;
        let (number, next) = (registers[REG_RAX as usize], registers[REG_RIP as usize] as usize);
        let arguments = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9].map(|it| registers[it as usize] as usize);
        let is_engines = || draws::is_ignored() || ENGINES_CODE.get().is_some_and(|code| code.contains(&next));
        let this = next - SYSCALL.len();
        let may_go_on = *(this as *const [u8; 2]) == SYSCALL
            && leaves_filter_sound(number, arguments).unwrap_or_else(|| is_harmless(number, arguments) || is_engines());
        registers[REG_RCX as usize] = next as i64;
        registers[REG_RIP as usize] = match may_go_on {
            true => exempt_at(if number == libc::SYS_rt_sigreturn { RETURN_FROM_SIGNAL_AT } else { 0 }),
            false => (end(), this).1,
        } as i64;
    }
}

/// For the calls that could block SIGSYS, or have anything but this thread come back to the exempt place.
fn leaves_filter_sound(number: c_long, arguments: [usize; 6]) -> Option<bool> {
    // SAFETY: the call is about to read the same.
    let spares_signal = |mask: usize| mask == 0 || unsafe { (mask as *const u64).read_unaligned() } & SIGSYS_BIT == 0;
    Some(match number {
        libc::SYS_rt_sigreturn => true,
        // Unwinders give it a bad first argument, to ask whether an address can be read.
        libc::SYS_rt_sigprocmask => arguments[0] as u32 > libc::SIG_SETMASK as u32 || spares_signal(arguments[1]),
        libc::SYS_rt_sigaction => {
            arguments[0] as c_int != libc::SIGSYS
                && (arguments[1] == 0 || spares_signal(arguments[1] + mem::offset_of!(Action, mask)))
        }
        libc::SYS_ppoll => spares_signal(arguments[3]),
        libc::SYS_epoll_pwait | libc::SYS_epoll_pwait2 => spares_signal(arguments[4]),
        libc::SYS_pselect6 => arguments[5] == 0,
        libc::SYS_rt_sigsuspend | libc::SYS_clone | libc::SYS_clone3 | libc::SYS_fork | libc::SYS_vfork => false,
        libc::SYS_execve | libc::SYS_execveat | libc::SYS_seccomp | libc::SYS_prctl => false,
        _ => return None,
    })
}

/// It looks, or changes only this process. The kernel counts reads and writes, and no socket can lead to a stranger.
fn is_harmless(number: c_long, [_, second, third, ..]: [usize; 6]) -> bool {
    use libc::*;
    let only_reads = |flags: usize| flags as c_int & (O_ACCMODE | O_CREAT | O_TRUNC) == O_RDONLY;
    #[rustfmt::skip]
    const ALWAYS: &[c_long] = &[
        SYS_read, SYS_pread64, SYS_readv, SYS_write, SYS_writev, SYS_sendto, SYS_sendmsg, SYS_recvfrom, SYS_recvmsg,
        SYS_close, SYS_dup, SYS_dup2, SYS_dup3, SYS_lseek, SYS_pipe2, SYS_eventfd2, SYS_fsync, SYS_fdatasync,
        SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_statfs, SYS_fstatfs, SYS_getdents64,
        SYS_access, SYS_faccessat, SYS_faccessat2, SYS_readlink, SYS_readlinkat, SYS_getcwd, SYS_chdir, SYS_umask,
        SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_mbind, SYS_brk, SYS_sigaltstack,
        SYS_futex, SYS_poll, SYS_select, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_wait, SYS_waitid, SYS_wait4,
        SYS_nanosleep, SYS_clock_nanosleep, SYS_sched_yield, SYS_restart_syscall, SYS_getitimer, SYS_setitimer, SYS_alarm,
        SYS_clock_gettime, SYS_clock_getres, SYS_gettimeofday, SYS_time, SYS_times, SYS_getrusage, SYS_getrandom,
        SYS_getpid, SYS_getppid, SYS_gettid, SYS_getpgrp, SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid,
        SYS_uname, SYS_sysinfo, SYS_getcpu, SYS_sched_getaffinity, SYS_getpriority, SYS_getsockname,
    ];
    match number {
        libc::SYS_open => only_reads(second),
        libc::SYS_openat => only_reads(third),
        libc::SYS_fcntl => [F_GETFD, F_SETFD, F_GETFL, F_DUPFD_CLOEXEC].contains(&(second as c_int)),
        libc::SYS_ioctl => [TCGETS, TCGETS2, TIOCGWINSZ, FIONREAD, FIONBIO, FIOCLEX].contains(&(second as u32).into()),
        libc::SYS_socketpair => second as c_int & !(SOCK_CLOEXEC | SOCK_NONBLOCK) == SOCK_STREAM,
        libc::SYS_prlimit64 => third == 0,
        libc::SYS_kill => second == 0,
        _ => ALWAYS.contains(&number),
    }
}
