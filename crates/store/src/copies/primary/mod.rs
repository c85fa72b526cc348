//! The copy that writes a shard's log for one epoch, and decides what is saved.

mod attachments;
mod batch;
mod blobs;
mod cursor;
mod feed;
mod laggards;
mod link;
mod monitor;
mod orders;
mod proposal;
mod silences;

use std::{net::SocketAddr, sync::Arc};

use bytes::Bytes;
use serde::Serialize;
use upwell_protocol::replication::{Entry, Position, SaveCondition, ToPrimary};
use upwell_protocol::{
    BlobId, ClusterConfig, Durability, Epoch, Lsn, Peer, ShardChange, ShardConfig, ShardId, Time, earliest,
};

use self::{batch::Batch, blobs::Blobs, link::Link, monitor::Monitor, proposal::Proposal};
use super::log::{Log, Progress, Snapshot};
use super::{Event, Limits, holdings::Holdings};

/// The log grows to this many times its last snapshot before the next, which bounds the cost of snapshots.
const LOG_TO_SNAPSHOT_RATIO: usize = 2;
/// A log grows to at most this many times its usual length for the sake of a learner that is still reading it.
const GROWTH_FOR_LEARNERS: usize = 8;
/// A learner yields to another for at most this many times the wait before a suspicion, since that one may be slow.
const HEAD_START_RATIO: u32 = 5;

pub struct Primary {
    shard: ShardId,
    cluster_config: ClusterConfig,
    config: Arc<ShardConfig>,
    limits: Limits,
    /// The empty entry that opens this epoch.
    opening: Position,
    announced: bool,
    batch: Batch,
    /// `None` until the opening entry is saved.
    saved: Option<Progress>,
    /// Somebody is waiting for the disks to have the log up to this index, and whether this node's own has been told.
    sync_through: u64,
    is_sync_wanted: bool,
    /// The furthest that another node may have taken for saved, on the word of witnesses.
    witnessed: Option<Position>,
    /// Waits to be saved, and then becomes the log's base.
    snapshot: Option<Snapshot>,
    blobs: Blobs,
    links: Vec<Link>,
    monitor: Monitor,
    proposal: Proposal,
    /// The holders of copies that the view calls slow.
    pub slow: Vec<Peer>,
    /// How many streams of orders have been started.
    streams: u64,
}

/// What a link may know of its primary.
struct Context<'a> {
    shard: ShardId,
    config: &'a ShardConfig,
    limits: Limits,
    log: &'a Log,
    opening: Position,
    /// All that anyone may have taken for saved, or for replicated.
    promised: Option<Progress>,
    sync_through: u64,
    /// How far the primary's own copy is durable.
    durable: Position,
    blobs: &'a Blobs,
    holdings: &'a Holdings,
    are_all_stalled: bool,
    slow: &'a [Peer],
}

impl Primary {
    pub fn new(
        shard: ShardId,
        cluster_config: ClusterConfig,
        config: &Arc<ShardConfig>,
        limits: Limits,
        log: &mut Log,
        holdings: &Holdings,
    ) -> Self {
        let opening = Position { epoch: config.epoch, index: log.tip().index + 1, lsn: log.tip().lsn };
        let saved_index = log.saved_index();
        log.put(Entry { at: opening, records: Bytes::new(), attachments: Vec::new(), saved_index });
        let mut primary = Self {
            shard,
            cluster_config,
            config: config.clone(),
            limits,
            opening,
            announced: false,
            batch: Batch::new(opening, saved_index, limits.message_bytes),
            saved: None,
            witnessed: None,
            sync_through: 0,
            is_sync_wanted: false,
            snapshot: None,
            blobs: Blobs::inherited(log, holdings),
            links: Vec::new(),
            monitor: Monitor::default(),
            proposal: Proposal::default(),
            slow: Vec::new(),
            streams: 0,
        };
        primary.link_followers();
        primary.hasten_sync(log);
        primary
    }

    pub fn epoch(&self) -> Epoch {
        self.config.epoch
    }

    pub fn is_announced(&self) -> bool {
        self.announced
    }

    pub fn configure(&mut self, config: &Arc<ShardConfig>) {
        if config.version != self.config.version {
            self.config = config.clone();
            self.link_followers();
            self.monitor.configure(config);
            self.blobs.check_all();
        }
    }

