//! A shard's tables, how much of its log is saved, and all that waits for either.

use std::collections::VecDeque;

use bytes::Bytes;
use upwell_protocol::replication::Position;
use upwell_protocol::session::{Notice, Reply};
use upwell_protocol::{
    BlobId, CallerId, Epoch, Failure, Lsn, Map, ObjectId, SessionId, ShardId, TaskId, Time, Value, earliest,
};
use upwell_store::tables::{Effect, Record, Tables};

use super::flush::{AT_ONCE, FlushTimer, LAZY_FLUSH};
use super::gate::{Gate, Mark, Reached};
use super::prints::Prints;
use super::private::PrivateChildren;
use super::provisional::ProvisionalBlobs;
use super::snapshots::Snapshots;
use super::stopwatch::Stopwatch;
use super::visibility::Visibility;
use crate::Applying;
use crate::context::Context;
use crate::shard::sessions::ReadId;

pub(crate) struct ShardLog {
    pub shard: ShardId,
    tables: Tables,
    /// The end of the log that this primary started from. Other copies may lack some of it at first.
    inherited: Lsn,
    appended: Lsn,
    flush_timer: FlushTimer,
    /// `None` until the shard has enough copies to save anything.
    copied: Option<Reached>,
    /// Neither this record nor any later one counts as saved, since an append that it follows is not in its file.
    held: Option<Lsn>,
    /// Somebody is waiting for the log to reach one mark or the other this far.
    awaited: Lsn,
    /// The end of the log when a caller was last refused.
    pub last_refusal: Lsn,
    /// The last submission or append that a worker has gone on from with no wait.
    pub last_unawaited: Lsn,
    /// For each worker, the end of the log when it last added to that or was told anything.
    known_to: Map<SessionId, Lsn>,
    pub private: PrivateChildren,
    pub provisional: ProvisionalBlobs,
    pub snapshots: Snapshots,
    pub stopwatch: Stopwatch,
    gate: Gate<Deferred>,
    prints: Prints,
    pub(super) output_budget: super::job_notes::OutputBudget,
    /// By the value or the blob that each lacks.
    parked: Map<ObjectId, Vec<Waiter>>,
    effects: Vec<Effect>,
    agenda: VecDeque<Deferred>,
}

/// Something that is tried again whenever what it lacked may have come. A needless try does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Waiter {
    Read(ReadId),
    WorkItem(TaskId),
    Session(SessionId),
    Rebuild(BlobId),
    /// The checkpoint that this worker has written.
    PendingCheckpoint(SessionId),
}

#[derive(Debug)]
pub(crate) enum Deferred {
    Effect(Effect),
    Retry(Waiter),
    /// The session's requests up to this number have reached this mark.
    Confirm(SessionId, (Mark, u64)),
    Reply(SessionId, Box<Reply>),
    /// The answer to this request, which waits for the worker's deferred appends too.
    SavedAsOf(SessionId, u64),
    /// The worker is to clean up, and exit.
    Dismissal(SessionId),
    /// This many shard messages to that shard may leave.
    Post(ShardId, u64),
    /// This many shard messages from that shard are saved.
    Acknowledge(ShardId, u64),
    DropBlob(BlobId),
}

/// Why values cannot be shown yet. The waiter will be retried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lack {
    /// The value at this index is not sealed.
    Value(usize),
    Blob,
    Save,
}

impl ShardLog {
    pub fn new(shard: ShardId, tables: Tables, end: Lsn, snapshots: Snapshots) -> Self {
        ShardLog {
            shard,
            tables,
            inherited: end,
            appended: end,
            flush_timer: FlushTimer::new(end),
            copied: None,
            held: None,
            awaited: end,
            last_refusal: Lsn(0),
            last_unawaited: Lsn(0),
            known_to: Map::default(),
            private: PrivateChildren::default(),
            provisional: ProvisionalBlobs::default(),
            snapshots,
            stopwatch: Stopwatch::default(),
            gate: Gate::new(),
            prints: Prints::default(),
            output_budget: Default::default(),
            parked: Map::default(),
            effects: Vec::new(),
            agenda: VecDeque::new(),
        }
    }

    pub fn tables(&self) -> &Tables {
        &self.tables
    }

    pub fn into_tables(self) -> Tables {
        self.tables
    }

