//! Sends a long history's holds ahead of its job, a letter at a time.
//!
//! A step holds all that it has made, which may be millions of objects. Taking them over in one record would silence
//! the receiver's node for long enough to be taken for dead. Letters arrive in order, so by the time the job comes all
//! of its *luggage* is there, and nothing else need know that they travelled apart.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use upwell_protocol::{ObjectId, ShardId};

use super::delivery::Delivery;
use super::job::Job;
use super::objects::Objects;
use super::record::Letter;

/// What each shard has sent ahead of its next job.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Luggage(BTreeMap<ShardId, Vec<Bag>>);

/// Some of the holds of the step with this index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Bag {
    step: u64,
    pub holds: Vec<ObjectId>,
}

/// Takes from the job the holds of each step that has too many for one letter. The job must be sent next.
pub(super) fn send_ahead(d: &mut Delivery, job: &mut Job, to: ShardId) {
    let holds_per_bag = d.tables.post.ids_per_part();
    for step in job.indices() {
        let held = &mut job.step_mut(step).held;
        if held.len() <= holds_per_bag || d.tables.post.is_closed(to) {
            continue;
        }
        for some in std::mem::take(held).chunks(holds_per_bag) {
            let mut holds = some.to_vec();
            holds.sort_unstable();
            // One hold on each object becomes this shard's hold for the other, which spares looking any of them up.
            d.tables.objects.release_all(holds.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]));
            holds.dedup();
            d.post(to, Letter::Luggage(Bag { step, holds }));
        }
    }
}

impl Luggage {
    pub fn store(&mut self, from: ShardId, bag: Bag, objects: &mut Objects) {
        objects.hold_all(bag.holds.iter().copied());
        self.0.entry(from).or_default().push(bag);
    }

    /// Gives a job that has just come the holds that were sent ahead of it.
    pub fn claim(&mut self, from: ShardId, job: &mut Job) {
        for Bag { step, holds } in self.0.remove(&from).into_iter().flatten() {
            job.step_mut(step).held.extend(holds);
        }
    }

    /// The shard is lost, so its job will never come.
    pub fn abandon(&mut self, from: ShardId, objects: &mut Objects) {
        objects.release_all(self.0.remove(&from).into_iter().flatten().flat_map(|bag| bag.holds));
    }
}
