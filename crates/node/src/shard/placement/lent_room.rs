//! Keeps work that could not give it back out of the room that an absent driver's actors and groups have lent.

use std::collections::BTreeSet;

use upwell_protocol::{GroupId, Resources, TaskId};
use upwell_scheduler::Local;
use upwell_store::tables::Job;

use crate::shard::log::Ledger;

#[derive(Default)]
pub(crate) struct LentRoom {
    /// The groups that had their bundles here before anything was lent.
    pub(super) owners: BTreeSet<GroupId>,
    /// Jobs that are to be placed again.
    pub(super) turned_away: Vec<TaskId>,
}

/// Whether it could go on later as if it had not been.
pub(super) fn can_be_stopped(job: &Job) -> bool {
    if job.actor.is_some() { !job.spec().keeps_no_history() } else { job.demand().max_retries > 0 }
}

impl LentRoom {
    /// For a job that has just been given its resources. If so, they must be taken back.
    pub fn turns_away(&mut self, ledger: &Ledger, local: &Local, job: &Job) -> bool {
        if local.on_loan == Resources::default() || can_be_stopped(job) {
            return false;
        }
        let borrows = |held: &Resources| !local.load().capacity.covers(&local.on_loan.of_kinds_in(held));
        let needs = &job.demand().resources;
        let is_borrowing = match job.spec().group() {
            // A task ends by itself, but a group stays for as long as it has any.
            None => job.actor.is_some() && borrows(needs),
            Some(group) => {
                let mut bundles = ledger.tables().groups().reservations(group).flat_map(|(_, it)| &it.bundles);
                (job.actor.is_some() || *needs != Resources::default())
                    && !self.owners.contains(&group)
                    && bundles.any(|(_, held)| borrows(held))
            }
        };
        self.turned_away.extend(is_borrowing.then_some(job.spec().id));
        is_borrowing
    }
}
