//! Sends a long history's holds ahead of its work item, a shard message at a time.
//!
//! A step holds all that it has made, which may be millions of objects. Taking them over in one record would silence
//! the receiver's node for long enough to be taken for dead. Shard messages arrive in order, so by the time the work
//! item comes all of its *ref batch* is there, and nothing else need know that they travelled apart.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use upwell_protocol::{ObjectId, ShardId};

use super::delivery::Delivery;
use super::objects::Objects;
use super::record::ShardMessage;
use super::work_item::WorkItem;

/// What each shard has sent ahead of its next work item.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct RefBatch(BTreeMap<ShardId, Vec<Bag>>);

/// Some of the holds of the step with this index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Bag {
    step: u64,
    pub holds: Vec<ObjectId>,
}

/// Takes from the work item the holds of each step that has too many for one shard message. The work item must be sent
/// next.
pub(super) fn send_ahead(d: &mut Delivery, work_item: &mut WorkItem, to: ShardId) {
    let holds_per_bag = d.tables.shard_outbox.ids_per_part();
    for step in work_item.indices() {
        let held = &mut work_item.step_mut(step).held;
        if held.len() <= holds_per_bag || d.tables.shard_outbox.is_closed(to) {
            continue;
        }
        for some in std::mem::take(held).chunks(holds_per_bag) {
            let mut holds = some.to_vec();
            holds.sort_unstable();
            // One hold on each object becomes this shard's hold for the other, which spares looking any of them up.
            d.tables.objects.release_all(holds.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]));
            holds.dedup();
            d.post(to, ShardMessage::RefBatch(Bag { step, holds }));
        }
    }
}

impl RefBatch {
    pub fn store(&mut self, from: ShardId, bag: Bag, objects: &mut Objects) {
        objects.hold_all(bag.holds.iter().copied());
        self.0.entry(from).or_default().push(bag);
    }

    /// Gives a work item that has just come the holds that were sent ahead of it.
    pub fn claim(&mut self, from: ShardId, work_item: &mut WorkItem) {
        for Bag { step, holds } in self.0.remove(&from).into_iter().flatten() {
            work_item.step_mut(step).held.extend(holds);
        }
    }

    /// The shard is lost, so its work item will never come.
    pub fn abandon(&mut self, from: ShardId, objects: &mut Objects) {
        objects.release_all(self.0.remove(&from).into_iter().flatten().flat_map(|bag| bag.holds));
    }
}
