//! An output snapshot needs the interpreter, which a library may keep while it waits for the very thread that is about
//! to write. That waiting thread is then made to [lend](loans) the interpreter out. So is one that computes with it for
//! long.

use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::thread;

use libc::{FUTEX_CMD_MASK, FUTEX_PRIVATE_FLAG, FUTEX_WAIT, FUTEX_WAKE, SYS_futex};
use rustix::thread::gettid;
use upwell_interpose::Syscall;

use super::loans::{self, Permit};
use super::output_snapshots;

/// The value of one of the C library's locks while it is waited for. That may be the allocator's, with the interpreter
/// in the middle of anything. But the allocator's is never held for long.
const CONTENDED: u32 = 2;
const USUAL_TICKS: usize = 500;
const ALLOCATORS_TICKS: usize = 5000;

/// Threads that are waiting for an output snapshot.
static BORROWERS: AtomicU32 = AtomicU32::new(0);
/// This work item has kept the interpreter from one for a while.
static IS_KEPT: AtomicBool = AtomicBool::new(false);
/// The lock for which a thread has waited so long with the interpreter.
static LONG_LOCK: AtomicUsize = AtomicUsize::new(0);
/// How many waits have begun with the interpreter.
static WAITS: AtomicUsize = AtomicUsize::new(0);
/// The futex on which a thread last waited with the interpreter.
static FUTEX: AtomicUsize = AtomicUsize::new(0);
/// The thread that last waited with it in any other way.
static WAITER: AtomicI32 = AtomicI32::new(0);

/// While it lasts, its thread needs the interpreter to be free.
pub struct Borrower {
    _permit: Option<Permit>,
}

impl Borrower {
    pub fn begin() -> Self {
        BORROWERS.fetch_add(1, SeqCst);
        IS_KEPT.load(SeqCst).then(demand);
        Borrower { _permit: Permit::begin() }
    }
}

impl Drop for Borrower {
    fn drop(&mut self) {
        BORROWERS.fetch_sub(1, SeqCst);
    }
}

pub fn end_task() {
    IS_KEPT.store(false, SeqCst);
}

/// Returns what to call at each tick of a wait for the interpreter.
pub fn watch() -> impl FnMut() {
    let (mut ticks, mut still_ticks, mut waits) = (0, 0, WAITS.load(SeqCst));
    move || {
        ticks += 1;
        still_ticks = if std::mem::replace(&mut waits, WAITS.load(SeqCst)) == waits { still_ticks + 1 } else { 0 };
        if still_ticks == ALLOCATORS_TICKS {
            LONG_LOCK.store(FUTEX.load(SeqCst), SeqCst);
            (!demand()).then(|| LONG_LOCK.store(0, SeqCst));
        } else if ticks == USUAL_TICKS {
            demand();
        } else if ticks >= ALLOCATORS_TICKS && ticks % USUAL_TICKS == 0 {
            prompt_holder();
        }
    }
}

/// It is running, or else was the last to wait.
fn prompt_holder() {
    for id in upwell_proc::threads("self").filter(|id| *id != gettid().as_raw_pid()) {
        if upwell_proc::Stat::of_thread("self", id).is_ok_and(|it| it.state() == 'R') || id == WAITER.load(SeqCst) {
            upwell_interpose::prompt(id);
        }
    }
}

/// Returns whether a thread was waiting. Whoever waits on a futex must allow for being woken in vain. It then waits
/// again, and so comes to [`is_due`].
fn demand() -> bool {
    IS_KEPT.store(true, SeqCst);
    // SAFETY: it touches no memory.
    let wake = |operation: i32| unsafe { libc::syscall(SYS_futex, FUTEX.load(SeqCst), operation, i32::MAX) } > 0;
    wake(FUTEX_WAKE) | wake(FUTEX_WAKE | FUTEX_PRIVATE_FLAG)
}

/// For a thread that is about to wait.
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "no other processor has interception"))]
pub fn is_due(call: &Syscall) -> bool {
    let [address, operation, value, ..] = call.arguments;
    let is_futex = call.number == SYS_futex;
    let is_lock = is_futex && operation as i32 & FUTEX_CMD_MASK == FUTEX_WAIT && value as u32 == CONTENDED;
    if !loans::has_interpreter() {
        return false;
    }
    is_futex.then(|| FUTEX.store(address, SeqCst));
    WAITS.fetch_add(1, SeqCst);
    WAITER.store(if is_futex { 0 } else { gettid().as_raw_pid() }, SeqCst);
    IS_KEPT.load(SeqCst) && (!is_lock || address == LONG_LOCK.load(SeqCst)) && BORROWERS.load(SeqCst) > 0
}

#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code, reason = "no other processor has interception"))]
pub fn lend() {
    output_snapshots::without_interpreter(|| {
        while BORROWERS.load(SeqCst) > 0 {
            thread::sleep(output_snapshots::TICK);
        }
    });
}
