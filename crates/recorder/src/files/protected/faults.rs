//! Catches the stores to protected maps, and passes any other fault on to the program's own handler.

use std::ffi::{c_int, c_long, c_void};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{mem, ptr};

use libc::{SIGSEGV, SIGTRAP, siginfo_t, ucontext_t};

use super::spans;
use crate::claims::programs_syscall;

/// The handler's own stack may be small. So it makes this call, which has no such arguments, and interception answers
/// it.
pub const REPORT: c_long = libc::SYS_sched_yield;
pub const OF_STORE: usize = 0x7570_7765_6c6c_2d66;
pub const OF_STEP: usize = 0x7570_7765_6c6c_2d73;
/// The answers, unless the signal is the program's.
pub const GO_ON: i64 = 1;
pub const STEP: i64 = 2;
const FORBIDDEN_ACCESS: c_int = 2;
const TRAP_FLAG: i64 = 1 << 8;

/// As the kernel has it: the handler, the flags, the restorer and the mask.
pub type Action = [usize; 4];

const SIGNALS: [c_int; 2] = [SIGSEGV, SIGTRAP];
static PROGRAMS: [[AtomicUsize; 4]; 2] = [const { [const { AtomicUsize::new(0) }; 4] }; 2];

/// Call it once, before the program's changes to these actions are kept from the kernel.
pub fn catch() {
    programs_syscall();
    for signal in SIGNALS {
        // SAFETY: all zeros is a valid action, and the handler has the signature that `SA_SIGINFO` calls for.
        unsafe {
            let (mut own, mut found): (libc::sigaction, libc::sigaction) = mem::zeroed();
            own.sa_sigaction = (handle as *const ()).addr();
            own.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER | libc::SA_RESTART;
            libc::sigaction(signal, &own, &mut found);
            swap_action(signal, Some([found.sa_sigaction, found.sa_flags as u32 as usize, 0, 0]));
        }
    }
}

/// Returns the one that the program had set, if this is a signal that is caught here.
pub fn swap_action(signal: c_int, new: Option<Action>) -> Option<Action> {
    let kept = &PROGRAMS[SIGNALS.iter().position(|it| *it == signal)?];
    let old = kept.each_ref().map(|word| word.load(SeqCst));
    kept.iter().zip(new.into_iter().flatten()).for_each(|(kept, word)| kept.store(word, SeqCst));
    Some(old)
}

/// After a fault, the instruction is run again once this returns.
extern "C" fn handle(signal: c_int, info: &mut siginfo_t, context: &mut ucontext_t) {
    // SAFETY: both signals have an address, and the call touches no memory.
    let (address, report) =
        unsafe { (info.si_addr().addr(), |what: usize| programs_syscall()(REPORT, info.si_addr(), what)) };
    let flags = &mut context.uc_mcontext.gregs[libc::REG_EFL as usize];
    match (signal, info.si_code) {
        (SIGSEGV, FORBIDDEN_ACCESS) => match report(OF_STORE) {
            STEP => {
                *flags |= TRAP_FLAG;
                // SAFETY: it changes one bit of that set. The kernel would kill a thread that had the trap blocked.
                unsafe { libc::sigdelset(&mut context.uc_sigmask, SIGTRAP) };
                return;
            }
            answer if answer == GO_ON || spans::lift_at(address) => return,
            _ => {}
        },
        (SIGSEGV, libc::SI_TIMER) => return wait_at_fence(),
        (SIGTRAP, libc::TRAP_TRACE) if report(OF_STEP) == GO_ON => return *flags &= !TRAP_FLAG,
        _ => {}
    }
    pass_on(signal, info, context);
}

fn wait_at_fence() {
    // SAFETY: it is this thread's own `errno`, which the code that was interrupted may be about to read.
    unsafe {
        let error = *libc::__errno_location();
        super::fence::await_lease();
        *libc::__errno_location() = error;
    }
}

fn pass_on(signal: c_int, info: &mut siginfo_t, context: &mut ucontext_t) {
    let [handler, flags, ..] = swap_action(signal, None).unwrap_or_default();
    if flags as c_int & libc::SA_RESETHAND != 0 {
        swap_action(signal, Some(Action::default()));
    }
    // SAFETY: the program has given that as a handler, and one that takes fewer arguments ignores the rest.
    unsafe {
        if handler > libc::SIG_IGN {
            let handler = mem::transmute::<usize, extern "C" fn(c_int, *mut siginfo_t, *mut c_void)>(handler);
            handler(signal, info, ptr::from_mut(context).cast());
        } else if handler == libc::SIG_DFL || info.si_code > 0 {
            upwell_interpose::exempt(|| libc::signal(signal, libc::SIG_DFL));
            libc::raise(signal);
        }
    }
}
