//! A shard's tables, how much of its log is saved, and all that waits for either.

use std::collections::{BTreeSet, VecDeque};

use upwell_protocol::session::Reply;
use upwell_protocol::{
    BlobId, Duration, Epoch, Failure, Lsn, Map, ObjectId, SessionId, ShardId, Spec, TaskId, Time, Value, earliest,
};
use upwell_store::tables::{Effect, Marks, Record, Tables};

use super::gate::{Gate, Mark, Reached};
use super::private::PrivateChildren;
use super::snapshots::Snapshots;
use super::stopwatch::Stopwatch;
use crate::Applying;
use crate::context::Context;
use crate::shard::sessions::ReadId;

/// Records that nobody is waiting for are sent within this long, so that they share packets and syncs.
const LAZY_FLUSH: Duration = Duration::from_millis(16);
/// The longest that a caller with time to spare waits for somebody else to start a save.
const SHARING_WAIT: Duration = Duration::from_micros(600);

pub(crate) struct Ledger {
    pub shard: ShardId,
    tables: Tables,
    /// The end of the log that this primary started from. Other copies may lack some of it at first.
    inherited: Lsn,
    appended: Lsn,
    flushed: Lsn,
    /// `None` until the shard has enough copies to save anything.
    reached: Option<Reached>,
    /// Somebody is waiting for the log to reach one mark or the other this far.
    awaited: Lsn,
    /// Somebody has begun to wait for the disks, and the copies are yet to be told.
    is_sync_awaited: bool,
    /// The end of the log when a caller was last refused.
    pub last_refusal: Lsn,
    /// It will be awaited this far from the next flush on.
    awaited_soon: Lsn,
    flush_at: Option<Time>,
    /// The shards that letters are in no hurry to reach, and where the last such letter ends.
    pooling: (BTreeSet<ShardId>, Lsn),
    pub private: PrivateChildren,
    pub snapshots: Snapshots,
    pub stopwatch: Stopwatch,
    gate: Gate<Deferred>,
    /// By the value or the blob that each lacks.
    parked: Map<ObjectId, Vec<Waiter>>,
    effects: Vec<Effect>,
    agenda: VecDeque<Deferred>,
}

/// Something that is tried again whenever what it lacked may have come. A needless try does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Waiter {
    Read(ReadId),
    Job(TaskId),
    Session(SessionId),
    Rebuild(BlobId),
}

#[derive(Debug)]
pub(crate) enum Deferred {
    Effect(Effect),
    Retry(Waiter),
    /// The session's requests up to this number have reached this mark.
    Confirm(SessionId, (Mark, u64)),
    Reply(SessionId, Box<Reply>),
    /// This many letters to that shard may leave.
    Post(ShardId, u64),
    /// This many letters from that shard are saved.
    Acknowledge(ShardId, u64),
    DropBlob(BlobId),
}

/// How soon a reader may be shown a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sight {
    /// Once it is on every copy's disk. The others are for workers, and go by the earlier mark.
    Driver,
    /// Once it is copied.
    Undeclared,
    /// Once it can be reproduced.
    Declared,
    /// The same, for an argument of a step that is about to start.
    DeclaredArgument,
    /// The same, but the reply to the call in the record at `call` rests on an earlier record.
    InStreak { call: Lsn, rests_on: Lsn },
}

impl Sight {
    pub fn of(spec: &Spec) -> Self {
        if spec.deterministic { Sight::Declared } else { Sight::Undeclared }
    }

    pub fn of_arguments(spec: &Spec) -> Self {
        if spec.deterministic { Sight::DeclaredArgument } else { Sight::Undeclared }
    }

    pub fn is_declared(self) -> bool {
        !matches!(self, Sight::Driver | Sight::Undeclared)
    }

    pub fn mark(self) -> Mark {
        if self == Sight::Driver { Mark::Saved } else { Mark::Mirrored }
    }

    fn needs(self, task: TaskId, marks: Marks, private: &PrivateChildren) -> Lsn {
        let may_be_cancelled = || match self {
            Sight::DeclaredArgument => !private.may_show_as_argument(task),
            _ => !private.may_show_to_holder(task),
        };
        match self {
            Sight::Driver | Sight::Undeclared => marks.copied,
            _ if marks.needs_privacy && may_be_cancelled() => marks.copied,
            Sight::InStreak { call, rests_on } if marks.reproducible == call => rests_on,
            Sight::Declared | Sight::DeclaredArgument | Sight::InStreak { .. } => marks.reproducible,
        }
    }
}

