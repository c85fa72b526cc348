//! Which blobs are on this node, and getting those that are not.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;

use upwell_protocol::watch::{Congestion, Transfers};
use upwell_protocol::{
    BlobId, BlobMessage, BlobRequest, Durability, Duration, Edition, Failure, Map, Message, NodeId, Offer, PartialBlob,
    Peer, Piece, Purpose, Read, ShardConfig, ShardId, Time, View, earliest,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Output;
use crate::context::Outbox;
use crate::spreading::{Detour, Tree};
use crate::trackers::{self, MAX_ASKS, MAX_TRIES, Trackers, Tracking};
use crate::transfer::{Arrival, Downloads, MIN_PIECE_BYTES, Path, RepairWrites, Stock, Uploads};

/// A blob that makes no progress for this long is sought again. That costs a few small messages, and never its bytes.
const FIRST_RETRY: Duration = Duration::from_millis(250);
const MAX_RETRY_DOUBLINGS: u32 = 4;
/// A popular blob stays this long after it was last wanted, for the next task or the next reader down the tree. That
/// is longer than a reader ever takes to ask again.
const LINGER: Duration = Duration::from_secs(5);
const SWEEP_GAP: Duration = Duration::from_secs(1);
/// A node that asks for a blob is pushed the next so many that letters to it mention. Whether it reads those is never
/// heard, so this bounds the waste.
const PUSHES_PER_REQUEST: u8 = 16;
/// A link is congested once it is busy for this much of the time.
const CONGESTED_SHARE: f64 = 0.5;

pub(crate) struct Blobs {
    entries: Map<BlobId, Entry>,
    pulls: BTreeSet<(Time, BlobId)>,
    /// Blobs that may have no use, such as one whose writer died before naming it.
    suspects: BTreeSet<BlobId>,
    sweep_at: Option<Time>,
    events: VecDeque<BlobEvent>,
    downloads: Downloads,
    uploads: Uploads,
    repair_writes: RepairWrites,
    trackers: Trackers,
    /// How many more blobs each reader may be pushed.
    push_credits: Map<Peer, u8>,
    last_edition: Edition,
    checkpoint_bytes_per_s: Option<u64>,
}

#[derive(Default)]
struct Entry {
    present: Option<Stock>,
    persisted: bool,
    /// A copy of the blob's shard needs it, so it must be persisted and must stay.
    kept: bool,
    /// A shard has let go of it since it was last stored, so its writer is not about to name it.
    freed: bool,
    pull: Option<Pull>,
    failure: Option<Failure>,
    /// Why its shard is having it copied.
    purpose: Purpose,
    /// This node is its primary, and waits for its replicas to have it.
    is_being_copied: bool,
    /// When its primary began to copy it, if it is a checkpoint.
    checkpointed_at: Option<Time>,
    /// Somebody here, or further down the tree, is waiting for it.
    is_awaited: bool,
    /// Nodes to offer the bytes to as they come.
    askers: Vec<Peer>,
    readers: Tree,
    /// Set once the blob is known to have several readers.
    lingers_until: Option<Time>,
    /// It has been pushed here, or is being. Until then it is neither asked for nor discarded as unwanted.
    expected_until: Option<Time>,
    /// Some node that is no replica has been pushed it, or has asked for it. Any others share the work of spreading it.
    has_reader: bool,
    /// The shard's other copies that have said that they do not have it.
    lacking: Vec<Peer>,
}

impl Entry {
    fn urgency(&self) -> Purpose {
        if self.is_awaited { Purpose::Awaited } else { self.purpose }
    }
}

struct Pull {
    at: Time,
    tries: u32,
    /// Where to ask next, in place of the blob's shard.
    source: Option<SocketAddr>,
    detour: Detour,
    /// Whether the last request brought a referral or an offer.
    is_answered: bool,
    /// `None` for a pull that goes to the primary.
    tracking: Option<Tracking>,
}

impl Pull {
    fn new(at: Time, source: Option<SocketAddr>) -> Self {
        Pull { at, tries: 0, source, detour: Detour::default(), is_answered: false, tracking: None }
    }
}

#[derive(Debug)]
pub(crate) enum BlobEvent {
    /// The bytes are here, or never will be.
    Settled(BlobId),
    /// The blob is as safe here as the cluster's durability asks.
    Kept(BlobId),
    /// The blob is wanted, and it belongs to a shard of which this node is the primary.
    Missing(BlobId),
    /// A shard has let go of the blob.
    Freed(BlobId),
}

impl Blobs {
    /// Blobs found on disk are kept until the copies of their shards say otherwise.
    pub fn new(me: Peer, on_disk: &[BlobId]) -> Self {
        let (entries, pulls, suspects, sweep_at, events, checkpoint_bytes_per_s) = Default::default();
        let (downloads, uploads, last_edition) = (Downloads::new(me), Uploads::new(me), Edition(me.incarnation.0));
        let mut blobs = Blobs {
            entries,
            pulls,
            suspects,
            sweep_at,
            events,
            downloads,
            uploads,
            repair_writes: RepairWrites::default(),
            trackers: Trackers::default(),
            push_credits: Map::default(),
            last_edition,
            checkpoint_bytes_per_s,
        };
        for blob in on_disk {
            let present = Some(Stock::whole(blobs.new_edition(), MIN_PIECE_BYTES));
            blobs.entries.insert(*blob, Entry { present, persisted: true, kept: true, ..Entry::default() });
        }
        blobs
    }

    fn new_edition(&mut self) -> Edition {
        self.last_edition = Edition(xxh3_64_with_seed(b"edition", self.last_edition.0));
        self.last_edition
    }

    pub fn congestion(&self, now: Time) -> Congestion {
        let (up, down) = (self.uploads.remote_window(), self.downloads.remote_window());
        Congestion {
            is_congested: up.busy_share(now).max(down.busy_share(now)) >= CONGESTED_SHARE,
            queueing: up.queueing(now).max(down.queueing(now)),
            checkpoint_bytes_per_s: self.checkpoint_bytes_per_s,
        }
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

    /// Starts to fetch the blob if need be, for somebody who waits. Returns whether it is settled already.
    pub fn obtain(&mut self, now: Time, blob: BlobId, out: &mut Outbox) -> bool {
        let settled = self.want(now, blob);
        if !settled {
            self.hasten(blob, out);
        }
        settled
    }

    /// Has a pull that is only beginning ask trackers, of which `lender`'s primary is one.
    pub fn use_trackers(&mut self, blob: BlobId, lender: Option<ShardId>) {
        let pull = self.entries.get_mut(&blob).filter(|entry| !entry.kept).and_then(|entry| entry.pull.as_mut());
        if let Some(pull) = pull.filter(|pull| pull.source.is_none()) {
            pull.tracking.get_or_insert(Tracking { lender, skips_machine: false, asks: 0, asked: None });
        }
    }

    fn want(&mut self, now: Time, blob: BlobId) -> bool {
        let entry = self.entries.entry(blob).or_default();
        entry.lingers_until = entry.lingers_until.map(|_| now + LINGER);
        let settled = entry.present.is_some() || entry.failure.is_some();
        entry.expected_until.take_if(|_| settled);
        if !settled && entry.pull.is_none() {
            let at = entry.expected_until.unwrap_or(now);
            self.schedule(blob, Pull::new(at.max(now), None));
            self.suspect(now, blob);
        }
        settled
    }

    fn hasten(&mut self, blob: BlobId, out: &mut Outbox) {
        self.entries.entry(blob).and_modify(|entry| entry.is_awaited = entry.present.is_none());
        if let Some(source) = self.downloads.hasten(blob) {
            out.send(source.address, Message::Blob(BlobMessage::Hasten { blob }));
        }
    }

    /// The primary has begun to have the blob copied.
    pub fn handle_copying(&mut self, now: Time, blob: BlobId, purpose: Purpose, view: &View, out: &mut Outbox) {
        let backups = view.shards.get(&blob.owner()).into_iter().flat_map(|config| &config.backups);
        for backup in backups.filter(|_| purpose == Purpose::Awaited) {
            self.push(now, blob, *backup, view, out);
        }
        if let Some(entry) = self.entries.get_mut(&blob) {
            (entry.purpose, entry.checkpointed_at) = (purpose, (purpose == Purpose::Checkpoint).then_some(now));
            entry.is_being_copied = true;
        }
    }

    /// A letter that names one of its shard's blobs is about to leave for this node, which may then ask for it.
    pub fn handle_mentioned(&mut self, now: Time, blob: BlobId, reader: Peer, view: &View, out: &mut Outbox) {
        let is_replica = view.shards.get(&blob.owner()).is_some_and(|config| config.holders().any(|it| *it == reader));
        let is_first = self.entries.get(&blob).is_some_and(|entry| !entry.has_reader);
        let credit = self.push_credits.get(&reader).copied().filter(|credit| *credit > 0 && is_first && !is_replica);
        if let Some(credit) = credit.filter(|_| !out.bypasses.is_broken(reader))
            && self.push(now, blob, reader, view, out)
        {
            self.push_credits.insert(reader, credit - 1);
            self.entries.entry(blob).and_modify(|entry| entry.has_reader = true);
        }
    }

    fn push(&mut self, now: Time, blob: BlobId, to: Peer, view: &View, out: &mut Outbox) -> bool {
        let stock = self.entries.get(&blob).and_then(|entry| entry.present);
        stock.is_some_and(|stock| self.uploads.push(now, Path::new(out.me, to, view), blob, stock, out))
    }

    fn expect(&mut self, now: Time, blob: BlobId) {
        let entry = self.entries.entry(blob).or_default();
        if entry.present.is_none() {
            entry.expected_until = Some(now + FIRST_RETRY);
            self.suspect(now, blob);
        }
    }

    fn handle_pushed(&mut self, now: Time, piece: &Piece, view: Option<&View>, out: &mut Outbox) {
        let blob = piece.of.blob;
        let is_settled =
            self.entries.get(&blob).is_some_and(|entry| entry.present.is_some() || entry.failure.is_some());
        if is_settled || piece.range != (0..piece.size_bytes) {
            self.downloads.repeated_bytes += piece.length_bytes();
            return out.push(Output::DropPartial(piece.of));
        }
        self.downloads.repeated_bytes += self.downloads.cancel(now, blob, out);
        out.push(Output::CompleteBlob(piece.of));
        let entry = self.entries.entry(blob).or_default();
        (entry.purpose, entry.expected_until) = (piece.purpose, entry.pull.is_none().then_some(now + FIRST_RETRY));
        self.store(now, blob, Stock::whole(piece.of.edition, piece.size_bytes), view, out);
    }

    /// Somebody has begun to wait for the blob's replicas to have it.
    pub fn hasten_copying(&mut self, blob: BlobId, view: &View, out: &mut Outbox) {
        let Some(entry) = self.entries.get_mut(&blob).filter(|entry| entry.purpose != Purpose::Awaited) else { return };
        entry.purpose = Purpose::Awaited;
        for follower in view.shards.get(&blob.owner()).into_iter().flat_map(|config| config.followers()) {
            out.send(follower.address, Message::Blob(BlobMessage::Hasten { blob }));
        }
    }

    pub fn handle_copied(&mut self, now: Time, blob: BlobId) {
        let Some(entry) = self.entries.get_mut(&blob) else { return };
        entry.is_being_copied = false;
        if let Some((since, stock)) = entry.checkpointed_at.take().zip(entry.present) {
            let rate = (stock.available_bytes as f64 / (now - since).as_secs_f64()) as u64;
            self.checkpoint_bytes_per_s = Some(self.checkpoint_bytes_per_s.map_or(rate, |last| last.midpoint(rate)));
        }
    }

    fn schedule(&mut self, blob: BlobId, pull: Pull) {
        self.stop_pulling(blob);
        self.pulls.insert((pull.at, blob));
        self.entries.entry(blob).or_default().pull = Some(pull);
    }

    fn stop_pulling(&mut self, blob: BlobId) -> Option<Pull> {
        let pull = self.entries.get_mut(&blob)?.pull.take()?;
        self.pulls.remove(&(pull.at, blob));
        Some(pull)
    }

    /// Asks again at once for the blobs whose source has died, and for those that `has_moved` picks.
    pub fn handle_view(&mut self, now: Time, view: &View, has_moved: impl Fn(BlobId) -> bool) {
        self.uploads.handle_view(now, view);
        self.push_credits.retain(|reader, _| view.living(reader.node).is_some_and(|info| info.peer == *reader));
        let orphans = BTreeSet::from_iter(self.downloads.handle_view(now, view));
        let pulled = self.pulls.iter().map(|(_, blob)| *blob);
        let blobs: Vec<_> = pulled.filter(|blob| has_moved(*blob) || orphans.contains(blob)).collect();
        blobs.into_iter().for_each(|blob| self.schedule(blob, Pull::new(now, None)));
    }

    pub fn keep(
        &mut self,
        now: Time,
        blob: BlobId,
        from: Option<SocketAddr>,
        durability: Durability,
        out: &mut Outbox,
    ) {
        let entry = self.entries.entry(blob).or_default();
        entry.kept = true;
        let at = entry.expected_until.take().unwrap_or(now);
        if entry.present.is_some() {
            self.persist(blob, durability, out);
        } else {
            self.schedule(blob, Pull::new(at.max(now), from));
        }
    }

    fn persist(&mut self, blob: BlobId, durability: Durability, out: &mut Outbox) {
        let Entry { persisted, present, purpose, .. } = self.entries[&blob];
        match present.filter(|_| !persisted && durability != Durability::None) {
            // Otherwise nothing waits for the disk, and so nothing would bound the queue.
            Some(stock) if purpose == Purpose::Repair => self.repair_writes.add(blob, stock.available_bytes),
            Some(_) => out.push(Output::PersistBlob(blob)),
            None => {}
        }
        if persisted || durability == Durability::None {
            self.events.push_back(BlobEvent::Kept(blob));
        }
    }

    pub fn unkeep(&mut self, blob: BlobId) {
        self.entries.entry(blob).and_modify(|entry| entry.kept = false);
    }

    pub fn handle_stored(&mut self, now: Time, blob: BlobId, size_bytes: u64, view: Option<&View>, out: &mut Outbox) {
        self.downloads.cancel(now, blob, out);
        let stock = Stock::whole(self.new_edition(), size_bytes);
        self.store(now, blob, stock, view, out);
    }

    fn store(&mut self, now: Time, blob: BlobId, stock: Stock, view: Option<&View>, out: &mut Outbox) {
        self.stop_pulling(blob);
        let entry = self.entries.entry(blob).or_default();
        (entry.freed, entry.failure, entry.is_awaited) = (false, None, false);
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
        let durability = view.map(|view| view.charter.durability).unwrap_or_default();
        if kept { self.persist(blob, durability, out) } else { self.suspect(now, blob) }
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

    /// Does nothing if none of the blob is here.
    fn offer(&self, blob: BlobId, reader: Peer, view: &View, out: &mut Outbox) {
        let entry = &self.entries[&blob];
        let Some(Stock { edition, available_bytes, partial }) = entry.present.or_else(|| self.downloads.stock(blob))
        else {
            return;
        };
        let window_bytes = self.uploads.window_bytes(Path::new(out.me, reader, view));
        let (is_whole, purpose) = (partial.is_none(), entry.purpose);
        let offer = Offer { blob, edition, available_bytes, is_whole, purpose, window_bytes };
        out.send(reader.address, Message::Blob(BlobMessage::Offer(offer)));
    }

    pub fn handle_persisted(&mut self, blob: BlobId) {
        self.repair_writes.end(blob);
        if let Some(entry) = self.entries.get_mut(&blob).filter(|entry| entry.present.is_some()) {
            entry.persisted = true;
            self.events.extend(entry.kept.then_some(BlobEvent::Kept(blob)));
        }
    }

    pub fn handle_damaged(&mut self, now: Time, blob: BlobId) {
        if let Some(entry) = self.entries.get_mut(&blob) {
            (entry.present, entry.persisted) = (None, false);
            self.repair_writes.end(blob);
            self.want(now, blob);
        }
    }

    /// Whether no copy of the blob's shard has it, as far as its primary can ever tell.
    pub fn is_nowhere(&self, blob: BlobId, view: &View) -> bool {
        let (Some(entry), Some(config)) = (self.entries.get(&blob), view.shards.get(&blob.owner())) else {
            return false;
        };
        // Until a copy that is down has been replaced, it may return with the bytes.
        let is_whole =
            config.backups.len() + 1 >= view.charter.copies.into() || view.members.values().all(|member| member.alive);
        let all_lack_it =
            config.followers().copied().chain(returned(config, view)).all(|copy| entry.lacking.contains(&copy));
        entry.present.is_none() && (view.charter.durability == Durability::None || (is_whole && all_lack_it))
    }

    /// A copy goes on looking for a blob that it must keep, but its readers wait no longer.
    pub fn give_up(&mut self, now: Time, blob: BlobId, failure: Failure, out: &mut Outbox) {
        let applies = |entry: &&mut Entry| entry.present.is_none() && (!entry.kept || failure == Failure::Lost);
        let Some(entry) = self.entries.get_mut(&blob).filter(applies) else { return };
        for asker in entry.askers.drain(..) {
            out.send(asker.address, Message::Blob(BlobMessage::Gone { blob, failure: failure.clone() }));
        }
        entry.failure = Some(failure);
        if !entry.kept {
            self.stop_pulling(blob);
            self.downloads.cancel(now, blob, out);
        }
        self.events.push_back(BlobEvent::Settled(blob));
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        from: Peer,
        message: BlobMessage,
        lender_of: impl Fn(BlobId) -> Option<ShardId>,
        view: &View,
        out: &mut Outbox,
    ) {
        match message {
            BlobMessage::Seek { request, passed } => match self.relay_for(now, from, request.blob, passed, view, out) {
                Some(to) => {
                    decline(from, request.first, out);
                    let (blob, is_popular) = (request.blob, self.entries[&request.blob].readers.has_several());
                    out.send(from.address, Message::Blob(BlobMessage::Refer { blob, to, is_popular }));
                }
                None => self.handle_pull(now, from, request, view, out),
            },
            BlobMessage::Ask { request, lender } => {
                let lenders = [lender, lender_of(request.blob)];
                self.handle_ask(now, from, request, lenders, view, out)
            }
            BlobMessage::Redirect { blob, to } => self.handle_redirect(now, from, blob, to, view, out),
            BlobMessage::Refer { blob, to, is_popular } => {
                if let Some(Entry { pull: Some(pull), lingers_until, kept, .. }) = self.entries.get_mut(&blob) {
                    pull.detour.note_request();
                    pull.is_answered = true;
                    *lingers_until = (is_popular && !*kept).then_some(now + LINGER).or(*lingers_until);
                    if let Some(relay) = view.living(to) {
                        let request = self.request(now, blob, Some(relay.peer), view, out.me);
                        out.send(relay.peer.address, Message::Blob(BlobMessage::Pull(request)));
                    }
                }
            }
            BlobMessage::Pull(request) => self.handle_pull(now, from, request, view, out),
            BlobMessage::Fetch(request) => {
                let blob = request.blob;
                self.handle_pull(now, from, request, view, out);
                if let Some(Entry { pull: Some(pull), .. }) = self.entries.get_mut(&blob) {
                    pull.detour.go_straight();
                }
            }
            BlobMessage::Offer(offer) => {
                let Some(entry) = self.entries.get_mut(&offer.blob) else { return };
                let Some(pull) = &mut entry.pull else { return };
                pull.is_answered = true;
                entry.purpose = offer.purpose;
                self.downloads.handle_offer(now, Path::new(out.me, from, view), offer, entry.urgency(), out);
            }
            BlobMessage::Read(read) => self.handle_read(now, from, read, view, out.me),
            BlobMessage::Inquire { read } => self.uploads.handle_inquiry(from, read, out),
            BlobMessage::Declined { read } => {
                let Some(blob) = self.downloads.handle_declined(now, from, read) else { return };
                if let Some(pull) = self.stop_pulling(blob) {
                    self.schedule(blob, Pull { at: pull.at.min(now + FIRST_RETRY), ..pull });
                }
            }
            BlobMessage::Hasten { blob } => {
                self.uploads.hasten(Path::new(out.me, from, view), blob);
                self.hasten(blob, out);
            }
            BlobMessage::Pushing { blob } => self.expect(now, blob),
            BlobMessage::Coming { blob } => {
                if let Some(Entry { pull: Some(pull), .. }) = self.entries.get_mut(&blob) {
                    pull.detour.note_answer();
                    pull.is_answered = true;
                }
            }
            BlobMessage::Lacking { blob } => {
                if let Some(entry) =
                    self.entries.get_mut(&blob).filter(|e| e.present.is_none() && !e.lacking.contains(&from))
                {
                    entry.lacking.push(from);
                    self.events.push_back(BlobEvent::Missing(blob));
                }
            }
            BlobMessage::Gone { blob, failure } => self.give_up(now, blob, failure, out),
        }
    }

    fn handle_ask(
        &mut self,
        now: Time,
        reader: Peer,
        request: BlobRequest,
        [readers_lender, own_lender]: [Option<ShardId>; 2],
        view: &View,
        out: &mut Outbox,
    ) {
        let (blob, me) = (request.blob, out.me);
        let is_neighbour = self.trackers.is_neighbour(me.node, reader, view);
        let readers_lender = readers_lender.filter(|lender| view.primary(*lender) != Some(me));
        let is_primary = view.primary(blob.owner()) == Some(me);
        if is_primary || !self.trackers.note_reader(blob, reader.node, is_neighbour) {
            let to = readers_lender.or(own_lender).filter(|_| !is_primary);
            return out.send(reader.address, Message::Blob(BlobMessage::Redirect { blob, to }));
        }
        let is_new = self.entries.get(&blob).is_none_or(|entry| entry.pull.is_none());
        let is_settled = self.want(now, blob);
        let entry = self.entries.get_mut(&blob).expect("it is wanted");
        entry.lingers_until = (!entry.kept).then_some(now + LINGER);
        let relay = entry.readers.relays(reader.node, me.node, &[], false, view).into_iter();
        let relay = relay.filter(|_| entry.failure.is_none()).find(|relay| view.living(*relay).is_some());
        let may_wait_for_reader =
            entry.pull.as_ref().and_then(|pull| pull.tracking).is_some_and(|it| !it.skips_machine);
        if !is_settled && !entry.kept && (is_new || (may_wait_for_reader && self.downloads.stock(blob).is_none())) {
            let tracking =
                Tracking { lender: own_lender.or(readers_lender), skips_machine: true, asks: 0, asked: None };
            self.schedule(blob, Pull { tracking: Some(tracking), ..Pull::new(now, None) });
        }
        match relay {
            Some(to) => out.send(reader.address, Message::Blob(BlobMessage::Refer { blob, to, is_popular: true })),
            None => self.handle_pull(now, reader, request, view, out),
        }
    }

    fn handle_redirect(
        &mut self,
        now: Time,
        from: Peer,
        blob: BlobId,
        to: Option<ShardId>,
        view: &View,
        out: &mut Outbox,
    ) {
        let tracking = self.entries.get_mut(&blob).and_then(|entry| entry.pull.as_mut()?.tracking.as_mut());
        if tracking.and_then(|tracking| tracking.asked.take_if(|asked| *asked == from)).is_some()
            && !self.ask(now, blob, trackers::of_lender(blob, to, view), view, out)
        {
            let pull = self.stop_pulling(blob).expect("it is being pulled");
            self.schedule(blob, Pull { at: now, tries: 0, tracking: Some(Tracking::OVER), ..pull });
        }
    }

    /// Returns whether there was such a tracker, and the pull could still ask one.
    fn ask(&mut self, now: Time, blob: BlobId, tracker: Option<Peer>, view: &View, out: &mut Outbox) -> bool {
        let tracking = self.entries.get_mut(&blob).and_then(|entry| entry.pull.as_mut()?.tracking.as_mut());
        let Some((tracking, tracker)) = tracking.filter(|it| it.asks < MAX_ASKS).zip(tracker) else { return false };
        if tracker == out.me || out.bypasses.is_broken(tracker) {
            return false;
        }
        (tracking.asks, tracking.asked) = (tracking.asks + 1, Some(tracker));
        let (lender, request) = (tracking.lender, self.request(now, blob, None, view, out.me));
        out.send(tracker.address, Message::Blob(BlobMessage::Ask { request, lender }));
        true
    }

    fn first_tracker(&mut self, blob: BlobId, tracking: Tracking, me: Peer, view: &View) -> Option<Peer> {
        let near = self.trackers.of_machine(me.node, blob, view).filter(|_| !tracking.skips_machine);
        if near == Some(me) {
            self.trackers.note_reader(blob, me.node, true);
        }
        near.filter(|near| *near != me).or(trackers::of_lender(blob, tracking.lender, view))
    }

    /// Whom a primary refers a reader to, unless it should serve that one itself.
    fn relay_for(
        &mut self,
        now: Time,
        reader: Peer,
        blob: BlobId,
        passed: u8,
        view: &View,
        out: &mut Outbox,
    ) -> Option<NodeId> {
        let config = view.shards.get(&blob.owner()).filter(|config| config.primary == Some(out.me))?;
        self.obtain(now, blob, out);
        let entry = self.entries.get_mut(&blob).filter(|entry| entry.present.is_some() || entry.failure.is_none())?;
        let backups = config.backups.iter().filter(|_| entry.kept && entry.present.is_some());
        let backups: Vec<_> = backups.map(|backup| backup.node).collect();
        // What fits in the window is quicker to send several times than to pass along.
        let is_large =
            entry.present.is_some_and(|stock| stock.available_bytes > self.uploads.remote_window().size_bytes());
        let relays = if entry.kept && config.followers().any(|follower| *follower == reader) {
            // Backups form a chain, so that the blob leaves the primary once.
            let place = backups.iter().position(|backup| *backup == reader.node).filter(|_| is_large)?;
            backups[..place].iter().rev().copied().collect()
        } else {
            if !std::mem::replace(&mut entry.has_reader, true) {
                self.push_credits.insert(reader, PUSHES_PER_REQUEST);
            }
            entry.readers.relays(reader.node, out.me.node, &backups, is_large, view)
        };
        relays.into_iter().filter(|relay| view.living(*relay).is_some()).nth(passed.into())
    }

    fn handle_pull(&mut self, now: Time, from: Peer, request: BlobRequest, view: &View, out: &mut Outbox) {
        let BlobRequest { blob, is_awaited, first } = request;
        // Whatever it was first copied for, a follower that asks its primary later is making up for a lost replica.
        if let Some(entry) = self.entries.get_mut(&blob).filter(|entry| !entry.is_being_copied)
            && view.primary(blob.owner()) == Some(out.me)
        {
            entry.purpose = Purpose::Repair;
        }
        match first {
            Some(read) if self.is_present(blob) => self.handle_read(now, from, read, view, out.me),
            first => decline(from, first, out),
        }
        // A quarantined shard's blobs can still be read.
        let Some(primary) = view.shards.get(&blob.owner()).and_then(|config| config.primary) else { return };
        let answer = |out: &mut Outbox, message| out.send(from.address, Message::Blob(message));
        if primary == from && !self.is_present(blob) {
            return answer(out, BlobMessage::Lacking { blob });
        }
        if !self.want(now, blob) && is_awaited {
            self.hasten(blob, out);
        }
        let entry = self.entries.get_mut(&blob).expect("it is wanted");
        if let Some(failure) = entry.failure.clone().filter(|_| entry.present.is_none()) {
            return answer(out, BlobMessage::Gone { blob, failure });
        }
        if primary != out.me && primary != from {
            entry.lingers_until = (!entry.kept).then_some(now + LINGER);
            answer(out, BlobMessage::Coming { blob });
        }
        if entry.present.is_none() && !entry.askers.contains(&from) {
            entry.askers.push(from);
        }
        self.offer(blob, from, view, out);
    }

    fn handle_read(&mut self, now: Time, from: Peer, mut read: Read, view: &View, me: Peer) {
        if let Some(entry) = self.entries.get_mut(&read.blob) {
            entry.lingers_until = entry.lingers_until.map(|_| now + LINGER);
            // A first read is made before its reader has heard what the blob is copied for.
            if read.edition.is_none() && read.purpose != Purpose::Awaited {
                read.purpose = entry.purpose;
            }
        }
        self.uploads.queue(now, Path::new(me, from, view), read);
    }

    fn request(&mut self, now: Time, blob: BlobId, source: Option<Peer>, view: &View, me: Peer) -> BlobRequest {
        let entry = &self.entries[&blob];
        let path = source.map(|source| Path::new(me, source, view));
        let first = path.and_then(|path| self.downloads.first_read(now, blob, path, entry.urgency()));
        BlobRequest { blob, is_awaited: entry.is_awaited, first }
    }

    pub fn poll(&mut self, now: Time, view: &View, out: &mut Outbox) -> Option<BlobEvent> {
        while let Some(&(_, blob)) = self.pulls.first().filter(|(at, _)| *at <= now) {
            let pull = self.stop_pulling(blob).expect("a scheduled pull is in its entry");
            if self.downloads.review(now, blob, FIRST_RETRY) {
                self.schedule(blob, Pull { at: now + FIRST_RETRY, tries: 0, source: None, ..pull });
            } else {
                self.seek(now, blob, pull, view, out);
            }
        }
        self.events.pop_front()
    }

    /// Call once all else has acted, so that the most urgent of this turn's pieces go first.
    pub fn poll_transfers(&mut self, now: Time, out: &mut Outbox) {
        self.repair_writes.poll(out);
        self.downloads.poll(now, out);
        let stock_of = |blob| self.entries.get(&blob)?.present.or_else(|| self.downloads.stock(blob));
        self.uploads.poll(now, stock_of, out);
    }

    fn seek(&mut self, now: Time, blob: BlobId, pull: Pull, view: &View, out: &mut Outbox) {
        let Pull { tries, source, mut detour, is_answered, tracking, .. } = pull;
        let at = now + FIRST_RETRY * (1 << tries.min(MAX_RETRY_DOUBLINGS));
        let passed = detour.passed();
        self.schedule(blob, Pull { at, tries: tries + 1, source: None, detour, is_answered: false, tracking });
        let Some(config) = view.shards.get(&blob.owner()) else { return };
        if config.lost {
            return self.give_up(now, blob, Failure::Lost, out);
        }
        let (me, kept) = (out.me, self.entries[&blob].kept);
        let primary = config.primary.filter(|primary| *primary != me);
        let is_going_well = passed == 0 && (tries == 0 || (is_answered && tries < MAX_TRIES));
        if let Some(tracking) = tracking.filter(|it| is_going_well && it.asks < MAX_ASKS && !kept && primary.is_some())
        {
            let tracker = self.first_tracker(blob, tracking, me, view);
            if self.ask(now, blob, tracker, view, out) {
                return;
            }
        }
        // Once in the primary's tree, a reader must keep its place there.
        if let Some(pull) = self.entries.get_mut(&blob).and_then(|entry| entry.pull.as_mut()) {
            pull.tracking = Some(Tracking::OVER);
        }
        let source = match (source, primary) {
            (Some(source), _) => Some(source),
            (None, Some(primary)) => {
                if tries > 0 && !is_answered {
                    out.bypasses.doubt(primary);
                }
                if let Some(relay) = out.bypasses.via(primary) {
                    let request = self.request(now, blob, None, view, me);
                    return out.send(relay.address, Message::Blob(BlobMessage::Fetch(request)));
                }
                Some(primary.address)
            }
            (None, None) => {
                self.events.extend(config.primary.map(|_| BlobEvent::Missing(blob)));
                // A primary whose own copy was damaged asks the others in turn. After a restart of all of them,
                // they are only learners, and stay so until it has the blob.
                for copy in returned(config, view).filter(|_| kept) {
                    let request = self.request(now, blob, None, view, me);
                    out.send(copy.address, Message::Blob(BlobMessage::Pull(request)));
                }
                config.followers().cycle().nth(tries as usize).filter(|_| kept).map(|copy| copy.address)
            }
        };
        if let Some(source) = source {
            let primary = primary.filter(|primary| primary.address == source);
            let request = self.request(now, blob, primary.filter(|_| tries == 0), view, me);
            let message =
                if primary.is_some() { BlobMessage::Seek { request, passed } } else { BlobMessage::Pull(request) };
            out.send(source, Message::Blob(message));
        }
    }

    /// Whether the bytes may have just come from their writer.
    pub fn is_fresh(&self, blob: BlobId) -> bool {
        self.entries.get(&blob).is_some_and(|entry| entry.present.is_some() && !entry.freed)
    }

    pub fn free(&mut self, blob: BlobId) {
        self.entries.entry(blob).and_modify(|entry| entry.freed = true);
        self.events.push_back(BlobEvent::Freed(blob));
    }

    /// Has the blob looked at in the next sweep.
    pub fn suspect(&mut self, now: Time, blob: BlobId) {
        self.suspects.insert(blob);
        self.sweep_at.get_or_insert(now + SWEEP_GAP);
    }

    pub fn suspect_all(&mut self, now: Time) {
        let blobs: Vec<_> = self.entries.keys().copied().collect();
        blobs.into_iter().for_each(|blob| self.suspect(now, blob));
    }

    pub fn poll_suspects(&mut self, now: Time) -> BTreeSet<BlobId> {
        self.sweep_at.take_if(|at| *at <= now).map(|_| std::mem::take(&mut self.suspects)).unwrap_or_default()
    }

    /// Removes a blob that no shard here has a use for, unless it is kept. One that is popular goes in a later sweep.
    pub fn discard(&mut self, now: Time, blob: BlobId, out: &mut Outbox) {
        let Some(entry) = self.entries.get(&blob).filter(|entry| !entry.kept) else { return };
        if entry.lingers_until.max(entry.expected_until).is_some_and(|until| now < until) {
            self.suspect(now, blob);
        } else {
            self.stop_pulling(blob);
            self.downloads.cancel(now, blob, out);
            if self.entries.remove(&blob).is_some_and(|entry| entry.present.is_some()) {
                self.repair_writes.end(blob);
                out.push(Output::RemoveBlob(blob));
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([
            self.pulls.first().map(|(at, _)| *at),
            self.sweep_at,
            self.downloads.deadline(),
            self.uploads.deadline(),
        ])
    }
}

fn decline(reader: Peer, read: Option<Read>, out: &mut Outbox) {
    if let Some(read) = read {
        out.send(reader.address, Message::Blob(BlobMessage::Declined { read: read.number }));
    }
}

/// A lone primary's last backups that are alive again and have no part in the shard.
/// They keep their blobs until it is whole.
fn returned(config: &ShardConfig, view: &View) -> impl Iterator<Item = Peer> {
    let living = config.last_backups().filter_map(|node| Some(view.living(node)?.peer));
    living.filter(|peer| !config.learners.contains(peer))
}
