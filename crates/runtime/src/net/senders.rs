//! Sends pieces of blobs, on blocking connections with a thread each, straight from shared memory.
//!
//! The core has decided what may be in flight, so nothing queues here for long. A peer has several streams only since
//! one core cannot encrypt as fast as a good network carries.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::{mem, thread};

use bytes::Bytes;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use tracing::warn;
use upwell_link::frame::{self, FrameReader};
use upwell_link::tls::{self, Tls};
use upwell_link::{Error, blob};
use upwell_node::Input;
use upwell_protocol::{Duration, Map, Message, Piece, Time, wire::Hello};

use super::connection::{self, TURN_BYTES};
use crate::blobs::{Buffer, Content, Partial, Store};
use crate::mailbox::{Event, Mailbox};
use crate::os::clock;
use crate::os::threads::{self, Priority};

/// Long enough for a handshake behind a queue of seconds.
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// Pieces wait this long for a dial. From then on they go in band, as they come.
const DIAL_PATIENCE: Duration = Duration::from_millis(500);
const DIVERSION_GAP: Duration = Duration::from_millis(5);
const ADJUSTMENT_GAP: Duration = Duration::from_secs(1);
const IDLE: Duration = Duration::from_secs(20);
/// A blob that had to be read back from disk stays in memory for this long after its last piece.
const LOADED_LINGER: Duration = Duration::from_secs(1);
/// A stream's pieces are of only a few blobs at a time.
const LINGERING_BLOBS: usize = 8;
/// In each direction. A piece that would need one more fails, and is asked for again.
pub const STREAMS_LIMIT: usize = 1_024;
/// Beyond this many, a new stream ends those that have been idle longest. Otherwise a node that had a blob from each of
/// thousands would turn the last away until the first had timed out.
const KEPT_STREAMS: usize = 256;
const MIN_STREAMS_PER_PEER: usize = 2;
const MAX_STREAMS_PER_PEER: usize = 4;
/// Each stream keeps a core busy at either end, and most of a machine's cores are for its workers.
const CORES_PER_STREAM: usize = 8;
/// A further stream is opened only when each of the others is this far behind, which never happens on a slow link.
const BUSY_STREAM_BYTES: u64 = 512 << 10;

pub enum Source {
    Whole(Arc<Content>),
    Partial(Arc<Partial>),
}

pub struct Parcel {
    pub ticket: u64,
    pub piece: Piece,
    pub source: Source,
}

pub struct Senders {
    tls: Tls,
    store: Arc<Store>,
    mailbox: Mailbox,
    streams: Map<SocketAddr, Vec<Arc<Stream>>>,
    streams_per_peer: usize,
    blobs_sent: Arc<AtomicU64>,
}

struct Stream {
    queue: Mutex<Queue>,
    /// Signalled when `queue` changes.
    bell: OwnedFd,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Parcel>,
    /// Waiting, or not yet acknowledged.
    backlog_bytes: u64,
    is_closed: bool,
    idle_since: Option<Time>,
}

/// The streams to end before one more is opened.
pub fn surplus<T>(streams: Vec<T>, idle_since: impl Fn(&T) -> Option<Time>) -> impl Iterator<Item = T> {
    let count = (streams.len() + 1).saturating_sub(KEPT_STREAMS);
    let mut idle: Vec<_> = streams.into_iter().filter_map(|stream| Some((idle_since(&stream)?, stream))).collect();
    idle.sort_unstable_by_key(|(since, _)| *since);
    idle.into_iter().take(count).map(|(_, stream)| stream)
}

