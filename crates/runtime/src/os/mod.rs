//! Thin wrappers around what Linux offers.

pub mod aio;
pub mod clock;
pub mod process;
pub mod signals;
pub mod threads;

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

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

/// As TCP has lately measured it. Zero until the other side has answered.
pub fn round_trip(tcp: BorrowedFd) -> io::Result<Duration> {
    // SAFETY: the structure is all integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (room, mut size_bytes) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `size_bytes` to `room`, which is that large.
    match unsafe { libc::getsockopt(tcp.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, room, &mut size_bytes) } {
        0 => Ok(Duration::from_micros(info.tcpi_rtt.into())),
        _ => Err(io::Error::last_os_error()),
    }
}
