#[path = "sequel.rs"]
mod sequel;
#[path = "translator.rs"]
mod translator;

use std::arch::x86_64::{__cpuid, __cpuid_count, _MM_HINT_T1, _mm_prefetch, _xgetbv};
use std::arch::{asm, global_asm};
use std::ffi::c_long;
use std::{io, slice};

pub use self::sequel::sequel_code;
pub use self::translator::{lead_up_bytes, translated_call, translator_code};
use super::{Call, Context, Interruption, SWITCH_FAILED};
use crate::sys::{PAGE_BYTES, address_mut, syscall};

pub const ADDRESS_SPACE_END: usize = 0x7fff_ffff_f000;
/// The one with which glibc registers each thread's restartable sequences.
pub const RSEQ_SIGNATURE: usize = 0x5305_3053;
/// Calls that wait for descriptors for a number of milliseconds, and which argument that is.
pub const POLLS: &[(c_long, usize)] = &[(libc::SYS_poll, 2), (libc::SYS_epoll_wait, 3), (libc::SYS_epoll_pwait, 3)];
pub const PAUSES: &[c_long] = &[libc::SYS_pause];
/// Calls that count their own timeouts down.
pub const SELECTS: &[c_long] = &[libc::SYS_select, libc::SYS_pselect6, libc::SYS_ppoll];
/// A call, and its first argument. The second is the address of a word.
pub const OPTIONAL_REGISTERS_QUESTION: (c_long, usize) = (libc::SYS_arch_prctl, ARCH_GET_XCOMP_PERM);

const ARCH_SET_FS: usize = 0x1002;
const ARCH_GET_XCOMP_PERM: usize = 0x1022;
const ARCH_REQ_XCOMP_PERM: usize = 0x1023;
const ARCH_SHSTK_STATUS: usize = 0x5005;
const TILE_DATA: usize = 18;
const CACHE_LINE_BYTES: usize = 64;
const SYSCALL_INSTRUCTION_BYTES: i64 = 2;

// `suspend` is `setjmp` made safe for a compiler: in each process it returns exactly once, with all that a callee must
// preserve. `switch` is copied out of the way before it runs, so it refers to nothing outside itself.
global_asm!(
    ".pushsection .text.upwell_snapshot, \"ax\"",
    ".globl upwell_suspend, upwell_spawn, upwell_switch, upwell_switch_end, upwell_ask, upwell_ask_end",
    ".hidden upwell_suspend, upwell_spawn, upwell_switch, upwell_switch_end, upwell_ask, upwell_ask_end",
    "upwell_suspend:",
    "  push rbp; push rbx; push r12; push r13; push r14; push r15",
    "  sub rsp, 8; stmxcsr [rsp]; fnstcw [rsp + 4]",
    "  mov [rdi], rsp",
    "  mov rdi, rdx; call rsi",
    "  xor eax, eax; jmp 4f",
    "upwell_spawn:",
    "  mov r8, rdx; mov r9, rcx; mov eax, {clone}; syscall",
    "  test rax, rax; jz 2f; ret",
    "2:",
    "  mov rax, r9; jmp 4f",
    "upwell_switch:",
    "  mov rbx, rdi; mov r12, rsi; mov rsp, rdx; mov r13, rcx",
    "3:",
    "  mov rax, [rbx]; mov rdi, [rbx + 8]; mov rsi, [rbx + 16]; mov rdx, [rbx + 24]",
    "  mov r10, [rbx + 32]; mov r8, [rbx + 40]; mov r9, [rbx + 48]; syscall",
    "  cmp rax, -4095; jae 5f",
    "  add rbx, 56; dec r12; jnz 3b",
    "  mov rax, r13",
    "4:",
    "  ldmxcsr [rsp]; fldcw [rsp + 4]; add rsp, 8",
    "  pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp; ret",
    "5:",
    "  mov edi, {failed}; mov eax, {exit}; syscall",
    "upwell_switch_end:",
    "upwell_ask:",
    "6:",
    "  mov rax, [r8]; mov rdi, [r8 + 8]; mov rsi, [r8 + 16]; mov rdx, [r8 + 24]; mov r10, [r8 + 32]; syscall",
    "  mov [r8], rax; mov qword ptr [r8 + 8], -1; add r8, 72; dec r9; jnz 6b",
    "7:",
    "  mov eax, {pause}; syscall; jmp 7b",
    "upwell_ask_end:",
    ".popsection",
    clone = const libc::SYS_clone,
    exit = const libc::SYS_exit_group,
    pause = const libc::SYS_pause,
    failed = const SWITCH_FAILED,
);

unsafe extern "C" {
    fn upwell_suspend(stack: *mut usize, during: extern "C" fn(*mut &mut dyn FnMut()), argument: *mut ()) -> usize;
    fn upwell_spawn(flags: usize, stack: usize, thread_pointer: usize, value: usize) -> isize;
    static upwell_switch: u8;
    static upwell_switch_end: u8;
    static upwell_ask: u8;
    static upwell_ask_end: u8;
}

