//! Placement groups: what their owners have asked for, and what this shard's node has promised.
//!
//! A group never leaves its owner, which reserves its vacant bundles in *rounds* of two phases. It asks each chosen
//! node, and opens the bundles to work items once all have agreed. If one refuses, the others let go, so two groups
//! cannot each hold half of what both need. A promise lasts for one primary of the node's shard, as its workers do.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use upwell_protocol::{Failure, GroupId, GroupSpec, Layout, NodeId, Resources, ShardId, Spec, Value, codec};

use super::delivery::Delivery;
use super::record::ShardMessage;
use super::work_item::WorkItem;
use super::{Effect, Tables, actor_messages};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Groups {
    plans: BTreeMap<GroupId, Plan>,
    reservations: BTreeMap<(GroupId, Round), Reservation>,
}

pub type Round = u32;

#[derive(Debug, Default, Serialize, Deserialize)]
struct Plan {
    round: Round,
    /// It has had all of its bundles at some time, and not only on loan.
    was_whole: bool,
    /// By bundle. Those that are missing are vacant.
    sites: BTreeMap<u32, Site>,
    /// The shards that have had work items in the group.
    watchers: BTreeSet<ShardId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Site {
    node: NodeId,
    round: Round,
    stage: Stage,
}

/// The bundles that one round put on one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reservation {
    pub bundles: Vec<(u32, Resources)>,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Asked,
    Granted,
    Open,
}

/// What a shard's primary decides about a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Decision {
    /// The owner begins a round, with a node for each vacant bundle.
    Try(Vec<(u32, NodeId)>),
    /// The owner gives up the bundles that are left, for the sake of another group, another program or a new plan.
    Yield,
    Grant(Round),
    Refuse(Round),
    /// The bundles of this round were on loan. The group then waits behind those that have lost theirs.
    GiveBack(Round),
    /// There are work items in the group here, so this shard must hear of its end.
    Watch,
    /// There is work in the group here, so it must not be suspended.
    Need,
    /// This node has lent the group's room, and will take that back unless the group has no use for it.
    OfferRoom,
    Tell(ShardId, Displacement),
}

