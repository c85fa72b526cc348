//! Notices that a library's native code draws entropy, or adds to a file.
//!
//! To record it would put every key of TLS in the log, and would not make a pool repeat itself, since OpenSSL stirs the
//! time and the PID into its own. But it asks for the PID at each draw, to see whether it has been forked, and that
//! shows.
//!
//! A library may make these calls in a signal's handler or in its allocator, so they are only noted, without a lock.

use std::ffi::{CStr, OsStr, c_int, c_long, c_void};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering::Relaxed};

use pyo3::ffi;
use upwell_interpose::Syscall;

use super::{acts, former_pids, guard, pipes, reads, spelling, writes};
use crate::files::notes;

const MAX_CALLERS: usize = 256;

/// What has been done from one place, as bits. These three are cleared by each look...
const DREW: u8 = 1;
const UPDATED_FILE: u8 = 8;
const ASKED_PID: u8 = 2;
/// ...and this is not. What was drawn is fit to be a key, or the seed of a pool.
const MAY_HAVE_POOL: u8 = 4;

/// A place in native code that calls one of the watched functions.
struct Caller {
    address: AtomicUsize,
    deeds: AtomicU8,
    library: OnceLock<Option<usize>>,
}

static CALLERS: [Caller; MAX_CALLERS] =
    [const { Caller { address: AtomicUsize::new(0), deeds: AtomicU8::new(0), library: OnceLock::new() } }; MAX_CALLERS];
/// What the interpreter does is recorded.
pub static INTERPRETERS_CODE: OnceLock<Range<usize>> = OnceLock::new();
static HAS_NEWS: AtomicBool = AtomicBool::new(false);
static IS_WATCHING: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy)]
#[repr(usize)]
#[allow(dead_code, reason = "only a stub names one, and not every processor has stubs")]
pub enum Function {
    GetRandom,
    GetEntropy,
    Syscall,
    GetPid,
    Open,
    OpenAt,
    Create,
    OpenStream,
    Close,
    CloseStream,
    CloseRange,
    CloseFrom,
    Adopt,
    Dup,
    ChangeFolder,
    Read,
    Semaphore,
    Kill,
    Raise,
    Watch,
    /// `sprintf`, of one pointer.
    SpellAddress,
    /// It says which core runs the thread.
    Core,
    /// One whose every call is a draw.
    Generator,
}

pub fn watch() {
    IS_WATCHING.store(true, Relaxed);
    #[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
    super::rebinding::install();
}

pub fn is_watching() -> bool {
    IS_WATCHING.load(Relaxed)
}

pub fn is_ignored() -> bool {
    !is_watching() || upwell_interpose::is_claimed()
}

