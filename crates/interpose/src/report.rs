//! What interception has noted. Any thread may add to it, in a signal's handler too, so it has no lock.

use std::ffi::{CStr, c_long, c_void};
use std::fmt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64, AtomicUsize, Ordering::SeqCst};

use crate::{Syscall, read_memory};

/// Enough of a stack to get past the frames of the C library.
const STACK_WORDS: usize = 48;
const NO_CALL: c_long = -1;
/// In the place of a call's number.
pub(crate) const THREAD_RAN: c_long = -2;
pub(crate) const THREAD_ESCAPED: c_long = -3;

pub(crate) static IS_NOTED: AtomicBool = AtomicBool::new(false);
pub(crate) static HAS_DRAWN: AtomicBool = AtomicBool::new(false);
pub(crate) static DESCRIPTOR_CHANGES: AtomicU64 = AtomicU64::new(1);
static HAS_THREAD_RUN: AtomicBool = AtomicBool::new(false);
/// Threads of native libraries that are not waiting.
pub(crate) static RUNNING_THREADS: AtomicU32 = AtomicU32::new(0);
/// Some thread's calls cannot be caught, so nothing is known from now on.
pub(crate) static HAS_ESCAPED: AtomicBool = AtomicBool::new(false);
static LISTENER: OnceLock<fn(Cause)> = OnceLock::new();
static COUNT: AtomicU64 = AtomicU64::new(0);
static HAS_FIRST: AtomicBool = AtomicBool::new(false);
static FIRST_NUMBER: AtomicI64 = AtomicI64::new(NO_CALL);
/// Its caller, and the top of its stack.
static FIRST_PLACES: [AtomicUsize; STACK_WORDS] = [const { AtomicUsize::new(0) }; STACK_WORDS];

/// For diagnostics. It hears of each thing as that is noted, in a signal's handler, with little room on the stack.
/// It does not hear of what the program's own handlers do, so it may set one off.
pub fn set_listener(listener: fn(Cause)) {
    LISTENER.get_or_init(|| listener);
}

/// For a call that turns out to be one that no replay would repeat.
pub fn note(call: &Syscall) {
    note_at(call.number, call.caller, 0);
}

/// It rises whenever the program may have opened, closed or changed a descriptor, or a limit. `None` if nobody knows.
pub fn descriptor_changes() -> Option<u64> {
    (crate::is_up() && !HAS_ESCAPED.load(SeqCst)).then(|| DESCRIPTOR_CHANGES.load(SeqCst))
}

/// Whether it has risen since last time.
pub fn take_descriptor_change() -> bool {
    static TAKEN: AtomicU64 = AtomicU64::new(0);
    descriptor_changes().is_none_or(|count| TAKEN.swap(count, SeqCst) != count)
}

pub(crate) fn count_one() {
    COUNT.fetch_add(1, SeqCst);
}

pub(crate) fn note_at(number: c_long, caller: usize, stack: usize) {
    count_one();
    LISTENER
        .get()
        .filter(|_| !crate::platform::is_in_handler())
        .inspect(|listener| crate::exempt(|| listener(Cause { number, library: None })));
    if !HAS_FIRST.swap(true, SeqCst) {
        FIRST_NUMBER.store(number, SeqCst);
        FIRST_PLACES[0].store(caller, SeqCst);
        for (at, place) in (stack..).step_by(size_of::<usize>()).zip(&FIRST_PLACES[1..]) {
            let mut word = [0; size_of::<usize>()];
            read_memory(at, &mut word);
            place.store(usize::from_ne_bytes(word), SeqCst);
        }
    }
    if number == THREAD_RAN { &HAS_THREAD_RUN } else { &IS_NOTED }.store(true, SeqCst);
}

/// Whether any call has been noted since last time.
pub fn take() -> bool {
    take_flag(&IS_NOTED) | HAS_ESCAPED.load(SeqCst)
}

/// Whether the process has been given entropy, or the time of day, that nobody has recorded, since last time.
pub fn take_draw() -> bool {
    HAS_DRAWN.load(SeqCst) && HAS_DRAWN.swap(false, SeqCst)
}

/// Whether any thread of a native library has run since last time, or is running now.
pub fn take_threads() -> bool {
    // In this order, since a thread is noted before it ceases to count as running.
    (RUNNING_THREADS.load(SeqCst) > 0) | take_flag(&HAS_THREAD_RUN)
}

fn take_flag(flag: &AtomicBool) -> bool {
    let was_set = flag.load(SeqCst) && flag.swap(false, SeqCst);
    if was_set {
        HAS_FIRST.store(false, SeqCst);
    }
    was_set
}

/// How many things have been noted in all, and how many changes have been made that a replay would make again.
pub fn count() -> u64 {
    COUNT.load(SeqCst)
}

/// The first thing that was noted since the last `take`, or else the one that was first before that.
pub fn cause() -> Option<Cause> {
    let number = Some(FIRST_NUMBER.load(SeqCst)).filter(|number| *number != NO_CALL)?;
    let libraries = FIRST_PLACES.iter().filter_map(|place| library_at(place.load(SeqCst)));
    Some(Cause { number, library: libraries.into_iter().find(|name| !name.starts_with("libc.so")) })
}

#[derive(Clone, Debug)]
pub struct Cause {
    number: c_long,
    /// The first that is named on the stack, so it is a guess.
    library: Option<String>,
}

impl fmt::Display for Cause {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.number {
            THREAD_RAN => write!(out, "a thread of native code")?,
            THREAD_ESCAPED => write!(out, "a thread whose system calls cannot be caught")?,
            number => match crate::platform::name_of(number) {
                Some(name) => write!(out, "the system call {name}")?,
                None => write!(out, "system call number {number}")?,
            },
        }
        self.library.iter().try_for_each(|library| write!(out, ", from {library}"))
    }
}

fn library_at(address: usize) -> Option<String> {
    // SAFETY: all zeros is a valid answer, and only that is written to. A library's name ends with a NUL.
    let path = unsafe {
        let mut found: libc::Dl_info = std::mem::zeroed();
        libc::dladdr(address as *const c_void, &mut found);
        (!found.dli_fname.is_null()).then(|| CStr::from_ptr(found.dli_fname))?
    };
    path.to_string_lossy().rsplit('/').next().map(str::to_owned)
}