    pub fn handle_message(&mut self, now: Time, from: Peer, enrolment: u64, message: ToPrimary, log: &Log) {
        self.monitor.silences.note_heard(now, from);
        // Until this node has seen that version, it cannot tell what became of its own proposals.
        if enrolment > self.config.version {
            return;
        }
        let Some(link) = self.links.iter_mut().find(|link| link.peer == from) else { return };
        if let ToPrimary::Hello { base, epoch_ends } = &message {
            // There is little to catch up with in a small shard, or for a node that was in sync until lately.
            let is_small = log.base().tables.len() + log.bytes_after(0) <= self.limits.window_bytes
                && self.blobs.all().next().is_none();
            let may_lack_much = !is_small && !self.config.last_in_sync.contains_key(&from.node);
            if self.config.backups.is_empty() && !link.has_greeted() && may_lack_much {
                link.yield_until(Some(now + self.limits.timeouts.suspicion() * HEAD_START_RATIO));
            }
            self.streams += 1;
            link.handle_hello(enrolment, log.agreement(*base, epoch_ends), base.index, self.streams, &self.blobs);
        } else {
            link.handle_receipt(enrolment, message, log, &mut self.blobs);
        }
    }

    pub fn handle_disconnected(&mut self, now: Time, address: SocketAddr) {
        self.links.iter_mut().filter(|link| link.peer.address == address).for_each(|link| link.hasten(now));
    }

    pub fn handle_blob_kept(&mut self, blob: BlobId) {
        if self.blobs.handle_kept(blob) {
            self.links.iter_mut().filter_map(Link::orders).for_each(|orders| orders.keep(blob));
        }
    }

    pub fn append<R: Serialize>(&mut self, record: &R) -> Lsn {
        self.batch.append(record, self.cluster_config.durability != Durability::None)
    }

    pub fn set_in_transaction(&mut self, is_in_transaction: bool) -> bool {
        self.batch.set_in_transaction(is_in_transaction)
    }

    /// Whether there was anything to flush.
    pub fn flush(&mut self, log: &mut Log) -> bool {
        self.batch.flush(log)
    }

    pub fn call_witnesses(&mut self, log: &Log, reader: SocketAddr) -> Option<SaveCondition> {
        let at = log.tip();
        if !self.config.has_settled_backups() || self.saved.is_none_or(|saved| saved.durable == at) {
            return None;
        }
        self.witnessed = Some(at);
        let witnesses = self.links.iter_mut().filter_map(|link| link.call_as_witness(at, reader)).collect();
        Some(SaveCondition { at, witnesses })
    }

    /// Has every copy sync all that is flushed without delay, as it would anyway with `disk` durability.
    pub fn hasten_sync(&mut self, log: &Log) -> bool {
        let is_new = self.cluster_config.durability == Durability::Memory && self.sync_through < log.tip().index;
        if is_new {
            (self.sync_through, self.is_sync_wanted) = (log.tip().index, true);
        }
        is_new
    }

    pub fn take_sync_request(&mut self) -> bool {
        std::mem::take(&mut self.is_sync_wanted)
    }

    pub fn wants_snapshot(&self, log: &Log) -> bool {
        self.cluster_config.durability != Durability::None
            && self.announced
            && self.snapshot.is_none()
            && log.bytes_after(0) > self.usual_log_bytes(log)
    }

    pub fn is_spreading_snapshot(&self) -> bool {
        self.snapshot.is_some() || self.links.iter().any(|link| link.is_in_sync() && link.is_sending_snapshot())
    }

    /// Without `at`, the tables are as of the last record.
    pub fn snapshot(&mut self, log: &mut Log, at: Option<Position>, tables: Bytes) {
        self.flush(log);
        let at = at.unwrap_or(log.tip());
        if log.contains(at) && at != log.base().at && self.cluster_config.durability != Durability::None {
            self.snapshot = Some(Snapshot { at, tables });
        }
    }

    pub fn keep_blob(&mut self, blob: BlobId) {
        let new = self.blobs.keep(blob);
        for orders in self.links.iter_mut().filter_map(Link::orders) {
            if new || orders.lacks(blob) {
                orders.keep(blob);
            }
        }
    }

    /// This may have been the only copy, so followers that are fetching it must not wait for it.
    pub fn handle_blob_damaged(&mut self, blob: BlobId) {
        if self.blobs.handle_damaged(blob) {
            self.links.iter_mut().filter_map(Link::orders).for_each(|orders| orders.drop(blob));
        }
    }

    pub fn handle_blob_lacking(&mut self, from: Peer, blob: BlobId) {
        self.blobs.handle_lacking(from, blob);
    }

