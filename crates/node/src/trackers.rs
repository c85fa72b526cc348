//! Who tells a reader where to get a blob, in a cluster too large for its primary to hear from every reader.
//!
//! A reader asks a node of its own machine, then the shard that lent it the blob's ref, then that shard's lender. The
//! first of these *trackers* at which the blob is popular fetches it, and has its readers form a tree below it. So a
//! blob spreads as its ref did, between nodes that talk to each other anyway. The others only point further, so a blob
//! with one reader still goes straight from its primary.
//!
//! Readers in different trees could come to wait for each other. One that makes no progress therefore soon turns to the
//! primary, in whose one tree that cannot happen.

use std::collections::VecDeque;

use upwell_protocol::{BlobId, NodeId, Peer, ShardId, View};

/// How many trackers a reader asks, repeats included, before it turns to the primary.
pub(crate) const MAX_ASKS: u8 = 6;
/// And how often it begins again with the first.
pub(crate) const MAX_TRIES: u32 = 3;
/// A blob is popular with this many readers, or with two on the tracker's own machine.
const POPULAR_READERS: usize = 3;
/// The first readers of a popular blob look like any others. So one is taken for popular from the start if any of this
/// many before it from the same writer was.
const PRECEDENTS: usize = 4;
const REMEMBERED_BLOBS: usize = 256;

#[derive(Default)]
pub(crate) struct Trackers {
    /// The blobs that this node was asked about, the latest first.
    asked: VecDeque<Interest>,
    /// The living nodes of this machine, and the version of the view that says so.
    neighbours: (Vec<Peer>, Option<u64>),
}

struct Interest {
    blob: BlobId,
    /// Until it is popular.
    readers: Vec<NodeId>,
    is_popular: bool,
}

/// How far one reader has got with the trackers of one blob.
#[derive(Clone, Copy)]
pub(crate) struct Tracking {
    pub lender: Option<ShardId>,
    /// This node is a tracker of the blob itself, so its machine's may be waiting for it.
    pub skips_machine: bool,
    pub asks: u8,
    /// The tracker whose answer is awaited.
    pub asked: Option<Peer>,
}

impl Tracking {
    pub const OVER: Self = Tracking { lender: None, skips_machine: true, asks: MAX_ASKS, asked: None };
}

/// The primary of a shard that lent a ref to the blob, unless the blob is its own.
pub(crate) fn of_lender(blob: BlobId, lender: Option<ShardId>, view: &View) -> Option<Peer> {
    view.primary(lender.filter(|lender| *lender != blob.owner())?)
}

impl Trackers {
    fn neighbours(&mut self, me: NodeId, view: &View) -> &[Peer] {
        if self.neighbours.1.replace(view.version) != Some(view.version) {
            let machine = view.living(me).map(|info| &info.machine);
            let near = view.living_nodes().filter(|info| Some(&info.machine) == machine);
            self.neighbours.0 = near.map(|info| info.peer).collect();
        }
        &self.neighbours.0
    }

    pub fn is_neighbour(&mut self, me: NodeId, other: Peer, view: &View) -> bool {
        self.neighbours(me, view).contains(&other)
    }

    /// This machine's tracker for the blob. A machine with a replica needs none, since the primary refers its nodes to
    /// that.
    pub fn of_machine(&mut self, me: NodeId, blob: BlobId, view: &View) -> Option<Peer> {
        let (neighbours, config) = (self.neighbours(me, view), view.shards.get(&blob.owner())?);
        let has_replica = config.holders().any(|holder| neighbours.contains(holder));
        neighbours.get((blob.owner().0 as usize).checked_rem(neighbours.len())?).copied().filter(|_| !has_replica)
    }

    /// Returns whether this node should see to it that the reader gets the blob.
    pub fn note_reader(&mut self, blob: BlobId, reader: NodeId, is_neighbour: bool) -> bool {
        let index = self.asked.iter().position(|interest| interest.blob == blob).unwrap_or_else(|| {
            self.asked.truncate(REMEMBERED_BLOBS - 1);
            self.asked.push_front(Interest { blob, readers: Vec::new(), is_popular: false });
            0
        });
        let Interest { readers, is_popular, .. } = &mut self.asked[index];
        if !*is_popular && !readers.contains(&reader) {
            readers.push(reader);
            *is_popular = readers.len() + usize::from(is_neighbour) >= POPULAR_READERS;
        }
        let writer = |blob: BlobId| blob.object().task.caller;
        let alike = self.asked.range(index..).filter(|interest| writer(interest.blob) == writer(blob));
        alike.take(1 + PRECEDENTS).any(|interest| interest.is_popular)
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{CallerId, Epoch, TaskId};

    use super::*;

    fn blob(position: u64) -> BlobId {
        TaskId { caller: CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 }, position }.blob()
    }

    #[test]
    fn a_writers_blobs_are_taken_for_popular_only_while_some_of_them_are() {
        let mut trackers = Trackers::default();
        let answers = [1, 1, 2, 3].map(|reader| trackers.note_reader(blob(0), NodeId(reader), false));
        assert_eq!(answers, [false, false, false, true]);
        let answers = [1, 2, 3, 4, 5].map(|position| trackers.note_reader(blob(position), NodeId(1), false));
        assert_eq!(answers, [true, true, true, true, false]);
    }
}
