//! For a platform that has no interception. Threads can still be claimed, since the engine's other hooks ask.

use std::cell::Cell;
use std::ffi::c_long;
use std::io;

use crate::per_thread;
use crate::{Effect, Exemption, Syscall};

const OBSTACLE: &str = "that needs x86-64 and glibc";

per_thread! {
    static IS_CLAIMED: Cell<bool> = const { Cell::new(false) };
}

pub fn obstacle() -> Option<&'static str> {
    Some(OBSTACLE)
}

pub fn prepare(_interpreter: usize, _installed: &[&[u8]]) -> io::Result<()> {
    Err(io::Error::new(io::ErrorKind::Unsupported, OBSTACLE))
}

pub fn is_installed(_path: &std::ffi::CStr) -> bool {
    false
}

pub fn is_up() -> bool {
    false
}

pub fn is_caught() -> bool {
    false
}

pub fn start() {}

pub fn synchronise<T>(_has_deadline: bool, work: impl FnOnce() -> T) -> T {
    work()
}

pub fn exempt<T>(work: impl FnOnce() -> T) -> T {
    work()
}

pub fn mark_as_closed(_descriptor: i32) {}

pub fn mark_as_output(_descriptor: i32) {}

pub fn mark_as_sink(_descriptor: i32) {}

pub fn adopt_thread() {}

pub fn is_unknown(_descriptor: i32) -> bool {
    true
}

pub fn is_rewritten(_descriptor: i32) -> bool {
    false
}

pub fn is_accounted_for(_descriptor: i32) -> bool {
    false
}

/// # Safety
/// The call must be sound with these arguments.
pub unsafe fn call_if(number: c_long, arguments: &[usize; 6], condition: extern "C" fn() -> bool) -> Option<i64> {
    let [a, b, c, d, e, f] = *arguments;
    // SAFETY: the caller's promise.
    let result = condition().then(|| unsafe { libc::syscall(number, a, b, c, d, e, f) })?;
    Some(if result == -1 { -i64::from(io::Error::last_os_error().raw_os_error().unwrap_or(libc::EIO)) } else { result })
}

pub fn arm() {}

pub fn disarm() {}

pub fn watch_for_secrets(_: bool) {}

pub fn suspend_watch(_: bool) {}

pub fn note_secret() {}

pub fn sends_to_client(_: &crate::Syscall) -> Option<bool> {
    None
}

pub fn is_exposed() -> bool {
    true
}

pub fn shares_data() -> bool {
    true
}

pub fn take_look() -> bool {
    false
}

pub fn take_secret() -> bool {
    true
}

pub fn is_exempt() -> bool {
    false
}

pub fn prompt(_thread: i32) {}

pub fn hold_handlers(_are_held: bool) -> bool {
    false
}

pub fn resume_wait(_: &mut libc::ucontext_t) {}

pub const POSTPONED_SIGNAL: usize = usize::MAX;

pub fn admit_postponed_signals() {}

pub fn has_postponed_signals() -> bool {
    false
}

pub fn may_use_engine() -> bool {
    true
}

pub fn is_in_handler() -> bool {
    false
}

pub fn is_recorded_caller(_: usize) -> bool {
    false
}

pub fn is_claimed() -> bool {
    IS_CLAIMED.get()
}

pub fn set_claimed(is_claimed: bool) -> bool {
    IS_CLAIMED.replace(is_claimed)
}

pub fn set_exemption(_exemption: Exemption) -> Exemption {
    Exemption::None
}

pub fn mark_as_recorded(_descriptor: i32, _with_writes: bool) {}

pub fn read_memory(_address: usize, _out: &mut [u8]) -> usize {
    0
}

pub fn name_of(_number: c_long) -> Option<&'static str> {
    None
}

impl Syscall {
    pub fn processes(&self) -> &'static [usize] {
        &[]
    }

    pub fn path(&self) -> Option<usize> {
        None
    }

    pub fn effect(&self) -> Effect {
        Effect::Change
    }

    /// # Safety
    /// None is ever caught here.
    pub unsafe fn perform(&self) -> i64 {
        -i64::from(libc::ENOSYS)
    }
}
