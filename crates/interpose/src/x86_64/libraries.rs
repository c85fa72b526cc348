//! Where the engine and the interpreter lie in memory.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::OnceLock;
use std::{io, slice};

static FOUND: OnceLock<Libraries> = OnceLock::new();

#[derive(Default)]
pub struct Library {
    pub code: Range<usize>,
    /// What the loader has filled in and then protected, such as the addresses of the functions that it imports.
    pub relocated: Range<usize>,
}

#[derive(Default)]
pub struct Libraries {
    pub engine: Library,
    pub interpreter: Library,
}

pub fn find(interpreter: usize) -> io::Result<()> {
    let (engine, interpreter) = (containing((find as *const ()).addr())?, containing(interpreter)?);
    FOUND.get_or_init(|| Libraries { engine, interpreter });
    Ok(())
}

pub fn get() -> &'static Libraries {
    const NONE: Library = Library { code: 0..0, relocated: 0..0 };
    FOUND.get().unwrap_or(const { &Libraries { engine: NONE, interpreter: NONE } })
}

fn containing(address: usize) -> io::Result<Library> {
    type Search = (usize, Option<Library>);
    unsafe extern "C" fn visit(library: *mut libc::dl_phdr_info, _: usize, search: *mut c_void) -> c_int {
        // SAFETY: the loader describes what it has mapped, and passes on the argument that it was given.
        let (library, (address, found)) = unsafe { (&*library, &mut *search.cast::<Search>()) };
        // SAFETY: as above.
        let segments = unsafe { slice::from_raw_parts(library.dlpi_phdr, library.dlpi_phnum.into()) };
        let ranges = |kind| {
            segments.iter().filter(move |it| it.p_type == kind).map(|it| {
                let start = library.dlpi_addr.wrapping_add(it.p_vaddr) as usize;
                start..start + it.p_memsz as usize
            })
        };
        let relocated = ranges(libc::PT_GNU_RELRO).next().unwrap_or_default();
        *found = ranges(libc::PT_LOAD).find(|it| it.contains(address)).map(|code| Library { code, relocated });
        found.is_some().into()
    }
    let mut search: Search = (address, None);
    // SAFETY: the callback takes its last argument for this type.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut search).cast()) };
    search.1.ok_or_else(|| io::Error::other(format!("no library has the address {address:#x}")))
}
