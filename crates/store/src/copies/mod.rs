//! Every copy of every shard's log that one node holds, as primary or as follower. Records are opaque bytes here.
//!
//! The coordinator decides who holds what, and [`Copies`] obeys its view. Four rules keep what is saved:
//!
//! 1. A record is saved once the primary, every backup, and every learner that may have become a backup has it. A copy
//!    that is promoted stops following, so the old primary can save nothing more.
//! 2. A new primary appends an empty entry, and nothing is saved until that entry is. So the log that ends in the
//!    highest epoch, and is the longest of those, has every saved record.
//! 3. A follower gives up an entry only for another that its primary has in the same place.
//! 4. A snapshot is used only once all that it covers is saved, so it never has to be taken back.
//!
//! A third node may apply the first rule for itself, to the word of *witnesses*. So a learner is in sync only once it
//! has all that they have been called for, even if the primary has yet to count that as saved.
//!
//! A blob is on every copy before a record that names it is saved. It may get there first, or travel with the record as
//! an *attachment* of its entry: see `primary/attachments.rs`.
//!
//! A copy that is found damaged is left to the primary to replace. If there is none, it is mended: see `remains.rs`.
//!
//! With `memory` durability there is an earlier mark too. A record is *replicated* once the same copies have handed it
//! to their kernels. It is then lost only if all of them lose power before they sync, and even so what is saved stays.

mod copy;
mod disk;
mod event;
mod follower;
mod holdings;
mod limits;
mod log;
mod primary;
mod remains;
mod roster;
#[cfg(test)]
mod tests;
mod timer;

use std::collections::{BTreeMap, BTreeSet};
use std::{net::SocketAddr, sync::Arc};

use bytes::Bytes;
use serde::Serialize;
use upwell_protocol::{
    BlobId, DiskSpace, Durability, Epoch, Files, Incarnation, Lsn, Peer, Set, ShardChange, ShardConfig, ShardId, Time,
    View, earliest,
    replication::{Body, Mending, Message, Position, SaveCondition},
};

use self::disk::{DamagedPiece, Found, Piece, Recovered, Wal, stretch_of_chunk, stretch_of_entry};
pub use self::disk::{Piece as LogPiece, closed_to_first_release, format_of, has_damage};
use self::{copy::ShardCopy, limits::STRANGERS_ASKED, roster::Roster, timer::Timer};
pub use self::{event::Event, limits::Limits, log::Contents};

/// What [`Copies::append`] returns to a caller that has yet to see its [`Event::Demoted`].
const NEVER_SAVED: Lsn = Lsn(u64::MAX);

/// The calls that only a primary can make do nothing on a shard that this node no longer leads.
pub struct Copies {
    me: Peer,
    /// The incarnations that had nothing which this one lacks.
    incarnations: Vec<Incarnation>,
    limits: Limits,
    view: Option<Arc<View>>,
    copies: Roster,
    wal: Wal,
    is_disk_full: bool,
    /// The files that were found may have held any copy.
    is_unreadable: bool,
    /// Kept while any copy is damaged.
    damaged_pieces: Vec<DamagedPiece>,
    /// One for each shard that has no primary and is waiting to hear what this node has.
    replica_reports: Vec<ShardChange>,
    replica_report_timer: Timer,
    askings: usize,
    outbox: Vec<Event>,
    due: Option<Time>,
}

impl Copies {
    pub fn new(me: Peer, files: Files, blobs_on_disk: &[BlobId], now: Time) -> Self {
        Self::with_limits(me, files, blobs_on_disk, now, Limits::default())
    }

    pub fn with_limits(me: Peer, files: Files, blobs_on_disk: &[BlobId], now: Time, limits: Limits) -> Self {
        let (wal, Recovered { copies: found, is_unreadable, damaged_pieces }) = Wal::open(files, limits);
        let mut copies = Roster::default();
        for &blob in blobs_on_disk {
            copies.get_or_insert_with(blob.owner(), || ShardCopy::empty(blob.owner(), limits)).found_blob(blob);
        }
        for (shard, found) in found {
            copies.get_or_insert_with(shard, || ShardCopy::empty(shard, limits)).recover(found);
        }
        Self {
            me,
            incarnations: vec![me.incarnation],
            limits,
            view: None,
            copies,
            wal,
            is_disk_full: false,
            is_unreadable,
            damaged_pieces,
            replica_reports: Vec::new(),
            replica_report_timer: Timer::default(),
            askings: 0,
            outbox: Vec::new(),
            due: Some(now),
        }
    }

