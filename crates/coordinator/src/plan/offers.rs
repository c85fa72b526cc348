//! What the disks of a shard without a primary hold.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, Epoch, Lsn, NodeId, Peer, ShardId, Time, View};

use crate::topology;

/// How long the rest are given after each offer, even if those so far would do.
const STRAGGLERS_WAIT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Offer {
    pub from: Peer,
    pub reach: Option<(Epoch, Lsn)>,
    pub damaged: Option<(Epoch, Lsn)>,
    pub version: u64,
}

#[derive(Default)]
pub(crate) struct Offers {
    made: BTreeMap<(ShardId, NodeId), Offer>,
    open_until: BTreeMap<ShardId, Time>,
}

impl Offers {
    /// Returns whether the offer is both wanted and new.
    pub fn record(&mut self, now: Time, view: &View, shard: ShardId, offer: Offer) -> bool {
        let is_new = is_wanted(view, shard, &offer) && self.made.insert((shard, offer.from.node), offer) != Some(offer);
        self.open_until.extend(is_new.then_some((shard, now + STRAGGLERS_WAIT)));
        is_new
    }

    /// Returns whether any wait for stragglers has ended.
    pub fn poll(&mut self, now: Time) -> bool {
        self.open_until.extract_if(.., |_, until| now >= *until).count() > 0
    }

    pub fn deadline(&self) -> Option<Time> {
        self.open_until.values().copied().min()
    }

    pub(super) fn awaits_stragglers(&self, shard: ShardId) -> bool {
        self.open_until.contains_key(&shard)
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
