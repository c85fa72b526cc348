//! A primary's dealings with one follower: greeting it, bringing it up to date,
//! and asking to have it counted as in sync or evicted.

use std::net::SocketAddr;

use upwell_protocol::events::{LogEvent, Owed};
use upwell_protocol::replication::{Position, ToFollower, ToPrimary};
use upwell_protocol::{BlobId, Duration, Peer, ShardChange, Time, earliest};

use super::{Context, blobs::Blobs, feed::Feed, orders::Orders, proposal::Proposal, silences::Silences};
use crate::copies::event::{Channel, Event};
use crate::copies::limits::{COMMON_STALL_RATIO, LEARNER_TIMEOUT_RATIO, OLD_ORDERS_IN_FLIGHT};
use crate::copies::{log::Log, log::Progress, timer::Timer};

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// Saves go on without it.
    Learning,
    /// A learner that is nearly there. Saves wait for it, so it closes the gap under any load and is then in-sync.
    Closing,
    InSync,
}

/// What a follower has been sent since its hello.
struct Streams {
    enrolment: u64,
    feed: Feed,
    /// The feed does not start until it may, and then never stops.
    is_fed: bool,
    orders: Orders,
}

pub struct Link {
    pub peer: Peer,
    standing: Standing,
    invited: bool,
    invite_timer: Timer,
    streams: Option<Streams>,
    /// The follower acks to ask for, behind the entries that they concern.
    readers: Vec<(Position, SocketAddr)>,
    proposal: Proposal,
    /// It was a backup until just now, so it has little to catch up with.
    was_demoted: bool,
    /// It is sent nothing until then, to leave the network to another learner.
    yields_until: Option<Time>,
}

impl Link {
    pub fn new(peer: Peer, in_sync: bool, was_demoted: bool) -> Self {
        Self {
            peer,
            standing: if in_sync { Standing::InSync } else { Standing::Learning },
            invited: false,
            invite_timer: Timer::default(),
            streams: None,
            readers: Vec::new(),
            proposal: Proposal::default(),
            was_demoted,
            yields_until: None,
        }
    }

    /// Whether the link carries over to a new configuration, under which no earlier proposal can take effect. A
    /// follower that may have been evicted and taken on again, in views that were skipped, starts afresh.
    pub fn survives(&mut self, is_backup: bool, is_learner: bool) -> bool {
        if is_backup {
            self.standing = Standing::InSync;
            return true;
        }
        is_learner
            && self.standing != Standing::InSync
            && !matches!(self.proposal.change, Some(ShardChange::Evict { .. }))
    }

    pub fn is_in_sync(&self) -> bool {
        self.standing == Standing::InSync
    }

    pub fn has_greeted(&self) -> bool {
        self.streams.is_some()
    }

    pub fn is_catching_up(&self) -> bool {
        self.has_greeted() && !self.is_yielding() && self.proposal.change.is_none()
    }

    pub fn is_yielding(&self) -> bool {
        self.yields_until.is_some()
    }

    pub fn yield_until(&mut self, time: Option<Time>) {
        self.yields_until = time;
    }

    /// The index of the last entry that it is known to have.
    pub fn received(&self) -> u64 {
        self.streams.as_ref().map_or(0, |streams| streams.feed.received())
    }

    pub fn orders(&mut self) -> Option<&mut Orders> {
        self.streams.as_mut().map(|streams| &mut streams.orders)
    }

    /// How far this follower lets saves go, unless they do not wait for it.
    pub fn holds_up_saves_at(&self) -> Option<Progress> {
        let progress = self.streams.as_ref().map_or(Progress::NONE, |streams| streams.feed.progress);
        (self.standing != Standing::Learning).then_some(progress)
    }

    /// Returns the follower, if saves wait for it.
    pub fn call_as_witness(&mut self, at: Position, reader: SocketAddr) -> Option<Peer> {
        self.holds_up_saves_at()?;
        self.readers.push((at, reader));
        Some(self.peer)
    }

    pub fn holds_up_blob(&self, blob: BlobId) -> bool {
        self.standing != Standing::Learning && self.streams.as_ref().is_none_or(|streams| streams.orders.lacks(blob))
    }

    pub fn is_sending_snapshot(&self) -> bool {
        self.streams.as_ref().is_some_and(|streams| streams.feed.is_sending_snapshot())
    }

    pub fn has_yet_to_read(&self, index: u64) -> bool {
        self.streams.as_ref().is_some_and(|streams| streams.feed.received() < index)
    }

    pub fn handle_hello(&mut self, enrolment: u64, agreement: Option<u64>, base: u64, stream: u64, blobs: &Blobs) {
        if self.streams.as_ref().is_none_or(|streams| streams.enrolment < enrolment) {
            let (feed, orders) = (Feed::new(agreement, base), Orders::new(stream, blobs));
            self.streams = Some(Streams { enrolment, feed, is_fed: false, orders });
            if self.standing == Standing::Closing {
                self.standing = Standing::Learning;
            }
        }
    }

    pub fn handle_receipt(&mut self, enrolment: u64, message: ToPrimary, log: &Log, blobs: &mut Blobs) {
        let Some(Streams { feed, orders, .. }) = self.streams.as_mut().filter(|streams| streams.enrolment == enrolment)
        else {
            return;
        };
        match message {
            ToPrimary::Hello { .. } => {}
            ToPrimary::Entries { receipt, replicated, durable, version, steps } => {
                feed.handle_steps(steps);
                feed.handle_entries_receipt(receipt, Progress { replicated, durable }, version, log);
            }
            ToPrimary::Chunks { at, receipt } => feed.handle_chunks_receipt(at, receipt),
            ToPrimary::Orders { stream, receipt, fetching, progress } => {
                let is_fetching = orders.handle_receipt(stream, receipt, &fetching, progress, blobs);
                if is_fetching && blobs.attachments.blobs().any(|blob| orders.lacks(blob)) {
                    feed.excuse();
                }
            }
        }
    }

