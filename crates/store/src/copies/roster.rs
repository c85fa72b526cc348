//! A node's copies, of which only those that have something to do are polled. It may have thousands of others, one for
//! each machine that has left the cluster.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::ShardId;

use super::copy::ShardCopy;
use super::disk::Address;

/// A copy stays awake for this many polls, so that a busy one does not fall asleep between two messages.
const POLLS_AWAKE: u8 = 8;

/// Whatever gives a copy out to be changed wakes it.
#[derive(Default)]
pub struct Roster {
    all: BTreeMap<ShardId, ShardCopy>,
    /// With how many more polls each has.
    awake: BTreeMap<ShardId, u8>,
    /// The sizes of the others, and what each needs of the write-ahead log.
    sleeping_bytes: usize,
    sleeping_needs: BTreeSet<(Address, ShardId)>,
}

impl std::ops::Deref for Roster {
    type Target = BTreeMap<ShardId, ShardCopy>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl Roster {
    pub fn get_mut(&mut self, shard: &ShardId) -> Option<&mut ShardCopy> {
        let copy = self.all.get_mut(shard)?;
        if self.awake.insert(*shard, POLLS_AWAKE).is_none() {
            self.sleeping_bytes -= copy.bytes();
            copy.segment_writer.needs_from().inspect(|from| _ = self.sleeping_needs.remove(&(*from, *shard)));
        }
        Some(copy)
    }

    pub fn get_or_insert_with(&mut self, shard: ShardId, make: impl FnOnce() -> ShardCopy) -> &mut ShardCopy {
        self.all.entry(shard).or_insert_with(|| {
            self.awake.insert(shard, POLLS_AWAKE);
            make()
        });
        self.get_mut(&shard).expect("it is there now")
    }

    pub fn remove(&mut self, shard: ShardId) -> Option<ShardCopy> {
        self.get_mut(&shard)?;
        self.awake.remove(&shard);
        self.all.remove(&shard)
    }

    pub fn awake(&self) -> impl Iterator<Item = &ShardCopy> {
        self.awake.keys().map(|shard| &self.all[shard])
    }

    pub fn each_awake(&mut self, mut act: impl FnMut(&mut ShardCopy)) {
        self.awake.keys().for_each(|shard| act(self.all.get_mut(shard).expect("only a copy that is here wakes")));
    }

    /// Wakes those that need anything before this address.
    pub fn wake_behind(&mut self, horizon: Address) {
        while let Some(&(_, shard)) = self.sleeping_needs.first().filter(|(from, _)| *from < horizon) {
            self.get_mut(&shard);
        }
    }

    /// Call after each poll.
    pub fn let_sleep(&mut self) {
        self.awake.retain(|shard, polls| {
            *polls = polls.saturating_sub(1);
            let Some(copy) = (*polls == 0).then(|| &self.all[shard]).filter(|copy| copy.is_at_rest()) else {
                return true;
            };
            self.sleeping_bytes += copy.bytes();
            self.sleeping_needs.extend(copy.segment_writer.needs_from().map(|from| (from, *shard)));
            false
        });
    }

    pub fn bytes(&self) -> usize {
        self.sleeping_bytes + self.awake().map(ShardCopy::bytes).sum::<usize>()
    }

    /// The earliest address that any copy needs.
    pub fn needs_from(&self) -> Option<Address> {
        let awake = self.awake().filter_map(|copy| copy.segment_writer.needs_from());
        awake.chain(self.sleeping_needs.first().map(|(from, _)| *from)).min()
    }
}