    pub fn appended(&self) -> Lsn {
        self.appended
    }

    pub fn is_saved(&self, lsn: Lsn) -> bool {
        self.has_reached(Mark::Saved, lsn)
    }

    pub fn has_reached(&self, mark: Mark, lsn: Lsn) -> bool {
        self.reached().is_some_and(|reached| reached.of(mark) >= lsn.max(self.inherited))
    }

    fn reached(&self) -> Option<Reached> {
        let limit = Lsn(self.held.map_or(u64::MAX, |held| held.0 - 1));
        self.copied.map(|it| Reached { replicated: it.replicated.min(limit), saved: it.saved.min(limit) })
    }

    /// How far the copies have the log, whatever is held.
    pub fn copied(&self) -> Option<Reached> {
        self.copied
    }

    pub fn held(&self) -> Option<Lsn> {
        self.held
    }

    /// A record that has counted as saved cannot be held.
    pub fn hold_from(&mut self, held: Option<Lsn>) {
        if std::mem::replace(&mut self.held, held) != held {
            self.release();
        }
    }

    pub fn is_flushed(&self) -> bool {
        self.flush_timer.flushed() == self.appended
    }

    /// How far somebody is waiting for the log to be saved, unless it is.
    pub fn awaited(&self) -> Option<Lsn> {
        Some(self.awaited).filter(|lsn| !self.is_saved(*lsn))
    }

    /// The only way in which the tables change. A record that they panic at is never flushed.
    pub fn commit(&mut self, cx: &mut Context, record: Record) {
        self.appended = cx.copies.append(self.shard, &record);
        self.flush_timer.flush_by(Mark::Replicated, self.appended, cx.now + LAZY_FLUSH);
        self.snapshots.handle_change(cx.now);
        cx.event_buffer.note_record(cx.now, &self.tables, &record, self.shard.home() != cx.me());
        if let Some(hook) = cx.hook {
            hook(&self.tables, &record, Applying::FirstTime);
        }
        self.tables.apply(record, self.appended, &mut self.effects);
        self.agenda.extend(self.effects.drain(..).map(Deferred::Effect));
        self.provisional.attach_if_entry_is_full(cx, self.shard, self.appended);
    }

    /// Sees to it that the values of these objects come here.
    pub fn ask_for(&mut self, cx: &mut Context, objects: impl IntoIterator<Item = ObjectId>) {
        let unasked: Vec<_> = objects.into_iter().filter(|id| self.tables.objects().is_unasked(*id)).collect();
        if !unasked.is_empty() {
            self.commit(cx, Record::Want(unasked));
        }
    }

    /// Somebody needs the log to reach this mark as far as `lsn`, so it must be on its way by the deadline.
    pub fn flush_by(&mut self, mark: Mark, lsn: Lsn, deadline: Time) {
        if !self.has_reached(mark, lsn) {
            self.awaited = self.awaited.max(lsn);
            self.flush_timer.flush_by(mark, lsn, deadline);
        }
    }

    /// Holds something back until the log has reached this mark as far as `lsn`, in its own time.
    pub fn defer(&mut self, mark: Mark, lsn: Lsn, deferred: Deferred) {
        if self.has_reached(mark, lsn) {
            return self.agenda.push_back(deferred);
        }
        self.gate.hold(mark, lsn.max(self.inherited), deferred);
    }

    /// The same, for something that is awaited.
    pub fn wait_for(&mut self, mark: Mark, lsn: Lsn, deferred: Deferred) {
        self.flush_by(mark, lsn, AT_ONCE);
        self.defer(mark, lsn, deferred);
    }

    pub fn handle_saved(&mut self, copied: Reached) {
        self.copied = Some(copied);
        self.provisional.handle_replicated(copied.replicated);
        self.release();
    }

    fn release(&mut self) {
        let Some(reached) = self.reached() else { return };
        self.agenda.extend(std::iter::from_fn(|| self.gate.release(reached)));
    }

    /// For what a worker prints, which is not worth a save of its own.
    pub fn notify_once_saved(&mut self, cx: &mut Context, driver: CallerId, notice: Notice) {
        self.notify_from(cx, None, driver, notice)
    }

