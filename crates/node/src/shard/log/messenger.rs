//! Carries a shard's saved shard messages to other shards' primaries, until those have saved them too.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use upwell_protocol::{Duration, Epoch, Inquiry, Map, MessageBatch, Peer, Relayable, ShardId, Time, earliest};
use upwell_store::tables::{Channel, Record};

use super::gate::Mark;
use super::shard_log::{Deferred, ShardLog};
use crate::context::Context;

/// An acknowledgement waits this long for a shard message to travel with.
const ACKNOWLEDGE_DELAY: Duration = Duration::from_millis(20);
/// After this long without an acknowledgement, the sender asks whether its shard messages have come.
const FIRST_RETRY: Duration = Duration::from_millis(100);
const MAX_RETRY_DOUBLINGS: u32 = 3;
const MAX_MESSAGE_BATCH_BYTES: usize = 128 << 10;
const MAX_SHARD_MESSAGES_IN_FLIGHT: u64 = 16 << 10;
/// Far less than a connection will queue before it drops messages.
const MAX_BYTES_IN_FLIGHT: usize = 16 << 20;
/// Beyond this, a message batch that is ahead of the node's view is left to be sent again.
const MAX_EARLY_MESSAGE_BATCHES: usize = 256;

#[derive(Default)]
pub(crate) struct Messenger {
    routes: Map<ShardId, Route>,
    /// The routes that may have something to send. A driver's node may have thousands of others, with timers running.
    stirred: BTreeSet<ShardId>,
    timers: BTreeSet<(Time, ShardId)>,
    view_version: u64,
    /// A message batch that overtook the view under which it was sent. A view takes a few hops to reach every node.
    early: Vec<MessageBatch>,
}

#[derive(Default)]
struct Route {
    /// How many shard messages are saved here, and so may leave.
    sendable: u64,
    sent: u64,
    /// For each unacknowledged message batch, the count of shard messages that it ends at, and its size.
    in_flight: VecDeque<(u64, usize)>,
    bytes_in_flight: usize,
    /// A shard that starts again on the same node has forgotten as much as one that moves.
    sent_to: Option<(Peer, Epoch)>,
    retry_at: Option<Time>,
    retries: u32,
    questions: u64,
    /// How many questions had been asked when shard messages were last sent again. Their answers are out of date.
    stale_questions: u64,
    /// How many of the other shard's shard messages are saved here.
    received: u64,
    acknowledge_at: Option<Time>,
    /// Its place among the timers.
    due_at: Option<Time>,
}

impl Messenger {
    pub fn recover(shard_log: &mut ShardLog) -> Self {
        let channels = shard_log.tables().shard_outbox().channels();
        let counts: Vec<_> = channels.map(|(other, channel)| (other, channel.written())).collect();
        for (other, written) in counts {
            shard_log.wait_for(Mark::Saved, shard_log.appended(), Deferred::Post(other, written));
        }
        Messenger::default()
    }

    fn route(&mut self, other: ShardId) -> &mut Route {
        self.stirred.insert(other);
        self.routes.entry(other).or_default()
    }

    pub fn post(&mut self, to: ShardId, count: u64) {
        let route = self.route(to);
        route.sendable = route.sendable.max(count);
    }

    pub fn saved_shard_messages(&self, to: ShardId) -> u64 {
        self.routes.get(&to).map_or(0, |route| route.sendable)
    }

    pub fn acknowledge(&mut self, now: Time, from: ShardId, count: u64) {
        let route = self.route(from);
        route.received = route.received.max(count);
        route.acknowledge_at.get_or_insert(now + ACKNOWLEDGE_DELAY);
    }

    /// Call only once the node has acted on its latest view, which may have ended this primary.
    pub fn take_early_message_batch(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        let due: Vec<_> = self.early.extract_if(.., |message_batch| message_batch.view <= cx.view.version).collect();
        due.into_iter().for_each(|message_batch| self.handle_message_batch(cx, shard_log, message_batch));
    }

