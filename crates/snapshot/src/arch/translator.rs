//! The code that lets a restored child go on knowing processes by their old IDs, and its old monotonic clock.
//! It refers to nothing outside itself.
//!
//! It is called in place of a system call, with the number in `eax` and its duties in `ecx`, and spoils no more
//! registers than the kernel would. It stays in later images, so its header and its table's place are part of the
//! format.

use std::arch::global_asm;
use std::ffi::c_long;
use std::slice;

use libc::*;

use crate::arch::{CALL_INSTRUCTION, TRANSLATOR_TABLE};

const ENTRY: usize = 32;
/// Where it has those of each of the first 512 calls.
const DUTIES: usize = TRANSLATOR_TABLE - 512;

const FIRST: u8 = 1;
const SECOND: u8 = 2;
const RESULT: u8 = 4;
const SIGNAL_INFO: u8 = 8;
const FIRST_PATH: u8 = 16;
const SECOND_PATH: u8 = 32;
const CLOCK: u8 = 64;
const DEADLINE: u8 = 128;
const MONOTONIC_CLOCKS: u32 =
    1 << CLOCK_MONOTONIC | 1 << CLOCK_MONOTONIC_RAW | 1 << CLOCK_MONOTONIC_COARSE | 1 << CLOCK_BOOTTIME;

