//! Finds the calls that could show what their process knows, whoever accounts for them, and has each wait for the log.

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use libc::*;

use super::{descriptors, lease, libraries, outputs, servers, sharing, sys};
use crate::hooks::LEAD_GATE;
use crate::{Effect, Showing, Syscall};

/// `is_accounted` if no replay would mind it.
pub fn pass(call: &Syscall, effect: Effect, is_accounted: bool) {
    if let Some(hold) = LEAD_GATE.get().filter(|_| effect == Effect::Change) {
        showing_of(call, is_accounted).into_iter().for_each(hold);
    }
}

/// Ahead of the observer, which may make a change to a file or take a lock by itself.
pub fn pass_early(call: &Syscall, effect: Effect) {
    if super::threads::Start::of(call).is_some_and(|it| !it.is_thread()) {
        sharing::expect_child();
    }
    let is_lock = [SYS_flock, SYS_fcntl].contains(&call.number);
    if effect == Effect::Change
        && (is_lock || lease::may_change_file(call))
        && showing_of(call, false) == Some(Showing::Change)
    {
        pass_ahead();
    }
}

pub fn pass_ahead() {
    LEAD_GATE.get().inspect(|hold| hold(Showing::Early));
}

/// By the time of its system call, glibc has locked the heap.
pub fn pass_fork() {
    sharing::expect_child();
    LEAD_GATE.get().inspect(|hold| hold(Showing::Change));
}

fn showing_of(call: &Syscall, is_accounted: bool) -> Option<Showing> {
    let is_send = call.number == SYS_connect || sharing::is_send(call);
    match outputs::written_descriptor(call).or(is_send.then_some(call.arguments[0])) {
        Some(descriptor) if descriptors::stays_here(descriptor) => None,
        Some(_) if is_c_librarys_complaint(call) => None,
        Some(descriptor) if descriptors::is_output(descriptor) => Some(Showing::Print),
        Some(descriptor) if is_followed_or_claimed(call, descriptor) => Some(Showing::Send),
        Some(_) => Some(Showing::Change),
        None if call.number == SYS_clone && call.arguments[0] & CLONE_VM as usize == 0 => None,
        None => (!is_accounted && !descriptors::only_reads_file(call)).then_some(Showing::Change),
    }
}

/// Whether it is a connection, and a stand-in's. The engine's own sockets are pairs.
fn is_followed_or_claimed(call: &Syscall, descriptor: usize) -> bool {
    descriptors::is_followed(descriptor) || (call.is_claimed && servers::is_of_network(descriptor))
}

/// As of a damaged heap, with a lock that a hook may need. Its first part is a text of the library's own.
fn is_c_librarys_complaint(call: &Syscall) -> bool {
    let is_its_own = |[text]: [usize; 1]| libraries::get().c.whole.contains(&text);
    call.number == SYS_writev && sys::read_words(call.arguments[1]).is_some_and(is_its_own)
}
