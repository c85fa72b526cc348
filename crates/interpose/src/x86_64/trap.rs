//! The handler of SIGSYS. It decides what becomes of a call, and has the thread return to a stub that makes it.

use std::ffi::{c_int, c_void};

use libc::{REG_R8, REG_R9, REG_R10, REG_R11, REG_RAX, REG_RCX, REG_RDI, REG_RDX, REG_RIP, REG_RSI, REG_RSP};

use super::stubs::{
    self, BEFORE_CALL, CORRECT, Duties, FOLLOW, Frame, NOTE, OBSERVE, POLLS, SET_DISPATCH, SYSCALL, TRANSFERS, WAKE,
};
use super::thread::Thread;
use super::threads::{self, Start};
use super::{
    children, deadlines, descriptors, interruptions, lead, lease, outputs, sharing, side_stack, signals, table,
    transfers,
};
use crate::hooks::{BEFORE_AFFINITY_SHOWS, BEFORE_NEW_TRAP_ACTION, OBSERVER, REWRITER, memory_watcher};
use crate::{Effect, Exemption, Syscall, Verdict, report};

/// In a signal's details.
pub const OF_DISPATCH: c_int = 2;
const REWRITTEN_PATH_BYTES: usize = 256;
pub const ARGUMENTS: [c_int; 6] = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9];

enum Outcome {
    Done(i64),
    Stub(usize, Duties),
    /// The thread leaves interception, and makes the call again where it was.
    Escape,
}

pub extern "C" fn handle(signal: c_int, info: &mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel gives the context.
    let context = unsafe { &mut *context.cast::<libc::ucontext_t>() };
    if info.si_code != OF_DISPATCH {
        return signals::pass_on(signal, info, context);
    }
    let register = |name: c_int| context.uc_mcontext.gregs[name as usize];
    let (next, stack, thread) = (register(REG_RIP) as usize, register(REG_RSP) as usize, Thread::current());
    let call = Syscall {
        number: (register(REG_RAX) as c_int).into(),
        arguments: ARGUMENTS.map(|name| register(name) as usize),
        caller: next,
        is_claimed: thread.is_exempted(),
    };
    if let Some(frame) = stubs::frame_of(next, stack) {
        let step = if call.number == BEFORE_CALL { correct } else { finish };
        return step(Syscall { number: frame.number, caller: frame.next, ..call }, frame, context);
    }
    let this = next - SYSCALL.len();
    // SAFETY: the thread has just run an instruction of two bytes there. The other such one is `int 0x80`.
    let is_native = unsafe { *std::ptr::with_exposed_provenance::<[u8; 2]>(this) } == SYSCALL;
    let is_followed = is_native && sharing::follow(&call);
    if is_native && sharing::look_at(&call) {
        side_stack::run(context, lead::pass_ahead);
    }
    let mut outcome = if is_native { begin(&call, stack, context) } else { Outcome::Escape };
    match &mut outcome {
        Outcome::Done(result) if is_followed => sharing::finish(&call, *result),
        Outcome::Stub(_, duties) if is_followed => *duties |= FOLLOW,
        _ => {}
    }
    let registers = &mut context.uc_mcontext.gregs;
    match outcome {
        Outcome::Done(result) => registers[REG_RAX as usize] = result,
        Outcome::Stub(stub, duties) => {
            registers[REG_RCX as usize] = next as i64;
            registers[REG_R11 as usize] = duties as i64;
            registers[REG_RIP as usize] = stub as i64;
        }
        Outcome::Escape => {
            threads::escape(stack);
            stubs::dispatch_off();
            thread.leave();
            registers[REG_RIP as usize] = this as i64;
        }
    }
}

