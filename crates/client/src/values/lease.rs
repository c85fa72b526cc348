//! Counts a process's refs, so that its lease holds each object once and lets go with the last of them.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{fmt, mem, sync::Arc};

use upwell_protocol::{INLINE_LIMIT_BYTES, Map, ObjectId, Set};

use super::abandoned::Abandoned;
use crate::Mutex;
use crate::threads::alarm::{Alarm, CHORE_DELAY};
use crate::threads::fork::Birthplace;

/// Only the latest are remembered. A history that has more is soon cut by a checkpoint.
const MAX_CARRIERS: usize = 256;
const MAKING_TIMEOUT: Duration = Duration::from_millis(20);

/// Nothing else is locked or dropped while its lock is held, so a ref may be dropped anywhere.
pub struct Lease {
    holds: Mutex<Holds>,
    /// The actor that this process is, and how many refs to that it has, held or not.
    own_actor: OnceLock<ObjectId>,
    own_refs: AtomicUsize,
    makings: AtomicUsize,
    alarm: Arc<Alarm>,
    birthplace: Birthplace,
}

#[derive(Default)]
struct Holds {
    /// Each object that has a ref. One that is held stays at a count of zero until its release, and may yet rise again.
    counts: Map<ObjectId, Count>,
    dropped: Vec<ObjectId>,
    has_inherited: bool,
    /// Those that have refs, and that only a step holds.
    borrowed: Set<ObjectId>,
    abandoned: Abandoned,
    /// Of all the large values that have lost their last refs.
    dropped_bytes: u64,
}

#[derive(Default)]
struct Count {
    refs: usize,
    /// The node believes the lease to hold it.
    is_held: bool,
    /// It is an actor with resources or a name, for which others may be waiting.
    is_scarce: bool,
    /// It was inherited, and nobody has looked since whether its refs are only in garbage.
    is_unswept: bool,
    /// It is an actor, and these values have a handle to it.
    carriers: Vec<ObjectId>,
    /// Of its value, if that is large and has been read or put.
    size_bytes: u64,
}

/// An object's ID, and a share in the lease's hold on it, unless a step holds it instead.
pub struct Ref {
    id: ObjectId,
    lease: Arc<Lease>,
    counted: bool,
    is_own_actor: bool,
}

/// Lasts from before an object is made until it has its ref, so that it is not taken for one that has been dropped.
pub struct Making<'a>(&'a Lease);

impl Drop for Making<'_> {
    fn drop(&mut self) {
        self.0.makings.fetch_sub(1, SeqCst);
    }
}

impl Lease {
    pub fn new(alarm: Arc<Alarm>, birthplace: Birthplace) -> Arc<Self> {
        let (holds, own_actor, own_refs, makings) = Default::default();
        Arc::new(Lease { holds, own_actor, own_refs, makings, alarm, birthplace })
    }

