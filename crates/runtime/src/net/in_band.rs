//! Pieces of blobs that travel as messages, while no connection of their own can be opened.
//!
//! A firewall may keep the connections that it has, or let only one side dial. So wherever a message gets through, a
//! blob does too.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use upwell_node::Input;
use upwell_protocol::{Duration, Map, Message, Piece, Time};

use crate::blobs::{Partials, Store};
use crate::mailbox::{Event, Inbox, Mailbox};
use crate::os::threads::{self, Priority};

/// A piece that has no receipt by then is asked for again.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(30);

pub struct InBand {
    /// By ticket: where each went, and when.
    unacknowledged: Map<u64, (SocketAddr, Time)>,
    /// To a thread, since making room for a piece may take a spill.
    arrivals: mpsc::Sender<Arrival>,
}

struct Arrival {
    from: SocketAddr,
    ticket: u64,
    piece: Box<Piece>,
    bytes: Bytes,
}

impl InBand {
    pub fn start(store: &Arc<Store>, partials: Arc<Partials>, mailbox: Mailbox) -> io::Result<Self> {
        let ((arrivals, queue), store) = (mpsc::channel(), Arc::downgrade(store));
        threads::spawn("in-band", Priority::Urgent, move || {
            for Arrival { from, ticket, piece, bytes } in queue {
                let has_arrived = store.upgrade().is_some_and(|store| put(&piece, &bytes, &store, &partials).is_ok());
                if has_arrived {
                    mailbox.tell(Input::PieceArrived(piece));
                }
                mailbox.post(Event::Send { to: from, message: Message::PieceReceipt { ticket, has_arrived } });
            }
        })?;
        Ok(InBand { unacknowledged: Map::default(), arrivals })
    }

    pub fn note_sent(&mut self, now: Time, to: SocketAddr, message: &Message) {
        if let Message::Piece { ticket, .. } = message {
            self.unacknowledged.insert(*ticket, (to, now));
        }
    }

    /// Returns what the node is to hear in place of this input.
    pub fn sift(&mut self, input: Input, inbox: &mut Inbox) -> Option<Input> {
        match input {
            Input::Message { from, message: Message::Piece { ticket, piece, bytes } } => {
                self.arrivals.send(Arrival { from: from.address, ticket, piece, bytes }).expect("its thread waits");
                None
            }
            Input::Message { message: Message::PieceReceipt { ticket, has_arrived }, .. } => {
                self.unacknowledged.remove(&ticket).map(|_| Input::PieceSent { ticket, has_arrived })
            }
            Input::Refused(address) | Input::Disconnected(address) => {
                self.give_up(inbox, |to, _| to == address);
                Some(input)
            }
            _ => Some(input),
        }
    }

    pub fn poll(&mut self, now: Time, inbox: &mut Inbox) {
        self.give_up(inbox, |_, sent_at| now - sent_at >= RECEIPT_TIMEOUT);
    }

    fn give_up(&mut self, inbox: &mut Inbox, is_lost: impl Fn(SocketAddr, Time) -> bool) {
        for (ticket, _) in self.unacknowledged.extract_if(|_, (to, sent_at)| is_lost(*to, *sent_at)) {
            inbox.push(Input::PieceSent { ticket, has_arrived: false });
        }
    }
}

fn put(piece: &Piece, bytes: &[u8], store: &Store, partials: &Partials) -> io::Result<()> {
    if !piece.is_within_blob() || piece.length_bytes() != bytes.len() as u64 {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let partial = partials.get_or_make(piece.of, piece.size_bytes, |size_bytes| store.room_for_copy(size_bytes))?;
    if !bytes.is_empty() {
        partial.write(piece.range.start as usize, bytes);
    }
    Ok(())
}
