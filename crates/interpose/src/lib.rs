//! The *net*: it catches every system call of a worker, in every thread, and notes those that no replay would repeat.
//!
//! This is the kernel's *syscall user dispatch*: a call raises SIGSYS instead of being made. Unlike a seccomp filter it
//! needs no privilege, and passes to no child. A call is noted unless one of these holds:
//!
//! - The library that this crate is linked into made it. That is the engine, whose calls are not even caught.
//! - Its thread is [claimed](set_claimed), by somebody who records what it does.
//! - The table says that it is [harmless](Effect::Harmless).
//! - It uses what is installed, a pipe that never left the process, or the standard streams.
//! - The [`Observer`] accounts for it.
//!
//! Clocks are read with no system call. Native code's readings are [recorded](set_clock_recorder) instead.

mod hooks;
#[cfg_attr(all(target_arch = "x86_64", target_env = "gnu"), path = "x86_64/mod.rs")]
#[cfg_attr(not(all(target_arch = "x86_64", target_env = "gnu")), path = "unsupported.rs")]
mod platform;
mod report;

use std::ffi::c_long;

pub use self::hooks::{Observer, Reading, Verdict, set_before_outside_change, set_clock_recorder, set_observer};
pub use self::platform::{
    arm, disarm, exempt, is_claimed, is_up, obstacle, prepare, read_memory, set_claimed, set_loading, start,
};
pub use self::report::{Cause, cause, count, note, set_listener, take};

/// A system call that has been caught.
#[derive(Clone, Copy, Debug)]
pub struct Syscall {
    pub number: c_long,
    pub arguments: [usize; 6],
    /// The address of the next instruction, which is most often in the C library.
    pub caller: usize,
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
