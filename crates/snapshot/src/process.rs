//! What the kernel keeps for a process as a whole, besides its memory and descriptors.

use std::ffi::c_int;
use std::hint::black_box;
use std::path::PathBuf;
use std::{fs, io};

use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use serde::{Deserialize, Serialize};
use upwell_proc::Stat;

use crate::Options;
use crate::posix_timers::OwnTimers;
use crate::sys::{address, address_mut, set_signal_mask, syscall};
use crate::{Declined, arch};

const ALLOCATOR_TIMEOUT_S: u32 = 5;
pub const SIGNALS: usize = 64;

pub const TIMERS: [c_int; 3] = [libc::ITIMER_REAL, libc::ITIMER_VIRTUAL, libc::ITIMER_PROF];

/// As the kernel has it. The C library would hide the signals that it reserves.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[repr(C)]
pub struct SignalAction {
    pub handler: usize,
    pub flags: usize,
    pub restorer: usize,
    pub mask: u64,
}

impl SignalAction {
    pub fn of(signal: c_int) -> Self {
        let mut action = SignalAction::default();
        // SAFETY: it writes one such structure there.
        _ = unsafe { syscall(libc::SYS_rt_sigaction, [signal as usize, 0, address_mut(&mut action), 8]) };
        action
    }

    /// # Safety
    /// Its handler and restorer must be fit to run whenever the signal comes.
    pub unsafe fn install(&self, signal: c_int) {
        // SAFETY: the caller's promise. It fails only for the two signals that cannot be handled.
        _ = unsafe { syscall(libc::SYS_rt_sigaction, [signal as usize, address(self), 0, 8]) };
    }
}

/// It travels in the image's memory, and the restored process applies it to itself.
pub struct Settings {
    actions: [SignalAction; SIGNALS],
    timers: [[i64; 4]; TIMERS.len()],
    umask: libc::mode_t,
    has_optional_registers: bool,
}

impl Settings {
    /// The other threads must be stopped, since the only way to read the umask is to set it.
    pub fn read() -> Self {
        let timers = TIMERS.map(|which| {
            let mut timer = [0; 4];
            // SAFETY: it writes four words there.
            _ = unsafe { syscall(libc::SYS_getitimer, [which as usize, address_mut(&mut timer)]) };
            timer
        });
        let umask = rustix::process::umask(rustix::fs::Mode::empty());
        rustix::process::umask(umask);
        Settings {
            actions: std::array::from_fn(|index| SignalAction::of(index as c_int + 1)),
            timers,
            umask: umask.bits(),
            has_optional_registers: arch::has_optional_registers(),
        }
    }

    /// # Safety
    /// The process must have the memory with which these were read.
    pub unsafe fn apply(&self) -> io::Result<()> {
        for (signal, action) in (1..).zip(&self.actions) {
            // SAFETY: the handlers are back where they were.
            unsafe { action.install(signal) };
        }
        for (which, timer) in TIMERS.into_iter().zip(&self.timers) {
            // SAFETY: it reads four words there.
            unsafe { syscall(libc::SYS_setitimer, [which as usize, address(timer)]) }?;
        }
        rustix::process::umask(rustix::fs::Mode::from_bits_retain(self.umask));
        if self.has_optional_registers { arch::request_optional_registers() } else { Ok(()) }
    }
}

/// Where the kernel takes the heap, the stack and the arguments to be: its `prctl_mm_map`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[repr(C)]
pub struct Bounds {
    code_and_data: [u64; 4],
    heap: [u64; 2],
    stack: u64,
    arguments_and_environment: [u64; 4],
    auxiliary_vector: u64,
    auxiliary_vector_bytes: u32,
    executable: i32,
}

impl Bounds {
    /// The end of the heap moves with allocations, so the caller says where it was.
    pub fn read(heap_end: usize) -> io::Result<Self> {
        Ok(Bounds::of(&Stat::of("thread-self")?, heap_end))
    }

    /// Where the program's own begins.
    pub fn code(&self) -> usize {
        self.code_and_data[0] as usize
    }

    /// The top of the first thread's, just below its arguments.
    pub fn stack(&self) -> usize {
        self.stack as usize
    }

    pub fn of(stat: &Stat, heap_end: usize) -> Self {
        let field = |number| stat.field(number);
        Bounds {
            code_and_data: [26, 27, 45, 46].map(field),
            heap: [field(47), heap_end as u64],
            stack: field(28),
            arguments_and_environment: [48, 49, 50, 51].map(field),
            auxiliary_vector: 0,
            auxiliary_vector_bytes: 0,
            executable: -1,
        }
    }

    /// The call that sets the bounds which are at this address.
    pub fn set_from(address: usize) -> arch::Call {
        let (number, option, map) = (libc::SYS_prctl as usize, libc::PR_SET_MM as usize, libc::PR_SET_MM_MAP as usize);
        [number, option, map, address, size_of::<Bounds>(), 0, 0]
    }
}

pub fn heap_end() -> usize {
    // SAFETY: an impossible request changes nothing.
    unsafe { syscall(libc::SYS_brk, [0]) }.unwrap_or(0)
}

/// Gives back free memory, which would be in an image as whatever it last held.
pub fn trim_heap() {
    // SAFETY: it is the allocator's own function.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0)
    };
}

/// What this machine lacks for any image at all.
pub fn shortcoming() -> Option<&'static str> {
    let (option, question, mut bytes) = (libc::PR_SET_MM as usize, libc::PR_SET_MM_MAP_SIZE as usize, 0_u32);
    arch::shortcoming().or_else(|| {
        // SAFETY: it writes one number there.
        _ = unsafe { syscall(libc::SYS_prctl, [option, question, address_mut(&mut bytes)]) };
        let is_able = bytes as usize == size_of::<Bounds>() && fs::exists("/proc/thread-self/pagemap").unwrap_or(false);
        (!is_able).then_some("a Linux kernel built with CONFIG_CHECKPOINT_RESTORE, and /proc")
    })
}

/// Writers of images are not seen here.
pub fn has_children() -> bool {
    can_wait_for(WaitId::All)
}

pub fn is_child(id: i32) -> bool {
    Pid::from_raw(id).is_some_and(|id| can_wait_for(WaitId::Pid(id)))
}

fn can_wait_for(children: WaitId) -> bool {
    waitid(children, WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT).is_ok()
}

/// One that has been deleted stands as a folder in which nothing can be made either.
pub fn working_folder() -> PathBuf {
    std::env::current_dir().unwrap_or_else(|_| "/proc/sys/fs".into())
}

pub fn check_can_be_carried(options: &Options, with_children: bool) -> Result<(), Declined> {
    if options.is_last_resort {
        return Ok(());
    }
    std::env::current_dir().map_err(|_| Declined::Holds("a deleted working folder".into()))?;
    if !with_children && has_children() {
        return Err(Declined::Holds("a child process".into()));
    }
    if !OwnTimers::read().are_all {
        return Err(Declined::Holds("many or unusual POSIX timers".into()));
    }
    Ok(())
}

/// Ends a fork soon, rather than let it hang, if another thread had an allocator's lock. It leaves signals blocked.
pub fn probe_allocators() {
    // SAFETY: the alarm has its default action, and the block is freed once.
    unsafe {
        SignalAction::default().install(libc::SIGALRM);
        set_signal_mask(!(1 << (libc::SIGALRM - 1)));
        libc::alarm(ALLOCATOR_TIMEOUT_S);
        libc::free(black_box(libc::malloc(64 << 10)));
        drop(black_box(Vec::<u8>::with_capacity(64 << 10)));
        libc::alarm(0);
    }
}
