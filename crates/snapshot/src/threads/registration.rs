//! What each thread has told the kernel about itself, and must tell it again.

use std::sync::OnceLock;
use std::{io, ptr};

use crate::arch;
use crate::sys::{address, address_mut, syscall};

const RSEQ_MIN_BYTES: usize = 32;
const RSEQ_UNREGISTER: usize = 1;

pub struct Registration {
    pub id: i32,
    pub name: [u8; 16],
    pub thread_pointer: usize,
    /// Where the C library keeps the thread's ID, which the kernel clears for whoever joins it.
    id_address: usize,
    robust_list: [usize; 2],
    signal_stack: [usize; 3],
}

impl Registration {
    pub fn read() -> Self {
        let (mut name, mut id_address, [mut list, mut bytes], mut signal_stack) = ([0; 16], 0, [0; 2], [0; 3]);
        // SAFETY: each writes to a place of the size that it expects.
        unsafe {
            _ = syscall(libc::SYS_prctl, [libc::PR_GET_NAME as usize, address_mut(&mut name)]);
            _ = syscall(libc::SYS_prctl, [libc::PR_GET_TID_ADDRESS as usize, address_mut(&mut id_address)]);
            _ = syscall(libc::SYS_get_robust_list, [0, address_mut(&mut list), address_mut(&mut bytes)]);
            _ = syscall(libc::SYS_sigaltstack, [0, address_mut(&mut signal_stack)]);
        }
        let (id, thread_pointer) = (rustix::thread::gettid().as_raw_nonzero().get(), arch::thread_pointer());
        Registration { id, name, thread_pointer, id_address, robust_list: [list, bytes], signal_stack }
    }

    /// # Safety
    /// This thread must have taken the place of the one that read it.
    pub unsafe fn apply(&self) -> io::Result<()> {
        // SAFETY: every address is one that the earlier thread had given to the kernel for the same purpose.
        unsafe {
            let id = syscall(libc::SYS_set_tid_address, [self.id_address])?;
            if self.id_address != 0 {
                ptr::with_exposed_provenance_mut::<i32>(self.id_address).write_volatile(id as i32);
            }
            syscall(libc::SYS_prctl, [libc::PR_SET_NAME as usize, address(&self.name)])?;
            syscall(libc::SYS_sigaltstack, [address(&self.signal_stack)])?;
            // Some sandboxes forbid these two, and the C library does without them.
            _ = syscall(libc::SYS_set_robust_list, self.robust_list);
            _ = Rseq::find().map(|rseq| rseq.call(0));
        }
        Ok(())
    }
}

/// The place in each thread's block where the kernel writes which core it is on.
#[derive(Clone, Copy)]
pub struct Rseq {
    offset: isize,
    bytes: usize,
}

impl Rseq {
    /// The first call takes the dynamic linker's lock, so it must come before any thread is stopped.
    pub fn find() -> Option<Self> {
        static FOUND: OnceLock<Option<Rseq>> = OnceLock::new();
        // SAFETY: since 2.35 glibc has had constants of these names and types.
        *FOUND.get_or_init(|| unsafe {
            let offset = *libc::dlsym(libc::RTLD_DEFAULT, c"__rseq_offset".as_ptr()).cast::<isize>().as_ref()?;
            let bytes = *libc::dlsym(libc::RTLD_DEFAULT, c"__rseq_size".as_ptr()).cast::<u32>().as_ref()? as usize;
            (bytes != 0).then_some(Rseq { offset, bytes: bytes.max(RSEQ_MIN_BYTES) })
        })
    }

    /// Stops the kernel from writing to this thread's block, which is about to hold something else.
    pub fn unregister(self) -> io::Result<()> {
        self.call(RSEQ_UNREGISTER)
    }

    fn call(self, flags: usize) -> io::Result<()> {
        let area = arch::thread_pointer().wrapping_add_signed(self.offset);
        // SAFETY: the C library keeps that place for this purpose, for as long as the thread lives.
        unsafe { syscall(libc::SYS_rseq, [area, self.bytes, flags, arch::RSEQ_SIGNATURE]) }.map(drop)
    }
}
