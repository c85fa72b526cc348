//! Holds message batch that has come in advance, until its witnesses have all said that it is saved.
//!
//! Anything here may be forgotten, since the same shard messages are sent again once their sender knows that they are
//! saved.

use std::collections::VecDeque;

use upwell_protocol::replication::FollowerAck;
use upwell_protocol::{AdvanceMessageBatch, MessageBatch, Peer};

const MAX_HELD_MESSAGE_BATCHES: usize = 64;
const MAX_FOLLOWER_ACKS: usize = 256;

/// Both lists have the oldest first.
#[derive(Default)]
pub(crate) struct FollowerAcks {
    /// Each lists only the witnesses that are yet to be heard.
    held: VecDeque<AdvanceMessageBatch>,
    /// Those that have come before their message batch.
    unclaimed: VecDeque<(Peer, FollowerAck)>,
}

fn subject(advance: &AdvanceMessageBatch) -> FollowerAck {
    FollowerAck { shard: advance.message_batch.from, at: advance.condition.at }
}

impl FollowerAcks {
    /// Returns the message batch, if it may be read now.
    pub fn handle_message_batch(&mut self, mut advance: AdvanceMessageBatch) -> Option<MessageBatch> {
        let follower_ack = subject(&advance);
        advance.condition.witnesses.retain(|witness| {
            let place = self.unclaimed.iter().position(|it| *it == (*witness, follower_ack));
            place.and_then(|place| self.unclaimed.remove(place)).is_none()
        });
        if advance.condition.witnesses.is_empty() {
            return Some(advance.message_batch);
        }
        self.held.drain(..self.held.len().saturating_sub(MAX_HELD_MESSAGE_BATCHES - 1));
        self.held.push_back(advance);
        None
    }

    /// Returns a message batch that was waiting for no more than this.
    pub fn handle_follower_ack(&mut self, from: Peer, follower_ack: FollowerAck) -> Option<MessageBatch> {
        let awaits_it =
            |it: &AdvanceMessageBatch| subject(it) == follower_ack && it.condition.witnesses.contains(&from);
        let Some(place) = self.held.iter().position(awaits_it) else {
            self.unclaimed.drain(..self.unclaimed.len().saturating_sub(MAX_FOLLOWER_ACKS - 1));
            self.unclaimed.push_back((from, follower_ack));
            return None;
        };
        let witnesses = &mut self.held[place].condition.witnesses;
        witnesses.retain(|witness| *witness != from);
        if witnesses.is_empty() { self.held.remove(place).map(|advance| advance.message_batch) } else { None }
    }
}
