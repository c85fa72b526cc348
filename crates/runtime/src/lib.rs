//! Drives one node with real sockets, disk, shared memory and worker processes.
//!
//! One thread, in `event_loop`, owns the node and its established connections. Whatever may take long happens on
//! another and reports to the `mailbox`: slow writes in `disk`, spilling and persisting in `blobs`, and handshakes and
//! transfers in `net`.
//!
//! The node catches the panics of its shards. Any other aborts the process, so nothing goes on with a poisoned lock,
//! and `lock().unwrap()` needs no reason.

mod appends;
mod blobs;
mod debugging;
mod disk;
mod event_loop;
mod host;
mod log;
mod mailbox;
mod memory;
mod net;
mod options;
mod os;
mod rests;
mod sessions;
mod steal;
#[cfg(test)]
mod tests;
mod timekeeper;
mod tokens;

pub use debugging::{Playback, PlaybackError, Recordings};
pub use disk::{LOG_FOLDER, check_folder, check_format, has_record, is_vacant_folder_of, remove_watermarks};
use event_loop::{Core, Ending, EventLoop};
use host::Host;
pub use memory::{Allocator, Pages, Pin};
pub use options::{Error, Listening, Options};
pub use sessions::WORKER_ENVIRONMENT;
use upwell_node::{Config, Hook, Node};
use upwell_protocol::{DiskImage, Time};

/// Runs a node on this thread until it has drained. SIGTERM or SIGINT, whose handlers it replaces for good, starts
/// that, and a second signal ends the node at once. A panic outside its shards aborts the process.
pub fn run(options: Options, on_listening: impl FnOnce(Listening)) -> Result<(), Error> {
    drive(options, on_listening, Node::new)
}

/// The same, with a [`Hook`] in each of the node's incarnations.
pub fn run_with_hook(options: Options, on_listening: impl FnOnce(Listening), hook: &Hook) -> Result<(), Error> {
    drive(options, on_listening, |config, disk, now| Node::new(config, disk, now).with_hook(hook.clone()))
}

fn drive<C: Core>(
    options: Options,
    on_listening: impl FnOnce(Listening),
    mut new_core: impl FnMut(Config, DiskImage, Time) -> C,
) -> Result<(), Error> {
    let _guard = os::threads::AbortOnPanic;
    let _flush = log::start()?;
    let mut host = Host::open(options)?;
    on_listening(host.listening.clone());
    os::threads::hurry();
    loop {
        let ending = EventLoop::begin(&mut host, &mut new_core)?.run()?;
        match (ending, &host.folder) {
            (Ending::Stop, _) => return Ok(()),
            (Ending::Disown { reason, coordinator }, Some(folder)) => {
                let (node, aside) = (host.listening.node, folder.set_aside(&coordinator)?);
                tracing::warn!(
                    "node {node} starts again with no data: {reason}. What it had is in {}",
                    aside.display()
                );
            }
            (Ending::Restart { reason } | Ending::Disown { reason, .. }, _) => {
                tracing::warn!("node {} starts again: {reason}", host.listening.node);
            }
        }
    }
}
