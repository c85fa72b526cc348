//! What programs pass to each other.

use serde::{Deserialize, Serialize};
use upwell_protocol::{Digest, Failure, ObjectId, codec};
use xxhash_rust::xxh3::xxh3_128;

use super::FunctionId;

/// The size that every blob is said to have.
pub const BLOB_BYTES: u64 = 1 << 20;

/// The meaning of a value, whether it travels inline or as a blob.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Datum {
    pub number: u64,
    pub inner: Option<ObjectId>,
}

pub type Outcome = Result<Datum, Failure>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arguments {
    pub function: FunctionId,
    /// Stands for the submission as the user sees it. An attempt that has learnt the same things makes the same token
    /// at the same place, whatever IDs it is given, and nothing else ever makes it.
    pub token: u64,
    /// For a call: the token of this caller's previous call to the same actor.
    pub follows: Option<u64>,
}

pub fn digest_of(meaning: &impl Serialize) -> Digest {
    Digest(xxh3_128(&codec::encode(meaning)).to_le_bytes())
}