impl Senders {
    pub fn new(tls: Tls, store: Arc<Store>, mailbox: Mailbox) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let streams_per_peer = (cores / CORES_PER_STREAM).clamp(MIN_STREAMS_PER_PEER, MAX_STREAMS_PER_PEER);
        Senders { tls, store, mailbox, streams: Map::default(), streams_per_peer, blobs_sent: Arc::default() }
    }

    pub fn blobs_sent(&self) -> u64 {
        self.blobs_sent.load(Ordering::Relaxed)
    }

    /// Always answered by [`Input::PieceSent`].
    pub fn send(&mut self, to: SocketAddr, parcel: Parcel) {
        let ticket = parcel.ticket;
        if self.choose(to).or_else(|| self.open(to)).is_none_or(|stream| !stream.push(parcel)) {
            self.mailbox.tell(Input::PieceSent { ticket, has_arrived: false });
        }
    }

    fn choose(&mut self, to: SocketAddr) -> Option<Arc<Stream>> {
        let streams = self.streams.get_mut(&to)?;
        streams.retain(|stream| !stream.queue.lock().unwrap().is_closed);
        let backlogs = streams.iter().map(|stream| (stream.queue.lock().unwrap().backlog_bytes, stream));
        let (backlog_bytes, stream) = backlogs.min_by_key(|(backlog_bytes, _)| *backlog_bytes)?;
        (backlog_bytes < BUSY_STREAM_BYTES || streams.len() >= self.streams_per_peer).then(|| stream.clone())
    }

    fn open(&mut self, to: SocketAddr) -> Option<Arc<Stream>> {
        self.streams.retain(|_, streams| {
            streams.retain(|stream| !stream.queue.lock().unwrap().is_closed);
            !streams.is_empty()
        });
        let all: Vec<_> = self.streams.values().flatten().collect();
        let has_room = all.len() < STREAMS_LIMIT;
        surplus(all, |stream| stream.queue.lock().unwrap().idle_since).for_each(|stream| stream.close());
        let started = has_room.then(|| self.start(to))?;
        let stream = started.map_err(|error| warn!("cannot start sending blobs to {to}: {error}")).ok()?;
        self.streams.entry(to).or_default().push(stream.clone());
        Some(stream)
    }

    fn start(&self, to: SocketAddr) -> io::Result<Arc<Stream>> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let stream = Arc::new(Stream { queue: Mutex::default(), bell });
        let sender = Sender {
            stream: stream.clone(),
            store: self.store.clone(),
            mailbox: self.mailbox.clone(),
            blobs_sent: self.blobs_sent.clone(),
            unacknowledged: VecDeque::new(),
            loaded: Vec::new(),
        };
        let tls = self.tls.clone();
        threads::spawn("send", Priority::Urgent, move || sender.run(tls, to))?;
        Ok(stream)
    }
}

impl Drop for Senders {
    fn drop(&mut self) {
        self.streams.values().flatten().for_each(|stream| stream.close());
    }
}

impl Stream {
    /// Whether the stream is still open.
    fn push(&self, parcel: Parcel) -> bool {
        let mut queue = self.queue.lock().unwrap();
        if queue.is_closed {
            return false;
        }
        (queue.backlog_bytes, queue.idle_since) = (queue.backlog_bytes + parcel.piece.length_bytes(), None);
        queue.waiting.push_back(parcel);
        drop(queue);
        self.ring();
        true
    }

    fn close(&self) {
        self.queue.lock().unwrap().is_closed = true;
        self.ring();
    }

    fn ring(&self) {
        let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }
}

struct Sender {
    stream: Arc<Stream>,
    store: Arc<Store>,
    mailbox: Mailbox,
    blobs_sent: Arc<AtomicU64>,
    /// The ticket of each, and its part of the backlog.
    unacknowledged: VecDeque<(u64, u64)>,
    /// Each with when it was last used.
    loaded: Vec<(Arc<Buffer>, Time)>,
}

impl Sender {
    fn run(mut self, tls: Tls, to: SocketAddr) {
        match self.connect(tls, to) {
            Some(mut connection) => drop(self.serve(&mut connection)),
            None => {
                self.stream.close();
                self.divert(to);
            }
        }
        let mut queue = self.stream.queue.lock().unwrap();
        queue.is_closed = true;
        let unsent = queue.waiting.drain(..).map(|parcel| parcel.ticket);
        for ticket in self.unacknowledged.drain(..).map(|(ticket, _)| ticket).chain(unsent) {
            self.mailbox.tell(Input::PieceSent { ticket, has_arrived: false });
        }
    }

    fn connect(&mut self, tls: Tls, to: SocketAddr) -> Option<tls::Stream> {
        let (dialed, outcome) = mpsc::channel();
        threads::spawn("dial", Priority::Urgent, move || drop(dialed.send(dial(&tls, to)))).ok()?;
        let mut max_wait = DIAL_PATIENCE;
        loop {
            match outcome.recv_timeout(mem::replace(&mut max_wait, DIVERSION_GAP)) {
                Err(RecvTimeoutError::Timeout) => self.divert(to),
                outcome => return outcome.ok()?.ok(),
            }
        }
    }

    /// Sends what waits as messages. See [`super::InBand`].
    fn divert(&mut self, to: SocketAddr) {
        let waiting = mem::take(&mut self.stream.queue.lock().unwrap().waiting);
        for parcel in waiting {
            let (ticket, backlog_bytes) = (parcel.ticket, parcel.piece.length_bytes());
            let wrap = |piece: Piece, bytes: &[u8]| Message::Piece {
                ticket,
                piece: piece.into(),
                bytes: Bytes::copy_from_slice(bytes),
            };
            if let Some(message) = self.unpack(parcel, wrap) {
                self.stream.queue.lock().unwrap().backlog_bytes -= backlog_bytes;
                self.mailbox.post(Event::Send { to, message });
            }
        }
    }

