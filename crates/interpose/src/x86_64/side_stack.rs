//! Stacks for the hooks. The handler's own may be a small one for signals, or the rest of a coroutine's.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use super::signals;
use super::sys::{self, PAGE_BYTES, address, call};
use super::thread::Thread;

const STACK_BYTES: usize = 256 << 10;
/// glibc's `SIGSETXID`, by which a thread is stopped for an image.
pub const STOP_SIGNAL: i32 = 33;

static SPARES: [AtomicUsize; 16] = [const { AtomicUsize::new(0) }; 16];

/// For the handler, which has every signal blocked. `None` if there is no memory for a stack.
pub fn run<T>(context: &libc::ucontext_t, work: impl FnOnce() -> T) -> Option<T> {
    let stack = take()?;
    let (mut work, mut outcome) = (Some(work), None);
    let mut on_stack = || {
        if context.uc_stack.ss_size != 0 {
            // Or the kernel would take that stack for free, and write over the handler's frame. The return puts it
            // back.
            let none = libc::stack_t { ss_sp: std::ptr::null_mut(), ss_flags: libc::SS_DISABLE, ss_size: 0 };
            // SAFETY: it reads only that.
            unsafe { call(libc::SYS_sigaltstack, [address(&none)]) };
        }
        // SIGSYS is blocked, so the return from a stop must not be caught.
        Thread::current().exempt(|| {
            signals::change_mask(libc::SIG_UNBLOCK, STOP_SIGNAL);
            outcome = work.take().map(|work| work());
            signals::change_mask(libc::SIG_BLOCK, STOP_SIGNAL);
        });
    };
    // SAFETY: no other thread has the stack until it is given back.
    unsafe { switch(&mut (&mut on_stack as &mut dyn FnMut()), stack + STACK_BYTES) };
    give_back(stack);
    outcome
}

#[unsafe(naked)]
unsafe extern "C" fn switch(work: *mut &mut dyn FnMut(), top: usize) {
    extern "C" fn enter(work: *mut &mut dyn FnMut()) {
        // SAFETY: it is the argument of the `switch` that is calling.
        unsafe { (*work)() }
    }
    std::arch::naked_asm!(
        ".cfi_startproc",
        "push rbp; .cfi_def_cfa_offset 16; .cfi_offset rbp, -16",
        "mov rbp, rsp; .cfi_def_cfa_register rbp",
        "mov rsp, rsi; call {enter}",
        "leave; .cfi_def_cfa rsp, 8",
        "ret",
        ".cfi_endproc",
        enter = sym enter,
    )
}

fn take() -> Option<usize> {
    SPARES.iter().map(|spare| spare.swap(0, SeqCst)).find(|stack| *stack != 0).or_else(|| {
        let stack = sys::map(STACK_BYTES).ok()?;
        // SAFETY: the page is fresh. Without this guard the stack would serve as well.
        _ = unsafe { sys::protect(stack, PAGE_BYTES, libc::PROT_NONE) };
        Some(stack)
    })
}

fn give_back(stack: usize) {
    if !SPARES.iter().any(|spare| spare.compare_exchange(0, stack, SeqCst, SeqCst).is_ok()) {
        // SAFETY: nothing is on it.
        unsafe { call(libc::SYS_munmap, [stack, STACK_BYTES]) };
    }
}
