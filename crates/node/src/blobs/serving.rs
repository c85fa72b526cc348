//! The source's side: answering a reader with the bytes, or with another node to ask.

use upwell_protocol::{
    BlobId, BlobMessage, BlobRequest, Message, NodeId, Offer, Peer, Purpose, Read, ShardId, Time, View,
};

use super::Blobs;
use super::pulls::Pull;
use super::retention::LINGER;
use crate::context::Outbox;
use crate::trackers::Tracking;
use crate::transfer::{Path, Stock};

impl Blobs {
    pub(super) fn handle_seek(
        &mut self,
        now: Time,
        from: Peer,
        request: BlobRequest,
        passed: u8,
        view: &View,
        out: &mut Outbox,
    ) {
        match self.relay_for(now, from, request.blob, passed, view, out) {
            Some(to) => {
                decline(from, request.first, out);
                let (blob, is_popular) = (request.blob, self.entries[&request.blob].readers.has_several());
                out.send(from.address, Message::Blob(BlobMessage::Refer { blob, to, is_popular }));
            }
            None => self.handle_pull(now, from, request, view, out),
        }
    }

    pub(super) fn handle_ask(
        &mut self,
        now: Time,
        reader: Peer,
        request: BlobRequest,
        [readers_lender, own_lender]: [Option<ShardId>; 2],
        view: &View,
        out: &mut Outbox,
    ) {
        let (blob, me) = (request.blob, out.me);
        let is_neighbour = self.trackers.is_neighbour(me.node, reader, view);
        let readers_lender = readers_lender.filter(|lender| view.primary(*lender) != Some(me));
        let is_primary = view.primary(blob.owner()) == Some(me);
        if is_primary || !self.trackers.note_reader(blob, reader.node, is_neighbour) {
            let to = readers_lender.or(own_lender).filter(|_| !is_primary);
            return out.send(reader.address, Message::Blob(BlobMessage::Redirect { blob, to }));
        }
        let is_new = !self.pulls.contains(blob);
        let is_settled = self.want(now, blob);
        let entry = self.entries.get_mut(&blob).expect("it is wanted");
        entry.lingers_until = (!entry.kept).then_some(now + LINGER);
        let relay = entry.readers.relays(reader.node, me.node, &[], false, view).into_iter();
        let relay = relay.filter(|_| entry.failure.is_none()).find(|relay| view.living(*relay).is_some());
        let may_wait_for_reader =
            self.pulls.get_mut(blob).and_then(|pull| pull.tracking).is_some_and(|it| !it.skips_machine);
        if !is_settled && !entry.kept && (is_new || (may_wait_for_reader && self.downloads.stock(blob).is_none())) {
            let tracking =
                Tracking { lender: own_lender.or(readers_lender), skips_machine: true, asks: 0, asked: None };
            self.pulls.schedule(blob, Pull { tracking: Some(tracking), ..Pull::new(now, None) });
        }
        match relay {
            Some(to) => out.send(reader.address, Message::Blob(BlobMessage::Refer { blob, to, is_popular: true })),
            None => self.handle_pull(now, reader, request, view, out),
        }
    }

    /// Whom a primary refers a reader to, unless it should serve that one itself.
    fn relay_for(
        &mut self,
        now: Time,
        reader: Peer,
        blob: BlobId,
        passed: u8,
        view: &View,
        out: &mut Outbox,
    ) -> Option<NodeId> {
        let config = view.shards.get(&blob.owner()).filter(|config| config.primary == Some(out.me))?;
        self.obtain(now, blob, out);
        let entry = self.entries.get_mut(&blob).filter(|entry| entry.present.is_some() || entry.failure.is_none())?;
        let backups = config.backups.iter().filter(|_| entry.kept && entry.present.is_some());
        let backups: Vec<_> = backups.map(|backup| backup.node).collect();
        // What fits in the window is quicker to send several times than to pass along.
        let is_large =
            entry.present.is_some_and(|stock| stock.available_bytes > self.uploads.remote_window().size_bytes());
        let relays = if entry.kept && config.followers().any(|follower| *follower == reader) {
            // Backups form a chain, so that the blob leaves the primary once.
            let place = backups.iter().position(|backup| *backup == reader.node).filter(|_| is_large)?;
            backups[..place].iter().rev().copied().collect()
        } else {
            if !std::mem::replace(&mut entry.has_reader, true) {
                self.push_credits.renew(reader);
            }
            entry.readers.relays(reader.node, out.me.node, &backups, is_large, view)
        };
        relays.into_iter().filter(|relay| view.living(*relay).is_some()).nth(passed.into())
    }

    pub(super) fn handle_pull(&mut self, now: Time, from: Peer, request: BlobRequest, view: &View, out: &mut Outbox) {
        let BlobRequest { blob, is_awaited, first } = request;
        // Whatever it was first copied for, a follower that asks its primary later is making up for a lost replica.
        if let Some(entry) = self.entries.get_mut(&blob).filter(|entry| !entry.is_being_copied)
            && view.primary(blob.owner()) == Some(out.me)
        {
            entry.purpose = Purpose::Repair;
        }
        match first {
            Some(read) if self.is_present(blob) => self.handle_read(now, from, read, view, out.me),
            first => decline(from, first, out),
        }
        // A quarantined shard's blobs can still be read.
        let Some(primary) = view.shards.get(&blob.owner()).and_then(|config| config.primary) else { return };
        let answer = |out: &mut Outbox, message| out.send(from.address, Message::Blob(message));
        if primary == from && !self.is_present(blob) {
            return answer(out, BlobMessage::Lacking { blob });
        }
        if !self.want(now, blob) && is_awaited {
            self.hasten(blob, out);
        }
        let entry = self.entries.get_mut(&blob).expect("it is wanted");
        if let Some(failure) = entry.failure.clone().filter(|_| entry.present.is_none()) {
            return answer(out, BlobMessage::Gone { blob, failure });
        }
        if primary != out.me && primary != from {
            entry.lingers_until = (!entry.kept).then_some(now + LINGER);
            answer(out, BlobMessage::Coming { blob });
        }
        if entry.present.is_none() && !entry.askers.contains(&from) {
            entry.askers.push(from);
        }
        self.offer(blob, from, view, out);
    }

    pub(super) fn handle_read(&mut self, now: Time, from: Peer, mut read: Read, view: &View, me: Peer) {
        if let Some(entry) = self.entries.get_mut(&read.blob) {
            entry.lingers_until = entry.lingers_until.map(|_| now + LINGER);
            // A first read is made before its reader has heard what the blob is copied for.
            if read.generation.is_none() && read.purpose != Purpose::Awaited {
                read.purpose = entry.purpose;
            }
        }
        self.uploads.queue(now, Path::new(me, from, view), read);
    }

    /// Does nothing if none of the blob is here.
    pub(super) fn offer(&self, blob: BlobId, reader: Peer, view: &View, out: &mut Outbox) {
        let entry = &self.entries[&blob];
        let Some(Stock { generation, available_bytes, partial }) = entry.present.or_else(|| self.downloads.stock(blob))
        else {
            return;
        };
        let window_bytes = self.uploads.window_bytes(Path::new(out.me, reader, view));
        let (is_whole, purpose) = (partial.is_none(), entry.purpose);
        let offer = Offer { blob, generation, available_bytes, is_whole, purpose, window_bytes };
        out.send(reader.address, Message::Blob(BlobMessage::Offer(offer)));
    }
}

fn decline(reader: Peer, read: Option<Read>, out: &mut Outbox) {
    if let Some(read) = read {
        out.send(reader.address, Message::Blob(BlobMessage::Declined { read: read.number }));
    }
}