    /// However slow the peer is, this goes on for as long as TCP does.
    fn serve(&mut self, connection: &mut tls::Stream) -> io::Result<()> {
        let mut adjusted_at = clock::now();
        loop {
            let now = clock::now();
            if now - adjusted_at >= ADJUSTMENT_GAP {
                adjusted_at = now;
                connection::adjust_timeout(&connection.sock)?;
            }
            self.loaded.retain(|(_, used_at)| now - *used_at < LOADED_LINGER);
            let mut queue = self.stream.queue.lock().unwrap();
            let is_idle = queue.waiting.is_empty() && self.unacknowledged.is_empty();
            if is_idle && now - *queue.idle_since.get_or_insert(now) >= IDLE {
                queue.is_closed = true;
            }
            if queue.is_closed {
                return Ok(());
            }
            let next = queue.waiting.pop_front();
            drop(queue);
            let max_wait = match next {
                Some(parcel) => self.write(parcel, connection).map(|()| Duration::ZERO)?,
                None if self.loaded.is_empty() => IDLE,
                None => LOADED_LINGER,
            };
            self.listen(connection, max_wait)?;
        }
    }

    fn write(&mut self, parcel: Parcel, connection: &mut tls::Stream) -> io::Result<()> {
        let sent = (parcel.ticket, parcel.piece.length_bytes());
        let written = self.unpack(parcel, |piece, bytes| {
            connection.conn.writer().write_all(&blob::encode_header(&piece))?;
            // Straight into the connection, since the stream would first send the header in a packet of its own.
            let buffered = connection.conn.writer().write(bytes)?;
            connection.write_all(&bytes[buffered..])?;
            connection.flush()
        });
        written.inspect(|_| self.unacknowledged.push_back(sent)).unwrap_or(Ok(()))
    }

    /// If the parcel's bytes cannot be read, it has failed.
    fn unpack<T>(&mut self, parcel: Parcel, send: impl FnOnce(Piece, &[u8]) -> T) -> Option<T> {
        let Parcel { ticket, mut piece, source } = parcel;
        let backlog_bytes = piece.length_bytes();
        let mut place = |size_bytes: usize| {
            piece.fit(size_bytes as u64);
            piece.range.start as usize..piece.range.end as usize
        };
        let buffer;
        let bytes = match &source {
            Source::Whole(content) => {
                buffer = self.load(content);
                buffer.as_ref().map(|buffer| &buffer.bytes()[place(buffer.bytes().len())])
            }
            Source::Partial(partial) => partial.read(place(partial.size_bytes())),
        };
        let Some(bytes) = bytes else {
            self.finish(ticket, backlog_bytes, false);
            return None;
        };
        self.blobs_sent.fetch_add(piece.is_last().into(), Ordering::Relaxed);
        Some(send(piece, bytes))
    }

    fn load(&mut self, content: &Arc<Content>) -> Option<Arc<Buffer>> {
        self.store.resident(content).or_else(|| {
            let buffer = self.store.load_for_copy(content)?;
            self.loaded.retain(|(other, _)| !Arc::ptr_eq(other, &buffer));
            self.loaded.drain(..self.loaded.len().saturating_sub(LINGERING_BLOBS - 1));
            self.loaded.push((buffer.clone(), clock::now()));
            Some(buffer)
        })
    }

    /// Waits for an acknowledgement or for the bell.
    fn listen(&mut self, connection: &mut tls::Stream, max_wait: Duration) -> io::Result<()> {
        let timeout = Timespec::try_from(max_wait).expect("it is a few seconds");
        let mut watched = [PollFd::new(&connection.sock, PollFlags::IN), PollFd::new(&self.stream.bell, PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut watched, Some(&timeout)))?;
        let [is_readable, has_rung] = watched.map(|it| !it.revents().is_empty());
        if has_rung {
            let _ = rustix::io::read(&self.stream.bell, &mut [0; size_of::<u64>()]);
        }
        if is_readable && connection.conn.read_tls(&mut connection.sock)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        for _ in 0..connection.conn.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read() {
            connection.conn.reader().read_exact(&mut [0])?;
            let (ticket, backlog_bytes) = self.unacknowledged.pop_front().ok_or(io::ErrorKind::InvalidData)?;
            self.finish(ticket, backlog_bytes, true);
        }
        Ok(())
    }

    fn finish(&self, ticket: u64, backlog_bytes: u64, has_arrived: bool) {
        self.stream.queue.lock().unwrap().backlog_bytes -= backlog_bytes;
        self.mailbox.tell(Input::PieceSent { ticket, has_arrived });
    }
}

fn dial(tls: &Tls, to: SocketAddr) -> Result<tls::Stream, Error> {
    let mut connection = tls.dial(to, DIAL_TIMEOUT)?;
    connection::tune(&connection.sock)?;
    connection.conn.set_buffer_limit(Some(TURN_BYTES));
    connection.write_all(&frame::encode(&Hello::Blobs))?;
    FrameReader::default().read_frame::<Hello>(&mut connection)?;
    connection.sock.set_write_timeout(None)?;
    Ok(connection)
}
