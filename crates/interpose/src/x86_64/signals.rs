//! Shares signals with the program.
//!
//! The kernel kills a thread that has SIGSYS blocked when a call is caught. So no thread's mask has it, and each of the
//! program's handlers is entered through a wrapper that unblocks it. The program's own action for SIGSYS is only kept
//! here.

use std::ffi::{c_int, c_void};
use std::mem::offset_of;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use super::sys::{MASK_BYTES, address, address_mut, call, read_words};
use super::thread::{self, Thread};
use super::{postponed, stubs, trap};
use crate::Syscall;

const SIGNALS: usize = 64;
const SIGSYS_BIT: usize = 1 << (libc::SIGSYS - 1);
/// With that of the engine's breakpoints.
static NEVER_BLOCKED: usize = SIGSYS_BIT | 1 << (libc::SIGTRAP - 1);
/// A store to memory that the engine has protected would likewise kill a thread that had this blocked.
const SIGSEGV_BIT: usize = 1 << (libc::SIGSEGV - 1);
/// No output snapshot could stop a thread that had this blocked.
const STOP_BIT: usize = 1 << (super::side_stack::STOP_SIGNAL - 1);
const HAS_RESTORER: usize = 0x0400_0000;
const RESETS: usize = libc::SA_RESETHAND.cast_unsigned() as usize;
const FAULT: i64 = -libc::EFAULT as i64;
/// What the handler needs of a stack, beyond the kernel's frame.
const HANDLER_BYTES: usize = 1536;

/// As the kernel has it: the handler, the flags, the restorer and the mask.
type Action = [usize; 4];

/// The program's, by the signal's number.
static HANDLERS: [AtomicUsize; SIGNALS + 1] = [const { AtomicUsize::new(0) }; SIGNALS + 1];
static MAY_BE_POSTPONED: [AtomicBool; SIGNALS + 1] = [const { AtomicBool::new(false) }; SIGNALS + 1];
static HAS_HAD_POSTPONABLE: AtomicBool = AtomicBool::new(false);
/// The flags in which the kernel's action differs from the program's for that.
static CHANGED_FLAGS: [AtomicUsize; SIGNALS + 1] = [const { AtomicUsize::new(0) }; SIGNALS + 1];
static PROGRAMS_SIGSYS: [AtomicUsize; 4] = [const { AtomicUsize::new(0) }; 4];

/// A handler's calls are caught even if it has interrupted one of the engine's.
#[unsafe(naked)]
extern "C" fn wrapper(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "push qword ptr fs:[{selector}]; .cfi_adjust_cfa_offset 8",
        "cmp byte ptr fs:[{is_caught}], 0; je 2f",
        "mov r8, rdi; mov r9, rsi; push rdx; .cfi_adjust_cfa_offset 8",
        "mov edi, {unblock}; lea rsi, [rip + {bit}]; xor edx, edx; mov r10d, {mask_bytes}; mov eax, {mask}; syscall",
        "mov rdi, r8; mov rsi, r9; pop rdx; .cfi_adjust_cfa_offset -8",
        "mov byte ptr fs:[{is_in_handler}], 1; mov byte ptr fs:[{selector}], {block}",
        "mov edi, edi; lea r11, [rip + {may_be_postponed}]; cmp byte ptr [r11 + rdi], 0; je 2f",
        "movzx ecx, word ptr [rsp]; lea r11, [rip + {handlers}]; mov r8, [r11 + 8 * rdi]; call {postpone}; jmp 3f",
        "2: mov edi, edi; lea r11, [rip + {handlers}]; xor eax, eax; call [r11 + 8 * rdi]",
        "3: pop rcx; .cfi_adjust_cfa_offset -8",
        "mov fs:[{selector}], cx",
        "ret",
        ".cfi_endproc",
        selector = const thread::OFFSET,
        is_in_handler = const thread::OFFSET + offset_of!(Thread, is_in_handler),
        is_caught = const thread::OFFSET + offset_of!(Thread, is_caught),
        block = const thread::BLOCK,
        unblock = const libc::SIG_UNBLOCK,
        mask = const libc::SYS_rt_sigprocmask,
        mask_bytes = const MASK_BYTES,
        bit = sym NEVER_BLOCKED,
        handlers = sym HANDLERS,
        may_be_postponed = sym MAY_BE_POSTPONED,
        postpone = sym postponed::handle,
    )
}

// The wrapper puts back both at once.
const _: () = assert!(offset_of!(Thread, selector) == 0 && offset_of!(Thread, is_in_handler) == 1);

fn wrapper_address() -> usize {
    (wrapper as *const ()).addr()
}

