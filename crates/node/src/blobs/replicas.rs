//! A blob as a replica: having the shard's copies make one, keeping one on disk, and learning that none is left.

use std::net::SocketAddr;

use upwell_protocol::{BlobId, BlobMessage, Durability, Message, Peer, Purpose, ShardConfig, ShardId, Time, View};

use super::entry::Entry;
use super::pulls::Pull;
use super::{BlobEvent, Blobs};
use crate::Output;
use crate::context::Outbox;
use crate::transfer::{MAX_PUSH_BYTES, Path, Stock};

impl Blobs {
    /// The primary has begun to have the blob copied.
    pub fn handle_copying(&mut self, now: Time, blob: BlobId, purpose: Purpose, view: &View, out: &mut Outbox) {
        let backups = view.shards.get(&blob.owner()).into_iter().flat_map(|config| &config.backups);
        let is_awaited = purpose == Purpose::Awaited;
        let is_pushed = is_awaited && backups.filter(|it| !self.push(now, blob, **it, view, out)).count() == 0;
        if let Some(entry) = self.entries.get_mut(&blob) {
            (entry.purpose, entry.checkpointed_at) = (purpose, (purpose == Purpose::Checkpoint).then_some(now));
            (entry.is_being_copied, entry.is_pushed) = (true, is_pushed);
        }
    }

    /// Whether the blob has left for all of its replicas.
    pub fn is_pushed(&self, blob: BlobId) -> bool {
        self.entries.get(&blob).is_some_and(|entry| entry.is_pushed)
    }

    /// Whether this node's own replica is far enough for the log's first mark.
    pub fn is_written(&self, blob: BlobId) -> bool {
        self.entries.get(&blob).is_some_and(|entry| entry.is_replicated || entry.persisted)
    }

    /// Of the narrowest link to any of the shard's backups.
    pub fn window_to_replicas_bytes(&self, me: Peer, shard: ShardId, view: &View) -> u64 {
        let backups = view.shards.get(&shard).into_iter().flat_map(|config| &config.backups);
        backups.map(|backup| self.uploads.window_bytes(Path::new(me, *backup, view))).min().unwrap_or(0)
    }

    /// Somebody has begun to wait for the blob's replicas to have it.
    pub fn hasten_copying(&mut self, blob: BlobId, view: &View, out: &mut Outbox) {
        let Some(entry) = self.entries.get_mut(&blob).filter(|entry| entry.purpose != Purpose::Awaited) else { return };
        entry.purpose = Purpose::Awaited;
        for follower in view.shards.get(&blob.owner()).into_iter().flat_map(|config| config.followers()) {
            out.send(follower.address, Message::Blob(BlobMessage::Hasten { blob }));
        }
    }

    pub fn handle_copied(&mut self, now: Time, blob: BlobId) {
        let Some(entry) = self.entries.get_mut(&blob) else { return };
        entry.is_being_copied = false;
        if let Some((since, stock)) = entry.checkpointed_at.take().zip(entry.present) {
            let rate = (stock.available_bytes as f64 / (now - since).as_secs_f64()) as u64;
            self.checkpoint_bytes_per_s = Some(self.checkpoint_bytes_per_s.map_or(rate, |last| last.midpoint(rate)));
        }
    }

    pub fn keep(
        &mut self,
        now: Time,
        blob: BlobId,
        from: Option<SocketAddr>,
        durability: Durability,
        out: &mut Outbox,
    ) {
        let entry = self.entries.entry(blob).or_default();
        entry.kept = true;
        let at = entry.expected_until.take().unwrap_or(now);
        if entry.present.is_some() {
            self.persist(blob, durability, out);
        } else {
            self.pulls.schedule(blob, Pull::new(at.max(now), from));
        }
    }

    pub(super) fn persist(&mut self, blob: BlobId, durability: Durability, out: &mut Outbox) {
        let Entry { persisted, present, purpose, .. } = self.entries[&blob];
        match present.filter(|_| !persisted && durability != Durability::None) {
            // Otherwise nothing waits for the disk, and so nothing would bound the queue.
            Some(stock) if purpose == Purpose::Repair => self.repair_writes.add(blob, stock.available_bytes),
            Some(stock) if durability == Durability::Memory && may_be_attached(purpose, stock) => {
                out.push(Output::ReplicateBlob(blob))
            }
            Some(_) => out.push(Output::PersistBlob { blob, purpose }),
            None => {}
        }
        if let Some(stock) = present.filter(|_| persisted) {
            self.copy_sizes.add(blob, stock.available_bytes);
        }
        if persisted || durability == Durability::None {
            self.events.push_back(BlobEvent::Kept(blob));
        }
    }

    /// For a blob that is arriving.
    pub(super) fn will_persist_at_once(&self, blob: BlobId, durability: Durability) -> bool {
        let is_due = |entry: &Entry| entry.kept && !entry.persisted && entry.purpose != Purpose::Repair;
        durability != Durability::None && self.entries.get(&blob).is_some_and(is_due)
    }

    pub fn unkeep(&mut self, blob: BlobId) {
        self.entries.entry(blob).and_modify(|entry| entry.kept = false);
        self.copy_sizes.remove(blob);
    }

    pub fn handle_replicated(&mut self, blob: BlobId) {
        if let Some(entry) = self.entries.get_mut(&blob).filter(|entry| entry.present.is_some()) {
            entry.is_replicated = true;
            self.events.extend(entry.kept.then_some(BlobEvent::Replicated(blob)));
        }
    }

    pub fn handle_persisted(&mut self, blob: BlobId) {
        self.repair_writes.end(blob);
        if let Some(entry) = self.entries.get_mut(&blob).filter(|entry| entry.present.is_some()) {
            entry.persisted = true;
            if let Some(stock) = entry.present.filter(|_| entry.kept) {
                self.copy_sizes.add(blob, stock.available_bytes);
            }
            self.events.extend(entry.kept.then_some(BlobEvent::Kept(blob)));
        }
    }

    pub fn handle_damaged(&mut self, now: Time, blob: BlobId) {
        if let Some(entry) = self.entries.get_mut(&blob) {
            (entry.present, entry.is_replicated, entry.persisted) = (None, false, false);
            self.copy_sizes.remove(blob);
            self.repair_writes.end(blob);
            self.want(now, blob);
        }
    }

    /// Whether no copy of the blob's shard has it, as far as its primary can ever tell.
    pub fn is_nowhere(&self, blob: BlobId, view: &View) -> bool {
        let (Some(entry), Some(config)) = (self.entries.get(&blob), view.shards.get(&blob.owner())) else {
            return false;
        };
        // Until a copy that is down has been replaced, it may return with the bytes.
        let is_whole = config.backups.len() + 1 >= view.cluster_config.copies.into()
            || view.members.values().all(|member| member.alive);
        let all_lack_it =
            config.followers().copied().chain(returned(config, view)).all(|copy| entry.lacking.contains(&copy));
        entry.present.is_none() && (view.cluster_config.durability == Durability::None || (is_whole && all_lack_it))
    }
}

/// Nothing is gained by replicating any other blob, since its record waits until it is on every disk.
fn may_be_attached(purpose: Purpose, stock: Stock) -> bool {
    purpose == Purpose::Awaited && stock.available_bytes <= MAX_PUSH_BYTES
}

/// A lone primary's last backups that are alive again and have no part in the shard.
/// They keep their blobs until it is whole.
pub(super) fn returned(config: &ShardConfig, view: &View) -> impl Iterator<Item = Peer> {
    let living = config.last_backups().filter_map(|node| Some(view.living(node)?.peer));
    living.filter(|peer| !config.learners.contains(peer))
}
