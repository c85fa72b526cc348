//! Stops a process's other threads for the moment of its fork, and starts them again from an image.
//!
//! A thread is stopped in a signal handler, so the kernel has put all of its registers on its stack, where the image
//! finds them. Restoring it is starting a new thread on that stack, which returns from the handler.
//!
//! A stopped thread may hold any lock, so nothing here allocates between stopping and releasing.

pub mod ids;
pub mod owners;
mod registration;
mod waits;

use std::cell::UnsafeCell;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicPtr, AtomicU32, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};
use std::{io, iter, mem, ptr, thread};

use rustix::thread::futex;

use self::registration::Registration;
pub use self::registration::Rseq;
pub use self::waits::Wait;
use crate::Declined;
use crate::arch::{self, Context};
use crate::process::SignalAction;
use crate::sys::{self, address, syscall};

/// glibc's `SIGSETXID`. It lets no thread block this one, and its own handler ignores those that it did not send.
const STOP_SIGNAL: c_int = 33;
const MAX_THREADS: usize = 1024;
/// On a crowded machine a thread must be scheduled before it can stop.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// How often it looks for threads that have ended or begun, while some have yet to stop.
const STOP_POLL: futex::Timespec = futex::Timespec { tv_sec: 0, tv_nsec: 200_000 };
/// How long threads run between attempts to find them all in a fit place.
const RETRY_AFTER: Duration = Duration::from_millis(1);
/// A thread that is running may hold a lock in its old name, or be on its way to wait for a deadline of the old clock.
/// One that is really at work is carried all the same, after this many attempts to find it waiting.
const ATTEMPTS_FOR_REST: u32 = 2;

const CLOSED: *mut Parked = ptr::dangling_mut();
/// The threads that have stopped, as a list through their own stacks.
static PARKED: AtomicPtr<Parked> = AtomicPtr::new(CLOSED);
static GLIBC_HANDLER: AtomicUsize = AtomicUsize::new(0);
/// How many have stopped, and at how many the thread that stops them is woken.
static ARRIVED: AtomicU32 = AtomicU32::new(0);
static EXPECTED: AtomicU32 = AtomicU32::new(0);
/// A thread that is caught in the vDSO goes on, and leaves its ID here in order to be asked again.
static VDSO: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
static ESCAPED: AtomicI32 = AtomicI32::new(0);
/// What each thread was waiting in at the last stop. One that has hardly run since cannot be seen to be there.
static FORMER_WAITS: Mutex<Vec<(i32, Option<Wait>)>> = Mutex::new(Vec::new());

/// Each thread of a restored process calls it before it goes on, with signals blocked. It may take no lock.
pub static ON_RESTORED_THREAD: OnceLock<fn()> = OnceLock::new();
/// Each thread that was stopped calls it as it goes on, unless another signal is due. It may know more of a call that
/// the stop has cut short than can be found here.
pub static RESUME_WAIT: OnceLock<fn(&mut libc::ucontext_t)> = OnceLock::new();

const STOPPED: u32 = 0;
const RESTARTED: u32 = 1;
const RELEASED: u32 = 2;

/// A thread, for as long as it is suspended.
pub struct Parked {
    registration: Registration,
    stack: UnsafeCell<usize>,
    /// Null for the thread that is capturing.
    frame: *mut libc::ucontext_t,
    state: AtomicU32,
    next: AtomicPtr<Parked>,
    /// The capturing thread, if it is for this one to start it again.
    starts: AtomicPtr<Parked>,
    /// Of the thread that has taken its place in a restored process.
    new_id: AtomicI32,
    /// Whether it was in a wait, which it will go back to.
    was_waiting: AtomicBool,
    /// For the main thread: the process's signals that came meanwhile, which another thread may now take first.
    missed_signals: AtomicU64,
}

impl Parked {
    pub fn this_thread(frame: *mut libc::ucontext_t) -> Self {
        let (stack, state, next, starts, new_id, was_waiting, missed_signals) = Default::default();
        Parked {
            registration: Registration::read(),
            stack,
            frame,
            state,
            next,
            starts,
            new_id,
            was_waiting,
            missed_signals,
        }
    }

