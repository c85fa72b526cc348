//! Notices that native code has read the processor's counter or its generator.
//!
//! No system call shows `rdtsc` or `rdrand`, so each gets a breakpoint. The first that is reached removes them all, and
//! the process is taken to run such code all the time from then on.

use std::ffi::{CStr, OsStr, c_int, c_void};
use std::os::unix::{ffi::OsStrExt, fs::FileExt};
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::{fs, mem, slice};

use yaxpeax_arch::LengthedInstruction;
use yaxpeax_x86::amd64::{InstDecoder, Opcode};

const BREAKPOINT: u8 = 0xcc;
const MAX_BREAKPOINTS: usize = 256;
const MAX_PACKAGES_CODE_BYTES: usize = 16 << 20;

/// The packages that use such instructions only to time their idle threads, as OpenBLAS does.
pub static KNOWN: OnceLock<Vec<String>> = OnceLock::new();

/// How many libraries had been loaded when they were last searched.
static SEARCHED: AtomicU64 = AtomicU64::new(0);
/// How many had been unloaded by then. While that stays, so do the others' places in the loader's list.
static UNLOADED: AtomicU64 = AtomicU64::new(0);
/// How many at the head of that list need no other search.
static DONE: AtomicUsize = AtomicUsize::new(0);
static HAVE_RUN: AtomicBool = AtomicBool::new(false);
/// Each one's address, and the byte that it replaces. A signal's handler reads them.
static BREAKPOINTS: [(AtomicUsize, AtomicU8); MAX_BREAKPOINTS] =
    [const { (AtomicUsize::new(0), AtomicU8::new(0)) }; MAX_BREAKPOINTS];
static EARLIER_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

struct Progress {
    loaded: u64,
    place: usize,
}

/// Whether any may have run. That goes for one in a library that has been loaded since last time.
pub fn look() -> bool {
    let (mut progress, count) = (Progress { loaded: SEARCHED.load(SeqCst), place: 0 }, breakpoints().count());
    if super::draws::is_watching() && !HAVE_RUN.load(SeqCst) {
        // SAFETY: the callback takes its last argument for a `Progress`.
        unsafe { libc::dl_iterate_phdr(Some(search), (&raw mut progress).cast()) };
        SEARCHED.store(progress.loaded, SeqCst);
    }
    HAVE_RUN.load(SeqCst) || breakpoints().count() > count
}

unsafe extern "C" fn search(library: *mut libc::dl_phdr_info, _: usize, progress: *mut c_void) -> c_int {
    let base = [pyo3::ffi::Py_IsInitialized as *const u8, look as *const u8];
    // SAFETY: the loader describes what it has mapped, and keeps it so meanwhile.
    unsafe {
        let (library, progress) = (&*library, &mut *progress.cast::<Progress>());
        (progress.loaded, progress.place) = (library.dlpi_adds, progress.place + 1);
        if library.dlpi_adds == SEARCHED.load(SeqCst) {
            return 1;
        }
        // The loader lets one thread in at a time.
        if UNLOADED.swap(library.dlpi_subs, SeqCst) != library.dlpi_subs {
            DONE.store(0, SeqCst);
        }
        if progress.place <= DONE.load(SeqCst) {
            return 0;
        }
        if upwell_interpose::is_up() && KNOWN.get().is_some() {
            _ = DONE.compare_exchange(progress.place - 1, progress.place, SeqCst, SeqCst);
        }
        let is_users = match library.dlpi_name.as_ref().map(|name| origin_of(CStr::from_ptr(name))) {
            None | Some(Origin::Trusted) => return 0,
            Some(origin) => matches!(origin, Origin::User),
        };
        let segments = slice::from_raw_parts(library.dlpi_phdr, library.dlpi_phnum.into());
        let is_code = |it: &&libc::Elf64_Phdr| it.p_type == libc::PT_LOAD && it.p_flags == libc::PF_R | libc::PF_X;
        for segment in segments.iter().filter(is_code) {
            let code = slice::from_raw_parts((library.dlpi_addr + segment.p_vaddr) as _, segment.p_filesz as usize);
            let is_searched = (is_users || code.len() <= MAX_PACKAGES_CODE_BYTES)
                && !base.iter().any(|it| code.as_ptr_range().contains(it));
            if is_searched && set_breakpoints(code).is_none() && is_users {
                give_up();
            }
        }
    }
    0
}

enum Origin {
    User,
    UnknownPackage,
    /// The system's, a known package's, or a third party's that a wheel has brought along.
    Trusted,
}

fn origin_of(path: &CStr) -> Origin {
    let is_trusted =
        |name: &str| name.contains(".libs") || KNOWN.get().is_none_or(|known| known.iter().any(|it| it == name));
    match package_of(Path::new(OsStr::from_bytes(path.to_bytes()))) {
        Some(name) if !is_trusted(name) => Origin::UnknownPackage,
        None if path.to_bytes().contains(&b'/') && !upwell_interpose::is_in_installation(path) => Origin::User,
        _ => Origin::Trusted,
    }
}

