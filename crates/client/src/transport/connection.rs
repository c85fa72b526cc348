//! One connection to one node. Once it is open, nothing here blocks.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, OwnedFd, RawFd};
use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use rustix::event::PollFlags;
use rustix::net::{RecvFlags, SendFlags, sockopt};
use upwell_link::frame::{self, FrameReader};
use upwell_link::{Error, rustls::ClientConnection, tls::Tls, unix};
use upwell_protocol::session::Reply;
use upwell_protocol::wire::{Chunk, Hello, NodeFrame};
use upwell_protocol::{BlobId, CallerId, Map, NodeId, Value};

use super::memory::Memory;
use super::outbox::Outbox;
use crate::Delivery;
use crate::threads::alarm::{Alarm, Interest, Relay};
use crate::threads::fork::Uninherited;

/// How long a node that has just given its status gets to welcome a session.
const WELCOME_TIMEOUT: Duration = Duration::from_secs(5);
/// How long TCP may go unanswered. Giving up too soon costs only a reconnection.
const TCP_TIMEOUT: Duration = Duration::from_secs(10);
/// The most that is moved in one go, since other threads wait meanwhile.
const TURN_BYTES: usize = 1 << 20;

pub struct Connection {
    pub welcome: Welcome,
    pub outbox: Outbox,
    pub memory: Option<Arc<Memory>>,
    /// Counts the frames that show the node to be getting work done.
    pub signs_of_life: u64,
    socket: Socket<Arc<Uninherited>>,
    /// Only to a node on this machine.
    relay: Option<Arc<Relay>>,
    tls: Option<Box<ClientConnection>>,
    reader: FrameReader,
    partial_blobs: Map<BlobId, Vec<u8>>,
    /// Blobs that await the reply that names them.
    blobs: VecDeque<(BlobId, Bytes)>,
    /// Those of the next reply, if it is a long one.
    payloads: Vec<Bytes>,
}

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Welcome {
    pub caller: CallerId,
    pub node: NodeId,
    pub applied: u64,
    pub saves: bool,
    pub boot: Option<upwell_protocol::Boot>,
}

#[allow(clippy::large_enum_variant, reason = "nearly all are replies, and none is stored")]
pub enum Heard {
    /// With one delivery for each of the reply's values.
    Reply(Reply, Vec<Delivery>),
    Contacts(Vec<SocketAddr>),
    Allocated(BlobId, Option<u64>),
}

impl Connection {
    pub fn local(name: &str, hello: &Hello, timeout: Option<Duration>, alarm: &Arc<Alarm>) -> Result<Self, Error> {
        let (mut stream, memory) = unix::dial(name, timeout.unwrap_or(WELCOME_TIMEOUT))?;
        let (welcome, reader) = greet(&mut stream, hello)?;
        Ok(Connection { reader, ..Self::adopt(welcome, stream.into(), memory, alarm)? })
    }

    /// Of a local session that has been welcomed already.
    pub fn adopt(welcome: Welcome, socket: OwnedFd, memory: OwnedFd, alarm: &Arc<Alarm>) -> io::Result<Self> {
        let socket = Arc::new(Uninherited::new(socket));
        let memory = Memory::map(memory, socket.clone(), alarm.clone())?;
        crate::write_lease::follow(memory.descriptors());
        let relay = Relay::new(&*socket).ok().map(Arc::new);
        Ok(Connection { memory: Some(memory), relay, ..Self::new(welcome, socket, FrameReader::default()) })
    }

    pub fn descriptors(&self) -> impl Iterator<Item = RawFd> {
        let shared = self.memory.iter().flat_map(|memory| memory.descriptors());
        shared.chain(self.relay.iter().map(|relay| relay.descriptor()))
    }