/// Why values cannot be shown yet. The waiter will be retried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lack {
    /// The value at this index is not sealed.
    Value(usize),
    Blob,
    Save,
}

impl Ledger {
    pub fn new(shard: ShardId, tables: Tables, end: Lsn, snapshots: Snapshots) -> Self {
        Ledger {
            shard,
            tables,
            inherited: end,
            appended: end,
            flushed: end,
            reached: None,
            awaited: end,
            is_sync_awaited: false,
            last_refusal: Lsn(0),
            awaited_soon: end,
            flush_at: None,
            pooling: Default::default(),
            private: PrivateChildren::default(),
            snapshots,
            stopwatch: Stopwatch::default(),
            gate: Gate::new(),
            parked: Map::default(),
            effects: Vec::new(),
            agenda: VecDeque::new(),
        }
    }

    pub fn tables(&self) -> &Tables {
        &self.tables
    }

    pub fn appended(&self) -> Lsn {
        self.appended
    }

    pub fn is_saved(&self, lsn: Lsn) -> bool {
        self.has_reached(Mark::Saved, lsn)
    }

    pub fn has_reached(&self, mark: Mark, lsn: Lsn) -> bool {
        self.reached.is_some_and(|reached| reached.of(mark) >= lsn.max(self.inherited))
    }

    pub fn is_flushed(&self) -> bool {
        self.flushed == self.appended
    }

    /// How far somebody is waiting for the log to be saved, unless it is.
    pub fn awaited(&self) -> Option<Lsn> {
        Some(self.awaited).filter(|lsn| !self.is_saved(*lsn))
    }

    /// The only way in which the tables change. A record that they panic at is never flushed.
    pub fn commit(&mut self, cx: &mut Context, record: Record) {
        self.appended = cx.copies.append(self.shard, &record);
        self.flush_at.get_or_insert(cx.now + LAZY_FLUSH);
        self.snapshots.handle_change(cx.now);
        cx.chronicle.note_record(cx.now, &self.tables, &record, self.shard.home() != cx.me());
        if let Some(hook) = cx.hook {
            hook(&self.tables, &record, Applying::FirstTime);
        }
        self.tables.apply(record, self.appended, &mut self.effects);
        self.agenda.extend(self.effects.drain(..).map(Deferred::Effect));
    }

    /// Sees to it that the values of these objects come here.
    pub fn ask_for(&mut self, cx: &mut Context, objects: impl IntoIterator<Item = ObjectId>) {
        let unasked: Vec<_> = objects.into_iter().filter(|id| self.tables.objects().is_unasked(*id)).collect();
        if !unasked.is_empty() {
            self.commit(cx, Record::Want(unasked));
        }
    }

    /// Sends the log to its copies this far without delay.
    pub fn hasten(&mut self, lsn: Lsn) {
        self.awaited = self.awaited.max(lsn);
    }

    /// The same, and for the later mark the copies do not put off their syncs either.
    pub fn hasten_to(&mut self, mark: Mark, lsn: Lsn) {
        self.hasten(lsn);
        self.is_sync_awaited |= mark == Mark::Saved && !self.is_saved(lsn);
    }

    /// Starts saving all so far, if nothing else does within [`SHARING_WAIT`].
    pub fn hasten_soon(&mut self, now: Time) {
        self.awaited_soon = self.appended;
        self.flush_at = earliest([self.flush_at, Some(now + SHARING_WAIT)]);
    }

    pub fn after(&mut self, lsn: Lsn, deferred: Deferred) {
        self.once(Mark::Saved, lsn, deferred);
    }

    pub fn eventually_after(&mut self, lsn: Lsn, deferred: Deferred) {
        self.eventually_once(Mark::Saved, lsn, deferred);
    }

    pub fn once(&mut self, mark: Mark, lsn: Lsn, deferred: Deferred) {
        self.hasten_to(mark, lsn);
        self.eventually_once(mark, lsn, deferred);
    }

    pub fn eventually_once(&mut self, mark: Mark, lsn: Lsn, deferred: Deferred) {
        if self.has_reached(mark, lsn) {
            return self.agenda.push_back(deferred);
        }
        self.gate.hold(mark, lsn.max(self.inherited), deferred);
    }

