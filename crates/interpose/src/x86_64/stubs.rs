//! The places from which a call that was caught is really made, with the thread's own stack and signals.
//!
//! Each is entered with the caller's registers, but for the two that a call spoils anyway: `rcx` has the address at
//! which to go on, and `r11` the [`Duties`].

use std::arch::global_asm;
use std::io;
use std::mem::offset_of;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use super::deadlines::Times;
use super::libraries;
use super::sys::{self, PAGE_BYTES, call};
use super::thread::{self, Thread};
use super::transfers::Progress;
use super::trap::ARGUMENTS;
use crate::report::{HAS_DRAWN, HAS_ESCAPED, IS_NOTED, RUNNING_THREADS};

pub const SET_DISPATCH: usize = 59;
pub const SYSCALL: [u8; 2] = [0x0f, 0x05];
const RETURN: u8 = 0xc3;
const RED_ZONE_BYTES: usize = 128;
const MAX_SITES: usize = 32;
const SITE_STUB_BYTES: usize = 16;

/// What is to be done around a call, as bits.
pub type Duties = usize;
/// It is noted again as it returns, since the flag may have been taken while it waited.
pub const NOTE: Duties = 1;
/// These need a further trap, once it has returned.
pub const OBSERVE: Duties = 2;
pub const WAKE: Duties = 4;
/// For a call that may show memory while it lasts. None of those rests, so they can share the bit.
pub const FOLLOW: Duties = WAKE;
/// This needs one ahead of it too, since only the stub's frame has room for another deadline.
pub const CORRECT: Duties = 8;
/// The call has been interrupted, and a poll of its socket waits in its place.
pub const POLLS: Duties = 16;
/// That has ended, and the call is to be made again.
pub const AGAIN: Duties = 32;
/// It gives entropy, which an output snapshot that is taken before it returns does not hold.
pub const DRAW: Duties = 64;
/// It has been interrupted with some of its bytes moved, and goes on with the rest.
pub const TRANSFERS: Duties = 128;
/// No kernel has calls of these numbers.
pub const BEFORE_CALL: i64 = 0x3fff_0000;
const AFTER_CALL: i64 = BEFORE_CALL + 1;

/// What a stub keeps on the thread's stack.
#[repr(C)]
pub struct Frame {
    flags: usize,
    pub next: usize,
    pub duties: Duties,
    pub number: i64,
    pub result: i64,
    pub deadline: Times,
    /// What each argument was, if it has been changed for that. It is set only under [`CORRECT`].
    pub replaced: [Option<i64>; 6],
    pub progress: Progress,
    /// It is set only for a call that has a [`control_room`](super::transfers::control_room).
    pub control_bytes: usize,
}

impl Frame {
    pub fn replace(&mut self, registers: &mut [i64], argument: usize, value: i64) {
        self.replaced[argument].get_or_insert(std::mem::replace(&mut registers[ARGUMENTS[argument] as usize], value));
    }
}

/// A call that lies outside the engine's code, and so is caught. By this a stub gets back into the handler.
static GADGET: AtomicUsize = AtomicUsize::new(0);
/// The start and the length of the engine's code.
static EXEMPT: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
/// The places that have started threads or processes. A thread has another stack, and the child of a `vfork` writes
/// over its parent's, so the way back cannot be kept there. Each such place gets a stub of its own instead.
static SITES: [AtomicUsize; MAX_SITES] = [const { AtomicUsize::new(0) }; MAX_SITES];

