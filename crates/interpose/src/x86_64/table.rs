//! What each system call has to do with the outside. One that is not named here is taken to change it.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::ffi::{c_int, c_long};

use libc::*;

use super::sys;
use crate::{Effect, Syscall};

#[derive(Clone, Copy)]
struct Row {
    name: &'static str,
    effect: Effect,
    names_file: bool,
}

const NUMBERS: usize = 512;
const IOPRIO_OF_PROCESS: c_int = 1;

macro_rules! table {
    ($($effect:ident, $names_file:literal: $($call:ident)*;)*) => {{
        let mut rows = [None; NUMBERS];
        $($(
            assert!(rows[$call as usize].is_none());
            rows[$call as usize] = Some(Row { name: stringify!($call), effect: Effect::$effect, names_file: $names_file });
        )*)*
        rows
    }};
}

/// The flag says whether a call names a path or a descriptor, or makes one. `Syscall::effect` has the exceptions.
static TABLE: [Option<Row>; NUMBERS] = table! {
    // Its own memory, threads, signals and timers.
    Harmless, false: SYS_brk SYS_munmap SYS_mremap SYS_mprotect SYS_madvise SYS_mbind SYS_get_mempolicy SYS_set_mempolicy
        SYS_mlock SYS_mlock2 SYS_munlock SYS_mlockall SYS_munlockall SYS_mincore SYS_membarrier SYS_pkey_alloc SYS_pkey_free
        SYS_pkey_mprotect SYS_futex SYS_set_robust_list SYS_get_robust_list SYS_set_tid_address SYS_rseq SYS_arch_prctl
        SYS_nanosleep SYS_clock_nanosleep SYS_sched_yield SYS_restart_syscall SYS_pause SYS_sigaltstack SYS_rt_sigaction
        SYS_rt_sigprocmask SYS_rt_sigreturn SYS_rt_sigsuspend SYS_setitimer SYS_alarm SYS_umask SYS_setrlimit;
    // A replay gives up the same rights.
    Harmless, false: SYS_setuid SYS_setgid SYS_setreuid SYS_setregid SYS_setresuid SYS_setresgid SYS_setgroups;
    // A process may die at any moment, so its end tells nobody anything.
    Harmless, false: SYS_exit SYS_exit_group;
    // Who and where it is. Libraries ask so as to size their pools, and to see whether they have been forked.
    Harmless, false: SYS_getpid SYS_getppid SYS_gettid SYS_getpgrp SYS_getpgid SYS_getsid SYS_getuid SYS_geteuid SYS_getgid
        SYS_getegid SYS_getresuid SYS_getresgid SYS_getgroups SYS_capget SYS_uname SYS_sysinfo SYS_getcpu SYS_getcwd
        SYS_getrlimit SYS_getpriority SYS_clock_getres SYS_sched_getaffinity SYS_sched_getscheduler SYS_sched_getparam
        SYS_sched_getattr SYS_sched_get_priority_max SYS_sched_get_priority_min;
    // Its own table of descriptors, and what nobody else has an end of yet.
    Harmless, true: SYS_dup SYS_pipe SYS_pipe2 SYS_socketpair SYS_socket SYS_eventfd SYS_eventfd2 SYS_memfd_create
        SYS_epoll_create SYS_epoll_create1 SYS_epoll_ctl SYS_timerfd_create SYS_signalfd SYS_signalfd4 SYS_chdir SYS_fchdir
        SYS_fadvise64 SYS_readahead SYS_setsockopt;
    // Nobody can tell whether a file has reached its disk.
    Harmless, true: SYS_fsync SYS_fdatasync SYS_syncfs SYS_sync_file_range;
    Harmless, false: SYS_msync;

    Input, false: SYS_getrandom SYS_clock_gettime SYS_gettimeofday SYS_time SYS_times SYS_getrusage SYS_getitimer
        SYS_timer_create SYS_timer_settime SYS_timer_gettime SYS_timer_getoverrun SYS_timer_delete SYS_rt_sigpending
        SYS_rt_sigtimedwait;
    Input, true: SYS_stat SYS_lstat SYS_fstat SYS_newfstatat SYS_statx SYS_statfs SYS_fstatfs SYS_access SYS_faccessat
        SYS_faccessat2 SYS_readlink SYS_readlinkat SYS_getdents SYS_getdents64 SYS_getxattr SYS_lgetxattr SYS_fgetxattr
        SYS_listxattr SYS_llistxattr SYS_flistxattr SYS_lseek SYS_pread64 SYS_preadv SYS_getsockname SYS_getpeername
        SYS_getsockopt SYS_poll SYS_ppoll SYS_select SYS_pselect6 SYS_epoll_wait SYS_epoll_pwait SYS_epoll_pwait2
        SYS_timerfd_settime SYS_timerfd_gettime SYS_inotify_init SYS_inotify_init1 SYS_inotify_add_watch
        SYS_inotify_rm_watch SYS_pidfd_open;

    // To read or close a pipe or a socket can be noticed, and so can a lock.
    Change, true: SYS_open SYS_openat SYS_openat2 SYS_creat SYS_close SYS_close_range SYS_dup2 SYS_dup3 SYS_fcntl SYS_flock
        SYS_ioctl SYS_mmap SYS_read SYS_readv SYS_preadv2 SYS_write SYS_writev SYS_pwrite64 SYS_pwritev SYS_pwritev2
        SYS_sendfile SYS_splice SYS_tee SYS_vmsplice SYS_copy_file_range SYS_truncate SYS_ftruncate SYS_fallocate
        SYS_mkdir SYS_mkdirat SYS_rmdir SYS_unlink SYS_unlinkat SYS_rename SYS_renameat SYS_renameat2 SYS_link SYS_linkat
        SYS_symlink SYS_symlinkat SYS_mknod SYS_mknodat SYS_chmod SYS_fchmod SYS_fchmodat SYS_fchmodat2 SYS_chown
        SYS_fchown SYS_lchown SYS_fchownat SYS_utime SYS_utimes SYS_futimesat SYS_utimensat SYS_setxattr SYS_lsetxattr
        SYS_fsetxattr SYS_removexattr SYS_lremovexattr SYS_fremovexattr SYS_bind SYS_listen SYS_connect SYS_accept
        SYS_accept4 SYS_shutdown SYS_sendto SYS_sendmsg SYS_sendmmsg SYS_recvfrom SYS_recvmsg SYS_recvmmsg SYS_execve
        SYS_execveat SYS_pidfd_send_signal SYS_io_uring_setup SYS_io_uring_enter SYS_io_uring_register;
    Change, false: SYS_clone SYS_clone3 SYS_fork SYS_vfork SYS_wait4 SYS_waitid SYS_kill SYS_tkill SYS_tgkill
        SYS_prctl SYS_prlimit64 SYS_setpriority SYS_sched_setaffinity SYS_sched_setscheduler SYS_sched_setparam
        SYS_sched_setattr SYS_setsid SYS_setpgid SYS_shmget SYS_shmat SYS_shmdt SYS_shmctl SYS_semget SYS_semop
        SYS_semtimedop SYS_semctl SYS_msgget SYS_msgsnd SYS_msgrcv SYS_msgctl;
};

