//! What lies under a checksum on disk: a shard's records and snapshots, and the coordinator's file.

use bytes::Bytes;
use upwell_coordinator::Coordinator;
use upwell_protocol::{Files, Incarnation, NodeId, NodeInfo, Peer, Resources, Time, codec};
use upwell_store::tables::{Envelope, Record, Tables, WorkItem};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::encoding::{assert_round_trip, assert_round_trip_in_any_order};

pub const BATCH: u8 = 0;
pub const SNAPSHOT: u8 = 1;
pub const SHARD_MESSAGE: u8 = 2;
/// A long queue's work items stay encoded inside a snapshot.
pub const ENCODED_WORK_ITEM: u8 = 3;

pub(crate) fn check_records(input: &[u8]) -> bool {
    match input {
        [BATCH, bytes @ ..] => check_batch(bytes),
        [SNAPSHOT, bytes @ ..] => check_snapshot(bytes),
        [SHARD_MESSAGE, bytes @ ..] => check_shard_message(bytes),
        [ENCODED_WORK_ITEM, bytes @ ..] => {
            codec::decode::<WorkItem>(bytes).inspect(assert_round_trip_in_any_order).is_ok()
        }
        _ => false,
    }
}

/// The records are not applied: the tables assert that a log is one that a primary could have written.
pub(crate) fn check_batch(mut batch: &[u8]) -> bool {
    while let Ok((record, rest)) = codec::decode_first::<Record>(batch) {
        assert_round_trip(&record);
        if let Record::ShardMessage { envelope, .. } = record {
            check_shard_message(&envelope);
        }
        batch = rest;
    }
    batch.is_empty()
}

pub(crate) fn check_snapshot(bytes: &[u8]) -> bool {
    codec::decode::<Tables>(bytes).inspect(assert_round_trip_in_any_order).is_ok()
}

pub(crate) fn check_shard_message(bytes: &[u8]) -> bool {
    codec::decode::<Envelope>(bytes).inspect(assert_round_trip_in_any_order).is_ok()
}

/// Starts a coordinator on the input as its file, and again on the input as the body under a right checksum.
pub(crate) fn check_voter(input: &[u8]) -> bool {
    let body = Bytes::copy_from_slice(input);
    let checksum = xxh3_64_with_seed(input, codec::CHECKSUM_SEED);
    remembers_contacts(body.clone()) | remembers_contacts(codec::encode(&(checksum, body)).into())
}

/// A node that was given no contacts has nobody to call, unless it has read its file.
fn remembers_contacts(file: Bytes) -> bool {
    let (machine, rack, labels) = Default::default();
    let info = NodeInfo { peer: peer(), machine, rack, resources: Resources::cpus(1), labels };
    let (files, now, mut events) = (Files::from([("cluster".to_owned(), file)]), Time::default(), Vec::new());
    Coordinator::new(info, None, Vec::new(), files, Default::default(), 0, now).poll(now, &mut events);
    !events.is_empty()
}

pub fn peer() -> Peer {
    Peer { node: NodeId(0), incarnation: Incarnation(1), address: ([127, 0, 0, 1], 7733).into() }
}
