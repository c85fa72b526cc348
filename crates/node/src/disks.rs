//! How much room there is on this node's disk, and on those that have copies of its shards.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{DiskSpace, Duration, Failure, Message, Need, NodeId, Peer, Room, ShardId, Time, View};
use upwell_store::copies::Copies;

use crate::context::Outbox;

/// A report may be lost, and a shard may have a new primary.
const REPORT_REFRESH: Duration = Duration::from_secs(5);
/// The same, while it matters.
const FULL_REPORT_REFRESH: Duration = Duration::from_millis(500);
/// Nodes that share a disk find it full together, and each must hear of the others before it asks them to take over.
const RELIEF_DELAY: Duration = Duration::from_secs(1);
/// A node that has given up its copies cannot tell whether they have shrunk since. So after this long, and as long as it
/// takes to copy them at this rate, it tries again with whatever room it has.
const LEAST_ABSENCE: Duration = Duration::from_secs(30);
const RETURN_BYTES_PER_S: u64 = 100 << 20;
/// From the last news of a rewrite until the room that it has freed shows.
const REMOVAL_TIME: Duration = Duration::from_secs(3);
/// No shard has more copies than this on one disk.
const MOST_SHARERS: i128 = 16;

#[derive(Default)]
pub(crate) struct Disks {
    /// This node's own is among them.
    known: BTreeMap<NodeId, (Peer, DiskSpace)>,
    /// The least room for data that any of those has.
    least_room_bytes: Option<i128>,
    report_at: Option<Time>,
    /// Of this node's heap. It takes about as much again to make a snapshot, or to take a shard over.
    swapped_bytes: u64,
    /// Since when the view has said that this node's disk is full.
    full_since: Option<Time>,
    crowded_out_since: Option<Time>,
    /// When each node last said that it was writing a log again.
    rewriting_at: BTreeMap<NodeId, Time>,
}

impl Disks {
    pub fn of(&self, node: NodeId) -> Option<DiskSpace> {
        self.known.get(&node).map(|(_, space)| *space)
    }

    /// Its `rewrite_bytes` are only those of the swap file.
    pub fn handle_measured(&mut self, now: Time, me: Peer, space: DiskSpace, copies: &Copies) {
        self.swapped_bytes = space.rewrite_bytes;
        self.handle_report(me, self.with_logs(space, copies));
        self.report_at = Some(now);
    }

    fn with_logs(&self, space: DiskSpace, copies: &Copies) -> DiskSpace {
        DiskSpace { rewrite_bytes: copies.rewrite_bytes() + self.swapped_bytes, ..space }
    }

    pub fn handle_report(&mut self, from: Peer, space: DiskSpace) {
        self.known.insert(from.node, (from, space));
        let spaces = self.known.values().map(|(_, space)| *space);
        let rewrite_bytes = spaces.clone().map(|space| space.rewrite_bytes).fold(0, u64::saturating_add);
        self.least_room_bytes = spaces.map(|space| DiskSpace { rewrite_bytes, ..space }.room_bytes(Need::Log)).min();
    }

    pub fn handle_rewriting(&mut self, now: Time, node: NodeId) {
        self.rewriting_at.insert(node, now);
    }

    /// Whether the node is about to remove old files of its log.
    pub fn is_making_room(&self, now: Time, node: NodeId) -> bool {
        self.rewriting_at.get(&node).is_some_and(|at| now - *at < REMOVAL_TIME)
    }

    /// Whether any disk may lack room for this much. It is quick to ask.
    pub fn may_lack(&self, size_bytes: u64) -> bool {
        self.least_room_bytes.is_some_and(|room_bytes| room_bytes <= MOST_SHARERS * i128::from(size_bytes))
    }

    /// Why the shard's copies cannot all take this much more, if they cannot.
    pub fn shortage(&self, view: &View, shard: ShardId, size_bytes: u64, need: Need) -> Option<Failure> {
        let config = view.shards.get(&shard).filter(|_| self.may_lack(size_bytes))?;
        // A shard that is on spot machines alone must not outgrow the steady one that is to have it.
        let is_steady = |copy: &&Peer| view.living(copy.node).is_some_and(|info| !info.is_spot());
        let is_exposed = config.in_sync().find(is_steady).is_none();
        let copies = config.in_sync().chain(config.learners.iter().filter(|it| is_exposed && is_steady(it)));
        let spaces = copies.filter_map(|copy| self.known.get(&copy.node).filter(|(peer, _)| peer == copy));
        // One disk that something else has filled must not fail the work of others. Its node stops, and is replaced.
        let has_sound_copy = spaces.clone().any(|(_, space)| !space.is_full());
        let (peer, space) =
            spaces.clone().filter(|(_, space)| !(has_sound_copy && space.is_overrun())).find(|(_, space)| {
                let sharers = spaces.clone().filter(|(_, other)| other.disk == space.disk);
                let rewrite_bytes = sharers.clone().map(|(_, other)| other.rewrite_bytes).fold(0, u64::saturating_add);
                DiskSpace { rewrite_bytes, ..*space }.room_bytes(need)
                    < sharers.count() as i128 * i128::from(size_bytes)
            })?;
        Some(Failure::OutOfDisk { node: peer.node, size_bytes, free_mb: space.free_bytes / 1_000_000 })
    }

