//! Postpones a library's handler of a signal until its thread is at a place where it could wait for the output gate.
//!
//! A signal may interrupt the allocator, the engine or the interpreter, and a save needs all three. So one that finds
//! its thread there is kept, and a timer sends it again a moment later. To the program it has only come that much
//! later.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicI64, AtomicU32, AtomicUsize, Ordering::SeqCst};

use libc::{REG_R10, REG_R11, REG_RAX, REG_RCX, REG_RIP, REG_RSP, siginfo_t, ucontext_t};

use super::interruptions::now_us;
use super::sys::{MASK_BYTES, address, address_mut, call};
use super::thread::{BLOCK, Thread};
use super::trap::ARGUMENTS;
use super::{libraries, stubs, table};
use crate::hooks::INTERPRETER;
use crate::{Effect, Exemption, Syscall};

/// The value that those timers send. An image passes over them.
pub const POSTPONED_SIGNAL: usize = 0x7570_7765_6c6c_2d73;
const RETRY_NS: usize = 200_000;
/// Native code may keep the interpreter until its handler has run. This is halved each time that it runs out.
const TIMEOUT_US: i64 = 2_000_000;
const MAX_HALVINGS: u32 = 10;
/// A thread that has stayed in the C library or the engine for so long is waiting there.
const LAST_TIMEOUT_US: i64 = 2 * TIMEOUT_US;
const MAX_PAUSES: usize = 8;
const INFO_WORDS: usize = size_of::<siginfo_t>() / size_of::<usize>();

struct Kept {
    /// The address of the [`Thread`] that was interrupted, or 0 if this is free.
    thread: AtomicUsize,
    /// 0 until the rest has been filled in.
    signal: AtomicI32,
    is_for_any_thread: AtomicBool,
    since_us: AtomicI64,
    timer: AtomicI32,
    info: [AtomicUsize; INFO_WORDS],
}

// SAFETY: all zeros is a valid atomic.
static KEPT: [Kept; 64] = unsafe { std::mem::zeroed() };
static COUNT: AtomicU32 = AtomicU32::new(0);
static ARE_HELD: AtomicBool = AtomicBool::new(false);
static TIMEOUTS: AtomicU32 = AtomicU32::new(0);
/// A handler that waits for saves may take longer than its signal takes to come again. The program gets half of the
/// time.
static RESTS_UNTIL_US: AtomicI64 = AtomicI64::new(0);
/// The thread whose handler has interrupted nothing but the interpreter.
static IN_INTERPRETER: AtomicUsize = AtomicUsize::new(0);

/// What a thread may be in the middle of.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Nothing,
    Interpreter,
    Anything,
}

fn this_thread() -> usize {
    std::ptr::from_ref(Thread::current()).addr()
}

/// A fault cannot wait, and profilers and schedulers want the very place that they have interrupted.
pub fn applies_to(signal: c_int, handler: usize) -> bool {
    use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGPROF, SIGSEGV, SIGSYS, SIGTRAP, SIGURG};
    let is_tied_to_place =
        [SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS, SIGABRT, SIGPROF, SIGURG].contains(&signal);
    !is_tied_to_place && libraries::is_programs(handler)
}

/// Whether the thread could use the engine's session, though it may be in a handler.
pub fn may_use_engine() -> bool {
    !Thread::current().is_in_handler.get() || IN_INTERPRETER.load(SeqCst) == this_thread()
}

/// While an image is being taken, there could be no output snapshot for what a handler does. Returns whether they were
/// held before.
pub fn hold_handlers(are_held: bool) -> bool {
    ARE_HELD.swap(are_held, SeqCst)
}

pub fn has_postponed_signals() -> bool {
    COUNT.load(SeqCst) > 0
        && !ARE_HELD.load(SeqCst)
        && KEPT.iter().any(Kept::is_for_this_thread)
        && now_us() >= RESTS_UNTIL_US.load(SeqCst)
}

/// For a thread that holds no lock of the engine's, nor the interpreter. It sleeps until their timers have come.
pub fn admit_postponed_signals() {
    for _ in (0..MAX_PAUSES).take_while(|_| has_postponed_signals()) {
        pause(&[0, 2 * RETRY_NS]);
    }
}

/// A sleep that a handler can tell by its address.
#[unsafe(naked)]
extern "C" fn pause(length: &[usize; 2]) {
    std::arch::naked_asm!("xor esi, esi; mov eax, {}; syscall; ret", const libc::SYS_nanosleep)
}

const PAUSE_BYTES: usize = 10;

