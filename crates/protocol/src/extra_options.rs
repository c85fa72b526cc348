//! What few submissions ask for: streams of results, calls that overlap, limits of their own, and being cancelled.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, ObjectId, TaskId, Value};

/// Most submissions have none, and pay nothing for those that do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtraOptions {
    /// How the worker is to run it. The core does not look inside.
    #[serde(rename = "manner")]
    pub call_options: Bytes,
    /// It yields items before its one result. See [`TaskId::link`].
    pub stream: Option<Flow>,
    /// An actor whose calls overlap, or a call that keeps none of its caller's later ones waiting for its arguments.
    pub is_concurrent: bool,
    /// How often an actor may be restarted in its whole life. Losing a machine never counts.
    pub max_restarts: Option<u32>,
    /// How often a call, or each call of an actor, is begun again after its worker has died in it.
    pub max_call_retries: Option<u32>,
    /// When the actor's last handle goes, it is given [one more step](TaskId::shutdown_hook) to clean up in.
    #[serde(rename = "says_farewell")]
    pub has_shutdown_hook: bool,
    /// An actor that has no history, no checkpoints and no finished calls. Any loss of its process, with or without its
    /// machine, uses up a restart, which runs only its constructor.
    pub keeps_no_history: bool,
    /// An actor that sends a checkpoint with each reply.
    pub saves_every_call: bool,
    /// A call that was cancelled before it could be sent. It only keeps its place in its caller's order.
    pub is_void: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flow {
    Free,
    /// The producer waits for its reader, by reading [`TaskId::receipt`]s.
    Paced,
}

/// One item of a stream, or the news that there are no more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Yield {
    /// How many items this run has yielded before.
    pub index: u32,
    pub item: Option<Value>,
    /// Of all this run's items, this one included. A re-run is checked against it.
    pub digest: Digest,
    pub fingerprint: Fingerprint,
}

/// The first bytes of one item's digest, by which a re-run knows it in any place.
pub type Fingerprint = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancel {
    pub task: TaskId,
    /// Kill the worker of a running task, rather than interrupt it.
    pub force: bool,
    /// Cancel all that it has submitted too.
    pub recursive: bool,
    /// Tells one `cancel` from the next, each of which interrupts a task. The same one may arrive several times.
    pub serial: u64,
}

impl Cancel {
    /// Set in the serials of a step, which count up from a hash, and are the same in each of its attempts.
    pub const OF_A_STEP: u64 = 1 << 63;

    /// Whether a replay is sending this again, after its step had gone on to send `later`.
    pub fn precedes(&self, later: &Cancel) -> bool {
        self.serial >= Self::OF_A_STEP && later.serial.wrapping_sub(self.serial) <= u32::MAX.into()
    }
}

impl ExtraOptions {
    /// Whether results may be held back to share a write, at the risk that a crash is blamed on the wrong step.
    pub fn allows_haste(&self) -> bool {
        let ExtraOptions { max_call_retries, has_shutdown_hook, saves_every_call, .. } = *self;
        *self == ExtraOptions { max_call_retries, has_shutdown_hook, saves_every_call, ..ExtraOptions::default() }
            && max_call_retries != Some(0)
    }
}

/// Each item has three objects. They start at 2, so that a submission's results are never followed directly by one.
const FIRST_STREAM_INDEX: u32 = 2;
const OBJECTS_PER_ITEM: u32 = 3;
/// The IDs of a few more would not fit an index.
pub const MAX_ITEMS: u32 = 1_400_000_000;

/// What an object of a submission that streams is, with the index of its item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamPart {
    Link(u32),
    Item(u32),
    Receipt(u32),
}

impl ObjectId {
    /// Only the submission's spec can tell whether it has a stream at all.
    pub fn stream_part(self) -> Option<StreamPart> {
        let offset = self.index.checked_sub(FIRST_STREAM_INDEX)?;
        let part = [StreamPart::Link, StreamPart::Item, StreamPart::Receipt][(offset % OBJECTS_PER_ITEM) as usize];
        Some(part(offset / OBJECTS_PER_ITEM))
    }
}

impl TaskId {
    /// A stream is a list of links. Each has refs to its item and to the next link, and the last has none. A reader
    /// holds only the link that it has come to, so what it has passed is collected.
    pub fn link(self, index: u32) -> ObjectId {
        self.result(FIRST_STREAM_INDEX + index * OBJECTS_PER_ITEM)
    }

    pub fn item(self, index: u32) -> ObjectId {
        self.result(self.link(index).index + 1)
    }

    /// Sealed once the reader of a paced stream has taken this item, or has gone.
    pub fn receipt(self, index: u32) -> ObjectId {
        self.result(self.link(index).index + 2)
    }
}
