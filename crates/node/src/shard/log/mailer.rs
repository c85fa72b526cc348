//! Carries a shard's saved letters to other shards' primaries, until those have saved them too.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use upwell_protocol::{Duration, Epoch, Inquiry, Mail, Map, Peer, Relayable, ShardId, Time, earliest};
use upwell_store::tables::{Channel, Record};

use super::gate::Mark;
use super::ledger::{Deferred, Ledger};
use crate::context::Context;

/// An acknowledgement waits this long for a letter to travel with.
const ACKNOWLEDGE_DELAY: Duration = Duration::from_millis(20);
/// After this long without an acknowledgement, the sender asks whether its letters have come.
const FIRST_RETRY: Duration = Duration::from_millis(100);
const MAX_RETRY_DOUBLINGS: u32 = 3;
const MAX_MAIL_BYTES: usize = 128 << 10;
const MAX_LETTERS_IN_FLIGHT: u64 = 16 << 10;
/// Far less than a connection will queue before it drops messages.
const MAX_BYTES_IN_FLIGHT: usize = 16 << 20;
/// Beyond this, mail that is ahead of the node's view is left to be sent again.
const MAX_EARLY_MAILS: usize = 256;

#[derive(Default)]
pub(crate) struct Mailer {
    routes: Map<ShardId, Route>,
    /// The routes that have something to send or a timer running.
    busy: BTreeSet<ShardId>,
    /// Mail that overtook the view under which it was sent. A view takes a few hops to reach every node.
    early: Vec<Mail>,
}

#[derive(Default)]
struct Route {
    /// How many letters are saved here, and so may leave.
    sendable: u64,
    sent: u64,
    /// For each unacknowledged mail, the count of letters that it ends at, and its size.
    in_flight: VecDeque<(u64, usize)>,
    bytes_in_flight: usize,
    /// A shard that starts again on the same node has forgotten as much as one that moves.
    sent_to: Option<(Peer, Epoch)>,
    retry_at: Option<Time>,
    retries: u32,
    questions: u64,
    /// How many questions had been asked when letters were last sent again. Their answers are out of date.
    stale_questions: u64,
    /// How many of the other shard's letters are saved here.
    received: u64,
    acknowledge_at: Option<Time>,
}

impl Mailer {
    pub fn recover(ledger: &mut Ledger) -> Self {
        let channels = ledger.tables().post().channels();
        let counts: Vec<_> = channels.map(|(other, channel)| (other, channel.written())).collect();
        for (other, written) in counts {
            ledger.wait_for(Mark::Saved, ledger.appended(), Deferred::Post(other, written));
        }
        Mailer::default()
    }

    fn route(&mut self, other: ShardId) -> &mut Route {
        self.busy.insert(other);
        self.routes.entry(other).or_default()
    }

    pub fn post(&mut self, to: ShardId, count: u64) {
        let route = self.route(to);
        route.sendable = route.sendable.max(count);
    }

    pub fn saved_letters(&self, to: ShardId) -> u64 {
        self.routes.get(&to).map_or(0, |route| route.sendable)
    }

    pub fn acknowledge(&mut self, now: Time, from: ShardId, count: u64) {
        let route = self.route(from);
        route.received = route.received.max(count);
        route.acknowledge_at.get_or_insert(now + ACKNOWLEDGE_DELAY);
    }

    /// Call only once the node has acted on its latest view, which may have ended this primary.
    pub fn take_early_mail(&mut self, cx: &mut Context, ledger: &mut Ledger) {
        let due: Vec<_> = self.early.extract_if(.., |mail| mail.view <= cx.view.version).collect();
        due.into_iter().for_each(|mail| self.handle_mail(cx, ledger, mail));
    }