fn begin(call: &Syscall, stack: usize, context: &mut libc::ucontext_t) -> Outcome {
    super::secrets::look_at(call);
    super::servers::look_at(call);
    if signals::sets_programs_trap_action(call) {
        BEFORE_NEW_TRAP_ACTION.get().and_then(|listener| side_stack::run(context, listener));
    }
    if table::shows_affinity(call) {
        BEFORE_AFFINITY_SHOWS.get().and_then(|listener| side_stack::run(context, listener));
    }
    if let Some(result) = memory_watcher().and_then(|watch| side_stack::run(context, || watch(call))?) {
        return Outcome::Done(result);
    }
    let answer = match call.number {
        libc::SYS_rt_sigreturn => {
            signals::before_return(stack);
            return Outcome::Stub(stubs::for_return_from_signal(), 0);
        }
        libc::SYS_getpid | libc::SYS_getppid | libc::SYS_gettid
            if !super::libraries::is_c_librarys_own(call.caller) =>
        {
            crate::identity::IDENTIFIER.get().map(|answer| answer(call))
        }
        libc::SYS_rt_sigprocmask => signals::set_mask(call, context),
        libc::SYS_rt_sigaction => signals::set_action(call),
        libc::SYS_sigaltstack if !signals::leaves_room(call, context) => return Outcome::Escape,
        libc::SYS_prctl if call.arguments[0] as u32 as usize == SET_DISPATCH => return Outcome::Escape,
        // Nothing sees what a ring does, and no image holds one. Libraries do without, as they must in most containers.
        libc::SYS_io_uring_setup if !call.is_claimed => Some(-libc::ENOSYS as i64),
        _ => None,
    };
    if let Some(result) = answer {
        return Outcome::Done(result);
    }
    let (start, thread) = (Start::of(call), Thread::current());
    let effect = if start.as_ref().is_some_and(Start::is_thread) { Effect::Harmless } else { call.effect() };
    let mut duties = match consult(call, effect, context) {
        Ok(duties) => duties,
        Err(result) => return Outcome::Done(result),
    };
    if duties & NOTE != 0 {
        report::note_at(call.number, call.caller, stack);
    }
    if let Some(start) = start {
        return side_stack::run(context, || start.stub(call, stack))
            .flatten()
            .map_or(Outcome::Escape, |stub| Outcome::Stub(stub, 0));
    }
    let may_rest = !call.is_claimed && !thread.is_in_handler.get() && table::may_rest(call);
    if let Some(observer) = OBSERVER.get().filter(|observer| may_rest && observer.minds_wait(call)) {
        side_stack::run(context, || observer.before_wait());
    }
    if thread.is_foreign.get() && !call.is_claimed && table::may_rest(call) {
        threads::handle_rest(thread, stack);
        duties |= WAKE;
    }
    if deadlines::corrected(call, thread).is_some()
        || deadlines::countdown(call).is_some()
        || children::is_wait(call)
        || transfers::control_room(call).is_some()
    {
        duties |= CORRECT;
    }
    Outcome::Stub(stubs::for_call(), duties | interruptions::stamp(call.number, call.arguments))
}

/// Calls the hooks. The error is the call's result, if it is not to be made.
fn consult(call: &Syscall, effect: Effect, context: &libc::ucontext_t) -> Result<Duties, i64> {
    let (thread, names_file) = (Thread::current(), table::names_file(call));
    if ((names_file || effect == Effect::Change) && !table::keeps_descriptors(call)) || table::sets_limit(call) {
        report::DESCRIPTOR_CHANGES.fetch_add(1, std::sync::atomic::Ordering::SeqCst);
    }
    if !names_file && effect == Effect::Harmless && call.processes().is_empty() {
        return Ok(0);
    }
    let ask = || {
        let (mut rewritten, mut buffer) = (*call, [0; REWRITTEN_PATH_BYTES]);
        REWRITER.get().inspect(|rewrite| rewrite(&mut rewritten, &mut buffer));
        let (is_rewritten, call) = (rewritten.arguments != call.arguments, &rewritten);
        lead::pass_early(call, effect);
        let observer = OBSERVER.get().filter(|_| names_file);
        let observed = observer.map_or(Verdict::Unknown, |observer| observer.before(call));
        if let Verdict::Answer(result) = observed {
            return Err(result);
        }
        let listener = observer.filter(|observer| observer.wants_result(call));
        let answer = |result| Err(listener.map_or(result, |observer| observer.after(call, result)));
        let before_repeatable = || {
            if !call.is_claimed && observed == Verdict::Unknown {
                report::count_one();
                // A process writes there as it aborts, and one that went on from an output snapshot just here would
                // too.
                let is_to_standard_error = call.arguments[0] as c_int == libc::STDERR_FILENO;
                (!is_to_standard_error).then(|| outputs::pass_gate(call));
            }
        };
        let judged = descriptors::judge(call, before_repeatable);
        let duties = match (observed, judged) {
            (_, Verdict::Answer(result)) => return answer(result),
            (Verdict::Unknown, Verdict::Unknown) => {
                handle_unknown(call, if is_rewritten { call.effect() } else { effect }, thread)
            }
            _ => 0,
        };
        lead::pass(call, effect, judged == Verdict::Accounted);
        if is_rewritten || lease::can_fence(call) {
            let (is_noted, stack) = (duties & NOTE != 0, context.uc_mcontext.gregs[REG_RSP as usize] as usize);
            is_noted.then(|| report::note_at(call.number, call.caller, stack));
            // SAFETY: it is the program's own call, as the engine would have it.
            let result = unsafe { call.perform() };
            report::IS_NOTED.fetch_or(is_noted, std::sync::atomic::Ordering::SeqCst);
            return answer(result);
        }
        lease::check(call, effect);
        Ok(duties | if listener.is_some() { OBSERVE } else { 0 })
    };
    let outcome = side_stack::run(context, ask).unwrap_or(Err(-libc::ENOMEM as i64));
    if call.number == libc::SYS_close_range {
        descriptors::forget_range(call); // With those that the rewriter has closed itself.
    }
    outcome
}

