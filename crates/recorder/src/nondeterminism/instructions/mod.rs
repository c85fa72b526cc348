//! Notices that native code has read the processor's counter or its generator.
//!
//! No system call shows `rdtsc` or `rdrand`, so each gets a breakpoint. One that is reached counts as a draw, and is
//! taken out until the next output.

mod breakpoints;
mod search;

use std::ffi::{CStr, CString, OsStr, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::{fs, slice};

use upwell_interpose::Global;

use self::search::Code;

/// How many libraries had been loaded when they were last searched.
static LOADS: AtomicU64 = AtomicU64::new(0);
/// The user's code has such an instruction, or may have, where it can have no breakpoint.
static IS_BLIND: AtomicBool = AtomicBool::new(false);
/// The lock is only held with the interpreter's.
static SEARCHED: Global<Searched> = Global::new(|| Searched { libraries: Vec::new(), unloads: 0 });

struct Searched {
    libraries: Vec<Library>,
    unloads: u64,
}

#[derive(PartialEq)]
struct Library {
    base: usize,
    path: CString,
}

/// Whether any may have run since last time. That goes for one in a library that has been loaded since.
///
/// A fork server searches what it loads, so its workers have only to set the breakpoints.
pub fn look() -> bool {
    if !super::draws::is_watching() {
        return false;
    }
    let mut loads = LOADS.load(SeqCst);
    // SAFETY: the callback takes its last argument for such a number.
    unsafe { libc::dl_iterate_phdr(Some(count_loads), (&raw mut loads).cast()) };
    if LOADS.swap(loads, SeqCst) != loads {
        search_new_libraries();
    }
    breakpoints::arm() | IS_BLIND.load(SeqCst)
}

unsafe extern "C" fn count_loads(library: *mut libc::dl_phdr_info, _: usize, loads: *mut c_void) -> c_int {
    // SAFETY: the loader describes what it has mapped, and passes on the argument that it was given.
    unsafe { *loads.cast() = (*library).dlpi_adds + (*library).dlpi_subs };
    1
}

/// The loader keeps each mapped meanwhile.
fn for_each_library(mut visit: impl FnMut(Library, &CStr, &libc::dl_phdr_info)) {
    type Visit<'a> = &'a mut dyn FnMut(Library, &CStr, &libc::dl_phdr_info);
    unsafe extern "C" fn describe(info: *mut libc::dl_phdr_info, _: usize, visit: *mut c_void) -> c_int {
        // SAFETY: the loader describes what it has mapped, and passes on the argument that it was given.
        let (info, visit) = unsafe { (&*info, &mut *visit.cast::<Visit>()) };
        // SAFETY: as above.
        let path = if info.dlpi_name.is_null() { c"" } else { unsafe { CStr::from_ptr(info.dlpi_name) } };
        visit(Library { base: info.dlpi_addr as usize, path: path.into() }, path, info);
        0
    }
    let mut visit: Visit = &mut visit;
    // SAFETY: the callback takes its last argument for this type.
    unsafe { libc::dl_iterate_phdr(Some(describe), (&raw mut visit).cast()) };
}

fn search_new_libraries() {
    let mut searched = SEARCHED.lock();
    forget_unloaded(&mut searched);
    let exempt = exempt_code();
    for_each_library(|library, path, info| {
        if searched.libraries.contains(&library) {
            return;
        }
        let base = library.base;
        searched.libraries.push(library);
        let is_installed = is_installed(path);
        if !path.to_bytes().contains(&b'/') || (is_installed && upwell_interpose::obstacle().is_some()) {
            return;
        }
        // SAFETY: the loader has described it.
        let segments = unsafe { slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()) };
        // SAFETY: it has mapped all of them.
        let bytes_of = |it: &libc::Elf64_Phdr| unsafe {
            slice::from_raw_parts((info.dlpi_addr + it.p_vaddr) as *const u8, it.p_filesz as usize)
        };
        let index = segments.iter().find(|it| it.p_type == libc::PT_GNU_EH_FRAME).map(bytes_of);
        let is_code = |it: &&libc::Elf64_Phdr| it.p_type == libc::PT_LOAD && it.p_flags == libc::PF_R | libc::PF_X;
        let name = OsStr::from_bytes(path.to_bytes());
        let file = upwell_interpose::exempt(|| fs::File::open(name)).ok().filter(|_| is_installed);
        for segment in segments.iter().filter(is_code) {
            let code = Code { bytes: bytes_of(segment), file: file.as_ref().map(|it| (it, segment.p_offset)) };
            if exempt.iter().any(|place| code.bytes.as_ptr_range().contains(place)) {
                continue;
            }
            // CUDA's libraries have gigabytes of data beside their functions.
            let found = code.search(search::functions_in(code.bytes, index.filter(|_| is_installed)));
            let is_harmless = |it: &[u8]| Path::new(name).ends_with("libtorch_cpu.so") && code.is_timestamp(it);
            let fits = found.instructions.iter().all(|it| is_harmless(it) || breakpoints::add(it, base, is_installed));
            IS_BLIND.fetch_or(!fits || !(found.is_whole || is_installed), SeqCst);
        }
    });
}

/// One that has been loaded again lies where it was, but has lost its breakpoints. The user's may have been rebuilt.
fn forget_unloaded(searched: &mut Searched) {
    let (mut kept, mut unloads) = (Vec::new(), 0);
    for_each_library(|library, path, info| {
        unloads = info.dlpi_subs;
        if unloads != searched.unloads && searched.libraries.contains(&library) && is_installed(path) {
            kept.push(library);
        }
    });
    if std::mem::replace(&mut searched.unloads, unloads) != unloads {
        breakpoints::retain(|base| kept.iter().any(|it| it.base == base));
        searched.libraries = kept;
    }
}

/// A place in each library that interception's hooks call with every signal blocked. They use the counter only to spin.
fn exempt_code() -> Vec<*const u8> {
    // SAFETY: each name ends with a NUL.
    let named = [c"syscall", c"malloc", c"__tls_get_addr"]
        .map(|name| unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) });
    let own = [pyo3::ffi::Py_IsInitialized as *const u8, look as *const u8];
    named.into_iter().map(|it| it.cast_const().cast()).chain(own).collect()
}

/// `pip --target` puts a package outside the installation, beside the record of that.
fn is_installed(path: &CStr) -> bool {
    let has_record = |package: &Path| {
        let prefix = format!("{}-", package.file_stem()?.to_str()?);
        let mut names =
            fs::read_dir(package.parent()?).ok()?.flatten().filter_map(|it| it.file_name().into_string().ok());
        names.find(|name| name.starts_with(&prefix) && name.ends_with(".dist-info"))
    };
    let mut folders = Path::new(OsStr::from_bytes(path.to_bytes())).ancestors().skip(1);
    upwell_interpose::is_in_installation(path)
        || upwell_interpose::exempt(|| folders.any(|it| has_record(it).is_some()))
}