/// The steps by which work that has lost its bundle gets the one that is reserved in its place. No table holds them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Displacement {
    /// Nothing sends it, but the other variants are stored by their places.
    Lost(ShardId),
    /// To a node that is asked for bundles: this shard may have work that had begun in lost ones.
    KeepFor(ShardId),
    /// To that shard: send what had begun to this one.
    SendTo(ShardId),
    /// The answer, which comes behind that work.
    SentBy(ShardId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Note {
    Reserve(Round, Vec<(u32, Resources)>),
    Granted(Round),
    /// The node has refused, or its promise has lapsed.
    Vacated(Round),
    GivenBack(Round),
    Open(Round),
    Release(Round),
    Watch,
    Needed,
    Ended,
    RoomOffered,
    RoomDeclined,
    Displacement(Displacement),
}

impl Groups {
    pub fn reservations(&self, group: GroupId) -> impl Iterator<Item = (Round, &Reservation)> {
        self.reservations.range((group, 0)..=(group, Round::MAX)).map(|((_, round), it)| (*round, it))
    }

    /// Those that this shard owns.
    pub fn planned(&self) -> impl Iterator<Item = GroupId> {
        self.plans.keys().copied()
    }

    /// What this node has promised to each group.
    pub fn reserved(&self) -> BTreeMap<GroupId, Resources> {
        let mut reserved = BTreeMap::<_, Resources>::new();
        for ((group, _), reservation) in self.reservations.iter().filter(|(_, it)| it.stage != Stage::Asked) {
            reservation.bundles.iter().for_each(|(_, resources)| reserved.entry(*group).or_default().add(resources));
        }
        reserved
    }

    /// Where the open bundles are, of a group that this shard owns.
    pub fn layout(&self, group: GroupId, spec: &GroupSpec) -> Layout {
        let site = |index| self.plans.get(&group)?.sites.get(&index).filter(|site| site.stage == Stage::Open);
        (0..spec.bundles.len() as u32).map(|index| Some(site(index)?.node)).collect()
    }

    /// The round that is under way: each bundle, its node, and whether that has agreed.
    pub fn asked(&self, group: GroupId) -> impl Iterator<Item = (u32, NodeId, bool)> + Clone {
        let sites = self.plans.get(&group).into_iter().flat_map(|plan| &plan.sites);
        sites
            .filter(|(_, site)| site.stage != Stage::Open)
            .map(|(index, site)| (*index, site.node, site.stage == Stage::Granted))
    }

    /// The shards that have had work items in a group that this one owns.
    pub fn watchers(&self, group: GroupId) -> impl Iterator<Item = ShardId> {
        self.plans.get(&group).into_iter().flat_map(|plan| &plan.watchers).copied()
    }

    pub fn was_whole(&self, group: GroupId) -> bool {
        self.plans.get(&group).is_some_and(|plan| plan.was_whole)
    }

    pub fn has_tried(&self, group: GroupId) -> bool {
        self.plans.get(&group).is_some_and(|plan| plan.round > 0)
    }

    /// Whether a bundle is vacant, and no round is under way.
    pub fn needs_round(&self, group: GroupId, spec: &GroupSpec) -> bool {
        self.plans.get(&group).is_none_or(|plan| {
            plan.sites.len() < spec.bundles.len() && plan.sites.values().all(|site| site.stage == Stage::Open)
        })
    }
}

impl Plan {
    fn shards(&self, round: Round) -> BTreeSet<ShardId> {
        self.sites.values().filter(|site| site.round == round).map(|site| site.node.shard()).collect()
    }
}

fn tell(d: &mut Delivery, shards: impl IntoIterator<Item = ShardId>, group: GroupId, note: Note) {
    shards.into_iter().for_each(|shard| d.send(shard, ShardMessage::Group(group, note.clone())));
}

fn spec(tables: &Tables, group: GroupId) -> Option<&GroupSpec> {
    tables.work_item(group.task)?.group()
}

pub(super) fn decide(d: &mut Delivery, group: GroupId, decision: Decision) {
    let reservations = &mut d.tables.groups.reservations;
    let note = match decision {
        Decision::Try(nodes) => return begin_round(d, group, nodes),
        Decision::Yield => return give_way(d, group),
        Decision::Grant(round) => {
            reservations.get_mut(&(group, round)).expect("only what was asked for is granted").stage = Stage::Granted;
            Note::Granted(round)
        }
        Decision::Refuse(round) => {
            reservations.remove(&(group, round));
            Note::Vacated(round)
        }
        Decision::GiveBack(round) => {
            reservations.remove(&(group, round));
            Note::GivenBack(round)
        }
        Decision::Tell(shard, step) => return tell(d, [shard], group, Note::Displacement(step)),
        Decision::Watch => Note::Watch,
        Decision::Need => Note::Needed,
        Decision::OfferRoom => Note::RoomOffered,
    };
    tell(d, [group.owner()], group, note);
}

fn begin_round(d: &mut Delivery, group: GroupId, nodes: Vec<(u32, NodeId)>) {
    let mut requests: BTreeMap<ShardId, Vec<_>> = BTreeMap::new();
    for (index, node) in &nodes {
        let bundle = &spec(d.tables, group).expect("only a living group is planned").bundles[*index as usize];
        requests.entry(node.shard()).or_default().push((*index, bundle.resources.clone()));
    }
    if requests.keys().any(|shard| d.tables.shard_outbox.is_closed(*shard)) {
        return d.effects.push(Effect::Ready(group.task));
    }
    let plan = d.tables.groups.plans.entry(group).or_default();
    plan.round += 1;
    let round = plan.round;
    plan.sites.extend(nodes.into_iter().map(|(index, node)| (index, Site { node, round, stage: Stage::Asked })));
    requests.into_iter().for_each(|(shard, bundles)| tell(d, [shard], group, Note::Reserve(round, bundles)));
}

fn give_way(d: &mut Delivery, group: GroupId) {
    let sites = d.tables.groups.plans.get_mut(&group).map(|plan| std::mem::take(&mut plan.sites)).unwrap_or_default();
    let held: BTreeSet<_> = sites.into_values().map(|site| (site.node.shard(), site.round)).collect();
    held.into_iter().for_each(|(shard, round)| tell(d, [shard], group, Note::Release(round)));
}

pub(super) fn read(d: &mut Delivery, from: ShardId, group: GroupId, note: Note) {
    let is_alive = spec(d.tables, group).is_some();
    let lacks_room =
        |tables: &Tables| spec(tables, group).is_some_and(|it| tables.groups.layout(group, it).contains(&None));
    if matches!(note, Note::RoomOffered) && !lacks_room(d.tables) {
        return tell(d, [from], group, Note::RoomDeclined);
    }
    let Groups { plans, reservations } = &mut d.tables.groups;
    match note {
        Note::Granted(round) => return granted(d, group, from, round),
        Note::Vacated(round) => return vacate(d, group, from, round),
        Note::GivenBack(round) => {
            plans.entry(group).and_modify(|plan| plan.was_whole = false);
            return vacate(d, group, from, round);
        }
        Note::Watch if is_alive => return plans.entry(group).or_default().watchers.extend([from]),
        Note::Watch => return tell(d, [from], group, Note::Ended),
        Note::Needed => return d.effects.push(Effect::GroupNeeded(group)),
        Note::RoomOffered => return,
        Note::Displacement(step) => return d.effects.push(Effect::Displacement(group, step)),
        Note::RoomDeclined => return d.effects.push(Effect::RoomDeclined(group)),
        Note::Ended => return ended(d, group),
        Note::Reserve(round, bundles) => {
            _ = reservations.insert((group, round), Reservation { bundles, stage: Stage::Asked })
        }
        Note::Open(round) => _ = reservations.entry((group, round)).and_modify(|it| it.stage = Stage::Open),
        Note::Release(round) => _ = reservations.remove(&(group, round)),
    }
    d.effects.push(Effect::Reserved(group));
}

fn granted(d: &mut Delivery, group: GroupId, by: ShardId, round: Round) {
    let Some(plan) = d.tables.groups.plans.get_mut(&group) else { return };
    let mut sites: Vec<_> = plan.sites.values_mut().filter(|site| site.round == round).collect();
    sites.iter_mut().filter(|site| site.node.shard() == by).for_each(|site| site.stage = Stage::Granted);
    if sites.iter().all(|site| site.stage == Stage::Granted) {
        sites.into_iter().for_each(|site| site.stage = Stage::Open);
        plan.was_whole = true;
        let shards = plan.shards(round);
        tell(d, shards, group, Note::Open(round));
        // Another bundle may have fallen vacant meanwhile.
        d.effects.push(Effect::Ready(group.task));
    }
}

/// Bundles that are open elsewhere stay, with their work items. A round that is still under way is called off.
fn vacate(d: &mut Delivery, group: GroupId, shard: ShardId, round: Round) {
    let Some(plan) = d.tables.groups.plans.get_mut(&group) else { return };
    let is_affected = |site: &Site| site.round == round && (site.node.shard() == shard || site.stage != Stage::Open);
    let affected = plan.sites.extract_if(.., |_, site| is_affected(site)).map(|(_, site)| site.node.shard());
    let others: BTreeSet<_> = affected.filter(|other| *other != shard).collect();
    tell(d, others, group, Note::Release(round));
    d.effects.push(Effect::Ready(group.task));
}

/// The owner tells all concerned that the group is no more.
pub(super) fn disband(d: &mut Delivery, group: GroupId) {
    let Some(Plan { sites, mut watchers, .. }) = d.tables.groups.plans.remove(&group) else { return };
    watchers.extend(sites.values().map(|site| site.node.shard()));
    tell(d, watchers, group, Note::Ended);
}

pub(super) fn ended(d: &mut Delivery, group: GroupId) {
    d.tables.groups.reservations.extract_if((group, 0)..=(group, Round::MAX), |_, _| true).for_each(drop);
    d.effects.push(Effect::Disbanded(group));
}

/// Answers a call to a living group.
pub(super) fn describe(d: &mut Delivery, group: GroupId, call: &Spec) {
    let layout = d.tables.groups.layout(group, spec(d.tables, group).expect("the group is alive"));
    let values = vec![Value::inline(codec::encode(&layout)); call.results().count()];
    d.send(call.id.owner(), ShardMessage::Results { task: call.id, values });
}

/// The node that made this shard's promises has gone, or has started afresh.
pub(super) fn lapse(d: &mut Delivery) {
    for (group, round) in std::mem::take(&mut d.tables.groups.reservations).into_keys() {
        tell(d, [group.owner()], group, Note::Vacated(round));
    }
}

/// Bundles in a lost shard are made anew, and the groups that it owned end. So do those of its drivers, which it
/// would otherwise hold for ever.
pub(super) fn mourn(d: &mut Delivery, lost: ShardId) {
    let Tables { groups, work_items, .. } = &*d.tables;
    let sites = groups.plans.iter().flat_map(|(group, plan)| plan.sites.values().map(move |site| (*group, site)));
    let vacated: BTreeSet<_> =
        sites.filter(|(_, site)| site.node.shard() == lost).map(|(group, site)| (group, site.round)).collect();
    let seated = work_items.open().filter_map(|(_, work_item)| work_item.spec().group());
    let known = groups.reservations.keys().map(|(group, _)| *group).chain(seated);
    let orphans: BTreeSet<_> = known.filter(|group| group.owner() == lost).collect();
    let is_abandoned = |work_item: &WorkItem| {
        let options = work_item.actor.as_ref().map(|actor| actor.options());
        work_item.spec().driver.shard == lost
            && options.is_some_and(|options| options.group.is_some() && !options.detached)
    };
    let abandoned: BTreeSet<_> =
        work_items.open().filter(|(_, work_item)| is_abandoned(work_item)).map(|(id, _)| *id).collect();
    abandoned.into_iter().for_each(|group| actor_messages::bury(d, group, Failure::Lost, None));
    vacated.into_iter().for_each(|(group, round)| vacate(d, group, lost, round));
    orphans.into_iter().for_each(|group| ended(d, group));
}