fn handle_unknown(call: &Syscall, effect: Effect, thread: &Thread) -> Duties {
    let is_change = || effect == Effect::Change && !descriptors::only_reads_file(call);
    match thread.exemption.get() {
        _ if effect == Effect::Harmless || thread.is_claimed.get() => return 0,
        Exemption::All => return 0,
        Exemption::Loading => {
            is_change().then(report::count_one);
            return 0;
        }
        Exemption::Inputs if !is_change() => return 0,
        Exemption::Inputs | Exemption::None => {}
    }
    if descriptors::draws_entropy(call) {
        return NOTE | stubs::DRAW;
    }
    is_change().then(|| outputs::pass_gate(call));
    NOTE
}

/// The stub is about to make the call.
fn correct(call: Syscall, frame: &mut Frame, context: &mut libc::ucontext_t) {
    let place = frame.deadline.as_ptr().expose_provenance() as i64;
    let registers = &mut context.uc_mcontext.gregs;
    (frame.replaced, frame.control_bytes) = (Default::default(), transfers::control_room(&call).unwrap_or(0));
    if let Some((argument, deadline)) = deadlines::corrected(&call, Thread::current()) {
        frame.deadline = deadline;
        frame.replace(registers, argument, place);
    } else if let Some(wait) = deadlines::countdown(&call) {
        (frame.number, frame.deadline) = (wait.number, wait.length);
        frame.replace(registers, wait.argument, place);
        frame.replace(registers, wait.argument + 1, if wait.is_next_the_same { place } else { 0 });
    }
}

/// The call has returned to its stub.
fn finish(mut call: Syscall, frame: &mut Frame, context: &mut libc::ucontext_t) {
    if frame.duties & CORRECT != 0 {
        let was_changed = frame.replaced[0].is_some();
        for (argument, value) in std::mem::take(&mut frame.replaced).into_iter().enumerate() {
            let register = &mut context.uc_mcontext.gregs[ARGUMENTS[argument] as usize];
            *register = value.unwrap_or(*register);
            call.arguments[argument] = *register as usize;
        }
        if children::is_wait(&call) {
            children::finish_wait(&call, was_changed, frame, &mut context.uc_mcontext.gregs);
        }
    }
    let was_interrupted = frame.duties & (POLLS | TRANSFERS) != 0;
    if frame.duties & POLLS != 0 {
        interruptions::end_poll(frame);
    }
    if frame.duties & TRANSFERS != 0 {
        transfers::go_on(call.arguments, frame, &mut context.uc_mcontext.gregs);
        call.number = frame.number;
    }
    if was_interrupted && frame.duties & stubs::AGAIN != 0 {
        return;
    }
    let may_rest = table::may_rest(&call);
    if frame.duties & WAKE != 0 && may_rest && frame.result != -libc::EINTR as i64 {
        threads::handle_wake(Thread::current(), std::ptr::from_mut(frame).addr());
    }
    if let Some(observer) = OBSERVER.get().filter(|_| frame.duties & OBSERVE != 0) {
        match side_stack::run(context, || observer.after(&call, frame.result)) {
            Some(result) => frame.result = result,
            None => report::note(&call),
        }
    }
    if frame.duties & FOLLOW != 0 && !may_rest {
        sharing::finish(&call, frame.result);
    }
}
