//! System calls from the engine's own code, which the kernel lets through. They leave `errno` alone.

use std::ffi::c_long;
use std::{io, ptr};

pub const PAGE_BYTES: usize = 4096;
pub const MASK_BYTES: usize = 8;

/// # Safety
/// The call must be sound with these arguments. Those that are not given are zero.
pub unsafe fn call<const N: usize>(number: c_long, given: [usize; N]) -> i64 {
    let mut all = [0; 6];
    let result;
    all[..N].copy_from_slice(&given);
    // SAFETY: the caller's promise.
    unsafe {
        std::arch::asm!("syscall", inlateout("rax") number => result, in("rdi") all[0], in("rsi") all[1],
            in("rdx") all[2], in("r10") all[3], in("r8") all[4], in("r9") all[5], lateout("rcx") _, lateout("r11") _,
            options(nostack));
    }
    result
}

pub fn checked(result: i64) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result as i32))
}

/// As an argument of a call that reads there.
pub fn address<T>(value: &T) -> usize {
    ptr::from_ref(value).expose_provenance()
}

/// As an argument of a call that writes there.
pub fn address_mut<T>(value: &mut T) -> usize {
    ptr::from_mut(value).expose_provenance()
}

/// Fresh private memory, which can be read and written.
pub fn map(size_bytes: usize) -> io::Result<usize> {
    let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the kernel chooses the place.
    checked(unsafe { call(libc::SYS_mmap, [0, size_bytes, access as usize, flags as usize, usize::MAX]) })
}

/// # Safety
/// Nothing may use those pages in a way that is no longer allowed.
pub unsafe fn protect(start: usize, size_bytes: usize, access: i32) -> io::Result<()> {
    // SAFETY: the caller's promise.
    checked(unsafe { call(libc::SYS_mprotect, [start, size_bytes, access as usize]) }).map(drop)
}

/// The kernel reads a mask before it finds that it is asked for nothing that it knows.
fn is_readable(address: usize) -> bool {
    let word = address - address % MASK_BYTES;
    // SAFETY: it changes nothing.
    word != 0 && unsafe { call(libc::SYS_rt_sigprocmask, [usize::MAX, word, 0, MASK_BYTES]) } != -libc::EFAULT as i64
}

/// Copies as much as can be read from an address that a program has given, and returns how much that was.
pub fn read_memory(address: usize, out: &mut [u8]) -> usize {
    let mut done = 0;
    while let Some(at) = address.checked_add(done).filter(|at| done < out.len() && is_readable(*at)) {
        let count = (PAGE_BYTES - at % PAGE_BYTES).min(out.len() - done);
        // SAFETY: they lie in one page, which has just been read.
        unsafe { ptr::copy(ptr::with_exposed_provenance(at), out[done..].as_mut_ptr(), count) };
        done += count;
    }
    done
}

/// All zeros if it is no socket.
pub fn socket_option<T: Default>(socket: usize, option: i32) -> T {
    let (mut value, mut size_bytes) = (T::default(), size_of::<T>() as libc::socklen_t);
    let (place, size) = (address_mut(&mut value), address_mut(&mut size_bytes));
    // SAFETY: the kernel writes no more than that size there.
    unsafe { call(libc::SYS_getsockopt, [socket, libc::SOL_SOCKET as usize, option as usize, place, size]) };
    value
}

pub fn read_words<const N: usize>(address: usize) -> Option<[usize; N]> {
    let mut words = [0; N];
    // SAFETY: any bytes are valid words.
    let bytes = unsafe { std::slice::from_raw_parts_mut(words.as_mut_ptr().cast(), size_of_val(&words)) };
    (read_memory(address, bytes) == bytes.len()).then_some(words)
}
