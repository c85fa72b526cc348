//! The frames on a real connection. They wrap the core's messages with what only the runtime knows: where bytes are.
//!
//! A frame is its length, as four little-endian bytes, and then its encoding. Between machines frames travel in TLS.
//! A client on the node's own machine uses its Unix socket, whose very first byte carries the descriptor of the
//! node's shared memory.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::debug::{Finding, Inquiry};
use crate::session::{Reply, Request};
use crate::watch::{Observation, Query};
use crate::{BlobId, CallerId, Command, Peer, Status, Variables};

/// The first frame on every connection, from the side that opened it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Hello {
    /// Answered in kind. [`crate::Message`]s then follow, in both directions.
    Node(Peer),
    /// [`ClientFrame`]s follow, and [`NodeFrame`]s come back. `resume` is set by a driver that has been here before.
    Driver { resume: Option<CallerId> },
    /// As for a driver. Only on the Unix socket, from a process that was asked for with these variables.
    Worker(Variables),
    /// Answered by one [`NodeFrame::Status`]. A large cluster's view is large, so it is left out unless it is later.
    Status { view_after: u64 },
    /// Answered like [`Hello::Status`]. Later statuses show what came of it.
    Command(Command),
    /// From another node, and answered in kind. Pieces of blobs then follow, and a byte comes back for each.
    Blobs,
    /// Answered by one [`NodeFrame::Observation`].
    Watch(Box<Query>),
    /// Answered by one [`NodeFrame::Finding`].
    Debug(Box<Inquiry>),
    /// To a voter, for a node that is too busy to answer it. Nothing follows.
    Busy(Peer),
    /// Answered by one byte. From then on the socket itself is as one to the node at this address.
    Relay(SocketAddr),
}

/// Part of a blob. The chunks of one blob come in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub blob: BlobId,
    pub size_bytes: u64,
    pub offset: u64,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClientFrame {
    Request(Request),
    /// Asks for room in shared memory, and is answered by [`NodeFrame::Allocated`].
    Allocate {
        blob: BlobId,
        size_bytes: u64,
    },
    /// The room is filled, and a request may now name the blob.
    Written(BlobId),
    /// How a blob is written without shared memory.
    Chunk(Chunk),
    /// Ends one loan made by [`NodeFrame::Lent`].
    Return(BlobId),
    /// The driver is done. A Unix socket that closes says the same; a TCP connection that closes says nothing.
    Goodbye,
    /// Answered by [`NodeFrame::Contacts`], and again whenever those change.
    FollowContacts,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly all are replies, which a box would cost an allocation each")]
pub enum NodeFrame {
    /// Each blob in the reply comes just before it, once for each time that it appears, as a loan or as chunks.
    Reply(Reply),
    /// The bytes stay at this place in shared memory until the loan is returned or the session ends.
    Lent {
        blob: BlobId,
        offset: u64,
        size_bytes: u64,
    },
    Chunk(Chunk),
    /// `None` if no room can be made: send chunks instead.
    Allocated {
        blob: BlobId,
        offset: Option<u64>,
    },
    /// `socket` is where a client on the same machine should connect instead.
    Status {
        status: Box<Status>,
        socket: String,
    },
    Observation(Box<Observation>),
    Finding(Finding),
    /// The next of the [payloads](Reply::payloads_mut) of a reply that is too long for one frame, and comes without
    /// any.
    Payloads(Vec<Bytes>),
    /// See [`crate::View::contacts`].
    Contacts(Vec<SocketAddr>),
}
