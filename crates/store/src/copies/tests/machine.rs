//! What a node does around its copies, with tables that are just enough to tell whether a log has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::{BlobId, Epoch, Lsn, Peer, codec};
use upwell_protocol::{ShardId, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::disk::Disk;
use crate::copies::Copies;

#[derive(Serialize, Deserialize)]
pub enum Record {
    Filler(u64, Vec<u8>),
    Name(BlobId),
    Free(BlobId),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tables {
    pub lsn: Lsn,
    /// Of every record so far.
    pub digest: u64,
    pub blobs: BTreeSet<BlobId>,
    /// Makes a snapshot take several chunks.
    ballast: Vec<u8>,
}

/// A shard that this machine believes itself to lead.
pub struct Led {
    pub epoch: Epoch,
    pub tables: Tables,
    /// The digest after each record since the snapshot that it was promoted with.
    pub digests: BTreeMap<Lsn, u64>,
    pub saved: Option<Lsn>,
    pub replicated: Lsn,
    pub freed: Vec<(Lsn, BlobId)>,
    pub copying: BTreeSet<BlobId>,
}

impl Led {
    pub fn new(epoch: Epoch, snapshot: Option<Bytes>, batches: &[Bytes]) -> Self {
        let tables: Tables = snapshot.map(|bytes| codec::decode(&bytes).unwrap()).unwrap_or_default();
        let digests = BTreeMap::from([(tables.lsn, tables.digest)]);
        let mut led = Self {
            epoch,
            tables,
            digests,
            saved: None,
            replicated: Lsn(0),
            freed: Vec::new(),
            copying: BTreeSet::new(),
        };
        for mut rest in batches.iter().map(|batch| &batch[..]) {
            while !rest.is_empty() {
                let record;
                (record, rest) = codec::decode_first(rest).unwrap();
                led.apply(&record);
            }
        }
        led
    }

    pub fn apply(&mut self, record: &Record) {
        let tables = &mut self.tables;
        tables.lsn.0 += 1;
        tables.digest = xxh3_64_with_seed(&codec::encode(record), tables.digest);
        match record {
            Record::Filler(_, bytes) => tables.ballast = bytes.repeat(20),
            Record::Name(blob) => assert!(tables.blobs.insert(*blob)),
            Record::Free(blob) => assert!(tables.blobs.remove(blob)),
        }
        self.digests.insert(tables.lsn, tables.digest);
    }
}

pub struct Machine {
    pub me: Peer,
    /// `None` while it is down.
    pub copies: Option<Copies>,
    pub disk: Disk,
    pub view_version: u64,
    pub led: BTreeMap<ShardId, Led>,
    pub fetching: BTreeMap<BlobId, Option<SocketAddr>>,
    pub paused_until: Time,
    pub disk_hung: bool,
    /// What each sync takes, beyond the usual.
    pub sync_us: u64,
    pub cut_off: bool,
    /// Blobs that it has are slow to leave it, though all else is not.
    pub slow_to_send: bool,
    pub must_restart: bool,
}

impl Machine {
    pub fn new(me: Peer, copies: Option<Copies>, disk: Disk) -> Self {
        let (led, fetching, paused_until, disk_hung, cut_off, slow_to_send) = Default::default();
        Self {
            me,
            copies,
            disk,
            view_version: 0,
            led,
            fetching,
            paused_until,
            disk_hung,
            sync_us: 0,
            cut_off,
            slow_to_send,
            must_restart: false,
        }
    }

    pub fn append(&mut self, now: Time, shard: ShardId, record: &Record) -> Lsn {
        let (copies, led) = (self.copies.as_mut().unwrap(), self.led.get_mut(&shard).unwrap());
        led.apply(record);
        assert_eq!(copies.append(shard, record), led.tables.lsn);
        if copies.wants_snapshot(shard) {
            copies.snapshot(now, shard, None, codec::encode(&led.tables).into());
        }
        led.tables.lsn
    }
}
