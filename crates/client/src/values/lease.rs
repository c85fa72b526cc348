//! Counts a process's refs, so that its lease holds each object once and lets go with the last of them.

use std::collections::hash_map::Entry;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{fmt, mem, sync::Arc};

use parking_lot::Mutex;
use upwell_protocol::{Map, ObjectId, Spec};

use crate::threads::alarm::{Alarm, CHORE_DELAY};
use crate::threads::fork::Birthplace;

/// Nothing else is locked or dropped while its lock is held, so a ref may be dropped anywhere.
pub struct Lease {
    holds: Mutex<Holds>,
    /// The actor that this process is, and how many refs to that it has, held or not.
    own_actor: OnceLock<ObjectId>,
    own_refs: AtomicUsize,
    alarm: Arc<Alarm>,
    birthplace: Birthplace,
    /// An image of a worker must hold all that it has any ref to.
    lists_refs: bool,
}

#[derive(Default)]
struct Holds {
    /// All that the node believes the lease to hold. A count of zero awaits its release, and may yet rise again.
    counts: Map<ObjectId, usize>,
    dropped: Vec<ObjectId>,
    /// The object of each ref, held or not, and the places that are free among them.
    listed: Vec<Option<ObjectId>>,
    vacant: Vec<u32>,
}

impl Holds {
    fn list(&mut self, id: ObjectId) -> u32 {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.listed.push(None);
            self.listed.len() as u32 - 1
        });
        self.listed[place as usize] = Some(id);
        place
    }
}

/// An object's ID, and a share in the lease's hold on it, unless a step holds it instead.
pub struct Ref {
    id: ObjectId,
    lease: Arc<Lease>,
    counted: bool,
    /// Its place in the lease's list.
    place: Option<u32>,
    is_own_actor: bool,
    /// A kept child's result lasts while any ref shares its spec.
    kept: Option<Arc<Spec>>,
}

impl Lease {
    pub fn new(alarm: Arc<Alarm>, birthplace: Birthplace, lists_refs: bool) -> Arc<Self> {
        let (holds, own_actor, own_refs) = Default::default();
        Arc::new(Lease { holds, own_actor, own_refs, alarm, birthplace, lists_refs })
    }

    pub fn become_actor(&self, actor: ObjectId) {
        self.own_actor.get_or_init(|| actor);
    }

    pub fn refers_to_own_actor(&self) -> bool {
        self.own_refs.load(SeqCst) > 0
    }

    fn new_ref(self: &Arc<Self>, id: ObjectId, counted: bool, place: Option<u32>, kept: Option<Arc<Spec>>) -> Ref {
        let is_own_actor = self.own_actor.get() == Some(&id);
        if is_own_actor {
            self.own_refs.fetch_add(1, SeqCst);
        }
        Ref { id, lease: self.clone(), counted, place, is_own_actor, kept }
    }

    /// A counted ref, and whether the hold is a new one.
    pub fn take(self: &Arc<Self>, id: ObjectId) -> (Ref, bool) {
        let mut holds = self.holds.lock();
        let entry = holds.counts.entry(id);
        let is_new = matches!(entry, Entry::Vacant(_));
        *entry.or_default() += 1;
        (self.new_ref(id, true, self.lists_refs.then(|| holds.list(id)), None), is_new)
    }

    /// A ref that shares the hold on its object if there is one, and takes none.
    pub fn share(self: &Arc<Self>, id: ObjectId) -> Ref {
        if !self.birthplace.is_here() {
            return self.new_ref(id, false, None, None);
        }
        let mut holds = self.holds.lock();
        let counted = holds.counts.get_mut(&id).map(|count| *count += 1).is_some();
        self.new_ref(id, counted, self.lists_refs.then(|| holds.list(id)), None)
    }

    pub fn of_kept(self: &Arc<Self>, id: ObjectId, spec: Arc<Spec>) -> Ref {
        self.new_ref(id, false, None, Some(spec))
    }

    /// One more to each object that a worker has any ref to.
    pub fn all_refs(self: &Arc<Self>) -> Vec<Ref> {
        let mut objects: Vec<_> = self.holds.lock().listed.iter().flatten().copied().collect();
        objects.sort_unstable();
        objects.dedup();
        objects.into_iter().map(|id| self.share(id)).collect()
    }

    /// All that the node believes it to hold.
    pub fn held(&self) -> Vec<ObjectId> {
        self.holds.lock().counts.keys().copied().collect()
    }

    /// Forgets the objects that have no refs left. Their release must be sent before any later hold.
    pub fn releases(&self) -> Vec<ObjectId> {
        let mut holds = self.holds.lock();
        let mut dropped = mem::take(&mut holds.dropped);
        dropped.retain(|id| holds.counts.get(id) == Some(&0) && holds.counts.remove(id).is_some());
        dropped
    }
}

impl Ref {
    pub fn id(&self) -> ObjectId {
        self.id
    }

    pub(crate) fn is_of(&self, lease: &Arc<Lease>) -> bool {
        Arc::ptr_eq(&self.lease, lease)
    }
}

impl Clone for Ref {
    fn clone(&self) -> Self {
        self.kept.clone().map_or_else(|| self.lease.share(self.id), |spec| self.lease.of_kept(self.id, spec))
    }
}

impl Drop for Ref {
    fn drop(&mut self) {
        if self.is_own_actor {
            self.lease.own_refs.fetch_sub(1, SeqCst);
        }
        if (!self.counted && self.place.is_none()) || !self.lease.birthplace.is_here() {
            return;
        }
        let mut holds = self.lease.holds.lock();
        if let Some(place) = self.place {
            holds.listed[place as usize] = None;
            holds.vacant.push(place);
        }
        if !self.counted {
            return;
        }
        let count = holds.counts.get_mut(&self.id).expect("a count above zero is never removed");
        *count -= 1;
        if *count == 0 {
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