impl Place {
    /// `selector` is the one that the thread had.
    fn of(context: &ucontext_t, selector: u8) -> Self {
        let register = |name: c_int| context.uc_mcontext.gregs[name as usize] as usize;
        let (at, libraries) = (register(REG_RIP), libraries::get());
        if at.wrapping_sub((pause as *const ()).addr()) < PAUSE_BYTES {
            return Place::Nothing;
        }
        let has_interpreter = INTERPRETER.get().is_some_and(|it| (it.is_held)());
        let in_own_code = if has_interpreter { Place::Interpreter } else { Place::Nothing };
        // A call that is to be made again has been wound back.
        let mut frames = [at, at + stubs::SYSCALL.len()].into_iter();
        match frames.find_map(|next| stubs::frame_after_call(next, register(REG_RSP))) {
            _ if selector != BLOCK => Place::Anything,
            Some(frame) => {
                let arguments = ARGUMENTS.map(register);
                Place::in_call(&Syscall { number: frame.number, arguments, caller: frame.next, is_claimed: false })
            }
            // It has just unblocked the signal, and may count on having had it.
            None if register(REG_RCX) == at
                && [REG_RAX, REG_R10, REG_R11].map(register) == [0, MASK_BYTES, POSTPONED_SIGNAL] =>
            {
                Place::Nothing
            }
            None if libraries.c.code.contains(&at) || libraries.engine.code.contains(&at) => Place::Anything,
            None => in_own_code,
        }
    }

    /// As in a hook, a thread that stands in a system call lets go of the interpreter if it must.
    fn in_call(call: &Syscall) -> Self {
        match call.number {
            libc::SYS_futex if libraries::get().interpreter.whole.contains(&call.arguments[0]) => Place::Interpreter,
            libc::SYS_rt_sigprocmask | libc::SYS_kill | libc::SYS_tkill | libc::SYS_tgkill => Place::Nothing,
            _ if table::may_rest(call) || call.effect() != Effect::Harmless => Place::Nothing,
            _ => Place::Anything,
        }
    }
}

impl Kept {
    fn is_for_this_thread(&self) -> bool {
        self.signal.load(SeqCst) != 0
            && (self.is_for_any_thread.load(SeqCst) || self.thread.load(SeqCst) == this_thread())
    }

    fn oldest(signal: c_int) -> Option<&'static Kept> {
        let all = KEPT.iter().filter(|it| it.signal.load(SeqCst) == signal && it.is_for_this_thread());
        all.min_by_key(|it| it.since_us.load(SeqCst))
    }

    /// Returns whether there was room for it, and a timer.
    fn add(signal: c_int, info: &siginfo_t, now_us: i64) -> bool {
        let claim = |it: &&Kept| it.thread.compare_exchange(0, this_thread(), SeqCst, SeqCst).is_ok();
        let Some(kept) = KEPT.iter().find(claim) else { return false };
        // SAFETY: the kernel has written all of those words.
        let words = unsafe { &*std::ptr::from_ref(info).cast::<[usize; INFO_WORDS]>() };
        kept.info.iter().zip(words).for_each(|(place, word)| place.store(*word, SeqCst));
        kept.is_for_any_thread.store(info.si_code != libc::SI_TKILL, SeqCst);
        kept.since_us.store(now_us, SeqCst);
        if !kept.make_timer(signal) {
            kept.thread.store(0, SeqCst);
            return false;
        }
        COUNT.fetch_add(1, SeqCst);
        kept.signal.store(signal, SeqCst);
        true
    }

    fn make_timer(&self, signal: c_int) -> bool {
        // SAFETY: all zeros is a valid event, and the kernel writes only the timer's number.
        unsafe {
            let mut event: libc::sigevent = std::mem::zeroed();
            event.sigev_value.sival_ptr = std::ptr::without_provenance_mut(POSTPONED_SIGNAL);
            event.sigev_signo = signal;
            if !self.is_for_any_thread.load(SeqCst) {
                event.sigev_notify = libc::SIGEV_THREAD_ID;
                event.sigev_notify_thread_id = call(libc::SYS_gettid, []) as c_int;
            }
            let timer = self.timer.as_ptr().expose_provenance();
            call(libc::SYS_timer_create, [libc::CLOCK_MONOTONIC as usize, address_mut(&mut event), timer]) == 0
        }
    }

    fn set_timer(&self) {
        // SAFETY: it reads an interval and a delay there.
        unsafe { call(libc::SYS_timer_settime, [self.timer.load(SeqCst) as usize, 0, address(&[0, 0, 0, RETRY_NS])]) };
    }

    /// False if another thread has been quicker.
    fn take(&self, info: &mut [usize; INFO_WORDS]) -> bool {
        if self.signal.swap(0, SeqCst) == 0 {
            return false;
        }
        *info = self.info.each_ref().map(|word| word.load(SeqCst));
        // SAFETY: it touches no memory.
        unsafe { call(libc::SYS_timer_delete, [self.timer.load(SeqCst) as usize]) };
        COUNT.fetch_sub(1, SeqCst);
        self.thread.store(0, SeqCst);
        true
    }
}

