//! The room on a node that has just come back is kept from new placement groups, until those that have lost theirs have
//! had time to claim it. Their owners, and the global schedulers, may have restarted too.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, Epoch, NodeId, Time, View};

const GRACE: Duration = Duration::from_secs(2);
/// A shard in its first has never had another primary.
const FIRST_EPOCH: Epoch = Epoch(1);

#[derive(Default)]
pub(crate) struct Restarts {
    view: Option<View>,
    /// A new primary does not know when any node came back.
    all_until: Time,
    until: BTreeMap<NodeId, Time>,
}

impl Restarts {
    pub fn begin(&mut self, now: Time, view: &View, epoch: Epoch) {
        self.view = Some(view.clone());
        self.all_until = if epoch > FIRST_EPOCH { now + GRACE } else { now };
    }

    pub fn handle_view(&mut self, now: Time, view: &View) {
        let Some(earlier) = self.view.replace(view.clone()) else { return };
        self.until.retain(|_, until| now < *until);
        for shard in view.shards_changed_since(Some(&earlier)) {
            let is_back = view.working(shard.home()).is_some() && earlier.primary(shard) != view.primary(shard);
            if is_back && view.shards[&shard].epoch > FIRST_EPOCH {
                self.until.insert(shard.home(), now + GRACE);
            }
        }
    }

    pub fn is_recent(&self, now: Time, node: NodeId) -> bool {
        now < self.all_until || self.until.get(&node).is_some_and(|until| now < *until)
    }
}
