//! Which blobs are on this node, and getting those that are not.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;

use upwell_protocol::{
    BlobId, BlobMessage, Durability, Duration, Failure, Map, Message, NodeId, Peer, ShardConfig, Time, View, earliest,
};

use crate::Output;
use crate::context::Outbox;
use crate::spreading::{Detour, Tree};

const FIRST_RETRY: Duration = Duration::from_millis(250);
const MAX_RETRY_DOUBLINGS: u32 = 4;
/// A popular blob stays this long after it was last wanted, for the next task or the next reader down the tree. That
/// is longer than a reader ever takes to ask again.
const LINGER: Duration = Duration::from_secs(5);
const SWEEP_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Blobs {
    entries: Map<BlobId, Entry>,
    pulls: BTreeSet<(Time, BlobId)>,
    /// Blobs that may have no use, such as one whose writer died before naming it.
    suspects: BTreeSet<BlobId>,
    sweep_at: Option<Time>,
    events: VecDeque<BlobEvent>,
}

#[derive(Default)]
struct Entry {
    present: bool,
    persisted: bool,
    /// A copy of the blob's shard needs it, so it must be persisted and must stay.
    kept: bool,
    /// A shard has let go of it since it was last stored, so its writer is not about to name it.
    freed: bool,
    pull: Option<Pull>,
    failure: Option<Failure>,
    /// Nodes to send the bytes to once they are here.
    askers: Vec<SocketAddr>,
    readers: Tree,
    /// Set once the blob is known to have several readers.
    lingers_until: Option<Time>,
    /// The shard's other copies that have said that they do not have it.
    lacking: Vec<Peer>,
}

struct Pull {
    at: Time,
    tries: u32,
    /// Where to ask next, in place of the blob's shard.
    source: Option<SocketAddr>,
    detour: Detour,
}

impl Pull {
    fn new(at: Time, source: Option<SocketAddr>) -> Self {
        Pull { at, tries: 0, source, detour: Detour::default() }
    }
}

#[derive(Debug)]
pub(crate) enum BlobEvent {
    /// The bytes are here, or never will be.
    Settled(BlobId),
    /// The blob is as safe here as the cluster's durability asks.
    Kept(BlobId),
    /// The blob is wanted, and it belongs to a shard of which this node is the primary.
    Missing(BlobId),
    /// A shard has let go of the blob.
    Freed(BlobId),
}

