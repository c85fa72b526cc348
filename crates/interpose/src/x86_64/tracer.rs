//! Does by `ptrace` what syscall user dispatch does, for a kernel that lacks that. It runs in the node, not in the
//! worker.
//!
//! The worker cannot tell the difference: its `prctl` succeeds, and a call that is to be caught raises the same SIGSYS.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_uint};
use std::ops::Range;
use std::{fs, io, mem};

use libc::{PTRACE_SYSCALL, pid_t, user_regs_struct};

use super::stubs::SET_DISPATCH;
use super::sys::{address, address_mut, call, checked};
use super::thread::BLOCK;
use super::trap::{OF_DISPATCH, OF_IGNORED_SIGNAL};

const OPTIONS: c_int = libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_TRACECLONE | libc::PTRACE_O_TRACEEXEC;
/// In the place of a signal's number.
const AT_CALL: c_int = libc::SIGTRAP | 0x80;
const NO_CALL: u64 = u64::MAX;

#[derive(Default)]
struct Tracee {
    /// The code that is exempt, and the address of the selector.
    dispatch: Option<(Range<u64>, usize)>,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Running,
    InCall,
    SettingDispatch,
    /// The call of this number is being left out...
    Caught(u64),
    /// ...and its signal is on its way.
    Signalled,
}

/// # Safety
/// What the request reads or writes in this process must be at `data`.
unsafe fn request(request: c_uint, thread: pid_t, place: usize, data: usize) -> io::Result<usize> {
    // SAFETY: the caller's promise.
    checked(unsafe { call(libc::SYS_ptrace, [request as usize, thread as usize, place, data]) })
}

/// For one whose data is a number.
fn order(order: c_uint, thread: pid_t, data: c_int) -> io::Result<usize> {
    // SAFETY: it touches no memory.
    unsafe { request(order, thread, 0, data as usize) }
}

/// Whether this process may trace its descendants.
pub fn is_allowed() -> bool {
    // SAFETY: the child makes only system calls.
    unsafe {
        let Ok(child) = checked(call(libc::SYS_fork, [])) else { return false };
        if child == 0 {
            call(libc::SYS_nanosleep, [address(&[60_usize, 0])]);
            call(libc::SYS_exit_group, []);
        }
        let is_seized = order(libc::PTRACE_SEIZE, child as pid_t, OPTIONS).is_ok();
        call(libc::SYS_kill, [child, libc::SIGKILL as usize]);
        while call(libc::SYS_wait4, [child]) == -i64::from(libc::EINTR) {}
        is_seized
    }
}

/// Serves the main thread of this process and all that it starts, and returns once they have ended.
pub fn trace(process: u32) -> io::Result<()> {
    order(libc::PTRACE_SEIZE, process.cast_signed(), OPTIONS)?;
    order(libc::PTRACE_INTERRUPT, process.cast_signed(), 0)?;
    let (mut tracees, mut status) = (BTreeMap::<pid_t, Tracee>::new(), 0);
    loop {
        let arguments = [usize::MAX, address_mut(&mut status), (libc::__WALL | libc::__WNOTHREAD) as usize];
        // SAFETY: it writes only the status.
        let thread = match checked(unsafe { call(libc::SYS_wait4, arguments) }) {
            Ok(thread) => thread as pid_t,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            Err(_) => return Ok(()),
        };
        let is_thread = tracees.contains_key(&thread) || fs::metadata(format!("/proc/{process}/task/{thread}")).is_ok();
        if libc::WIFSTOPPED(status) && is_thread && status >> 16 != libc::PTRACE_EVENT_EXEC {
            // It fails only for a thread that has been killed meanwhile.
            _ = tracees.entry(thread).or_default().handle_stop(thread, libc::WSTOPSIG(status), status >> 16);
        } else {
            tracees.remove(&thread);
            _ = order(libc::PTRACE_DETACH, thread, 0);
        }
    }
}

impl Tracee {
    fn handle_stop(&mut self, thread: pid_t, signal: c_int, event: c_int) -> io::Result<usize> {
        let delivered = match (event, signal) {
            (0, AT_CALL) => self.handle_call(thread).map(|()| 0)?,
            (0, _) => self.handle_signal(thread, signal)?,
            (_, libc::SIGTRAP) => 0,
            _ => return order(libc::PTRACE_LISTEN, thread, 0), // Somebody has stopped its process.
        };
        order(PTRACE_SYSCALL, thread, delivered)
    }

