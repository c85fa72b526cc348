//! The reader's end: knows which bytes of each blob have come, and asks for more as its window allows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;
use upwell_protocol::watch::Direction;
use upwell_protocol::{
    BlobId, BlobMessage, Duration, Generation, Map, Message, Offer, PartialBlob, Peer, Piece, Purpose, Read, Time,
    View, earliest,
};

use super::flow::{FlowControl, Lane};
use super::window::{Window, piece_bytes};
use super::{Path, Stock, first_number};
use crate::Output;
use crate::context::Outbox;

/// A read that has been out for this long is asked after, again and again, in case it or its refusal was lost.
const INQUIRY_GAP: Duration = Duration::from_millis(250);

pub struct Downloads {
    /// Each flight is a read of this blob.
    flow: FlowControl<BlobId>,
    downloads: Map<BlobId, Download>,
    /// The downloads that have something to ask for. No queue is empty.
    queues: BTreeMap<Lane, Queue>,
    next_number: u64,
    inquire_at: Option<Time>,
    pub repeated_bytes: u64,
}

struct Download {
    number: u64,
    purpose: Purpose,
    generation: Option<Generation>,
    /// Known from the first piece.
    size_bytes: Option<u64>,
    source: Option<Source>,
    received: RangeSet<u64>,
    /// What has been received, or is being read.
    asked: RangeSet<u64>,
    reads: BTreeMap<u64, Range<u64>>,
    advanced_at: Option<Time>,
    /// Its queue, and how many bytes it had left when it joined.
    place: Option<(Lane, u64)>,
}

struct Source {
    path: Path,
    offer: Offer,
    /// It has been silent for a while, so another's offer is taken instead.
    is_doubted: bool,
}

/// Turns go alternately to the shortest download, which keeps waits low, and to the oldest, so that none starves.
#[derive(Default)]
struct Queue {
    by_age: BTreeSet<(u64, BlobId)>,
    by_length: BTreeSet<(u64, u64, BlobId)>,
    favours_age: bool,
    /// The source's latest window.
    limit_bytes: u64,
}

/// What a piece did for its blob.
pub enum Arrival {
    Nothing,
    /// More can be offered to others.
    Advanced,
    Completed(Stock),
}

impl Downloads {
    pub fn new(me: Peer) -> Self {
        let (next_number, (downloads, queues, inquire_at, repeated_bytes)) = (first_number(me), Default::default());
        Downloads { flow: FlowControl::new(next_number), downloads, queues, next_number, inquire_at, repeated_bytes }
    }

    pub fn set_crowded_until(&mut self, until: Time) {
        self.flow.crowded_until = until;
    }

    pub fn remote_window(&self) -> &Window {
        self.flow.remote_window()
    }

    /// The bytes from the start up to the first gap.
    pub fn stock(&self, blob: BlobId) -> Option<Stock> {
        let download = self.downloads.get(&blob)?;
        let partial = download.partial(blob)?;
        Some(Stock {
            generation: partial.generation,
            available_bytes: download.received.get(&0)?.end,
            partial: Some(partial),
        })
    }

    fn start(&mut self, blob: BlobId, purpose: Purpose) -> &mut Download {
        self.downloads.entry(blob).or_insert_with(|| {
            self.next_number += 1;
            let (generation, size_bytes, source, received, asked, reads, advanced_at, place) = Default::default();
            let number = self.next_number;
            Download { number, purpose, generation, size_bytes, source, received, asked, reads, advanced_at, place }
        })
    }

    /// A read to go with the request for an offer, if it takes nobody's turn.
    pub fn first_read(&mut self, now: Time, blob: BlobId, path: Path, purpose: Purpose) -> Option<Read> {
        let lane = Lane { path, purpose };
        let is_outranked = self.queues.keys().any(|waiting| waiting.purpose <= lane.purpose);
        let is_begun = self.downloads.get(&blob).is_some_and(|it| it.generation.is_some() || !it.reads.is_empty());
        if is_outranked || is_begun || !self.flow.admits(lane) {
            return None;
        }
        self.start(blob, lane.purpose);
        Some(self.read(now, blob, lane, 0..piece_bytes(self.flow.window_bytes(lane.path))))
    }

    fn read(&mut self, now: Time, blob: BlobId, lane: Lane, range: Range<u64>) -> Read {
        let download = self.downloads.get_mut(&blob).expect("only a download reads");
        let number = self.flow.launch(now, lane, range.end - range.start, blob);
        self.inquire_at.get_or_insert(now + INQUIRY_GAP);
        download.reads.insert(number, range.clone());
        download.asked.insert(range.clone());
        Read { number, download: download.number, blob, generation: download.generation, range, purpose: lane.purpose }
    }

