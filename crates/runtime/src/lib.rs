//! Drives one node with real sockets, disk, shared memory and worker processes.

mod options;

pub use options::{Error, Listening, Options};

/// Runs a node in the foreground until SIGTERM or SIGINT.
pub fn run(_options: Options, _on_listening: impl FnOnce(Listening)) -> Result<(), Error> {
    todo!()
}
