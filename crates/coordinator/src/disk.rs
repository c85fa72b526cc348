//! The coordinator's one file.

use std::{net::SocketAddr, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::coordination::{Ballot, ClusterId, Proposal, RecoveryHistory, Rival, State};
use upwell_protocol::{DiskOp, Files, codec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const FILE: &str = "cluster";

/// What a node remembers. It holds no Raft term or vote, because a voter slot ends with its process.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub cluster: ClusterId,
    #[serde(rename = "ancestry")]
    pub recovery_history: RecoveryHistory,
    /// Where to look for the cluster after a restart.
    pub contacts: Vec<SocketAddr>,
    /// Kept only by nodes that have ever had a voter slot.
    pub state: Option<Arc<State>>,
    pub accepted: Option<Proposal>,
    pub promised: Option<Ballot>,
    #[serde(with = "codec::appended")]
    pub caveats: Caveats,
}

/// Why the rest of a record is not to be relied on.
#[derive(Default, Serialize, Deserialize)]
pub struct Caveats {
    /// The node began with an empty disk, and has only been told all this since.
    pub was_emptied: bool,
    pub rivals: Vec<Rival>,
}

impl Record {
    pub fn without_state(
        cluster: ClusterId,
        recovery_history: RecoveryHistory,
        contact: SocketAddr,
        caveats: Caveats,
    ) -> Self {
        Record {
            cluster,
            recovery_history,
            contacts: vec![contact],
            state: None,
            accepted: None,
            promised: None,
            caveats,
        }
    }

    /// The file has the record twice, since a node that is alone has nobody to learn it from again.
    pub fn read(files: &Files) -> Option<Record> {
        let file = files.get(FILE)?;
        [0, file.len() / 2].into_iter().find_map(|start| {
            let ((sum, body), _): ((u64, Bytes), _) = codec::decode_first(&file[start..]).ok()?;
            (sum == checksum(&body)).then(|| codec::decode(&body).ok())?
        })
    }

    pub fn write(&self) -> DiskOp {
        DiskOp::Replace { file: FILE.to_owned(), bytes: self.encode() }
    }

    pub fn to_files(&self) -> Files {
        Files::from([(FILE.to_owned(), self.encode())])
    }

    fn encode(&self) -> Bytes {
        let body = Bytes::from(codec::encode(self));
        codec::encode(&(checksum(&body), body)).repeat(2).into()
    }
}

fn checksum(body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, codec::CHECKSUM_SEED)
}
