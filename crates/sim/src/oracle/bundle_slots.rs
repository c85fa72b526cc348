//! Who had which bundle, and when. A node that is cut off cannot know of its successor, so each incarnation is judged
//! alone.

use std::ops::Range;

use upwell_protocol::{BundleSlot, Map, TaskId, Time};

use super::{Promise, Violation};
use crate::context::{HostId, HostIncarnation};
use crate::workload::groups::DESKS_PER_NODE;

/// One attempt at a task, from its start to its finish. It took a whole bundle.
pub struct Stay {
    pub task: TaskId,
    pub bundle_slot: BundleSlot,
    pub during: Range<Time>,
}

#[derive(Default)]
pub struct BundleSlots {
    stays: Map<(HostId, u64), Vec<Stay>>,
}

impl BundleSlots {
    /// `is_spread` says that no two of the group's bundles may share a node. A worker of a group that has been removed
    /// may go on for a moment, so only those that `count` are held against the node's size.
    pub fn admit(
        &mut self,
        incarnation: HostIncarnation,
        stay: Stay,
        is_spread: bool,
        count: impl Fn(&Stay) -> bool,
    ) -> Result<(), Violation> {
        let stays = self.stays.entry((incarnation.host, incarnation.number.into())).or_default();
        let overlaps = |other: &&Stay| other.during.start < stay.during.end && stay.during.start < other.during.end;
        let is_rival = |other: &&Stay| {
            other.bundle_slot.group == stay.bundle_slot.group
                && (is_spread || (other.bundle_slot == stay.bundle_slot && stay.bundle_slot.bundle.is_some()))
        };
        if let Some(rival) = stays.iter().filter(overlaps).find(is_rival) {
            return Promise::Reservations
                .broken(format!("{:?} and {:?} both had {:?}", rival.task, stay.task, stay.bundle_slot));
        }
        stays.push(stay);
        let counted = || stays.iter().filter(|stay| count(stay));
        let running_at = |time| counted().filter(|stay| stay.during.contains(&time)).count();
        match counted().find(|stay| running_at(stay.during.start) > DESKS_PER_NODE) {
            Some(stay) => Promise::Reservations.broken(format!("{:?} had a bundle that its node did not", stay.task)),
            None => Ok(()),
        }
    }
}
