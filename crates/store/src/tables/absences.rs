//! The drivers that have been out of touch for a while, which every shard is told of.
//!
//! Such a driver may be dead, or only cut off. Its refs and its actors' state are kept for the retention period, in
//! case it returns. But its actors and placement groups must not keep the next run of its script waiting. So while they
//! are idle they are *suspended*: they keep their checkpoints and logs, and give up their workers and resources. Their
//! names stay theirs, since one that another program had taken could never be given back.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use upwell_protocol::{CallerId, GroupId, Resources, ShardId, TaskId};

use super::delivery::Delivery;
use super::record::ShardMessage;
use super::work_item::WorkItem;
use super::{Effect, Tables, orphan_sets};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Absences(BTreeMap<CallerId, Absence>);

/// What would end with the driver, and which other shards could not tell from its own spec.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Absence {
    groups: BTreeSet<GroupId>,
}

impl Absences {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn drivers(&self) -> impl Iterator<Item = CallerId> {
        self.0.keys().copied()
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.0.values().flat_map(|absence| absence.groups.iter().copied())
    }

    pub fn driver_of(&self, group: GroupId) -> Option<CallerId> {
        self.0.iter().find(|(_, absence)| absence.groups.contains(&group)).map(|(driver, _)| *driver)
    }
}

impl Tables {
    /// Whether the driver is absent as a job that is to make room for another.
    pub fn is_parked(&self, driver: CallerId) -> bool {
        self.jobs.heard_parked.contains(&driver) && self.absences.0.contains_key(&driver)
    }

    /// Whether the work item is an actor of an absent driver's program, which could be brought back as it is, and is
    /// idle or parked. A parked one still answers other programs, which may be what it has been parked for.
    pub fn may_suspend(&self, work_item: &WorkItem) -> bool {
        let is_restorable = || work_item.group().is_none() && !work_item.spec().keeps_no_history();
        // Its threads may be at work between calls, and to stop them would free nothing.
        let is_left_alone = || {
            let holds_nothing =
                work_item.demand().resources == Resources::default() && work_item.spec().group().is_none();
            holds_nothing && (work_item.background().is_some() || work_item.has_chain())
        };
        let is_idle = || !work_item.indices().rev().any(|index| work_item.is_open(index)) && !is_left_alone();
        self.absences.0.contains_key(&work_item.spec().driver)
            && work_item.actor.as_ref().is_some_and(|actor| !actor.options().detached && is_restorable())
            && !work_item.is_detached
            && match self.is_parked(work_item.spec().driver) {
                true => self.awaited_call(work_item).is_none(),
                false => is_idle(),
            }
    }

    /// The first that this actor has yet to answer for another program, which is not parked.
    pub fn awaited_call(&self, actor: &WorkItem) -> Option<TaskId> {
        let open = actor.indices().filter(|index| actor.is_open(*index)).filter_map(|index| actor.step(index));
        let is_anothers = |driver| driver != actor.spec().driver && !self.is_parked(driver);
        open.map(|step| &step.spec).find(|spec| is_anothers(spec.driver)).map(|spec| spec.id)
    }
}

/// At the driver's shard.
pub(super) fn announce(d: &mut Delivery, driver: CallerId, is_absent: bool, shards: Vec<ShardId>) {
    let tables = &*d.tables;
    let absence = is_absent.then(|| Absence { groups: orphan_sets::groups(tables, driver).collect() });
    let is_parked = tables.jobs.parked().contains(&driver);
    let message = |absence: Option<Absence>| match absence {
        Some(absence) if is_parked => ShardMessage::Parked(driver, absence),
        absence => ShardMessage::Absence(driver, absence),
    };
    shards.into_iter().for_each(|shard| d.send(shard, message(absence.clone())));
}

pub(super) fn hear(d: &mut Delivery, driver: CallerId, absence: Option<Absence>, is_parked: bool) {
    let parked = &mut d.tables.jobs.heard_parked;
    _ = if is_parked { parked.insert(driver) } else { parked.remove(&driver) };
    match absence {
        Some(absence) => d.tables.absences.0.insert(driver, absence),
        None => d.tables.absences.0.remove(&driver),
    };
    d.effects.push(Effect::AbsencesChanged);
}

/// Nobody is left to say that these drivers have returned or gone.
pub(super) fn mourn(d: &mut Delivery, lost: ShardId) {
    d.tables.absences.0.retain(|driver, _| driver.shard != lost);
    d.effects.push(Effect::AbsencesChanged);
}
