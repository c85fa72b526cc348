//! The blobs that a shard needs on every copy.

use upwell_protocol::{BlobId, Duration, Lsn, Map, Peer, Set, ShardConfig, Time};

use super::attachments::Attachments;
use crate::copies::limits::{RETURN_TIMEOUT, SEARCH_INTERVAL};
use crate::copies::log::Log;
use crate::copies::{Event, holdings::Holdings};

#[derive(Default)]
pub struct Blobs {
    /// Each with whether records may name it, which they may once it has been attached, or reported as copied.
    needed: Map<BlobId, bool>,
    pub attachments: Attachments,
    /// Those that unsaved records have freed, and the last of those records.
    freed: Set<BlobId>,
    freed_at: Lsn,
    /// Those that the node is waiting to hear about.
    awaited: Set<BlobId>,
    /// Those that may have become copied since the last look.
    to_check: Vec<BlobId>,
    stage: Stage,
    /// Held at promotion, and not in the inherited tables. Until those are saved, a backup with a longer log that names
    /// these may yet be promoted. So they count as needed, and no learner is in sync without them.
    leftovers: Set<BlobId>,
    /// Blobs that this node lacks, as its disk has lost them,
    /// each with the copies that have said that they lack it too.
    missing: Map<BlobId, Vec<Peer>>,
    searches: usize,
    /// How long the search has gone on without a backup.
    sought_alone: Duration,
    next_search: Option<Time>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    /// The node has not yet said which blobs the inherited tables need.
    #[default]
    Unknown,
    /// It has, but another copy's log may still need others.
    Adopted,
    /// The inherited log is saved, so the others can go.
    Swept,
}

impl Blobs {
    /// Nothing is saved until the followers have the log's attachments, so those are needed before the tables are read.
    pub fn inherited(log: &Log, holdings: &Holdings) -> Self {
        let attachments = Attachments::inherited(log);
        let needed = attachments.blobs().map(|blob| (blob, true)).collect();
        let missing = attachments.blobs().filter(|blob| holdings.lacks(*blob)).map(|blob| (blob, Vec::new())).collect();
        Self { needed, missing, attachments, ..Self::default() }
    }

    /// The attachments come again at the end, which is where followers begin.
    pub fn all(&self) -> impl Iterator<Item = BlobId> {
        self.needed.keys().copied().chain(self.attachments.blobs())
    }

    pub fn attach(&mut self, blob: BlobId, index: u64) {
        self.needed.insert(blob, true);
        self.attachments.add(blob, index);
    }

    pub fn is_needed(&self, blob: BlobId) -> bool {
        self.needed.contains_key(&blob)
    }

    pub fn may_be_named(&self, blob: BlobId) -> bool {
        self.needed.get(&blob) == Some(&true)
    }

    pub fn is_missing(&self, blob: BlobId) -> bool {
        self.missing.contains_key(&blob)
    }

    /// Whether a backup may still have a blob that this node lacks, and so cannot have given to a learner. Time
    /// does not settle that, since a fetch may take any time: each backup sends the blob, says that it lacks it, or
    /// goes. If the last have all gone they are waited for, but nothing can tell whether they will be back.
    pub fn are_sought(&self, config: &ShardConfig) -> bool {
        let backups = config.backups.iter().map(|backup| backup.node);
        let mut keepers = backups.chain(config.last_backups().filter(|_| self.sought_alone < RETURN_TIMEOUT));
        keepers.any(|keeper| self.missing.values().any(|lacking| lacking.iter().all(|copy| copy.node != keeper)))
    }

    pub fn are_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn are_known(&self) -> bool {
        self.stage != Stage::Unknown
    }

    pub fn are_swept(&self) -> bool {
        self.stage == Stage::Swept
    }

    /// Whether the followers have yet to be told to fetch it.
    pub fn keep(&mut self, blob: BlobId) -> bool {
        let new = !self.is_needed(blob) || self.missing.remove(&blob).is_some();
        self.needed.entry(blob).or_insert(false);
        self.leftovers.remove(&blob);
        self.freed.remove(&blob);
        self.attachments.mark(blob, false);
        self.awaited.insert(blob);
        self.check(blob);
        new
    }