    pub fn attach_blob(&mut self, blob: BlobId) -> bool {
        let may_attach = self.could_attach(blob) && self.blobs.is_needed(blob) && !self.blobs.is_missing(blob);
        if may_attach {
            self.blobs.attach(blob, self.batch.attach(blob));
        }
        may_attach
    }

    /// Not while there are learners: one that had to catch up with each new attachment might never be in sync.
    fn could_attach(&mut self, blob: BlobId) -> bool {
        let is_steady = self.saved.is_some() && !self.links.is_empty() && self.config.learners.is_empty();
        is_steady && !self.links.iter_mut().any(|link| link.orders().is_none_or(|orders| orders.may_drop(blob)))
    }

    /// No follower has such a blob, or will be told anything of it, so it is as fit to attach later as it is now.
    pub fn hold_entry_open_for(&mut self, blob: BlobId) -> bool {
        let may_attach = self.could_attach(blob) && !self.blobs.is_needed(blob);
        if may_attach {
            self.batch.hold_entry_open();
        }
        may_attach
    }

    pub fn is_entry_full(&self) -> bool {
        self.batch.is_entry_full()
    }

    pub fn release_entry(&mut self, attachments: impl Iterator<Item = BlobId>) {
        attachments.for_each(|blob| self.blobs.attach(blob, self.batch.attach(blob)));
        self.batch.release_entry();
    }

    pub fn note_blob_freed(&mut self, blob: BlobId, lsn: Lsn) {
        self.blobs.note_freed(blob, lsn);
    }

    pub fn drop_blob(&mut self, blob: BlobId, holdings: &mut Holdings, events: &mut Vec<Event>) {
        if self.blobs.attachments.mark(blob, true) {
            return;
        }
        holdings.release(blob, events);
        self.blobs.remove(blob);
        self.links.iter_mut().filter_map(Link::orders).for_each(|orders| orders.drop(blob));
    }

    pub fn adopt_blobs(&mut self, blobs: Vec<BlobId>, holdings: &Holdings) {
        self.blobs.adopt(&blobs, holdings);
        self.links.iter_mut().filter_map(Link::orders).for_each(|orders| orders.list(self.blobs.all()));
    }