    pub fn remote(relay: Option<SocketAddr>, endpoint: SocketAddr, tls: &Tls, hello: &Hello) -> Result<Self, Error> {
        let mut stream = tls.dial_through(relay, endpoint, WELCOME_TIMEOUT)?;
        let (welcome, reader) = greet(&mut stream, hello)?;
        let (tls, socket) = stream.into_parts();
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, TCP_TIMEOUT / 2)?;
        sockopt::set_tcp_keepintvl(&socket, TCP_TIMEOUT / 10)?;
        sockopt::set_tcp_user_timeout(&socket, TCP_TIMEOUT.as_millis() as u32)?;
        let socket = Arc::new(Uninherited::new(socket.into()));
        Ok(Connection { tls: Some(Box::new(tls)), ..Self::new(welcome, socket, reader) })
    }

    fn new(welcome: Welcome, socket: Arc<Uninherited>, reader: FrameReader) -> Self {
        Connection {
            welcome,
            outbox: Outbox::default(),
            memory: None,
            signs_of_life: 0,
            socket: Socket(socket),
            relay: None,
            tls: None,
            reader,
            partial_blobs: Map::default(),
            blobs: VecDeque::new(),
            payloads: Vec::new(),
        }
    }

    pub fn has_unwritten(&self) -> bool {
        !self.outbox.is_empty() || self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    pub fn interest(&self, in_reading: bool) -> Option<Interest> {
        let mut events = PollFlags::empty();
        events.set(PollFlags::IN, in_reading);
        events.set(PollFlags::OUT, self.has_unwritten());
        (!events.is_empty()).then(|| Interest { socket: self.socket.0.clone(), events, relay: self.relay.clone() })
    }

    /// Writes what the socket will take just now.
    pub fn write(&mut self) -> Result<(), Error> {
        let mut moved_bytes = 0;
        while self.has_unwritten() && moved_bytes < TURN_BYTES {
            let written = match &mut self.tls {
                None => self.outbox.write_to(&mut self.socket),
                Some(tls) if tls.wants_write() => tls.write_tls(&mut self.socket),
                Some(tls) => self.outbox.write_to(&mut tls.writer()).map(|_| 0),
            };
            let Some(count) = unless_blocked(written)? else { break };
            moved_bytes += count;
        }
        Ok(())
    }

    /// Reads what the socket has just now. Even after an error there may be something to hear.
    pub fn read(&mut self) -> Result<(), Error> {
        let Some(tls) = &mut self.tls else {
            return unless_blocked(self.reader.read_from(&mut self.socket).and_then(not_ended)).map(drop);
        };
        let mut moved_bytes = 0;
        loop {
            while unless_blocked(self.reader.read_from(&mut tls.reader()).and_then(not_ended))?.is_some() {}
            if moved_bytes >= TURN_BYTES {
                return Ok(());
            }
            let Some(count) = unless_blocked(tls.read_tls(&mut self.socket))? else { return Ok(()) };
            moved_bytes += count;
            tls.process_new_packets()?;
        }
    }

    /// The next thing of note among what has been read.
    pub fn hear(&mut self) -> Result<Option<Heard>, Error> {
        while let Some(frame) = self.reader.next_frame()? {
            self.signs_of_life += u64::from(shows_progress(&frame));
            match frame {
                NodeFrame::Payloads(payloads) => self.payloads.extend(payloads),
                NodeFrame::Reply(mut reply) => {
                    let payloads = std::mem::take(&mut self.payloads);
                    payloads.into_iter().zip(reply.payloads_mut()).for_each(|(payload, place)| *place = payload);
                    let deliveries = reply.values().map(|value| self.deliver(value)).collect::<Result<_, _>>()?;
                    return Ok(Some(Heard::Reply(reply, deliveries)));
                }
                NodeFrame::Allocated { blob, offset } => return Ok(Some(Heard::Allocated(blob, offset))),
                NodeFrame::Contacts(contacts) => return Ok(Some(Heard::Contacts(contacts))),
                NodeFrame::Lent { blob, offset, size_bytes } => {
                    let pin = self.memory.as_ref().and_then(|memory| memory.borrow(blob, offset, size_bytes));
                    self.blobs.push_back((blob, pin.ok_or_else(|| breach("lent memory that it has not shared"))?));
                }
                NodeFrame::Chunk(chunk) => self.assemble(chunk)?,
                NodeFrame::Status { .. } | NodeFrame::Observation(_) | NodeFrame::Finding(_) => {
                    return Err(breach("sent its status in a session"));
                }
            }
        }
        Ok(None)
    }

    fn assemble(&mut self, Chunk { blob, size_bytes, offset, bytes }: Chunk) -> Result<(), Error> {
        let mut so_far = self.partial_blobs.remove(&blob).unwrap_or_else(|| Vec::with_capacity(size_bytes as usize));
        if offset != so_far.len() as u64 {
            return Err(breach("sent chunks out of order"));
        }
        so_far.extend_from_slice(&bytes);
        if so_far.len() as u64 >= size_bytes {
            self.blobs.push_back((blob, so_far.into()));
        } else {
            self.partial_blobs.insert(blob, so_far);
        }
        Ok(())
    }

    fn deliver(&mut self, value: &Value) -> Result<Delivery, Error> {
        let Some(blob) = value.blob() else { return Ok(Delivery::inline(value).expect("it is no blob")) };
        let index = self.blobs.iter().position(|(id, _)| *id == blob.id);
        let (_, bytes) = index.and_then(|index| self.blobs.remove(index)).ok_or_else(|| breach("left out a blob"))?;
        Ok(Delivery::of_blob(value, bytes))
    }
}

fn greet(stream: &mut (impl Read + Write), hello: &Hello) -> Result<(Welcome, FrameReader), Error> {
    stream.write_all(&frame::encode(hello))?;
    stream.flush()?;
    let mut reader = FrameReader::default();
    match reader.read_frame(stream)? {
        NodeFrame::Reply(Reply::Welcome { caller, node, applied, saves, boot }) => {
            Ok((Welcome { caller, node, applied, saves, boot }, reader))
        }
        _ => Err(breach("turned the session away")),
    }
}

/// A node that has been cut off from its cluster may well go on printing, and timing out waits.
fn shows_progress(frame: &NodeFrame) -> bool {
    match frame {
        NodeFrame::Reply(Reply::Notice(_) | Reply::Crowded) | NodeFrame::Contacts(_) => false,
        NodeFrame::Reply(Reply::Ready { indices, .. }) => !indices.is_empty(),
        _ => true,
    }
}

pub fn breach(what: &str) -> Error {
    Error::Io(io::Error::other(format!("the node {what}")))
}

pub fn not_ended(count: usize) -> io::Result<usize> {
    if count == 0 { Err(io::Error::other("it hung up")) } else { Ok(count) }
}

pub fn unless_blocked<T>(result: io::Result<T>) -> Result<Option<T>, Error> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Never blocks, and never raises SIGPIPE.
pub struct Socket<T>(pub T);

impl<T: AsFd> Read for Socket<T> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        Ok(rustix::net::recv(&self.0, bytes, RecvFlags::DONTWAIT)?.0)
    }
}

impl<T: AsFd> Write for Socket<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(&self.0, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
