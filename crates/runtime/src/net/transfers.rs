//! Blobs between nodes, on blocking connections with a thread at each end, straight from and to shared memory.
//!
//! Once [`Hello::Blobs`] has been said and echoed, each blob or stripe is a [`Header`] and then its bytes.

use std::collections::{VecDeque, hash_map::Entry};
use std::io::{self, BufReader, Read, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, Weak};
use std::thread;

use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{RecvFlags, Shutdown};
use upwell_link::blob::{Header, Stripe};
use upwell_link::frame::{self, FrameReader};
use upwell_link::tls::{self, Tls};
use upwell_link::{Error, rustls};
use upwell_protocol::{BlobId, Duration, Map, Set, Time, wire::Hello};

use super::connection::{self, Connection, Socket, TURN_BYTES};
use super::stripes::{self, Assemblies};
use crate::blobs::{Content, Store};
use crate::log::log;
use crate::mailbox::{Mailbox, News};
use crate::os::threads::{self, Priority};
use crate::os::{self, clock};

/// For a handshake, and then for each write.
const SEND_TIMEOUT: Duration = Duration::from_secs(3);
const SENDER_IDLE: Duration = Duration::from_secs(20);
/// Longer than a sender stays idle, so that the sender is the one to close.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(30);
/// In each direction. Blobs that would need one more are dropped, and asked for again.
const LANES_LIMIT: usize = 1_024;
/// Beyond this many, a new lane ends those that have been idle longest. Otherwise a node that had a blob from each of
/// thousands would turn the last away until the first had timed out.
const KEPT_LANES: usize = 256;

pub struct Transfers {
    tls: Tls,
    store: Arc<Store>,
    mailbox: Mailbox,
    lanes: Map<(SocketAddr, Priority), Arc<Lane>>,
    receivers: Vec<Weak<Receiver>>,
    assemblies: Arc<Assemblies>,
    sent: Arc<AtomicU64>,
}

/// The blobs of one size class that are bound for one node.
#[derive(Default)]
struct Lane {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<(BlobId, Arc<Content>)>,
    /// Those waiting and the one being sent. Asking again for one of them changes nothing.
    pending: Set<BlobId>,
    closed: bool,
    idle_since: Option<Time>,
}

struct Receiver {
    socket: Socket,
    idle_since: Mutex<Option<Time>>,
}

/// The lanes to end before one more is opened.
fn surplus<T>(lanes: Vec<T>, idle_since: impl Fn(&T) -> Option<Time>) -> impl Iterator<Item = T> {
    let count = (lanes.len() + 1).saturating_sub(KEPT_LANES);
    let mut idle: Vec<_> = lanes.into_iter().filter_map(|lane| Some((idle_since(&lane)?, lane))).collect();
    idle.sort_unstable_by_key(|(since, _)| *since);
    idle.into_iter().take(count).map(|(_, lane)| lane)
}

impl Transfers {
    pub fn new(tls: Tls, store: Arc<Store>, mailbox: Mailbox) -> Self {
        let (lanes, receivers, assemblies, sent) = Default::default();
        Transfers { tls, store, mailbox, lanes, receivers, assemblies, sent }
    }

    pub fn blobs_sent(&self) -> u64 {
        self.sent.load(Ordering::Relaxed)
    }

    pub fn send(&mut self, to: SocketAddr, blob: BlobId, content: Arc<Content>) {
        let priority = content.priority();
        if self.lanes.get(&(to, priority)).is_some_and(|lane| lane.push(blob, &content)) {
            return;
        }
        self.lanes.retain(|_, lane| !lane.queue.lock().unwrap().closed);
        surplus(self.lanes.values().collect(), |lane| lane.queue.lock().unwrap().idle_since).for_each(|it| it.close());
        let (true, Entry::Vacant(entry)) = (self.lanes.len() < LANES_LIMIT, self.lanes.entry((to, priority))) else {
            return;
        };
        let lane = Arc::<Lane>::default();
        lane.push(blob, &content);
        let (tls, store, sent) = (self.tls.clone(), self.store.clone(), self.sent.clone());
        let sender = Sender { to, tls, store, sent, lane: lane.clone() };
        match threads::spawn("send", priority, move || sender.run()) {
            Ok(_) => drop(entry.insert(lane)),
            Err(error) => log!("cannot start sending blobs to {to}: {error}"),
        }
    }