    /// Lets this many letters to a shard leave, once they are saved.
    pub fn post(&mut self, to: ShardId, count: u64) {
        match &mut self.pooling {
            (shards, through) if shards.contains(&to) => *through = self.appended,
            _ => self.hasten_to(Mark::Saved, self.appended),
        }
        self.eventually_after(self.appended, Deferred::Post(to, count));
    }

    /// More results for that shard are about to follow, so letters to it can wait for the next save.
    pub fn pool_letters_to(&mut self, shard: ShardId) {
        self.pooling.0.insert(shard);
    }

    pub fn stop_pooling(&mut self) {
        let (_, through) = std::mem::take(&mut self.pooling);
        self.hasten_to(Mark::Saved, through);
    }

    pub fn is_pooling(&self) -> bool {
        !self.pooling.0.is_empty()
    }

    pub fn handle_saved(&mut self, reached: Reached) {
        self.reached = Some(reached);
        self.agenda.extend(std::iter::from_fn(|| self.gate.release(reached)));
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

    pub fn is_waited_for(&self, object: ObjectId) -> bool {
        self.parked.contains_key(&object)
    }

    pub fn wake(&mut self, on: ObjectId) {
        self.agenda.extend(self.parked.remove(&on).into_iter().flatten().map(Deferred::Retry));
    }

    pub fn next_deferred(&mut self) -> Option<Deferred> {
        self.agenda.pop_front()
    }

    /// How far the log must be saved before these objects, which are sealed, are shown.
    pub fn showable_at(&self, objects: impl Iterator<Item = ObjectId>, sight: Sight) -> Lsn {
        let marks = objects.filter_map(|id| Some((id.task, self.tables.objects().value(id)?.1)));
        marks.map(|(task, marks)| sight.needs(task, marks, &self.private)).max().unwrap_or_default()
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
        sight: Sight,
    ) -> Result<Vec<Value>, Lack> {
        self.await_seals(waiter, objects, sealed)?;
        let table = self.tables.objects();
        let value =
            |id: &ObjectId| table.value(*id).map_or_else(|| Failure::Expired.into(), |(value, _)| value.clone());
        let values = objects.iter().map(value).collect();
        let lsn = self.showable_at(objects.iter().copied(), sight);
        self.hasten_to(sight.mark(), lsn);
        let values = self.fetch(cx, waiter, values)?;
        if !self.has_reached(sight.mark(), lsn) {
            self.once(sight.mark(), lsn, Deferred::Retry(waiter));
            return Err(Lack::Save);
        }
        Ok(values)
    }

    /// The values, once their blobs are on this node. One whose blob is gone for good becomes the reason why.
    pub fn fetch(&mut self, cx: &mut Context, waiter: Waiter, mut values: Vec<Value>) -> Result<Vec<Value>, Lack> {
        let mut absent = None;
        for value in &mut values {
            let Some(blob) = value.blob().map(|blob| blob.id) else { continue };
            if !cx.blobs.obtain(cx.now, blob, cx.outbox) {
                if cx.copies.limits().is_large(cx.view) {
                    cx.blobs.use_trackers(blob, self.tables.objects().source(blob.object()));
                }
                absent = Some(blob);
            } else if let Some(failure) = cx.blobs.failure(blob) {
                *value = failure.clone().into();
            }
        }
        let Some(blob) = absent else { return Ok(values) };
        self.park(blob.object(), waiter);
        Err(Lack::Blob)
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if let Some(took) = self.stopwatch.poll(cx.now, self.reached.map(|reached| reached.mirrored)) {
            cx.chronicle.totals.saves.note(took);
        }
        if self.awaited > self.flushed || self.flush_at.is_some_and(|at| at <= cx.now) {
            (self.flushed, self.flush_at) = (self.appended, None);
            self.hasten(self.awaited_soon);
            self.pooling.0.clear();
            cx.copies.flush(cx.now, self.shard);
            self.stopwatch.handle_flushed(cx.now, self.flushed);
            self.snapshots.handle_flushed(cx, self.shard, &self.tables);
        }
        if std::mem::take(&mut self.is_sync_awaited) {
            cx.copies.hasten_sync(cx.now, self.shard);
        }
        self.snapshots.poll(cx, self.shard, &self.tables);
    }

    pub fn handle_failed_snapshot(&mut self, cx: &mut Context, epoch: Epoch) {
        self.snapshots.handle_failed(cx, self.shard, epoch, &self.tables);
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.flush_at, self.snapshots.deadline()])
    }
}
