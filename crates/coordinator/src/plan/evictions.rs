//! Which copies their primaries have given up on lately.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, Peer, ShardId, Time, View};

use crate::topology;

const BARRED_FOR: Duration = Duration::from_secs(1);
const AVOIDED_FOR: Duration = Duration::from_secs(30);
/// Both periods double with each eviction of the same copy, so that a lasting fault causes ever less churn.
const MOST_DOUBLINGS: u32 = 5;
const EVICTIONS_OF_ISOLATION: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Good,
    /// The view calls it slow. It is chosen only if no other would keep the shard as safe.
    Slow,
    /// Chosen only if there is nobody else.
    Avoided,
    Barred,
}

struct Eviction {
    standing: Standing,
    since: Time,
    doublings: u32,
}

impl Eviction {
    fn improves_at(&self) -> Option<Time> {
        let period = match self.standing {
            Standing::Good | Standing::Slow => return None,
            Standing::Avoided => AVOIDED_FOR,
            Standing::Barred => BARRED_FOR,
        };
        Some(self.since + period * (1 << self.doublings))
    }
}

#[derive(Default)]
pub(crate) struct Evictions(BTreeMap<ShardId, BTreeMap<Peer, Eviction>>);

impl Evictions {
    pub(super) fn record(&mut self, now: Time, shard: ShardId, copy: Peer) {
        let evictions = self.0.entry(shard).or_default();
        let doublings = match evictions.get(&copy) {
            Some(earlier) if earlier.standing == Standing::Barred => return,
            Some(earlier) => (earlier.doublings + 1).min(MOST_DOUBLINGS),
            None => 0,
        };
        evictions.insert(copy, Eviction { standing: Standing::Barred, since: now, doublings });
    }

    pub(super) fn standing(&self, shard: ShardId, copy: Peer) -> Standing {
        self.0
            .get(&shard)
            .and_then(|evictions| evictions.get(&copy))
            .map_or(Standing::Good, |eviction| eviction.standing)
    }

    /// Whether the shard has given up on so many living copies that the fault is probably in its primary's links.
    pub(super) fn suggests_isolation(&self, shard: ShardId) -> bool {
        let evictions = self.0.get(&shard).into_iter().flat_map(BTreeMap::values);
        evictions.filter(|eviction| eviction.standing != Standing::Good).count() >= EVICTIONS_OF_ISOLATION
    }

    pub(super) fn forget_the_dead(&mut self, view: &View) {
        self.0.retain(|_, evictions| {
            evictions.retain(|copy, _| topology::is_living(view, *copy));
            !evictions.is_empty()
        });
    }

    /// Returns whether any standing has improved.
    pub fn poll(&mut self, now: Time) -> bool {
        let mut improved = false;
        let evictions = self.0.values_mut().flat_map(BTreeMap::values_mut);
        for eviction in evictions.filter(|eviction| eviction.improves_at().is_some_and(|at| now >= at)) {
            eviction.standing = if eviction.standing == Standing::Barred { Standing::Avoided } else { Standing::Good };
            improved = true;
        }
        improved
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0.values().flat_map(BTreeMap::values).filter_map(Eviction::improves_at).min()
    }
}
