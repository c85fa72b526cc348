//! All that passes between a session and whatever drives it.

use bytes::Bytes;
use upwell_protocol::session::{InputStream, Op, Request};
use upwell_protocol::{BlobId, Body, Failure, Fingerprint, ObjectId, TaskId, Value};

#[derive(Clone, Debug)]
pub enum Output {
    /// Queue this for the node, after its blobs. Without a connection drop it: the session repeats what it must.
    Request(Request, Vec<Staged>),
    /// Write what is queued.
    Write(Urgency),
    /// Read the connection, although no thread may be waiting for anything.
    Read,
    /// A step that has begun is cancelled.
    Interrupt(TaskId),
    /// As [`upwell_protocol::session::Reply::OfferEviction`].
    OfferEviction(u64),
    /// As [`upwell_protocol::session::Reply::Carrier`].
    Carrier { value: ObjectId, actors: Vec<ObjectId> },
    /// A warning has come, which the user should see before any later result.
    Warned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Now,
    /// It may wait a moment to share a write with the next request.
    Soon,
}

/// A blob that is ready to be named in a request.
#[derive(Clone, Debug)]
pub struct Staged {
    pub id: BlobId,
    /// It has been written to the shared memory of the connection with this number.
    pub placed_in: Option<u64>,
    /// Present if it was not placed, or may have to be sent to another node.
    pub bytes: Option<Bytes>,
}

/// A value with its bytes at hand, still to be opened.
#[derive(Clone, Debug)]
pub struct Delivery {
    pub body: Result<Bytes, Failure>,
    pub refs: Vec<ObjectId>,
    pub is_error: bool,
}

impl Delivery {
    /// `None` for a blob, whose bytes only the connection has.
    pub fn inline(value: &Value) -> Option<Self> {
        let body = match &value.body {
            Body::Inline(bytes) => Ok(bytes.clone()),
            Body::Failure(failure) => Err(failure.clone()),
            Body::Blob(_) => return None,
        };
        Some(Delivery { body, refs: value.refs.clone(), is_error: value.is_error })
    }

    pub fn of_blob(value: &Value, bytes: Bytes) -> Self {
        Delivery { body: Ok(bytes), refs: value.refs.clone(), is_error: value.is_error }
    }

    pub fn plain(bytes: Bytes) -> Self {
        Delivery { body: Ok(bytes), refs: Vec::new(), is_error: false }
    }
}

/// Why a session cannot go on with its connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The node has ended it for this reason, and it is not to come back.
    Terminated(String),
    /// The node no longer serves it.
    Displaced,
    /// The shard has forgotten a request that it had saved.
    LeaseExpired,
}

/// What a worker's steps read from clocks and the like. The session decides when that enters the log.
pub trait RecordedInputs: Default {
    fn become_actor(&mut self, _is_concurrent: bool) {}

    fn handle_replay(
        &mut self,
        _step: TaskId,
        _past: &[u8],
        _has_history: bool,
        _yielded: u32,
        _items: Vec<(u32, Fingerprint)>,
    ) {
    }

    fn show_marker(&mut self, _step: TaskId) {}

    fn handle_caught_up(&mut self, _step: TaskId, _has_diverged: bool) {}

    fn handle_difference(&mut self) {}

    /// What must enter the log before this request does, by step.
    fn take_ahead_of(&mut self, _within: Option<TaskId>, _: impl Fn() -> InputStream, _: &Op) -> Vec<(TaskId, Bytes)> {
        Vec::new()
    }

    /// The puts that must go ahead of the step's next piece, which names them.
    fn take_contents(&mut self, _step: TaskId) -> Vec<(Op, Staged)> {
        Vec::new()
    }

    fn forget(&mut self, _step: TaskId) {}

    /// The process has been restored in the middle of these steps, and has nothing of them to repeat.
    fn go_on_from_output_snapshot(&mut self, _begun: &[TaskId]) {}
}

/// For programs that record nothing.
#[derive(Clone, Default)]
pub struct NoInputs;

impl RecordedInputs for NoInputs {}