global_asm!(
    ".pushsection .text.upwell_snapshot, \"ax\"",
    ".globl upwell_translator, upwell_translator_end",
    ".hidden upwell_translator, upwell_translator_end",
    "upwell_translator:",
    "  .ascii \"upwlids2\"",
    "  .long .Lcalled - upwell_translator, .Lagain - upwell_translator, .Lread_clock - upwell_translator, 0",
    ".Lahead: .quad 0",
    "  push rbx; push rbp; push r10; push rdx; push rdi; push rsi; push rax; push rcx; mov rbp, rsp",
    ".Lagain:",
    "  mov rsp, rbp; mov rdi, [rbp + 24]; mov rsi, [rbp + 16]; mov rdx, [rbp + 32]; mov r10, [rbp + 40]",
    "  test byte ptr [rbp], {first}; jz 2f",
    "  mov ebx, edi; call .Lpresent; movsxd rdi, ebx",
    "2:test byte ptr [rbp], {second}; jz 2f",
    "  test byte ptr [rbp], {signal_info}; jz 3f; cmp edi, {by_descriptor}; je 2f",
    "3:mov ebx, esi; call .Lpresent; movsxd rsi, ebx",
    "2:test byte ptr [rbp], {first_path}; jz 2f",
    "  mov rbx, rdi; sub rsp, 128; call .Lpath; mov rdi, rbx",
    "2:test byte ptr [rbp], {second_path}; jz 2f",
    "  mov rbx, rsi; sub rsp, 128; call .Lpath; mov rsi, rbx",
    "2:test byte ptr [rbp], {deadline}; jz 2f; sub rsp, 16; cmp dword ptr [rbp + 8], {futex}; je 3f",
    "  test sil, {absolute}; jz 2f; call .Lis_monotonic; jnc 2f; mov rbx, rdx; call .Ldeadline; mov rdx, rbx; jmp 2f",
    "3:mov eax, esi; and eax, {but_private}; cmp eax, {wait_until}; jne 2f; mov rbx, r10; call .Ldeadline; mov r10, rbx",
    "2:mov rax, [rbp + 8]; syscall",
    ".Lcalled:",
    "  test byte ptr [rbp], {result}; jz 2f; test rax, rax; jle 2f",
    "  mov ebx, eax; call .Lknown; mov eax, ebx",
    "2:test byte ptr [rbp], {signal_info}; jz 2f; test rax, rax; jnz 2f; test rdx, rdx; jz 2f",
    "  mov ebx, [rdx + 16]; call .Lknown; mov [rdx + 16], ebx",
    "2:test byte ptr [rbp], {clock}; jz 2f; test rax, rax; jnz 2f; call .Lis_monotonic; jnc 2f",
    "  mov rbx, rsi; mov rax, [rip + .Lahead]; call .Llater; xor eax, eax",
    "2:lea rsp, [rbp + 16]; pop rsi; pop rdi; pop rdx; pop r10; pop rbp; pop rbx; ret",
    // It takes the place of the vDSO's function.
    ".Lread_clock:",
    "  mov eax, {clock_gettime}; mov ecx, {clock}; jmp .Lahead + 8",
    // Of the clock in `edi`, by the carry flag.
    ".Lis_monotonic:",
    "  cmp edi, 32; jae 2f; mov ecx, {monotonic_clocks}; bt ecx, edi",
    "2:ret",
    // Points `rbx` to a copy of its time, in the 16 bytes below `rbp`, by the kernel's clock.
    ".Ldeadline:",
    "  test rbx, rbx; jz 2f; mov rax, [rbx]; mov [rbp - 16], rax; shr rax, 40; jnz 2f",
    "  mov rax, [rbx + 8]; mov [rbp - 8], rax; lea rbx, [rbp - 16]; mov rax, [rip + .Lahead]; neg rax",
    // Adds the nanoseconds in `rax` to the time at `rbx`.
    ".Llater:",
    "  push rdx; add rax, [rbx + 8]; cqo; mov ecx, 1000000000; idiv rcx; test rdx, rdx; jns 3f; add rdx, rcx; dec rax",
    "3:add rax, [rbx]; jns 3f; xor eax, eax",
    "3:mov [rbx], rax; mov [rbx + 8], rdx; pop rdx",
    "2:ret",
    // From the present ID in `ebx` to the one that the program knows.
    ".Lknown:",
    "  lea rcx, [rip + upwell_translator + {table} - 8]",
    "2:add rcx, 8; cmp dword ptr [rcx], 0; je 3f; cmp [rcx + 4], ebx; jne 2b; mov ebx, [rcx]",
    "3:ret",
    // The other way, for a group too. A child that has since been given that very ID keeps it.
    ".Lpresent:",
    "  mov eax, ebx; neg eax; cmovs eax, ebx; lea rcx, [rip + upwell_translator + {table} - 8]",
    "2:add rcx, 8; cmp dword ptr [rcx], 0; je 3f; cmp [rcx], eax; jne 2b",
    "  push rcx; push rdi; push rsi; push rdx; push r10; push r8",
    "  mov edi, {by_id}; mov esi, eax; xor edx, edx; mov r10d, {only_look}; xor r8d, r8d; mov eax, {waitid}; syscall",
    "  pop r8; pop r10; pop rdx; pop rsi; pop rdi; pop rcx",
    "  test rax, rax; jz 3f; test ebx, ebx; mov ebx, [rcx + 4]; jns 3f; neg ebx",
    "3:ret",
    // The same for a path under `/proc`, in `rbx`. It builds the new one in the 128 bytes below `rbp`.
    ".Lpath:",
    "  push rsi; push rdx; push rbx; test rbx, rbx; jz 5f; xor ecx, ecx; lea rdx, [rip + .Lproc]",
    "2:mov al, [rbx + rcx]; cmp al, [rdx + rcx]; jne 5f; inc ecx; cmp ecx, 6; jb 2b",
    "  lea rsi, [rbx + 6]; xor edx, edx",
    "2:movzx eax, byte ptr [rsi]; sub eax, 48; cmp eax, 9; ja 3f; imul edx, edx, 10; add edx, eax; inc rsi; jmp 2b",
    "3:mov ebx, edx; call .Lpresent; cmp ebx, edx; je 5f; xor ecx, ecx",
    "2:cmp ecx, 104; je 5f; mov al, [rsi + rcx]; mov [rbp + rcx - 104], al; inc ecx; test al, al; jnz 2b",
    "  mov eax, ebx; lea rbx, [rbp - 104]; mov ecx, 10",
    "2:xor edx, edx; div ecx; add edx, 48; dec rbx; mov [rbx], dl; test eax, eax; jnz 2b",
    "  sub rbx, 6; mov eax, [rip + .Lproc]; mov [rbx], eax; mov ax, [rip + .Lproc + 4]; mov [rbx + 4], ax",
    "  mov [rsp], rbx",
    "5:pop rbx; pop rdx; pop rsi; ret",
    ".Lproc:",
    "  .ascii \"/proc/\"",
    "upwell_translator_end:",
    ".popsection",
    first = const FIRST,
    second = const SECOND,
    result = const RESULT,
    signal_info = const SIGNAL_INFO,
    first_path = const FIRST_PATH,
    second_path = const SECOND_PATH,
    clock = const CLOCK,
    deadline = const DEADLINE,
    monotonic_clocks = const MONOTONIC_CLOCKS,
    futex = const SYS_futex,
    but_private = const !FUTEX_PRIVATE_FLAG,
    wait_until = const FUTEX_WAIT_BITSET,
    absolute = const TIMER_ABSTIME,
    clock_gettime = const SYS_clock_gettime,
    table = const TRANSLATOR_TABLE,
    by_id = const P_PID,
    by_descriptor = const P_PIDFD,
    only_look = const WEXITED | WNOHANG | WNOWAIT,
    waitid = const SYS_waitid,
);