/// The program has given up its handler, and no longer expects the signal.
pub fn forget(signal: c_int) {
    KEPT.iter().filter(|it| it.signal.load(SeqCst) == signal).for_each(|it| _ = it.take(&mut [0; INFO_WORDS]));
}

/// For each thread of a restored process, which has none of the timers, and another clock.
pub fn resume() {
    RESTS_UNTIL_US.store(0, SeqCst);
    for kept in KEPT.iter().filter(|it| it.thread.load(SeqCst) == this_thread()) {
        kept.since_us.store(now_us(), SeqCst);
        kept.make_timer(kept.signal.load(SeqCst)).then(|| kept.set_timer());
    }
}

/// Is called in the place of such a handler. `before` has the first two bytes of the [`Thread`] as they were.
pub extern "C-unwind" fn handle(
    signal: c_int,
    info: &mut siginfo_t,
    context: *mut c_void,
    before: u16,
    handler: usize,
) {
    let ([selector, was_in_handler], began_us) = (before.to_ne_bytes(), now_us());
    let place = if was_in_handler == 0 && !ARE_HELD.load(SeqCst) {
        // SAFETY: the kernel gives the context.
        Place::of(unsafe { &*context.cast() }, selector)
    } else {
        Place::Anything
    };
    // SAFETY: the details of a timer's signal have a value, and those of one that was sent have a sender.
    let (is_repeat, is_own) = unsafe {
        let is_sent = [libc::SI_USER, libc::SI_TKILL, libc::SI_QUEUE].contains(&info.si_code);
        let is_own = is_sent && i64::from(info.si_pid()) == call(libc::SYS_getpid, []);
        (info.si_code == libc::SI_TIMER && info.si_value().sival_ptr.addr() == POSTPONED_SIGNAL, is_own)
    };
    let oldest = Kept::oldest(signal);
    let waited_us = oldest.map_or(0, |it| began_us - it.since_us.load(SeqCst));
    let is_due = match place {
        Place::Nothing => is_own || began_us >= RESTS_UNTIL_US.load(SeqCst),
        Place::Interpreter => waited_us > TIMEOUT_US >> TIMEOUTS.load(SeqCst).min(MAX_HALVINGS),
        Place::Anything => was_in_handler != 0 || waited_us > LAST_TIMEOUT_US,
    };
    // Only real-time signals queue.
    let is_to_keep = !is_repeat && if oldest.is_some() { signal >= libc::SIGRTMIN() } else { !is_due };
    let is_unkept = if is_to_keep { !Kept::add(signal, info, began_us) } else { !is_repeat && oldest.is_none() };
    // SAFETY: any words are valid details.
    let words = unsafe { &mut *std::ptr::from_mut(info).cast() };
    let runs = is_unkept || (is_due && oldest.is_some_and(|it| it.take(words)));
    if let Some(next) = Kept::oldest(signal) {
        next.set_timer();
        INTERPRETER.get().inspect(|it| Thread::current().exempt(it.ask_for_pause));
    }
    if runs {
        super::signals::reset_if_asked(signal as usize);
        // SAFETY: the program has set it for this signal.
        let handler =
            unsafe { std::mem::transmute::<usize, extern "C-unwind" fn(c_int, *mut siginfo_t, *mut c_void)>(handler) };
        run_at(place, || handler(signal, info, context));
        let (ended_us, retry_us) = (now_us(), RETRY_NS as i64 / 1000);
        if (retry_us..TIMEOUT_US).contains(&(ended_us - began_us)) && !is_own {
            RESTS_UNTIL_US.store(2 * ended_us - began_us, SeqCst);
        }
    }
}

fn run_at(place: Place, handler: impl FnOnce()) {
    let thread = Thread::current();
    match (place, INTERPRETER.get()) {
        // What it does is the program's own, whichever shim it has interrupted.
        (Place::Nothing, Some(interpreter)) => {
            thread.is_in_handler.set(false);
            let (was_claimed, exemption) =
                (thread.is_claimed.replace(false), thread.exemption.replace(Exemption::None));
            let was_paused = (interpreter.set_unrecorded)(false);
            handler();
            (interpreter.set_unrecorded)(was_paused);
            thread.is_claimed.set(was_claimed);
            thread.exemption.set(exemption);
        }
        (Place::Interpreter, _) => {
            TIMEOUTS.fetch_add(1, SeqCst);
            IN_INTERPRETER.store(this_thread(), SeqCst);
            handler();
            IN_INTERPRETER.store(0, SeqCst);
        }
        _ => {
            IN_INTERPRETER.store(0, SeqCst); // The last may have left by a jump.
            handler();
        }
    }
}
