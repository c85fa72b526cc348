//! How a node tells a worker that ends its own process from one that is killed, and which call is to blame. The thread
//! that exits or faults says so first. If that cannot be done, the death is taken for a kill.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{mem, ptr, thread};

use upwell_protocol::session::Op;

use crate::Session;
use crate::threads::context::Contexts;
use crate::threads::exchange::Exchange;
use crate::threads::waiters::Want;

const FAULTS: [libc::c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGABRT, libc::SIGTRAP];
/// The dying thread may hold the session's lock itself.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const WRITE_PAUSE: Duration = Duration::from_micros(200);
/// A process whose memory is damaged may hang in the attempt, and is then ended by an alarm.
const FAULT_TIMEOUT_S: u32 = 5;

/// A process is a worker once in its life.
static SPEAKER: OnceLock<(Arc<Exchange>, Contexts)> = OnceLock::new();
static EARLIER_ACTIONS: OnceLock<[libc::sigaction; FAULTS.len()]> = OnceLock::new();
static IS_OUTSIDE_HISTORY: AtomicBool = AtomicBool::new(false);

/// While it is, the process runs code that no replay repeats. So a crash is not for anything in its input log.
pub fn set_outside_history(is_outside: bool) {
    IS_OUTSIDE_HISTORY.store(is_outside, Relaxed);
}

pub fn is_outside_history() -> bool {
    IS_OUTSIDE_HISTORY.load(Relaxed)
}

pub(super) fn listen(session: &Session) {
    if SPEAKER.set((session.submitter.exchange.clone(), session.submitter.contexts)).is_err() {
        return;
    }
    // SAFETY: all zeros is a valid action, and the handler has the signature that `SA_SIGINFO` calls for.
    EARLIER_ACTIONS.get_or_init(|| unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = handle_fault as *const () as libc::sighandler_t;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_NODEFER | libc::SA_RESETHAND;
        libc::atexit(handle_exit);
        FAULTS.map(|signal| {
            let mut earlier = mem::zeroed();
            libc::sigaction(signal, &action, &mut earlier);
            earlier
        })
    });
}

/// The calling thread is about to end its process. It does nothing in a driver, or in a worker's child.
pub fn say() {
    speak(None);
}

/// Code that exits may be asking for a retry, and counting those in a file. No code asks for a fault.
fn speak(fault: Option<&libc::siginfo_t>) {
    let Some((exchange, contexts)) = SPEAKER.get() else { return };
    let Some(mut state) = exchange.try_lock_for(LOCK_TIMEOUT).filter(|state| state.ending.is_none()) else { return };
    super::shutdown::look_at_children();
    // A thread of an actor's pool acts for no call, but its piece of work is an input stream of one.
    let context = contexts.get();
    let step = context.input_stream.map(|(parent, _)| parent).or(context.step);
    if IS_OUTSIDE_HISTORY.load(Relaxed) {
        for begun in state.session.work().begun() {
            state.session.tell(Some(begun), Op::KeepInputs);
        }
    } else if fault.is_some() && step.is_some_and(|step| state.session.inputs.is_task_with_only_changes(step)) {
        state.session.tell(step, Op::KeepInputs);
    }
    if let Some(when) = step.and_then(|step| state.session.inputs.changes_of(step)) {
        state.session.tell(step, Op::HasChanged(when));
    }
    // SAFETY: the details of such a fault have its address.
    let address = fault.filter(|it| it.si_signo == libc::SIGSEGV && it.si_code > 0).map(|it| unsafe { it.si_addr() });
    if address.zip(state.memory()).is_some_and(|(address, memory)| memory.has_address(address.addr())) {
        state.session.tell(step, Op::WroteToValue);
    }
    state.session.tell(step, Op::Dying);
    // The socket may be full, and the calls that wait for it have returned.
    state.flush();
    while !state.is_met(Want::Written) {
        thread::sleep(WRITE_PAUSE);
        state.try_write();
    }
}

extern "C" fn handle_exit() {
    say();
}

extern "C" fn handle_fault(signal: libc::c_int, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
    let place = FAULTS.iter().position(|fault| *fault == signal);
    // SAFETY: the kernel gives valid details, which name a sender unless the code is positive. `say` is not
    // async-signal-safe, but the process is ending in any case, and the alarm sees to it that it does.
    unsafe {
        if (*info).si_code > 0 || (*info).si_pid() == libc::getpid() {
            libc::signal(libc::SIGALRM, libc::SIG_DFL);
            libc::alarm(FAULT_TIMEOUT_S);
            speak(Some(&*info));
            libc::alarm(0);
        }
        if let Some((actions, place)) = EARLIER_ACTIONS.get().zip(place) {
            libc::sigaction(signal, &actions[place], ptr::null_mut());
        }
        libc::raise(signal);
    }
}