unsafe extern "C" {
    static upwell_translator: u8;
    static upwell_translator_end: u8;
}

/// It begins with a mark of eight bytes. Then come the offsets of the end of its system call, of the place to begin
/// again and of its function for reading clocks, a gap, and by how much its monotonic clock is ahead of the kernel's.
pub fn translator_code(ahead_ns: i64) -> Vec<u8> {
    let (start, end) = (&raw const upwell_translator, &raw const upwell_translator_end);
    // SAFETY: the two labels enclose code, which is readable and never changes.
    let mut code = unsafe { slice::from_raw_parts(start, end.addr() - start.addr()) }.to_vec();
    code.resize(DUTIES, 0);
    code[ENTRY - size_of::<i64>()..ENTRY].copy_from_slice(&ahead_ns.to_le_bytes());
    let needless = if ahead_ns == 0 { CLOCK | DEADLINE } else { 0 };
    code.extend((0..).map(|number| duties(number) & !needless).take(TRANSLATOR_TABLE - DUTIES));
    code
}

/// How many bytes of instructions that can be moved lead up to a system call, if this is known to be one.
pub fn lead_up_bytes(before: &[u8]) -> Option<usize> {
    /// In the functions that are given a call's number: glibc's for cancellation since 2.41, its `syscall`, and two of
    /// Go's.
    const OF_ANY_CALL: [&[u8]; 4] = [
        &[0x4c, 0x89, 0x5c, 0x24, 0x08],
        &[0x4c, 0x8b, 0x4c, 0x24, 0x08],
        &[0x48, 0x8b, 0x44, 0x24, 0x08],
        &[0x48, 0x89, 0xce, 0x48, 0x89, 0xdf],
    ];
    match before {
        [.., 0xb8, low, high, 0, 0] => (duties(u16::from_le_bytes([*low, *high]).into()) != 0).then_some(5),
        _ => OF_ANY_CALL.iter().find(|known| before.ends_with(known)).map(|known| known.len()),
    }
}

/// Code for the address `at`, which takes the place of the system call at `call`, or goes there if it names no process.
pub fn translated_call(at: usize, translator: usize, call: usize) -> Vec<u8> {
    let parts: [(&[u8], usize); 5] = [
        // cmp rax, 512; jae
        (&[0x48, 0x3d, 0, 2, 0, 0, 0x0f, 0x83], call),
        // lea rcx
        (&[0x48, 0x8d, 0x0d], translator + DUTIES),
        // movzx ecx, byte [rcx + rax]; test ecx, ecx; jz
        (&[0x0f, 0xb6, 0x0c, 0x01, 0x85, 0xc9, 0x0f, 0x84], call),
        // lea rsp, [rsp - 128]; call
        (&[0x48, 0x8d, 0x64, 0x24, 0x80, 0xe8], translator + ENTRY),
        // lea rsp, [rsp + 128]; jmp
        (&[0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0, 0xe9], call + CALL_INSTRUCTION.len()),
    ];
    let mut code = Vec::new();
    for (instructions, target) in parts {
        code.extend(instructions);
        code.extend((target.wrapping_sub(at + code.len() + size_of::<i32>()) as i32).to_le_bytes());
    }
    code
}

#[allow(non_upper_case_globals, reason = "they are the C library's names")]
fn duties(number: c_long) -> u8 {
    match number {
        SYS_getpid | SYS_getppid | SYS_getpgrp | SYS_setsid => RESULT,
        SYS_wait4 | SYS_getpgid | SYS_getsid => FIRST | RESULT,
        SYS_kill | SYS_tgkill | SYS_rt_sigqueueinfo | SYS_rt_tgsigqueueinfo | SYS_pidfd_open | SYS_prlimit64 => FIRST,
        SYS_sched_getaffinity | SYS_sched_setaffinity | SYS_sched_getscheduler | SYS_sched_setscheduler => FIRST,
        SYS_getpriority | SYS_setpriority => SECOND,
        SYS_clock_gettime => CLOCK,
        SYS_futex | SYS_clock_nanosleep => DEADLINE,
        SYS_setpgid => FIRST | SECOND,
        SYS_waitid => SECOND | SIGNAL_INFO,
        SYS_open | SYS_stat | SYS_lstat | SYS_access | SYS_readlink => FIRST_PATH,
        SYS_openat | SYS_newfstatat | SYS_statx | SYS_faccessat | SYS_faccessat2 | SYS_readlinkat => SECOND_PATH,
        _ => 0,
    }
}