/// The kernel's result, and the action that it had.
fn swap_kernels(signal: usize, new: Option<Action>) -> (i64, Action) {
    let (new, mut old) = (new.as_ref().map_or(0, address), Action::default());
    // SAFETY: both have the kernel's layout.
    (unsafe { call(libc::SYS_rt_sigaction, [signal, new, address_mut(&mut old), MASK_BYTES]) }, old)
}

/// The same, as the program is to see it.
fn swap_programs(signal: usize, mut new: Option<Action>) -> (i64, Action) {
    if signal == libc::SIGSYS as usize {
        let old = PROGRAMS_SIGSYS.each_ref().map(|word| word.load(SeqCst));
        PROGRAMS_SIGSYS.iter().zip(new.unwrap_or(old)).for_each(|(kept, word)| kept.store(word, SeqCst));
        return (0, old);
    }
    let (mut earlier, changed_flags) = (HANDLERS[signal].load(SeqCst), CHANGED_FLAGS[signal].load(SeqCst));
    new.filter(|it| it[0] != earlier && it[0] != wrapper_address()).inspect(|_| postponed::forget(signal as c_int));
    if let Some([handler, flags, ..]) = new.as_mut().filter(|it| it[0] > libc::SIG_IGN && it[0] != wrapper_address()) {
        let may_wait = crate::hooks::INTERPRETER.get().is_some() && postponed::applies_to(signal as c_int, *handler);
        // Its details must be kept, and its action must last until it has run.
        let kernels = if may_wait { (*flags | libc::SA_SIGINFO as usize) & !RESETS } else { *flags };
        MAY_BE_POSTPONED[signal].store(may_wait, SeqCst);
        HAS_HAD_POSTPONABLE.fetch_or(may_wait, SeqCst);
        CHANGED_FLAGS[signal].store(std::mem::replace(flags, kernels) ^ kernels, SeqCst);
        earlier = HANDLERS[signal].swap(std::mem::replace(handler, wrapper_address()), SeqCst);
    }
    let (result, mut old) = swap_kernels(signal, new);
    if old[0] == wrapper_address() {
        (old[0], old[1]) = (earlier, old[1] ^ changed_flags);
    }
    (result, old)
}

/// Such a handler can tell that its thread is only waiting if the call has been caught.
#[inline]
pub fn may_postpone_any() -> bool {
    HAS_HAD_POSTPONABLE.load(SeqCst)
}

/// The engine's own handlers pass on what is not theirs.
pub fn sets_programs_trap_action(call: &Syscall) -> bool {
    let is_programs = |[handler]: [usize; 1]| !super::libraries::get().engine.code.contains(&handler);
    call.number == libc::SYS_rt_sigaction
        && call.arguments[0] as c_int == libc::SIGTRAP
        && read_words(call.arguments[1]).is_some_and(is_programs)
}

/// For a handler that may have been postponed, as it is about to run.
pub fn reset_if_asked(signal: usize) {
    if CHANGED_FLAGS[signal].load(SeqCst) & RESETS != 0 {
        swap_programs(signal, Some(Action::default()));
    }
}

/// Takes over those that were set before any call was caught.
pub fn adopt_actions() {
    for signal in 1..=SIGNALS {
        let (_, action) = swap_kernels(signal, None);
        if action[0] > libc::SIG_IGN || signal == libc::SIGSYS as usize {
            swap_programs(signal, Some(action));
        }
    }
    // Go's stacks are too small for a signal's frame, so it uses the thread's stack for signals if there is one.
    let flags = (libc::SA_SIGINFO | libc::SA_ONSTACK) as usize | HAS_RESTORER;
    let handler = (trap::handle as *const ()).addr();
    swap_kernels(libc::SIGSYS as usize, Some([handler, flags, stubs::for_return_from_signal(), usize::MAX]));
    change_mask(libc::SIG_UNBLOCK, libc::SIGSYS);
}

/// Returns whether the signal has this handler of the engine's. That runs with every signal blocked.
pub fn take_if_unused(signal: c_int, handler: usize) -> bool {
    let (_, [present, ..]) = swap_kernels(signal as usize, None);
    let flags = (libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART) as usize | HAS_RESTORER;
    let action = [handler, flags, stubs::for_return_from_signal(), usize::MAX];
    present == handler || (present == libc::SIG_DFL && swap_kernels(signal as usize, Some(action)).0 == 0)
}

pub fn give_back_actions() {
    for signal in (1..=SIGNALS).filter(|it| HANDLERS[*it].load(SeqCst) != 0 || *it == libc::SIGSYS as usize) {
        swap_kernels(signal, Some(swap_programs(signal, None).1));
    }
}

pub fn change_mask(how: c_int, signal: c_int) {
    // SAFETY: it reads one mask there.
    unsafe { call(libc::SYS_rt_sigprocmask, [how as usize, address(&(1_u64 << (signal - 1))), 0, MASK_BYTES]) };
}

