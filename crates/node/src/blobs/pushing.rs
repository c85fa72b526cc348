//! Sending a blob unasked to those who are sure or likely to want it, and taking one that comes so.

use upwell_protocol::{BlobId, BlobMessage, Map, Message, Peer, Piece, Time, View};

use super::Blobs;
use super::pulls::FIRST_RETRY;
use crate::Output;
use crate::context::Outbox;
use crate::transfer::{Path, Stock};

/// A node that asks for a blob is pushed the next so many that shard messages to it mention. That bounds the waste.
const CREDIT_BLOBS: u8 = 16;
/// It has its credit renewed whenever it has read so many of them.
const READS_PER_RENEWAL: u8 = CREDIT_BLOBS / 2;

#[derive(Default)]
pub(super) struct PushCredits {
    /// How many more blobs each reader may be pushed.
    granted: Map<Peer, u8>,
    /// How many of each source's pushes have been read here since it last renewed this node's credit.
    read: Map<Peer, u8>,
}

impl PushCredits {
    pub fn renew(&mut self, reader: Peer) {
        self.granted.insert(reader, CREDIT_BLOBS);
    }

    pub fn note_read(&mut self, source: Peer, out: &mut Outbox) {
        let read = self.read.entry(source).or_default();
        *read = (*read + 1) % READS_PER_RENEWAL;
        if *read == 0 {
            out.send(source.address, Message::Blob(BlobMessage::RenewPushes));
        }
    }

    pub fn handle_view(&mut self, view: &View) {
        for counts in [&mut self.granted, &mut self.read] {
            counts.retain(|peer, _| view.living(peer.node).is_some_and(|info| info.peer == *peer));
        }
    }
}

impl Blobs {
    /// A shard message that names one of its shard's blobs is about to leave for this node, which may then ask for it.
    pub fn handle_mentioned(&mut self, now: Time, blob: BlobId, reader: Peer, view: &View, out: &mut Outbox) {
        let is_replica = view.shards.get(&blob.owner()).is_some_and(|config| config.holders().any(|it| *it == reader));
        let is_first = self.entries.get(&blob).is_some_and(|entry| !entry.has_reader);
        let credit =
            self.push_credits.granted.get(&reader).copied().filter(|credit| *credit > 0 && is_first && !is_replica);
        if let Some(credit) = credit.filter(|_| !out.bypasses.is_broken(reader))
            && self.push(now, blob, reader, view, out)
        {
            self.push_credits.granted.insert(reader, credit - 1);
            self.entries.entry(blob).and_modify(|entry| entry.has_reader = true);
        }
    }

    pub(super) fn push(&mut self, now: Time, blob: BlobId, to: Peer, view: &View, out: &mut Outbox) -> bool {
        let stock = self.entries.get(&blob).and_then(|entry| entry.present);
        stock.is_some_and(|stock| self.uploads.push(now, Path::new(out.me, to, view), blob, stock, out))
    }

    pub(super) fn expect(&mut self, now: Time, from: Peer, blob: BlobId) {
        let entry = self.entries.entry(blob).or_default();
        entry.pushed_by = Some(from);
        if entry.present.is_none() {
            entry.expected_until = Some(now + FIRST_RETRY);
            self.suspects.add(now, blob);
        }
    }

    pub(super) fn handle_pushed(&mut self, now: Time, piece: &Piece, view: Option<&View>, out: &mut Outbox) {
        let blob = piece.of.blob;
        let is_settled =
            self.entries.get(&blob).is_some_and(|entry| entry.present.is_some() || entry.failure.is_some());
        if is_settled || piece.range != (0..piece.size_bytes) {
            self.downloads.repeated_bytes += piece.length_bytes();
            return out.push(Output::DropPartial(piece.of));
        }
        self.downloads.repeated_bytes += self.downloads.cancel(now, blob, out);
        out.push(Output::CompleteBlob(piece.of));
        let entry = self.entries.entry(blob).or_default();
        (entry.purpose, entry.expected_until) =
            (piece.purpose, (!self.pulls.contains(blob)).then_some(now + FIRST_RETRY));
        self.store(now, blob, Stock::whole(piece.of.generation, piece.size_bytes), view, out);
    }
}
