//! Has the clocks that native code reads recorded, so that a replay is given the same readings.
//!
//! The interpreter's own readings are left alone: those that a program sees have shims, and the rest are for timeouts.
//! So are those of a foreign thread, since it is noted as soon as it runs.

use std::arch::x86_64::{_mm_lfence, _rdtsc};
use std::ffi::{c_int, c_long};
use std::io;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize, Ordering::Relaxed};

use libc::{CLOCK_BOOTTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_COARSE, CLOCK_MONOTONIC_RAW, clockid_t, timespec};

use super::sys::{PAGE_BYTES, read_words};
use super::thread::{BLOCK, Thread};
use super::{libraries, vdso};
use crate::hooks::CLOCK_RECORDER;
use crate::{Reading, report};

pub const NS_PER_S: i64 = 1_000_000_000;
const NS_PER_US: i64 = 1000;
/// So much of the code that follows a call tells it from others.
const SITE_BYTES: usize = 16;
const MAX_FRAME_WORDS: usize = 32;
/// A reading that takes more of the processor's ticks has been interrupted, and so dates none of them.
const MAX_READING_TICKS: u64 = 2000;

/// The kernel's own functions.
static CLOCK_GETTIME: AtomicUsize = AtomicUsize::new(0);
static GETTIMEOFDAY: AtomicUsize = AtomicUsize::new(0);
static TIME: AtomicUsize = AtomicUsize::new(0);
/// Where the kernel's function returns to in the C library's, and how far up the stack that has its own caller.
static IN_LIBC: AtomicUsize = AtomicUsize::new(0);
static LIBC_FRAME_WORDS: AtomicUsize = AtomicUsize::new(0);
/// Added to the monotonic clocks of every thread. A replay may have shown those of a machine that had been up for
/// longer.
static AHEAD_NS: AtomicI64 = AtomicI64::new(0);
/// The site of the process's last reading, or 0 for one that was not recorded.
static LATEST_SITE: AtomicU64 = AtomicU64::new(0);

/// Defines an entry that passes the stack on as a third argument. Its first word is the address to return to.
macro_rules! entry {
    ($function:ident) => {{
        #[unsafe(naked)]
        extern "C" fn entry() {
            std::arch::naked_asm!("mov rdx, rsp; jmp {}", sym $function)
        }
        (entry as *const ()).addr()
    }};
}

pub fn divert() -> io::Result<()> {
    vdso::divert(|name, function| {
        let (real, shim) = match name {
            b"clock_gettime" => (&CLOCK_GETTIME, entry!(clock_gettime)),
            b"gettimeofday" => (&GETTIMEOFDAY, entry!(gettimeofday)),
            b"time" => (&TIME, entry!(time)),
            _ => return function,
        };
        real.store(function, Relaxed);
        shim
    })?;
    let mut now = timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the name ends with a NUL, and is that of a function with these arguments.
    unsafe { measure_libc(MEASURING, &mut now, libc::dlsym(libc::RTLD_DEFAULT, c"clock_gettime".as_ptr()).addr()) };
    Ok(())
}

/// No clock has this number.
const MEASURING: clockid_t = clockid_t::MAX;

/// It calls the function from a place that can be found on the stack.
#[unsafe(naked)]
unsafe extern "C" fn measure_libc(clock: clockid_t, now: *mut timespec, function: usize) {
    std::arch::naked_asm!("push rax; call rdx; pop rax; ret")
}

/// # Safety
/// `stack` must be that of a call to the kernel's function.
unsafe fn note_frame(stack: *const usize) {
    const CALL_END: usize = 3;
    let mark = (measure_libc as *const ()).addr() + CALL_END;
    // SAFETY: the caller's promise, and its own callers' frames lie above.
    if let Some(words) = (0..MAX_FRAME_WORDS).find(|words| unsafe { stack.add(*words).read() } == mark) {
        LIBC_FRAME_WORDS.store(words, Relaxed);
        // SAFETY: as above.
        IN_LIBC.store(unsafe { stack.read() }, Relaxed);
    }
}

