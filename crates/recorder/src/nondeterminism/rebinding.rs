//! Puts a stub between libraries and each function by which they get entropy or act on the world. It notes the call,
//! and goes on to the function.
//!
//! A library that is loaded later, or `ctypes`, finds the stub in this process's copy of the symbol table. One that is
//! loaded already has it put in the place of the function's address. No code is changed, and no other program inherits
//! it.

use std::ffi::{CStr, c_int, c_void};
use std::fs::{File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{mem, ptr, slice};

use super::draws::{Function, INTERPRETERS_CODE, handle_call, library_at};
use super::{child_waits, kept_ids};
use crate::files::{loans, shared_mutexes};
use crate::inputs::{machine, variables};

const C: &CStr = c"libc.so.6";
const CPP: &CStr = c"libstdc++.so.6";
const RTLD_DL_SYMENT: c_int = 1;

struct Stub {
    library: &'static CStr,
    name: &'static CStr,
    code: extern "C" fn(),
    real: &'static AtomicUsize,
}

/// A filter jumps to `2f` for a call that is of no interest.
macro_rules! stub {
    ($library:expr, $name:expr, $function:ident $(, $filter:literal)*) => {{
        static REAL: AtomicUsize = AtomicUsize::new(0);
        // It keeps every register that holds an argument of these functions, and `rax`, which a variadic one is given.
        #[unsafe(naked)]
        extern "C" fn code() {
            std::arch::naked_asm!(
                $($filter,)*
                "push rax; push r9; push r8; push rcx; push rdx; push rsi; push rdi",
                "mov edi, {function}; mov rsi, rsp; mov rdx, [rsp + 56]",
                "call {handle_call}",
                "pop rdi; pop rsi; pop rdx; pop rcx; pop r8; pop r9; pop rax",
                "2: jmp [rip + {real}]",
                function = const Function::$function as usize,
                handle_call = sym handle_call,
                real = sym REAL,
            )
        }
        Stub { library: $library, name: $name, code, real: &REAL }
    }};
}

/// One that takes the function's place altogether.
macro_rules! replacement {
    ($name:expr, $code:path) => {{
        static REAL: AtomicUsize = AtomicUsize::new(0);
        replacement!($name, $code, REAL)
    }};
    ($name:expr, $code:path, $real:expr) => {
        Stub {
            library: C,
            name: $name,
            // SAFETY: only its address is used.
            code: unsafe { mem::transmute::<*const (), extern "C" fn()>($code as _) },
            real: &$real,
        }
    };
}

#[unsafe(naked)]
extern "C" fn getpid() {
    std::arch::naked_asm!("mov rdi, [rsp]", "jmp {}", sym kept_ids::getpid)
}

#[unsafe(naked)]
extern "C" fn getppid() {
    std::arch::naked_asm!("mov rdi, [rsp]", "jmp {}", sym kept_ids::getppid)
}

/// The start and the end of the interpreter's code.
static INTERPRETER: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];

/// The same stub, but the interpreter's own calls go to a function that is given the real one as its fourth argument.
macro_rules! apart_for_interpreter {
    ($function:path, $stub:expr) => {{
        static OTHERS: Stub = $stub;
        #[unsafe(naked)]
        extern "C" fn code() {
            std::arch::naked_asm!(
                "mov rcx, [rsp]; cmp rcx, [rip + {interpreter}]; jb 2f; cmp rcx, [rip + {interpreter} + 8]; jae 2f",
                "mov rcx, [rip + {others} + {real}]; mov rcx, [rcx]; jmp {function}",
                "2: jmp [rip + {others} + {code}]",
                interpreter = sym INTERPRETER,
                function = sym $function,
                others = sym OTHERS,
                real = const mem::offset_of!(Stub, real),
                code = const mem::offset_of!(Stub, code),
            )
        }
        Stub { library: OTHERS.library, name: OTHERS.name, code, real: OTHERS.real }
    }};
}

macro_rules! unchanged {
    ($name:expr) => {{
        static REAL: AtomicUsize = AtomicUsize::new(0);
        #[unsafe(naked)]
        extern "C" fn go_on() {
            std::arch::naked_asm!("jmp [rip + {}]", sym REAL)
        }
        replacement!($name, go_on, REAL)
    }};
}

