//! *Interception* catches every system call of a worker, in every thread, and notes those that no replay would repeat.
//!
//! This is the kernel's *syscall user dispatch*: a call raises SIGSYS instead of being made. Unlike a seccomp filter it
//! needs no privilege, and passes to no child. A call is noted unless one of these holds:
//!
//! - The library that this crate is linked into made it. That is the engine, whose calls are not even caught.
//! - Its thread is [claimed](set_claimed) or [exempted](set_exemption), by somebody who records what it does.
//! - The table says that it is [harmless](Effect::Harmless).
//! - It uses what is installed, a pipe that never left the process, or the standard streams.
//! - The [`Observer`] accounts for it.
//!
//! Clocks are read with no system call. Native code's readings are [recorded](set_clock_recorder) instead.

mod hook_safe;
mod hooks;
mod identity;
#[cfg_attr(all(target_arch = "x86_64", target_env = "gnu"), path = "x86_64/mod.rs")]
#[cfg_attr(not(all(target_arch = "x86_64", target_env = "gnu")), path = "unsupported.rs")]
mod platform;
mod report;

use std::ffi::c_long;

pub use self::hook_safe::{Global, ThreadEnd, forks};
pub use self::hooks::{
    Children, ClockRecorder, Interpreter, Observer, Reading, Rewriter, Verdict, before_affinity_shows,
    before_new_trap_action, set_children, set_clock_recorder, set_interpreter, set_lead_gate, set_lease,
    set_memory_watcher, set_observer, set_output_gate, set_rewriter,
};
pub use self::identity::set_identifier;
#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
pub use self::platform::is_in_installation;
pub use self::platform::{
    POSTPONED_SIGNAL, admit_postponed_signals, adopt_thread, arm, call_if, disarm, exempt, has_postponed_signals,
    hold_handlers, is_accounted_for, is_caught, is_claimed, is_exempt, is_exposed, is_in_handler, is_installed,
    is_recorded_caller, is_rewritten, is_unknown, is_up, mark_as_closed, mark_as_output, mark_as_recorded,
    mark_as_sink, may_use_engine, note_secret, obstacle, prepare, prompt, read_memory, resume_wait, sends_to_client,
    set_claimed, set_exemption, shares_data, start, suspend_watch, synchronise, take_look, take_secret,
    watch_for_secrets,
};
pub use self::report::{
    Cause, cause, count, descriptor_changes, note, set_listener, take, take_descriptor_change, take_draw, take_threads,
};

/// A system call that has been caught.
#[derive(Clone, Copy, Debug)]
pub struct Syscall {
    pub number: c_long,
    pub arguments: [usize; 6],
    /// The address of the next instruction, which is most often in the C library.
    pub caller: usize,
    /// Or exempted, so it will not be noted.
    pub is_claimed: bool,
}

/// What a call has to do with the world outside its process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// It changes only this process, and tells it nothing that a program's answer should rest on.
    Harmless,
    /// It tells the process something, and nobody else could notice.
    Input,
    /// Another process might notice it.
    Change,
}

/// What a call that others might notice can show them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    /// Only that the process has come so far, or what a replay would write afresh.
    Repeatable,
    /// Anything, but only to people.
    Print,
    /// Anything, by a descriptor or a signal. Writes to files are the [`Observer`]'s to cover.
    Message,
    /// Anything, by a file's name or attributes, or by a new process.
    Lasting,
}

/// How a call may show what its process knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Showing {
    /// To people.
    Print,
    /// On a stand-in's connection. That saves nothing until it is closed.
    Send,
    /// In any other way.
    Change,
    /// Perhaps before the gate is asked again, or by no call at all.
    Early,
}

/// How much of what a thread does is somebody else's to account for, whether or not it is claimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum Exemption {
    None,
    /// A shim looks at files for its own records. What it changes may be the program's own request, passed on.
    Inputs,
    /// What a module does as it is loaded is taken to be part of it. Only its changes are [counted](count).
    Loading,
    All,
}
