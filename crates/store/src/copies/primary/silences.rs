//! Finds the backup that has stopped answering, long before a failure detector could be sure of it.

use std::collections::BTreeMap;

use upwell_protocol::{Peak, Peer, Time, Timeouts};

/// A silence means something only if it is this many times as long as any that has lately ended in an answer.
const MARGIN: u32 = 3;

#[derive(Default)]
pub struct Silences {
    /// When each follower that has said nothing since was asked for an overdue receipt.
    asked: BTreeMap<Peer, Time>,
    longest: Peak,
}

impl Silences {
    pub fn note_asked(&mut self, now: Time, peer: Peer) {
        self.asked.entry(peer).or_insert(now);
    }

    pub fn note_heard(&mut self, now: Time, peer: Peer) {
        if let Some(asked) = self.asked.remove(&peer) {
            self.longest.note(now, now - asked);
        }
    }

    pub fn retain(&mut self, is_follower: impl Fn(&Peer) -> bool) {
        self.asked.retain(|peer, _| is_follower(peer));
    }

    pub fn asked_at(&self, peer: Peer) -> Option<Time> {
        self.asked.get(&peer).copied()
    }

    /// From when the follower counts as silent, unless it speaks first.
    pub fn silent_from(&self, now: Time, peer: Peer, timeouts: Timeouts) -> Option<Time> {
        Some(self.asked_at(peer)? + timeouts.demotion().max(self.longest.get(now) * MARGIN))
    }
}