// The unwinding tables are for debuggers, and for a thread that is cancelled in the call. Unwinders know the way back
// from a signal by its very bytes.
global_asm!(
    ".pushsection .text.upwell_stubs, \"ax\"",
    ".globl upwell_call, upwell_after_call, upwell_return, upwell_start_thread, upwell_start_process",
    ".hidden upwell_call, upwell_after_call, upwell_return, upwell_start_thread, upwell_start_process",
    ".globl upwell_start_child; .hidden upwell_start_child",
    ".type upwell_call, @function",
    "upwell_call:",
    "  .cfi_startproc; .cfi_def_cfa rsp, 0; .cfi_register rip, rcx",
    "  lea rsp, [rsp - {depth} + 8]; .cfi_def_cfa_offset {depth} - 8",
    "  pushfq; .cfi_def_cfa_offset {depth}",
    "  mov [rsp + {next}], rcx; .cfi_offset rip, {next} - {depth}",
    "  mov [rsp + {duties}], r11; mov [rsp + {number}], rax",
    "  test r11b, {correct}; jz 4f",
    "  mov eax, {before_call}; call [rip + {gadget}]; mov rax, [rsp + {number}]",
    "4:",
    "  syscall",
    "upwell_after_call:",
    "  test byte ptr [rsp + {duties}], {note}; jz 2f",
    "  mov byte ptr [rip + {is_noted}], 1",
    "  test byte ptr [rsp + {duties}], {draw}; jz 2f",
    "  mov byte ptr [rip + {has_drawn}], 1",
    "2:",
    "  test byte ptr [rsp + {duties}], {needs_trap}; jz 3f",
    "  mov [rsp + {result}], rax; mov eax, {after_call}; call [rip + {gadget}]; mov rax, [rsp + {result}]",
    "  test byte ptr [rsp + {duties}], {again}; jz 3f",
    "  xor byte ptr [rsp + {duties}], {again}; mov rax, [rsp + {number}]; jmp 4b",
    "3:",
    "  mov rcx, [rsp + {next}]; .cfi_register rip, rcx",
    "  popfq; .cfi_def_cfa_offset {depth} - 8",
    "  lea rsp, [rsp + {depth} - 8]; .cfi_def_cfa_offset 0",
    "  jmp rcx",
    "  .cfi_endproc",
    ".size upwell_call, . - upwell_call",
    "  nop",
    "upwell_return: mov rax, {sigreturn}; syscall",
    ".macro upwell_sites name, then",
    "  .balign {stub_bytes}",
    "\\name:",
    "  .set upwell_site_at, 0",
    "  .rept {max_sites}",
    "  syscall; mov rcx, [rip + {sites} + upwell_site_at]; jmp \\then",
    "  .balign {stub_bytes}",
    "  .set upwell_site_at, upwell_site_at + 8",
    "  .endr",
    ".endm",
    "upwell_sites upwell_start_thread, .Lupwell_after_thread",
    "upwell_sites upwell_start_process, .Lupwell_go_on",
    "upwell_sites upwell_start_child, .Lupwell_after_child",
    ".Lupwell_after_child:",
    "  test rax, rax; jnz .Lupwell_go_on",
    "  lea rsp, [rsp - {red_zone}]; push rcx; push rdi; push rsi; push rdx; push r10; push r8; push r9",
    "  push rbp; mov rbp, rsp; sub rsp, 512; and rsp, -16; fxsave64 [rsp]",
    "  call {begin_child}",
    "  fxrstor64 [rsp]; leave",
    "  pop r9; pop r8; pop r10; pop rdx; pop rsi; pop rdi; pop rcx; lea rsp, [rsp + {red_zone}]",
    "  xor eax, eax; jmp rcx",
    // Dispatch is not inherited, so a new thread turns it on before its first instruction.
    ".Lupwell_after_thread:",
    "  test rax, rax; jnz .Lupwell_go_on",
    "  lea rsp, [rsp - {red_zone}]; push rcx; push rdi; push rsi; push rdx; push r10; push r8",
    "  movzx eax, byte ptr fs:[{is_running}]; lock add [rip + {running_threads}], eax",
    "  mov edi, {set_dispatch}; mov esi, 1; mov rdx, [rip + {exempt}]; mov r10, [rip + {exempt} + 8]",
    "  mov r8, fs:[0]; add r8, {selector}; mov eax, {prctl}; syscall",
    "  pop r8; pop r10; pop rdx; pop rsi; pop rdi; pop rcx; lea rsp, [rsp + {red_zone}]",
    "  test rax, rax; jz .Lupwell_go_on",
    "  mov byte ptr [rip + {has_escaped}], 1; xor eax, eax",
    ".Lupwell_go_on: jmp rcx",
    ".popsection",
    depth = const RED_ZONE_BYTES + size_of::<Frame>(),
    red_zone = const RED_ZONE_BYTES,
    next = const offset_of!(Frame, next),
    duties = const offset_of!(Frame, duties),
    number = const offset_of!(Frame, number),
    result = const offset_of!(Frame, result),
    note = const NOTE,
    draw = const DRAW,
    has_drawn = sym HAS_DRAWN,
    needs_trap = const OBSERVE | WAKE | CORRECT,
    correct = const CORRECT,
    again = const AGAIN,
    before_call = const BEFORE_CALL,
    after_call = const AFTER_CALL,
    is_noted = sym IS_NOTED,
    has_escaped = sym HAS_ESCAPED,
    running_threads = sym RUNNING_THREADS,
    begin_child = sym super::children::begin,
    gadget = sym GADGET,
    sites = sym SITES,
    exempt = sym EXEMPT,
    selector = const thread::OFFSET,
    is_running = const thread::OFFSET + offset_of!(Thread, is_running),
    max_sites = const MAX_SITES,
    stub_bytes = const SITE_STUB_BYTES,
    set_dispatch = const SET_DISPATCH,
    prctl = const libc::SYS_prctl,
    sigreturn = const libc::SYS_rt_sigreturn,
);

