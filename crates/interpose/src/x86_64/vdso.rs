//! Gets between a process and the kernel's functions for reading clocks, which make no system call.
//!
//! Libraries have found their addresses already, or look them up by themselves. So the vDSO is moved, with the pages
//! that it reads, and leaves a copy behind in which each function begins with a jump. That leads through a table, in
//! the page before, to a shim or to the function itself. The copy is plain memory, which an image carries like any
//! other.

use std::ops::Range;
use std::{io, ptr, slice};

use object::Endianness;
use object::elf::{FileHeader64, SHT_DYNSYM, STT_FUNC};
use object::read::elf::{FileHeader, Sym};
use upwell_proc::maps;

use super::sys::{self, PAGE_BYTES, call, checked};

const TABLE_ENTRY_BYTES: usize = 16;
const NEAR_JUMP: u8 = 0xe9;
const NEAR_JUMP_BYTES: usize = 5;
const FAR_JUMP: [u8; 6] = [0xff, 0x25, 0, 0, 0, 0];
/// Makes the system call, which is caught. A caller that asks for the size of the generator's state is told `ENOSYS`.
/// It is `mov eax, SYS_getrandom; cmp r8, -1; cmove eax, r8d; syscall; ret`.
const GETRANDOM: [u8; TABLE_ENTRY_BYTES] =
    [0xb8, 0x3e, 0x01, 0, 0, 0x49, 0x83, 0xf8, 0xff, 0x41, 0x0f, 0x44, 0xc0, 0x0f, 0x05, 0xc3];

/// For a process that has one thread. `divert` is given each function's name and new address, and says where to go
/// instead.
pub fn divert(mut divert: impl FnMut(&[u8], usize) -> usize) -> io::Result<()> {
    let table = maps::read("self")?;
    let named = |prefix: &'static [u8]| maps::lines(&table).filter(|it| it.name.starts_with(prefix)).map(|it| it.range);
    let vdso = named(b"[vdso]").next().ok_or_else(|| io::Error::other("the kernel gives no vDSO"))?;
    let parts: Vec<_> = named(b"[vvar").chain([vdso.clone()]).collect();
    let start = parts[0].start;
    if start == vdso.start || parts.windows(2).any(|pair| pair[0].end != pair[1].start) {
        return Err(io::Error::other("the vDSO's data do not lie just before it"));
    }
    // SAFETY: it can be read, and does not change.
    let code = unsafe { slice::from_raw_parts(ptr::with_exposed_provenance(vdso.start), vdso.len()) };
    let functions = functions(code).map_err(io::Error::other)?;
    let (copy, copy_bytes, room) =
        (sys::map(PAGE_BYTES + vdso.len())?, PAGE_BYTES + vdso.len(), sys::map(vdso.end - start)?);
    // SAFETY: it has just been mapped.
    let bytes = unsafe { slice::from_raw_parts_mut(ptr::with_exposed_provenance_mut::<u8>(copy), copy_bytes) };
    bytes[PAGE_BYTES..].copy_from_slice(code);
    for ((name, offset), entry) in functions.into_iter().zip((0..PAGE_BYTES).step_by(TABLE_ENTRY_BYTES)) {
        let target = divert(name, room + (vdso.start - start) + offset);
        let way = if name == b"getrandom" { GETRANDOM.into() } else { [&FAR_JUMP[..], &target.to_le_bytes()].concat() };
        let distance = entry as i32 - (PAGE_BYTES + offset + NEAR_JUMP_BYTES) as i32;
        bytes[entry..][..way.len()].copy_from_slice(&way);
        bytes[PAGE_BYTES + offset..][..NEAR_JUMP_BYTES]
            .copy_from_slice(&[&[NEAR_JUMP][..], &distance.to_le_bytes()].concat());
    }
    // SAFETY: nothing reads a clock meanwhile. A kernel that lets one of its mappings be moved lets all.
    unsafe {
        sys::protect(copy, copy_bytes, libc::PROT_READ | libc::PROT_EXEC)?;
        parts.iter().try_for_each(|part| move_to(part.clone(), room + (part.start - start)))?;
        move_to(copy..copy + copy_bytes, vdso.start - PAGE_BYTES)
    }
}

/// # Safety
/// Nothing may use either place meanwhile, or the old one afterwards.
unsafe fn move_to(old: Range<usize>, new: usize) -> io::Result<()> {
    let flags = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as usize;
    // SAFETY: the caller's promise.
    checked(unsafe { call(libc::SYS_mremap, [old.start, old.len(), old.len(), flags, new]) }).map(drop)
}

/// Each with its offset.
fn functions(code: &[u8]) -> object::Result<Vec<(&[u8], usize)>> {
    let (header, endian) = (FileHeader64::<Endianness>::parse(code)?, Endianness::Little);
    let symbols = header.sections(endian, code)?.symbols(endian, code, SHT_DYNSYM)?;
    let name_of =
        |symbol: &object::elf::Sym64<_>| symbol.name(endian, symbols.strings()).ok()?.strip_prefix(b"__vdso_");
    let functions = symbols.iter().filter(|symbol| symbol.st_type() == STT_FUNC);
    Ok(functions.filter_map(|symbol| Some((name_of(symbol)?, symbol.st_value(endian) as usize))).collect())
}