    fn handle_call(&mut self, thread: pid_t) -> io::Result<()> {
        if self.stage == Stage::InCall {
            self.stage = Stage::Running;
            return Ok(());
        }
        let mut registers = registers_of(thread)?;
        let number = mem::replace(&mut registers.orig_rax, NO_CALL);
        self.stage = match self.stage {
            Stage::SettingDispatch => (registers.rax = 0, Stage::Running).1,
            Stage::Caught(number) => {
                registers.rax = number;
                // SAFETY: it touches no memory.
                unsafe { call(libc::SYS_tkill, [thread as usize, libc::SIGSYS as usize]) };
                Stage::Signalled
            }
            _ if (number, registers.rdi) == (libc::SYS_prctl as u64, SET_DISPATCH as u64) => {
                let exempt = registers.rdx..registers.rdx.wrapping_add(registers.r10);
                self.dispatch = (registers.rsi != 0).then_some((exempt, registers.r8 as usize));
                Stage::SettingDispatch
            }
            _ if self.catches(thread, registers.rip) => Stage::Caught(number),
            _ => Stage::InCall,
        };
        if self.stage != Stage::InCall {
            // SAFETY: it reads the registers there.
            unsafe { request(libc::PTRACE_SETREGS, thread, 0, address(&registers)) }?;
        }
        Ok(())
    }

    fn catches(&self, thread: pid_t, caller: u64) -> bool {
        let mut word = [0_u8; size_of::<usize>()];
        self.dispatch.as_ref().filter(|(exempt, _)| !exempt.contains(&caller)).is_some_and(|(_, selector)| {
            // SAFETY: it writes one word there.
            unsafe { request(libc::PTRACE_PEEKDATA, thread, *selector, address_mut(&mut word)) }.is_ok()
                && word[0] == BLOCK
        })
    }

    /// Returns the one that the thread is to get.
    fn handle_signal(&mut self, thread: pid_t, signal: c_int) -> io::Result<c_int> {
        let is_cut_short = |it: user_regs_struct| {
            it.rax as i64 == -i64::from(libc::EINTR) && self.dispatch.iter().any(|(stubs, _)| stubs.contains(&it.rip))
        };
        let code = if signal == libc::SIGSYS && self.stage == Stage::Signalled {
            self.stage = Stage::Running;
            OF_DISPATCH
        } else if is_cut_short(registers_of(thread)?) && is_ignored(thread, signal).unwrap_or(false) {
            OF_IGNORED_SIGNAL // Only a thread that is traced is woken for one.
        } else {
            return Ok(signal);
        };
        // SAFETY: all zeros are valid details, and only those are read.
        unsafe {
            let mut info: libc::siginfo_t = mem::zeroed();
            (info.si_signo, info.si_code) = (libc::SIGSYS, code);
            request(libc::PTRACE_SETSIGINFO, thread, 0, address(&info)).map(|_| libc::SIGSYS)
        }
    }
}

fn registers_of(thread: pid_t) -> io::Result<user_regs_struct> {
    // SAFETY: all zeros are valid registers, and only those are written.
    unsafe {
        let mut registers = mem::zeroed();
        request(libc::PTRACE_GETREGS, thread, 0, address_mut::<user_regs_struct>(&mut registers)).map(|_| registers)
    }
}

fn is_ignored(thread: pid_t, signal: c_int) -> io::Result<bool> {
    let status = fs::read(format!("/proc/{thread}/status"))?;
    let is_among = |set: &str| {
        let status = String::from_utf8_lossy(&status);
        let bits = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(set)?.trim(), 16).ok());
        bits.is_some_and(|bits| bits >> (signal - 1) & 1 != 0)
    };
    let is_by_default = [libc::SIGCHLD, libc::SIGURG, libc::SIGWINCH, libc::SIGCONT].contains(&signal);
    Ok(is_among("SigIgn:") || (is_by_default && !is_among("SigCgt:")))
}
