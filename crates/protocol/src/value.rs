//! Results, and the ways in which the engine itself can fail to produce one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BlobId, NodeId, ObjectId};

/// Anything larger travels as a [`Blob`], outside the log.
pub const INLINE_LIMIT_BYTES: usize = 32 << 10;

/// A hash of what some data means: equal values have equal digests, even if their pickles differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// Of just these bytes, whatever they mean.
    pub fn of(bytes: &[u8]) -> Self {
        Digest(xxhash_rust::xxh3::xxh3_128(bytes).to_le_bytes())
    }
}

/// A large payload, as the core knows it. Only the runtime touches its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    pub id: BlobId,
    pub size_bytes: u64,
    pub digest: Digest,
    /// What recomputing the bytes from lineage would cost, or 0 if they are copied. Clients leave it at 0.
    pub rebuild_us: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    pub body: Body,
    /// The refs and actor handles inside the body. They live as long as this value does.
    pub refs: Vec<ObjectId>,
    /// Reading it raises: it is a failure, or its client says that it is an exception.
    pub is_error: bool,
}

/// The core never looks inside a payload. An exception raised by user code is a payload too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Inline(Bytes),
    Blob(Blob),
    Failure(Failure),
}

/// A final answer that is not the user's own. Nothing that a retry might cure is ever one of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("the worker running {function} died {crashes} time(s); its output, as in `upwell logs`, says of what")]
    WorkerCrashed { function: String, crashes: u32 },
    #[error("the actor {class} is dead: {reason}")]
    ActorDied { class: String, reason: String },
    #[error("{function} did something different when it was run again, so it is not deterministic")]
    Diverged { function: String },
    #[error("this ID has expired: nothing held it any longer, or it belongs to another cluster")]
    Expired,
    #[error("{function} cannot be scheduled: {reason}")]
    Unschedulable { function: String, reason: String, is_actor: bool },
    #[error("the placement group of {function} was removed")]
    GroupRemoved { function: String, is_actor: bool },
    #[error("the name {0:?} is taken by a living actor")]
    NameTaken(String),
    #[error("no living actor has the name {0:?}")]
    NameUnknown(String),
    #[error("every copy of the data that this depends on is gone for good")]
    Lost,
    #[error(
        "the actor's worker died {crashes} time(s) in {function}; the actor goes on as if it had not been called, or keeps what others have seen of it"
    )]
    CallCrashed { function: String, crashes: u32 },
    #[error("{function} was cancelled")]
    Cancelled { function: String },
    #[error("{function} was cancelled by force, and its worker was killed")]
    Aborted { function: String },
    #[error(
        "{function} yielded something different when it was run again, so its stream ends here. Unless it is \
         deterministic, on_divergence=\"warn\" has it go on regardless, with the two runs mixed"
    )]
    StreamDiverged { function: String },
    #[error("the actor {class} lost its process, and starts again from its constructor; {function} may have run")]
    ActorRestarted { class: String, function: String },
    /// Or else it is [`Failure::obstructed`], since the engine in an old image could not read a new variant.
    #[error("{function} {}{difference}", if self.is_obstructed() { "" } else { "was run again after a failure, and " })]
    ReplayDiffered { function: String, difference: String },
    #[error(
        "there is no room for {size_bytes} more bytes: the disk of node {node} has {free_mb} MB free, which it keeps \
         for checkpoints and its log. Drop refs that are no longer needed, or give it a larger disk"
    )]
    OutOfDisk { node: NodeId, size_bytes: u64, free_mb: u64 },
}

impl Failure {
    /// The reason with which a ping is turned away while its sender's hold on the actor does not count yet.
    pub const MAY_BE_ENDING: &str = "it may be ending";

    const OBSTRUCTED: &str = "needs an output snapshot, and can have none";

    /// For a step that has been stopped ahead of an output which no replay could repeat.
    pub fn obstructed(function: String, reason: &str) -> Self {
        let cure = "Remove that obstacle, or give it on_divergence=\"warn\" to go on without one.";
        Failure::ReplayDiffered { function, difference: format!("{}, since {reason}. {cure}", Self::OBSTRUCTED) }
    }

    pub fn is_obstructed(&self) -> bool {
        matches!(self, Failure::ReplayDiffered { difference, .. } if difference.starts_with(Self::OBSTRUCTED))
    }

    /// For a blob that cannot be had: its re-runs have kept failing, but a later one may not.
    pub fn may_pass(&self) -> bool {
        matches!(self, Failure::ReplayDiffered { .. }) && !self.is_obstructed()
    }
}

impl Value {
    pub fn inline(bytes: impl Into<Bytes>) -> Self {
        Value { body: Body::Inline(bytes.into()), refs: Vec::new(), is_error: false }
    }

    /// The result of a submission that has nothing to say but that it is done.
    pub fn done() -> Self {
        Value::inline(Bytes::new())
    }

    pub fn blob(&self) -> Option<&Blob> {
        if let Body::Blob(blob) = &self.body { Some(blob) } else { None }
    }

    pub fn inline_bytes(&self) -> usize {
        if let Body::Inline(bytes) = &self.body { bytes.len() } else { 0 }
    }

    pub fn size_bytes(&self) -> u64 {
        self.blob().map_or(self.inline_bytes() as u64, |blob| blob.size_bytes)
    }

    /// Every object that must live while this value does.
    pub fn holds(&self) -> impl Iterator<Item = ObjectId> {
        self.refs.iter().copied().chain(self.blob().map(|blob| blob.id.object()))
    }
}

impl From<Failure> for Value {
    fn from(failure: Failure) -> Self {
        Value { body: Body::Failure(failure), refs: Vec::new(), is_error: true }
    }
}
