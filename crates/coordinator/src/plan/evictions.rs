//! Which copies their primaries have given up on lately.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, Peer, ShardId, Time, View};

use crate::topology;

const BARRED_FOR: Duration = Duration::from_secs(1);
const AVOIDED_FOR: Duration = Duration::from_secs(30);
/// Both periods double with each eviction of the same copy, so that a lasting fault causes ever less churn.
const MOST_DOUBLINGS: u32 = 5;
/// A later answer may be from a primary that has gone deaf since.
const CHALLENGE_LIFETIME: Duration = Duration::from_secs(5);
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
pub(crate) struct Evictions {
    by_shard: BTreeMap<ShardId, BTreeMap<Peer, Eviction>>,
    /// The version that each primary is to show that it has heard of, and when that was asked.
    challenges: BTreeMap<ShardId, (u64, Time)>,
}

impl Evictions {
    /// For a request that was made under `version`. Returns whether that answers a challenge. If not, the shard is to
    /// be given its next version.
    pub(super) fn challenge(&mut self, now: Time, shard: ShardId, version: u64) -> bool {
        self.challenges.retain(|_, (_, at)| now - *at < CHALLENGE_LIFETIME);
        let is_answered = self.challenges.get(&shard).is_some_and(|(awaited, _)| *awaited <= version);
        if is_answered {
            self.challenges.remove(&shard);
        } else {
            self.challenges.insert(shard, (version + 1, now));
        }
        is_answered
    }

    pub(super) fn is_challenged(&self, shard: ShardId, version: u64) -> bool {
        self.challenges.get(&shard).is_some_and(|(awaited, _)| *awaited == version)
    }

    pub(super) fn record(&mut self, now: Time, shard: ShardId, copy: Peer) {
        let evictions = self.by_shard.entry(shard).or_default();
        let doublings = match evictions.get(&copy) {
            Some(earlier) if earlier.standing == Standing::Barred => return,
            Some(earlier) => (earlier.doublings + 1).min(MOST_DOUBLINGS),
            None => 0,
        };
        evictions.insert(copy, Eviction { standing: Standing::Barred, since: now, doublings });
    }

    pub(super) fn standing(&self, shard: ShardId, copy: Peer) -> Standing {
        self.by_shard
            .get(&shard)
            .and_then(|evictions| evictions.get(&copy))
            .map_or(Standing::Good, |eviction| eviction.standing)
    }

    /// Whether the shard has given up on so many living copies that the fault is probably in its primary's links.
    pub(super) fn suggests_isolation(&self, shard: ShardId) -> bool {
        let evictions = self.by_shard.get(&shard).into_iter().flat_map(BTreeMap::values);
        evictions.filter(|eviction| eviction.standing != Standing::Good).count() >= EVICTIONS_OF_ISOLATION
    }

    pub(super) fn forget_the_dead(&mut self, view: &View) {
        self.by_shard.retain(|_, evictions| {
            evictions.retain(|copy, _| topology::is_living(view, *copy));
            !evictions.is_empty()
        });
    }

    /// Returns whether any standing has improved.
    pub fn poll(&mut self, now: Time) -> bool {
        let mut improved = false;
        let evictions = self.by_shard.values_mut().flat_map(BTreeMap::values_mut);
        for eviction in evictions.filter(|eviction| eviction.improves_at().is_some_and(|at| now >= at)) {
            eviction.standing = if eviction.standing == Standing::Barred { Standing::Avoided } else { Standing::Good };
            improved = true;
        }
        improved
    }

    pub fn deadline(&self) -> Option<Time> {
        self.by_shard.values().flat_map(BTreeMap::values).filter_map(Eviction::improves_at).min()
    }
}