    pub fn notify_from(
        &mut self,
        cx: &mut Context,
        place: Option<super::PrintPlace>,
        driver: CallerId,
        notice: Notice,
    ) {
        // Its driver need not wait for the copy that is kept.
        let shown_at = self.appended;
        if let Notice::Job(note) = &notice {
            super::job_notes::keep(cx, self, place, driver, (**note).clone());
        }
        if let Some(notice) = notice.shown() {
            self.prints.hold(shown_at, driver, notice);
        }
    }

    /// Call it ahead of all else that a save lets out, since a driver may end on a result.
    pub fn release_prints(&mut self, cx: &mut Context) {
        let reached = self.reached();
        let is_saved = |lsn| reached.is_some_and(|reached| reached.replicated >= lsn);
        while let Some((driver, notice)) = self.prints.release(is_saved) {
            cx.notify(driver, notice);
        }
    }

    pub fn park(&mut self, on: ObjectId, waiter: Waiter) {
        self.parked.entry(on).or_default().push(waiter);
    }

    pub fn unpark(&mut self, on: ObjectId, waiter: Waiter) {
        if let Some(waiters) = self.parked.get_mut(&on) {
            waiters.retain(|parked| *parked != waiter);
            if waiters.is_empty() {
                self.parked.remove(&on);
            }
        }
    }

    /// Whether all is saved, and nothing waits for a value.
    pub fn is_at_rest(&self) -> bool {
        self.is_saved(self.appended) && self.parked.is_empty() && self.agenda.is_empty()
    }

    pub fn is_waited_for(&self, object: ObjectId) -> bool {
        self.parked.contains_key(&object)
    }

    pub fn wake(&mut self, on: ObjectId) {
        self.agenda.extend(self.parked.remove(&on).into_iter().flatten().map(Deferred::Retry));
    }

    pub fn retry(&mut self, waiter: Waiter) {
        self.agenda.push_back(Deferred::Retry(waiter));
    }

    pub fn next_deferred(&mut self) -> Option<Deferred> {
        self.agenda.pop_front()
    }

    /// How far the log must be saved before these objects, which are sealed, are shown.
    pub fn showable_at(&self, objects: impl Iterator<Item = ObjectId>, visibility: Visibility) -> Lsn {
        let marks = objects.filter_map(|id| Some((id.task, self.tables.objects().value(id)?.1)));
        marks.map(|(task, marks)| visibility.needs(task, marks, &self.private)).max().unwrap_or_default()
    }

    pub fn add_worker(&mut self, worker: SessionId) {
        self.known_to.insert(worker, self.appended);
    }

    pub fn remove_worker(&mut self, worker: SessionId) {
        self.known_to.remove(&worker);
    }

    /// From now on the session may know of all that is in the log.
    pub fn note_known(&mut self, session: SessionId) {
        self.known_to.entry(session).and_modify(|known| *known = self.appended);
    }

    /// A worker waits for no more than this, since what it is about to do may be what lets the rest be saved.
    pub fn known_to(&self, session: SessionId) -> Lsn {
        self.known_to.get(&session).copied().unwrap_or(self.appended)
    }

    /// Ahead of a reply that a worker which waits would be sent only once the log had got this far.
    pub fn warn_if_unsaved(&self, cx: &mut Context, worker: SessionId, lsn: Lsn) {
        if lsn > Lsn(0) && !self.has_reached(Mark::Replicated, lsn) {
            cx.reply(worker, Reply::Unsaved);
            if self.held.is_some_and(|held| held <= lsn) {
                cx.reply(worker, Reply::Appending);
            }
        }
    }

    /// How far that is for these objects, if it is by running ahead that they are shown. Otherwise it is 0.
    pub fn lead_of(&self, objects: impl Iterator<Item = ObjectId>, visibility: Visibility) -> Lsn {
        if visibility == Visibility::BehindGate {
            self.showable_at(objects, Visibility::Nondeterministic)
        } else {
            Lsn(0)
        }
    }

    /// Whether the objects are all sealed. Those before `sealed` are known to be.
    pub fn await_seals(&mut self, waiter: Waiter, objects: &[ObjectId], sealed: usize) -> Result<(), Lack> {
        let table = self.tables.objects();
        let Some(index) = (sealed..objects.len()).find(|index| table.is_pending(objects[*index])) else {
            return Ok(());
        };
        self.park(objects[index], waiter);
        Err(Lack::Value(index))
    }

