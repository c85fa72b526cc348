//! Holds that belong to no work item: those of drivers and worker processes, and those kept for the retention period.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use upwell_protocol::{CallerId, ObjectId, TaskId};

use super::objects::Objects;

/// The retention period is this many [`super::Record::Age`]s, so that the log needs no clock.
pub const RETENTION_TICKS: u8 = 4;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Leases {
    leases: BTreeMap<CallerId, Lease>,
    /// With the ticks that have passed since each was last of interest.
    retained: BTreeMap<ObjectId, u8>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Lease {
    /// A driver's lease outlives its node.
    pub driver: bool,
    /// The number of the last request in the log.
    pub applied: u64,
    holds: BTreeSet<ObjectId>,
}

impl Leases {
    pub fn get(&self, caller: CallerId) -> Option<&Lease> {
        self.leases.get(&caller)
    }

    pub fn iter(&self) -> impl Iterator<Item = (CallerId, &Lease)> {
        self.leases.iter().map(|(caller, lease)| (*caller, lease))
    }

    pub fn retains_any(&self) -> bool {
        !self.retained.is_empty()
    }

    /// Whether anything that this caller named is being retained.
    /// Counts a tick of the retention period for something that is kept for a program. Returns whether it stays.
    pub(super) fn age_program(&self, driver: CallerId, idle_ticks: &mut u8) -> bool {
        let is_wanted = self.get(driver).is_some() || self.retains_any_of(driver);
        *idle_ticks = if is_wanted { 0 } else { *idle_ticks + 1 };
        *idle_ticks <= RETENTION_TICKS
    }

    pub(super) fn retains_any_of(&self, caller: CallerId) -> bool {
        let first = TaskId { caller, position: 0 }.result(0);
        self.retained.range(first..).next().is_some_and(|(id, _)| id.task.caller == caller)
    }

    pub(super) fn holds(&self) -> impl Iterator<Item = ObjectId> {
        self.leases.values().flat_map(|lease| &lease.holds).chain(self.retained.keys()).copied()
    }

    pub(super) fn renew(&mut self, caller: CallerId, number: u64, driver: bool) -> &mut Lease {
        let lease = self.leases.entry(caller).or_default();
        (lease.driver, lease.applied) = (driver, number);
        lease
    }

    /// A gone driver's values stay readable for a while. Its actors do not stay, since they take up cores.
    pub(super) fn end(&mut self, caller: CallerId, objects: &mut Objects) {
        let Some(lease) = self.leases.remove(&caller) else { return };
        for id in lease.holds.iter().filter(|id| lease.driver && !id.is_actor()) {
            self.retain(*id, objects);
        }
        objects.release_all(lease.holds);
    }

    pub(super) fn retain(&mut self, id: ObjectId, objects: &mut Objects) {
        if self.retained.insert(id, 0).is_none() {
            objects.hold(id);
        }
    }

    pub(super) fn age(&mut self, objects: &mut Objects) {
        let mut expired = Vec::new();
        self.retained.retain(|id, ticks| {
            // The period starts when the work ends, and the only way to learn of that is to ask for the value.
            *ticks = if objects.want(*id, None) { 0 } else { *ticks + 1 };
            expired.extend((*ticks > RETENTION_TICKS).then_some(*id));
            *ticks <= RETENTION_TICKS
        });
        objects.release_all(expired);
    }
}

impl Lease {
    pub(super) fn hold(&mut self, ids: impl IntoIterator<Item = ObjectId>, objects: &mut Objects) {
        objects.hold_all(ids.into_iter().filter(|id| self.holds.insert(*id)));
    }

    pub(super) fn release(&mut self, ids: Vec<ObjectId>, objects: &mut Objects) {
        objects.release_all(ids.into_iter().filter(|id| self.holds.remove(id)));
    }
}
