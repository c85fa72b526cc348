//! Has another thread call the [`Observer`](crate::Observer), though it computes or sleeps, and comes to no hook.

use std::ffi::c_int;

use libc::{REG_RIP, REG_RSP};

use super::stubs::{self, SYSCALL};
use super::sys::call;
use super::thread::Thread;
use super::{interruptions, libraries, side_stack, signals};
use crate::hooks::OBSERVER;

const SIGNAL: c_int = 63;
/// Neither the vDSO nor the loader is larger.
const MAX_SYSTEM_BYTES: [(libc::c_ulong, usize); 2] = [(libc::AT_SYSINFO_EHDR, 8 << 10), (libc::AT_BASE, 256 << 10)];

/// It does nothing if the program uses that signal itself.
pub fn prompt(thread: i32) {
    if signals::take_if_unused(SIGNAL, (handle as *const ()).addr()) {
        // SAFETY: these touch no memory.
        unsafe { call(libc::SYS_tgkill, [call(libc::SYS_getpid, []) as usize, thread as usize, SIGNAL as usize]) };
    }
}

extern "C" fn handle(_signal: c_int, _info: &mut libc::siginfo_t, context: &mut libc::ucontext_t) {
    let thread = Thread::current();
    if thread.is_caught.get() && !thread.is_in_handler.get() && !super::is_exempt() && is_fit(context) {
        side_stack::run(context, || OBSERVER.get().inspect(|observer| observer.handle_prompt()));
    }
    interruptions::resume_wait(context);
}

/// Whether the thread is in a library's own code or in a wait, and so has no lock that the engine may need.
fn is_fit(context: &libc::ucontext_t) -> bool {
    let [at, stack] = [REG_RIP, REG_RSP].map(|name| context.uc_mcontext.gregs[name as usize] as usize);
    if let Some(frame) =
        stubs::frame_after_call(at, stack).or_else(|| stubs::frame_after_call(at + SYSCALL.len(), stack))
    {
        let call = crate::Syscall { number: frame.number, arguments: [0; 6], caller: 0, is_claimed: false };
        return call.number == libc::SYS_sched_yield
            || (call.number != libc::SYS_futex && super::table::may_rest(&call));
    }
    let libraries::Libraries { engine, interpreter, c, .. } = libraries::get();
    // SAFETY: it only reads what the kernel gave the process.
    let is_in = |(kind, size_bytes)| at.wrapping_sub(unsafe { libc::getauxval(kind) } as usize) < size_bytes;
    ![engine, interpreter, c].iter().any(|it| it.code.contains(&at)) && !MAX_SYSTEM_BYTES.into_iter().any(is_in)
}
