//! One copy of one shard: its log and blobs, which outlast the roles that it is given.

use std::{net::SocketAddr, sync::Arc};

use upwell_protocol::replication::{Body, Mending, Message, Position};
use upwell_protocol::{BlobId, ClusterConfig, Durability, Epoch, Lsn, Peer, ShardConfig, ShardId, Time, View};

use super::disk::{Found, SegmentWriter, Wal};
use super::holdings::{Holdings, Presence};
use super::log::{Log, Progress, Snapshot};
use super::remains::{Remains, Source};
use super::{Event, Limits, follower::Follower, primary::Primary};

enum Role {
    /// The view gives this copy no part, but the shard may yet need it.
    Idle,
    Follower(Box<Follower>),
    Primary(Box<Primary>),
}

pub struct ShardCopy {
    shard: ShardId,
    limits: Limits,
    log: Log,
    /// What is sound of a damaged log. It is kept only while `log` is empty.
    remains: Option<Remains>,
    holdings: Holdings,
    role: Role,
    /// The furthest that it has vouched for, or was found to go.
    pub watermark: Position,
    pub segment_writer: SegmentWriter,
}

impl ShardCopy {
    pub fn empty(shard: ShardId, limits: Limits) -> Self {
        let (log, segment_writer) = (Log::new(Snapshot::EMPTY), SegmentWriter::new(shard, limits));
        let (holdings, watermark) = (Holdings::default(), Position::ORIGIN);
        Self { shard, limits, log, remains: None, holdings, role: Role::Idle, watermark, segment_writer }
    }

    pub fn found_blob(&mut self, blob: BlobId) {
        self.holdings.found(blob);
    }

    /// Call once all blobs are found.
    pub fn recover(&mut self, found: Found) {
        match found {
            Found::Intact(log, needs_from) => {
                self.take_up(log);
                self.segment_writer = SegmentWriter::intact(self.shard, self.limits, &mut self.log, needs_from);
            }
            Found::Damaged(remains) => {
                self.remains = Some(remains);
                self.mend();
            }
        }
        self.watermark = self.log.tip();
    }

    /// An entry whose attachment is not here was torn, like one that is cut short.
    fn take_up(&mut self, log: Log) {
        self.log = log;
        self.log.note_attachments(&self.holdings);
        self.log.keep_only_whole();
    }

    fn mend(&mut self) {
        if let Some(log) = self.remains.as_ref().and_then(Remains::assemble) {
            self.take_up(log);
            (self.remains, self.segment_writer) = (None, SegmentWriter::mended(self.shard, self.limits));
        }
    }

    pub fn remains(&self) -> Option<&Remains> {
        self.remains.as_ref()
    }

    /// Returns what to say back.
    pub fn handle_mending(&mut self, message: Mending) -> Option<Mending> {
        let max_bytes = self.limits.message_bytes;
        match message {
            Mending::Want { gap, tip, snapshots } => Some(match &self.remains {
                Some(remains) => remains.answer(gap, tip, &snapshots, max_bytes),
                None => self.log.answer(gap, tip, &snapshots, max_bytes),
            }),
            // A follower has told its primary that it has nothing.
            Mending::Have { entries, chunks } => {
                let remains = self.remains.as_mut().filter(|_| matches!(self.role, Role::Idle))?;
                let has_grown = remains.add(entries, chunks);
                self.mend();
                self.remains.as_ref().filter(|_| has_grown).map(Remains::request)
            }
            Mending::Doubtful(_) => None,
        }
    }

    pub fn is_keeping(&self, blob: BlobId) -> bool {
        self.holdings.contains(blob)
    }

    pub fn release_blobs(&mut self, events: &mut Vec<Event>) {
        self.holdings.retain(|_| false, events);
    }

