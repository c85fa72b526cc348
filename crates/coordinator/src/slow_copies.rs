//! Holds back the eviction of a copy while the network explains its slowness.
//!
//! Its replacement would be sent the whole shard, over the same full links.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, Peer, ShardId, Time};

/// A primary that has stopped asking for this long, beyond its usual pause, has heard from the copy after all.
const LAPSE: Duration = Duration::from_secs(1);

/// When each eviction was first and last asked for.
#[derive(Default)]
pub(crate) struct SlowCopies(BTreeMap<(ShardId, Peer), (Time, Time)>);

impl SlowCopies {
    /// Whether the eviction has been asked for throughout the `grace`. `pause` is the time between two requests.
    pub fn is_overdue(&mut self, now: Time, shard: ShardId, copy: Peer, grace: Duration, pause: Duration) -> bool {
        self.0.retain(|_, (_, last)| now - *last < LAPSE + pause);
        let (first, last) = self.0.entry((shard, copy)).or_insert((now, now));
        *last = now;
        now - *first >= grace
    }
}
