//! The program that a session lives in.

use crate::Error;

/// What a session needs from the program that calls it, such as an interpreter with a lock and signal handlers. None of
/// these is called while the session holds a lock.
pub trait Host {
    /// Runs something that may take a while.
    fn block<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        work()
    }

    /// Whether this thread's waits should pause now and then for [`Host::check_interrupt`].
    fn is_interruptible(&self) -> bool {
        false
    }

    /// Stands for the calls that this thread is inside, as it makes a submission. It is the same in every process.
    fn stack(&self, _label: &str) -> u64 {
        0
    }

    fn check_interrupt(&self) -> Result<(), Error> {
        Ok(())
    }
}

/// The host of a plain Rust program.
#[derive(Clone, Copy, Debug)]
pub struct Plain;

impl Host for Plain {}
