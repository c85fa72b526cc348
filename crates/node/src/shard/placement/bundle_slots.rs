//! Keeps the bundles that this node has reserved in step with its shard's tables.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{BundleSlot, Epoch, Failure, GroupId, Outage, Resources, ShardId};
use upwell_scheduler::Local;
use upwell_store::tables::{Decision, Displacement, Record, Reservation, Round, Stage, WorkItem};

use crate::context::Context;
use crate::shard::log::ShardLog;

#[derive(Default)]
pub(crate) struct BundleSlots {
    /// What has been taken from the local scheduler.
    held: BTreeMap<GroupId, BTreeMap<Round, Reservation>>,
    /// The groups whose owners will say when they end.
    watched: BTreeSet<GroupId>,
    /// The shards whose displaced work must be here before a group's bundles open, and the epoch in which each was asked.
    /// A primary may die before it has answered.
    kept_for: BTreeMap<GroupId, BTreeMap<ShardId, Option<Epoch>>>,
    /// The shards that have asked for a group's displaced work.
    requests: BTreeSet<(GroupId, ShardId)>,
}

fn bundle_slots(group: GroupId, reservation: &Reservation) -> impl Iterator<Item = (BundleSlot, &Resources)> + Clone {
    reservation.bundles.iter().map(move |(index, resources)| (BundleSlot { group, bundle: Some(*index) }, resources))
}

/// How a work item ends when its group does.
pub(crate) fn eviction(work_item: &WorkItem) -> Failure {
    match &work_item.actor {
        Some(actor) if work_item.has_state() => actor.died("its placement group was removed"),
        actor => Failure::GroupRemoved { function: work_item.spec().label.clone(), is_actor: actor.is_some() },
    }
}

impl BundleSlots {
    pub fn watch(&mut self, cx: &mut Context, shard_log: &mut ShardLog, group: GroupId) {
        // A lost owner tells nobody, but the question bounces.
        if self.watched.insert(group) || shard_log.tables().shard_outbox().is_closed(group.owner()) {
            shard_log.commit(cx, Record::Group(group, Decision::Watch));
        }
    }

    pub fn forget(&mut self, group: GroupId) {
        self.watched.remove(&group);
        self.kept_for.remove(&group);
    }

    pub fn keep_for(&mut self, group: GroupId, shard: ShardId) {
        self.kept_for.entry(group).or_default().insert(shard, None);
    }

    pub fn handle_sent(&mut self, group: GroupId, shard: ShardId) {
        self.kept_for
            .entry(group)
            .and_modify(|shards| shards.retain(|it, asked_in| *it != shard || asked_in.is_none()));
    }

    pub fn handle_request(&mut self, group: GroupId, from: ShardId) {
        self.requests.insert((group, from));
    }

    /// Those that can be answered. Displaced work passes through a round's shards in the order of their IDs, and each
    /// first keeps what its own bundles take. Call once all that can start has started.
    pub fn poll_requests(&mut self, here: ShardId) -> Vec<(GroupId, ShardId)> {
        let is_opening = |group| self.held.get(&group).into_iter().flatten().any(|(_, it)| it.stage != Stage::Open);
        self.requests.extract_if(.., |(group, from)| *from <= here || !is_opening(*group)).collect()
    }

    pub fn kept_groups(&self) -> Vec<GroupId> {
        self.kept_for.keys().copied().collect()
    }

    /// Asks for the displaced work, if that is yet to be done. A shard that cannot save is not waited for.
    fn awaits_displaced_work(&mut self, cx: &mut Context, shard_log: &mut ShardLog, group: GroupId) -> bool {
        let mut shards = self.kept_for.remove(&group).unwrap_or_default();
        shards.retain(|shard, _| Outage::of(cx.view, *shard).is_none());
        for (shard, asked_in) in &mut shards {
            let epoch = cx.view.shards.get(shard).map(|config| config.epoch).unwrap_or_default();
            if asked_in.replace(epoch) == Some(epoch) {
                continue;
            }
            shard_log.commit(cx, Record::Group(group, Decision::Tell(*shard, Displacement::SendTo(shard_log.shard))));
        }
        !shards.is_empty() && self.kept_for.insert(group, shards).is_none()
    }

    /// Whether bundles that are open to work items here have been given up.
    pub fn are_closing(&self, shard_log: &ShardLog, group: GroupId) -> bool {
        let is_due = |round: Round| shard_log.tables().groups().reservations(group).any(|(due, _)| due == round);
        self.held.get(&group).into_iter().flatten().any(|(round, held)| held.stage == Stage::Open && !is_due(*round))
    }

    /// Answers what has been asked, opens what is to be opened, and lets go of the rest.
    pub fn settle(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        local: &mut Local,
        group: GroupId,
        is_welcome: bool,
    ) {
        let mut held = self.held.remove(&group).unwrap_or_default();
        let due: BTreeMap<_, _> =
            shard_log.tables().groups().reservations(group).map(|(n, it)| (n, it.clone())).collect();
        for (_, gone) in held.extract_if(.., |round, _| !due.contains_key(round)) {
            local.release(bundle_slots(group, &gone), gone.stage == Stage::Open);
        }
        let is_willing = is_welcome && shard_log.shard.home() == cx.me() && cx.view.working(cx.me()).is_some();
        let mut is_saving = false;
        for (round, due) in due {
            match (held.get(&round).map(|held| held.stage), due.stage) {
                (None, _) if is_willing && local.reserve(group, bundle_slots(group, &due)) => {
                    shard_log.commit(cx, Record::Group(group, Decision::Grant(round)));
                }
                (None, _) if is_willing && local.save_for_group(group, due.bundles.iter().map(|(_, it)| it)) => {
                    is_saving = true;
                    continue;
                }
                (None, _) => {
                    shard_log.commit(cx, Record::Group(group, Decision::Refuse(round)));
                    continue;
                }
                (Some(Stage::Asked | Stage::Granted), Stage::Open)
                    if self.awaits_displaced_work(cx, shard_log, group) =>
                {
                    continue;
                }
                (Some(Stage::Asked | Stage::Granted), Stage::Open) => local.open(bundle_slots(group, &due)),
                (Some(_), _) => {}
            }
            held.insert(round, due);
        }
        if !is_saving {
            local.stop_saving_for(group);
        }
        if !held.is_empty() {
            self.held.insert(group, held);
        }
    }
}