    pub fn begin_making(&self) -> Making<'_> {
        self.makings.fetch_add(1, SeqCst);
        Making(self)
    }

    pub fn is_making(&self) -> bool {
        self.makings.load(SeqCst) > 0
    }

    pub fn is_own_actor(&self, id: ObjectId) -> bool {
        self.own_actor.get() == Some(&id)
    }

    pub fn own_actor(&self) -> Option<ObjectId> {
        self.own_actor.get().copied()
    }

    pub fn become_actor(&self, actor: ObjectId) {
        self.own_actor.get_or_init(|| actor);
    }

    pub fn refers_to_own_actor(&self) -> bool {
        self.own_refs.load(SeqCst) > 0
    }

    pub fn has_ref(&self, id: ObjectId) -> bool {
        self.holds.lock().counts.get(&id).is_some_and(|count| count.refs > 0)
    }

    fn new_ref(self: &Arc<Self>, id: ObjectId, counted: bool) -> Ref {
        let is_own_actor = self.is_own_actor(id);
        if is_own_actor {
            self.own_refs.fetch_add(1, SeqCst);
        }
        Ref { id, lease: self.clone(), counted, is_own_actor }
    }

    /// A counted ref, and whether the hold is a new one.
    pub fn take(self: &Arc<Self>, id: ObjectId) -> (Ref, bool) {
        let mut holds = self.holds.lock();
        holds.borrowed.remove(&id);
        let count = holds.counts.entry(id).or_default();
        count.refs += 1;
        (self.new_ref(id, true), !mem::replace(&mut count.is_held, true))
    }

    /// A ref that shares the hold on its object if there is one, and takes none.
    pub fn share(self: &Arc<Self>, id: ObjectId) -> Ref {
        if !self.birthplace.is_here() {
            return self.new_ref(id, false);
        }
        let mut holds = self.holds.lock();
        if !holds.counts.contains_key(&id) {
            holds.borrowed.insert(id);
        }
        holds.counts.entry(id).or_default().refs += 1;
        self.new_ref(id, true)
    }

    /// One more to each object that a worker has any ref to.
    pub fn all_refs(self: &Arc<Self>) -> Vec<Ref> {
        let mut objects: Vec<_> =
            self.holds.lock().counts.iter().filter(|(_, count)| count.refs > 0).map(|(id, _)| *id).collect();
        objects.sort_unstable();
        objects.into_iter().map(|id| self.share(id)).collect()
    }

    /// These are part of some code, which holds them whenever it runs. A worker's cache of it must not keep them.
    pub fn leave_to_code(&self, objects: &[ObjectId]) {
        let mut holds = self.holds.lock();
        objects.iter().for_each(|id| _ = holds.borrowed.remove(id));
    }

    /// Takes over what only steps hold, and returns it. No actor keeps itself alive.
    pub fn inherit(&self) -> Vec<ObjectId> {
        let Holds { counts, borrowed, has_inherited, .. } = &mut *self.holds.lock();
        let mut objects: Vec<_> =
            mem::take(borrowed).into_iter().filter(|id| self.own_actor.get() != Some(id)).collect();
        objects.sort_unstable();
        for id in &objects {
            let count = counts.get_mut(id).expect("it has a ref");
            (count.is_held, count.is_unswept, *has_inherited) = (true, true, true);
        }
        objects
    }

    /// Since the last [`Lease::begin_sweep`].
    pub fn has_inherited(&self) -> bool {
        self.holds.lock().has_inherited
    }

    /// Returns whether anything that was inherited since the last time still has a ref.
    pub fn begin_sweep(&self) -> bool {
        let Holds { counts, has_inherited, .. } = &mut *self.holds.lock();
        *has_inherited = false;
        counts.values_mut().map(|count| usize::from(mem::take(&mut count.is_unswept)) * count.refs).sum::<usize>() > 0
    }

    /// A value with these actors inside has been made. Until it is read, nothing tells whether they are scarce.
    pub fn note_unread(&self, value: ObjectId, actors: &[ObjectId]) {
        let abandoned = &mut self.holds.lock().abandoned;
        actors.iter().for_each(|actor| abandoned.add(Instant::now(), *actor, vec![value]));
        self.ring_for(abandoned);
    }

    pub fn note_size(&self, value: ObjectId, size_bytes: usize) {
        if size_bytes > INLINE_LIMIT_BYTES && self.birthplace.is_here() {
            self.holds.lock().counts.entry(value).and_modify(|count| count.size_bytes = size_bytes as u64);
        }
    }

    /// A step's history keeps such values, until a snapshot takes its place.
    pub fn dropped_bytes(&self) -> u64 {
        self.holds.lock().dropped_bytes
    }

    /// A value with these refs inside has been read or put.
    pub fn note_contents(&self, value: ObjectId, refs: impl Iterator<Item = ObjectId>) {
        for actor in refs.filter(|id| id.is_actor() && self.birthplace.is_here()) {
            let Holds { counts, abandoned, .. } = &mut *self.holds.lock();
            abandoned.remove(actor, value);
            counts.entry(actor).and_modify(|Count { carriers, .. }| {
                if !carriers.contains(&value) {
                    carriers.drain(..carriers.len().saturating_sub(MAX_CARRIERS - 1));
                    carriers.push(value);
                }
            });
        }
    }

    /// What to name in an [`upwell_protocol::session::Op::LetGo`] now.
    pub fn take_abandoned(&self) -> Vec<ObjectId> {
        let Holds { counts, abandoned, .. } = &mut *self.holds.lock();
        if abandoned.deadline().is_none_or(|at| Instant::now() < at) {
            self.ring_for(abandoned);
            return Vec::new();
        }
        if self.is_making() {
            self.alarm.ring_within(MAKING_TIMEOUT);
            return Vec::new();
        }
        let due = abandoned.take_due(Instant::now(), |id| counts.get(id).is_some_and(|count| count.refs > 0));
        self.ring_for(abandoned);
        due
    }

    fn ring_for(&self, abandoned: &Abandoned) {
        abandoned.deadline().inspect(|at| self.alarm.ring_within(at.saturating_duration_since(Instant::now())));
    }

    /// All that the node believes it to hold.
    pub fn held(&self) -> Vec<ObjectId> {
        self.holds.lock().counts.iter().filter(|(_, count)| count.is_held).map(|(id, _)| *id).collect()
    }

    /// Forgets the objects that have no refs left. Their release must be sent before any later hold.
    pub fn releases(&self) -> Vec<ObjectId> {
        let mut holds = self.holds.lock();
        let mut dropped = mem::take(&mut holds.dropped);
        dropped.retain(|id| {
            holds.counts.get(id).is_some_and(|count| count.refs == 0) && holds.counts.remove(id).is_some()
        });
        dropped
    }
}