unsafe extern "C" {
    static upwell_call: u8;
    static upwell_after_call: u8;
    static upwell_return: u8;
    static upwell_start_thread: u8;
    static upwell_start_process: u8;
    static upwell_start_child: u8;
}

pub fn for_call() -> usize {
    (&raw const upwell_call).addr()
}

pub fn for_return_from_signal() -> usize {
    (&raw const upwell_return).addr()
}

/// These two give `None` if too many places have started threads or processes.
pub fn for_new_thread(next: usize) -> Option<usize> {
    Some((&raw const upwell_start_thread).addr() + offset_of_site(next)?)
}

pub fn for_new_process(next: usize, calls_engine: bool) -> Option<usize> {
    let stubs = if calls_engine { &raw const upwell_start_child } else { &raw const upwell_start_process };
    Some(stubs.addr() + offset_of_site(next)?)
}

fn offset_of_site(next: usize) -> Option<usize> {
    let claim = |site: &AtomicUsize| site.compare_exchange(0, next, SeqCst, SeqCst).err().is_none_or(|it| it == next);
    Some(SITES.iter().position(claim)? * SITE_STUB_BYTES)
}

pub fn map_gadget() -> io::Result<()> {
    let page = sys::map(PAGE_BYTES)?;
    // SAFETY: the page is fresh.
    unsafe {
        std::ptr::with_exposed_provenance_mut::<[u8; 3]>(page).write([SYSCALL[0], SYSCALL[1], RETURN]);
        sys::protect(page, PAGE_BYTES, libc::PROT_READ | libc::PROT_EXEC)?;
    }
    GADGET.store(page, SeqCst);
    let code = &libraries::get().engine.code;
    EXEMPT[0].store(code.start, SeqCst);
    EXEMPT[1].store(code.len(), SeqCst);
    Ok(())
}

/// If it is a stub that has been caught, by way of the gadget.
pub fn frame_of<'a>(next: usize, stack: usize) -> Option<&'a mut Frame> {
    // SAFETY: only a stub calls the gadget, so its frame lies just above the address to return to.
    (next == GADGET.load(SeqCst) + SYSCALL.len())
        .then(|| unsafe { &mut *std::ptr::with_exposed_provenance_mut(stack + size_of::<usize>()) })
}

/// If a signal has found the thread just behind a stub's call.
pub fn frame_after_call<'a>(next: usize, stack: usize) -> Option<&'a mut Frame> {
    // SAFETY: there the frame is at the top of the stack.
    (next == (&raw const upwell_after_call).addr())
        .then(|| unsafe { &mut *std::ptr::with_exposed_provenance_mut(stack) })
}

pub fn dispatch_on() -> bool {
    let [start, bytes] = EXEMPT.each_ref().map(|it| it.load(SeqCst));
    let selector = Thread::current().selector.as_ptr().expose_provenance();
    // SAFETY: the selector lasts as long as the thread.
    unsafe { call(libc::SYS_prctl, [SET_DISPATCH, 1, start, bytes, selector]) == 0 }
}

pub fn dispatch_off() -> bool {
    // SAFETY: it touches no memory.
    unsafe { call(libc::SYS_prctl, [SET_DISPATCH]) == 0 }
}
