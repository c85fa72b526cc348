//! Spares the leader of a large cluster, which every node may want something of at once.

use std::collections::BTreeMap;

use upwell_protocol::{Duration, Peer, ShardChange, Time};

/// A request is repeated no sooner than this for each member, which bounds what the leader hears in a second.
const PAUSE_PER_MEMBER: Duration = Duration::from_micros(500);

pub(crate) fn pause(members: usize) -> Duration {
    PAUSE_PER_MEMBER * members as u32
}

/// The changes that this node has proposed lately.
#[derive(Default)]
pub(crate) struct Petitions {
    leader: Option<Peer>,
    quiet_until: BTreeMap<ShardChange, Time>,
}

impl Petitions {
    /// Whether to send the change now. A new leader has heard none of the earlier ones.
    pub fn admit(&mut self, now: Time, change: &ShardChange, leader: Option<Peer>, members: usize) -> bool {
        self.quiet_until.retain(|_, until| now < *until && leader == self.leader);
        self.leader = leader;
        let is_new = !self.quiet_until.contains_key(change);
        if is_new {
            self.quiet_until.insert(change.clone(), now + pause(members));
        }
        is_new
    }
}
