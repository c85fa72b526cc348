//! How any number of threads share one session: who sleeps on the socket, who wakes whom, and what each is doing.

pub mod alarm;
pub mod context;
pub mod exchange;
pub mod fork;
pub mod host;
pub mod io_thread;
pub mod mutex;
pub mod waiters;
