//! Frames over a socket that never blocks, in TLS or not.

use std::io::{self, IoSlice, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::{mem, sync::Arc, time::Duration};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{self, RecvFlags, SendAncillaryBuffer, SendFlags, Shutdown, sockopt};
use serde::{Serialize, de::DeserializeOwned};
use upwell_link::frame::{self, FrameReader};
use upwell_link::{Error, rustls};

/// The most that one connection encrypts or decrypts in a turn, so that a large frame delays no other connection.
pub const TURN_BYTES: usize = 256 << 10;
/// The most room that an empty queue keeps.
const KEPT_ROOM_BYTES: usize = 64 << 10;
/// TCP backs off for up to minutes. A connection is given up before that, so that traffic resumes soon after a
/// partition heals. A slow one is given longer: see [`slowness`].
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(3);
/// Enough for a handshake, or for a packet to be lost twice.
const GRACE_ROUND_TRIPS: u32 = 8;
const LONGEST_GRACE: Duration = Duration::from_secs(60);
const KEEPALIVE_IDLE: Duration = Duration::from_secs(20);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// What to do after a read or a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flow {
    Done,
    /// Try again next turn.
    More,
    /// Try again once the socket is ready.
    Blocked,
}

pub struct Connection {
    socket: Socket,
    tls: Option<Box<rustls::Connection>>,
    incoming: FrameReader,
    outgoing: Vec<u8>,
    sent_bytes: usize,
    /// Set if this stands in for a connection that is lent, which had so much still to send.
    lent_backlog_bytes: Option<usize>,
}

impl Connection {
    pub fn plain(socket: impl Into<OwnedFd>) -> Self {
        Self::over(Socket(Arc::new(socket.into())))
    }

    fn over(socket: Socket) -> Self {
        let (incoming, outgoing) = Default::default();
        Connection { socket, tls: None, incoming, outgoing, sent_bytes: 0, lent_backlog_bytes: None }
    }

    pub fn secure(socket: impl Into<OwnedFd>, tls: impl Into<rustls::Connection>) -> io::Result<Self> {
        let mut tls = Box::new(tls.into());
        tls.set_buffer_limit(Some(TURN_BYTES));
        let connection = Connection { tls: Some(tls), ..Self::plain(socket) };
        tune(&connection.socket)?;
        Ok(connection)
    }

    /// Leaves a stand-in, on which frames can be queued meanwhile.
    pub fn lend(&mut self) -> Self {
        let stand_in = Self::over(Socket(self.socket.0.clone()));
        mem::replace(self, Connection { lent_backlog_bytes: Some(self.backlog_bytes()), ..stand_in })
    }

    pub fn is_lent(&self) -> bool {
        self.lent_backlog_bytes.is_some()
    }

    pub fn take_back(&mut self, lent: Self) {
        let mut stand_in = mem::replace(self, lent);
        self.outgoing.append(&mut stand_in.outgoing);
    }

    /// Reads once. A short read shows that the socket is drained, which saves asking again. The end is an error.
    pub fn read(&mut self, scratch: &mut [u8]) -> Result<Flow, Error> {
        let read =
            if self.tls.is_some() { (&self.socket).read(scratch) } else { self.incoming.read_from(&mut &self.socket) };
        let count = match read {
            Ok(0) => return Err(Error::Io(io::ErrorKind::UnexpectedEof.into())),
            Ok(count) => count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(Flow::Blocked),
            Err(error) => return Err(Error::Io(error)),
        };
        let Some(tls) = &mut self.tls else { return Ok(if self.incoming.drained() { Flow::Done } else { Flow::More }) };
        let mut records = &scratch[..count];
        while !records.is_empty() {
            if tls.read_tls(&mut records)? == 0 {
                return Err(Error::Io(io::ErrorKind::UnexpectedEof.into()));
            }
            let mut plain_bytes = tls.process_new_packets()?.plaintext_bytes_to_read();
            while plain_bytes > 0 {
                plain_bytes -= self.incoming.read_from(&mut tls.reader())?;
            }
        }
        Ok(if count < scratch.len() { Flow::Done } else { Flow::More })
    }

    /// Copies the first bytes that have come, and leaves them to be read.
    pub fn peek(&self, bytes: &mut [u8]) -> io::Result<usize> {
        Ok(rustix::io::retry_on_intr(|| net::recv(&self.socket, &mut *bytes, RecvFlags::PEEK))?.0)
    }

