//! The actors that a driver leaves behind, and the shard messages by which its shard learns that their program is over.
//!
//! Most such actors end at once, with their last handle. Those that hold each other, or whose handles are inside values
//! that are being retained, end when no shard has any work of the program left.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, CallerId, Epoch, GroupId, Lsn, ShardId, Spec, codec};

use super::delivery::Delivery;
use super::objects::Objects;
use super::record::{ActorMessage, By, Envelope, ShardMessage};
use super::work_item::WorkItem;
use super::{Effect, Tables, actor_messages};

const KEEPS_LATE_GROUPS_SINCE: u32 = 37;
pub(super) const ENDS_IN_ORDER_SINCE: u32 = 39;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct OrphanSets {
    /// What ends with each of this shard's drivers. Some of it may have ended.
    made: BTreeMap<CallerId, BTreeSet<ActorId>>,
    /// The placement groups that its tasks and actors have made, which are held until the orphan set is closed.
    kept: BTreeMap<CallerId, Vec<GroupId>>,
    /// This shard's drivers whose tasks or actors have made actors, which only a poll can end.
    scattered: BTreeSet<CallerId>,
    /// For a program of any shard: the actors that its work items have made here. Some may have ended.
    wards: BTreeMap<CallerId, BTreeSet<ActorId>>,
    /// For a program of any shard: the poll since which none of its work has been here, or passed through.
    quiet: BTreeMap<CallerId, Poll>,
}

/// One round of asking every shard, known by its place in the asker's log.
pub type Poll = Lsn;

/// What a shard's primary decides about a driver that has gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ruling {
    Ask(Poll, Vec<ShardId>),
    Answer {
        poll: Poll,
        is_busy: bool,
    },
    /// Ends the actors, and has these shards forget the program.
    Close(Vec<ShardId>),
    /// Has these shards end the actors that a job's work has made, busy or not.
    Expel(Vec<ShardId>),
    /// The same for all the actors of a program that is over. Its groups stay, for the sake of their hooks.
    EndActors(Vec<ShardId>),
    /// Has them give back the names of those actors, and of the job's groups.
    Unname(Vec<ShardId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Word {
    Question(Poll),
    Answer {
        poll: Poll,
        quiet_since: Option<Poll>,
    },
    Closed,
    Keep(GroupId),
    /// The sender has wards of the program.
    Scattered,
    /// As `Closed`, and it is known that no work is left.
    Over,
    Expel,
    Unname,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    pub driver: CallerId,
    pub from: ShardId,
    pub poll: Poll,
    pub quiet_since: Option<Poll>,
}

impl OrphanSets {
    pub fn note_arrival(&mut self, shard_message: &ShardMessage) {
        if !self.quiet.is_empty() {
            each_program(shard_message, |driver| _ = self.quiet.remove(&driver));
        }
    }
}

/// The shards that this one has sent work to. Of the drivers of each shard only the latest is kept, and stands for the
/// earlier ones too. So nothing need ever be removed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Destinations {
    latest: BTreeMap<ShardId, BTreeMap<ShardId, CallerId>>,
    /// The first of this shard's epochs in which they were kept. All nodes are upgraded together.
    pub since: Option<Epoch>,
}

impl Destinations {
    pub fn note_sending(&mut self, to: ShardId, shard_message: &ShardMessage) {
        each_program(shard_message, |driver| {
            let latest = self.latest.entry(driver.shard).or_default().entry(to).or_insert(driver);
            *latest = driver.max(*latest);
        });
    }
}

/// Every shard that this one may have sent work of the program to.
pub fn destinations(tables: &Tables, driver: CallerId) -> impl Iterator<Item = ShardId> {
    let destinations = tables.destinations.latest.get(&driver.shard).into_iter().flatten();
    destinations.filter(move |(_, latest)| **latest >= driver).map(|(shard, _)| *shard)
}

