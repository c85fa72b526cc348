//! The blobs of one shard that the node holds for its copy.

use std::net::SocketAddr;

use upwell_protocol::{BlobId, Map};

use super::Event;

#[derive(Clone, Copy, PartialEq)]
enum Holding {
    Fetching {
        from: Option<SocketAddr>,
    },
    /// It would outlast the process, and is on its way to the disk.
    Replicated,
    Kept,
}

/// How safe a blob is on this copy, by the log's two marks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    Absent,
    Replicated,
    Durable,
}

#[derive(Default)]
pub struct Holdings(Map<BlobId, Holding>);

impl Holdings {
    pub fn found(&mut self, blob: BlobId) {
        self.0.insert(blob, Holding::Kept);
    }

    pub fn has(&self, blob: BlobId) -> bool {
        self.0.get(&blob) == Some(&Holding::Kept)
    }

    pub fn contains(&self, blob: BlobId) -> bool {
        self.0.contains_key(&blob)
    }

    pub fn presence(&self, blob: BlobId) -> Presence {
        match self.0.get(&blob) {
            Some(Holding::Kept) => Presence::Durable,
            Some(Holding::Replicated) => Presence::Replicated,
            Some(Holding::Fetching { .. }) | None => Presence::Absent,
        }
    }

    pub fn lacks(&self, blob: BlobId) -> bool {
        self.presence(blob) == Presence::Absent
    }

    /// With those that are being fetched.
    pub fn all(&self) -> impl Iterator<Item = BlobId> {
        self.0.keys().copied()
    }

    pub fn kept(&self) -> impl Iterator<Item = BlobId> {
        self.0.iter().filter(|(_, holding)| **holding == Holding::Kept).map(|(&blob, _)| blob)
    }

    pub fn keep(&mut self, blob: BlobId, from: Option<SocketAddr>, events: &mut Vec<Event>) {
        let fetching = Holding::Fetching { from };
        if self.lacks(blob) && self.0.insert(blob, fetching) != Some(fetching) {
            events.push(Event::Keep { blob, from });
        }
    }

    pub fn handle_replicated(&mut self, blob: BlobId) {
        if let Some(holding @ Holding::Fetching { .. }) = self.0.get_mut(&blob) {
            *holding = Holding::Replicated;
        }
    }

    /// Whether this is news of a blob that is still wanted.
    pub fn handle_kept(&mut self, blob: BlobId) -> bool {
        self.0.get_mut(&blob).is_some_and(|holding| std::mem::replace(holding, Holding::Kept) != Holding::Kept)
    }

    /// The node goes on wanting the blob, and says when it has it again.
    pub fn handle_damaged(&mut self, blob: BlobId) {
        self.0.entry(blob).and_modify(|holding| *holding = Holding::Fetching { from: None });
    }

    pub fn release(&mut self, blob: BlobId, events: &mut Vec<Event>) {
        if self.0.remove(&blob).is_some() {
            events.push(Event::Unkeep(blob));
        }
    }

    pub fn retain(&mut self, needed: impl Fn(&BlobId) -> bool, events: &mut Vec<Event>) {
        events.extend(self.0.extract_if(|blob, _| !needed(blob)).map(|(blob, _)| Event::Unkeep(blob)));
    }
}
