//! Finds out whether a node's view is the latest, so that what it lacks does not exist. No silence can show that.

use std::collections::BTreeMap;

use upwell_protocol::coordination::RaftGroup;
use upwell_protocol::{Duration, Peer, Time};

const ASK_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct ViewCheck {
    asked_at: Option<Time>,
    /// The time of the last question that each voter has answered.
    answers: BTreeMap<Peer, Time>,
    /// No view had been made by then that this node lacks.
    pub latest_at: Option<Time>,
}

impl ViewCheck {
    pub fn may_ask(&mut self, now: Time) -> bool {
        let is_due = self.asked_at.is_none_or(|at| at + ASK_GAP <= now);
        if is_due {
            self.asked_at = Some(now);
        }
        is_due
    }

    pub fn handle_answer(&mut self, from: Peer, asked_at: Time, raft_group: &RaftGroup) {
        if self.asked_at < Some(asked_at) {
            return;
        }
        self.answers.insert(from, asked_at);
        self.answers.retain(|voter, _| raft_group.voter_slots.contains(voter));
        if 2 * self.answers.values().filter(|at| **at >= asked_at).count() > raft_group.voter_slots.len() {
            self.latest_at = self.latest_at.max(Some(asked_at));
        }
    }
}