    pub fn handle_offer(&mut self, now: Time, path: Path, offer: Offer, purpose: Purpose, out: &mut Outbox) {
        let blob = offer.blob;
        let download = self.start(blob, purpose);
        if download.source.as_ref().is_some_and(|source| source.path != path && !source.is_doubted) {
            return;
        }
        if download.generation.is_some_and(|generation| generation != offer.generation) {
            self.repeated_bytes += self.cancel(now, blob, out);
        }
        let download = self.start(blob, purpose);
        (download.generation, download.purpose) = (Some(offer.generation), purpose);
        download.source = Some(Source { path, offer, is_doubted: false });
        let reads: Vec<_> = download.reads.keys().copied().collect();
        for read in reads {
            if self.flow.flight(read).is_some_and(|flight| flight.lane.path != path) {
                self.abandon(now, read);
            }
        }
        self.requeue(blob);
    }

    /// Returns the source, if it has yet to hear that the blob is awaited.
    pub fn hasten(&mut self, blob: BlobId) -> Option<Peer> {
        let download = self.downloads.get_mut(&blob).filter(|download| download.purpose != Purpose::Awaited)?;
        download.purpose = Purpose::Awaited;
        let source = download.source.as_ref().map(|source| source.path.peer);
        self.requeue(blob);
        source
    }

    pub fn handle_piece(&mut self, now: Time, piece: &Piece, out: &mut Outbox) -> Arrival {
        let blob = piece.of.blob;
        let is_awaited = self.flow.flight(piece.read).is_some_and(|flight| flight.cargo == blob);
        let flight = is_awaited.then(|| self.flow.land(now, piece.read, Some(piece)));
        let Some(download) = self.adopt(piece.of, out) else {
            self.reject(piece);
            return Arrival::Nothing;
        };
        let (ready_before, mut new_bytes) = (download.received.get(&0).cloned(), 0);
        if piece.length_bytes() > 0 {
            new_bytes = download.received.gaps(&piece.range).map(|gap| gap.end - gap.start).sum();
            download.received.insert(piece.range.clone());
            download.asked.insert(piece.range.clone());
        }
        (download.size_bytes, download.advanced_at) = (Some(piece.size_bytes), Some(now));
        download.end_read(piece.read);
        let path = flight.flatten().map(|flight| flight.lane.path);
        if let Some(source) = download.source.as_mut().filter(|source| Some(source.path) == path) {
            (source.offer.window_bytes, source.is_doubted) = (piece.window_bytes, false);
        }
        let ready = download.received.get(&0).cloned();
        self.repeated_bytes += piece.length_bytes() - new_bytes;
        if ready.as_ref().map_or(0, |ready| ready.end) >= piece.size_bytes {
            self.remove(now, blob);
            out.push(Output::CompleteBlob(piece.of));
            return Arrival::Completed(Stock::whole(piece.of.generation, piece.size_bytes));
        }
        self.requeue(blob);
        if ready == ready_before { Arrival::Nothing } else { Arrival::Advanced }
    }

    /// Returns the download that the partial blob belongs to. If that is over, or is of another generation, it is
    /// dropped.
    fn adopt(&mut self, partial: PartialBlob, out: &mut Outbox) -> Option<&mut Download> {
        let download = self.downloads.get_mut(&partial.blob).filter(|download| download.number == partial.download);
        let download = download
            .and_then(|it| (*it.generation.get_or_insert(partial.generation) == partial.generation).then_some(it));
        if download.is_none() {
            out.push(Output::DropPartial(partial));
        }
        download
    }

    pub fn handle_piece_broke(&mut self, partial: PartialBlob, out: &mut Outbox) {
        self.adopt(partial, out);
    }

    fn reject(&mut self, piece: &Piece) {
        self.repeated_bytes += piece.length_bytes();
        if let Some(download) = self.downloads.get_mut(&piece.of.blob) {
            download.end_read(piece.read);
            self.requeue(piece.of.blob);
        }
    }

    /// Nothing more is read from that source until it offers again, or a broken connection would be tried without
    /// pause. Returns the blob, if it has lost its source.
    pub fn handle_declined(&mut self, now: Time, from: Peer, read: u64) -> Option<BlobId> {
        let blob = self.flow.flight(read).filter(|flight| flight.lane.path.peer == from)?.cargo;
        self.abandon(now, read);
        let source = self.downloads.get_mut(&blob)?.source.take_if(|source| source.path.peer == from);
        self.requeue(blob);
        source.map(|_| blob)
    }

    /// Whether the download has got anywhere within `max_wait`, or only waits its turn. If not, any other source will
    /// do.
    pub fn review(&mut self, now: Time, blob: BlobId, max_wait: Duration) -> bool {
        let Some(download) = self.downloads.get_mut(&blob) else { return false };
        let is_recent = |at: Option<Time>| at.is_some_and(|at| now - at < max_wait);
        let is_flowing = |lane: Lane| !self.flow.is_overdue(lane) || is_recent(self.flow.last_landing(lane.path));
        let is_queued = download.place.is_some_and(|(lane, _)| is_flowing(lane));
        let Some(source) = &mut download.source else { return false };
        source.is_doubted = !is_recent(download.advanced_at) && !is_queued;
        !source.is_doubted
    }

