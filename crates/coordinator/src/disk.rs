//! The coordinator's one file.

use std::{net::SocketAddr, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::coordination::{ClusterId, Proposal, State};
use upwell_protocol::{DiskOp, Files, codec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const FILE: &str = "cluster";

/// What a node remembers. It holds no Raft term or vote, because a seat ends with its process.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub cluster: ClusterId,
    /// Where to look for the cluster after a restart.
    pub contacts: Vec<SocketAddr>,
    /// Kept only by nodes that have ever had a seat.
    pub state: Option<Arc<State>>,
    pub accepted: Option<Proposal>,
}

impl Record {
    /// A damaged file counts as none.
    pub fn read(files: &Files) -> Option<Record> {
        let ((sum, body), _): ((u64, Bytes), _) = codec::decode_first(files.get(FILE)?).ok()?;
        (sum == checksum(&body)).then(|| codec::decode(&body).ok())?
    }

    pub fn write(&self) -> DiskOp {
        let body = Bytes::from(codec::encode(self));
        DiskOp::Replace { file: FILE.to_owned(), bytes: codec::encode(&(checksum(&body), body)).into() }
    }
}

fn checksum(body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, codec::FORMAT_VERSION.into())
}