pub fn keeps_destinations_in(tables: &Tables, epoch: Epoch) -> bool {
    tables.destinations.since.is_some_and(|since| since <= epoch)
}

/// Visits the driver of all the work that the shard message carries.
fn each_program(shard_message: &ShardMessage, mut visit: impl FnMut(CallerId)) {
    match shard_message {
        ShardMessage::WorkItem(work_item) => work_item.specs().for_each(|spec| visit(spec.driver)),
        ShardMessage::ToActor { actor_message: ActorMessage::Call(call), .. } => visit(call.spec.driver),
        _ => {}
    }
}

/// The actor or placement group is not detached.
pub(super) fn note_making(d: &mut Delivery, by: By, spec: &Spec, is_group: bool, has_detached_maker: bool) {
    let (actor, driver) = (spec.id.actor(), spec.driver);
    if matches!(by, By::Lease { driver: true, .. }) {
        note_actor(d.tables, driver, actor);
    } else if has_detached_maker && d.tables.format >= ENDS_IN_ORDER_SINCE {
        // It ends with its last handle.
    } else if is_group && !is_detached(d.tables, by) {
        d.send(driver.shard, ShardMessage::OrphanSet(driver, Word::Keep(actor.task.group())));
    } else if !is_group && !has_detached_maker && matches!(by, By::Step { .. }) {
        let Tables { orphan_sets, objects, .. } = &mut *d.tables;
        let wards = orphan_sets.wards.entry(driver).or_default();
        let is_first = wards.is_empty();
        enrol(wards, objects, actor);
        if is_first {
            d.send(driver.shard, ShardMessage::OrphanSet(driver, Word::Scattered));
        }
    }
}

fn is_detached(tables: &Tables, maker: By) -> bool {
    let By::Step { step, .. } = maker else { return false };
    tables
        .work_item(step.work_item)
        .and_then(|work_item| work_item.actor.as_ref())
        .is_some_and(|actor| actor.options().detached)
}

fn note_actor(tables: &mut Tables, driver: CallerId, actor: ActorId) {
    enrol(tables.orphan_sets.made.entry(driver).or_default(), &tables.objects, actor);
}

fn enrol(made: &mut BTreeSet<ActorId>, objects: &Objects, actor: ActorId) {
    if made.len().is_power_of_two() {
        made.retain(|earlier| objects.contains(earlier.object()));
    }
    made.insert(actor);
}

fn end_all(d: &mut Delivery, actors: Option<BTreeSet<ActorId>>, mode: &ActorMessage) {
    for actor in actors.unwrap_or_default() {
        if d.tables.objects.contains(actor.object()) {
            actor_messages::send(d, actor, mode.clone());
        }
    }
}

/// The actors that the driver itself has made.
pub(super) fn expel_own(d: &mut Delivery, driver: CallerId) {
    end_all(d, d.tables.orphan_sets.made.get(&driver).cloned(), &ActorMessage::Expel);
}

pub(super) fn note_departure(d: &mut Delivery, driver: CallerId) {
    d.effects.extend(d.tables.orphan_sets.made.contains_key(&driver).then_some(Effect::Departed(driver)));
}

/// The drivers that have gone, and whose orphan sets are still open.
pub fn open(tables: &Tables) -> impl Iterator<Item = CallerId> {
    tables.orphan_sets.made.keys().copied().filter(|driver| tables.leases.get(*driver).is_none())
}

/// What ends with the driver, placement groups included.
pub(super) fn actors(tables: &Tables, driver: CallerId) -> impl Iterator<Item = ActorId> {
    tables.orphan_sets.made.get(&driver).into_iter().flatten().copied()
}

pub fn groups(tables: &Tables, driver: CallerId) -> impl Iterator<Item = GroupId> {
    let own = actors(tables, driver)
        .filter(|actor| tables.work_item(actor.task).is_some_and(|work_item| work_item.group().is_some()));
    own.map(|actor| actor.task.group()).chain(tables.orphan_sets.kept.get(&driver).into_iter().flatten().copied())
}

