//! One copy of one shard: its log and blobs, which outlast the roles that it is given.

use std::{net::SocketAddr, sync::Arc};

use upwell_protocol::replication::{Body, Message, Position};
use upwell_protocol::{BlobId, Charter, Durability, Epoch, Lsn, Peer, ShardConfig, ShardId, Time};

use super::disk::{Scribe, Wal};
use super::holdings::{Holdings, Presence};
use super::log::{Log, Progress, Snapshot};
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
    holdings: Holdings,
    role: Role,
    pub scribe: Scribe,
}

impl ShardCopy {
    pub fn empty(shard: ShardId, limits: Limits) -> Self {
        let (log, scribe) = (Log::new(Snapshot::EMPTY), Scribe::new(shard, limits));
        Self { shard, limits, log, holdings: Holdings::default(), role: Role::Idle, scribe }
    }

    pub fn recovered(shard: ShardId, log: Log, limits: Limits) -> Self {
        Self { log, scribe: Scribe::recovered(shard, limits), ..Self::empty(shard, limits) }
    }

    pub fn found_blob(&mut self, blob: BlobId) {
        self.holdings.found(blob);
    }

    /// Call once all blobs are found. An entry whose attachment is not among them was torn, like one that is cut short.
    pub fn finish_recovery(&mut self) {
        self.log.note_attachments(&self.holdings);
        self.log.keep_only_whole();
    }

    pub fn is_keeping(&self, blob: BlobId) -> bool {
        self.holdings.contains(blob)
    }

    pub fn release_blobs(&mut self, events: &mut Vec<Event>) {
        self.holdings.retain(|_| false, events);
    }

    pub fn reach(&self) -> Option<(Epoch, Lsn)> {
        let tip = self.log.whole_tip(Presence::Mirrored);
        (tip != Position::ORIGIN).then_some((tip.epoch, tip.lsn))
    }

    pub fn bytes(&self) -> usize {
        self.log.base().tables.len() + self.log.bytes_after(0)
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
    pub fn configure(&mut self, me: Peer, charter: Charter, config: &Arc<ShardConfig>, events: &mut Vec<Event>) {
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
                charter,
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
    }

    pub fn handle_message(&mut self, from: Peer, message: Message, events: &mut Vec<Event>) {
        let Message { epoch, enrolment, body, .. } = message;
        match (&mut self.role, body) {
            (Role::Primary(primary), Body::ToPrimary(body)) if epoch == primary.epoch() => {
                primary.handle_message(from, enrolment, body, &self.log);
            }
            (Role::Follower(follower), Body::ToFollower(body)) if epoch == follower.epoch() => {
                follower.handle_message(enrolment, body, &mut self.log, &mut self.holdings, events);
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

    pub fn handle_blob_mirrored(&mut self, blob: BlobId) {
        self.holdings.handle_mirrored(blob);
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
            self.whole(self.scribe.durable(), Presence::Durable)
        }
    }

    /// An entry counts only with its attachments.
    fn whole(&self, written: Position, presence: Presence) -> Position {
        written.min(self.log.whole_tip(presence))
    }

    pub fn stage(&mut self, wal: &mut Wal) {
        self.scribe.write(&mut self.log, wal);
    }

    /// With `memory` durability, all that this copy has staged must have been written.
    pub fn poll(&mut self, now: Time, durability: Durability, wal: &mut Wal, events: &mut Vec<Event>) {
        self.log.note_attachments(&self.holdings);
        let durable = self.durable(durability);
        let mirrored = if durability == Durability::Memory {
            self.whole(self.scribe.staged(), Presence::Mirrored)
        } else {
            durable
        };
        let progress = Progress { mirrored, durable };
        let is_sync_wanted = match &mut self.role {
            Role::Primary(primary) => {
                primary.poll(now, progress, &mut self.log, &mut self.holdings, events);
                primary.take_sync_request()
            }
            Role::Follower(follower) => {
                follower.poll(progress, self.scribe.keeps_up(), events);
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

    pub fn deadline(&self) -> Option<Time> {
        match &self.role {
            Role::Primary(primary) => primary.deadline(),
            Role::Follower(_) | Role::Idle => None,
        }
    }
}