    /// Whether the node's copies are about to go to machines that have room, so that a request had better wait.
    pub fn expects_relief(&self, view: &View, node: NodeId) -> bool {
        let is_crowded_out = view.is_crowded_out(node) || self.of(node).is_some_and(|space| space.is_crowded_out());
        let is_being_replaced = |shard: &ShardId| {
            let config = &view.shards[shard];
            !config.learners.is_empty() && config.in_sync().any(|it| it.node == node) && view.has_all_copies(*shard)
        };
        (is_crowded_out && view.has_room_elsewhere()) || view.shards.keys().any(is_being_replaced)
    }

    /// Returns what the view should say of this node's disk, if it says something else.
    pub fn poll(&mut self, now: Time, view: &View, copies: &Copies, out: &mut Outbox) -> Option<Room> {
        if copies.is_making_room() && !self.is_making_room(now, out.me.node) {
            self.handle_rewriting(now, out.me.node);
            self.report_at = self.report_at.map(|_| now);
        }
        let space = self.report_at.filter(|at| *at <= now).and_then(|_| self.of(out.me.node))?;
        let space = self.with_logs(space, copies);
        let said = view.members.get(&out.me.node).map(|member| member.health.room).unwrap_or_default();
        let is_rewriting = copies.is_making_room();
        let matters = is_rewriting || space.room_bytes(Need::Log) <= 0 || said != Room::Enough;
        self.report_at = Some(now + if matters { FULL_REPORT_REFRESH } else { REPORT_REFRESH });
        self.known.retain(|node, (peer, _)| *peer == out.me || view.living(*node).is_some_and(|it| it.peer == *peer));
        self.rewriting_at.retain(|_, at| now - *at < REMOVAL_TIME);
        self.handle_report(out.me, space);
        let primaries: BTreeSet<_> = copies.shards().filter_map(|shard| view.primary(shard)).collect();
        for primary in primaries {
            if primary != out.me {
                out.send(primary.address, Message::DiskSpace(space));
            }
            if is_rewriting {
                out.send(primary.address, Message::RewritingLog);
            }
        }
        Some(self.room(now, view, space, said)).filter(|room| *room != said)
    }

    fn room(&mut self, now: Time, view: &View, space: DiskSpace, said: Room) -> Room {
        self.full_since = self.full_since.or(Some(now)).filter(|_| said == Room::Full);
        let mut sharers = self.known.iter().filter(|(_, (_, other))| other.disk == space.disk);
        let has_waited = self.full_since.is_some_and(|since| now >= since + RELIEF_DELAY)
            && sharers.all(|(node, _)| view.members.get(node).is_some_and(|it| it.health.room != Room::Enough));
        let margin_bytes = space.reserve_bytes / 2;
        let since = self.crowded_out_since.take().unwrap_or(now);
        self.crowded_out_since = matches!(said, Room::CrowdedOut { .. }).then_some(since);
        match said {
            Room::CrowdedOut { wanted_bytes }
                if now - since >= LEAST_ABSENCE + Duration::from_secs(wanted_bytes / RETURN_BYTES_PER_S)
                    && space.room_bytes(Need::Data) >= space.reserve_bytes.into() =>
            {
                Room::Enough
            }
            // Unless it has been given a disk that could never have so much.
            Room::CrowdedOut { wanted_bytes }
                if (1..=space.used_bytes).contains(&wanted_bytes.saturating_sub(space.free_bytes)) =>
            {
                said
            }
            // It is to come back only with room for what it now gives up.
            Room::Full if has_waited && space.is_crowded_out() && view.has_room_elsewhere() => {
                Room::CrowdedOut { wanted_bytes: space.own_bytes() + 2 * space.reserve_bytes + margin_bytes }
            }
            Room::Full if space.room_bytes(Need::Data) < margin_bytes.into() => said,
            _ if space.is_full() => Room::Full,
            _ => Room::Enough,
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.report_at
    }
}
