//! How a node that has restarted knows that its disk has lost nothing.
//!
//! No disk can show that it is not an old copy. So before a node vouches for anything, it notes how far its disk goes
//! in its machine's memory, where no copy of the disk has it. An incarnation that finds these *watermarks*, and a disk
//! that reaches them, has all that its *forebears* had. After the machine has restarted there are none, and nothing is
//! known.

use std::{collections::BTreeMap, net::SocketAddr};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_coordinator::DiskRecord;
use upwell_protocol::{DiskOp, Files, Incarnation, NodeId, ShardId, View, codec};
use upwell_protocol::{coordination::ClusterId, replication::Position};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const INCARNATIONS_KEPT: usize = 64;
const CONTACTS_KEPT: usize = 8;

#[derive(Default, Serialize, Deserialize)]
pub struct Watermarks {
    /// The forebears, and last the present incarnation.
    #[serde(rename = "lives")]
    incarnations: Vec<Incarnation>,
    copies: BTreeMap<ShardId, Position>,
    /// The checksum of the coordinator's file as it was last synced and of each later write, with its sync's ticket.
    records: Vec<(u64, u64)>,
    /// Other nodes of its last view, and their cluster.
    contacts: Vec<SocketAddr>,
    cluster: Option<ClusterId>,
    /// An incarnation has found its disk short of the watermarks, and none has had a view since.
    is_behind: bool,
}

impl Watermarks {
    /// `copies` are how far those on the disk go.
    pub fn new(me: Incarnation, left: &[u8], copies: BTreeMap<ShardId, Position>, coordinator: &Files) -> Self {
        let left = Self::decode(left).unwrap_or_default();
        let records = Vec::from_iter(coordinator.values().map(|file| (xxh3_64(file), 0)));
        let is_reached = left.copies.iter().all(|(shard, mark)| copies.get(shard) >= Some(mark))
            && left.records.iter().any(|(mark, _)| records.iter().any(|(found, _)| found == mark));
        let mut incarnations = if is_reached { left.incarnations } else { Vec::new() };
        incarnations.push(me);
        incarnations.drain(..incarnations.len().saturating_sub(INCARNATIONS_KEPT));
        let cluster = DiskRecord::read(coordinator).map(|record| record.cluster);
        let contacts = if cluster == left.cluster { left.contacts } else { Vec::new() };
        Watermarks { incarnations, copies, records, contacts, cluster, is_behind: left.is_behind || !is_reached }
    }

    /// Those that a founder must hear from first, as its disk may be from before they joined.
    pub fn contacts(&self) -> &[SocketAddr] {
        if self.is_behind { &self.contacts } else { &[] }
    }

    pub fn note_view(&mut self, me: NodeId, cluster: Option<ClusterId>, view: &View) {
        (self.cluster, self.is_behind) = (cluster, false);
        let others = view.living_nodes().map(|info| info.peer).filter(|peer| peer.node != me);
        self.contacts = others.take(CONTACTS_KEPT).map(|peer| peer.address).collect();
    }

    pub fn incarnations(&self) -> &[Incarnation] {
        &self.incarnations
    }

    /// `None` if the copy has been given up.
    pub fn note_copy(&mut self, shard: ShardId, reach: Option<Position>) {
        match reach {
            Some(reach) => self.copies.insert(shard, reach),
            None => self.copies.remove(&shard),
        };
    }

    pub fn note_coordinator_op(&mut self, op: &DiskOp) {
        match (op, self.records.last_mut()) {
            (DiskOp::Replace { bytes, .. }, _) => self.records.push((xxh3_64(bytes), u64::MAX)),
            (DiskOp::Sync { ticket }, Some((_, awaited))) => *awaited = *ticket,
            _ => {}
        }
    }

    pub fn note_coordinator_synced(&mut self, ticket: u64) {
        self.records.retain(|(_, awaited)| *awaited >= ticket);
    }

    pub fn encode(&self) -> Bytes {
        let body = Bytes::from(codec::encode(self));
        codec::encode(&(checksum(&body), body)).into()
    }

    /// The end of a longer one may follow.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let ((sum, body), _): ((u64, Bytes), _) = codec::decode_first(bytes).ok()?;
        (sum == checksum(&body)).then(|| codec::decode(&body).ok())?
    }
}

fn checksum(body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, codec::CHECKSUM_SEED)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start(incarnation: u64, left: &Watermarks, index: u64, record: &'static str) -> Watermarks {
        let copies = [(ShardId(0), Position { index, ..Position::ORIGIN })].into();
        Watermarks::new(
            Incarnation(incarnation),
            &left.encode(),
            copies,
            &[("cluster".to_owned(), record.into())].into(),
        )
    }

    #[test]
    fn an_incarnation_has_forebears_only_if_its_disk_has_all_that_they_vouched_for() {
        let mut first = start(1, &Watermarks::default(), 5, "a");
        for op in [DiskOp::Replace { file: "cluster".into(), bytes: "b".into() }, DiskOp::Sync { ticket: 1 }] {
            first.note_coordinator_op(&op);
        }
        let incarnations = |left: &Watermarks, index, record| start(2, left, index, record).incarnations().len();
        assert_eq!(
            [incarnations(&first, 5, "a"), incarnations(&first, 6, "b"), incarnations(&first, 4, "b")],
            [2, 2, 1]
        );
        first.note_coordinator_synced(1);
        assert_eq!([incarnations(&first, 5, "a"), incarnations(&first, 5, "b")], [1, 2]);
        assert_eq!(incarnations(&start(3, &first, 5, "b"), 5, "b"), 3);
        assert_eq!(start(4, &start(3, &first, 4, "b"), 5, "b").incarnations(), [3, 4].map(Incarnation));
    }
}
