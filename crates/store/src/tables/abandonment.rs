//! Frees the actors that a work item's process has dropped. A replay needs their replies, which stay held, and not
//! them.
//!
//! A history may also hold such an actor through a *carrier*: a value with the handle inside. If the process has
//! dropped that too, and nothing else holds it, only a replay will read it again. So it keeps its bytes, and loses that
//! hold. Only its owner can know that nothing else holds it, so the question climbs its lenders, and the answer comes
//! back down.

use serde::{Deserialize, Serialize};
use upwell_protocol::{Map, ObjectId, Set, ShardId, TaskId};

use super::Tables;
use super::delivery::Delivery;
use super::record::ShardMessage;
use super::work_item::WorkItem;

/// The steps that a worker has got past. One that it has yet to replay may come by another handle.
#[derive(Clone, Copy)]
pub struct Reach<'a> {
    /// Those before this that have ended.
    pub before: u64,
    /// Open ones that have caught up with their histories.
    pub running: &'a [u64],
}

/// A carrier that only a replay needs, as far as the shards on its `path` know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Spent {
    carrier: ObjectId,
    actors: Vec<ObjectId>,
    /// From the work item's shard towards the owner, each with how many holds it had on the carrier.
    path: Vec<(ShardId, u32)>,
    is_confirmed: bool,
}

impl Tables {
    /// Whether [`super::Record::LetGo`] would free anything.
    pub fn would_let_go(&self, work_item: TaskId, reach: Reach, dropped: &[ObjectId]) -> bool {
        let Some(work_item) = self.work_item(work_item) else { return false };
        let actors = actors_among(dropped);
        work_item.spent_holds(reach).flatten().any(|id| actors.contains(id))
            || !self.spent_carriers(work_item, reach, dropped, &actors).is_empty()
    }

    fn spent_carriers(
        &self,
        work_item: &WorkItem,
        reach: Reach,
        dropped: &[ObjectId],
        actors: &Set<ObjectId>,
    ) -> Vec<ObjectId> {
        let carries = |id: &ObjectId| {
            self.objects.value(*id).is_some_and(|(value, _)| value.refs.iter().any(|id| actors.contains(id)))
        };
        let mut carriers: Vec<_> = dropped.iter().copied().filter(carries).collect();
        if !carriers.is_empty() {
            let mut spent: Map<_, _> = carriers.iter().map(|id| (*id, 0)).collect();
            for id in work_item.spent_holds(reach).flatten().copied().chain(work_item.held_by_retained_log()) {
                spent.entry(id).and_modify(|count| *count += 1);
            }
            carriers.retain(|id| spent[id] == self.objects.holds_on(*id));
        }
        carriers
    }
}

fn actors_among(dropped: &[ObjectId]) -> Set<ObjectId> {
    dropped.iter().copied().filter(|id| id.is_actor()).collect()
}

pub(super) fn let_go(d: &mut Delivery, work_item: TaskId, reach: Reach, dropped: &[ObjectId]) {
    let (tables, actors) = (&mut *d.tables, actors_among(dropped));
    let carriers =
        tables.spent_carriers(tables.work_item(work_item).expect("a record names its job"), reach, dropped, &actors);
    let freed = tables.work_items.named(work_item).let_go(reach, &actors);
    for carrier in carriers {
        let inside = d.tables.objects.value(carrier).into_iter().flat_map(|(value, _)| &value.refs);
        let actors = inside.copied().filter(|id| actors.contains(id)).collect();
        climb(d, Spent { carrier, actors, path: Vec::new(), is_confirmed: false });
    }
    d.tables.objects.release_all(freed);
}

pub(super) fn read(d: &mut Delivery, spent: Spent) {
    if spent.is_confirmed {
        descend(d, spent);
    } else if d.tables.objects.holds_on(spent.carrier) == 1 {
        // That hold is the sender's, whose release could only come in a later shard message.
        climb(d, spent);
    }
}

fn climb(d: &mut Delivery, mut spent: Spent) {
    spent.path.push((d.tables.shard, d.tables.objects.holds_on(spent.carrier)));
    match d.tables.objects.source(spent.carrier) {
        Some(lender) if spent.path.iter().all(|(shard, _)| *shard != lender) => {
            d.send(lender, ShardMessage::Spent(spent))
        }
        Some(_) => {}
        None => descend(d, Spent { is_confirmed: true, ..spent }),
    }
}

/// A shard that has gained a holder meanwhile keeps the actors, by its own copy of the value.
fn descend(d: &mut Delivery, mut spent: Spent) {
    let objects = &mut d.tables.objects;
    if spent.path.pop().is_some_and(|(_, holds)| holds == objects.holds_on(spent.carrier)) {
        let freed = objects.take_refs(spent.carrier, &spent.actors);
        objects.release_all(freed);
        if let Some(&(borrower, _)) = spent.path.last() {
            d.send(borrower, ShardMessage::Spent(spent));
        }
    }
}