/// `pip --target` puts one outside the installation, beside the record of that.
fn package_of(path: &Path) -> Option<&str> {
    let has_record = |package: &Path| {
        let prefix = format!("{}-", package.file_stem()?.to_str()?);
        let mut names =
            fs::read_dir(package.parent()?).ok()?.flatten().filter_map(|it| it.file_name().into_string().ok());
        names.find(|name| name.starts_with(&prefix) && name.ends_with(".dist-info"))
    };
    let is_installed =
        |it: &&Path| it.parent().is_some_and(|it| it.ends_with("site-packages") || it.ends_with("dist-packages"));
    let in_target = || upwell_interpose::exempt(|| path.ancestors().skip(1).find(|it| has_record(it).is_some()));
    path.ancestors().find(is_installed).or_else(in_target)?.file_name()?.to_str()
}

/// Their bytes turn up within other instructions too, so each function that has them is decoded.
fn set_breakpoints(code: &[u8]) -> Option<()> {
    let is_suspect = |it: &&[u8]| matches!(it, [_, 0x31, ..] | [_, 0x01, 0xf9, ..] | [_, 0xc7, 0xf0..=0xff, ..]);
    let suspects = memchr::memchr_iter(0x0f, code).map(|at| &code[at..]).filter(is_suspect);
    for function in suspects.map(|it| function_around(it.as_ptr(), code)).collect::<Option<Vec<_>>>()? {
        let (start, mut original) = (function.as_ptr().addr(), function.to_vec());
        for (address, byte) in breakpoints() {
            original.get_mut(address.wrapping_sub(start)).into_iter().for_each(|place| *place = byte);
        }
        let mut at = 0;
        while at < original.len() {
            let instruction = InstDecoder::default().decode_slice(&original[at..]).ok()?;
            if matches!(instruction.opcode(), Opcode::RDTSC | Opcode::RDTSCP | Opcode::RDRAND | Opcode::RDSEED) {
                set_breakpoint(start + at, original[at])?;
            }
            at += instruction.len().to_const() as usize;
        }
    }
    Some(())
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

fn breakpoints() -> impl Iterator<Item = (usize, u8)> {
    BREAKPOINTS.iter().map(|(address, byte)| (address.load(SeqCst), byte.load(SeqCst))).take_while(|it| it.0 != 0)
}

/// Only the net could say that the program has taken the signal over.
fn set_breakpoint(address: usize, byte: u8) -> Option<()> {
    (upwell_interpose::is_up() && !HAVE_RUN.load(SeqCst)).then_some(())?;
    // SAFETY: all zeros is a valid action, and the handler has the signature that `SA_SIGINFO` calls for.
    EARLIER_ACTION.get_or_init(|| unsafe {
        let [mut action, mut earlier]: [libc::sigaction; 2] = mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (handle as *const () as usize, libc::SA_SIGINFO | libc::SA_ONSTACK);
        libc::sigaction(libc::SIGTRAP, &action, &mut earlier);
        upwell_interpose::before_new_trap_action(give_up);
        // A fork has no net to keep the signal from being blocked.
        libc::pthread_atfork(None, None, Some(remove_breakpoints));
        earlier
    });
    let entry = BREAKPOINTS.iter().find(|it| [0, address].contains(&it.0.load(SeqCst)))?;
    entry.1.store(byte, SeqCst);
    entry.0.store(address, SeqCst);
    write_code(address, BREAKPOINT)
}

fn give_up() {
    HAVE_RUN.store(true, SeqCst);
    super::note_as_draw();
    remove_breakpoints();
}

extern "C" fn remove_breakpoints() {
    DONE.store(0, SeqCst);
    breakpoints().for_each(|(address, byte)| _ = write_code(address, byte));
}

fn write_code(address: usize, byte: u8) -> Option<()> {
    let write = || fs::OpenOptions::new().write(true).open("/proc/self/mem")?.write_all_at(&[byte], address as u64);
    upwell_interpose::exempt(write).ok()
}

extern "C" fn handle(signal: c_int, info: *mut libc::siginfo_t, context: &mut libc::ucontext_t) {
    let next = &mut context.uc_mcontext.gregs[libc::REG_RIP as usize];
    // SAFETY: the kernel gives the details. An earlier handler is called as the kernel would call it.
    unsafe {
        if (*info).si_code == libc::SI_KERNEL && breakpoints().any(|(address, _)| address + 1 == *next as usize) {
            *next -= 1;
            return give_up();
        }
        match EARLIER_ACTION.get().map_or(libc::SIG_DFL, |earlier| earlier.sa_sigaction) {
            libc::SIG_IGN => {}
            libc::SIG_DFL => _ = (libc::signal(signal, libc::SIG_DFL), libc::raise(signal)),
            earlier => {
                type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, &mut libc::ucontext_t);
                mem::transmute::<usize, Handler>(earlier)(signal, info, context)
            }
        }
    }
}