    pub fn receive(&mut self, connection: Connection) {
        self.receivers.retain(|receiver| receiver.strong_count() > 0);
        let receivers = self.receivers.iter().filter_map(Weak::upgrade).collect();
        surplus(receivers, |receiver| *receiver.idle_since.lock().unwrap()).for_each(|receiver| receiver.hang_up());
        let Some((socket, tls)) = connection.into_parts().filter(|_| self.receivers.len() < LANES_LIMIT) else {
            return;
        };
        let receiver = Arc::new(Receiver { socket, idle_since: Mutex::default() });
        let (store, assemblies, mailbox) = (self.store.clone(), self.assemblies.clone(), self.mailbox.clone());
        self.receivers.push(Arc::downgrade(&receiver));
        // However a connection ends, the blob that was on its way is dropped and its room is freed.
        if let Err(error) =
            threads::spawn("receive", Priority::Normal, move || drop(receiver.run(tls, &store, &assemblies, &mailbox)))
        {
            log!("cannot start receiving blobs: {error}");
        }
    }
}

impl Drop for Transfers {
    fn drop(&mut self) {
        self.lanes.values().for_each(|lane| lane.close());
        self.receivers.iter().filter_map(Weak::upgrade).for_each(|receiver| receiver.hang_up());
    }
}

impl Lane {
    /// Whether the lane is still open.
    fn push(&self, blob: BlobId, content: &Arc<Content>) -> bool {
        let mut queue = self.queue.lock().unwrap();
        if queue.closed {
            return false;
        }
        if queue.pending.insert(blob) {
            queue.idle_since = None;
            queue.waiting.push_back((blob, content.clone()));
            drop(queue);
            self.changed.notify_one();
        }
        true
    }

    /// Waits for a blob, or else closes the lane for being idle.
    fn pop(&self) -> Option<(BlobId, Arc<Content>)> {
        let idle = |queue: &mut Queue| queue.waiting.is_empty() && !queue.closed;
        let mut queue = self.queue.lock().unwrap();
        queue.idle_since = queue.waiting.is_empty().then(clock::now);
        let (mut queue, _) = self.changed.wait_timeout_while(queue, SENDER_IDLE, idle).unwrap();
        let next = queue.waiting.pop_front();
        queue.closed = next.is_none();
        next
    }

    fn close(&self) {
        *self.queue.lock().unwrap() = Queue { closed: true, ..Queue::default() };
        self.changed.notify_one();
    }
}

struct Sender {
    to: SocketAddr,
    tls: Tls,
    store: Arc<Store>,
    sent: Arc<AtomicU64>,
    lane: Arc<Lane>,
}

impl Sender {
    fn run(self) {
        let (cores, mut streams) = (thread::available_parallelism().map_or(1, usize::from), Vec::new());
        while let Some((blob, content)) = self.lane.pop() {
            let Some(buffer) = self.store.load(&content) else {
                self.lane.queue.lock().unwrap().pending.remove(&blob);
                continue;
            };
            let count = stripes::count_for(buffer.bytes().len(), cores);
            streams.resize_with(count.max(streams.len()), || None);
            if self.send(blob, buffer.bytes(), &mut streams[..count]).is_err() {
                // The rest would only wait for timeouts of their own. Whoever still wants them will ask again.
                return self.lane.close();
            }
        }
    }

