//! The IDs that drivers have written down, for another driver to read.

use std::collections::BTreeMap;

use upwell_protocol::{ObjectId, Set, Time};

#[derive(Default)]
pub struct Notebook {
    written_at: BTreeMap<ObjectId, Time>,
    /// Those that nothing is known to hold.
    may_expire: Set<ObjectId>,
}

impl Notebook {
    /// Unless it is `held`, the ID comes from a submission whose outcome its caller never learnt.
    pub fn write(&mut self, object: ObjectId, held: bool, now: Time) {
        if !held && !self.written_at.contains_key(&object) {
            self.may_expire.insert(object);
        }
        self.written_at.entry(object).or_insert(now);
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
