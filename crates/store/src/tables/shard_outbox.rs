//! The durable ends of the channels between one shard and the others.
//!
//! A work item moves whole, so a shard message can be of any size. A long one goes in parts, each numbered like a shard
//! message, so that no message or record is larger than the network and the log are made for. A part's last byte says
//! if more follow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::{ObjectId, ShardId};

const LAST_PART: u8 = 0;
const MORE_FOLLOWS: u8 = 1;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ShardOutbox {
    /// `None` for no limit. It must be the same whenever a log is replayed.
    pub(super) max_part_bytes: Option<usize>,
    channels: BTreeMap<ShardId, Channel>,
    /// The shards that this one has recorded as lost.
    closed: BTreeSet<ShardId>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Channel {
    /// How many of the other shard's shard messages are in this shard's log.
    pub received: u64,
    /// How many of this shard's shard messages the other has saved.
    pub acknowledged: u64,
    /// The shard messages after those.
    pub outbox: VecDeque<Bytes>,
    /// The parts of an unfinished shard message that the other shard has saved. If it is lost, the shard message
    /// bounces whole.
    delivered: Parts,
    /// The same, of a shard message from the other shard.
    arrived: Parts,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Parts(Vec<Bytes>);

impl Parts {
    /// Returns the whole shard message, if this was its last part.
    fn add(&mut self, part: &Bytes) -> Option<Bytes> {
        let body = part.slice(..part.len() - 1);
        if part.ends_with(&[LAST_PART]) && self.0.is_empty() {
            return Some(body);
        }
        self.0.push(body);
        part.ends_with(&[LAST_PART]).then(|| std::mem::take(&mut self.0).concat().into())
    }
}

impl Channel {
    pub fn written(&self) -> u64 {
        self.acknowledged + self.outbox.len() as u64
    }

    /// The shard messages that the other shard has not saved all of, each whole.
    pub(super) fn unacknowledged(&self) -> impl Iterator<Item = Bytes> {
        let mut parts = self.delivered.clone();
        self.outbox.iter().filter_map(move |part| parts.add(part))
    }
}

impl ShardOutbox {
    pub fn channel(&self, other: ShardId) -> Option<&Channel> {
        self.channels.get(&other)
    }

    pub fn channels(&self) -> impl Iterator<Item = (ShardId, &Channel)> {
        self.channels.iter().map(|(other, channel)| (*other, channel))
    }

    pub fn is_closed(&self, other: ShardId) -> bool {
        self.closed.contains(&other)
    }

    pub(super) fn ids_per_part(&self) -> usize {
        self.max_part_bytes.map_or(usize::MAX, |part_bytes| part_bytes.div_ceil(ObjectId::BYTES))
    }

    pub(super) fn has_losses(&self) -> bool {
        !self.closed.is_empty()
    }

    /// Returns the shard messages that the other shard never acknowledged.
    pub(super) fn close(&mut self, other: ShardId) -> Vec<Bytes> {
        self.closed.insert(other);
        self.channels.remove(&other).unwrap_or_default().unacknowledged().collect()
    }

    /// Returns how many shard messages have now been written to `to`.
    pub(super) fn write(&mut self, to: ShardId, mut envelope: Vec<u8>) -> u64 {
        let channel = self.channels.entry(to).or_default();
        if let Some(part_bytes) = self.max_part_bytes.filter(|part_bytes| envelope.len() > *part_bytes) {
            let mut parts = envelope.chunks(part_bytes);
            let last = parts.next_back().expect("it is not empty").to_vec();
            channel.outbox.extend(parts.map(|part| Bytes::from([part, &[MORE_FOLLOWS]].concat())));
            envelope = last;
        }
        envelope.push(LAST_PART);
        channel.outbox.push_back(envelope.into());
        channel.written()
    }

    /// Returns the shard message, once it is whole.
    pub(super) fn receive(&mut self, from: ShardId, part: &Bytes) -> Option<Bytes> {
        let channel = self.channels.entry(from).or_default();
        channel.received += 1;
        channel.arrived.add(part)
    }

    pub(super) fn acknowledge(&mut self, by: ShardId, count: u64) {
        let channel = self.channels.get_mut(&by).expect("only what was written is acknowledged");
        for part in channel.outbox.drain(..(count - channel.acknowledged) as usize) {
            if part.ends_with(&[LAST_PART]) {
                channel.delivered = Parts::default();
            } else {
                channel.delivered.add(&part);
            }
        }
        channel.acknowledged = count;
    }
}
