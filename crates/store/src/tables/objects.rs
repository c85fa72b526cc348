//! Every object that a shard holds, its own or another's, and who holds it.
//!
//! Counts are indirect: a shard that is sent a ref holds it at the sender, its *lender*, and not at the owner. The
//! hold is in place before the ref arrives, so no message can race with a count reaching zero.

use std::collections::{VecDeque, hash_map};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use thin_vec::ThinVec;
use upwell_protocol::{ActorId, Blob, BlobId, CallerId, Failure, Lsn, Map, ObjectId, ShardId, Spec, TaskId, Value};

use super::actor::Turn;
use super::debts::Debts;

/// One value, or one lease, may have millions of holds, and a node is silent while it applies a record.
const MOST_RELEASED_AT_ONCE: usize = 1 << 17;

#[derive(Debug, Serialize, Deserialize)]
pub struct Objects {
    shard: ShardId,
    entries: Map<ObjectId, Entry>,
    pub(super) debts: Debts,
    /// Holds that nothing needs, but that were too many to give up in one record.
    put_off: Vec<ObjectId>,
    last_series: u64,
    errors_sealed: u64,
    /// Empty between records.
    #[serde(skip)]
    pub(super) chores: VecDeque<Chore>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Entry {
    holds: u32,
    lender: Option<ShardId>,
    state: State,
}

/// What is large is boxed, since a long queue has an entry for each of its results, and the table is half empty.
#[derive(Debug, Serialize, Deserialize)]
enum State {
    /// `asked` once the value is sure to come here without further ado.
    Pending {
        asked: bool,
        waiters: ThinVec<Waiter>,
    },
    Sealed(Box<Sealed>),
    Actor {
        host: ShardId,
        next: Option<Box<Turn>>,
    },
    Blob(Box<RecoverySource>),
}

#[derive(Debug, Serialize, Deserialize)]
struct Sealed {
    value: Value,
    #[serde(skip)]
    marks: Marks,
}

/// How far the log must be saved before a value may be shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Marks {
    /// For anyone: the value is copied.
    pub copied: Lsn,
    /// For deterministic code, which dies with this node and replays the same: the value can be reproduced.
    pub reproducible: Lsn,
    /// That holds only while nobody could cancel the task that made it.
    pub needs_privacy: bool,
    /// The driver of the program that made it here. If that runs ahead, its own work items need not wait at all.
    pub program: Option<CallerId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RecoverySource {
    /// Another shard's business.
    Foreign,
    Copied,
    /// Kept once. Running the spec again gives the bytes back, as its result `index`.
    Lineage {
        #[serde(rename = "recipe")]
        producer: Arc<Spec>,
        index: u32,
        blob: Blob,
    },
    Broken(Failure),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Waiter {
    Submission(TaskId),
    Shard(ShardId),
}

/// A consequence that reaches beyond this table.
#[derive(Debug)]
pub(super) enum Chore {
    /// From that shard, with the rest of the route.
    Borrow(ObjectId, ShardId, Vec<ShardId>),
    Want(ObjectId, ShardId),
    Release(Vec<ObjectId>, ShardId),
    Sealed(ObjectId, ThinVec<Waiter>),
    EndActor(ActorId, ShardId),
    FreeBlob(BlobId),
    /// Only the work that is to seal it still holds this, which is a part of that task's stream if it has one.
    Unwanted(TaskId),
}

impl Marks {
    pub(super) fn at(lsn: Lsn) -> Self {
        Marks { copied: lsn, reproducible: lsn, needs_privacy: false, program: None }
    }
}

impl State {
    fn unknown(id: ObjectId, asked: bool) -> Self {
        match id {
            _ if id.is_actor() => State::Actor { host: id.owner(), next: None },
            _ if id.is_blob() => State::Blob(RecoverySource::Foreign.into()),
            _ => State::Pending { asked, waiters: ThinVec::new() },
        }
    }
}

impl Objects {
    pub(super) fn new(shard: ShardId) -> Self {
        Objects {
            shard,
            entries: Map::default(),
            debts: Debts::default(),
            put_off: Vec::new(),
            last_series: 0,
            errors_sealed: 0,
            chores: VecDeque::new(),
        }
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn contains(&self, id: ObjectId) -> bool {
        self.entries.contains_key(&id)
    }

    fn state(&self, id: ObjectId) -> Option<&State> {
        self.entries.get(&id).map(|entry| &entry.state)
    }

    fn state_mut(&mut self, id: ObjectId) -> Option<&mut State> {
        self.entries.get_mut(&id).map(|entry| &mut entry.state)
    }

    pub fn value(&self, id: ObjectId) -> Option<(&Value, Marks)> {
        if let State::Sealed(sealed) = self.state(id)? { Some((&sealed.value, sealed.marks)) } else { None }
    }

    /// Some may have ended since.
    pub(super) fn waiting_submissions(&self, id: ObjectId) -> impl Iterator<Item = TaskId> {
        let waiters = if let Some(State::Pending { waiters, .. }) = self.state(id) { &waiters[..] } else { &[] };
        waiters.iter().filter_map(|waiter| if let Waiter::Submission(task) = waiter { Some(*task) } else { None })
    }

    pub fn is_error(&self, id: ObjectId) -> bool {
        self.value(id).is_some_and(|(value, _)| value.is_error)
    }

    /// How many values here have ever been errors.
    pub fn errors_sealed(&self) -> u64 {
        self.errors_sealed
    }

    pub fn is_pending(&self, id: ObjectId) -> bool {
        matches!(self.state(id), Some(State::Pending { .. }))
    }

    /// Whether the value will come here only after a [`super::Record::Want`].
    pub fn is_unasked(&self, id: ObjectId) -> bool {
        matches!(self.state(id), Some(State::Pending { asked: false, .. }))
    }

    /// The shard that the value, once asked for, will come from.
    pub fn source(&self, id: ObjectId) -> Option<ShardId> {
        self.entries.get(&id)?.lender
    }

    pub fn recovery_source(&self, blob: BlobId) -> Option<&RecoverySource> {
        if let State::Blob(recovery_source) = self.state(blob.object())? { Some(recovery_source) } else { None }
    }

    pub fn copied_blobs(&self) -> Vec<BlobId> {
        self.blobs().filter(|id| matches!(self.recovery_source(*id), Some(RecoverySource::Copied))).collect()
    }

    fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.entries.keys().filter_map(|id| id.as_blob())
    }

    /// The blobs that are kept once, in the order of their IDs.
    pub fn lineage_blobs(&self) -> Vec<BlobId> {
        let is_kept_once = |id: &BlobId| matches!(self.recovery_source(*id), Some(RecoverySource::Lineage { .. }));
        let mut blobs: Vec<_> = self.blobs().filter(is_kept_once).collect();
        blobs.sort_unstable();
        blobs
    }

    /// Where the actor was last heard of.
    pub fn host(&self, actor: ActorId) -> Option<ShardId> {
        if let State::Actor { host, .. } = self.state(actor.object())? { Some(*host) } else { None }
    }

    pub fn owes(&self) -> bool {
        self.debts.owes() || !self.put_off.is_empty()
    }

    /// In no particular order.
    pub(super) fn ids(&self) -> impl Iterator<Item = ObjectId> {
        self.entries.keys().copied()
    }

    pub(super) fn holds_on(&self, id: ObjectId) -> u32 {
        self.entries.get(&id).map_or(0, |entry| entry.holds)
    }

    /// Those of values and of lineage, and those that are yet to be given up.
    pub(super) fn inner_holds(&self) -> impl Iterator<Item = ObjectId> {
        let values = self.ids().filter_map(|id| self.value(id)).flat_map(|(value, _)| value.holds());
        let producers = self.blobs().filter_map(|blob| match self.recovery_source(blob)? {
            RecoverySource::Lineage { producer, .. } => Some(producer.holds()),
            _ => None,
        });
        values.chain(producers.flatten()).chain(self.put_off.iter().copied())
    }

    pub(super) fn tidy(&mut self) {
        super::shrink_if_sparse(&mut self.entries);
    }

    /// Brings an object of this shard into being, with one hold.
    pub(super) fn create(&mut self, id: ObjectId) {
        let earlier = self.entries.insert(id, Entry { holds: 1, lender: None, state: State::unknown(id, true) });
        assert!(earlier.is_none(), "a caller names each position once, but {id:?} exists");
    }

    pub(super) fn create_or_hold(&mut self, id: ObjectId) {
        if self.contains(id) { self.hold(id) } else { self.create(id) }
    }

    /// Takes one hold on a blob that a client has named. If it is new, `recovery_source` says how it is kept.
    pub(super) fn admit_blob(&mut self, blob: BlobId, recovery_source: impl FnOnce() -> RecoverySource) {
        if self.contains(blob.object()) {
            return self.hold(blob.object());
        }
        self.create(blob.object());
        self.set_recovery_source(blob, recovery_source());
    }

    pub(super) fn set_recovery_source(&mut self, blob: BlobId, recovery_source: RecoverySource) {
        if let RecoverySource::Lineage { producer, .. } = &recovery_source {
            self.hold_all(producer.holds());
        }
        let state = self.state_mut(blob.object()).expect("the blob is held");
        if let State::Blob(earlier) = std::mem::replace(state, State::Blob(recovery_source.into()))
            && let RecoverySource::Lineage { producer, .. } = *earlier
        {
            self.release_all(producer.holds());
        }
    }

    /// An ID that nothing here holds came from outside the engine, so only its owner can say if it is still good.
    pub(super) fn hold(&mut self, id: ObjectId) {
        self.hold_through(id, Vec::new());
    }

    /// The same, but these other shards are asked in turn, and the owner only if none of them holds it.
    pub(super) fn hold_through(&mut self, id: ObjectId, mut route: Vec<ShardId>) {
        match self.entries.entry(id) {
            hash_map::Entry::Occupied(mut entry) => entry.get_mut().holds += 1,
            hash_map::Entry::Vacant(vacant) => {
                let asked = if route.is_empty() { id.owner() } else { route.remove(0) };
                let lender = Some(asked).filter(|asked| *asked != self.shard);
                vacant.insert(Entry { holds: 1, lender, state: State::unknown(id, lender.is_none()) });
                if lender.is_some() {
                    self.debts.borrow(id, asked);
                }
                self.chores.push_back(Chore::Borrow(id, asked, route));
            }
        }
    }

    pub(super) fn hold_all(&mut self, ids: impl IntoIterator<Item = ObjectId>) {
        ids.into_iter().for_each(|id| self.hold(id));
    }

    /// Takes one hold on an object that `from` is holding for this shard. Returns whether it is new here.
    ///
    /// Unless that hold `is_sure`, this shard borrows for itself. It would otherwise give sure holds back,
    /// trusting in it.
    pub(super) fn receive(&mut self, id: ObjectId, from: ShardId, is_sure: bool) -> bool {
        if !is_sure && !self.contains(id) && id.owner() != self.shard {
            self.hold(id);
            self.debts.owe_once_lent(from, id);
            return true;
        }
        let entry = self.entries.entry(id);
        let entry = entry.or_insert_with(|| Entry { holds: 0, lender: Some(from), state: State::unknown(id, false) });
        entry.holds += 1;
        if entry.holds > 1 {
            self.debts.owe_once_lent(from, id);
        }
        entry.holds == 1
    }

    pub(super) fn release_all(&mut self, ids: impl IntoIterator<Item = ObjectId>) {
        // A chain of values may be as long as a run, so this must not recurse.
        let (mut ids, mut inner) = (ids.into_iter(), Vec::new());
        for _ in 0..MOST_RELEASED_AT_ONCE {
            let Some(id) = inner.pop().or_else(|| ids.next()) else { return };
            self.release_one(id, &mut inner);
        }
        self.put_off.extend(ids.chain(inner));
    }

    pub(super) fn release_gradually(&mut self, ids: impl IntoIterator<Item = ObjectId>, ration: usize) {
        let mut ids = ids.into_iter();
        self.release_all(ids.by_ref().take(ration));
        self.put_off.extend(ids);
    }

    fn release_one(&mut self, id: ObjectId, inner: &mut Vec<ObjectId>) {
        let hash_map::Entry::Occupied(mut entry) = self.entries.entry(id) else { panic!("{id:?} is not held") };
        entry.get_mut().holds -= 1;
        if let Entry { holds: 1, lender: None, state: State::Pending { .. } } = entry.get() {
            self.chores.push_back(Chore::Unwanted(id.task));
        }
        if entry.get().holds > 0 {
            return;
        }
        let Entry { lender, state, .. } = entry.remove();
        if let Some(lender) = lender {
            self.debts.owe(lender, id);
        }
        match state {
            State::Pending { .. } => {}
            State::Sealed(sealed) => inner.extend(sealed.value.holds()),
            State::Actor { host, .. } => {
                self.chores.extend(lender.is_none().then_some(Chore::EndActor(id.task.actor(), host)))
            }
            State::Blob(recovery_source) => {
                if let RecoverySource::Lineage { producer, .. } = *recovery_source {
                    inner.extend(producer.holds());
                }
                self.chores.push_back(Chore::FreeBlob(id.task.blob()));
            }
        }
    }

    pub(super) fn settle(&mut self, ration: usize) {
        let due = match self.put_off.len().saturating_sub(ration) {
            0 => std::mem::take(&mut self.put_off),
            later => self.put_off.split_off(later),
        };
        self.release_all(due);
        let owed = self.debts.take_owed().into_iter();
        self.chores.extend(owed.map(|(lender, ids)| Chore::Release(ids, lender)));
    }

    /// The first value wins. One that nothing holds is dropped.
    /// Says whose these values are, as far as the record at `lsn` has sealed them.
    pub(super) fn attribute(&mut self, ids: impl IntoIterator<Item = ObjectId>, lsn: Lsn, program: Option<CallerId>) {
        for id in ids {
            if let Some(Entry { state: State::Sealed(sealed), .. }) = self.entries.get_mut(&id)
                && sealed.marks.copied == lsn
            {
                sealed.marks.program = program;
            }
        }
    }

    pub(super) fn seal(&mut self, id: ObjectId, value: Value, marks: Marks) {
        if !self.is_pending(id) {
            return;
        }
        self.hold_all(value.holds());
        self.errors_sealed += u64::from(value.is_error);
        let state = self.state_mut(id).expect("it is pending");
        if let State::Pending { waiters, .. } = std::mem::replace(state, State::Sealed(Sealed { value, marks }.into()))
        {
            self.chores.push_back(Chore::Sealed(id, waiters));
        }
    }

    /// Takes these out of a value's refs. Returns the holds that it had on them.
    pub(super) fn take_refs(&mut self, id: ObjectId, refs: &[ObjectId]) -> Vec<ObjectId> {
        let Some(State::Sealed(sealed)) = self.state_mut(id) else { return Vec::new() };
        sealed.value.refs.extract_if(.., |id| refs.contains(id)).collect()
    }

    /// Sees to it that the value comes here. Returns whether it is still to come.
    pub(super) fn want(&mut self, id: ObjectId, waiter: Option<Waiter>) -> bool {
        let Some(Entry { lender, state: State::Pending { asked, waiters }, .. }) = self.entries.get_mut(&id) else {
            return false;
        };
        waiters.extend(waiter);
        if !std::mem::replace(asked, true)
            && let Some(lender) = lender
        {
            self.chores.push_back(Chore::Want(id, *lender));
        }
        true
    }

    /// Returns how many times the waiter was waiting for the value.
    pub(super) fn stop_waiting(&mut self, id: ObjectId, waiter: Waiter) -> usize {
        let Some(State::Pending { waiters, .. }) = self.state_mut(id) else { return 0 };
        waiters.extract_if(.., |waiting| *waiting == waiter).count()
    }

    /// In the order of their IDs.
    pub(super) fn lent_by(&self, lender: ShardId) -> Vec<ObjectId> {
        let mut lent: Vec<_> = self.entries.keys().copied().filter(|id| self.source(*id) == Some(lender)).collect();
        lent.sort_unstable();
        lent
    }

    /// Holds the object at its owner from now on, without releasing it at its lender.
    pub(super) fn borrow_anew(&mut self, id: ObjectId) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        entry.lender = Some(id.owner()).filter(|owner| *owner != self.shard);
        if entry.lender.is_some() {
            self.debts.borrow(id, id.owner());
        }
        self.chores.push_back(Chore::Borrow(id, id.owner(), Vec::new()));
        if let (State::Pending { asked: true, .. }, Some(lender)) = (&entry.state, entry.lender) {
            self.chores.push_back(Chore::Want(id, lender));
        }
    }

    pub(super) fn set_host(&mut self, actor: ActorId, shard: ShardId) {
        if let Some(State::Actor { host, .. }) = self.state_mut(actor.object()) {
            *host = shard;
        }
    }

    /// None if no call has been sent to it.
    pub(super) fn next_turn(&self, actor: ActorId) -> Option<Turn> {
        let Some(State::Actor { next, .. }) = self.state(actor.object()) else { return None };
        next.as_deref().copied()
    }

    pub(super) fn take_turn(&mut self, actor: ActorId) -> Turn {
        let Some(Entry { state: State::Actor { next, .. }, .. }) = self.entries.get_mut(&actor.object()) else {
            panic!("a call holds its actor")
        };
        let next = next.get_or_insert_with(|| {
            self.last_series += 1;
            Turn { series: self.last_series, number: 0 }.into()
        });
        let turn = **next;
        next.number += 1;
        turn
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::Epoch;

    use super::*;

    #[test]
    fn the_refs_in_a_huge_value_are_let_go_over_several_records() {
        let caller = CallerId { shard: ShardId(0), epoch: Epoch(1), serial: 0 };
        let id = |position| TaskId { caller, position }.result(0);
        let refs: Vec<_> = (1..3 * MOST_RELEASED_AT_ONCE as u64).map(id).collect();
        let mut objects = Objects::new(ShardId(0));
        refs.iter().chain([&id(0)]).for_each(|id| objects.create(*id));
        objects.seal(id(0), Value { refs: refs.clone(), ..Value::done() }, Marks::default());
        refs.chunks(1_000).for_each(|part| objects.release_all(part.iter().copied()));
        objects.release_all([id(0)]);
        assert_eq!(objects.count(), 2 * MOST_RELEASED_AT_ONCE);
        while objects.owes() {
            objects.settle(usize::MAX);
        }
        assert_eq!(objects.count(), 0);
    }
}
