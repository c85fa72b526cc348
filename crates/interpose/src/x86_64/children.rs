//! Has a new process call the engine before its first instruction, and lets a restored one be waited for by its old ID.

use super::stubs::{AGAIN, CORRECT, Frame};
use super::thread::Thread;
use crate::Syscall;
use crate::hooks::CHILDREN;

/// For a thread that is about to start a process, and may still allocate.
pub extern "C" fn prepare() {
    let thread = Thread::current();
    CHILDREN.get().filter(|_| thread.is_caught.get()).inspect(|it| it.prepare(thread.is_exempted()));
}

pub fn is_wanted(call: &Syscall) -> bool {
    CHILDREN.get().is_some_and(|it| it.wants(call.is_claimed))
}

pub extern "C" fn begin() {
    CHILDREN.get().inspect(|it| it.begin());
}

/// Whether it must be shown to [`finish_wait`]. The C library's `system` and `pclose` wait by no name that can be
/// rebound.
pub fn is_wait(call: &Syscall) -> bool {
    call.number == libc::SYS_wait4 && call.arguments[0] as i32 > 0
}

/// The call has returned to its stub, and has its own arguments again.
pub fn finish_wait(call: &Syscall, was_changed: bool, frame: &mut Frame, registers: &mut [i64]) {
    let known = call.arguments[0] as i32;
    let present = CHILDREN.get().map_or(known, |it| it.present_id(known));
    if frame.result > 0 {
        // SAFETY: the kernel has just written the status there, unless that is nowhere.
        let status = unsafe { std::ptr::with_exposed_provenance::<i32>(call.arguments[1]).as_ref() };
        CHILDREN.get().zip(status).inspect(|(it, status)| it.note_end(frame.result as i32, **status));
        frame.result = known.into();
    } else if frame.result == -libc::ECHILD as i64 && present != known && (!was_changed || is_child(present)) {
        frame.replaced = Default::default();
        frame.replace(registers, 0, present.into());
        frame.duties |= AGAIN | CORRECT;
    }
}

fn is_child(id: i32) -> bool {
    let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
    // SAFETY: it is given no memory, and takes no status.
    unsafe { super::sys::call(libc::SYS_waitid, [libc::P_PID as usize, id as usize, 0, options as usize]) == 0 }
}
