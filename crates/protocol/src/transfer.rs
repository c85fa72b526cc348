//! How a blob's bytes get from one node to another: the source offers them, and the reader reads them piece by piece.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BlobId, Duration, Failure, NodeId, ShardId};

/// Why bytes are moved. The most urgent comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Purpose {
    /// A task, a call or a driver cannot go on without them.
    Awaited,
    /// A shard is short of a replica.
    #[default]
    Repair,
    Checkpoint,
}

impl Purpose {
    pub const ALL: [Purpose; 3] = [Purpose::Awaited, Purpose::Repair, Purpose::Checkpoint];
}

/// Names one writing of a blob, and travels with its bytes. A blob that is rebuilt has the same value but maybe not the
/// same bytes, so only pieces of one generation may be put together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BlobMessage {
    /// Asks the primary of the blob's shard for an offer, or for a referral to the relay after the first `passed`.
    Seek {
        request: BlobRequest,
        passed: u8,
    },
    /// Asks a tracker, which answers as a primary would if the blob is popular there. `lender` is the reader's.
    Ask {
        request: BlobRequest,
        lender: Option<ShardId>,
    },
    /// It is not. Ask this shard's primary, or else the blob's.
    Redirect {
        blob: BlobId,
        to: Option<ShardId>,
    },
    /// Pull from this node instead.
    Refer {
        blob: BlobId,
        to: NodeId,
        /// Others have asked for the blob too.
        is_popular: bool,
    },
    /// Asks for an offer. A node that lacks the bytes fetches them, and offers them as they come.
    Pull(BlobRequest),
    /// A relay has heard the pull, so if the bytes are slow to come it is no use asking another.
    Coming {
        blob: BlobId,
    },
    /// Answers the primary of the blob's shard, when its own bytes are gone: they are not here either.
    Lacking {
        blob: BlobId,
    },
    /// The bytes can never be had again.
    Gone {
        blob: BlobId,
        failure: Failure,
    },
    /// A pull from a node that cannot reach the primary. The relay must not be referred, or it might be to the asker.
    Fetch(BlobRequest),
    Offer(Offer),
    /// Answered by one [`Piece`], or by [`BlobMessage::Declined`].
    Read(Read),
    /// Asks what became of a read. There is no answer while its piece is queued or on its way.
    Inquire {
        read: u64,
    },
    Declined {
        read: u64,
    },
    /// Somebody has begun to wait for a blob that was moving in the background.
    Hasten {
        blob: BlobId,
    },
    /// The whole blob is on its way unasked, in one piece.
    Pushing {
        blob: BlobId,
    },
    /// The sender has been reading what it was pushed, and would like that to go on.
    RenewPushes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlobRequest {
    pub blob: BlobId,
    pub is_awaited: bool,
    /// Saves a round trip if the whole blob is there, and is declined otherwise.
    pub first: Option<Read>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub blob: BlobId,
    #[serde(rename = "edition")]
    pub generation: Generation,
    /// How much may be read. Of a whole blob this is only a guess at its size, which any piece settles.
    pub available_bytes: u64,
    pub is_whole: bool,
    /// Why the blob's shard is having it copied.
    pub purpose: Purpose,
    /// The source's window. To ask for more at once would only lengthen its queue.
    pub window_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// The reader numbers its reads, and its downloads.
    pub number: u64,
    pub download: u64,
    pub blob: BlobId,
    /// `None` takes any.
    #[serde(rename = "edition")]
    pub generation: Option<Generation>,
    pub range: Range<u64>,
    pub purpose: Purpose,
}

/// Where the pieces of one generation of a blob are gathered. Once it is completed or dropped, it is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartialBlob {
    pub download: u64,
    pub blob: BlobId,
    #[serde(rename = "edition")]
    pub generation: Generation,
}

impl PartialBlob {
    /// No reader numbers a download so high.
    const PUSHED: u64 = 1 << 63;

    /// For a piece that nobody has asked for, which its source numbers.
    pub fn pushed(number: u64, blob: BlobId, generation: Generation) -> Self {
        PartialBlob { download: Self::PUSHED | number, blob, generation }
    }

    pub fn is_pushed(&self) -> bool {
        self.download >= Self::PUSHED
    }
}

/// What precedes some of a blob's bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub read: u64,
    pub of: PartialBlob,
    /// It starts where the read does, but may be shorter.
    pub range: Range<u64>,
    /// Of the whole blob. The core leaves this to [`Piece::fit`].
    pub size_bytes: u64,
    pub purpose: Purpose,
    /// How long the read waited for the source's window, which says nothing about the reader's link.
    pub held: Duration,
    /// As in an [`Offer`].
    pub window_bytes: u64,
}

impl Piece {
    /// Whoever has the bytes calls this before sending. A blob on disk has no exact size until it has been read.
    pub fn fit(&mut self, size_bytes: u64) {
        self.size_bytes = size_bytes;
        self.range = self.range.start.min(size_bytes)..self.range.end.min(size_bytes);
    }

    pub fn length_bytes(&self) -> u64 {
        self.range.end.saturating_sub(self.range.start)
    }

    pub fn is_within_blob(&self) -> bool {
        self.range.start <= self.range.end && self.range.end <= self.size_bytes
    }

    pub fn is_last(&self) -> bool {
        self.length_bytes() > 0 && self.range.end == self.size_bytes
    }
}