/// The names that end in 64 are the same functions.
static STUBS: &[Stub] = &[
    apart_for_interpreter!(
        loans::lock,
        replacement!(c"pthread_mutex_lock", shared_mutexes::enter::<0>, shared_mutexes::REAL[0])
    ),
    apart_for_interpreter!(loans::timed_wait, unchanged!(c"pthread_cond_timedwait")),
    apart_for_interpreter!(loans::wait, unchanged!(c"pthread_cond_wait")),
    replacement!(c"pthread_mutex_trylock", shared_mutexes::enter::<1>, shared_mutexes::REAL[1]),
    replacement!(c"pthread_mutex_timedlock", shared_mutexes::enter::<2>, shared_mutexes::REAL[2]),
    replacement!(c"pthread_mutex_clocklock", shared_mutexes::enter::<3>, shared_mutexes::REAL[3]),
    apart_for_interpreter!(
        loans::wake,
        replacement!(c"pthread_mutex_unlock", shared_mutexes::enter::<4>, shared_mutexes::REAL[4])
    ),
    apart_for_interpreter!(loans::wake, unchanged!(c"pthread_cond_signal")),
    apart_for_interpreter!(loans::wake, unchanged!(c"sem_post")),
    replacement!(c"wait4", child_waits::wait4, child_waits::WAIT4),
    replacement!(c"waitid", child_waits::waitid, child_waits::WAITID),
    replacement!(c"wait3", child_waits::wait3),
    replacement!(c"waitpid", child_waits::waitpid),
    replacement!(c"wait", child_waits::wait),
    stub!(C, c"getrandom", GetRandom),
    stub!(C, c"getentropy", GetEntropy),
    stub!(C, c"syscall", Syscall),
    replacement!(c"getenv", variables::native::getenv, variables::native::GETENV),
    replacement!(c"get_nprocs", machine::enter::<{ machine::GET_NPROCS }>, machine::REAL[machine::GET_NPROCS]),
    replacement!(c"sysconf", machine::enter::<{ machine::SYSCONF }>, machine::REAL[machine::SYSCONF]),
    replacement!(c"sched_getaffinity", machine::enter::<{ machine::AFFINITY }>, machine::REAL[machine::AFFINITY]),
    replacement!(c"sysinfo", machine::enter::<{ machine::SYSINFO }>, machine::REAL[machine::SYSINFO]),
    stub!(C, c"sched_getcpu", Core),
    stub!(C, c"getcpu", Core),
    replacement!(c"getpid", getpid),
    replacement!(c"getppid", getppid),
    replacement!(c"gettid", kept_ids::gettid),
    replacement!(c"fork", kept_ids::fork, kept_ids::FORK),
    stub!(C, c"open", Open),
    stub!(C, c"fopen", OpenStream),
    stub!(C, c"__open_2", Open),
    stub!(C, c"openat", OpenAt),
    stub!(C, c"creat", Create),
    stub!(C, c"close", Close),
    stub!(C, c"fclose", CloseStream),
    stub!(C, c"close_range", CloseRange),
    stub!(C, c"closefrom", CloseFrom),
    stub!(C, c"fdopen", Adopt),
    stub!(C, c"dup2", Dup),
    stub!(C, c"dup3", Dup),
    stub!(C, c"mkdir", ChangeFolder),
    stub!(C, c"mkdirat", ChangeFolder),
    stub!(C, c"mkdtemp", ChangeFolder),
    stub!(C, c"rmdir", ChangeFolder),
    stub!(C, c"remove", ChangeFolder),
    stub!(C, c"unlink", ChangeFolder),
    stub!(C, c"unlinkat", ChangeFolder),
    stub!(C, c"rename", ChangeFolder),
    stub!(C, c"renameat", ChangeFolder),
    stub!(C, c"renameat2", ChangeFolder),
    stub!(C, c"link", ChangeFolder),
    stub!(C, c"linkat", ChangeFolder),
    stub!(C, c"symlink", ChangeFolder),
    stub!(C, c"symlinkat", ChangeFolder),
    stub!(C, c"read", Read),
    stub!(C, c"__read_chk", Read),
    stub!(C, c"readv", Read),
    stub!(C, c"recv", Read),
    stub!(C, c"recvfrom", Read),
    stub!(C, c"recvmsg", Read),
    apart_for_interpreter!(loans::semaphore_wait, stub!(C, c"sem_wait", Semaphore)),
    stub!(C, c"sem_trywait", Semaphore),
    stub!(C, c"sem_timedwait", Semaphore),
    stub!(C, c"sem_clockwait", Semaphore),
    stub!(C, c"sem_getvalue", Semaphore),
    stub!(C, c"kill", Kill),
    stub!(C, c"raise", Raise),
    stub!(C, c"inotify_add_watch", Watch),
    // Only the format "%p", by which the interpreter spells an address. Any other may have arguments in vector registers.
    stub!(C, c"sprintf", SpellAddress, "cmp byte ptr [rsi], 0x25; jne 2f", "cmp word ptr [rsi + 1], 0x70; jne 2f"),
    stub!(
        C,
        c"__sprintf_chk",
        SpellAddress,
        "cmp byte ptr [rcx], 0x25; jne 2f",
        "cmp word ptr [rcx + 1], 0x70; jne 2f"
    ),
    stub!(C, c"arc4random", Generator),
    stub!(C, c"arc4random_buf", Generator),
    stub!(C, c"arc4random_uniform", Generator),
    // `std::random_device` asks the processor, and not the kernel.
    stub!(CPP, c"_ZNSt13random_device9_M_getvalEv", Generator),
];