fn row(number: c_long) -> Option<&'static Row> {
    TABLE.get(number as usize)?.as_ref()
}

pub fn name_of(number: c_long) -> Option<&'static str> {
    row(number)?.name.strip_prefix("SYS_")
}

pub fn names_file(call: &Syscall) -> bool {
    !is_anonymous_map(call) && !is_sleep(call) && row(call.number).is_some_and(|row| row.names_file)
}

/// Whether it is one of the commonest calls on files, which neither open nor close any.
pub fn keeps_descriptors(call: &Syscall) -> bool {
    [SYS_read, SYS_write, SYS_pread64, SYS_pwrite64, SYS_lseek, SYS_fstat, SYS_newfstatat].contains(&call.number)
}

/// Whether it reads or sets the cores on which a thread may run, or passes them on.
pub fn shows_affinity(call: &Syscall) -> bool {
    matches!(
        call.number,
        SYS_sched_getaffinity
            | SYS_sched_setaffinity
            | SYS_clone
            | SYS_clone3
            | SYS_fork
            | SYS_vfork
            | SYS_execve
            | SYS_execveat
    )
}

pub fn sets_limit(call: &Syscall) -> bool {
    call.number == SYS_setrlimit || (call.number == SYS_prlimit64 && call.arguments[2] != 0)
}

/// Whether its thread may stand still in it, or end.
pub fn may_rest(call: &Syscall) -> bool {
    match call.number {
        SYS_futex => [FUTEX_WAIT, FUTEX_WAIT_BITSET].contains(&(call.arguments[1] as c_int & FUTEX_CMD_MASK)),
        SYS_nanosleep | SYS_clock_nanosleep | SYS_pause | SYS_rt_sigsuspend | SYS_rt_sigtimedwait | SYS_poll
        | SYS_ppoll | SYS_select | SYS_pselect6 | SYS_epoll_wait | SYS_epoll_pwait | SYS_epoll_pwait2 | SYS_read
        | SYS_recvfrom | SYS_recvmsg | SYS_accept | SYS_accept4 | SYS_wait4 | SYS_waitid | SYS_exit => true,
        _ => false,
    }
}

