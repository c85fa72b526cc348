//! Keeps work that could not give it back out of the room that an absent driver's actors and groups have lent.

use std::collections::BTreeSet;

use upwell_protocol::{GroupId, Resources, TaskId};
use upwell_scheduler::Local;
use upwell_store::tables::WorkItem;

use crate::shard::log::ShardLog;

#[derive(Default)]
pub(crate) struct LentRoom {
    /// The groups that had their bundles here before anything was lent.
    pub(super) owners: BTreeSet<GroupId>,
    /// Work items that are to be placed again.
    pub(super) turned_away: Vec<TaskId>,
}

/// Whether it could go on later as if it had not been.
pub(super) fn can_be_stopped(work_item: &WorkItem) -> bool {
    if work_item.actor.is_some() { !work_item.spec().keeps_no_history() } else { work_item.demand().max_retries > 0 }
}

impl LentRoom {
    /// For a work item that has just been given its resources. If so, they must be taken back.
    pub fn turns_away(&mut self, shard_log: &ShardLog, local: &Local, work_item: &WorkItem) -> bool {
        if local.on_loan == Resources::default() || can_be_stopped(work_item) {
            return false;
        }
        let borrows = |held: &Resources| !local.load().capacity.covers(&local.on_loan.of_kinds_in(held));
        let needs = &work_item.demand().resources;
        let is_borrowing = match work_item.spec().group() {
            // A task ends by itself, but a group stays for as long as it has any.
            None => work_item.actor.is_some() && borrows(needs),
            Some(group) => {
                let mut bundles = shard_log.tables().groups().reservations(group).flat_map(|(_, it)| &it.bundles);
                (work_item.actor.is_some() || *needs != Resources::default())
                    && !self.owners.contains(&group)
                    && bundles.any(|(_, held)| borrows(held))
            }
        };
        self.turned_away.extend(is_borrowing.then_some(work_item.spec().id));
        is_borrowing
    }
}