    /// Runs `during`. In a restored process it returns what `restore` has handed over.
    pub fn suspend(&self, mut during: impl FnMut()) -> Option<usize> {
        // SAFETY: only this thread writes there, before any other hears of it. Both callers' `during` only waits.
        let handover = unsafe { arch::suspend(self.stack.get(), &mut during) };
        (handover != 0).then(|| {
            // SAFETY: this is the thread that has taken the place of the one that read it.
            or_die(unsafe { self.registration.apply() });
            self.new_id.store(rustix::thread::gettid().as_raw_nonzero().get(), SeqCst);
            ON_RESTORED_THREAD.get().inspect(|hook| hook());
            handover
        })
    }

    /// Only while it is suspended.
    pub fn context(&self) -> Context {
        // SAFETY: the thread wrote it before it made itself known.
        Context { stack: unsafe { *self.stack.get() }, thread_pointer: self.registration.thread_pointer }
    }

    fn set_state(&self, state: u32) {
        self.state.store(state, SeqCst);
        _ = futex::wake(&self.state, futex::Flags::PRIVATE, 1);
    }

    fn wait_while(&self, state: u32) {
        while self.state.load(SeqCst) == state {
            _ = futex::wait(&self.state, futex::Flags::PRIVATE, state, None);
        }
    }
}

/// A process that is half restored can only end.
pub fn or_die(result: io::Result<()>) {
    if result.is_err() {
        sys::exit(arch::SWITCH_FAILED);
    }
}

extern "C" fn handle_signal(signal: c_int, info: *mut libc::siginfo_t, frame: *mut c_void) {
    type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);
    // SAFETY: the kernel passes a valid `info`. The handler is the one that was installed, with this signature.
    unsafe {
        if (*info).si_code != libc::SI_QUEUE {
            return mem::transmute::<usize, Handler>(GLIBC_HANDLER.load(SeqCst))(signal, info, frame);
        }
    }
    // SAFETY: the kernel passes a valid frame.
    let instruction = arch::interruption(unsafe { &*frame.cast() }).instruction;
    let id = || rustix::thread::gettid().as_raw_nonzero().get();
    let is_in_vdso = (VDSO[0].load(SeqCst)..VDSO[1].load(SeqCst)).contains(&instruction);
    if is_in_vdso && ESCAPED.compare_exchange(0, id(), SeqCst, SeqCst).is_ok() {
        return;
    }
    // SAFETY: every thread has an `errno`, and the interrupted code may be about to read it.
    let errno = unsafe { *libc::__errno_location() };
    let me = Parked::this_thread(frame.cast());
    let restored = me.suspend(|| {
        let join = |first| {
            me.next.store(first, SeqCst);
            (first != CLOSED).then_some(ptr::from_ref(&me).cast_mut())
        };
        if PARKED.fetch_update(SeqCst, SeqCst, join).is_ok() {
            if ARRIVED.fetch_add(1, SeqCst) + 1 >= EXPECTED.load(SeqCst) {
                _ = futex::wake(&ARRIVED, futex::Flags::PRIVATE, 1);
            }
            me.wait_while(STOPPED);
        }
    });
    if let Some(handover) = restored {
        // SAFETY: it is on the stack of the capturing thread, which was suspended too, and which only this one starts.
        or_die(unsafe { me.starts.load(SeqCst).as_ref().map_or(Ok(()), |it| arch::spawn(it.context(), handover)) });
        me.set_state(RESTARTED);
        me.wait_while(RESTARTED);
    }
    // SAFETY: it is this thread's own frame, which no other touches once it has been released.
    let (frame, signals) = (unsafe { &mut *me.frame }, sys::pending_signals() | me.missed_signals.load(SeqCst));
    if me.was_waiting.load(SeqCst) {
        waits::interrupt_for(signals, frame);
    }
    if waits::handlers_due(signals, frame).next().is_none() {
        RESUME_WAIT.get().inspect(|resume| resume(frame));
    }
    // The return is a system call of glibc's, which may be caught, and this may have interrupted code that blocks
    // `SIGSYS`.
    sys::set_signal_mask(sys::BLOCKED_IN_PAUSE);
    // SAFETY: as above.
    unsafe { *libc::__errno_location() = errno };
}

