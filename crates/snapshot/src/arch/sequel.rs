//! The code in which a child makes the rest of a system call that a stop has cut short.
//!
//! It refers only to the frame in the next page, uses no stack, and spoils no more registers than the kernel would. It
//! stays in later images, so that frame is part of the format.

use std::arch::global_asm;
use std::mem::offset_of;
use std::slice;

use crate::arch::SequelFrame;
use crate::sys::PAGE_BYTES;

global_asm!(
    ".pushsection .text.upwell_snapshot, \"ax\"",
    ".globl upwell_sequel, upwell_sequel_end",
    ".hidden upwell_sequel, upwell_sequel_end",
    ".macro upwell_load_call call",
    "  lea rcx, [rip + .Lsequel + \\call]; mov rax, [rcx]; mov rdi, [rcx + 8]; mov rsi, [rcx + 16]",
    "  mov rdx, [rcx + 24]; mov r10, [rcx + 32]; mov r8, [rcx + 40]; mov r9, [rcx + 48]",
    ".endm",
    "upwell_sequel:",
    ".Lsequel:",
    "  .ascii \"upwlseq1\"",
    "  .long .Lsequel_polled - .Lsequel, .Lsequel_called - .Lsequel",
    "  syscall",
    ".Lsequel_polled:",
    "  test rax, rax; cmovz rax, [rip + .Lsequel + {timed_out}]; jle .Lsequel_called",
    "  upwell_load_call {rest}",
    "  syscall",
    ".Lsequel_called:",
    // An error does not count once anything has been moved.
    "  mov r11, [rip + .Lsequel + {moved}]; test r11, r11; jz 2f; test rax, rax; js 3f",
    "2:add r11, rax",
    "3:mov rdi, [rip + .Lsequel + {control_report}]; test rdi, rdi; jz 4f; test rax, rax; jle 4f",
    "  mov rsi, [rip + .Lsequel + {used}]; mov [rdi], rsi; mov esi, [rip + .Lsequel + {used} + 8]; mov [rdi + 8], esi",
    "4:upwell_load_call {whole}",
    "  mov rax, r11; xor ecx, ecx; xchg rcx, [rip + .Lsequel + {back}]; jmp rcx",
    "upwell_sequel_end:",
    ".popsection",
    whole = const PAGE_BYTES + offset_of!(SequelFrame, whole),
    rest = const PAGE_BYTES + offset_of!(SequelFrame, rest),
    back = const PAGE_BYTES + offset_of!(SequelFrame, back),
    moved = const PAGE_BYTES + offset_of!(SequelFrame, moved),
    control_report = const PAGE_BYTES + offset_of!(SequelFrame, control_report),
    used = const PAGE_BYTES + offset_of!(SequelFrame, message) + offset_of!(libc::msghdr, msg_controllen),
    timed_out = const PAGE_BYTES + offset_of!(SequelFrame, timed_out),
);

unsafe extern "C" {
    static upwell_sequel: u8;
    static upwell_sequel_end: u8;
}

/// It begins with a mark of eight bytes. Then come the offsets of the ends of its wait for a socket, and of its call.
pub fn sequel_code() -> &'static [u8] {
    let (start, end) = (&raw const upwell_sequel, &raw const upwell_sequel_end);
    // SAFETY: the two labels enclose code, which is readable and never changes.
    unsafe { slice::from_raw_parts(start, end.addr() - start.addr()) }
}
