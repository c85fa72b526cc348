//! A node's object store. A few bytes stand for each blob, which is enough to tell it from any other.

use bytes::Bytes;
use upwell_protocol::{BlobId, Map};

use crate::oracle::{Oracle, Promise};

#[derive(Default)]
pub struct Blobs {
    contents: Map<BlobId, Bytes>,
    /// The ticket of each write to disk that is under way.
    persisting: Map<BlobId, Vec<u64>>,
    tickets: u64,
}

impl Blobs {
    pub fn len(&self) -> usize {
        self.contents.len()
    }

    pub fn store(&mut self, blob: BlobId, bytes: Bytes) {
        self.contents.entry(blob).or_insert(bytes);
    }

    pub fn remove(&mut self, blob: BlobId) {
        self.contents.remove(&blob);
        self.persisting.remove(&blob);
    }

    /// The node may only use a blob that it was told is here.
    pub fn read(&self, blob: BlobId, purpose: &str, oracle: &mut Oracle) -> Option<Bytes> {
        let bytes = self.contents.get(&blob).cloned();
        if bytes.is_none() {
            oracle.flag(Promise::Contract, format!("a node tried to {purpose} {blob:?}, which it does not have"));
        }
        bytes
    }

    pub fn begin_persisting(&mut self, blob: BlobId) -> u64 {
        self.tickets += 1;
        self.persisting.entry(blob).or_default().push(self.tickets);
        self.tickets
    }

    /// `None` if the blob was removed since the write began.
    pub fn end_persisting(&mut self, blob: BlobId, ticket: u64) -> Option<Bytes> {
        self.persisting.get(&blob).filter(|tickets| tickets.contains(&ticket))?;
        self.contents.get(&blob).cloned()
    }
}