    /// How far the copies were found to go.
    pub fn reaches(&self) -> BTreeMap<ShardId, Position> {
        let reaches = self.copies.iter().map(|(shard, copy)| (*shard, copy.watermark));
        reaches.filter(|(_, reach)| *reach != Position::ORIGIN).collect()
    }

    /// For a node that knows its disk to have all that these incarnations had.
    pub fn successor_of(mut self, incarnations: &[Incarnation]) -> Self {
        self.incarnations.extend(incarnations);
        self
    }

    /// First called once this incarnation has joined. Views may skip versions.
    pub fn handle_view(&mut self, now: Time, view: &Arc<View>) {
        let (me, cluster_config) = (self.me, view.cluster_config);
        let mut replica_reports = Vec::new();
        let mut concerned = BTreeSet::from_iter(view.shards_changed_since(self.view.replace(view.clone()).as_deref()));
        concerned.extend(
            self.copies
                .keys()
                .copied()
                .chain(self.replica_reports.iter().map(|replica_report| replica_report.subject().0)),
        );
        for (shard, config) in concerned.into_iter().filter_map(|shard| Some((shard, view.shards.get(&shard)?))) {
            // A view that lists an earlier incarnation of this node has yet to learn that it needs this disk.
            let listed = config.holders().any(|peer| peer.node == me.node);
            if listed {
                self.copies.get_or_insert_with(shard, || ShardCopy::empty(shard, self.limits));
            }
            if config.primary.is_none() && config.last_in_sync.contains_key(&me.node) {
                replica_reports.push(self.replica_report(shard, config));
            }
            let Some(copy) = self.copies.get_mut(&shard) else { continue };
            copy.configure(me, cluster_config, config, &mut self.outbox);
            copy.note_slow_nodes(config, view);
        }
        self.remove_unwanted_copies();
        self.set_replica_reports(now, replica_reports);
    }

    /// A copy that its shard no longer lists is kept while that may want it back, if there is room.
    fn remove_unwanted_copies(&mut self) {
        let Some(view) = &self.view else { return };
        let is_unwanted = |config: &Arc<ShardConfig>| {
            let is_replaced = || config.backups.len() + 1 >= full_strength(view);
            !config.lists(self.me.node)
                && (config.lost || (config.primary.is_some() && (self.is_disk_full || is_replaced())))
        };
        for shard in Vec::from_iter(self.shards().filter(|shard| view.shards.get(shard).is_some_and(is_unwanted))) {
            self.copies.remove(shard).expect("it was just listed").release_blobs(&mut self.outbox);
            self.outbox.push(Event::Reaches(shard, None));
            self.wal.forget(shard);
        }
    }

    fn replica_report(&self, shard: ShardId, config: &ShardConfig) -> ShardChange {
        let copy = self.copies.get(&shard);
        let reach = copy.and_then(ShardCopy::reach);
        let saved = copy.and_then(ShardCopy::remains).map(|remains| remains.saved());
        let saved = saved.or((self.is_unreadable && reach.is_none()).then_some(Position::ORIGIN));
        let is_sure =
            config.last_in_sync.get(&self.me.node).is_some_and(|incarnation| self.incarnations.contains(incarnation));
        let (version, damaged) = (config.version, saved.map(|at| (at.epoch, at.lsn)));
        ShardChange::ReplicaReport { shard, version, from: self.me, reach, damaged, is_sure }
    }

    fn set_replica_reports(&mut self, now: Time, replica_reports: Vec<ShardChange>) {
        if replica_reports != self.replica_reports {
            self.outbox.extend(replica_reports.iter().cloned().map(Event::Propose));
            self.replica_reports = replica_reports;
            self.replica_report_timer.reset();
        }
        self.due = Some(now);
    }

