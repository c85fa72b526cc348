//! Names. The registry decides who has each, and in a large cluster other shards answer lookups for it.
//!
//! A lookup climbs a route of ever more senior shards until one knows the name, and each that it passed remembers the
//! answer. A name is free again, and its actor's killer is answered, only once all of those have forgotten it, or their
//! [leases](super::name_leases) have run out. That a name is unknown is never remembered, so a lookup finds every name
//! that was claimed before it began.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, Failure, Name, ShardId, TaskId, Value, codec};

use super::Tables;
use super::delivery::Delivery;
use super::name_leases::Owed;
use super::record::ShardMessage;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Names {
    /// Whom this shard's own lookups ask, in turn. While it is empty they go to the registry,
    /// and nothing is remembered.
    pub route: Vec<ShardId>,
    pub listings: BTreeMap<String, Listing>,
    pub inquiries: BTreeMap<String, Inquiry>,
    pub recalls: BTreeMap<String, Recall>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Listing {
    holder: Holder,
    /// The shard that said so, and will take it back. For the registry that is itself.
    source: ShardId,
    told: BTreeSet<ShardId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Holder {
    actor: ActorId,
    handle: Bytes,
}

/// A question that is on its way to the first shard of `route`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Inquiry {
    pub route: Vec<ShardId>,
    pub askers: Vec<Asker>,
    /// These came after the question had left, so a "no" would be too old for them.
    pub latecomers: Vec<Asker>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Asker {
    Task(TaskId),
    Shard(ShardId),
}

/// A listing that is gone from here, while shards that were told it may still have it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Recall {
    pub awaited: Vec<ShardId>,
    sequels: Vec<Sequel>,
}

#[derive(Debug, Serialize, Deserialize)]
enum Sequel {
    Confirm(ShardId),
    AnswerKiller(TaskId),
    /// These two keep their order, or an actor that was killed at birth would have its name for ever.
    Claim(ActorId, Name),
    Unname(ActorId, Option<TaskId>),
}

/// What shards say to each other about one name. None needs to bounce, since each shard acts on a loss by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Hearsay {
    /// With the rest of the route.
    Ask(Vec<ShardId>),
    Tell(Option<Holder>),
    Forget,
    Forgotten,
}

impl Names {
    fn keys(&self, wanted: impl Fn(&Listing) -> bool) -> Vec<String> {
        self.listings.iter().filter(|(_, listing)| wanted(listing)).map(|(key, _)| key.clone()).collect()
    }
}

pub(super) fn claim(d: &mut Delivery, actor: ActorId, name: Name) {
    if let Some(recall) = d.tables.names.recalls.get_mut(&name.key) {
        return recall.sequels.push(Sequel::Claim(actor, name));
    }
    let key = name.key.clone();
    if enter(d.tables, actor, name) {
        d.send(actor.owner(), ShardMessage::Won(actor));
    } else {
        d.answer(actor.task, Failure::NameTaken(key).into());
    }
}

/// Returns whether the actor has the name now. One whose owner is lost could never give it back, so it gets none.
pub(super) fn enter(tables: &mut Tables, actor: ActorId, Name { key, handle }: Name) -> bool {
    let listing = Listing { holder: Holder { actor, handle }, source: tables.shard, told: BTreeSet::new() };
    !tables.shard_outbox.is_closed(actor.owner())
        && tables.names.listings.entry(key).or_insert(listing).holder.actor == actor
}

pub(super) fn list(d: &mut Delivery, task: TaskId, prefix: String) {
    let keys = d.tables.names.listings.range(prefix.clone()..).map(|(key, _)| key);
    let keys = codec::encode(&keys.take_while(|key| key.starts_with(&prefix)).collect::<Vec<_>>());
    d.answer(task, Value::inline(keys));
}

pub(super) fn unname(d: &mut Delivery, actor: ActorId, key: &str, killer: Option<TaskId>) {
    if let Some(recall) = d.tables.names.recalls.get_mut(key) {
        return recall.sequels.push(Sequel::Unname(actor, killer));
    }
    let sequel = killer.map(Sequel::AnswerKiller);
    match d.tables.names.listings.get(key) {
        Some(listing) if listing.holder.actor == actor => forget(d, key, sequel),
        _ if let Some(sequel) = sequel => follow_up(d, key, sequel),
        _ => {}
    }
}

/// `route` is whom to ask if this shard does not know. The registry is given none.
pub(super) fn look_up(d: &mut Delivery, key: &str, askers: Vec<Asker>, mut route: Vec<ShardId>) {
    let (names, shard_outbox) = (&mut d.tables.names, &d.tables.shard_outbox);
    let is_known = names.listings.contains_key(key) && !d.tables.name_leases.expired.contains(key);
    if is_known || d.tables.shard == d.tables.registry {
        return tell(d, key, askers);
    }
    if let Some(inquiry) = names.inquiries.get_mut(key) {
        return inquiry.latecomers.extend(askers);
    }
    route.retain(|shard| !shard_outbox.is_closed(*shard));
    // Without the registry there is no route, and each asker's own shard fails its lookups.
    if let Some((&next, rest)) = route.split_first().filter(|_| !shard_outbox.is_closed(d.tables.registry)) {
        let question = Hearsay::Ask(rest.to_vec());
        names.inquiries.insert(key.to_owned(), Inquiry { route, askers, latecomers: Vec::new() });
        say(d, next, key, question);
    }
}