    pub fn hasten(&mut self, now: Time) {
        self.invite_timer.hasten(now);
        if let Some(Streams { feed, orders, .. }) = &mut self.streams {
            feed.hasten(now);
            orders.hasten(now);
        }
    }

    pub fn poll(&mut self, now: Time, context: &Context, silences: &mut Silences, events: &mut Vec<Event>) {
        let channel = self.channel(context);
        if self.invite_timer.fires(now, self.streams.is_none()) || (!self.invited && self.streams.is_none()) {
            self.invited = true;
            channel.tell_follower(ToFollower::Invite, events);
        }
        self.yields_until.take_if(|at| *at <= now);
        if let Some(streams) = self.streams.as_mut().filter(|_| self.yields_until.is_none()) {
            streams.orders.poll(now, context, channel, events);
            streams.is_fed = streams.is_fed || streams.may_be_fed(self.peer, context);
            if streams.is_fed && streams.feed.poll(now, self.standing == Standing::InSync, context, channel, events) {
                silences.note_asked(now, self.peer);
            }
            if self.standing == Standing::Learning && streams.are_close(context) {
                self.standing = Standing::Closing;
            }
        }
        self.readers
            .drain(..)
            .for_each(|(at, reader)| channel.tell_follower(ToFollower::Attest { at, reader }, events));
        if let Some(&ShardChange::Evict { shard, copy, .. }) =
            self.proposal.poll(now, self.wanted_change(context), events)
        {
            let max_wait = self.max_wait(context);
            let owes = self.owed_for(max_wait).expect("only a copy that has stalled is evicted");
            events.push(Event::Log(Box::new(LogEvent::CopyStalled { shard, copy: copy.node, owes, max_wait })));
        }
    }

    /// Asks for a receipt, which the follower gives at once.
    pub fn ask(&self, context: &Context, events: &mut Vec<Event>) {
        if let Some(streams) = &self.streams {
            streams.feed.ask(false, context, self.channel(context), events);
        }
    }

    fn channel(&self, context: &Context) -> Channel {
        let enrolment = self.streams.as_ref().map_or(0, |streams| streams.enrolment);
        Channel { to: self.peer.address, shard: context.shard, epoch: context.config.epoch, enrolment }
    }

    pub fn deadline(&self) -> Option<Time> {
        let streams = self.streams.iter().flat_map(|streams| [streams.feed.deadline(), streams.orders.deadline()]);
        earliest(streams.chain([self.invite_timer.deadline(), self.proposal.deadline(), self.yields_until]))
    }

    /// Whether the follower has owed progress for so long.
    pub fn has_stalled_for(&self, time: Duration) -> bool {
        self.owed_for(time).is_some()
    }

    fn owed_for(&self, time: Duration) -> Option<Owed> {
        match &self.streams {
            None => (self.invite_timer.waited() >= time).then_some(Owed::Greeting),
            Some(streams) if streams.feed.waited() >= time => Some(Owed::Log),
            Some(streams) => streams.orders.is_overdue(time).then_some(Owed::Blobs),
        }
    }

    fn max_wait(&self, context: &Context) -> Duration {
        let ratio = match self.standing {
            Standing::Learning if self.was_demoted && self.streams.is_none() => 1,
            Standing::Learning => LEARNER_TIMEOUT_RATIO,
            _ if context.are_all_stalled => COMMON_STALL_RATIO,
            _ => 1,
        };
        context.limits.timeouts.suspicion() * ratio
    }

    fn wanted_change(&self, context: &Context) -> Option<ShardChange> {
        let (shard, version) = (context.shard, context.config.version);
        if self.has_stalled_for(self.max_wait(context)) {
            return Some(ShardChange::Evict { shard, version, copy: self.peer });
        }
        let complete = self.standing == Standing::Closing && self.streams.as_ref()?.are_complete(context);
        complete.then_some(ShardChange::Prove { shard, version, learner: self.peer })
    }
}

impl Streams {
    /// If the primary dies, the nodes in `last_in_sync` are judged by their logs alone. So one that has come back with
    /// an old or empty disk gets its blobs first.
    fn may_be_fed(&self, peer: Peer, context: &Context) -> bool {
        !context.config.last_in_sync.contains_key(&peer.node)
            || (context.blobs.are_known() && self.lacking_named_blobs(context).next().is_none())
    }

    fn are_close(&self, context: &Context) -> bool {
        self.feed.progress.durable >= context.opening.max(context.log.base().at)
            && context.log.bytes_after(self.feed.progress.durable.index) <= context.limits.window_bytes
            && context.blobs.are_known()
            && self.lacking_named_blobs(context).nth(OLD_ORDERS_IN_FLIGHT).is_none()
    }

    /// The version matters because a learner that was unlisted for a moment may have deleted what it acknowledged.
    fn are_complete(&self, context: &Context) -> bool {
        self.feed.version == context.config.version
            && context.promised.is_none_or(|promised| self.feed.progress.least(promised) == promised)
            && self.lacking_named_blobs(context).next().is_none()
            && self.feed.progress.durable.lsn >= context.blobs.waived_at(context.config)
            // Once it is in sync, a backup that is leaving may delete what it has.
            && !context.blobs.are_sought(context.config)
    }

    fn lacking_named_blobs(&self, context: &Context) -> impl Iterator<Item = BlobId> {
        self.orders
            .lacking()
            .filter(|&blob| context.blobs.may_be_named(blob) && !context.blobs.is_waived(blob, context.config))
    }
}