    /// The values, if they may be shown now. Those before `sealed` are known to be sealed.
    pub fn gather(
        &mut self,
        cx: &mut Context,
        waiter: Waiter,
        objects: &[ObjectId],
        sealed: usize,
        visibility: Visibility,
    ) -> Result<Vec<Value>, Lack> {
        self.await_seals(waiter, objects, sealed)?;
        let table = self.tables.objects();
        let value =
            |id: &ObjectId| table.value(*id).map_or_else(|| Failure::Expired.into(), |(value, _)| value.clone());
        let values = objects.iter().map(value).collect();
        let lsn = self.showable_at(objects.iter().copied(), visibility);
        self.flush_by(visibility.mark(), lsn, AT_ONCE);
        let values = self.fetch(cx, waiter, values)?;
        if !self.has_reached(visibility.mark(), lsn) {
            self.defer(visibility.mark(), lsn, Deferred::Retry(waiter));
            return Err(Lack::Save);
        }
        Ok(values)
    }

    /// The values, once their blobs are on this node. One whose blob is gone for good becomes the reason why.
    pub fn fetch(&mut self, cx: &mut Context, waiter: Waiter, mut values: Vec<Value>) -> Result<Vec<Value>, Lack> {
        let mut absent = None;
        for value in &mut values {
            let Some(blob) = value.blob().map(|blob| blob.id) else { continue };
            if !self.obtain(cx, blob) {
                absent = Some(blob);
            } else if let Some(failure) = cx.blobs.failure(blob) {
                *value = failure.clone().into();
            }
        }
        let Some(blob) = absent else { return Ok(values) };
        self.park(blob.object(), waiter);
        Err(Lack::Blob)
    }

    /// Starts to fetch the blob if need be. Returns whether it is here, or is known to be gone.
    pub fn obtain(&self, cx: &mut Context, blob: BlobId) -> bool {
        let is_settled = cx.blobs.obtain(cx.now, blob, cx.outbox);
        if !is_settled && cx.copies.limits().is_large(cx.view) {
            cx.blobs.use_trackers(blob, self.tables.objects().source(blob.object()));
        }
        is_settled
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if let Some(took) = self.stopwatch.poll(cx.now, self.copied.map(|copied| copied.replicated)) {
            cx.event_buffer.totals.saves.note(took);
        }
        let is_due = |deadline: Option<Time>| deadline.is_some_and(|at| at <= cx.now);
        let is_snapshot_due = is_due(self.snapshots.deadline());
        let is_delayed =
            is_due(self.flush_timer.deadline()) && self.provisional.delays_flush(cx.now, self.flush_timer.flushed());
        if !is_delayed && self.flush_timer.poll_flush(cx.now, self.appended) {
            self.attach_provisional_blobs(cx);
            cx.copies.flush(cx.now, self.shard);
            self.stopwatch.handle_flushed(cx.now, self.appended);
            self.snapshots.handle_flushed(cx, self.shard, &self.tables);
        }
        if self.flush_timer.poll_sync() {
            cx.copies.hasten_sync(cx.now, self.shard);
        }
        if is_snapshot_due {
            self.attach_provisional_blobs(cx);
            self.snapshots.poll(cx, self.shard, &self.tables);
        }
    }

    /// The log may be flushed only after this, and taking a snapshot flushes it.
    fn attach_provisional_blobs(&mut self, cx: &mut Context) {
        self.provisional.attach(cx, self.shard, self.appended);
        // No save need follow, if no record has named them yet.
        self.provisional.handle_replicated(self.copied.map_or(Lsn(0), |copied| copied.replicated));
    }

    pub fn handle_snapshot(&mut self, cx: &mut Context, epoch: Epoch, at: Position, tables: Bytes) {
        self.attach_provisional_blobs(cx);
        self.snapshots.handle_made(cx, self.shard, epoch, at, tables);
    }

    pub fn handle_failed_snapshot(&mut self, cx: &mut Context, epoch: Epoch) {
        self.attach_provisional_blobs(cx);
        self.snapshots.handle_failed(cx, self.shard, epoch, &self.tables);
    }

    pub fn deadline(&self) -> Option<Time> {
        let flush_at = match self.provisional.is_delaying() {
            true => self.provisional.flush_at(self.flush_timer.flushed()),
            false => self.flush_timer.deadline(),
        };
        earliest([flush_at, self.snapshots.deadline()])
    }
}
