//! What the disks of a shard without a primary hold.

use std::collections::BTreeMap;

use upwell_protocol::{Epoch, Lsn, NodeId, Peer, ShardId, View};

use crate::topology;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Offer {
    pub from: Peer,
    pub reach: Option<(Epoch, Lsn)>,
    pub damaged: Option<(Epoch, Lsn)>,
    pub is_sure: bool,
    pub version: u64,
}

#[derive(Default)]
pub(crate) struct Offers {
    made: BTreeMap<(ShardId, NodeId), Offer>,
}

impl Offers {
    /// Returns whether the offer is both wanted and new.
    pub fn record(&mut self, view: &View, shard: ShardId, offer: Offer) -> bool {
        is_wanted(view, shard, &offer) && self.made.insert((shard, offer.from.node), offer) != Some(offer)
    }

    pub(super) fn forget_the_stale(&mut self, view: &View) {
        self.made.retain(|(shard, _), offer| is_wanted(view, *shard, offer));
    }

    pub(super) fn of(&self, shard: ShardId) -> impl Iterator<Item = &Offer> {
        self.made.range((shard, NodeId(0))..=(shard, NodeId(u32::MAX))).map(|(_, offer)| offer)
    }
}

fn is_wanted(view: &View, shard: ShardId, offer: &Offer) -> bool {
    let waiting = view.shards.get(&shard).filter(|config| config.primary.is_none() && config.version == offer.version);
    waiting.is_some_and(|config| config.last_proven.contains_key(&offer.from.node))
        && topology::is_living(view, offer.from)
}