/// The other threads, stopped until this is dropped.
pub struct Stopped<'a> {
    /// Those that were signalled, and what each was waiting in.
    asked: Vec<(i32, Option<Wait>)>,
    former: Vec<(i32, Option<Wait>)>,
    /// For `list_running`, since nothing may be allocated then.
    pub room_for_running: Vec<usize>,
    leave: &'a [String],
    glibc_action: Option<SignalAction>,
    /// How far the monotonic clock has jumped, if this is a restored process.
    clock_jump_ns: Option<i64>,
}

enum Obstacle {
    Unresponsive(i32),
    Busy(i32),
    TooMany,
    NotGlibc,
    Failed(io::Error),
}

impl<'a> Stopped<'a> {
    /// Only one thread may do this at a time. Threads whose names begin with any of `leave` will not be restored, so
    /// they must be caught waiting. None may be caught in the vDSO, whose code is the kernel's.
    pub fn all(leave: &'a [String], vdso: &Range<usize>) -> Result<Self, Declined> {
        Self::after(ATTEMPTS_FOR_REST, leave, vdso)
    }

    /// The same, but it does not try to find those that are carried at rest.
    pub fn anywhere(leave: &'a [String], vdso: &Range<usize>) -> Result<Self, Declined> {
        Self::after(0, leave, vdso)
    }

    fn after(attempts_for_rest: u32, leave: &'a [String], vdso: &Range<usize>) -> Result<Self, Declined> {
        let (deadline, mut attempts) = (Instant::now() + STOP_TIMEOUT, 0);
        VDSO[0].store(vdso.start, SeqCst);
        VDSO[1].store(vdso.end, SeqCst);
        loop {
            attempts += 1;
            let asked = Vec::with_capacity(MAX_THREADS);
            let former = mem::take(&mut *FORMER_WAITS.lock().unwrap_or_else(PoisonError::into_inner));
            let mut stopped = Stopped {
                asked,
                former,
                room_for_running: Vec::with_capacity(MAX_THREADS),
                leave,
                glibc_action: None,
                clock_jump_ns: None,
            };
            let Err(obstacle) =
                stopped.stop(deadline).and_then(|()| stopped.check(vdso, attempts <= attempts_for_rest))
            else {
                return Ok(stopped);
            };
            drop(stopped);
            return Err(match obstacle {
                Obstacle::Busy(_) if attempts <= attempts_for_rest || Instant::now() + STOP_TIMEOUT / 2 < deadline => {
                    thread::sleep(RETRY_AFTER);
                    continue;
                }
                Obstacle::Busy(id) => Declined::Failed(format!("its thread {:?} was never at rest", name_of(id))),
                Obstacle::Unresponsive(id) if is_deaf(id) => Declined::DeafThread(name_of(id)),
                Obstacle::Unresponsive(id) => Declined::Failed(format!("its thread {:?} did not stop", name_of(id))),
                Obstacle::TooMany => Declined::Holds(format!("more than {MAX_THREADS} threads")),
                Obstacle::NotGlibc => Declined::Holds("threads that the C library did not start".into()),
                Obstacle::Failed(error) => error.into(),
            });
        }
    }

    fn stop(&mut self, deadline: Instant) -> Result<(), Obstacle> {
        let me = rustix::thread::gettid().as_raw_nonzero().get();
        ARRIVED.store(0, SeqCst);
        PARKED.store(ptr::null_mut(), SeqCst);
        loop {
            let escaped = ESCAPED.swap(0, SeqCst);
            self.asked.retain(|(id, _)| *id != escaped);
            EXPECTED.store(u32::MAX, SeqCst);
            // One that stopped during the listing might have started another just before.
            let parked_before = self.parked().count();
            let (mut running, mut outcome, mut others) = (None, Ok(()), 0);
            let listing = sys::for_each_number(c"/proc/self/task", |id, _| {
                others += u32::from(id != me);
                if id != me && outcome.is_ok() && !self.parked().any(|parked| parked.registration.id == id) {
                    running = Some(id);
                    outcome = self.ask(id);
                }
            });
            listing.map_err(Obstacle::Failed).and(outcome)?;
            match running {
                None if self.parked().count() == parked_before => return Ok(()),
                Some(id) if Instant::now() > deadline => return Err(Obstacle::Unresponsive(id)),
                _ => EXPECTED.store(others, SeqCst),
            }
            let arrived = ARRIVED.load(SeqCst);
            if arrived < others {
                _ = futex::wait(&ARRIVED, futex::Flags::PRIVATE, arrived, Some(&STOP_POLL));
            }
        }
    }

