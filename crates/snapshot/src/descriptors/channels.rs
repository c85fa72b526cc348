//! Pipes, socket pairs, event counters and `epoll` sets that lead nowhere outside the process, as an event loop's do.

use std::io;
use std::os::fd::RawFd;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionread, read, write};
use rustix::net::sockopt::{Timeout, socket_timeout, socket_type};
use rustix::net::{
    AddressFamily, RecvFlags, SocketAddrAny, SocketFlags, SocketType, getpeername, getsockname, netlink, recv,
    socket_with,
};
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with, tee};
use serde::{Deserialize, Serialize};

use crate::sys::{borrow, field, hex_field};

/// A descriptor in an `epoll` set.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Watch {
    pub number: RawFd,
    pub events: u32,
    pub data: u64,
    pub inode: u64,
}

pub fn watches(info: &str) -> Option<Vec<Watch>> {
    let parse = |line| {
        let (number, events) = (field(line, "tfd:")?.parse().ok()?, hex_field(line, "events:")? as u32);
        Some(Watch { number, events, data: hex_field(line, "data:")?, inode: hex_field(line, "ino:")? })
    };
    info.lines().filter(|line| line.starts_with("tfd:")).map(parse).collect()
}

/// The inode at the other end of a local socket that has no name, and whether it is a stream as `socketpair` made it.
pub fn socket_peer(number: RawFd, inode: u64) -> Option<(u64, bool)> {
    const SOCK_DIAG_BY_FAMILY: u32 = 20;
    const SHOW_PEER: u32 = 4;
    const PEER: u16 = 2;
    const SHUTDOWN: u16 = 6;
    const HEADERS_BYTES: usize = 32;

    let socket = Some(borrow(number)).filter(|socket| getsockname(socket).is_ok_and(has_no_name))?;
    let is_plain = socket_type(socket) == Ok(SocketType::STREAM)
        && [Timeout::Recv, Timeout::Send].iter().all(|&which| socket_timeout(socket, which) == Ok(None));
    let kernel = socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG));
    let kernel = kernel.ok()?;
    // A `nlmsghdr` and a `unix_diag_req`, which asks about one socket, in any state and with any cookie.
    let (kind, any) = (SOCK_DIAG_BY_FAMILY | (libc::NLM_F_REQUEST as u32) << 16, u32::MAX);
    let request = [40, kind, 0, 0, libc::AF_UNIX as u32, any, inode as u32, SHOW_PEER, any, any];
    write(&kernel, request.map(u32::to_le_bytes).as_flattened()).ok()?;
    let mut reply = [0; 256];
    let length = read(&kernel, &mut reply).ok().filter(|_| reply[4] == SOCK_DIAG_BY_FAMILY as u8)?;
    // Each attribute that it sends is a length, a kind and one word.
    let attributes = reply.get(HEADERS_BYTES..length)?.as_chunks::<8>().0;
    let find = |kind: u16| attributes.iter().find(|it| it[2..4] == kind.to_le_bytes()).and_then(|it| it.last_chunk());
    let is_shut = find(SHUTDOWN).is_some_and(|state: &[u8; 4]| state[0] != 0);
    find(PEER).map(|peer| (u32::from_le_bytes(*peer).into(), is_plain && !is_shut))
}

/// Whether it is connected, and neither end has a name.
pub fn is_of_a_pair(number: RawFd) -> bool {
    let socket = borrow(number);
    getsockname(socket).is_ok_and(has_no_name) && getpeername(socket).is_ok_and(|peer| peer.is_some_and(has_no_name))
}

fn has_no_name(address: SocketAddrAny) -> bool {
    address.address_family() == AddressFamily::UNIX && address.addr_len() as usize == size_of::<libc::sa_family_t>()
}

/// Whether no process has the other end of this pipe any more.
pub fn has_ended(number: RawFd) -> bool {
    let pipe = borrow(number);
    let mut polled = [PollFd::new(&pipe, PollFlags::empty())];
    poll(&mut polled, Some(&Timespec::default())).is_ok()
        && polled[0].revents().intersects(PollFlags::HUP | PollFlags::ERR)
}

/// Copies what is waiting to be read, and leaves it there. It does not allocate.
pub fn peek(number: RawFd, is_pipe: bool, into: &mut [u8]) -> io::Result<usize> {
    let queued = ioctl_fionread(borrow(number))? as usize;
    let copied = match (queued, is_pipe) {
        (0, _) => 0,
        (_, false) => recv(borrow(number), into, RecvFlags::PEEK | RecvFlags::DONTWAIT)?.0,
        (_, true) => {
            let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
            _ = fcntl_getpipe_size(borrow(number)).and_then(|bytes| fcntl_setpipe_size(&writer, bytes));
            tee(borrow(number), writer, queued, SpliceFlags::NONBLOCK)?;
            read(reader, into)?
        }
    };
    if copied == queued { Ok(copied) } else { Err(Errno::MSGSIZE.into()) }
}
