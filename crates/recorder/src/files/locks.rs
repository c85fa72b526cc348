//! Follows the system calls that take and give up locks on files, for the sake of their [`reservations`].

#![allow(non_upper_case_globals, reason = "they are the C library's names")]

use std::os::fd::RawFd;
use std::process;

use libc::*;
use upwell_files::entries::Request;
use upwell_interpose::Syscall;

use super::calls::{self, ByDescriptor};
use super::reservations::{self, Finding, Lock, Scope};
use super::{opened, output_snapshots, predecessors};

/// With whether it asks for an exclusive lock.
fn scope_of((number, [kind, start, length]): Request, descriptor: RawFd) -> (Scope, bool) {
    if number == SYS_flock {
        return (Scope::File, kind as c_int & LOCK_EX != 0);
    }
    let origin = match c_int::from((kind >> 16) as u16) {
        SEEK_CUR => rustix::fs::tell(opened::borrow(descriptor)).ok(),
        SEEK_END => opened::stamp_at(descriptor).map(|(size_bytes, _)| size_bytes),
        _ => None,
    };
    let one = origin.unwrap_or(0).wrapping_add(start);
    let other = if length == 0 { u64::MAX } else { one.wrapping_add(length) };
    (Scope::Bytes { start: one.min(other), end: one.max(other) }, c_int::from(kind as u16) == F_WRLCK)
}

pub fn is_unlocking((number, [kind, ..]): Request) -> bool {
    if number == SYS_flock { kind as c_int & LOCK_UN != 0 } else { c_int::from(kind as u16) == F_UNLCK }
}

fn undoing((number, [kind, start, length]): Request) -> Request {
    (number, [if number == SYS_flock { LOCK_UN as u64 } else { kind & !0xffff | F_UNLCK as u64 }, start, length])
}

pub fn is_taking(call: &Syscall) -> bool {
    matches!(calls::by_descriptor(call), ByDescriptor::Lock { .. }) && !is_unlocking(calls::request_of(call))
}

/// For a call that has asked for a lock. Returns what the program is to be told in place of its `result`.
///
/// The `session` is 0 if native code has none, and `None` for a stand-in or the engine.
pub fn handle_result(call: &Syscall, result: i64, session: Option<u64>) -> i64 {
    let (request, descriptor) = (calls::request_of(call), call.arguments[0] as RawFd);
    let (scope, is_exclusive) = scope_of(request, descriptor);
    let is_whole = matches!(scope, Scope::File | Scope::Bytes { start: 0, end: u64::MAX });
    let is_followed = is_whole && output_snapshots::gate().is_some();
    let is_refused = is_followed && [EWOULDBLOCK, EACCES].contains(&(-result as c_int));
    if result != 0 && !(is_refused && predecessors::outwait(descriptor, || calls::perform(call) == 0)) {
        return result;
    }
    // A reader must leave the file's dates as they are.
    (is_followed && is_exclusive).then(|| predecessors::note_lock(descriptor));
    handle_taken(call, session)
}

/// Returns its result, once no other work item has that lock reserved.
fn handle_taken(call: &Syscall, session: Option<u64>) -> i64 {
    let (request, descriptor) = (calls::request_of(call), call.arguments[0] as RawFd);
    let (scope, _) = scope_of(request, descriptor);
    let let_go = || _ = calls::try_lock(undoing(request), descriptor);
    let waits = calls::by_descriptor(call) != (ByDescriptor::Lock { waits: false });
    loop {
        match reservations::look(descriptor, scope, session.is_none(), let_go) {
            Finding::Free | Finding::Orphaned => break,
            Finding::Overdue => return -i64::from(ENOLCK),
            Finding::Yielded { is_held: true } if !waits => return -i64::from(EWOULDBLOCK),
            Finding::Yielded { .. } => {}
        }
        let take = || output_snapshots::without_interpreter(|| calls::perform(call));
        if let Some(error @ ..0) = std::iter::repeat_with(take).find(|result| *result != -i64::from(EINTR)) {
            reservations::handle_refusal();
            return error;
        }
    }
    session.filter(|_| output_snapshots::gate().is_some()).inspect(|session| note(request, descriptor, *session));
    0
}

/// For a request of native code's that has succeeded.
pub fn note(request: Request, descriptor: RawFd, session: u64) {
    let (scope, is_exclusive) = scope_of(request, descriptor);
    // Those who use a table of locks may each hold a byte of it, which only shows that they are alive.
    let is_sign_of_life = scope == Scope::Bytes { start: process::id().into(), end: u64::from(process::id()) + 1 };
    if is_exclusive && !is_sign_of_life {
        reservations::add(descriptor, scope, session);
    }
    matches!(scope, Scope::Bytes { end, .. } if end != u64::MAX).then(|| super::shared_mutexes::note_table(descriptor));
}

/// Ahead of a request that may give up some.
pub fn begin_unlocking(request: Request, descriptor: RawFd) -> Vec<Lock> {
    let (scope, is_exclusive) = scope_of(request, descriptor);
    reservations::begin_release(|it| !is_exclusive && it.scope.overlaps(scope) && is_by(it, descriptor))
}

/// Ahead of any call on a descriptor.
pub fn begin_release(call: &Syscall) -> Vec<Lock> {
    let descriptor = call.arguments[0] as RawFd;
    match calls::by_descriptor(call) {
        _ if descriptor < 0 || upwell_interpose::is_in_handler() => Vec::new(),
        ByDescriptor::Lock { .. } if reservations::has_locks() => begin_unlocking(calls::request_of(call), descriptor),
        ByDescriptor::Close => {
            super::shared_mutexes::forget_table(descriptor);
            let release = || reservations::begin_release(|it| it.descriptor == descriptor);
            reservations::has_locks().then(release).unwrap_or_default()
        }
        _ => Vec::new(),
    }
}

/// For a descriptor with locks, whose reservations can be ended only while it is open.
pub fn close(call: &Syscall, released: &[Lock], is_logged: bool) -> i64 {
    if !is_logged && !call.is_claimed {
        super::covered::cover_closing(call);
        upwell_interpose::note(call);
    }
    upwell_interpose::mark_as_closed(call.arguments[0] as RawFd);
    reservations::end_release(released, || calls::perform(call))
}

/// A lock on bytes is the process's, whichever of the file's descriptors names it.
fn is_by(lock: &Lock, descriptor: RawFd) -> bool {
    let inode = |descriptor| rustix::fs::fstat(opened::borrow(descriptor)).map(|it| (it.st_dev, it.st_ino));
    lock.descriptor == descriptor || (lock.scope != Scope::File && inode(lock.descriptor) == inode(descriptor))
}
