//! Takes pieces of blobs off their connections, with a blocking thread for each, and acknowledges each with a byte.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::sync::{Arc, Mutex, Weak};

use rustix::net::Shutdown;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use tracing::warn;
use upwell_link::{blob, frame, rustls};
use upwell_node::Input;
use upwell_protocol::{Duration, Time, wire::Hello};

use super::connection::{Connection, Socket, TURN_BYTES};
use super::senders::{STREAMS_LIMIT, surplus};
use crate::blobs::{Partials, Store};
use crate::mailbox::Mailbox;
use crate::os::clock;
use crate::os::threads::{self, Priority};

/// Without a single byte. Longer than a sender stays idle, so that the sender is the one to close.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);

pub struct Receivers {
    store: Arc<Store>,
    partials: Arc<Partials>,
    mailbox: Mailbox,
    receivers: Vec<Weak<Receiver>>,
}

struct Receiver {
    socket: Socket,
    idle_since: Mutex<Option<Time>>,
}

impl Receivers {
    pub fn new(store: Arc<Store>, partials: Arc<Partials>, mailbox: Mailbox) -> Self {
        Receivers { store, partials, mailbox, receivers: Vec::new() }
    }

    pub fn add(&mut self, connection: Connection) {
        self.receivers.retain(|receiver| receiver.strong_count() > 0);
        let receivers = self.receivers.iter().filter_map(Weak::upgrade).collect();
        surplus(receivers, |receiver| *receiver.idle_since.lock().unwrap()).for_each(|receiver| receiver.hang_up());
        let Some((socket, tls)) = connection.into_parts().filter(|_| self.receivers.len() < STREAMS_LIMIT) else {
            return;
        };
        let receiver = Arc::new(Receiver { socket, idle_since: Mutex::default() });
        let (store, partials, mailbox) = (self.store.clone(), self.partials.clone(), self.mailbox.clone());
        self.receivers.push(Arc::downgrade(&receiver));
        let work = move || drop(receiver.run(tls, &store, &partials, &mailbox));
        if let Err(error) = threads::spawn("receive", Priority::Urgent, work) {
            warn!("cannot start receiving blobs: {error}");
        }
    }
}

impl Drop for Receivers {
    fn drop(&mut self) {
        self.receivers.iter().filter_map(Weak::upgrade).for_each(|receiver| receiver.hang_up());
    }
}

impl Receiver {
    fn hang_up(&self) {
        let _ = rustix::net::shutdown(&self.socket, Shutdown::Both);
    }

    fn run(&self, tls: rustls::Connection, store: &Store, partials: &Partials, mailbox: &Mailbox) -> io::Result<()> {
        rustix::io::ioctl_fionbio(&self.socket, false)?;
        set_socket_timeout(&self.socket, Timeout::Recv, Some(SILENCE_LIMIT))?;
        let mut stream = Decrypted { tls, records: BufReader::with_capacity(TURN_BYTES, &self.socket) };
        stream.answer(&frame::encode(&Hello::Blobs))?;
        while !store.is_closed() {
            let piece = blob::read_header(&mut stream)?;
            *self.idle_since.lock().unwrap() = None;
            let partial =
                partials.get_or_make(piece.of, piece.size_bytes, |size_bytes| store.room_for_copy(size_bytes))?;
            let (mut offset, end) = (piece.range.start as usize, piece.range.end as usize);
            while offset < end {
                let taken = stream.take_some(end - offset, |bytes| partial.write(offset, bytes));
                offset += taken.inspect_err(|_| mailbox.tell(Input::PieceBroke(piece.of)))?;
            }
            // First, so that the sender never says that a piece is not coming while its news is still on the way here.
            mailbox.tell(Input::PieceArrived(piece.into()));
            stream.answer(&[0])?;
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

impl Decrypted<'_> {
    fn answer(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.tls.writer().write_all(bytes)?;
        while self.tls.wants_write() {
            self.tls.write_tls(self.records.get_mut())?;
        }
        Ok(())
    }

    /// Waits for at least one byte. Returns how many `take` was given.
    fn take_some(&mut self, most_bytes: usize, take: impl FnOnce(&[u8])) -> io::Result<usize> {
        loop {
            let mut reader = self.tls.reader();
            match reader.fill_buf() {
                Ok([]) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(bytes) => {
                    let count = bytes.len().min(most_bytes);
                    take(&bytes[..count]);
                    reader.consume(count);
                    return Ok(count);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
            self.tls.read_tls(&mut self.records)?;
            self.tls.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

impl Read for Decrypted<'_> {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        self.take_some(room.len(), |bytes| room[..bytes.len()].copy_from_slice(bytes))
    }
}
