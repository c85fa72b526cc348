//! A signal that a descendant sends to its worker is the work item's own doing. Once it has been sent, nothing could
//! tell that.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use libc::*;
use upwell_link::supervisor::HeldCall;
use upwell_proc::number_in;

use crate::traps;

/// The one that this call sends to this process.
pub fn for_worker(call: &HeldCall) -> Option<c_int> {
    let (_, place) = upwell_link::supervisor::SIGNALLERS.iter().find(|(number, _)| *number == call.number)?;
    let (target, own) = (call.arguments[0] as pid_t, std::process::id().cast_signed());
    // SAFETY: it touches no memory.
    let group_of = |process| unsafe { getpgid(process) };
    let is_for_worker = match call.number {
        SYS_pidfd_send_signal => number_in(call.thread, &format!("fdinfo/{target}"), "Pid:") == Some(own),
        SYS_kill if target == 0 => group_of(call.thread) == group_of(0),
        _ => target == own || target == -group_of(0),
    };
    Some(call.arguments[*place] as c_int).filter(|signal| is_for_worker && *signal != 0)
}

/// Just before that is made. `before_end` is called if it will end the process.
pub fn expect(call: &HeldCall, signal: c_int, before_end: impl FnOnce()) {
    const HARMLESS: [c_int; 8] = [SIGCHLD, SIGURG, SIGWINCH, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU];
    number_in(call.thread, "status", "Tgid:").inspect(|sender| traps::note_own_sender(signal, *sender));
    let is_harmless = HARMLESS.contains(&signal) || traps::is_interrupt(signal);
    let is_by_default = !is_harmless && !traps::is_script() && traps::has_default_action(signal);
    if is_by_default || [SIGKILL, SIGSEGV, SIGABRT, SIGBUS, SIGILL, SIGFPE].contains(&signal) {
        before_end();
        upwell_client::last_words::say();
    }
}
