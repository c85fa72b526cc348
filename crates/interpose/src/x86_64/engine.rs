//! Lets through the calls that the engine makes by way of the C library. Those from its own code the kernel lets
//! through.
//!
//! The address of each such function, among the engine's imports, is replaced by that of a thunk. That opens the
//! thread's selector for as long as the function runs.

use std::arch::global_asm;
use std::ffi::CString;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use super::sys::{self, PAGE_BYTES};
use super::{libraries, thread};

/// None has over seven arguments or calls back. Those for signals, threads and processes must be caught, and are not
/// here.
const FUNCTIONS: &str = "accept4 bind chdir chmod clock clock_gettime clock_nanosleep close closedir connect copy_file_range \
    dup2 dup3 epoll_create1 epoll_ctl epoll_wait eventfd fchmod fchown fcntl fdatasync fdopendir flock fstat64 fstatat64 \
    fsync ftruncate64 futimens getcwd getpid getrandom getrusage getsockname getsockopt gettid ioctl isatty linkat listen \
    lseek64 lstat64 madvise mincore mkdir mmap mmap64 mprotect mremap msync munmap nanosleep open open64 openat64 opendir \
    pipe2 poll pread64 prlimit process_vm_readv pwrite64 read readdir64 readlink readv realpath recv recvmsg rename rmdir \
    sched_getaffinity sched_yield send sendfile64 sendmsg setsockopt shutdown socket socketpair splice stat64 statx \
    symlink syscall sysconf time unlink unlinkat wait4 waitid waitpid write writev __fxstat64 __lxstat64 __xstat64";
const MAX_FUNCTIONS: usize = 128;
const THUNK_BYTES: usize = 16;

static REAL: [AtomicUsize; MAX_FUNCTIONS] = [const { AtomicUsize::new(0) }; MAX_FUNCTIONS];

global_asm!(
    ".pushsection .text.upwell_thunks, \"ax\"",
    ".globl upwell_thunks; .hidden upwell_thunks; .type upwell_thunks, @function",
    ".balign {thunk_bytes}",
    "upwell_thunks:",
    "  .cfi_startproc",
    "  .set upwell_thunk_at, 0",
    "  .rept {count}",
    "  mov r11, [rip + {real} + upwell_thunk_at]; jmp 2f",
    "  .balign {thunk_bytes}",
    "  .set upwell_thunk_at, upwell_thunk_at + 8",
    "  .endr",
    "2:",
    "  push qword ptr fs:[{selector}]; .cfi_adjust_cfa_offset 8",
    "  push rax; .cfi_adjust_cfa_offset 8",
    "  push qword ptr [rsp + 24]; .cfi_adjust_cfa_offset 8",
    "  mov byte ptr fs:[{selector}], {allow}",
    "  call r11",
    "  mov cl, [rsp + 16]; mov fs:[{selector}], cl",
    "  add rsp, 24; .cfi_adjust_cfa_offset -24",
    "  ret",
    "  .cfi_endproc",
    ".size upwell_thunks, . - upwell_thunks",
    ".popsection",
    real = sym REAL,
    count = const MAX_FUNCTIONS,
    thunk_bytes = const THUNK_BYTES,
    selector = const thread::OFFSET,
    allow = const thread::ALLOW,
);

unsafe extern "C" {
    static upwell_thunks: u8;
}

/// It does nothing a second time.
pub fn exempt_imports() -> io::Result<()> {
    if REAL[0].load(SeqCst) != 0 {
        return Ok(());
    }
    for (name, real) in FUNCTIONS.split_whitespace().zip(&REAL) {
        // SAFETY: the name ends with a NUL.
        real.store(unsafe { libc::dlsym(libc::RTLD_DEFAULT, CString::new(name)?.as_ptr()) }.addr(), SeqCst);
    }
    let relocated = libraries::get().engine.relocated.clone();
    // The loader protects only the pages that this fills to their ends.
    let pages = relocated.start / PAGE_BYTES * PAGE_BYTES..relocated.end / PAGE_BYTES * PAGE_BYTES;
    // SAFETY: the range is the engine's own, and each thunk does what the function whose place it takes does.
    unsafe {
        sys::protect(pages.start, pages.len(), libc::PROT_READ | libc::PROT_WRITE)?;
        for at in (relocated.start.next_multiple_of(size_of::<usize>())..relocated.end).step_by(size_of::<usize>()) {
            let slot = AtomicUsize::from_ptr(std::ptr::with_exposed_provenance_mut(at));
            let word = slot.load(SeqCst);
            if let Some(index) = REAL.iter().position(|real| word != 0 && real.load(SeqCst) == word) {
                slot.store((&raw const upwell_thunks).addr() + index * THUNK_BYTES, SeqCst);
            }
        }
        sys::protect(pages.start, pages.len(), libc::PROT_READ)
    }
}

#[test]
fn every_function_has_a_thunk() {
    assert!(FUNCTIONS.split_whitespace().count() <= MAX_FUNCTIONS);
}