    fn ask(&mut self, id: i32) -> Result<(), Obstacle> {
        if self.asked.iter().any(|(asked, _)| *asked == id) {
            return Ok(());
        }
        if self.asked.len() == MAX_THREADS {
            return Err(Obstacle::TooMany);
        }
        if self.glibc_action.is_none() {
            let theirs = SignalAction::of(STOP_SIGNAL);
            if theirs.handler <= libc::SIG_IGN || theirs.flags & libc::SA_SIGINFO as usize == 0 {
                return Err(Obstacle::NotGlibc);
            }
            GLIBC_HANDLER.store(theirs.handler, SeqCst);
            let flags = (theirs.flags | libc::SA_RESTART as usize) & !(libc::SA_ONSTACK as usize);
            let (handler, mask) = (handle_signal as *const () as usize, sys::BLOCKED_IN_PAUSE);
            let ours = SignalAction { handler, flags, mask, ..theirs };
            // SAFETY: the handler takes no lock, and returns through glibc's restorer.
            unsafe { ours.install(STOP_SIGNAL) };
            self.glibc_action = Some(theirs);
        }
        self.asked.push((id, Wait::of(id)));
        // SAFETY: it holds only numbers, and the kernel only reads it. A thread that has just ended needs no stopping.
        unsafe {
            let mut info: libc::siginfo_t = mem::zeroed();
            (info.si_signo, info.si_code) = (STOP_SIGNAL, libc::SI_QUEUE);
            let process = std::process::id() as usize;
            _ = syscall(libc::SYS_rt_tgsigqueueinfo, [process, id as usize, STOP_SIGNAL as usize, address(&info)]);
        }
        Ok(())
    }

    fn check(&self, vdso: &Range<usize>, must_all_rest: bool) -> Result<(), Obstacle> {
        let is_fit = |parked: &Parked| match must_all_rest || self.is_left(parked) {
            true => self.wait_of(parked).is_some(),
            // SAFETY: the frame is on the stack of a thread that is stopped.
            false => !vdso.contains(&arch::interruption(unsafe { &*parked.frame }).instruction),
        };
        self.parked().find(|parked| !is_fit(parked)).map_or(Ok(()), |busy| Err(Obstacle::Busy(busy.registration.id)))
    }

    fn parked(&self) -> impl Iterator<Item = &Parked> {
        // SAFETY: each stays where it is until it is released, as `self` is dropped.
        unsafe { iter::successors(PARKED.load(SeqCst).as_ref(), |parked| parked.next.load(SeqCst).as_ref()) }
    }

    fn is_left(&self, parked: &Parked) -> bool {
        self.leave.iter().any(|prefix| parked.registration.name.starts_with(prefix.as_bytes()))
    }

    fn carried(&self) -> impl Iterator<Item = &Parked> {
        self.parked().filter(|parked| !self.is_left(parked))
    }

    pub fn carries_any(&self) -> bool {
        self.carried().next().is_some()
    }

    fn wait_of(&self, parked: &Parked) -> Option<Wait> {
        let (_, seen) = self.asked.iter().find(|(id, _)| *id == parked.registration.id)?;
        // SAFETY: the frame is on the stack of a thread that is stopped.
        let frame = unsafe { &*parked.frame };
        let former = || self.former.iter().find(|(id, _)| *id == parked.registration.id)?.1;
        let is_there = |wait: &Wait| wait.was_interrupted(frame);
        let former = former().filter(is_there);
        seen.filter(is_there).map(|seen| seen.after(former)).or(former).or_else(|| Wait::shown_by(frame))
    }

    /// The thread whose place the restoring one takes. That is the main thread, since a process whose first thread
    /// has ended is of little use.
    pub fn choose_first<'t>(&'t self, capturing: &'t Parked) -> &'t Parked {
        let main = self.carried().find(|parked| parked.registration.id as u32 == std::process::id());
        main.inspect(|main| main.starts.store(ptr::from_ref(capturing).cast_mut(), SeqCst)).unwrap_or(capturing)
    }