/// What this platform lacks, if anything.
pub fn shortcoming() -> Option<&'static str> {
    let mut features = 0_u64;
    // SAFETY: it writes one word there. Older kernels refuse, and have no shadow stacks.
    _ = unsafe { syscall(libc::SYS_arch_prctl, [ARCH_SHSTK_STATUS, address_mut(&mut features)]) };
    (features != 0).then_some("a process without shadow stacks")
}

/// Saves this thread's registers, runs `during`, and returns 0. In a copy of memory taken meanwhile, it returns
/// whatever is given to [`spawn`] or [`switch`].
///
/// # Safety
/// `stack` must be a valid place to write. In such a copy `during` is cut off where it stood.
pub unsafe fn suspend(stack: *mut usize, mut during: &mut dyn FnMut()) -> usize {
    extern "C" fn call(during: *mut &mut dyn FnMut()) {
        // SAFETY: it is the argument of the `suspend` that is calling.
        unsafe { (*during)() }
    }
    // SAFETY: it follows the C convention on both of its ways out.
    unsafe { upwell_suspend(stack, call, (&raw mut during).cast()) }
}

/// # Safety
/// The stack must be large enough, and `work` must not unwind.
pub unsafe fn run_on(stack: &mut [std::mem::MaybeUninit<u8>], mut work: &mut dyn FnMut()) {
    extern "C" fn call(work: *mut &mut dyn FnMut()) {
        // SAFETY: it is the argument of the `run_on` that is calling.
        unsafe { (*work)() }
    }
    let top = stack.as_mut_ptr_range().end.expose_provenance() & !15;
    // SAFETY: it is an ordinary call, and the callee preserves the register that has the old stack.
    unsafe {
        asm!("mov r12, rsp; mov rsp, {}; call {}; mov rsp, r12", in(reg) top, sym call, in("rdi") &raw mut work,
            out("r12") _, clobber_abi("C"))
    }
}

/// Starts a thread in which a `suspend` returns `value`.
///
/// # Safety
/// The context must be of a thread that was suspended as this memory was copied, and that has not been started since.
pub unsafe fn spawn(context: Context, value: usize) -> io::Result<()> {
    let shared = libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SIGHAND | libc::CLONE_SYSVSEM;
    let flags = (shared | libc::CLONE_THREAD | libc::CLONE_SETTLS) as usize;
    // SAFETY: the caller's promise.
    match unsafe { upwell_spawn(flags, context.stack, context.thread_pointer, value) } {
        error @ ..0 => Err(io::Error::from_raw_os_error(-error as i32)),
        _ => Ok(()),
    }
}

pub fn switch_code() -> &'static [u8] {
    let (start, end) = (&raw const upwell_switch, &raw const upwell_switch_end);
    // SAFETY: the two labels enclose code, which is readable and never changes.
    unsafe { slice::from_raw_parts(start, end.addr() - start.addr()) }
}

/// Makes the calls without touching any other memory, and then has a `suspend` return `value`.
///
/// # Safety
/// `code` must be an executable copy of [`switch_code`]. The calls, of which there must be some, must spare it and
/// themselves, and leave the memory and thread pointer with which `stack` was saved.
pub unsafe fn switch(code: usize, calls: &[Call], stack: usize, value: usize) -> ! {
    // SAFETY: the caller's promise.
    unsafe {
        asm!("jmp {}", in(reg) code, in("rdi") calls.as_ptr(), in("rsi") calls.len(), in("rdx") stack, in("rcx") value,
            options(noreturn))
    }
}

pub fn thread_pointer() -> usize {
    let pointer;
    // SAFETY: the ABI has the thread's block begin with its own address.
    unsafe { asm!("mov {}, fs:0", out(reg) pointer, options(nostack, readonly)) };
    pointer
}

pub fn set_thread_pointer(pointer: usize) -> Call {
    [libc::SYS_arch_prctl as usize, ARCH_SET_FS, pointer, 0, 0, 0, 0]
}

pub fn interruption(frame: &libc::ucontext_t) -> Interruption {
    let register = |name: i32| frame.uc_mcontext.gregs[name as usize];
    Interruption {
        instruction: register(libc::REG_RIP) as usize,
        stack: register(libc::REG_RSP) as usize,
        result: register(libc::REG_RAX) as isize,
    }
}

/// Has a thread make again the system call that a signal cut short.
pub fn restart_call(frame: &mut libc::ucontext_t, number: c_long) {
    frame.uc_mcontext.gregs[libc::REG_RIP as usize] -= SYSCALL_INSTRUCTION_BYTES;
    frame.uc_mcontext.gregs[libc::REG_RAX as usize] = number;
}

/// Has a system call that a signal cut short return 0.
pub fn finish_call(frame: &mut libc::ucontext_t) {
    frame.uc_mcontext.gregs[libc::REG_RAX as usize] = 0;
}

