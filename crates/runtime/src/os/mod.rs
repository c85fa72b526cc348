//! Thin wrappers around what Linux offers.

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

/// Reports each time that `source` becomes readable, until it is closed.
pub fn watch(registry: &Registry, source: impl AsFd, token: Token) -> io::Result<()> {
    registry.register(&mut SourceFd(&source.as_fd().as_raw_fd()), token, Interest::READABLE)
}

pub fn random() -> io::Result<u64> {
    let mut bytes = [0; 8];
    rustix::io::retry_on_intr(|| getrandom(&mut bytes, GetRandomFlags::empty()))?;
    Ok(u64::from_le_bytes(bytes))
}

/// The usual limit of 1,024 is less than a busy node's workers and peers.
pub fn allow_many_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