/// Where the kernel has no quick way, its function makes the system call. That is let through.
///
/// # Safety
/// The function must take these arguments.
unsafe fn call_real<A, B>(function: &AtomicUsize, first: A, second: B) -> c_long {
    // SAFETY: the caller's promise.
    let function = unsafe { std::mem::transmute::<usize, extern "C" fn(A, B) -> c_long>(function.load(Relaxed)) };
    Thread::current().exempt(|| function(first, second))
}

unsafe extern "C" fn clock_gettime(clock: clockid_t, now: *mut timespec, stack: *const usize) -> c_int {
    // SAFETY: these are the caller's arguments, and a time has been written there unless it has failed.
    unsafe {
        let tell = |time_ns: i64| now.write(timespec { tv_sec: time_ns / NS_PER_S, tv_nsec: time_ns % NS_PER_S });
        let ticks_before = match estimate(clock, stack) {
            Ok(time_ns) => return (tell(time_ns), 0).1,
            Err(ticks) => ticks,
        };
        let result = call_real(&CLOCK_GETTIME, clock, now) as c_int;
        if result == 0 {
            let ticks = ticks_before.and_then(|before| {
                _mm_lfence();
                Some(_rdtsc()).filter(|after| after.wrapping_sub(before) < MAX_READING_TICKS)
            });
            let real_ns = (*now).tv_sec * NS_PER_S + (*now).tv_nsec;
            shown(clock, real_ns, ticks, stack).filter(|time_ns| *time_ns != real_ns).map(tell);
        } else if clock == MEASURING {
            note_frame(stack);
        }
        result
    }
}

unsafe extern "C" fn gettimeofday(now: *mut libc::timeval, zone: usize, stack: *const usize) -> c_int {
    // SAFETY: as above.
    unsafe {
        let result = call_real(&GETTIMEOFDAY, now, zone) as c_int;
        if let Some(now) = now.as_mut().filter(|_| result == 0)
            && let Some(time_ns) =
                shown(libc::CLOCK_REALTIME, now.tv_sec * NS_PER_S + now.tv_usec * NS_PER_US, None, stack)
        {
            (now.tv_sec, now.tv_usec) = (time_ns / NS_PER_S, time_ns % NS_PER_S / NS_PER_US);
        }
        result
    }
}

unsafe extern "C" fn time(place: *mut libc::time_t, _: usize, stack: *const usize) -> libc::time_t {
    // SAFETY: as above.
    unsafe {
        let real_s = call_real(&TIME, 0_usize, 0_usize);
        let time_s =
            shown(libc::CLOCK_REALTIME_COARSE, real_s * NS_PER_S, None, stack).map_or(real_s, |it| it / NS_PER_S);
        place.as_mut().into_iter().for_each(|place| *place = time_s);
        time_s
    }
}

pub fn is_monotonic(clock: clockid_t) -> bool {
    [CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_MONOTONIC_COARSE, CLOCK_BOOTTIME].contains(&clock)
}

/// # Safety
/// `stack` must be that of a call to the kernel's function.
#[inline]
unsafe fn caller_of(stack: *const usize) -> usize {
    // SAFETY: the caller's promise. The C library's function has the frame that was measured.
    unsafe { stack.add(if stack.read() == IN_LIBC.load(Relaxed) { LIBC_FRAME_WORDS.load(Relaxed) } else { 0 }).read() }
}

/// What the caller is told with no look at the clock. Otherwise the processor's counter, if that was tried.
///
/// # Safety
/// As for [`caller_of`].
#[inline(always)]
unsafe fn estimate(clock: clockid_t, stack: *const usize) -> Result<i64, Option<u64>> {
    let (thread, site) = (Thread::current(), LATEST_SITE.load(Relaxed));
    let is_wall = clock == libc::CLOCK_REALTIME;
    let is_recorded = thread.selector.load(Relaxed) == BLOCK
        && !(thread.is_exempted() || thread.is_foreign.get() || thread.is_in_handler.get());
    let recorder = CLOCK_RECORDER.get().filter(|_| site != 0 && is_recorded && (is_wall || clock == CLOCK_MONOTONIC));
    let recorder = recorder.ok_or(None)?;
    // SAFETY: the caller's promise, and every such processor has the instruction.
    let (place, ticks) = unsafe { (place_of(caller_of(stack), clock), _rdtsc()) };
    let (time_ns, now_ns) = thread.exempt(|| (recorder.estimate)(site, place, ticks)).ok_or(Some(ticks))?;
    thread.lag_ns.set(now_ns - time_ns);
    thread.lags_wall_clock.set(is_wall);
    Ok(time_ns)
}

