//! The only code that knows the processor. On any other, images are declined before they come to need it.

#[cfg_attr(all(target_arch = "x86_64", target_env = "gnu"), path = "x86_64.rs")]
#[cfg_attr(not(all(target_arch = "x86_64", target_env = "gnu")), path = "unsupported.rs")]
mod native;
mod registers;

pub use native::*;
pub use registers::*;

/// A system call's number, and then its arguments.
pub type Call = [usize; 7];

/// Where a translator has its pairs of a known ID and a present one. A zero ends them.
pub const TRANSLATOR_TABLE: usize = 4096;

/// What a process exits with if a restore fails once its old memory is gone.
pub const SWITCH_FAILED: i32 = 86;

/// Where a thread goes on from: the stack on which `suspend` left its registers, and its thread-local storage.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Context {
    pub stack: usize,
    pub thread_pointer: usize,
}

/// What a signal found a thread doing.
#[derive(Clone, Copy, Debug)]
pub struct Interruption {
    pub instruction: usize,
    pub stack: usize,
    /// Of the system call that it has just left, if it has.
    pub result: isize,
}

/// What a child's sequel is to do.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct SequelFrame {
    /// Where the program goes on. It is zero while the sequel is free.
    pub back: usize,
    /// As the program made it.
    pub whole: Call,
    pub rest: Call,
    /// Bytes or messages, before `rest`.
    pub moved: usize,
    /// The result if a wait for the socket comes first, and is in vain.
    pub timed_out: isize,
    /// For how long the call had been waiting, and when that was.
    pub waited_ns: i64,
    pub noted_ns: i64,
    /// These three are for arguments to point to. A vector of buffers follows the frame.
    pub timeout: [i64; 2],
    pub poll: usize,
    pub message: [usize; 7],
    /// The room that a `recvmsg` has for ancillary data, and where the program is told how much of that the rest used.
    pub control_bytes: usize,
    pub control_report: usize,
}
