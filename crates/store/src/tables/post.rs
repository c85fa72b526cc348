//! The durable ends of the channels between one shard and the others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::ShardId;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Post {
    channels: BTreeMap<ShardId, Channel>,
    /// The shards that this one has recorded as lost.
    closed: BTreeSet<ShardId>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Channel {
    /// How many of the other shard's letters are in this shard's log.
    pub received: u64,
    /// How many of this shard's letters the other has saved.
    pub acknowledged: u64,
    /// The letters after those.
    pub outbox: VecDeque<Bytes>,
}

impl Channel {
    pub fn written(&self) -> u64 {
        self.acknowledged + self.outbox.len() as u64
    }
}

impl Post {
    pub fn channel(&self, other: ShardId) -> Option<&Channel> {
        self.channels.get(&other)
    }

    pub fn channels(&self) -> impl Iterator<Item = (ShardId, &Channel)> {
        self.channels.iter().map(|(other, channel)| (*other, channel))
    }

    pub fn is_closed(&self, other: ShardId) -> bool {
        self.closed.contains(&other)
    }

    pub(super) fn has_losses(&self) -> bool {
        !self.closed.is_empty()
    }

    /// Returns the letters that the other shard never acknowledged.
    pub(super) fn close(&mut self, other: ShardId) -> VecDeque<Bytes> {
        self.closed.insert(other);
        self.channels.remove(&other).map(|channel| channel.outbox).unwrap_or_default()
    }

    /// Returns how many letters have now been written to `to`.
    pub(super) fn write(&mut self, to: ShardId, envelope: Bytes) -> u64 {
        let channel = self.channels.entry(to).or_default();
        channel.outbox.push_back(envelope);
        channel.written()
    }

    pub(super) fn receive(&mut self, from: ShardId) {
        self.channels.entry(from).or_default().received += 1;
    }

    pub(super) fn acknowledge(&mut self, by: ShardId, count: u64) {
        let channel = self.channels.get_mut(&by).expect("only what was written is acknowledged");
        channel.outbox.drain(..(count - channel.acknowledged) as usize);
        channel.acknowledged = count;
    }
}
