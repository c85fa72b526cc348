//! Notices that the user's own native code may read the processor's counter or its generator.
//!
//! No system call shows `rdtsc` or `rdrand`. So a process that has loaded such code is taken to run it all the time.

use std::ffi::{CStr, c_int, c_void};
use std::slice;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use yaxpeax_arch::LengthedInstruction;
use yaxpeax_x86::amd64::{InstDecoder, Opcode};

/// How many libraries had been loaded when they were last searched.
static SEARCHED: AtomicU64 = AtomicU64::new(0);
static IS_FOUND: AtomicBool = AtomicBool::new(false);

pub fn are_loaded() -> bool {
    let mut loaded = SEARCHED.load(Relaxed);
    if super::draws::is_watching() && !IS_FOUND.load(Relaxed) {
        // SAFETY: the callback takes its last argument for that number.
        unsafe { libc::dl_iterate_phdr(Some(search), (&raw mut loaded).cast()) };
        SEARCHED.store(loaded, Relaxed);
    }
    IS_FOUND.load(Relaxed)
}

unsafe extern "C" fn search(library: *mut libc::dl_phdr_info, _: usize, loaded: *mut c_void) -> c_int {
    let base = [pyo3::ffi::Py_IsInitialized as *const u8, are_loaded as *const u8];
    // SAFETY: the loader describes what it has mapped, and keeps it so meanwhile.
    unsafe {
        let library = &*library;
        *loaded.cast() = library.dlpi_adds;
        if library.dlpi_adds == SEARCHED.load(Relaxed) {
            return 1;
        }
        if library.dlpi_name.is_null() || !is_users(CStr::from_ptr(library.dlpi_name)) {
            return 0;
        }
        let segments = slice::from_raw_parts(library.dlpi_phdr, library.dlpi_phnum.into());
        let is_code = |it: &&libc::Elf64_Phdr| it.p_type == libc::PT_LOAD && it.p_flags == libc::PF_R | libc::PF_X;
        for segment in segments.iter().filter(is_code) {
            let code = slice::from_raw_parts((library.dlpi_addr + segment.p_vaddr) as _, segment.p_filesz as usize);
            if !base.iter().any(|it| code.as_ptr_range().contains(it)) && has_any(code) {
                IS_FOUND.store(true, Relaxed);
            }
        }
    }
    0
}

fn is_users(path: &CStr) -> bool {
    path.to_bytes().contains(&b'/') && !upwell_interpose::is_in_installation(path)
}

/// Their bytes turn up within other instructions too, so the function that has them is decoded.
fn has_any(code: &[u8]) -> bool {
    let opcodes = memchr::memchr_iter(0x0f, code).map(|at| &code[at..]);
    let mut suspects =
        opcodes.filter(|it| matches!(it, [_, 0x31, ..] | [_, 0x01, 0xf9, ..] | [_, 0xc7, 0xf0..=0xff, ..]));
    suspects.any(|suspect| function_around(suspect.as_ptr(), code).is_none_or(may_have_any))
}

fn may_have_any(mut function: &[u8]) -> bool {
    while let Ok(instruction) = InstDecoder::default().decode_slice(function)
        && !matches!(instruction.opcode(), Opcode::RDTSC | Opcode::RDTSCP | Opcode::RDRAND | Opcode::RDSEED)
    {
        function = &function[instruction.len().to_const() as usize..];
    }
    !function.is_empty()
}

/// By the table for unwinding.
fn function_around(place: *const u8, code: &[u8]) -> Option<&[u8]> {
    /// Where an entry has the length of its function, as compilers encode it for this processor.
    const LENGTH_AT: usize = 12;
    unsafe extern "C" {
        fn _Unwind_Find_FDE(place: *const u8, bases: &mut [usize; 3]) -> *const u32;
    }
    let mut bases = [0; 3];
    // SAFETY: it only looks the place up, and returns an entry or null.
    let length = unsafe {
        let entry = _Unwind_Find_FDE(place, &mut bases);
        (!entry.is_null()).then(|| entry.byte_add(LENGTH_AT).read_unaligned())?
    };
    code.get(bases[2].checked_sub(code.as_ptr().addr())?..)?.get(..length as usize)
}