/// For a SIGSYS that somebody has sent, or a filter has raised.
pub fn pass_on(signal: c_int, info: &mut libc::siginfo_t, context: &mut libc::ucontext_t) {
    match PROGRAMS_SIGSYS[0].load(SeqCst) {
        libc::SIG_IGN => {}
        libc::SIG_DFL => {
            swap_kernels(signal as usize, Some(Action::default()));
            // SAFETY: these touch no memory.
            unsafe { call(libc::SYS_tkill, [call(libc::SYS_gettid, []) as usize, signal as usize]) };
        }
        handler => {
            HANDLERS[signal as usize].store(handler, SeqCst);
            wrapper(signal, info, std::ptr::from_mut(context).cast());
        }
    }
}

/// The one that the thread will have once the handler has returned.
fn mask_in(context: &mut libc::ucontext_t) -> &mut usize {
    // SAFETY: a set begins with the kernel's word.
    unsafe { &mut *(&raw mut context.uc_sigmask).cast() }
}

/// Carries out `rt_sigprocmask`, if that might block SIGSYS.
pub fn set_mask(request: &Syscall, context: &mut libc::ucontext_t) -> Option<i64> {
    let [how, new, old, size_bytes, ..] = request.arguments;
    let kept = match how as c_int {
        libc::SIG_BLOCK if new != 0 => *mask_in(context),
        libc::SIG_SETMASK if new != 0 => 0,
        _ => return None,
    };
    // glibc blocks that only for a moment, in which a thread or a process is beginning or ending.
    let stop_bit = if super::libraries::is_c_librarys_own(request.caller) { 0 } else { STOP_BIT };
    // SAFETY: every signal is blocked already, so this only has the kernel check the places that are then used.
    unsafe {
        let result = call(libc::SYS_rt_sigprocmask, [libc::SIG_BLOCK as usize, new, 0, size_bytes]);
        if result != 0 {
            return Some(result);
        }
        let wanted = std::ptr::with_exposed_provenance::<usize>(new).read_unaligned();
        let before = std::mem::replace(mask_in(context), (kept | wanted) & !NEVER_BLOCKED & !SIGSEGV_BIT & !stop_bit);
        // A call spoils this register anyway, and a signal that comes at once can tell by it where it is.
        context.uc_mcontext.gregs[libc::REG_R11 as usize] = postponed::POSTPONED_SIGNAL as i64;
        Some(write_words(old, [before]))
    }
}

/// Carries out `rt_sigaction`, unless the kernel is sure to refuse it.
pub fn set_action(request: &Syscall) -> Option<i64> {
    let [signal, new, old, size_bytes, ..] = request.arguments;
    let signal = Some(signal as u32 as usize).filter(|it| (1..=SIGNALS).contains(it) && size_bytes == MASK_BYTES)?;
    let new = if new == 0 { None } else { Some(read_words(new)?) };
    let (result, before) = swap_programs(signal, new);
    // SAFETY: the program has asked for that place to be written.
    Some(if result == 0 { unsafe { write_words(old, before) } } else { result })
}

/// # Safety
/// The program must have asked for them to be written there, or have given a null pointer.
unsafe fn write_words<const N: usize>(place: usize, words: [usize; N]) -> i64 {
    // SAFETY: the caller's promise. The kernel tries each end first, by writing the mask there.
    unsafe {
        let is_writable = |at| call(libc::SYS_rt_sigprocmask, [0, 0, at, MASK_BYTES]) == 0;
        if place == 0 {
            0
        } else if is_writable(place) && is_writable(place + size_of_val(&words) - MASK_BYTES) {
            std::ptr::with_exposed_provenance_mut::<[usize; N]>(place).write_unaligned(words);
            0
        } else {
            FAULT
        }
    }
}

/// A handler may have changed the mask that its return puts back.
pub fn before_return(stack: usize) {
    // SAFETY: the call is about to read a signal's frame there.
    *mask_in(unsafe { &mut *std::ptr::with_exposed_provenance_mut(stack) }) &= !SIGSYS_BIT;
}

/// For `sigaltstack`. On a stack that is too small the thread would die at its next call.
pub fn leaves_room(request: &Syscall, context: &libc::ucontext_t) -> bool {
    /// Where the kernel notes the size of the registers that it has saved.
    const SIZE_AT: usize = 468;
    let Some([_, flags, size_bytes]) = read_words(request.arguments[0]) else { return true };
    // SAFETY: the kernel has written at least the 512 bytes of the oldest form.
    let registers_bytes = unsafe { context.uc_mcontext.fpregs.byte_add(SIZE_AT).cast::<u32>().read() };
    let needed_bytes = registers_bytes as usize + size_of::<libc::ucontext_t>() + HANDLER_BYTES;
    flags as c_int & libc::SS_DISABLE != 0 || size_bytes >= needed_bytes
}
