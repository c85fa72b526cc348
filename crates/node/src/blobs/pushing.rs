//! Sending a blob unasked to those who are sure or likely to want it, and taking one that comes so.

use upwell_protocol::{BlobId, Peer, Piece, Time, View};

use super::Blobs;
use super::pulls::FIRST_RETRY;
use crate::Output;
use crate::context::Outbox;
use crate::transfer::{Path, Stock};

/// A node that asks for a blob is pushed the next so many that letters to it mention. Whether it reads those is never
/// heard, so this bounds the waste.
pub(super) const PUSHES_PER_REQUEST: u8 = 16;

impl Blobs {
    /// A letter that names one of its shard's blobs is about to leave for this node, which may then ask for it.
    pub fn handle_mentioned(&mut self, now: Time, blob: BlobId, reader: Peer, view: &View, out: &mut Outbox) {
        let is_replica = view.shards.get(&blob.owner()).is_some_and(|config| config.holders().any(|it| *it == reader));
        let is_first = self.entries.get(&blob).is_some_and(|entry| !entry.has_reader);
        let credit = self.push_credits.get(&reader).copied().filter(|credit| *credit > 0 && is_first && !is_replica);
        if let Some(credit) = credit.filter(|_| !out.bypasses.is_broken(reader))
            && self.push(now, blob, reader, view, out)
        {
            self.push_credits.insert(reader, credit - 1);
            self.entries.entry(blob).and_modify(|entry| entry.has_reader = true);
        }
    }

    pub(super) fn push(&mut self, now: Time, blob: BlobId, to: Peer, view: &View, out: &mut Outbox) -> bool {
        let stock = self.entries.get(&blob).and_then(|entry| entry.present);
        stock.is_some_and(|stock| self.uploads.push(now, Path::new(out.me, to, view), blob, stock, out))
    }

    pub(super) fn expect(&mut self, now: Time, blob: BlobId) {
        let entry = self.entries.entry(blob).or_default();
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
        self.store(now, blob, Stock::whole(piece.of.edition, piece.size_bytes), view, out);
    }
}