    /// A message that is ahead of this node's view is dropped: both ends speak up when the view arrives.
    pub fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        let Some(copy) = self.copies.get_mut(&message.shard) else { return };
        self.due = Some(now);
        match message.body {
            Body::Mending(mending) => self.handle_mending(now, from, message.shard, mending),
            _ => copy.handle_message(now, from, message, &mut self.outbox),
        }
    }

    fn handle_mending(&mut self, now: Time, from: Peer, shard: ShardId, mending: Mending) {
        let versions = match &mending {
            Mending::Want { .. } => {
                let damaged = self.damaged_pieces.iter().filter(|piece| piece.shard == shard);
                let doubtful = damaged.map(|piece| Mending::Doubtful(piece.stretch.clone()));
                self.outbox.extend(doubtful.map(|answer| send_mending(from, shard, answer)));
                Vec::new()
            }
            Mending::Have { entries, chunks } => {
                entries.iter().map(|(_, it)| stretch_of_entry(it)).chain(chunks.iter().map(stretch_of_chunk)).collect()
            }
            Mending::Doubtful(stretch) => vec![stretch.clone()],
        };
        let mut mendings = vec![mending];
        self.damaged_pieces.retain_mut(|piece| {
            let repaired = (piece.shard == shard).then(|| piece.compare(from.node, &versions)).flatten();
            let parts = repaired.and_then(Piece::into_parts);
            parts.map(|(_, entries, chunks)| mendings.push(Mending::Have { entries, chunks })).is_none()
        });
        for mending in mendings {
            let answer = self.copies.get_mut(&shard).and_then(|copy| copy.handle_mending(mending));
            self.outbox.extend(answer.map(|answer| send_mending(from, shard, answer)));
        }
        let Some(view) = &self.view else { return };
        let replica_reports = self
            .replica_reports
            .iter()
            .map(|replica_report| replica_report.subject().0)
            .map(|it| self.replica_report(it, &view.shards[&it]));
        self.set_replica_reports(now, replica_reports.collect());
    }

    /// Some file of the log is damaged. The copies are whole in memory, so they are written again.
    pub fn handle_log_damaged(&mut self, now: Time) {
        self.wal.handle_damage();
        self.due = Some(now);
    }

    pub fn handle_space(&mut self, now: Time, space: DiskSpace) {
        self.wal.handle_space(space);
        self.is_disk_full = space.is_full();
        self.remove_unwanted_copies();
        self.due = Some(now);
    }

    /// The room that it would take to rewrite every copy, or to finish doing so.
    pub fn rewrite_bytes(&self) -> u64 {
        self.copies.values().map(|copy| copy.bytes().saturating_sub(copy.segment_writer.rewritten_bytes()) as u64).sum()
    }

    /// A hint that recent messages to `address` may be lost.
    pub fn handle_disconnected(&mut self, now: Time, address: SocketAddr) {
        self.copies.each_awake(|copy| copy.handle_disconnected(now, address));
        self.due = Some(now);
    }

    pub fn handle_synced(&mut self, now: Time, ticket: u64) {
        let synced = self.wal.handle_synced(now, ticket);
        self.copies.each_awake(|copy| copy.segment_writer.handle_synced(synced));
        self.due = Some(now);
    }

    /// Whether the blob's latest event, which may be still to come, is [`Event::Keep`].
    pub fn is_keeping(&self, blob: BlobId) -> bool {
        self.copies.get(&blob.owner()).is_some_and(|copy| copy.is_keeping(blob))
    }

    /// Answers [`Event::Keep`].
    pub fn handle_blob_kept(&mut self, now: Time, blob: BlobId) {
        if let Some(copy) = self.copies.get_mut(&blob.owner()) {
            copy.handle_blob_kept(blob);
            self.due = Some(now);
        }
    }

    /// A blob that is being kept would now outlast this process. That is enough to replicate an entry that carries it.
    pub fn handle_blob_replicated(&mut self, now: Time, blob: BlobId) {
        if let Some(copy) = self.copies.get_mut(&blob.owner()) {
            copy.handle_blob_replicated(blob);
            self.due = Some(now);
        }
    }

    /// More of the blob has come. However long the whole takes, a copy is not evicted while that goes on.
    pub fn handle_blob_advanced(&mut self, blob: BlobId) {
        self.copies.get_mut(&blob.owner()).into_iter().for_each(|copy| copy.handle_blob_advanced(blob));
    }

    /// The blob's bytes are gone. If it was kept, the node fetches it again and calls [`Self::handle_blob_kept`].
    pub fn handle_blob_damaged(&mut self, now: Time, blob: BlobId) {
        if let Some(copy) = self.copies.get_mut(&blob.owner()) {
            copy.handle_blob_damaged(blob);
            self.due = Some(now);
        }
    }

    /// Another copy, which this node asked for the blob, has said that it does not have it.
    pub fn handle_blob_lacking(&mut self, now: Time, from: Peer, blob: BlobId) {
        if let Some((primary, ..)) = self.copies.get_mut(&blob.owner()).and_then(ShardCopy::leading) {
            primary.handle_blob_lacking(from, blob);
            self.due = Some(now);
        }
    }

    /// Adds a record to the open batch.
    pub fn append<R: Serialize>(&mut self, shard: ShardId, record: &R) -> Lsn {
        let primary = self.copies.get_mut(&shard).and_then(ShardCopy::leading);
        primary.map_or(NEVER_SAVED, |(primary, ..)| primary.append(record))
    }

    /// A failure keeps all the records that are appended in a transaction, or none. Nothing may be flushed meanwhile.
    /// Returns whether it was in one.
    pub fn set_in_transaction(&mut self, shard: ShardId, is_in_transaction: bool) -> bool {
        let leading = self.copies.get_mut(&shard).and_then(ShardCopy::leading);
        leading.is_some_and(|(primary, ..)| primary.set_in_transaction(is_in_transaction))
    }

    /// Sends and writes the open batch. A long one goes in parts, so a failure may keep only its first records.
    pub fn flush(&mut self, now: Time, shard: ShardId) {
        if let Some((primary, log, _)) = self.copies.get_mut(&shard).and_then(ShardCopy::leading)
            && primary.flush(log)
        {
            self.due = Some(now);
        }
    }

    /// Has the followers that saves wait for tell `reader` when they have all that is flushed. The condition must be
    /// kept from the reader until [`Self::is_durable_here`]. `None` if there is no such save to tell of.
    pub fn call_witnesses(&mut self, now: Time, shard: ShardId, reader: SocketAddr) -> Option<SaveCondition> {
        let (primary, log, _) = self.copies.get_mut(&shard).and_then(ShardCopy::leading)?;
        self.due = Some(now);
        primary.call_witnesses(log, reader)
    }

    pub fn is_durable_here(&self, shard: ShardId, at: Position) -> bool {
        let durable = self
            .copies
            .get(&shard)
            .zip(self.view.as_ref())
            .map(|(copy, it)| copy.durable(it.cluster_config.durability));
        durable.is_some_and(|durable| durable.epoch == at.epoch && durable >= at)
    }

    /// Somebody is waiting for all that is flushed to be saved, and not only replicated.
    pub fn hasten_sync(&mut self, now: Time, shard: ShardId) {
        if let Some((primary, log, _)) = self.copies.get_mut(&shard).and_then(ShardCopy::leading)
            && primary.hasten_sync(log)
        {
            self.due = Some(now);
        }
    }

    pub fn wants_snapshot(&self, shard: ShardId) -> bool {
        self.copies.get(&shard).is_some_and(ShardCopy::wants_snapshot)
    }

    /// The size of the shard's snapshot and log, if they are together large enough to be worth making smaller.
    pub fn bytes_if_large(&self, shard: ShardId) -> Option<usize> {
        self.copies.get(&shard).map(ShardCopy::bytes).filter(|bytes| *bytes > self.limits.snapshot_after_bytes)
    }

    /// Those of which this node has a copy.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.copies.keys().copied()
    }

    /// How many copies its next poll looks at.
    pub fn count_awake(&self) -> usize {
        self.copies.awake().count()
    }

    /// The size of each copy's log.
    pub fn log_sizes(&self) -> impl Iterator<Item = (ShardId, u64)> {
        self.copies.iter().map(|(shard, copy)| (*shard, copy.bytes() as u64))
    }

    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// Of any copy, and so some may never be saved. See [`log::Log::whole_batches`].
    pub fn whole_batches(&self, shard: ShardId, after: Option<Position>) -> Option<Contents> {
        self.copies.get(&shard)?.log().whole_batches(after)
    }

    /// The log as far as it is flushed.
    pub fn contents(&mut self, shard: ShardId) -> Option<Contents> {
        self.copies.get_mut(&shard).and_then(ShardCopy::leading).map(|(_, log, _)| log.contents())
    }

    /// Flushes. `tables` is the state after the records up to `at`, or after all so far, and replaces them on all
    /// copies once they are saved.
    pub fn snapshot(&mut self, now: Time, shard: ShardId, at: Option<Position>, tables: Bytes) {
        if let Some((primary, log, _)) = self.copies.get_mut(&shard).and_then(ShardCopy::leading) {
            primary.snapshot(log, at, tables);
            self.due = Some(now);
        }
    }

    /// Whether some backup has yet to be given the latest snapshot.
    pub fn is_spreading_snapshot(&mut self, shard: ShardId) -> bool {
        let leading = self.copies.get_mut(&shard).and_then(ShardCopy::leading);
        leading.is_some_and(|(primary, ..)| primary.is_spreading_snapshot())
    }

    /// Whether a log is being written again, after which its old files go.
    pub fn is_making_room(&self) -> bool {
        self.copies.awake().any(|copy| copy.segment_writer.is_rewriting(&self.wal))
    }

    /// Has every copy of the blob's shard keep it. Answered by [`Event::BlobCopied`], even if it is copied already.
    pub fn keep_blob(&mut self, now: Time, blob: BlobId) {
        if let Some((primary, _, holdings)) = self.copies.get_mut(&blob.owner()).and_then(ShardCopy::leading) {
            holdings.keep(blob, None, &mut self.outbox);
            primary.keep_blob(blob);
            self.due = Some(now);
        }
    }

    /// Lets records name a blob that is being kept, without waiting for [`Event::BlobCopied`]. No later record is then
    /// saved or replicated until every copy has the blob. Returns whether the shard is in a state to do so.
    pub fn attach_blob(&mut self, now: Time, blob: BlobId) -> bool {
        self.due = Some(now);
        let leading = self.copies.get_mut(&blob.owner()).and_then(ShardCopy::leading);
        leading.is_some_and(|(primary, ..)| primary.attach_blob(blob))
    }

    /// Lets records name a blob that is not being kept yet, if the shard is in a state to take it as an attachment.
    /// The open entry then takes every record, and nothing may flush it, until [`Self::release_entry`].
    pub fn hold_entry_open_for(&mut self, blob: BlobId) -> bool {
        let leading = self.copies.get_mut(&blob.owner()).and_then(ShardCopy::leading);
        leading.is_some_and(|(primary, ..)| primary.hold_entry_open_for(blob))
    }

    pub fn is_entry_full(&mut self, shard: ShardId) -> bool {
        self.copies.get_mut(&shard).and_then(ShardCopy::leading).is_some_and(|(primary, ..)| primary.is_entry_full())
    }

    /// Attaches those of the blobs for which the entry was held open that its records have not freed. They are kept.
    pub fn release_entry(&mut self, now: Time, shard: ShardId, attachments: impl Iterator<Item = BlobId>) {
        if let Some((primary, ..)) = self.copies.get_mut(&shard).and_then(ShardCopy::leading) {
            primary.release_entry(attachments);
            self.due = Some(now);
        }
    }

    /// The record at `lsn` has freed the blob. A lone primary's learner that has that record can do without the blob.
    pub fn note_blob_freed(&mut self, now: Time, blob: BlobId, lsn: Lsn) {
        if let Some((primary, ..)) = self.copies.get_mut(&blob.owner()).and_then(ShardCopy::leading) {
            primary.note_blob_freed(blob, lsn);
            self.due = Some(now);
        }
    }

    /// Call only once the record that freed the blob is saved.
    pub fn drop_blob(&mut self, now: Time, blob: BlobId) {
        if let Some((primary, _, holdings)) = self.copies.get_mut(&blob.owner()).and_then(ShardCopy::leading) {
            primary.drop_blob(blob, holdings, &mut self.outbox);
            self.due = Some(now);
        }
    }

    /// Must follow each [`Event::Promoted`], with the blobs that the tables need. No learner is in sync until it has.
    pub fn adopt_blobs(&mut self, now: Time, shard: ShardId, blobs: Vec<BlobId>) {
        if let Some((primary, _, holdings)) = self.copies.get_mut(&shard).and_then(ShardCopy::leading) {
            primary.adopt_blobs(blobs, holdings);
            self.due = Some(now);
        }
    }

    /// In place of [`Self::adopt_blobs`], for a shard whose tables cannot be read. An in-sync copy has all that they
    /// need.
    pub fn adopt_all_blobs(&mut self, now: Time, shard: ShardId) {
        if let Some((_, _, holdings)) = self.copies.get_mut(&shard).and_then(ShardCopy::leading) {
            let held = holdings.all().collect();
            self.adopt_blobs(now, shard, held);
        }
    }

    /// Fires timers, and appends all that is to be done.
    pub fn poll(&mut self, now: Time, events: &mut Vec<Event>) {
        if self.due.take_if(|due| *due <= now).is_none() {
            return;
        }
        let Some(durability) = self.view.as_ref().map(|view| view.cluster_config.durability) else { return };
        events.append(&mut self.outbox);
        if durability == Durability::Memory {
            // First, so that the writes come before the receipts that speak of them.
            self.copies.each_awake(|copy| copy.stage(&mut self.wal));
            self.wal.write(now, durability, events);
        }
        let horizon = self.wal.horizon(self.copies.bytes());
        self.copies.wake_behind(horizon);
        self.copies.each_awake(|copy| {
            // Before the copy writes, since an idle node may not be polled again.
            copy.segment_writer.move_past(horizon);
            copy.poll(now, durability, &mut self.wal, events);
        });
        if self.replica_report_timer.fires(now, !self.replica_reports.is_empty()) {
            events.extend(self.replica_reports.iter().cloned().map(Event::Propose));
            self.ask_for_pieces(events);
        }
        if durability != Durability::None {
            self.poll_disk(now, durability, events);
        }
        self.copies.let_sleep();
        let copies = earliest(self.copies.awake().map(ShardCopy::deadline));
        self.due = earliest([copies, self.replica_report_timer.deadline(), self.wal.deadline()]);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }

    /// Any node may still have a copy that it was relieved of, so a few others are asked each time too, in turn.
    fn ask_for_pieces(&mut self, events: &mut Vec<Event>) {
        let Some(view) = &self.view else { return };
        self.askings += 1;
        for (shard, _) in self.replica_reports.iter().map(ShardChange::subject) {
            let Some(remains) = self.copies.get(&shard).and_then(ShardCopy::remains) else { continue };
            let first = self.askings * STRANGERS_ASKED % view.members.len().max(1);
            let strangers = view.members.keys().skip(first).chain(view.members.keys()).take(STRANGERS_ASKED);
            let nodes = BTreeSet::from_iter(view.shards[&shard].last_in_sync.keys().chain(strangers));
            let others = nodes.into_iter().filter(|node| **node != self.me.node).filter_map(|node| view.living(*node));
            events.extend(others.map(|other| send_mending(other.peer, shard, remains.request())));
        }
    }

    fn poll_disk(&mut self, now: Time, durability: Durability, events: &mut Vec<Event>) {
        self.wal.write(now, durability, events);
        // A damaged log may be all that is left of a shard.
        let is_awaited = self
            .replica_reports
            .iter()
            .any(|replica_report| matches!(replica_report, ShardChange::ReplicaReport { reach: None, .. }));
        let is_damaged = self.copies.awake().any(|copy| copy.remains().is_some());
        self.wal.spare_found_files(is_awaited || is_damaged);
        self.damaged_pieces.retain(|_| is_damaged);
        self.wal.remove_before(self.copies.needs_from(), events);
    }
}

/// The copies that a node would find in these files, if it started now.
pub fn read_logs(files: Files) -> BTreeMap<ShardId, Contents> {
    let contents = |found| match found {
        Found::Intact(log, _) => Some(log.contents()),
        Found::Damaged(remains) => remains.assemble().map(|log| log.contents()),
    };
    let found = Wal::open(files, Limits::default()).1.copies;
    found.into_iter().filter_map(|(shard, found)| Some((shard, contents(found)?))).collect()
}

fn send_mending(to: Peer, shard: ShardId, mending: Mending) -> Event {
    let message = Message { shard, epoch: Epoch::default(), enrolment: 0, body: Body::Mending(mending) };
    Event::Send { to: to.address, message }
}

/// How many copies a shard has when it can gain no more. Until then, one that it has dropped may be wanted back.
fn full_strength(view: &View) -> usize {
    let (copies, mut machines) = (usize::from(view.cluster_config.copies), Set::default());
    let mut living = view.members.values().filter(|member| member.alive);
    let has_enough = living.any(|member| machines.insert(&member.info.machine) && machines.len() >= copies);
    if has_enough { copies } else { copies.min(machines.len().max(2)) }
}