    /// Sends one stripe on each stream.
    fn send(&self, blob: BlobId, bytes: &[u8], streams: &mut [Option<tls::Stream>]) -> Result<(), Error> {
        let (transfer, count) = (os::random()?, streams.len() as u8);
        let header = |index| {
            let stripe = (count > 1).then_some(Stripe { transfer, index, count });
            Header { blob, size_bytes: bytes.len() as u64, stripe }
        };
        let (own, others) = streams.split_first_mut().expect("there is at least one stripe");
        let own_bytes = &bytes[header(0).span()];
        let (body, last) = own_bytes.split_at(own_bytes.len().saturating_sub(TURN_BYTES));
        let stream = thread::scope(|scope| {
            let mut helpers = Vec::new();
            for (header, stream) in (1..count).map(header).zip(others) {
                let send = move || Ok::<_, Error>(self.begin(stream, header, &bytes[header.span()])?.flush()?);
                helpers.push(thread::Builder::new().spawn_scoped(scope, send)?);
            }
            let stream = self.begin(own, header(0), body);
            helpers.into_iter().try_for_each(|helper| helper.join().expect("sending does not panic")).and(stream)
        })?;
        // Once the last byte is out the blob may be removed there and wanted anew, which is no duplicate.
        self.lane.queue.lock().unwrap().pending.remove(&blob);
        self.sent.fetch_add(1, Ordering::Relaxed);
        stream.write_all(last)?;
        Ok(stream.flush()?)
    }

    fn begin<'a>(
        &self,
        place: &'a mut Option<tls::Stream>,
        header: Header,
        bytes: &[u8],
    ) -> Result<&'a mut tls::Stream, Error> {
        let stream = place.take().filter(is_open).map_or_else(|| self.dial(), Ok)?;
        let stream = place.insert(stream);
        stream.conn.writer().write_all(&header.encode())?;
        stream.write_all(bytes)?;
        Ok(stream)
    }

    fn dial(&self) -> Result<tls::Stream, Error> {
        let mut stream = self.tls.dial(self.to, SEND_TIMEOUT)?;
        connection::tune(&stream.sock)?;
        stream.conn.set_buffer_limit(Some(TURN_BYTES));
        stream.write_all(&frame::encode(&Hello::Blobs))?;
        FrameReader::default().read_frame::<Hello>(&mut stream)?;
        Ok(stream)
    }
}

/// A write to a connection that the other side has closed would seem to succeed.
fn is_open(stream: &tls::Stream) -> bool {
    let peeked = rustix::net::recv(&stream.sock, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
    matches!(peeked, Err(rustix::io::Errno::AGAIN))
}

impl Receiver {
    fn hang_up(&self) {
        let _ = rustix::net::shutdown(&self.socket, Shutdown::Both);
    }

    fn run(
        &self,
        mut tls: rustls::Connection,
        store: &Store,
        assemblies: &Assemblies,
        mailbox: &Mailbox,
    ) -> io::Result<()> {
        let socket = &self.socket;
        rustix::io::ioctl_fionbio(socket, false)?;
        set_socket_timeout(socket, Timeout::Recv, Some(RECEIVE_TIMEOUT))?;
        tls.writer().write_all(&frame::encode(&Hello::Blobs))?;
        tls.write_tls(&mut &*socket)?;
        let mut stream = Decrypted { tls, records: BufReader::with_capacity(TURN_BYTES, socket) };
        while !store.is_closed() {
            let header = Header::read(&mut stream)?;
            *self.idle_since.lock().unwrap() = None;
            let whole = match header.stripe {
                Some(stripe) => {
                    assemblies.receive(header, stripe, &mut stream, |size_bytes| store.any_room(size_bytes))?
                }
                None => {
                    let mut buffer = store.any_room(header.size_bytes)?;
                    stream.read_exact(buffer.bytes_mut())?;
                    Some(buffer)
                }
            };
            if let Some(buffer) = whole {
                mailbox.tell(News::Stored(header.blob, store.in_memory(buffer)));
            }
            *self.idle_since.lock().unwrap() = Some(clock::now());
        }
        Ok(())
    }
}

/// Unlike the stream in rustls, this reads the socket in large pieces.
struct Decrypted<'a> {
    tls: rustls::Connection,
    records: BufReader<&'a Socket>,
}

impl Read for Decrypted<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.tls.reader().read(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return result,
            }
            self.tls.read_tls(&mut self.records)?;
            self.tls.process_new_packets().map_err(io::Error::other)?;
        }
    }
}
