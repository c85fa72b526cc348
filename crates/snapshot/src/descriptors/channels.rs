//! Pipes, socket pairs, event counters and `epoll` sets that lead nowhere outside the process, as an event loop's do.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::RawFd;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::{Errno, ioctl_fionread, read, write};
use rustix::net::sockopt::{Timeout, socket_acceptconn, socket_timeout, socket_type};
use rustix::net::{
    AddressFamily, RecvFlags, SocketAddrAny, SocketAddrUnix, SocketFlags, SocketType, getpeername, getsockname,
    netlink, recv, socket_with,
};
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with, tee};
use serde::{Deserialize, Serialize};

use crate::sys::{address_mut, borrow, field, hex_field, syscall};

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

/// As `peer`, for one that has no name.
pub fn socket_peer(number: RawFd, inode: u64) -> Option<(u64, bool)> {
    getsockname(borrow(number)).is_ok_and(has_no_name).then(|| peer(number, inode)).flatten()
}

/// The inode at the other end of a local socket, and whether it is a stream as `socketpair` makes them.
pub fn peer(number: RawFd, inode: u64) -> Option<(u64, bool)> {
    const SOCK_DIAG_BY_FAMILY: u32 = 20;
    const SHOW_PEER: u32 = 4;
    const PEER: u16 = 2;
    const SHUTDOWN: u16 = 6;
    const HEADERS_BYTES: usize = 32;

    let socket = borrow(number);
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

/// Its own address and its peer's, if it is a TCP connection that neither has shut.
pub fn ends_of_connection(number: RawFd) -> Option<[(IpAddr, u16); 2]> {
    let socket = Some(borrow(number)).filter(|socket| socket_type(socket) == Ok(SocketType::STREAM))?;
    let plain = |address| SocketAddr::try_from(address).ok().map(|it| (it.ip().to_canonical(), it.port()));
    let ends = [plain(getsockname(socket).ok()?)?, plain(getpeername(socket).ok()??)?];
    (!is_ready(number, PollFlags::RDHUP)).then_some(ends)
}

/// Whether a TCP connection has bytes that its peer has no room for yet.
pub fn has_unsent(number: RawFd) -> bool {
    const SIOCOUTQNSD: usize = 0x894b;
    let mut bytes = 0_i32;
    // SAFETY: it writes one number there.
    unsafe { syscall(libc::SYS_ioctl, [number as usize, SIOCOUTQNSD, address_mut(&mut bytes)]) }.is_err() || bytes > 0
}

pub fn is_listening(number: RawFd) -> bool {
    socket_acceptconn(borrow(number)) == Ok(true)
}

/// Whether a connection has its listener's address.
pub fn was_accepted_by(connection: RawFd, listener: RawFd) -> bool {
    let [Ok(own), Ok(listeners)] = [connection, listener].map(|number| getsockname(borrow(number))) else {
        return false;
    };
    let port = |address: &SocketAddrAny| SocketAddr::try_from(address.clone()).ok().map(|address| address.port());
    own == listeners || port(&own).is_some_and(|own| Some(own) == port(&listeners))
}

/// Python's `multiprocessing` keeps a folder for the sockets of a process and its children.
pub fn listens_for_children(listener: RawFd) -> bool {
    let address = getsockname(borrow(listener)).ok().and_then(|address| SocketAddrUnix::try_from(address).ok());
    address.is_some_and(|it| it.path_bytes().is_some_and(|path| memchr::memmem::find(path, b"/pymp-").is_some()))
}

/// Or has been hung up on.
pub fn is_ready(number: RawFd, events: PollFlags) -> bool {
    let channel = borrow(number);
    poll(&mut [PollFd::new(&channel, events)], Some(&Timespec::default())) == Ok(1)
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
    is_ready(number, PollFlags::empty())
}

/// Whether this is the reading end of a pipe that no process has open for writing.
pub fn lacks_writer(number: RawFd) -> bool {
    let is_at_end = |(_reader, writer)| tee(borrow(number), writer, 1, SpliceFlags::NONBLOCK) == Ok(0);
    let is_reader = fcntl_getfl(borrow(number)).is_ok_and(|flags| flags & OFlags::ACCMODE == OFlags::RDONLY);
    is_reader && (has_ended(number) || pipe_with(PipeFlags::CLOEXEC).is_ok_and(is_at_end))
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