    pub fn reach(&self) -> Option<(Epoch, Lsn)> {
        let tip = self.log.whole_tip(Presence::Replicated);
        (tip != Position::ORIGIN).then_some((tip.epoch, tip.lsn))
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn bytes(&self) -> usize {
        self.log.bytes()
    }

    pub fn wants_snapshot(&self) -> bool {
        matches!(&self.role, Role::Primary(primary) if primary.wants_snapshot(&self.log))
    }

    /// `None` also until the node has been told of its promotion, since till then it speaks for an earlier epoch.
    pub fn leading(&mut self) -> Option<(&mut Primary, &mut Log, &mut Holdings)> {
        match &mut self.role {
            Role::Primary(primary) if primary.is_announced() => Some((primary, &mut self.log, &mut self.holdings)),
            _ => None,
        }
    }

    /// Takes the role that `config` gives. Leaving the old one is the fence: no message of its epoch is heard again.
    pub fn configure(
        &mut self,
        me: Peer,
        cluster_config: ClusterConfig,
        config: &Arc<ShardConfig>,
        events: &mut Vec<Event>,
    ) {
        let leads = config.primary == Some(me);
        let follows = config.primary.filter(|_| config.backups.contains(&me) || config.learners.contains(&me));
        match &mut self.role {
            Role::Primary(primary) if leads && primary.epoch() == config.epoch => return primary.configure(config),
            Role::Follower(follower) if follows.is_some() && follower.epoch() == config.epoch => {
                return follower.configure(config);
            }
            Role::Primary(primary) if primary.is_announced() => events.push(Event::Demoted { shard: self.shard }),
            _ => {}
        }
        self.role = if leads {
            self.log.keep_only_whole();
            Role::Primary(Box::new(Primary::new(
                self.shard,
                cluster_config,
                config,
                self.limits,
                &mut self.log,
                &self.holdings,
            )))
        } else if let Some(primary) = follows {
            Role::Follower(Box::new(Follower::new(self.shard, primary, config, &self.log, events)))
        } else {
            Role::Idle
        };
        self.remains.take_if(|_| leads);
    }

    pub fn note_slow_nodes(&mut self, config: &ShardConfig, view: &View) {
        if let Role::Primary(primary) = &mut self.role {
            primary.slow = config.holders().copied().filter(|peer| view.slowness(peer.node).is_some()).collect();
        }
    }

    pub fn handle_message(&mut self, now: Time, from: Peer, message: Message, events: &mut Vec<Event>) {
        let Message { epoch, enrolment, body, .. } = message;
        match (&mut self.role, body) {
            (Role::Primary(primary), Body::ToPrimary(body)) if epoch == primary.epoch() => {
                primary.handle_message(now, from, enrolment, body, &self.log);
            }
            (Role::Follower(follower), Body::ToFollower(body)) if follower.follows(from, epoch) => {
                follower.handle_message(enrolment, body, &mut self.log, &mut self.holdings, events);
                self.remains.take_if(|_| self.log.tip() != Position::ORIGIN);
            }
            _ => {}
        }
    }

    pub fn handle_disconnected(&mut self, now: Time, address: SocketAddr) {
        match &mut self.role {
            Role::Primary(primary) => primary.handle_disconnected(now, address),
            Role::Follower(_) | Role::Idle => {}
        }
    }

    pub fn handle_blob_kept(&mut self, blob: BlobId) {
        if self.holdings.handle_kept(blob) {
            self.log.note_attachments(&self.holdings);
            match &mut self.role {
                Role::Primary(primary) => primary.handle_blob_kept(blob),
                Role::Follower(follower) => follower.handle_blob_kept(blob),
                Role::Idle => {}
            }
        }
    }

    pub fn handle_blob_replicated(&mut self, blob: BlobId) {
        self.holdings.handle_replicated(blob);
        self.log.note_attachments(&self.holdings);
    }

    pub fn handle_blob_advanced(&mut self, blob: BlobId) {
        if let Role::Follower(follower) = &mut self.role {
            follower.handle_blob_advanced(blob);
        }
    }

    pub fn handle_blob_damaged(&mut self, blob: BlobId) {
        self.holdings.handle_damaged(blob);
        if let Role::Primary(primary) = &mut self.role {
            primary.handle_blob_damaged(blob);
        }
    }

    pub fn durable(&self, durability: Durability) -> Position {
        if durability == Durability::None {
            self.log.tip()
        } else {
            self.whole(self.segment_writer.durable(), Presence::Durable)
        }
    }

    /// An entry counts only with its attachments.
    fn whole(&self, written: Position, presence: Presence) -> Position {
        written.min(self.log.whole_tip(presence))
    }

    pub fn stage(&mut self, wal: &mut Wal) {
        self.segment_writer.write(&mut self.log, wal);
    }

    /// With `memory` durability, all that this copy has staged must have been written.
    pub fn poll(&mut self, now: Time, durability: Durability, wal: &mut Wal, events: &mut Vec<Event>) {
        self.log.note_attachments(&self.holdings);
        let durable = self.durable(durability);
        let replicated = if durability == Durability::Memory {
            self.whole(self.segment_writer.staged(), Presence::Replicated)
        } else {
            durable
        };
        if replicated > self.watermark && durability != Durability::None {
            self.watermark = replicated;
            events.push(Event::Reaches(self.shard, Some(replicated)));
        }
        let progress = Progress { replicated, durable };
        let is_sync_wanted = match &mut self.role {
            Role::Primary(primary) => {
                primary.poll(now, progress, &mut self.log, &mut self.holdings, events);
                primary.take_sync_request()
            }
            Role::Follower(follower) => {
                follower.poll(progress, self.segment_writer.steps_towards_whole(), events);
                follower.take_sync_request()
            }
            Role::Idle => false,
        };
        if is_sync_wanted {
            wal.hurry();
        }
        if durability != Durability::None {
            self.stage(wal);
        }
    }

    /// Whether a poll would do nothing, whatever the time and the disk.
    pub fn is_at_rest(&self) -> bool {
        self.remains.is_none() && self.segment_writer.is_at_rest(&self.log) && self.deadline().is_none()
    }

    pub fn deadline(&self) -> Option<Time> {
        match &self.role {
            Role::Primary(primary) => primary.deadline(),
            Role::Follower(_) | Role::Idle => None,
        }
    }
}