    /// Returns the blobs that have lost their source.
    pub fn handle_view(&mut self, now: Time, view: &View) -> Vec<BlobId> {
        self.flow.handle_view(view).into_iter().for_each(|read| self.abandon(now, read));
        let mut orphans = Vec::new();
        for (blob, download) in &mut self.downloads {
            orphans.extend(download.source.take_if(|source| !source.path.is_living(view)).map(|_| *blob));
        }
        orphans.iter().for_each(|blob| self.requeue(*blob));
        orphans
    }

    /// Returns how many bytes had come.
    pub fn cancel(&mut self, now: Time, blob: BlobId, out: &mut Outbox) -> u64 {
        let Some(download) = self.remove(now, blob) else { return 0 };
        out.outputs.extend(download.partial(blob).map(Output::DropPartial));
        download.received.iter().map(|range| range.end - range.start).sum()
    }

    fn remove(&mut self, now: Time, blob: BlobId) -> Option<Download> {
        self.downloads.get_mut(&blob)?.source = None;
        self.requeue(blob);
        let download = self.downloads.remove(&blob)?;
        download.reads.keys().for_each(|read| _ = self.flow.abandon(now, *read));
        Some(download)
    }

    fn abandon(&mut self, now: Time, read: u64) {
        if let Some(download) = self.flow.abandon(now, read).and_then(|flight| self.downloads.get_mut(&flight.cargo)) {
            download.end_read(read);
        }
    }

    /// Call after any change to a download.
    fn requeue(&mut self, blob: BlobId) {
        let download = self.downloads.get_mut(&blob).expect("only a download is queued");
        if let Some((lane, left_bytes)) = download.place.take() {
            let queue = self.queues.get_mut(&lane).expect("a place is in a queue");
            queue.by_age.remove(&(download.number, blob));
            queue.by_length.remove(&(left_bytes, download.number, blob));
            if queue.by_age.is_empty() {
                self.queues.remove(&lane);
            }
        }
        if let (Some(gap), Some(source)) = (download.next_gap(), &download.source) {
            let lane = Lane { path: source.path, purpose: download.purpose };
            let left_bytes = download.size_bytes.unwrap_or(source.offer.available_bytes).saturating_sub(gap.start);
            let queue = self.queues.entry(lane).or_default();
            queue.by_age.insert((download.number, blob));
            queue.by_length.insert((left_bytes, download.number, blob));
            queue.limit_bytes = source.offer.window_bytes;
            download.place = Some((lane, left_bytes));
        }
    }

    pub fn poll(&mut self, now: Time, out: &mut Outbox) {
        self.flow.note_overdue(now);
        if self.inquire_at.take_if(|at| *at <= now).is_some() {
            for (read, flight) in self.flow.flights().take_while(|(_, flight)| now - flight.left_at >= INQUIRY_GAP) {
                out.send(flight.lane.path.peer.address, Message::Blob(BlobMessage::Inquire { read }));
            }
            self.inquire_at = self.flow.flights().next().map(|_| now + INQUIRY_GAP);
        }
        loop {
            let wanting = self.queues.iter().filter(|(lane, queue)| self.flow.bytes_in(**lane) < queue.limit_bytes);
            let Some(lane) = self.flow.choose(wanting.map(|(lane, _)| *lane)) else { return };
            let queue = self.queues.get_mut(&lane).expect("it was chosen");
            let most_bytes = piece_bytes(self.flow.window_bytes(lane.path).min(queue.limit_bytes));
            let blob = queue.next_turn();
            let gap = self.downloads[&blob].next_gap().expect("a queued download has a gap");
            let read = self.read(now, blob, lane, gap.start..gap.end.min(gap.start.saturating_add(most_bytes)));
            out.send(lane.path.peer.address, Message::Blob(BlobMessage::Read(read)));
            self.requeue(blob);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.inquire_at, self.flow.deadline().filter(|_| !self.queues.is_empty())])
    }

    pub fn report(&self, now: Time) -> Direction {
        let lengths = self.queues.values().flat_map(|queue| &queue.by_length).map(|(left_bytes, ..)| *left_bytes);
        self.flow.report(now, lengths.fold(0, u64::saturating_add))
    }
}

impl Download {
    fn partial(&self, blob: BlobId) -> Option<PartialBlob> {
        Some(PartialBlob { download: self.number, blob, generation: self.generation? })
    }

    /// The first bytes that the source has, and that nobody has been asked for.
    fn next_gap(&self) -> Option<Range<u64>> {
        let offer = &self.source.as_ref()?.offer;
        let end = self.size_bytes.filter(|_| offer.is_whole).unwrap_or(offer.available_bytes);
        self.asked.gaps(&(0..end)).next()
    }

    /// What the read did not bring may be asked for again.
    fn end_read(&mut self, read: u64) {
        if let Some(range) = self.reads.remove(&read) {
            self.received.gaps(&range).for_each(|gap| self.asked.remove(gap));
        }
    }
}

impl Queue {
    fn next_turn(&mut self) -> BlobId {
        self.favours_age = !self.favours_age;
        let (oldest, shortest) = self.by_age.first().zip(self.by_length.first()).expect("no queue is empty");
        if self.favours_age { oldest.1 } else { shortest.2 }
    }
}