    pub fn poll(&mut self, now: Time, own: Progress, log: &mut Log, holdings: &mut Holdings, out: &mut Vec<Event>) {
        if !std::mem::replace(&mut self.announced, true) {
            out.push(self.announcement(log));
        }
        if self.may_acknowledge() {
            self.save(own, out);
            let links = &self.links;
            let everywhere = |blob| holdings.has(blob) && links.iter().all(|link| !link.holds_up_blob(blob));
            self.blobs.report_copied(everywhere, out);
        }
        if self.saved.is_some() {
            self.blobs.sweep(holdings, out).into_iter().for_each(|leftover| self.drop_blob(leftover, holdings, out));
        }
        self.poll_attachments(now, log, holdings, out);
        self.blobs.search(now, &self.config, holdings, out);
        self.cut(log);
        self.proposal.poll(now, self.request_to_proceed(log), out);
        let Self { shard, limits, opening, sync_through, ref config, ref blobs, .. } = *self;
        let witnessed = self.witnessed.unwrap_or(Position::ORIGIN);
        let promised = self.saved.map(|saved| Progress { durable: saved.durable.max(witnessed), ..saved });
        let is_stalled = |link: &Link| link.has_stalled_for(limits.timeouts.suspicion() / 2);
        let are_all_stalled = self.links.len() > 1 && self.links.iter().all(is_stalled);
        let durable = own.durable;
        let context = Context {
            shard,
            config,
            limits,
            log,
            opening,
            promised,
            sync_through,
            durable,
            blobs,
            holdings,
            are_all_stalled,
            slow: &self.slow,
        };
        self.links.iter_mut().for_each(|link| link.poll(now, &context, &mut self.monitor.silences, out));
        while let Some(link) = next_in_turn(&mut self.links, &context) {
            link.yield_until(None);
            link.poll(now, &context, &mut self.monitor.silences, out);
        }
        if !self.links.is_empty() {
            self.monitor.poll(now, self.cluster_config.durability, &self.links, &context, out);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let others = [
            self.proposal.deadline(),
            self.blobs.deadline(),
            self.blobs.attachments.deadline(),
            self.links.first().and(self.monitor.deadline()),
        ];
        earliest(self.links.iter().map(Link::deadline).chain(others))
    }

    /// Call before the log is cut, which may take the last saved entry.
    fn poll_attachments(&mut self, now: Time, log: &mut Log, holdings: &mut Holdings, out: &mut Vec<Event>) {
        let saved_index = self.saved.map_or(0, |saved| saved.durable.index);
        self.batch.saved_index = self.batch.saved_index.max(saved_index);
        if let Some(last) = log.entry(saved_index) {
            let dropped = self.blobs.attachments.handle_sealed(last.saved_index);
            dropped.into_iter().for_each(|blob| self.drop_blob(blob, holdings, out));
        }
        let lost = self.blobs.attachments.after(saved_index).find(|blob| self.blobs.is_missing(*blob));
        out.extend(lost.map(Event::LostAttachment));
        if self.blobs.attachments.poll(now, log, saved_index) {
            self.batch.flush_empty_entry(log);
        }
    }

    fn link_followers(&mut self) {
        if self.cluster_config.durability == Durability::None {
            return;
        }
        let ShardConfig { backups, learners, .. } = &*self.config;
        let in_sync: Vec<_> = self.links.iter().filter(|link| link.is_in_sync()).map(|link| link.peer).collect();
        self.links.retain_mut(|link| link.survives(backups.contains(&link.peer), learners.contains(&link.peer)));
        for &peer in self.config.followers() {
            if self.links.iter().all(|link| link.peer != peer) {
                self.links.push(Link::new(
                    peer,
                    backups.contains(&peer),
                    in_sync.contains(&peer) && !backups.is_empty(),
                ));
            }
        }
    }

    fn announcement(&self, log: &Log) -> Event {
        Event::Promoted { shard: self.shard, epoch: self.epoch(), contents: log.contents() }
    }

    /// What only one machine has would not survive that machine.
    fn may_acknowledge(&self) -> bool {
        self.cluster_config.copies == 1
            || self.cluster_config.durability == Durability::None
            || self.config.has_settled_backups()
    }

    /// A dead copy is fit to go on from until something is saved without it. A shard with nothing to save leaves it so
    /// until its replacement is whole.
    fn request_to_proceed(&self, log: &Log) -> Option<ShardChange> {
        let is_idle = self.saved.is_some_and(|saved| saved.durable == log.tip()) && !self.blobs.are_awaited();
        let may_wait = is_idle && !self.config.learners.is_empty();
        let change = ShardChange::Proceed { shard: self.shard, version: self.config.version };
        (!self.may_acknowledge() && !self.config.backups.is_empty() && !may_wait).then_some(change)
    }

    fn save(&mut self, own: Progress, events: &mut Vec<Event>) {
        let everywhere = self.links.iter().filter_map(Link::holds_up_saves_at).fold(own, Progress::least);
        let saved = everywhere.most(self.saved.unwrap_or(Progress::NONE));
        if everywhere.durable >= self.opening && self.saved.replace(saved) != Some(saved) {
            events.push(Event::Saved {
                shard: self.shard,
                through: saved.durable.lsn,
                replicated: saved.replicated.lsn,
            });
        }
    }

    fn cut(&mut self, log: &mut Log) {
        if self.cluster_config.durability == Durability::None {
            log.rebase(Snapshot { at: log.tip(), tables: Bytes::new() });
        }
        let Some(at) = self.snapshot.as_ref().map(|snapshot| snapshot.at) else { return };
        // Cutting what a learner has yet to read would send it back to the start, perhaps for ever.
        let still_read = self.links.iter().any(|link| link.has_yet_to_read(at.index))
            && log.bytes_after(0) < GROWTH_FOR_LEARNERS * self.usual_log_bytes(log);
        let is_saved = self.saved.is_some_and(|saved| saved.durable >= at);
        if let Some(snapshot) = self.snapshot.take_if(|_| is_saved && !still_read) {
            log.rebase(snapshot);
        }
    }

    fn usual_log_bytes(&self, log: &Log) -> usize {
        self.limits.snapshot_after_bytes.max(LOG_TO_SNAPSHOT_RATIO * log.base().tables.len())
    }
}

/// A lone copy saves nothing until one learner is whole, which others that shared its network would put off.
fn next_in_turn<'a>(links: &'a mut [Link], context: &Context) -> Option<&'a mut Link> {
    // Short enough that a stall of the primary's own shows in all its learners before the first is evicted.
    let patience = context.limits.timeouts.suspicion() / 4;
    let is_ahead = |link: &Link| link.is_catching_up() && !link.has_stalled_for(patience);
    let must_wait = context.config.backups.is_empty() && links.iter().any(is_ahead);
    links.iter_mut().find(|link| link.is_yielding() && !must_wait)
}