/// For a process that has one thread. What cannot be written is left as it was.
pub fn install() {
    let Ok(mut memory) = OpenOptions::new().write(true).open("/proc/self/mem") else { return };
    for stub in STUBS {
        stub.take_symbols(&memory);
    }
    // SAFETY: the callback takes its last argument for a file.
    unsafe { libc::dl_iterate_phdr(Some(rebind_library), (&raw mut memory).cast()) };
}

/// For whoever would change a function's code, and has looked it up by name.
pub fn past_stub(function: *mut c_void) -> *mut c_void {
    let stub = STUBS.iter().find(|stub| stub.code as usize == function.addr());
    stub.map_or(function, |stub| stub.real.load(Relaxed) as *mut c_void)
}

impl Stub {
    fn take_symbols(&self, memory: &File) -> Option<()> {
        // SAFETY: both names end with a NUL, and nothing is loaded. The answers are written to local variables.
        unsafe {
            let library = ptr::NonNull::new(libc::dlopen(self.library.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD))?;
            let real = ptr::NonNull::new(libc::dlsym(library.as_ptr(), self.name.as_ptr()))?.as_ptr();
            self.real.store(real.addr(), Relaxed);
            let (mut found, mut symbol): (libc::Dl_info, *mut libc::Elf64_Sym) = mem::zeroed();
            // Each of its names is found in turn, as the one before ceases to stand for it.
            while libc::dladdr1(real, &mut found, (&raw mut symbol).cast(), RTLD_DL_SYMENT) != 0
                && found.dli_saddr == real
            {
                let value = (*symbol).st_value.wrapping_add((self.code as usize).wrapping_sub(real.addr()) as u64);
                memory.write_all_at(&value.to_le_bytes(), (&raw const (*symbol).st_value).addr() as u64).ok()?;
                (ptr::read_volatile(&raw const (*symbol).st_value) == value).then_some(())?;
            }
        }
        Some(())
    }
}

unsafe extern "C" fn rebind_library(library: *mut libc::dl_phdr_info, _: usize, memory: *mut c_void) -> c_int {
    // SAFETY: the loader describes what it has mapped, and a writable segment can be read.
    unsafe {
        let (library, memory) = (&*library, &*memory.cast::<File>());
        let segments = slice::from_raw_parts(library.dlpi_phdr, library.dlpi_phnum.into());
        for segment in segments.iter().filter(|it| it.p_type == libc::PT_LOAD) {
            let start = (library.dlpi_addr + segment.p_vaddr) as usize;
            let end = (start + segment.p_filesz as usize) / size_of::<usize>() * size_of::<usize>();
            if (start..end).contains(&(pyo3::ffi::Py_IsInitialized as *const c_void).addr()) {
                INTERPRETERS_CODE.get_or_init(|| start..end);
                INTERPRETER.iter().zip([start, end]).for_each(|(bound, at)| bound.store(at, Relaxed));
            }
            if segment.p_flags & libc::PF_W == 0 || library_at(start as _) == library_at(install as _) {
                continue;
            }
            for at in (start.next_multiple_of(size_of::<usize>())..end).step_by(size_of::<usize>()) {
                let word = *(at as *const usize);
                if let Some(stub) = STUBS.iter().find(|it| word != 0 && it.real.load(Relaxed) == word) {
                    _ = memory.write_all_at(&(stub.code as usize).to_le_bytes(), at as u64);
                }
            }
        }
    }
    0
}
