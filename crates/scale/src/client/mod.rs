//! Drivers and workers. A word stands for each value, which is enough to tell a right answer from a wrong one.

mod caller;
mod port;
mod process;
mod thread;

use bytes::Bytes;
use upwell_protocol::session::{Reply, Request};
use upwell_protocol::{BlobId, ObjectId, Value};

pub use self::port::{Order, Port, Watch};
pub use self::process::Process;

const SMALL_LIMIT_BYTES: u64 = 2 << 20;
const STAND_IN_BYTES: usize = 16;

/// A payload: what it means, and how large it would be.
#[derive(Clone, Copy, Debug, Default)]
pub struct Content {
    pub word: u64,
    pub size_bytes: u64,
}

impl Content {
    /// The runtime lets such a blob pass larger ones, on the network and on the way to disk.
    pub fn is_small(self) -> bool {
        self.size_bytes <= SMALL_LIMIT_BYTES
    }

    /// What a session is given in place of a blob's bytes.
    fn stand_in(self) -> Bytes {
        [self.word.to_le_bytes(), self.size_bytes.to_le_bytes()].concat().into()
    }

    /// Of an inline payload, which is its word and then zeros, or else of a stand-in.
    fn of(bytes: &[u8]) -> Self {
        let stated_bytes = if bytes.len() == STAND_IN_BYTES { word_of(&bytes[8..]) } else { 0 };
        Content { word: word_of(bytes), size_bytes: stated_bytes.max(bytes.len() as u64) }
    }
}

/// A value, as a program sees it.
#[derive(Clone, Debug, Default)]
pub struct Datum {
    pub word: u64,
    pub size_bytes: u64,
    pub refs: Vec<ObjectId>,
}

impl From<u64> for Datum {
    fn from(word: u64) -> Self {
        Datum { word, ..Datum::default() }
    }
}

pub enum Upload {
    Blob(BlobId, Content),
    Request(Request),
}

pub struct Delivery {
    pub reply: Reply,
    pub pins: Vec<(BlobId, Content)>,
}

impl Delivery {
    /// The reply's values, as a session takes them.
    fn values(&self) -> Vec<upwell_session::Delivery> {
        use upwell_session::Delivery;
        let lent = |value: &Value| self.pins.iter().find(|(id, _)| value.blob().is_some_and(|blob| blob.id == *id));
        let blob = |value| Delivery::of_blob(value, lent(value).map(|(_, it)| *it).unwrap_or_default().stand_in());
        self.reply.values().map(|value| Delivery::inline(value).unwrap_or_else(|| blob(value))).collect()
    }
}

/// The first eight bytes, with zeros for any that are lacking.
pub fn word_of(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0)))
}

/// No scenario has a fault that excuses a failure, so one is a wrong answer.
fn unpack(value: upwell_session::Delivery, wrong: &mut Vec<String>) -> Datum {
    let body = value.body.inspect_err(|failure| wrong.push(format!("a read failed: {failure}")));
    let Content { word, size_bytes } = Content::of(&body.unwrap_or_default());
    Datum { word, size_bytes, refs: value.refs }
}