impl Blobs {
    /// Blobs found on disk are kept until the copies of their shards say otherwise.
    pub fn new(on_disk: &[BlobId]) -> Self {
        let entry = || Entry { present: true, persisted: true, kept: true, ..Entry::default() };
        Blobs { entries: on_disk.iter().map(|blob| (*blob, entry())).collect(), ..Blobs::default() }
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn are_persisted(&self) -> bool {
        self.entries.values().all(|entry| entry.persisted || !entry.kept || !entry.present)
    }

    pub fn is_present(&self, blob: BlobId) -> bool {
        self.entries.get(&blob).is_some_and(|entry| entry.present)
    }

    pub fn failure(&self, blob: BlobId) -> Option<&Failure> {
        self.entries.get(&blob).filter(|entry| !entry.present)?.failure.as_ref()
    }

    /// Starts to fetch the blob if need be. Returns whether it is settled already.
    pub fn obtain(&mut self, now: Time, blob: BlobId) -> bool {
        let entry = self.entries.entry(blob).or_default();
        entry.lingers_until = entry.lingers_until.map(|_| now + LINGER);
        let settled = entry.present || entry.failure.is_some();
        if !settled && entry.pull.is_none() {
            self.schedule(blob, Pull::new(now, None));
            self.suspect(now, blob);
        }
        settled
    }

    fn schedule(&mut self, blob: BlobId, pull: Pull) {
        self.stop_pulling(blob);
        self.pulls.insert((pull.at, blob));
        self.entries.entry(blob).or_default().pull = Some(pull);
    }

    fn stop_pulling(&mut self, blob: BlobId) -> Option<Pull> {
        let pull = self.entries.get_mut(&blob)?.pull.take()?;
        self.pulls.remove(&(pull.at, blob));
        Some(pull)
    }

    /// Asks again at once for the blobs that `affected` picks, because their source has changed.
    pub fn hurry(&mut self, now: Time, affected: impl Fn(BlobId) -> bool) {
        let blobs: Vec<_> = self.pulls.iter().map(|(_, blob)| *blob).filter(|blob| affected(*blob)).collect();
        blobs.into_iter().for_each(|blob| self.schedule(blob, Pull::new(now, None)));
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
        if entry.present {
            self.persist(blob, durability, out);
        } else {
            self.schedule(blob, Pull::new(now, from));
        }
    }

    fn persist(&mut self, blob: BlobId, durability: Durability, out: &mut Outbox) {
        let persisted = self.entries[&blob].persisted;
        if !persisted && durability != Durability::None {
            out.push(Output::PersistBlob(blob));
        }
        if persisted || durability != Durability::Disk {
            self.events.push_back(BlobEvent::Kept(blob));
        }
    }

    pub fn unkeep(&mut self, blob: BlobId) {
        self.entries.entry(blob).and_modify(|entry| entry.kept = false);
    }

    pub fn handle_stored(&mut self, now: Time, blob: BlobId, durability: Durability, out: &mut Outbox) {
        self.stop_pulling(blob);
        let entry = self.entries.entry(blob).or_default();
        (entry.freed, entry.failure) = (false, None);
        entry.lacking.clear();
        if std::mem::replace(&mut entry.present, true) {
            return;
        }
        entry.askers.drain(..).for_each(|to| out.push(Output::SendBlob { to, blob }));
        self.events.push_back(BlobEvent::Settled(blob));
        if entry.kept { self.persist(blob, durability, out) } else { self.suspect(now, blob) }
    }

    pub fn handle_persisted(&mut self, blob: BlobId) {
        if let Some(entry) = self.entries.get_mut(&blob).filter(|entry| entry.present) {
            entry.persisted = true;
            self.events.extend(entry.kept.then_some(BlobEvent::Kept(blob)));
        }
    }

    pub fn handle_damaged(&mut self, now: Time, blob: BlobId, out: &mut Outbox) {
        if let Some(entry) = self.entries.get_mut(&blob) {
            (entry.present, entry.persisted) = (false, false);
            // Whoever asked for it since the last poll will ask again.
            out.outputs.retain(|output| !matches!(output, Output::SendBlob { blob: sent, .. } if *sent == blob));
            self.obtain(now, blob);
        }
    }

    /// Whether no copy of the blob's shard has it, as far as its primary can ever tell.
    pub fn is_nowhere(&self, blob: BlobId, view: &View) -> bool {
        let (Some(entry), Some(config)) = (self.entries.get(&blob), view.shards.get(&blob.owner())) else {
            return false;
        };
        // Until a copy that is down has been replaced, it may return with the bytes.
        let is_whole =
            config.backups.len() + 1 >= view.charter.copies.into() || view.members.values().all(|member| member.alive);
        let all_lack_it =
            config.followers().copied().chain(returned(config, view)).all(|copy| entry.lacking.contains(&copy));
        !entry.present && (view.charter.durability == Durability::None || (is_whole && all_lack_it))
    }

    /// A copy goes on looking for a blob that it must keep, but its readers wait no longer.
    pub fn give_up(&mut self, blob: BlobId, failure: Failure, out: &mut Outbox) {
        let applies = |entry: &&mut Entry| !entry.present && (!entry.kept || failure == Failure::Lost);
        let Some(entry) = self.entries.get_mut(&blob).filter(applies) else { return };
        for asker in entry.askers.drain(..) {
            out.send(asker, Message::Blob(BlobMessage::Gone { blob, failure: failure.clone() }));
        }
        entry.failure = Some(failure);
        if !entry.kept {
            self.stop_pulling(blob);
        }
        self.events.push_back(BlobEvent::Settled(blob));
    }

    pub fn handle_message(&mut self, now: Time, from: Peer, message: BlobMessage, view: &View, out: &mut Outbox) {
        match message {
            BlobMessage::Seek { blob, passed } => match self.relay_for(now, from, blob, passed, view, out.me) {
                Some(to) => out.send(from.address, Message::Blob(BlobMessage::Refer { blob, to })),
                None => self.handle_pull(now, from, blob, view, out),
            },
            BlobMessage::Refer { blob, to } => {
                if let Some(Entry { pull: Some(pull), lingers_until, .. }) = self.entries.get_mut(&blob) {
                    pull.detour.note_request();
                    *lingers_until = Some(now + LINGER);
                    if let Some(relay) = view.living(to) {
                        out.send(relay.peer.address, Message::Blob(BlobMessage::Pull { blob }));
                    }
                }
            }
            BlobMessage::Pull { blob } => self.handle_pull(now, from, blob, view, out),
            BlobMessage::Fetch { blob } => {
                self.handle_pull(now, from, blob, view, out);
                if let Some(Entry { pull: Some(pull), .. }) = self.entries.get_mut(&blob) {
                    pull.detour.go_straight();
                }
            }
            BlobMessage::Coming { blob } => {
                if let Some(Entry { pull: Some(pull), .. }) = self.entries.get_mut(&blob) {
                    pull.detour.note_answer();
                }
            }
            BlobMessage::Lacking { blob } => {
                if let Some(entry) = self.entries.get_mut(&blob).filter(|e| !e.present && !e.lacking.contains(&from)) {
                    entry.lacking.push(from);
                    self.events.push_back(BlobEvent::Missing(blob));
                }
            }
            BlobMessage::Gone { blob, failure } => self.give_up(blob, failure, out),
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
        me: Peer,
    ) -> Option<NodeId> {
        let config = view.shards.get(&blob.owner()).filter(|config| config.primary == Some(me))?;
        self.obtain(now, blob);
        let entry = self.entries.get_mut(&blob).filter(|entry| entry.present || entry.failure.is_none())?;
        let copies = config.backups.iter().filter(|_| entry.kept && entry.present);
        let copies: Vec<_> = copies.map(|copy| copy.node).collect();
        if copies.contains(&reader.node) {
            return None;
        }
        entry.readers.relays(reader.node, copies).filter(|relay| view.living(*relay).is_some()).nth(passed.into())
    }

    fn handle_pull(&mut self, now: Time, from: Peer, blob: BlobId, view: &View, out: &mut Outbox) {
        let Some(primary) = view.primary(blob.owner()) else { return };
        let is_relay = primary != out.me && primary != from;
        let mut answer = |message| out.send(from.address, Message::Blob(message));
        if primary == from && !self.is_present(blob) {
            return answer(BlobMessage::Lacking { blob });
        }
        self.obtain(now, blob);
        let entry = self.entries.get_mut(&blob).expect("it is being obtained");
        if let Some(failure) = entry.failure.clone().filter(|_| !entry.present) {
            return answer(BlobMessage::Gone { blob, failure });
        }
        if is_relay {
            entry.lingers_until = (!entry.kept).then_some(now + LINGER);
            answer(BlobMessage::Coming { blob });
        }
        if entry.present {
            out.push(Output::SendBlob { to: from.address, blob });
        } else if !entry.askers.contains(&from.address) {
            entry.askers.push(from.address);
        }
    }

    pub fn poll(&mut self, now: Time, view: &View, out: &mut Outbox) -> Option<BlobEvent> {
        while let Some(&(_, blob)) = self.pulls.first().filter(|(at, _)| *at <= now) {
            let Pull { tries, source, mut detour, .. } =
                self.stop_pulling(blob).expect("a scheduled pull is in its entry");
            let at = now + FIRST_RETRY * (1 << tries.min(MAX_RETRY_DOUBLINGS));
            let passed = detour.passed();
            self.schedule(blob, Pull { at, tries: tries + 1, source: None, detour });
            let Some(config) = view.shards.get(&blob.owner()) else { continue };
            if config.lost {
                self.give_up(blob, Failure::Lost, out);
                continue;
            }
            let kept = self.entries[&blob].kept;
            let source = match (source, config.primary) {
                (Some(source), _) => Some(source),
                (None, Some(primary)) if primary != out.me => {
                    if tries > 0 {
                        out.bypasses.doubt(primary);
                    }
                    if let Some(relay) = out.bypasses.via(primary) {
                        out.send(relay.address, Message::Blob(BlobMessage::Fetch { blob }));
                        continue;
                    }
                    Some(primary.address)
                }
                (None, primary) => {
                    self.events.extend(primary.map(|_| BlobEvent::Missing(blob)));
                    // A primary whose own copy was damaged asks the others in turn. After a restart of all of them,
                    // they are only learners, and stay so until it has the blob.
                    for copy in returned(config, view).filter(|_| kept) {
                        out.send(copy.address, Message::Blob(BlobMessage::Pull { blob }));
                    }
                    let copies = config.followers();
                    copies.cycle().nth(tries as usize).filter(|_| kept).map(|copy| copy.address)
                }
            };
            if let Some(source) = source {
                let request = if kept { BlobMessage::Pull { blob } } else { BlobMessage::Seek { blob, passed } };
                out.send(source, Message::Blob(request));
            }
        }
        self.events.pop_front()
    }

    /// Whether the bytes may have just come from their writer.
    pub fn is_fresh(&self, blob: BlobId) -> bool {
        self.entries.get(&blob).is_some_and(|entry| entry.present && !entry.freed)
    }

    pub fn free(&mut self, blob: BlobId) {
        self.entries.entry(blob).and_modify(|entry| entry.freed = true);
        self.events.push_back(BlobEvent::Freed(blob));
    }

    /// Has the blob looked at in the next sweep.
    pub fn suspect(&mut self, now: Time, blob: BlobId) {
        self.suspects.insert(blob);
        self.sweep_at.get_or_insert(now + SWEEP_GAP);
    }

    pub fn suspect_all(&mut self, now: Time) {
        let blobs: Vec<_> = self.entries.keys().copied().collect();
        blobs.into_iter().for_each(|blob| self.suspect(now, blob));
    }

    pub fn poll_suspects(&mut self, now: Time) -> BTreeSet<BlobId> {
        self.sweep_at.take_if(|at| *at <= now).map(|_| std::mem::take(&mut self.suspects)).unwrap_or_default()
    }

    /// Removes a blob that no shard here has a use for, unless it is kept. One that is popular goes in a later sweep.
    pub fn discard(&mut self, now: Time, blob: BlobId, out: &mut Outbox) {
        let Some(entry) = self.entries.get(&blob).filter(|entry| !entry.kept) else { return };
        if entry.lingers_until.is_some_and(|until| now < until) {
            self.suspect(now, blob);
        } else {
            self.stop_pulling(blob);
            if self.entries.remove(&blob).is_some_and(|entry| entry.present) {
                out.push(Output::RemoveBlob(blob));
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.pulls.first().map(|(at, _)| *at), self.sweep_at])
    }
}

/// A lone primary's last backups that are alive again and have no part in the shard.
/// They keep their blobs until it is whole.
fn returned(config: &ShardConfig, view: &View) -> impl Iterator<Item = Peer> {
    let living = config.last_backups().filter_map(|node| Some(view.living(node)?.peer));
    living.filter(|peer| !config.learners.contains(peer))
}