/// What the caller is told. `None` if that is the engine, or a thread that has no interception.
///
/// # Safety
/// As for [`caller_of`].
unsafe fn shown(clock: clockid_t, real_ns: i64, ticks: Option<u64>, stack: *const usize) -> Option<i64> {
    let (thread, libraries) = (Thread::current(), libraries::get());
    (thread.selector.load(Relaxed) == BLOCK).then_some(())?;
    // SAFETY: the caller's promise.
    let caller = unsafe { caller_of(stack) };
    let now_ns = real_ns + if is_monotonic(clock) { AHEAD_NS.load(Relaxed) } else { 0 };
    let is_engines = libraries.engine.code.contains(&caller);
    let is_left_alone =
        is_engines || libraries.interpreter.code.contains(&caller) || thread.is_exempted() || thread.is_foreign.get();
    // A handler may have interrupted the engine, whose locks the recorder needs.
    let recorder = CLOCK_RECORDER.get().filter(|_| !is_left_alone && !thread.is_in_handler.get());
    let site = recorder.map_or(0, |_| site_of(caller, clock));
    let is_in_a_row = LATEST_SITE.load(Relaxed) == site;
    if !is_in_a_row {
        LATEST_SITE.store(site, Relaxed);
    }
    if is_engines {
        return None;
    }
    let reading = Reading { site, now_ns, is_in_a_row, place: place_of(caller, clock), ticks };
    let time_ns = recorder.map_or(now_ns, |it| thread.exempt(|| (it.record)(reading)));
    if recorder.is_none() && !is_left_alone {
        report::note_at(libc::SYS_clock_gettime, caller, 0);
    }
    let is_unrecorded = recorder.is_none() && (thread.is_foreign.get() || !is_left_alone) && !thread.is_exempted();
    if is_unrecorded && is_wall(time_ns / NS_PER_S) {
        report::HAS_DRAWN.store(true, Relaxed);
    }
    if is_monotonic(clock) && time_ns > now_ns {
        AHEAD_NS.fetch_add(time_ns - now_ns, Relaxed);
        thread.lag_ns.set(0);
    } else if is_monotonic(clock) || is_wall(time_ns / NS_PER_S) {
        thread.lag_ns.set(now_ns - time_ns);
        thread.lags_wall_clock.set(!is_monotonic(clock));
    }
    Some(time_ns)
}

/// No machine has been up since 2001.
pub fn is_wall(time_s: i64) -> bool {
    time_s > 1_000_000_000
}

/// What must be added to a deadline of this thread's for the kernel, if that is a time of the wall clock or is not.
pub fn correction_ns(thread: &Thread, is_wall: bool) -> i64 {
    let lag_ns = if thread.lags_wall_clock.get() == is_wall { thread.lag_ns.get() } else { 0 };
    lag_ns - if is_wall { 0 } else { AHEAD_NS.load(Relaxed) }
}

#[inline]
fn place_of(caller: usize, clock: clockid_t) -> u64 {
    (caller as u64) << 8 | u64::from(clock as u8)
}

/// It is the same wherever the library has been loaded, and asks nothing of the loader, whose lock may be held.
fn site_of(caller: usize, clock: clockid_t) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let offset = caller % PAGE_BYTES;
    let code: [usize; SITE_BYTES / 8] = match offset <= PAGE_BYTES - SITE_BYTES {
        // SAFETY: the thread is about to run that code.
        true => unsafe { std::ptr::with_exposed_provenance::<[usize; SITE_BYTES / 8]>(caller).read_unaligned() },
        false => read_words(caller).unwrap_or_default(),
    };
    // A clock of processor time may have a thread's ID in its number.
    let mix = |hash: u64, word: usize| (hash.rotate_left(23) ^ word as u64).wrapping_mul(MULTIPLIER);
    mix(mix(mix(mix(0, offset), clock.max(-1) as usize), code[0]), code[1]) | 1
}
