//! The IDs that drivers have written down, for another driver to read.

use std::collections::BTreeMap;

use upwell_protocol::{ObjectId, Set, ShardId, Time};

#[derive(Default)]
pub struct Notebook {
    written_at: BTreeMap<ObjectId, Time>,
    /// Those that nothing is known to hold.
    may_expire: Set<ObjectId>,
    /// Those that are held by a request which may not be on its shard's disks.
    only_replicated: Vec<(ShardId, ObjectId)>,
}

impl Notebook {
    /// Unless it is `held`, the ID comes from a submission whose outcome its caller never learnt.
    pub fn write(&mut self, object: ObjectId, held: bool, now: Time) {
        if !held && !self.written_at.contains_key(&object) {
            self.may_expire.insert(object);
        }
        self.written_at.entry(object).or_insert(now);
    }

    /// Call before [`Notebook::write`].
    pub fn note_only_replicated(&mut self, object: ObjectId, by: ShardId) {
        if !self.written_at.contains_key(&object) {
            self.only_replicated.push((by, object));
        }
    }

    pub fn forget_tail_of(&mut self, shard: ShardId) {
        self.may_expire.extend(self.only_replicated.extract_if(.., |(by, _)| *by == shard).map(|(_, object)| object));
    }

    pub fn since(&self, time: Time) -> Vec<ObjectId> {
        self.written_at.iter().filter(|(_, at)| **at >= time).map(|(object, _)| *object).collect()
    }

    pub fn retention_passed(&mut self) {
        self.may_expire.extend(self.written_at.keys());
    }

    pub fn may_expire(&self, object: ObjectId) -> bool {
        self.may_expire.contains(&object)
    }
}
