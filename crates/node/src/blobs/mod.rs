//! Which blobs are on this node, and getting those that are not.
//!
//! A node has four parts to play for a blob. It may be `seeking` it, `serving` it to other readers, `pushing` it to
//! them unasked, or keeping one of its `replicas`. The bytes themselves move by [`crate::transfer`].

mod copy_sizes;
mod entry;
mod messages;
mod pulls;
mod pushing;
mod replicas;
mod retention;
mod seeking;
mod serving;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use upwell_protocol::watch::{Congestion, Transfers};
use upwell_protocol::{
    BlobId, Duration, Failure, Generation, Map, PartialBlob, Peer, Piece, SlowPart, Slowness, Time, View, earliest,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use self::copy_sizes::CopySizes;
use self::entry::Entry;
use self::pulls::{Pull, Pulls};
use self::pushing::PushCredits;
use self::retention::Suspects;
use crate::Output;
use crate::context::Outbox;
use crate::trackers::Trackers;
use crate::transfer::{Arrival, Downloads, MIN_PIECE_BYTES, RepairWrites, Stock, Uploads};

/// A link is congested once it is busy for this much of the time.
const CONGESTED_SHARE: f64 = 0.5;
/// The queue on the way to one peer may be this many times as long as the mean for all of them.
const QUEUEING_SPREAD: u32 = 8;
/// Flow control keeps queues shorter than this.
const LONGEST_QUEUE: Duration = Duration::from_millis(100);
/// A node that is crowded says so in every turn, so this only bridges its lulls.
const CROWD_MEMORY: Duration = Duration::from_secs(2);

pub(crate) struct Blobs {
    entries: Map<BlobId, Entry>,
    pulls: Pulls,
    pub suspects: Suspects,
    pub copy_sizes: CopySizes,
    events: VecDeque<BlobEvent>,
    downloads: Downloads,
    uploads: Uploads,
    repair_writes: RepairWrites,
    trackers: Trackers,
    push_credits: PushCredits,
    last_generation: Generation,
    checkpoint_bytes_per_s: Option<u64>,
}

#[derive(Debug)]
pub(crate) enum BlobEvent {
    /// The bytes are here, or never will be.
    Settled(BlobId),
    /// A blob that is to be kept would outlast this process, though not yet a power cut.
    Replicated(BlobId),
    /// The blob is as safe here as the cluster's durability asks.
    Kept(BlobId),
    /// The blob is wanted, and it belongs to a shard of which this node is the primary.
    Missing(BlobId),
    /// A shard has let go of the blob.
    Freed(BlobId),
}

impl Blobs {
    /// Blobs found on disk are kept until the copies of their shards say otherwise.
    pub fn new(me: Peer, on_disk: &BTreeMap<BlobId, u64>) -> Self {
        let (entries, pulls, suspects, events, checkpoint_bytes_per_s) = Default::default();
        let (downloads, uploads, last_generation) =
            (Downloads::new(me), Uploads::new(me), Generation(me.incarnation.0));
        let mut blobs = Blobs {
            entries,
            pulls,
            suspects,
            copy_sizes: CopySizes::default(),
            events,
            downloads,
            uploads,
            repair_writes: RepairWrites::default(),
            trackers: Trackers::default(),
            push_credits: PushCredits::default(),
            last_generation,
            checkpoint_bytes_per_s,
        };
        for (blob, size_bytes) in on_disk {
            blobs.copy_sizes.add(*blob, *size_bytes);
            let present = Some(Stock::whole(blobs.new_generation(), MIN_PIECE_BYTES));
            blobs.entries.insert(*blob, Entry { present, persisted: true, kept: true, ..Entry::default() });
        }
        blobs
    }

    fn new_generation(&mut self) -> Generation {
        self.last_generation = Generation(xxh3_64_with_seed(b"edition", self.last_generation.0));
        self.last_generation
    }

    /// The node's actors keep its cores crowded, which delays its pieces as a queue on the link would.
    pub fn note_crowded(&mut self, now: Time) {
        self.uploads.set_crowded_until(now + CROWD_MEMORY);
        self.downloads.set_crowded_until(now + CROWD_MEMORY);
    }

    pub fn congestion(&self, now: Time) -> Congestion {
        let (up, down) = (self.uploads.remote_window(), self.downloads.remote_window());
        Congestion {
            is_congested: up.busy_share(now).max(down.busy_share(now)) >= CONGESTED_SHARE,
            queueing: up.queueing(now).max(down.queueing(now)),
            checkpoint_bytes_per_s: self.checkpoint_bytes_per_s,
        }
    }

    /// Whether this node's own pieces have lately waited so long that transfers may be all that delays a backup's link.
    pub fn may_explain(&self, now: Time, slowness: Slowness) -> bool {
        let queue = LONGEST_QUEUE.min(self.congestion(now).queueing * QUEUEING_SPREAD);
        slowness.cause != SlowPart::Disk && slowness.took() <= queue
    }

    pub fn report(&self, now: Time) -> Transfers {
        let (sending, receiving) = (self.uploads.report(now), self.downloads.report(now));
        Transfers {
            sending,
            receiving,
            repeated_bytes: self.downloads.repeated_bytes,
            congestion: self.congestion(now),
        }
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn is_present(&self, blob: BlobId) -> bool {
        self.entries.get(&blob).is_some_and(|entry| entry.present.is_some())
    }

    pub fn failure(&self, blob: BlobId) -> Option<&Failure> {
        self.entries.get(&blob).filter(|entry| entry.present.is_none())?.failure.as_ref()
    }

    /// Asks again at once for the blobs whose source has died, and for those that `has_moved` picks.
    pub fn handle_view(&mut self, now: Time, view: &View, has_moved: impl Fn(BlobId) -> bool) {
        self.uploads.handle_view(now, view);
        self.push_credits.handle_view(view);
        let orphans = BTreeSet::from_iter(self.downloads.handle_view(now, view));
        let pulled = self.pulls.blobs();
        let blobs: Vec<_> = pulled.filter(|blob| has_moved(*blob) || orphans.contains(blob)).collect();
        blobs.into_iter().for_each(|blob| self.pulls.schedule(blob, Pull::new(now, None)));
    }

    pub fn handle_stored(&mut self, now: Time, blob: BlobId, size_bytes: u64, view: Option<&View>, out: &mut Outbox) {
        self.downloads.cancel(now, blob, out);
        self.entries.entry(blob).and_modify(|entry| entry.freed = false);
        let stock = Stock::whole(self.new_generation(), size_bytes);
        self.store(now, blob, stock, view, out);
    }

    fn store(&mut self, now: Time, blob: BlobId, stock: Stock, view: Option<&View>, out: &mut Outbox) {
        self.pulls.stop(blob);
        let entry = self.entries.entry(blob).or_default();
        (entry.failure, entry.is_awaited) = (None, false);
        entry.lacking.clear();
        if entry.present.is_some() {
            return;
        }
        entry.present = Some(stock);
        let (askers, kept) = (std::mem::take(&mut entry.askers), entry.kept);
        if let Some(view) = view {
            askers.into_iter().for_each(|asker| self.offer(blob, asker, view, out));
        }
        self.events.push_back(BlobEvent::Settled(blob));
        let durability = view.map(|view| view.cluster_config.durability).unwrap_or_default();
        if kept { self.persist(blob, durability, out) } else { self.suspects.add(now, blob) }
    }

    pub fn handle_piece(&mut self, now: Time, piece: &Piece, view: Option<&View>, out: &mut Outbox) {
        if piece.of.is_pushed() {
            return self.handle_pushed(now, piece, view, out);
        }
        let blob = piece.of.blob;
        match (self.downloads.handle_piece(now, piece, out), view) {
            (Arrival::Completed(stock), _) => {
                // A blob of one piece may be here before its offer.
                self.entries.entry(blob).and_modify(|entry| entry.purpose = entry.purpose.min(piece.purpose));
                self.store(now, blob, stock, view, out);
            }
            (Arrival::Advanced, Some(view)) => {
                let askers = self.entries.get(&blob).into_iter().flat_map(|entry| &entry.askers);
                askers.for_each(|asker| self.offer(blob, *asker, view, out));
                if self.will_persist_at_once(blob, view.cluster_config.durability) {
                    out.push(Output::DraftBlob(piece.of, piece.purpose));
                }
            }
            _ => {}
        }
    }

    pub fn handle_piece_broke(&mut self, partial: PartialBlob, out: &mut Outbox) {
        self.downloads.handle_piece_broke(partial, out);
    }

    pub fn handle_piece_sent(&mut self, now: Time, ticket: u64, has_arrived: bool, out: &mut Outbox) {
        self.uploads.handle_sent(now, ticket, has_arrived, out);
    }

    pub fn poll(&mut self, now: Time, view: &View, out: &mut Outbox) -> Option<BlobEvent> {
        self.poll_pulls(now, view, out);
        self.events.pop_front()
    }

    /// Call once all else has acted, so that the most urgent of this turn's pieces go first.
    pub fn poll_transfers(&mut self, now: Time, out: &mut Outbox) {
        self.repair_writes.poll(out);
        self.downloads.poll(now, out);
        let stock_of = |blob| self.entries.get(&blob)?.present.or_else(|| self.downloads.stock(blob));
        self.uploads.poll(now, stock_of, out);
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.pulls.deadline(), self.suspects.deadline(), self.downloads.deadline(), self.uploads.deadline()])
    }
}