impl Ref {
    pub fn id(&self) -> ObjectId {
        self.id
    }

    /// Has the node told when this worker drops its last ref to the actor, so that no history keeps that alive.
    pub fn mark_scarce(&self) {
        if self.counted && self.lease.birthplace.is_here() {
            self.lease.holds.lock().counts.entry(self.id).and_modify(|count| count.is_scarce = true);
        }
    }

    /// See [`Lease::note_contents`].
    pub fn note_contents(&self, refs: impl Iterator<Item = ObjectId>) {
        self.lease.note_contents(self.id, refs);
    }

    pub(crate) fn is_of(&self, lease: &Arc<Lease>) -> bool {
        Arc::ptr_eq(&self.lease, lease)
    }
}

impl Clone for Ref {
    fn clone(&self) -> Self {
        self.lease.share(self.id)
    }
}

impl Drop for Ref {
    fn drop(&mut self) {
        if self.is_own_actor {
            self.lease.own_refs.fetch_sub(1, SeqCst);
        }
        if !self.counted || !self.lease.birthplace.is_here() {
            return;
        }
        let holds = &mut *self.lease.holds.lock();
        let count = holds.counts.get_mut(&self.id).expect("a count above zero is never removed");
        count.refs -= 1;
        if count.refs == 0 {
            holds.dropped_bytes += mem::take(&mut count.size_bytes);
        }
        if count.refs == 0 && count.is_scarce {
            holds.abandoned.add(Instant::now(), self.id, mem::take(&mut count.carriers));
            self.lease.ring_for(&holds.abandoned);
        }
        if count.refs == 0 && !count.is_held {
            holds.counts.remove(&self.id);
            holds.borrowed.remove(&self.id);
        } else if count.refs == 0 {
            holds.dropped.push(self.id);
            if holds.dropped.len() == 1 {
                self.lease.alarm.ring_within(CHORE_DELAY);
            }
        }
    }
}

impl fmt::Debug for Ref {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Ref({:?})", self.id)
    }
}
