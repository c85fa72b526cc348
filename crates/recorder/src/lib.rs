//! The native half of a worker's recorder: it logs what a replay can repeat, and notices what it cannot.
//!
//! `inputs` records a step's reads, `files` and `claims` its changes to files, and `task_turns` the order of its
//! threads. `nondeterminism` notices the rest, and holds outputs back until the process is saved. They call each other,
//! and share the other modules, which are their dealings with the interpreter.
//!
//! The `python` crate exports these classes and functions, and `python/upwell/_native.pyi` documents them. The unit tests
//! are linked without an interpreter, so they can reach only code that calls none.

pub mod claims;
pub mod files;
pub mod host;
pub mod ids;
pub mod inputs;
pub mod nondeterminism;
pub mod pending_calls;
pub mod preemption;
pub mod restored_threads;
pub mod sets;
pub mod simple;
pub mod source;
pub mod task_turns;
pub mod traps;
pub mod vectorcall;
