//! A node's object store. A few bytes stand for each blob, which is enough to tell it from any other.

use bytes::Bytes;
use rangemap::RangeSet;
use upwell_protocol::{BlobId, Map, PartialBlob, Piece};

use crate::context::HostIncarnation;
use crate::oracle::{Oracle, Promise};
use crate::workload::BLOB_BYTES;

/// Real bytes may differ each time that a blob is written, so these remember which time it was.
#[derive(Clone, Debug, PartialEq)]
pub struct Content {
    bytes: Bytes,
    writing: (HostIncarnation, u64),
}

#[derive(Default)]
pub struct Blobs {
    contents: Map<BlobId, Content>,
    /// With the parts that have come.
    partials: Map<PartialBlob, (Content, RangeSet<u64>)>,
    /// The ticket of each write to disk that is under way.
    persisting: Map<BlobId, Vec<u64>>,
    tickets: u64,
}

impl Blobs {
    pub fn len(&self) -> usize {
        self.contents.len() + self.partials.len()
    }

    pub fn store(&mut self, blob: BlobId, bytes: Bytes, incarnation: HostIncarnation) {
        self.tickets += 1;
        self.contents.entry(blob).or_insert(Content { bytes, writing: (incarnation, self.tickets) });
    }

    pub fn store_piece(&mut self, piece: &Piece, content: Content, oracle: &mut Oracle) {
        let (known, parts) = self.partials.entry(piece.of).or_insert_with(|| (content.clone(), RangeSet::new()));
        if *known != content {
            oracle.flag(Promise::Contract, format!("pieces of two writings were mixed in {:?}", piece.of));
        }
        parts.extend(Some(piece.range.clone()).filter(|range| !range.is_empty()));
    }

    /// The node may only send bytes that it was told are here.
    pub fn read_piece(&self, from: Option<PartialBlob>, piece: &Piece, oracle: &mut Oracle) -> Option<Content> {
        let content = match from {
            Some(partial) => self
                .partials
                .get(&partial)
                .filter(|(_, parts)| parts.gaps(&piece.range).next().is_none())
                .map(|it| &it.0),
            None => self.contents.get(&piece.of.blob),
        };
        if content.is_none() {
            oracle.flag(Promise::Contract, format!("a node tried to send {piece:?}, which it does not have"));
        }
        content.cloned()
    }

    pub fn complete(&mut self, partial: PartialBlob, oracle: &mut Oracle) {
        match self.partials.remove(&partial) {
            Some((content, parts)) if parts.get(&0) == Some(&(0..BLOB_BYTES)) => {
                self.contents.insert(partial.blob, content);
            }
            _ => oracle.flag(Promise::Contract, format!("a node completed {partial:?}, which has gaps")),
        }
    }

    pub fn drop_partial(&mut self, partial: PartialBlob) {
        self.partials.remove(&partial);
    }

    pub fn remove(&mut self, blob: BlobId) {
        self.contents.remove(&blob);
        self.persisting.remove(&blob);
    }

    /// The node may only use a blob that it was told is here.
    pub fn read(&self, blob: BlobId, purpose: &str, oracle: &mut Oracle) -> Option<Bytes> {
        let bytes = self.contents.get(&blob).map(|content| content.bytes.clone());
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
        self.contents.get(&blob).map(|content| content.bytes.clone())
    }
}