    pub fn handle_message_batch(&mut self, cx: &mut Context, shard_log: &mut ShardLog, message_batch: MessageBatch) {
        // A later view may have replaced this primary, and then these would answer shard messages that it never wrote.
        if message_batch.view > cx.view.version {
            return self.early.extend((self.early.len() < MAX_EARLY_MESSAGE_BATCHES).then_some(message_batch));
        }
        let MessageBatch { from, acknowledged, first, shard_messages, inquiry, .. } = message_batch;
        // A shard that this view does not list is of another history.
        if shard_log.tables().shard_outbox().is_closed(from) || !cx.view.shards.contains_key(&from) {
            return;
        }
        let channel = shard_log.tables().shard_outbox().channel(from);
        let mut received = channel.map_or(0, |channel| channel.received);
        if channel.is_some_and(|channel| (channel.acknowledged + 1..=channel.written()).contains(&acknowledged)) {
            shard_log.commit(cx, Record::Acknowledged { by: from, count: acknowledged });
            let route = self.route(from);
            (route.retry_at, route.retries) = (None, 0);
        }
        match inquiry {
            Some(Inquiry::Gap { question, received }) => self.route(from).handle_gap(question, received),
            Some(Inquiry::Question(question)) if first > received => {
                let inquiry = Some(Inquiry::Gap { question, received });
                let (from, to, view) = (shard_log.shard, from, cx.view.version);
                if let Some(primary) = cx.view.primary(to) {
                    let message_batch =
                        MessageBatch { from, to, view, acknowledged: 0, first: 0, shard_messages: Vec::new(), inquiry };
                    cx.outbox.route(primary, Relayable::MessageBatch(message_batch));
                }
            }
            _ => {}
        }
        // After a gap nothing can be taken. The sender will ask.
        if first > received || (shard_messages.is_empty() && !matches!(inquiry, Some(Inquiry::Question(_)))) {
            return;
        }
        for envelope in shard_messages.into_iter().skip((received - first) as usize) {
            shard_log.commit(cx, Record::ShardMessage { from, envelope });
            received += 1;
        }
        shard_log.defer(Mark::Saved, shard_log.appended(), Deferred::Acknowledge(from, received));
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &ShardLog) {
        // Any reader may have changed.
        let has_new_view = std::mem::replace(&mut self.view_version, cx.view.version) != cx.view.version;
        let due = self.timers.iter().take_while(|(at, _)| has_new_view || *at <= cx.now);
        self.stirred.extend(due.map(|(_, other)| *other));
        while let Some(other) = self.stirred.pop_first() {
            let route = self.routes.get_mut(&other).expect("a stirred route exists");
            // The channel to a lost shard is gone.
            let due_at = shard_log.tables().shard_outbox().channel(other).and_then(|channel| {
                route.poll(cx, shard_log.shard, other, channel);
                earliest([route.retry_at, route.acknowledge_at])
            });
            if route.due_at != due_at {
                std::mem::replace(&mut route.due_at, due_at).inspect(|at| _ = self.timers.remove(&(*at, other)));
                self.timers.extend(due_at.map(|at| (at, other)));
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let stirred = self.stirred.iter().map(|other| &self.routes[other]);
        let fresh = stirred.flat_map(|route| [route.retry_at, route.acknowledge_at]);
        earliest(fresh.chain([self.timers.first().map(|(at, _)| *at)]))
    }
}

impl Route {
    fn handle_gap(&mut self, question: u64, received: u64) {
        if (self.stale_questions + 1..=self.questions).contains(&question) {
            self.rewind(received);
        }
    }

    fn rewind(&mut self, to: u64) {
        (self.sent, self.retry_at, self.retries) = (self.sent.min(to), None, 0);
        self.stale_questions = self.questions;
        while let Some((_, size_bytes)) = self.in_flight.pop_back_if(|(end, _)| *end > to) {
            self.bytes_in_flight -= size_bytes;
        }
    }

    fn poll(&mut self, cx: &mut Context, from: ShardId, to: ShardId, channel: &Channel) {
        let primary = cx.view.primary(to);
        let reader = primary.map(|primary| (primary, cx.view.shards[&to].epoch));
        if std::mem::replace(&mut self.sent_to, reader) != reader {
            self.rewind(0);
        }
        while let Some((_, size_bytes)) = self.in_flight.pop_front_if(|(end, _)| *end <= channel.acknowledged) {
            self.bytes_in_flight -= size_bytes;
        }
        self.sent = self.sent.max(channel.acknowledged);
        let (view, acknowledged) = (cx.view.version, self.received);
        let message_batch = |first, shard_messages, inquiry| {
            Relayable::MessageBatch(MessageBatch { from, to, view, acknowledged, first, shard_messages, inquiry })
        };
        if self.retry_at.take_if(|at| *at <= cx.now).is_some()
            && let Some(primary) = primary
        {
            (self.retries, self.questions) = (self.retries + 1, self.questions + 1);
            if self.retries > 1 {
                cx.outbox.bypasses.doubt(primary);
            }
            cx.outbox.route(primary, message_batch(self.sent, Vec::new(), Some(Inquiry::Question(self.questions))));
        }
        let end = self.sendable.min(channel.acknowledged + MAX_SHARD_MESSAGES_IN_FLIGHT);
        while (self.sent < end && self.bytes_in_flight < MAX_BYTES_IN_FLIGHT)
            || self.acknowledge_at.is_some_and(|at| at <= cx.now)
        {
            let (first, mut size_bytes) = (self.sent, 0);
            let unsent = (first..end).map(|number| &channel.outbox[(number - channel.acknowledged) as usize]);
            let fits = |shard_message: &&Bytes| {
                size_bytes += shard_message.len();
                size_bytes - shard_message.len() < MAX_MESSAGE_BATCH_BYTES
            };
            let shard_messages: Vec<_> = unsent.take_while(fits).cloned().collect();
            (self.sent, self.acknowledge_at) = (first + shard_messages.len() as u64, None);
            if let size_bytes @ 1.. = shard_messages.iter().map(Bytes::len).sum() {
                self.in_flight.push_back((self.sent, size_bytes));
                self.bytes_in_flight += size_bytes;
            }
            if let Some(primary) = primary {
                cx.outbox.route(primary, message_batch(first, shard_messages, None));
            }
        }
        if self.sent > channel.acknowledged {
            self.retry_at.get_or_insert(cx.now + FIRST_RETRY * (1 << self.retries.min(MAX_RETRY_DOUBLINGS)));
        }
    }
}
