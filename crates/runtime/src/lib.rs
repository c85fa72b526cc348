//! Drives one node with real sockets, disk, shared memory and worker processes.
//!
//! One thread, in `life`, owns the node and its established connections. Whatever may take long happens on another
//! and reports to the `mailbox`: slow writes in `disk`, spilling and persisting in `blobs`, and handshakes and
//! transfers in `net`.
//!
//! A panic aborts the process. So nothing goes on with a poisoned lock, and `lock().unwrap()` needs no reason.

mod blobs;
mod disk;
mod host;
mod life;
mod log;
mod mailbox;
mod net;
mod options;
mod os;
mod sessions;
#[cfg(test)]
mod tests;
mod tokens;

use host::Host;
use life::{Core, Ending, Life};
pub use options::{Error, Listening, Options};
use upwell_node::{Config, Node};
use upwell_protocol::{DiskImage, Time};

/// Runs a node on this thread until it has drained. SIGTERM or SIGINT, whose handlers it replaces for good, starts
/// that, and a second signal ends the node at once. A panic in any of its
/// threads aborts the process.
pub fn run(options: Options, on_listening: impl FnOnce(Listening)) -> Result<(), Error> {
    drive(options, on_listening, Node::new)
}

fn drive<C: Core>(
    options: Options,
    on_listening: impl FnOnce(Listening),
    mut new_core: impl FnMut(Config, DiskImage, Time) -> C,
) -> Result<(), Error> {
    let _guard = os::threads::AbortOnPanic;
    let mut host = Host::open(options)?;
    on_listening(host.listening.clone());
    os::threads::hurry();
    while let Ending::Restart { reason, legacy } = Life::begin(&mut host, &mut new_core)?.run()? {
        log::log!("node {} starts again: {reason}", host.listening.node);
        host.legacy = legacy;
    }
    Ok(())
}