pub(super) fn hear(d: &mut Delivery, from: ShardId, key: &str, hearsay: Hearsay) {
    let Tables { names, name_leases, succession, .. } = &mut *d.tables;
    match hearsay {
        Hearsay::Tell(_) if name_leases.take_waived(from, key, Owed::Tell) => {}
        Hearsay::Forgotten if name_leases.take_waived(from, key, Owed::Forgotten) => {}
        // The asker's registry is lost, and it will fail its lookups when it hears.
        Hearsay::Ask(_) if succession.has_happened() => {}
        Hearsay::Ask(route) => look_up(d, key, vec![Asker::Shard(from)], route),
        Hearsay::Tell(holder) => {
            let Some(Inquiry { route, askers, latecomers }) = names.inquiries.remove(key) else { return };
            remember(d, key, from, holder);
            tell(d, key, askers);
            if !latecomers.is_empty() {
                look_up(d, key, latecomers, route);
            }
        }
        Hearsay::Forget => forget(d, key, Some(Sequel::Confirm(from))),
        Hearsay::Forgotten => {
            let awaited = &mut names.recalls.get_mut(key).expect("only a recall is answered so").awaited;
            awaited.swap_remove(awaited.iter().position(|shard| *shard == from).expect("it was asked"));
            end_recall_if_done(d, key);
        }
    }
}

fn remember(d: &mut Delivery, key: &str, source: ShardId, holder: Option<Holder>) {
    let actor = holder.as_ref().map(|holder| holder.actor);
    if d.tables.names.listings.get(key).is_some_and(|listing| Some(listing.holder.actor) != actor) {
        forget(d, key, None);
    }
    let Tables { names, name_leases, .. } = &mut *d.tables;
    let overdue = name_leases.overdue.take(key);
    if let Some(holder) = holder {
        let told = names.listings.remove(key).map(|listing| listing.told).unwrap_or_default();
        names.listings.insert(key.to_owned(), Listing { holder, source, told });
        name_leases.expired.remove(key);
        name_leases.expired.extend(overdue);
    }
}

/// A lost shard answers nothing more, takes back nothing that it has told, and gives back none of its actors' names.
pub(super) fn mourn_shard(d: &mut Delivery, lost: ShardId) {
    let (names, me, is_registry) = (&mut d.tables.names, d.tables.shard, lost == d.tables.registry);
    names.recalls.values_mut().for_each(|recall| recall.awaited.retain(|shard| *shard != lost));
    let recalled: Vec<_> = names.recalls.keys().cloned().collect();
    let orphaned = names.keys(|it| it.source == lost || (it.source == me && it.holder.actor.owner() == lost));
    let unanswered: Vec<_> = names.inquiries.extract_if(.., |_, it| is_registry || it.route[0] == lost).collect();
    d.tables.name_leases.mourn_shard(lost);
    recalled.iter().for_each(|key| end_recall_if_done(d, key));
    orphaned.iter().for_each(|key| forget(d, key, None));
    for (key, Inquiry { route, askers, latecomers }) in unanswered {
        d.tables.name_leases.overdue.remove(&key);
        look_up(d, &key, [askers, latecomers].concat(), route);
    }
}

fn say(d: &mut Delivery, to: ShardId, key: &str, hearsay: Hearsay) {
    d.send(to, ShardMessage::Hearsay(key.to_owned(), hearsay));
}

fn tell(d: &mut Delivery, key: &str, askers: Vec<Asker>) {
    for asker in askers {
        let listing = d.tables.names.listings.get_mut(key);
        match asker {
            Asker::Task(task) => {
                let found = listing.map(|it| [&it.holder.actor.object().to_bytes()[..], &it.holder.handle].concat());
                d.answer(task, found.map_or_else(|| Failure::NameUnknown(key.to_owned()).into(), Value::inline));
            }
            Asker::Shard(shard) => {
                let holder = listing.map(|listing| {
                    listing.told.insert(shard);
                    listing.holder.clone()
                });
                say(d, shard, key, Hearsay::Tell(holder));
            }
        }
    }
}

fn forget(d: &mut Delivery, key: &str, sequel: Option<Sequel>) {
    let Tables { names, name_leases, shard_outbox, .. } = &mut *d.tables;
    let mut told = names.listings.remove(key).map(|listing| listing.told).unwrap_or_default();
    told.retain(|shard| !shard_outbox.is_closed(*shard));
    name_leases.expired.remove(key);
    if !told.is_empty() {
        name_leases.note_recall(key);
    }
    let recall = names.recalls.entry(key.to_owned()).or_default();
    recall.awaited.extend(&told);
    recall.sequels.extend(sequel);
    told.into_iter().for_each(|shard| say(d, shard, key, Hearsay::Forget));
    end_recall_if_done(d, key);
}

pub(super) fn end_recall_if_done(d: &mut Delivery, key: &str) {
    let recalls = &mut d.tables.names.recalls;
    let Some(recall) = recalls.get_mut(key).filter(|recall| recall.awaited.is_empty()) else { return };
    let sequels = mem::take(&mut recall.sequels);
    recalls.remove(key);
    d.tables.name_leases.recalls.remove(key);
    sequels.into_iter().for_each(|sequel| follow_up(d, key, sequel));
}

fn follow_up(d: &mut Delivery, key: &str, sequel: Sequel) {
    match sequel {
        Sequel::Confirm(shard) => say(d, shard, key, Hearsay::Forgotten),
        Sequel::AnswerKiller(task) => d.answer(task, Value::done()),
        Sequel::Claim(actor, name) => claim(d, actor, name),
        Sequel::Unname(actor, killer) => unname(d, actor, key, killer),
    }
}
