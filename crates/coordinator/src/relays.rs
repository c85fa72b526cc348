//! The voters through which a node has been heard that the leader cannot reach.
//!
//! Half of them are as good as the leader, both to stay a member and to become one. So one broken link costs no node
//! its incarnation, and one that is all but cut off is still declared dead.

use std::collections::BTreeMap;

use upwell_protocol::coordination::RaftGroup;
use upwell_protocol::{Duration, Peer, Time};

/// Longer than a node of the largest cluster leaves between two attempts to join.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Relays(BTreeMap<Peer, Vec<(Peer, Time)>>);

impl Relays {
    /// Returns whether enough have now spoken for the node. They must then do so again to count again.
    pub fn note(&mut self, now: Time, node: Peer, voter: Peer, raft_group: &RaftGroup, leader: Peer) -> bool {
        self.0.retain(|_, heard| {
            heard.retain(|(_, at)| now - *at < MEMORY);
            !heard.is_empty()
        });
        let heard = self.0.entry(node).or_default();
        heard.push((voter, now));
        let is_enough = are_enough(raft_group, leader, node, |it| heard.iter().any(|(voter, _)| voter == it));
        if is_enough {
            self.0.remove(&node);
        }
        is_enough
    }
}

pub(crate) fn are_enough(raft_group: &RaftGroup, leader: Peer, node: Peer, speaks: impl Fn(&Peer) -> bool) -> bool {
    let (spoken, silent): (Vec<_>, Vec<_>) = candidates(raft_group, leader, node).partition(speaks);
    spoken.len() >= silent.len().max(1)
}

pub(crate) fn candidates(raft_group: &RaftGroup, leader: Peer, node: Peer) -> impl Iterator<Item = Peer> {
    raft_group
        .voter_slots
        .iter()
        .copied()
        .filter(move |voter_slot| *voter_slot != leader && voter_slot.node != node.node)
}
