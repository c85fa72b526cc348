//! Thin wrappers around what Linux offers.

pub mod aio;
pub mod clock;
pub mod heap;
pub mod process;
pub mod signals;
pub mod threads;

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use mio::{Interest, Registry, Token, unix::SourceFd};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::rand::{GetRandomFlags, getrandom};

const FILES_PREPARED_FOR: u64 = 8_192;

/// Reports each time that `source` becomes readable, until it is closed.
pub fn watch(registry: &Registry, source: impl AsFd, token: Token) -> io::Result<()> {
    registry.register(&mut SourceFd(&source.as_fd().as_raw_fd()), token, Interest::READABLE)
}

pub fn random() -> io::Result<u64> {
    let mut bytes = [0; 8];
    rustix::io::retry_on_intr(|| getrandom(&mut bytes, GetRandomFlags::empty()))?;
    Ok(u64::from_le_bytes(bytes))
}

/// The usual limit of 1,024 is less than a busy node's workers and peers. The table of descriptors is grown now too:
/// once a process has threads, each doubling stops the one that asked for tens of milliseconds.
pub fn allow_many_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let last = maximum.unwrap_or(u64::MAX).min(FILES_PREPARED_FOR) - 1;
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), last as i32);
}