/// Runs just ahead of the function itself. It leaves `errno` alone.
#[allow(dead_code, reason = "as for `Function`")]
pub extern "C" fn handle_call(function: Function, arguments: &mut [usize; 6], caller: usize) {
    if !upwell_interpose::is_up() || matches!(function, Function::Adopt) {
        spare_engines_descriptors(function, arguments);
    }
    if matches!(function, Function::ChangeFolder) && !INTERPRETERS_CODE.get().is_some_and(|it| it.contains(&caller)) {
        super::flags::raise();
    }
    match function {
        // The engine logs what it changes, and is ignored meanwhile.
        Function::ChangeFolder if !is_ignored() => {
            if writes::holds_lock() && is_pythons_thread() {
                writes::handle_close();
            }
            return;
        }
        Function::SpellAddress => return spelling::note(),
        _ if INTERPRETERS_CODE.get().is_some_and(|code| code.contains(&caller)) => return,
        // An allocator may ask, and to record the answer would allocate.
        Function::Core => return note_core(caller),
        Function::Syscall if arguments[0] == libc::SYS_getcpu as usize => return note_core(caller),
        Function::Read | Function::Adopt => return pipes::note_read(arguments[0] as c_int),
        Function::Semaphore => {
            // Python's own module is watched from Python, which knows what tells a child nothing.
            let is_pythons = || {
                text_at(look_up(caller as _).dli_fname.addr())
                    .is_some_and(|it| it.to_string_lossy().contains("/_multiprocessing."))
            };
            return pipes::note_semaphore(arguments[0], is_pythons);
        }
        Function::Kill => {
            former_pids::translate_pid(&mut arguments[0]);
            return acts::handle_kill(arguments[0] as c_int, arguments[1] as c_int);
        }
        Function::Open | Function::OpenStream => _ = former_pids::translate_path(&mut arguments[0]),
        Function::OpenAt => _ = former_pids::translate_path(&mut arguments[1]),
        Function::Watch if !upwell_interpose::is_up() => return note_watch(arguments[1]),
        Function::Raise => return acts::handle_own_signal(arguments[0] as c_int),
        _ => {}
    }
    let opened = match function {
        Function::Open => Some((arguments[0], arguments[1] as c_int)),
        Function::OpenAt => Some((arguments[1], arguments[2] as c_int)),
        Function::Create => Some((arguments[0], libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC)),
        Function::OpenStream => Some((arguments[0], flags_of_mode(arguments[1]))),
        _ => None,
    };
    if let Some((path, flags)) = opened.filter(|_| !is_ignored()) {
        let folder = if matches!(function, Function::OpenAt) { arguments[0] as c_int } else { libc::AT_FDCWD };
        text_at(path).inspect(|path| reads::note(path, flags)).and_then(|path| notes::note_open((folder, path), flags));
    }
    // A library's own threads draw for their allocators and their connections, at times that have nothing to do with a
    // step.
    let counts = || !is_ignored() && is_pythons_thread();
    let draw = |flags: usize| if flags as u32 == 0 { DREW | MAY_HAVE_POOL } else { DREW };
    let mut deeds = match function {
        Function::GetRandom => draw(arguments[2]),
        Function::GetEntropy => draw(0),
        Function::Syscall if arguments[0] == libc::SYS_getrandom as usize => draw(arguments[3]),
        Function::GetPid => ASKED_PID,
        Function::Open | Function::OpenAt | Function::Create | Function::OpenStream if counts() => {
            opened.map_or(0, |(path, flags)| handle_open(path, flags))
        }
        Function::Close | Function::CloseStream if (writes::has_updated() || writes::holds_lock()) && counts() => {
            return writes::handle_close();
        }
        Function::Generator => DREW,
        _ => return,
    };
    upwell_interpose::note_secret();
    if !counts() {
        deeds &= MAY_HAVE_POOL;
    }
    let claim = |it: &&Caller| match it.address.load(Relaxed) {
        0 => it.address.compare_exchange(0, caller, Relaxed, Relaxed).map_or_else(|other| other == caller, |_| true),
        known => known == caller,
    };
    if let Some(caller) = (deeds != 0).then(|| CALLERS.iter().find(claim)).flatten() {
        caller.deeds.fetch_or(deeds, Relaxed);
        HAS_NEWS.store(true, Relaxed);
    }
}

fn note_core(caller: usize) {
    upwell_interpose::is_recorded_caller(caller).then(super::note_as_draw);
}

fn is_pythons_thread() -> bool {
    // SAFETY: it only reads a key of the thread's.
    !unsafe { ffi::PyGILState_GetThisThreadState() }.is_null()
}

/// For a call that interception has caught, however it was made.
pub fn rewrite(call: &mut Syscall, buffer: &mut [u8]) {
    crate::restored_threads::wait_unless_in_python();
    #[cfg(target_arch = "x86_64")]
    crate::files::watched::follow(call);
    former_pids::translate(call, buffer);
    let function = match call.number {
        libc::SYS_inotify_add_watch => return note_watch(call.arguments[1]),
        libc::SYS_close => Function::Close,
        libc::SYS_close_range => Function::CloseRange,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_dup2 | libc::SYS_dup3 => Function::Dup,
        _ => return,
    };
    spare_engines_descriptors(function, &mut call.arguments);
}

fn note_watch(argument: usize) {
    let mut path = [0; libc::PATH_MAX as usize];
    let length = upwell_interpose::read_memory(argument, &mut path);
    if let Ok(path) = CStr::from_bytes_until_nul(&path[..length]) {
        upwell_snapshot::note_watched(OsStr::from_bytes(path.to_bytes()).as_ref());
    }
}