fn is_anonymous_map(call: &Syscall) -> bool {
    call.number == SYS_mmap && call.arguments[3] as c_int & MAP_ANONYMOUS != 0
}

/// It waits for no descriptor.
fn is_sleep(call: &Syscall) -> bool {
    match call.number {
        SYS_select | SYS_pselect6 => call.arguments[0] as c_int == 0,
        SYS_poll | SYS_ppoll => call.arguments[1] as c_int == 0,
        _ => false,
    }
}

impl Syscall {
    /// Which of its arguments may be the ID of a process.
    pub fn processes(&self) -> &'static [usize] {
        match self.number {
            SYS_kill
            | SYS_tkill
            | SYS_rt_sigqueueinfo
            | SYS_getpgid
            | SYS_getsid
            | SYS_pidfd_open
            | SYS_prlimit64
            | SYS_process_vm_readv
            | SYS_process_vm_writev
            | SYS_sched_getaffinity
            | SYS_sched_setaffinity
            | SYS_sched_getscheduler
            | SYS_sched_setscheduler
            | SYS_sched_getparam
            | SYS_sched_setparam
            | SYS_sched_getattr
            | SYS_sched_setattr
            | SYS_sched_rr_get_interval
            | SYS_move_pages
            | SYS_get_robust_list
            | SYS_migrate_pages => &[0],
            SYS_tgkill | SYS_rt_tgsigqueueinfo | SYS_setpgid | SYS_kcmp => &[0, 1],
            SYS_perf_event_open => &[1],
            SYS_ioprio_get | SYS_ioprio_set if self.arguments[0] as c_int == IOPRIO_OF_PROCESS => &[1],
            SYS_fcntl if self.arguments[1] as c_int == F_SETOWN => &[2],
            SYS_getpriority | SYS_setpriority if self.arguments[0] as c_int == PRIO_PROCESS as c_int => &[1],
            _ => &[],
        }
    }

    /// Which of its arguments is a path that it only looks up, or opens.
    pub fn path(&self) -> Option<usize> {
        match self.number {
            SYS_open | SYS_stat | SYS_lstat | SYS_access | SYS_readlink => Some(0),
            SYS_openat | SYS_newfstatat | SYS_statx | SYS_faccessat | SYS_faccessat2 | SYS_readlinkat => Some(1),
            _ => None,
        }
    }

    pub fn effect(&self) -> Effect {
        let [first, second, third, fourth, ..] = self.arguments.map(|it| it as c_int);
        let only_reads = |flags: c_int| flags & (O_ACCMODE | O_CREAT | O_TRUNC) == O_RDONLY;
        // SAFETY: neither touches memory.
        let is_own = |id: c_int| [SYS_getpid, SYS_gettid].iter().any(|it| unsafe { sys::call(*it, []) } == id.into());
        match self.number {
            _ if is_anonymous_map(self) || is_sleep(self) => Effect::Harmless,
            SYS_mmap if fourth & MAP_SHARED == 0 || third & PROT_WRITE == 0 => Effect::Input,
            SYS_lseek if [SEEK_SET, SEEK_CUR].contains(&third) => Effect::Harmless,
            SYS_open if only_reads(second) => Effect::Input,
            SYS_openat if only_reads(third) => Effect::Input,
            SYS_fcntl if [F_GETFD, F_SETFD, F_GETFL, F_DUPFD, F_DUPFD_CLOEXEC].contains(&second) => Effect::Harmless,
            SYS_ioctl
                if [TCGETS, TCGETS2, TIOCGWINSZ, FIOCLEX, FIONCLEX, FIONBIO].contains(&(second as u32).into()) =>
            {
                Effect::Harmless
            }
            SYS_ioctl if second as c_ulong == FIONREAD => Effect::Input,
            SYS_prctl if [PR_SET_NAME, PR_GET_NAME, PR_SET_VMA, PR_GET_TID_ADDRESS].contains(&first) => {
                Effect::Harmless
            }
            SYS_prlimit64 if first == 0 || is_own(first) => Effect::Harmless,
            SYS_setpriority if first == PRIO_PROCESS as c_int && (second == 0 || is_own(second)) => Effect::Harmless,
            SYS_sched_setaffinity | SYS_sched_setscheduler | SYS_sched_setparam | SYS_sched_setattr
                if first == 0 || is_own(first) =>
            {
                Effect::Harmless
            }
            SYS_kill | SYS_tkill | SYS_tgkill if is_own(first) => Effect::Harmless,
            SYS_kill if second == 0 => Effect::Input,
            number => row(number).map_or(Effect::Change, |row| row.effect),
        }
    }
}