    /// Once they have been restarted.
    pub fn new_id_of(&self, old_id: i32, capturing: &Parked) -> Option<i32> {
        let found = self.carried().chain([capturing]).find(|parked| parked.registration.id == old_id);
        found.map(|parked| parked.new_id.load(SeqCst))
    }

    /// Once they have been restarted.
    pub fn note_new_ids(&self, capturing: &Parked) {
        ids::note_restored(self.carried().chain([capturing]).map(|it| (it.registration.id, it.new_id.load(SeqCst))));
    }

    /// The thread pointers of those that were not waiting. It adds none beyond the room that there is.
    pub fn list_running(&self, running: &mut Vec<usize>) {
        let found = self.carried().filter(|parked| self.wait_of(parked).is_none());
        running.extend(found.map(|parked| parked.registration.thread_pointer).take(running.capacity() - running.len()));
    }

    /// Moves the deadlines that these threads have begun to wait for, if those are of the clock that `was_ns` was read
    /// from. The ones that have still not waited stay in the list.
    pub fn move_late_deadlines(&self, running: &mut Vec<usize>, was_ns: i64, jump_ns: i64) {
        running.retain(|thread| {
            let Some(parked) = self.parked().find(|it| it.registration.thread_pointer == *thread) else { return false };
            let Some(wait) = self.wait_of(parked) else { return true };
            // SAFETY: the thread is stopped in this wait.
            unsafe { wait.move_deadline(|deadline_ns| if deadline_ns > was_ns + jump_ns / 2 { jump_ns } else { 0 }) };
            false
        });
    }

    /// Brings the threads back to where they were stopped.
    ///
    /// # Safety
    /// It must be called once, in a restored process.
    pub unsafe fn restart(&mut self, handover: usize, clock_jump_ns: i64) -> io::Result<()> {
        self.clock_jump_ns = Some(clock_jump_ns);
        for parked in self.carried().filter(|parked| parked.starts.load(SeqCst).is_null()) {
            // SAFETY: it was suspended as the image was taken, and is not the thread that started this one.
            unsafe { arch::spawn(parked.context(), handover) }?;
        }
        self.carried().for_each(|parked| parked.wait_while(STOPPED));
        Ok(())
    }
}

impl Drop for Stopped<'_> {
    fn drop(&mut self) {
        let mut next = PARKED.swap(CLOSED, SeqCst);
        if let Some(action) = self.glibc_action {
            // SAFETY: it is what was there before.
            unsafe { action.install(STOP_SIGNAL) };
        }
        let (process, pending) = (std::process::id(), sys::pending_signals());
        // SAFETY: each is valid until it is released, which is the last thing done to it.
        while let Some(parked) = unsafe { next.as_ref() } {
            next = parked.next.load(SeqCst);
            let mut wait = self.wait_of(parked);
            if let Some(wait) = &mut wait {
                // SAFETY: the thread is still stopped, and was in this wait.
                unsafe { wait.continue_in(&mut *parked.frame, self.clock_jump_ns) };
                parked.was_waiting.store(true, SeqCst);
                if parked.registration.id as u32 == process {
                    parked.missed_signals.store(pending, SeqCst);
                }
            }
            self.asked.iter_mut().filter(|(id, _)| *id == parked.registration.id).for_each(|asked| asked.1 = wait);
            parked.set_state(RELEASED);
        }
        *FORMER_WAITS.lock().unwrap_or_else(PoisonError::into_inner) = mem::take(&mut self.asked);
    }
}

fn name_of(thread: i32) -> String {
    sys::read_line(format_args!("/proc/self/task/{thread}/comm"), &mut [0; 32]).unwrap_or_default().into()
}

/// Or else it was only slow, as one is that waits for a disk.
fn is_deaf(thread: i32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/self/task/{thread}/status")).unwrap_or_default();
    sys::hex_field(&status, "SigBlk:").is_some_and(|blocked| blocked & (1 << (STOP_SIGNAL - 1)) != 0)
}