fn spare_engines_descriptors(function: Function, arguments: &mut [usize; 6]) {
    let (function, arguments) = match (function, arguments[0] as c_long) {
        (Function::Syscall, libc::SYS_close) => (Function::Close, &mut arguments[1..]),
        (Function::Syscall, libc::SYS_close_range) => (Function::CloseRange, &mut arguments[1..]),
        _ => (function, &mut arguments[..]),
    };
    let Some(arguments) = arguments.first_chunk_mut::<3>() else { return };
    match (function, arguments) {
        // What a library's own thread opens during a snapshot cannot be told from what the engine does.
        (Function::Close, [number, ..]) if is_pythons_thread() => guard::handle_close(number),
        (Function::CloseRange, range) => guard::handle_range(range),
        (Function::CloseFrom, [first, ..]) => _ = guard::handle_close_range(first, u32::MAX),
        (Function::Adopt, [number, ..]) => guard::handle_adoption(number),
        (Function::Dup, [from, onto, _]) => guard::handle_dup(from, onto),
        _ => {}
    }
}

/// A replay may write a file that is begun afresh, since that ends the same. It may not add to one, or update it.
fn handle_open(path: usize, flags: c_int) -> u8 {
    let Some(path) = text_at(path) else { return 0 };
    let is_write = flags & libc::O_ACCMODE != libc::O_RDONLY;
    let is_update = is_write && writes::note(path, flags & libc::O_TRUNC != 0);
    if [c"/dev/urandom", c"/dev/random"].contains(&path) { DREW } else { UPDATED_FILE * u8::from(is_update) }
}

fn flags_of_mode(mode: usize) -> c_int {
    match text_at(mode).map_or(&[][..], CStr::to_bytes) {
        [b'w', ..] => libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC,
        [b'a', ..] => libc::O_WRONLY | libc::O_CREAT,
        mode if mode.contains(&b'+') => libc::O_WRONLY,
        _ => libc::O_RDONLY,
    }
}

fn text_at<'a>(argument: usize) -> Option<&'a CStr> {
    // SAFETY: the function that is about to be called takes it for a C string.
    (argument != 0).then(|| unsafe { CStr::from_ptr(argument as *const _) })
}

/// Whether there has been any nondeterminism since last time, and whether a draw was among that.
pub fn take() -> (bool, bool) {
    if !HAS_NEWS.swap(false, Relaxed) {
        return (false, false);
    }
    let (mut has_updated, mut has_drawn) = (false, false);
    for caller in callers() {
        let deeds = caller.deeds.fetch_and(MAY_HAVE_POOL, Relaxed);
        has_updated |= deeds & UPDATED_FILE != 0;
        has_drawn |= deeds & DREW != 0 || (deeds & ASKED_PID != 0 && has_pool(caller.library()));
    }
    (has_updated || has_drawn, has_drawn)
}

/// For a restored process. A pool is seeded afresh only if the PID changes, and must not give a lost attempt's keys
/// again.
pub fn reseed_pools() {
    callers().filter(|it| has_pool(it.library())).for_each(|it| super::kept_ids::inform(it.address.load(Relaxed)));
}

fn callers() -> impl Iterator<Item = &'static Caller> {
    CALLERS.iter().take_while(|it| it.address.load(Relaxed) != 0).filter(|it| it.library().is_some())
}

fn has_pool(library: Option<usize>) -> bool {
    callers().any(|it| it.library() == library && it.deeds.load(Relaxed) & MAY_HAVE_POOL != 0)
}

impl Caller {
    /// None for the engine, and for Expat. That draws a salt for each parser's hashes, since Python's own is fixed.
    fn library(&self) -> Option<usize> {
        *self.library.get_or_init(|| {
            let library = look_up(self.address.load(Relaxed) as *const c_void);
            // SAFETY: the name of a library that is loaded ends with a NUL.
            let path = (!library.dli_fname.is_null()).then(|| unsafe { CStr::from_ptr(library.dli_fname) });
            let name = path.and_then(|it| it.to_bytes().rsplit(|byte| *byte == b'/').next()).unwrap_or_default();
            let is_expat = name.starts_with(b"pyexpat.") || name.starts_with(b"libexpat");
            Some(library.dli_fbase.addr()).filter(|it| !is_expat && *it != library_at(take as *const c_void))
        })
    }
}

/// Where it begins, or 0 for code that is in none.
pub fn library_at(address: *const c_void) -> usize {
    look_up(address).dli_fbase.addr()
}

fn look_up(address: *const c_void) -> libc::Dl_info {
    // SAFETY: all zeros is a valid answer, and only that is written to.
    unsafe {
        let mut found: libc::Dl_info = std::mem::zeroed();
        libc::dladdr(address, &mut found);
        found
    }
}