/// Undoes `restart_call`, if the thread is about to make a system call.
pub fn cut_call_short(frame: &mut libc::ucontext_t) {
    if let Some(after) = end_of_call_at(interruption(frame).instruction) {
        frame.uc_mcontext.gregs[libc::REG_RIP as usize] = after as i64;
        frame.uc_mcontext.gregs[libc::REG_RAX as usize] = -libc::EINTR as i64;
    }
}

pub fn call_arguments(frame: &libc::ucontext_t) -> [usize; 6] {
    let names = [libc::REG_RDI, libc::REG_RSI, libc::REG_RDX, libc::REG_R10, libc::REG_R8, libc::REG_R9];
    names.map(|name| frame.uc_mcontext.gregs[name as usize] as usize)
}

/// If the instruction at which a thread was interrupted is a system call, the address of the next.
pub fn end_of_call_at(instruction: usize) -> Option<usize> {
    let code = std::ptr::with_exposed_provenance::<u8>(instruction);
    // SAFETY: a thread is about to run it, and an instruction that begins so has a second byte.
    unsafe { (code.read() == 0x0f && code.add(1).read() == 0x05).then_some(instruction + 2) }
}

/// Whether a system call comes just before the instruction at which a thread was interrupted, on the same page.
pub fn follows_call(instruction: usize) -> bool {
    instruction % PAGE_BYTES >= 2 && end_of_call_at(instruction - 2).is_some()
}

/// Short enough to be written over the start of any function.
pub fn near_jump(from: usize, to: usize) -> Vec<u8> {
    [&[0xe9][..], &(to.wrapping_sub(from + 5) as i32).to_le_bytes()].concat()
}

pub fn far_jump(to: usize) -> Vec<u8> {
    [&[0xff, 0x25, 0, 0, 0, 0][..], &to.to_le_bytes()].concat()
}

/// A function that passes up to three arguments to the kernel.
pub fn call_stub(number: c_long) -> Vec<u8> {
    [&[0xb8][..], &(number as i32).to_le_bytes(), &[0x0f, 0x05, 0xc3]].concat()
}

/// Whether the process has asked for the matrix registers, which it must do again once restored.
pub fn has_optional_registers() -> bool {
    let ((number, question), mut answer) = (OPTIONAL_REGISTERS_QUESTION, 0);
    // SAFETY: it writes one word there.
    unsafe { syscall(number, [question, address_mut(&mut answer)]) }.is_ok() && allows_optional_registers(answer)
}

/// Of the word that answers [`OPTIONAL_REGISTERS_QUESTION`].
pub fn allows_optional_registers(answer: usize) -> bool {
    answer & (1 << TILE_DATA) != 0
}

/// A loop over a table, whose address and length are its fifth and sixth arguments. An entry has a call's number, four
/// arguments and four words of room. The result replaces the first, and all ones the second. It then waits for ever.
pub fn asking_code() -> &'static [u8] {
    let (start, end) = (&raw const upwell_ask, &raw const upwell_ask_end);
    // SAFETY: the two labels enclose code, which is readable and never changes.
    unsafe { slice::from_raw_parts(start, end.addr() - start.addr()) }
}

pub fn request_optional_registers() -> io::Result<()> {
    // SAFETY: it touches no memory.
    unsafe { syscall(libc::SYS_arch_prctl, [ARCH_REQ_XCOMP_PERM, TILE_DATA]) }.map(drop)
}

/// Whether a flag of `/proc/cpuinfo` stands for instructions that a library may have chosen to use.
pub fn is_instruction_set(flag: &str) -> bool {
    const FAMILIES: &[&str] = &["amx", "avx", "bmi", "fma", "movdir", "sha", "sse", "ssse"];
    const OTHERS: &str = "abm adx aes cx16 f16c gfni lahf_lm movbe pclmulqdq pni popcnt rdrand rdseed rdtscp rtm vaes \
        vpclmulqdq waitpkg xgetbv1 xop xsave xsavec";
    FAMILIES.iter().any(|family| flag.starts_with(family)) || OTHERS.split_whitespace().any(|other| other == flag)
}

/// Names the form in which registers are saved. The dynamic linker has sized its buffers for the vector registers that
/// it found, and a stopped thread's signal frame has the exact form of the machine that wrote it.
pub fn register_layout(in_signal_frames: bool) -> String {
    const VECTOR_STATE: u64 = 0xe7;
    const HAS_XSAVE: u32 = 1 << 27;
    if __cpuid(1).ecx & HAS_XSAVE == 0 {
        return "FXSAVE".into();
    }
    // SAFETY: the kernel has enabled the instruction.
    let enabled = unsafe { _xgetbv(0) };
    match in_signal_frames {
        true => format!("XSAVE components {enabled:#x} in {} bytes", __cpuid_count(0xd, 0).ebx),
        false => format!("XSAVE components {:#x}", enabled & VECTOR_STATE),
    }
}

/// The processor's own prefetching stops at the end of each page.
pub fn prefetch_page(address: usize) {
    for line in (address..address + PAGE_BYTES).step_by(CACHE_LINE_BYTES) {
        // SAFETY: it is only a hint, and never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line as *const i8) };
    }
}
