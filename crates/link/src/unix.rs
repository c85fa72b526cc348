//! The socket between a node and the clients on its machine.
//!
//! Its name is in Linux's abstract namespace, so a killed node leaves no file behind and no path is too long. Such a
//! name has no permissions, so each side checks that the other is the same user before anything is exchanged.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::time::Duration;

use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};
use upwell_protocol::codec::FIRST_FORMAT_VERSION;

use crate::{Error, hex, random, tls::name_timeout};

/// The first byte that a node sends. It never changes, since the engine in an old image is served for good.
const GREETING: u8 = FIRST_FORMAT_VERSION as u8;

/// A name that no other socket has, on this machine or any other.
pub fn fresh_name() -> String {
    format!("upwell-{}", hex(&random::<12>()))
}

pub fn listen(name: &str) -> io::Result<UnixListener> {
    UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)
}

/// The node's first act on an accepted socket: checks the user, and hands over the shared memory. Returns the
/// client's process ID. A new socket has room for the one byte, so this also works on one that does not block.
pub fn admit(socket: impl AsFd, memory: BorrowedFd) -> Result<u32, Error> {
    let pid = check_user(&socket)?;
    send_with(socket, &[GREETING], memory)?;
    Ok(pid)
}

/// Writes once. If any of the bytes go, the descriptor goes with them.
pub fn send_with(socket: impl AsFd, bytes: &[u8], descriptor: BorrowedFd) -> io::Result<usize> {
    let descriptors = [descriptor];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    Ok(net::sendmsg(socket, &[IoSlice::new(bytes)], &mut control, SendFlags::NOSIGNAL)?)
}

/// What came with some bytes. It is `None` if a descriptor was sent, but this process has too many.
pub type Enclosure = Option<OwnedFd>;

/// Reads once, and no further than the first bytes that were sent with a descriptor.
pub fn receive(
    socket: impl AsFd,
    bytes: &mut [u8],
    flags: RecvFlags,
) -> rustix::io::Result<(usize, Option<Enclosure>)> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let read = net::recvmsg(socket, &mut [IoSliceMut::new(bytes)], &mut control, flags | RecvFlags::CMSG_CLOEXEC)?;
    let descriptor = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    Ok((read.bytes, (descriptor.is_some() || read.flags.contains(ReturnFlags::CTRUNC)).then_some(descriptor)))
}

/// Connects to a node, and returns the socket and the node's shared memory. `timeout` stays on the socket, for each
/// later read and write.
pub fn dial(name: &str, timeout: Duration) -> Result<(UnixStream, OwnedFd), Error> {
    let socket =
        UnixStream::from(net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?);
    // Set before connecting, which waits when a frozen node's backlog is full.
    socket.set_write_timeout(Some(timeout))?;
    socket.set_read_timeout(Some(timeout))?;
    let address = SocketAddrUnix::new_abstract_name(name.as_bytes())?;
    patiently(|| net::connect(&socket, &address))?;
    check_user(&socket)?;

    let mut greeting = [0];
    let (_, memory) = patiently(|| receive(&socket, &mut greeting, RecvFlags::empty()))?;
    match memory.flatten() {
        Some(memory) if greeting == [GREETING] => Ok((socket, memory)),
        Some(_) => Err(Error::OtherVersion),
        None => Err(Error::Io(io::ErrorKind::ConnectionAborted.into())),
    }
}

fn patiently<T>(call: impl FnMut() -> rustix::io::Result<T>) -> io::Result<T> {
    rustix::io::retry_on_intr(call).map_err(|error| name_timeout(error.into()))
}

/// Returns the other side's process ID.
pub fn check_user(socket: impl AsFd) -> Result<u32, Error> {
    let peer = net::sockopt::socket_peercred(socket)?;
    if peer.uid != rustix::process::geteuid() {
        return Err(Error::OtherUser { uid: peer.uid.as_raw() });
    }
    Ok(peer.pid.as_raw_nonzero().get().cast_unsigned())
}

#[cfg(test)]
mod tests {
    use std::{fs::File, io::Write, os::unix::fs::FileExt, thread};

    use super::*;

    #[test]
    fn a_client_is_handed_the_memory_and_the_node_learns_its_pid() {
        let name = fresh_name();
        let listener = listen(&name).unwrap();
        let mut memory = tempfile::tempfile().unwrap();
        memory.write_all(b"shared").unwrap();
        let node = thread::spawn(move || admit(listener.accept().unwrap().0, memory.as_fd()).unwrap());

        let (_socket, memory) = dial(&name, Duration::from_secs(60)).unwrap();
        let mut seen = [0; 6];
        File::from(memory).read_exact_at(&mut seen, 0).unwrap();
        assert_eq!(&seen, b"shared");
        assert_eq!(node.join().unwrap(), std::process::id());
    }
}