    pub fn handle_mail(&mut self, cx: &mut Context, ledger: &mut Ledger, mail: Mail) {
        // A later view may have replaced this primary, and then these would answer letters that it never wrote.
        if mail.view > cx.view.version {
            return self.early.extend((self.early.len() < MAX_EARLY_MAILS).then_some(mail));
        }
        let Mail { from, acknowledged, first, letters, inquiry, .. } = mail;
        // A shard that this view does not list is of another history.
        if ledger.tables().post().is_closed(from) || !cx.view.shards.contains_key(&from) {
            return;
        }
        let channel = ledger.tables().post().channel(from);
        let mut received = channel.map_or(0, |channel| channel.received);
        if channel.is_some_and(|channel| (channel.acknowledged + 1..=channel.written()).contains(&acknowledged)) {
            ledger.commit(cx, Record::Acknowledged { by: from, count: acknowledged });
            let route = self.route(from);
            (route.retry_at, route.retries) = (None, 0);
        }
        match inquiry {
            Some(Inquiry::Gap { question, received }) => self.route(from).handle_gap(question, received),
            Some(Inquiry::Question(question)) if first > received => {
                let inquiry = Some(Inquiry::Gap { question, received });
                let (from, to, view) = (ledger.shard, from, cx.view.version);
                if let Some(primary) = cx.view.primary(to) {
                    let mail = Mail { from, to, view, acknowledged: 0, first: 0, letters: Vec::new(), inquiry };
                    cx.outbox.route(primary, Relayable::Mail(mail));
                }
            }
            _ => {}
        }
        // After a gap nothing can be taken. The sender will ask.
        if first > received || (letters.is_empty() && !matches!(inquiry, Some(Inquiry::Question(_)))) {
            return;
        }
        for envelope in letters.into_iter().skip((received - first) as usize) {
            ledger.commit(cx, Record::Letter { from, envelope });
            received += 1;
        }
        ledger.defer(Mark::Saved, ledger.appended(), Deferred::Acknowledge(from, received));
    }

    pub fn poll(&mut self, cx: &mut Context, ledger: &Ledger) {
        self.busy.retain(|other| {
            let route = self.routes.get_mut(other).expect("a busy route exists");
            // The channel to a lost shard is gone.
            let Some(channel) = ledger.tables().post().channel(*other) else { return false };
            route.poll(cx, ledger.shard, *other, channel);
            route.retry_at.is_some() || route.acknowledge_at.is_some()
        });
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest(
            self.busy.iter().map(|other| &self.routes[other]).flat_map(|route| [route.retry_at, route.acknowledge_at]),
        )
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
        let mail =
            |first, letters, inquiry| Relayable::Mail(Mail { from, to, view, acknowledged, first, letters, inquiry });
        if self.retry_at.take_if(|at| *at <= cx.now).is_some()
            && let Some(primary) = primary
        {
            (self.retries, self.questions) = (self.retries + 1, self.questions + 1);
            if self.retries > 1 {
                cx.outbox.bypasses.doubt(primary);
            }
            cx.outbox.route(primary, mail(self.sent, Vec::new(), Some(Inquiry::Question(self.questions))));
        }
        let end = self.sendable.min(channel.acknowledged + MAX_LETTERS_IN_FLIGHT);
        while (self.sent < end && self.bytes_in_flight < MAX_BYTES_IN_FLIGHT)
            || self.acknowledge_at.is_some_and(|at| at <= cx.now)
        {
            let (first, mut size_bytes) = (self.sent, 0);
            let unsent = (first..end).map(|number| &channel.outbox[(number - channel.acknowledged) as usize]);
            let fits = |letter: &&Bytes| {
                size_bytes += letter.len();
                size_bytes - letter.len() < MAX_MAIL_BYTES
            };
            let letters: Vec<_> = unsent.take_while(fits).cloned().collect();
            (self.sent, self.acknowledge_at) = (first + letters.len() as u64, None);
            if let size_bytes @ 1.. = letters.iter().map(Bytes::len).sum() {
                self.in_flight.push_back((self.sent, size_bytes));
                self.bytes_in_flight += size_bytes;
            }
            if let Some(primary) = primary {
                cx.outbox.route(primary, mail(first, letters, None));
            }
        }
        if self.sent > channel.acknowledged {
            self.retry_at.get_or_insert(cx.now + FIRST_RETRY * (1 << self.retries.min(MAX_RETRY_DOUBLINGS)));
        }
    }
}
