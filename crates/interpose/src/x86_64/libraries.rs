//! Where the engine and the interpreter lie in memory.

use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;
use std::sync::OnceLock;
use std::{io, slice};

const ANY_CALL_BYTES: usize = 48;

static FOUND: OnceLock<Libraries> = OnceLock::new();

#[derive(Default)]
pub struct Library {
    pub code: Range<usize>,
    /// With its data.
    pub whole: Range<usize>,
    /// What the loader has filled in and then protected, such as the addresses of the functions that it imports.
    pub relocated: Range<usize>,
}

#[derive(Default)]
pub struct Libraries {
    pub engine: Library,
    pub interpreter: Library,
    pub c: Library,
    /// The code of its function `syscall`, which makes whatever call it is told to.
    any_call: Range<usize>,
}

pub fn find(interpreter: usize) -> io::Result<()> {
    let (engine, interpreter) = (containing((find as *const ()).addr())?, containing(interpreter)?);
    // SAFETY: the name ends with a NUL.
    let any_call = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"syscall".as_ptr()) }.addr();
    let (c, any_call) = (containing(any_call)?, any_call..any_call + ANY_CALL_BYTES);
    FOUND.get_or_init(|| Libraries { engine, interpreter, c, any_call });
    Ok(())
}

pub fn get() -> &'static Libraries {
    const NONE: Library = Library { code: 0..0, whole: 0..0, relocated: 0..0 };
    FOUND.get().unwrap_or(const { &Libraries { engine: NONE, interpreter: NONE, c: NONE, any_call: 0..0 } })
}

/// Whether the C library itself has decided on a system call that is made from there.
pub fn is_c_librarys_own(caller: usize) -> bool {
    get().c.code.contains(&caller) && !get().any_call.contains(&caller)
}

/// Whether the code there is neither the engine's, the interpreter's nor the C library's.
pub fn is_programs(address: usize) -> bool {
    let Libraries { engine, interpreter, c, .. } = get();
    ![engine, interpreter, c].iter().any(|it| it.code.contains(&address))
}

fn containing(address: usize) -> io::Result<Library> {
    let mut found = None;
    for_each(|_, library| _ = library.code.contains(&address).then(|| found = Some(library)));
    found.ok_or_else(|| io::Error::other(format!("no library has code at {address:#x}")))
}

/// With its path, and once for each piece of its code. It holds the loader's lock of the list meanwhile.
pub fn for_each(mut visit: impl FnMut(&[u8], Library)) {
    type Visit<'a> = &'a mut dyn FnMut(&[u8], Library);
    unsafe extern "C" fn describe(library: *mut libc::dl_phdr_info, _: usize, visit: *mut c_void) -> c_int {
        // SAFETY: the loader describes what it has mapped, and passes on the argument that it was given.
        let (library, visit) = unsafe { (&*library, &mut *visit.cast::<Visit>()) };
        // SAFETY: as above.
        let segments = unsafe { slice::from_raw_parts(library.dlpi_phdr, library.dlpi_phnum.into()) };
        // SAFETY: as above.
        let path = if library.dlpi_name.is_null() { c"" } else { unsafe { CStr::from_ptr(library.dlpi_name) } };
        let range_of = |segment: &libc::Elf64_Phdr| {
            let start = library.dlpi_addr.wrapping_add(segment.p_vaddr) as usize;
            start..start + segment.p_memsz as usize
        };
        let relocated = segments.iter().find(|it| it.p_type == libc::PT_GNU_RELRO).map(range_of).unwrap_or_default();
        let loaded = segments.iter().filter(|it| it.p_type == libc::PT_LOAD).map(range_of);
        let whole = loaded.reduce(|first, next| first.start..next.end).unwrap_or_default();
        for code in segments.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_X != 0) {
            visit(
                path.to_bytes(),
                Library { code: range_of(code), whole: whole.clone(), relocated: relocated.clone() },
            );
        }
        0
    }
    let mut visit: Visit = &mut visit;
    // SAFETY: the callback takes its last argument for this type.
    unsafe { libc::dl_iterate_phdr(Some(describe), (&raw mut visit).cast()) };
}