    /// Whether the other side has closed, though what it sent may be still to read.
    pub fn has_hung_up(&self) -> bool {
        poll(&mut [PollFd::new(&self.socket, PollFlags::RDHUP)], Some(&Timespec::default()))
            .is_ok_and(|count| count > 0)
    }

    /// TCP's own handshake is done.
    pub fn is_connected(&self) -> bool {
        net::getpeername(&self.socket).is_ok()
    }

    pub fn next_frame<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Error> {
        self.incoming.next_frame()
    }

    pub fn queue(&mut self, frame: &impl Serialize) {
        frame::encode_into(frame, &mut self.outgoing);
    }

    pub fn queue_encoded(&mut self, frames: &[u8]) {
        self.outgoing.extend_from_slice(frames);
    }

    pub fn backlog_bytes(&self) -> usize {
        self.outgoing.len() - self.sent_bytes + self.lent_backlog_bytes.unwrap_or(0)
    }

    pub fn wants_write(&self) -> bool {
        self.backlog_bytes() > 0 || self.is_lent() || self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Writes once.
    pub fn write(&mut self) -> io::Result<Flow> {
        let unsent = &self.outgoing[self.sent_bytes..];
        let written = match &mut self.tls {
            Some(tls) => {
                self.sent_bytes += tls.writer().write(unsent)?;
                tls.write_tls(&mut &self.socket).map(drop)
            }
            None => (&self.socket).write(unsent).map(|count| self.sent_bytes += count),
        };
        if self.sent_bytes > self.outgoing.len() / 2 {
            self.outgoing.drain(..self.sent_bytes);
            self.sent_bytes = 0;
            if self.outgoing.is_empty() {
                self.outgoing.shrink_to(KEPT_ROOM_BYTES);
            }
        }
        match written {
            Ok(()) => Ok(if self.wants_write() { Flow::More } else { Flow::Done }),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(Flow::Blocked),
            Err(error) => Err(error),
        }
    }

    /// After TLS has failed, it takes no more plaintext, but has an alert that tells the other side what is wrong.
    pub fn send_alert(&mut self) {
        if let Some(tls) = &mut self.tls {
            let _ = tls.write_tls(&mut &self.socket);
        }
    }

    /// What has already arrived can still be read.
    pub fn shut_down(&self, how: Shutdown) {
        let _ = net::shutdown(&self.socket, how);
    }

    /// For a secure connection that has no frames waiting in either direction.
    pub fn into_parts(self) -> Option<(Socket, rustls::Connection)> {
        Some((self.socket, *self.tls?))
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

pub fn tune(tcp: impl AsFd) -> io::Result<()> {
    sockopt::set_tcp_nodelay(&tcp, true)?;
    adjust_timeout(&tcp)?;
    sockopt::set_tcp_keepidle(&tcp, KEEPALIVE_IDLE)?;
    sockopt::set_tcp_keepintvl(&tcp, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_socket_keepalive(&tcp, true)?)
}

/// For a connection that waits with nothing to send, and must soon find out if the other machine has gone. [`tune`]
/// ends it.
pub fn keep_probing(tcp: impl AsFd) -> io::Result<()> {
    Ok(sockopt::set_tcp_keepidle(&tcp, KEEPALIVE_INTERVAL)?)
}

/// What to add to any timeout on this connection, for the time that its packets take. On a healthy network it is next
/// to nothing.
pub fn slowness(tcp: impl AsFd) -> Duration {
    (crate::os::round_trip(tcp.as_fd()).unwrap_or_default() * GRACE_ROUND_TRIPS).min(LONGEST_GRACE)
}

/// Call now and then while the connection is in use.
pub fn adjust_timeout(tcp: impl AsFd) -> io::Result<()> {
    Ok(sockopt::set_tcp_user_timeout(&tcp, (UNACKNOWLEDGED_LIMIT + slowness(&tcp)).as_millis() as u32)?)
}

/// Of either family. It never raises SIGPIPE, whatever the host process does about that.
pub struct Socket(Arc<OwnedFd>);

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Read for &Socket {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let _pin = crate::Pages::pin(bytes.as_ptr(), bytes.len());
        Ok(rustix::io::retry_on_intr(|| net::recv(&self.0, &mut *bytes, RecvFlags::empty()))?.0)
    }
}

impl Write for &Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let _pin = crate::Pages::pin(bytes.as_ptr(), bytes.len());
        Ok(net::send(&self.0, bytes, SendFlags::NOSIGNAL)?)
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let _pins = crate::Pages::pin_slices(slices);
        Ok(net::sendmsg(&self.0, slices, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