/// Whether the program's tasks or actors have made actors, and it is not known that all have ended.
pub fn has_wards(tables: &Tables, driver: CallerId) -> bool {
    tables.orphan_sets.scattered.contains(&driver)
}

pub fn has_survivors(tables: &Tables, driver: CallerId) -> bool {
    has_wards(tables, driver) || actors(tables, driver).any(|it| tables.objects.contains(it.object()))
}

/// Whether the driver is an `upwell submit` whose script, the only actor that it makes, has yet to end.
pub fn has_running_script(tables: &Tables, driver: CallerId) -> bool {
    tables.sources.is_submitter(driver)
        && actors(tables, driver).any(|it| it.task.caller == driver && tables.objects.contains(it.object()))
}

/// Whether something that the driver itself submitted is still under way in another shard.
pub fn is_awaiting(tables: &Tables, driver: CallerId) -> bool {
    let calls = tables.call_queues.sent().map(|(call, _)| call);
    tables.expectations.abroad().chain(calls).any(|task| task.caller == driver)
}

/// Whether any work of the program is here, or in a shard message that has not been acknowledged. So is another
/// program's call to one of its actors. A queue too long to look through may hide some.
///
/// A wait for a placement group is no work, since the program's other groups may have the room that it waits for.
pub fn is_busy(tables: &Tables, driver: CallerId) -> bool {
    let is_work = |work_item: &WorkItem| {
        let is_ward = work_item.spec().driver == driver && work_item.actor.is_some() && !work_item.is_detached;

        let finished = work_item.indices().take_while(|index| !work_item.is_open(*index)).count();
        work_item.group().is_none()
            && !work_item.spec().is_group_probe()
            && work_item.specs().skip(finished).any(|spec| is_ward || spec.driver == driver)
    };
    let carries_work =
        |bytes: Bytes| match codec::decode::<Envelope>(&bytes).expect("this shard wrote it").shard_message {
            ShardMessage::WorkItem(work_item) => is_work(&work_item),
            ShardMessage::ToActor { actor_message: ActorMessage::Call(call), .. } => call.spec.driver == driver,
            _ => false,
        };
    tables.work_items.encoded().next().is_some()
        || tables.work_items.open().any(|(_, work_item)| is_work(work_item))
        || tables.call_queues.unsent().any(|spec| spec.driver == driver)
        || tables.shard_outbox.channels().flat_map(|(_, channel)| channel.unacknowledged()).any(carries_work)
}

/// Whether all that this shard knows of the program's work waits for groups that have no room, while others have some.
pub fn waits_behind_its_own_groups(tables: &Tables, driver: CallerId) -> bool {
    let layout = |group: GroupId| Some(tables.groups.layout(group, tables.work_item(group.task)?.group()?));
    let lacks_room = |spec: &Spec| spec.group().and_then(layout).is_some_and(|layout| layout.contains(&None));
    let is_work = |it: &&WorkItem| it.spec().driver == driver && it.group().is_none() && !it.is_dead();
    let work = || tables.open_work_items().filter(is_work).filter(|it| it.indices().rev().any(|at| it.is_open(at)));
    groups(tables, driver).filter_map(layout).any(|layout| layout.iter().any(Option::is_some))
        && work().any(|it| lacks_room(it.spec()) && !it.spec().is_group_probe())
        && work().all(|it| lacks_room(it.spec()) || tables.lacks_arguments(it.spec().id))
        && !tables.expectations.abroad().any(|task| task.caller == driver && tables.work_item(task).is_none())
        && !tables
            .call_queues
            .sent()
            .any(|(call, actor)| call.caller == driver && tables.work_item(actor.task).is_none())
}

