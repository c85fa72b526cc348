//! The source's end: queues reads, and sends their pieces as its window allows.

use std::collections::{BTreeMap, VecDeque};

use upwell_protocol::watch::Direction;
use upwell_protocol::{
    BlobId, BlobMessage, Duration, Generation, Message, PartialBlob, Peer, Piece, Purpose, Read, Set, Time, View,
};

use super::flow::{FlowControl, Lane};
use super::window::{MAX_PIECE_BYTES, Window, piece_bytes};
use super::{Path, first_number};
use crate::Output;
use crate::context::Outbox;

/// No piece is longer, even in answer to a read.
pub const MAX_PUSH_BYTES: u64 = 2 * MAX_PIECE_BYTES;

/// What a node has of a blob.
#[derive(Clone, Copy)]
pub struct Stock {
    pub generation: Generation,
    /// As in an offer.
    pub available_bytes: u64,
    /// Where they are, if the rest have yet to come.
    pub partial: Option<PartialBlob>,
}

pub struct Uploads {
    /// Each flight carries the number of its read.
    flow: FlowControl<u64>,
    /// With when each came. No queue is empty.
    queues: BTreeMap<Lane, VecDeque<(Read, Time)>>,
    /// The reads that are queued or in flight.
    pending: Set<(Peer, u64)>,
}

impl Uploads {
    pub fn new(me: Peer) -> Self {
        Uploads { flow: FlowControl::new(first_number(me)), queues: BTreeMap::new(), pending: Set::default() }
    }

    pub fn window_bytes(&self, path: Path) -> u64 {
        self.flow.window_bytes(path)
    }

    pub fn set_crowded_until(&mut self, until: Time) {
        self.flow.crowded_until = until;
    }

    pub fn remote_window(&self) -> &Window {
        self.flow.remote_window()
    }

    pub fn queue(&mut self, now: Time, path: Path, read: Read) {
        if self.pending.insert((path.peer, read.number)) {
            self.queues.entry(Lane { path, purpose: read.purpose }).or_default().push_back((read, now));
        }
    }

    /// Returns whether the blob has left. A push never waits: its reader can ask for the blob as for any other.
    pub fn push(&mut self, now: Time, path: Path, blob: BlobId, stock: Stock, out: &mut Outbox) -> bool {
        let (lane, window_bytes) = (Lane { path, purpose: Purpose::Awaited }, self.flow.window_bytes(path));
        let is_next = self.queues.keys().all(|waiting| waiting.purpose != lane.purpose)
            && self.flow.choose(self.queues.keys().copied().chain([lane])) == Some(lane);
        if !is_next || stock.available_bytes > window_bytes.min(MAX_PUSH_BYTES) {
            return false;
        }
        let (read, to) = (0, path.peer.address);
        let ticket = self.flow.launch(now, lane, stock.available_bytes, read);
        let (of, range) = (PartialBlob::pushed(ticket, blob, stock.generation), 0..stock.available_bytes);
        let piece = Piece { read, of, range, size_bytes: 0, purpose: lane.purpose, held: Duration::ZERO, window_bytes };
        out.send(to, Message::Blob(BlobMessage::Pushing { blob }));
        out.push(Output::SendPiece { to, ticket, from: None, piece: piece.into() });
        true
    }

    pub fn hasten(&mut self, path: Path, blob: BlobId) {
        for purpose in [Purpose::Repair, Purpose::Checkpoint] {
            for (read, since) in self.queues.remove(&Lane { path, purpose }).unwrap_or_default() {
                let purpose = if read.blob == blob { Purpose::Awaited } else { purpose };
                self.queues.entry(Lane { path, purpose }).or_default().push_back((read, since));
            }
        }
    }

    /// Declines the read, unless its piece is still to come.
    pub fn handle_inquiry(&self, reader: Peer, read: u64, out: &mut Outbox) {
        if !self.pending.contains(&(reader, read)) {
            out.send(reader.address, Message::Blob(BlobMessage::Declined { read }));
        }
    }

    pub fn handle_sent(&mut self, now: Time, ticket: u64, has_arrived: bool, out: &mut Outbox) {
        let flight = if has_arrived { self.flow.land(now, ticket, None) } else { self.flow.abandon(now, ticket) };
        let Some((reader, read)) = flight.map(|flight| (flight.lane.path.peer, flight.cargo)) else { return };
        self.pending.remove(&(reader, read));
        if !has_arrived {
            self.handle_inquiry(reader, read, out);
        }
    }

    pub fn handle_view(&mut self, now: Time, view: &View) {
        for number in self.flow.handle_view(view) {
            self.flow.abandon(now, number);
        }
        self.queues.retain(|lane, _| lane.path.is_living(view));
        self.pending.retain(|&(peer, _)| Path { peer, is_local: false }.is_living(view));
    }

    /// What the node has is looked up only now, since it may have changed while a read waited.
    pub fn poll(&mut self, now: Time, stock_of: impl Fn(BlobId) -> Option<Stock>, out: &mut Outbox) {
        self.flow.note_overdue(now);
        while let Some(lane) = self.flow.choose(self.queues.keys().copied()) {
            let queue = self.queues.get_mut(&lane).expect("it was chosen");
            let (read, since) = queue.pop_front().expect("no queue is empty");
            if queue.is_empty() {
                self.queues.remove(&lane);
            }
            let window_bytes = self.flow.window_bytes(lane.path);
            let Some((stock, end)) = stock_of(read.blob).and_then(|stock| Some((stock, stock.end_of(&read)?))) else {
                self.pending.remove(&(lane.path.peer, read.number));
                self.handle_inquiry(lane.path.peer, read.number, out);
                continue;
            };
            // The reader sized its read by an older window. A little too much is better than a scrap left over.
            let range = read.range.start..end.min(read.range.start.saturating_add(2 * piece_bytes(window_bytes)));
            let likely_bytes = range.end.min(stock.available_bytes).checked_sub(range.start).filter(|bytes| *bytes > 0);
            let ticket = self.flow.launch(now, lane, likely_bytes.unwrap_or(range.end - range.start), read.number);
            let of = PartialBlob { download: read.download, blob: read.blob, generation: stock.generation };
            let piece = Piece {
                read: read.number,
                of,
                range,
                size_bytes: 0,
                purpose: lane.purpose,
                held: now - since,
                window_bytes,
            };
            out.push(Output::SendPiece {
                to: lane.path.peer.address,
                ticket,
                from: stock.partial,
                piece: piece.into(),
            });
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.flow.deadline().filter(|_| !self.queues.is_empty())
    }

    pub fn report(&self, now: Time) -> Direction {
        let lengths = self.queues.values().flatten().map(|(read, _)| read.range.end.saturating_sub(read.range.start));
        self.flow.report(now, lengths.fold(0, u64::saturating_add))
    }
}

impl Stock {
    /// Even an empty blob takes one read.
    pub fn whole(generation: Generation, size_bytes: u64) -> Self {
        Stock { generation, available_bytes: size_bytes.max(1), partial: None }
    }

    /// Where the piece for this read may end, if any of it can be served.
    fn end_of(&self, read: &Read) -> Option<u64> {
        let end = if self.partial.is_some() { read.range.end.min(self.available_bytes) } else { read.range.end };
        (read.range.start < end && read.generation.is_none_or(|generation| generation == self.generation))
            .then_some(end)
    }
}
