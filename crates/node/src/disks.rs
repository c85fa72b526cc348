//! How much room there is on this node's disk, and on those that have copies of its shards.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{DiskSpace, Duration, Failure, Message, Need, NodeId, Peer, ShardId, Time, View};

use crate::context::Outbox;

/// A report may be lost, and a shard may have a new primary.
const REPORT_REFRESH: Duration = Duration::from_secs(5);
/// The same, while it matters.
const FULL_REPORT_REFRESH: Duration = Duration::from_millis(500);
/// No shard has more copies than this on one disk.
const MOST_SHARERS: i128 = 16;

#[derive(Default)]
pub(crate) struct Disks {
    /// This node's own is among them.
    known: BTreeMap<NodeId, (Peer, DiskSpace)>,
    /// The least room for data that any of those has.
    least_room_bytes: Option<i128>,
    report_at: Option<Time>,
}

impl Disks {
    pub fn of(&self, node: NodeId) -> Option<DiskSpace> {
        self.known.get(&node).map(|(_, space)| *space)
    }

    pub fn handle_measured(&mut self, now: Time, me: Peer, space: DiskSpace) {
        self.handle_report(me, space);
        self.report_at = Some(now);
    }

    pub fn handle_report(&mut self, from: Peer, space: DiskSpace) {
        self.known.insert(from.node, (from, space));
        self.least_room_bytes = self.known.values().map(|(_, space)| space.room_bytes(Need::Data)).min();
    }

    /// Whether any disk may lack room for this much. It is quick to ask.
    pub fn may_lack(&self, size_bytes: u64) -> bool {
        self.least_room_bytes.is_some_and(|room_bytes| room_bytes <= MOST_SHARERS * i128::from(size_bytes))
    }

    /// Why the shard's copies cannot all take this much more, if they cannot.
    pub fn shortage(&self, view: &View, shard: ShardId, size_bytes: u64, need: Need) -> Option<Failure> {
        let copies = view.shards.get(&shard).filter(|_| self.may_lack(size_bytes))?.proven();
        let spaces = copies.filter_map(|copy| self.known.get(&copy.node).filter(|(peer, _)| peer == copy));
        // One disk that something else has filled must not fail the work of others. Its node stops, and is replaced.
        let has_sound_copy = spaces.clone().any(|(_, space)| !space.is_full());
        let (peer, space) =
            spaces.clone().filter(|(_, space)| !(has_sound_copy && space.is_overrun())).find(|(_, space)| {
                let sharers = spaces.clone().filter(|(_, other)| other.disk == space.disk).count();
                space.room_bytes(need) < sharers as i128 * i128::from(size_bytes)
            })?;
        Some(Failure::OutOfDisk { node: peer.node, size_bytes, free_mb: space.free_bytes / 1_000_000 })
    }

    pub fn poll(&mut self, now: Time, view: &View, followed: impl Iterator<Item = ShardId>, out: &mut Outbox) {
        let Some(space) = self.report_at.filter(|at| *at <= now).and_then(|_| self.of(out.me.node)) else { return };
        self.report_at = Some(now + if space.is_full() { FULL_REPORT_REFRESH } else { REPORT_REFRESH });
        self.known.retain(|node, (peer, _)| *peer == out.me || view.living(*node).is_some_and(|it| it.peer == *peer));
        self.handle_report(out.me, space);
        let primaries: BTreeSet<_> = followed.filter_map(|shard| view.primary(shard)).collect();
        for primary in primaries {
            if primary != out.me {
                out.send(primary.address, Message::DiskSpace(space));
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.report_at
    }
}