pub(super) fn rule(d: &mut Delivery, driver: CallerId, ruling: Ruling) {
    let OrphanSets { made, kept, scattered, quiet, .. } = &mut d.tables.orphan_sets;
    let (shards, word) = match ruling {
        Ruling::Ask(poll, shards) => (shards, Word::Question(poll)),
        Ruling::Expel(shards) => (shards, Word::Expel),
        Ruling::EndActors(shards) => {
            let groups = BTreeSet::from_iter(groups(d.tables, driver).map(GroupId::actor));
            let own = actors(d.tables, driver).filter(|actor| !groups.contains(actor)).collect();
            end_all(d, Some(own), &ActorMessage::Orphan);
            (shards, Word::Expel)
        }
        Ruling::Unname(shards) => (shards, Word::Unname),
        Ruling::Answer { poll, is_busy } => {
            let quiet_since = quiet.remove(&driver).or(Some(poll)).filter(|_| !is_busy);
            quiet.extend(quiet_since.map(|since| (driver, since)));
            (vec![driver.shard], Word::Answer { poll, quiet_since })
        }
        Ruling::Close(shards) => {
            let kept = kept.remove(&driver).unwrap_or_default();
            // Such an orphan set always has survivors, so it is closed only by a poll.
            let word = if scattered.remove(&driver) { Word::Over } else { Word::Closed };
            let made = made.remove(&driver);
            end_all(d, made, &ActorMessage::Orphan);
            d.tables.jobs.note_closing(driver);
            d.tables.script_lines.remove(&driver);
            d.tables.deleted_jobs.remove(&driver);
            d.tables.objects.release_all(kept.into_iter().map(GroupId::object));
            (shards, word)
        }
    };
    shards.into_iter().for_each(|shard| d.send(shard, ShardMessage::OrphanSet(driver, word)));
}

pub(super) fn read(d: &mut Delivery, from: ShardId, driver: CallerId, word: Word) {
    match word {
        Word::Question(poll) => d.effects.push(Effect::Polled(driver, poll)),
        Word::Unname => {
            let is_ward = |actor| d.tables.orphan_sets.wards.get(&driver).is_some_and(|it| it.contains(actor));
            let is_group = |it: &WorkItem| it.group().is_some() && it.spec().driver == driver && !it.is_detached;
            let named = Vec::from_iter(d.tables.succession.named_actors());
            let own = named.iter().filter(|it| is_ward(*it) || d.tables.work_item(it.task).is_some_and(is_group));
            Vec::from_iter(own).into_iter().for_each(|actor| super::succession::free_name(d, *actor));
        }
        Word::Answer { poll, quiet_since } => {
            d.effects.push(Effect::Answered(Answer { driver, from, poll, quiet_since }))
        }
        Word::Keep(group) => {
            // A submitted script's driver leaves at once, and its program goes on.
            let is_open = d.tables.format >= KEEPS_LATE_GROUPS_SINCE && d.tables.orphan_sets.made.contains_key(&driver);
            if is_open || d.tables.leases.get(driver).is_some_and(|lease| lease.driver) {
                d.tables.objects.hold(group.object());
                d.tables.orphan_sets.kept.entry(driver).or_default().push(group);
                note_actor(d.tables, driver, group.actor());
            }
        }
        Word::Scattered => {
            d.tables.orphan_sets.scattered.insert(driver);
            d.tables.orphan_sets.made.entry(driver).or_default();
            if d.tables.leases.get(driver).is_none() {
                note_departure(d, driver);
            }
        }
        Word::Over => {
            d.tables.orphan_sets.quiet.remove(&driver);
            let wards = d.tables.orphan_sets.wards.remove(&driver);
            end_all(d, wards, &ActorMessage::Orphan);
        }
        Word::Expel => {
            let wards = d.tables.orphan_sets.wards.get_mut(&driver).map(std::mem::take);
            end_all(d, wards, &ActorMessage::Expel);
        }
        Word::Closed => _ = d.tables.orphan_sets.quiet.remove(&driver),
    }
}