    pub fn note_freed(&mut self, blob: BlobId, lsn: Lsn) {
        if self.is_needed(blob) {
            self.freed.insert(blob);
            self.freed_at = lsn;
        }
    }

    /// A lone primary can save a release only with a second copy, which may have room only for what is left. But an
    /// entry is whole only with its attachments.
    pub fn is_waived(&self, blob: BlobId, config: &ShardConfig) -> bool {
        config.backups.is_empty() && self.freed.contains(&blob) && !self.attachments.contains(blob)
    }

    /// A learner that has done without those must have the log this far.
    pub fn waived_at(&self, config: &ShardConfig) -> Lsn {
        if config.backups.is_empty() { self.freed_at } else { Lsn(0) }
    }

    pub fn remove(&mut self, blob: BlobId) {
        self.freed.remove(&blob);
        self.needed.remove(&blob);
        self.awaited.remove(&blob);
        self.missing.remove(&blob);
    }

    pub fn adopt(&mut self, blobs: &[BlobId], holdings: &Holdings) {
        if !self.are_known() {
            self.needed.clear();
        }
        self.needed.extend(blobs.iter().map(|&blob| (blob, true)));
        let held = holdings.kept().chain(self.attachments.blobs());
        self.leftovers = held.filter(|&blob| !self.is_needed(blob)).collect();
        self.needed.extend(self.leftovers.iter().map(|&blob| (blob, true)));
        self.freed.extend(&self.leftovers);
        self.missing.extend(blobs.iter().filter(|&&blob| holdings.lacks(blob)).map(|&blob| (blob, Vec::new())));
        self.stage = Stage::Adopted;
    }

    /// Whether the blob had been missing.
    pub fn handle_kept(&mut self, blob: BlobId) -> bool {
        self.check(blob);
        self.missing.remove(&blob).is_some()
    }

    /// Whether the shard needs the blob.
    pub fn handle_damaged(&mut self, blob: BlobId) -> bool {
        if self.is_needed(blob) {
            self.missing.entry(blob).or_default();
        }
        self.is_needed(blob)
    }

    pub fn handle_lacking(&mut self, from: Peer, blob: BlobId) {
        if let Some(lacking) = self.missing.get_mut(&blob).filter(|lacking| !lacking.contains(&from)) {
            lacking.push(from);
        }
    }

    pub fn check(&mut self, blob: BlobId) {
        if self.awaited.contains(&blob) {
            self.to_check.push(blob);
        }
    }

    pub fn check_all(&mut self) {
        self.to_check = self.awaited.iter().copied().collect();
    }

    pub fn report_copied(&mut self, is_everywhere: impl Fn(BlobId) -> bool, events: &mut Vec<Event>) {
        for blob in self.to_check.drain(..) {
            if is_everywhere(blob) && self.awaited.remove(&blob) {
                self.needed.insert(blob, true);
                events.push(Event::BlobCopied(blob));
            }
        }
    }

    /// Call only once the inherited log is saved. Returns the leftovers, which are to be dropped everywhere.
    pub fn sweep(&mut self, holdings: &mut Holdings, events: &mut Vec<Event>) -> Set<BlobId> {
        if self.stage == Stage::Adopted {
            self.stage = Stage::Swept;
            holdings.retain(|&blob| self.is_needed(blob), events);
        }
        std::mem::take(&mut self.leftovers)
    }

    /// Looks for the missing blobs at each follower in turn.
    pub fn search(&mut self, now: Time, config: &ShardConfig, holdings: &mut Holdings, events: &mut Vec<Event>) {
        if self.missing.is_empty() {
            (self.next_search, self.sought_alone) = (None, Duration::ZERO);
        } else if self.next_search.is_none_or(|due| due <= now) {
            let source = config.followers().cycle().nth(self.searches);
            self.missing.keys().for_each(|&blob| holdings.keep(blob, source.map(|peer| peer.address), events));
            self.searches += 1;
            self.sought_alone =
                if config.backups.is_empty() { self.sought_alone + SEARCH_INTERVAL } else { Duration::ZERO };
            self.next_search = Some(now + SEARCH_INTERVAL);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.next_search
    }
}
