//! Drivers and workers. A word stands for each value, which is enough to tell a right answer from a wrong one.

mod caller;
mod children;
mod hotline;
mod port;
mod process;
mod thread;

use upwell_protocol::session::{Reply, Request};
use upwell_protocol::{BlobId, Body, ObjectId, Value};

pub use self::hotline::End;
pub use self::port::{Order, Port, Watch};
pub use self::process::Process;

const SMALL_LIMIT_BYTES: u64 = 2 << 20;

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
    pub loans: Vec<(BlobId, Content)>,
}

/// The first eight bytes, with zeros for any that are lacking.
pub fn word_of(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0)))
}

/// No scenario has a fault that excuses a failure, so one is a wrong answer.
fn unpack(value: &Value, loans: &[(BlobId, Content)], wrong: &mut Vec<String>) -> Datum {
    let Content { word, size_bytes } = match &value.body {
        Body::Inline(bytes) => Content { word: word_of(bytes), size_bytes: bytes.len() as u64 },
        Body::Blob(blob) => loans.iter().find(|(id, _)| *id == blob.id).map(|(_, it)| *it).unwrap_or_default(),
        Body::Failure(failure) => {
            wrong.push(format!("a read failed: {failure}"));
            Content::default()
        }
    };
    Datum { word, size_bytes, refs: value.refs.clone() }
}
