//! Keeps a machine that has been frozen from changing anything until it knows that its work items are still its own.
//!
//! A process may be stopped between its look at the lease and its system call. So a change to a file is the last
//! instruction of a *restartable sequence*, which the kernel abandons if the thread has left its core since the look.

use std::sync::Once;
use std::sync::atomic::{AtomicIsize, Ordering::SeqCst};

use super::thread::Thread;
use super::{descriptors, outputs, sys};
use crate::hooks::LEASE;
use crate::{Effect, Output, Syscall};

type Condition = extern "C" fn() -> bool;

const TICK: [usize; 2] = [0, 10_000_000];
/// It must lie just ahead of the place where an abandoned sequence goes on. glibc has chosen it.
const SIGNATURE: u32 = 0x5305_3053;
/// No call returns it.
const ABANDONED: i64 = i64::MIN;

/// From the thread pointer to the word that names the thread's sequence. 0 if the C library has registered none.
static SEQUENCE_OFFSET: AtomicIsize = AtomicIsize::new(0);

pub fn prepare() {
    // SAFETY: since 2.35 glibc has had constants of these names and types.
    let (offset, size_bytes) = unsafe {
        let find = |name: &std::ffi::CStr| libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        (find(c"__rseq_offset").cast::<isize>().as_ref(), find(c"__rseq_size").cast::<u32>().as_ref())
    };
    if let (Some(offset), Some(1..)) = (offset, size_bytes) {
        SEQUENCE_OFFSET.store(offset + size_of::<u64>() as isize, SeqCst);
    }
}

extern "C" fn is_held() -> bool {
    LEASE.get().is_none_or(|is_held| is_held())
}

fn await_lease() {
    while !is_held() {
        // SAFETY: it reads a length there.
        unsafe { sys::call(libc::SYS_nanosleep, [sys::address(&TICK)]) };
    }
}

pub fn may_change_file(call: &Syscall) -> bool {
    outputs::written_descriptor(call).is_some()
        || outputs::begun_file(call).is_some()
        || outputs::changes_metadata(call)
}

/// Whether it changes a file and never waits, so that it is best [performed](Syscall::perform) at once.
pub fn can_fence(call: &Syscall) -> bool {
    LEASE.get().is_some()
        && match (outputs::written_descriptor(call), outputs::begun_file(call)) {
            (Some(descriptor), _) => call.number != libc::SYS_splice && descriptors::is_file(descriptor) == Some(true),
            (_, Some((folder, path))) => descriptors::is_file_or_absent(folder, path),
            _ => outputs::changes_metadata(call),
        }
}

/// Ahead of any other call, even one that is claimed.
pub fn check(call: &Syscall, effect: Effect) {
    if effect == Effect::Change && !is_held() && matches!(outputs::output_of(call), Output::Message | Output::Lasting) {
        await_lease();
    }
}

impl Syscall {
    /// Makes the call there and then, or once the lease is held. No signal could interrupt it, so it must not be one
    /// that waits.
    ///
    /// # Safety
    /// It must be the program's own call, or be sound with these arguments.
    pub unsafe fn perform(&self) -> i64 {
        if !may_change_file(self) {
            // SAFETY: the caller's promise.
            return unsafe { sys::call(self.number, self.arguments) };
        }
        loop {
            await_lease();
            // SAFETY: the caller's promise.
            if let Some(result) = unsafe { try_call(self.number, &self.arguments, is_held) } {
                return result;
            }
        }
    }
}

/// Makes the call, unless the condition is false just ahead of it. This needs no interception.
///
/// # Safety
/// The call must be sound with these arguments.
pub unsafe fn call_if(number: i64, arguments: &[usize; 6], condition: Condition) -> Option<i64> {
    static PREPARED: Once = Once::new();
    PREPARED.call_once(prepare);
    // SAFETY: the caller's promise.
    std::iter::repeat(()).take_while(|()| condition()).find_map(|()| unsafe { try_call(number, arguments, condition) })
}

unsafe fn try_call(number: i64, arguments: &[usize; 6], condition: Condition) -> Option<i64> {
    let (mut unregistered, thread) = (0_usize, std::ptr::from_ref(Thread::current()).addr());
    let sequence = match SEQUENCE_OFFSET.load(SeqCst) {
        0 => sys::address_mut(&mut unregistered),
        offset => (thread - super::thread::OFFSET).wrapping_add_signed(offset),
    };
    // SAFETY: the caller's promise, and the word is this thread's.
    Some(unsafe { call_in_sequence(number, arguments, sequence, condition) }).filter(|result| *result != ABANDONED)
}

/// The kernel clears the word if it interrupts the thread outside the sequence, and abandons that if inside.
#[unsafe(naked)]
unsafe extern "C" fn call_in_sequence(
    number: i64,
    arguments: &[usize; 6],
    sequence: usize,
    condition: Condition,
) -> i64 {
    std::arch::naked_asm!(
        ".pushsection .data.rel.ro.upwell_sequence, \"aw\"; .balign 32",
        "2: .quad 0, 3f, 4f - 3f, 5f",
        ".popsection",
        ".cfi_startproc",
        "lea rax, [rip + 2b]; mov [rdx], rax",
        "push rdi; push rsi; push rdx; .cfi_adjust_cfa_offset 24",
        "call rcx",
        "test al, al",
        "pop r11; pop rcx; pop rax; .cfi_adjust_cfa_offset -24",
        "jz 5f",
        "mov rdi, [rcx]; mov rsi, [rcx + 8]; mov rdx, [rcx + 16]; mov r10, [rcx + 24]; mov r8, [rcx + 32]; mov r9, [rcx + 40]",
        "3: cmp qword ptr [r11], 0; je 5f",
        "syscall",
        "4: ret",
        ".long {signature}",
        "5: movabs rax, {abandoned}; ret",
        ".cfi_endproc",
        signature = const SIGNATURE,
        abandoned = const ABANDONED,
    )
}
