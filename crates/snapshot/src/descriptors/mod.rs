//! Descriptors are opened again to the same thing under the same number, or else there is no image.

mod channels;
mod inotify;
mod inventory;
mod listings;
mod multicast;
mod named_pipes;
mod reopening;
mod sockets;
pub mod terminals;
mod timers;

use std::os::fd::RawFd;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use self::channels::Watch;
pub use self::inotify::paths::note_watched;
pub use self::inotify::writers::WatchedWrite;
pub use self::inventory::{Inventory, are_duplicates, is_same_file};
pub use self::reopening::Reopened;
use crate::image::FileId;

#[derive(Debug, Serialize, Deserialize)]
pub struct Descriptor {
    number: RawFd,
    closes_on_exec: bool,
    /// As `F_GETFL` gives them.
    flags: u32,
    target: Target,
}

#[derive(Debug, Serialize, Deserialize)]
enum Target {
    /// Whatever the restoring process has under this number.
    Inherited,
    /// Nothing that can be read or written. It only keeps the number from being used again.
    Left,
    /// It shares the offset and flags of an earlier descriptor.
    Duplicate(RawFd),
    File {
        file: FileId,
        offset: u64,
    },
    /// A folder, or a device without state.
    Path(#[serde(with = "crate::stored_path")] PathBuf),
    /// One end of a pipe or a pair of sockets, and what was waiting to be read from it.
    Channel {
        is_pipe: bool,
        other_end: RawFd,
        queued: Vec<u8>,
    },
    EventCounter {
        count: u64,
        is_semaphore: bool,
    },
    Epoll(Vec<Watch>),
    Socket(sockets::Socket),
    /// One end of a pipe whose other end had been closed everywhere.
    EndedPipe {
        queued: Vec<u8>,
    },
    /// One end of a TCP connection within a tree. It comes back on other ports.
    Connection {
        socket: sockets::Socket,
        other_end: RawFd,
        queued: Vec<u8>,
    },
    /// It stands for the process of the tree that had this ID.
    Process(i32),
    Listing(listings::Listing),
    Watcher(inotify::Instance),
    /// It is opened with its watcher.
    Twin,
    Timer(timers::Timer),
    /// A `signalfd`, with its mask.
    Signals(u64),
    OwnProcess,
    /// A file in which the kernel describes the machine or the process. It is of the new ones afterwards.
    Gauge {
        #[serde(with = "crate::stored_path")]
        path: PathBuf,
        offset: u64,
    },
    NamedPipe {
        #[serde(with = "crate::stored_path")]
        path: PathBuf,
        queued: Vec<u8>,
    },
    Terminal(terminals::Terminal),
    /// Of the terminal whose master has this number.
    Slave(RawFd),
}
