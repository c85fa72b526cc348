//! Tells one follower which blobs to keep and which to drop.

use std::collections::VecDeque;

use upwell_protocol::replication::{Order, Receipt, ToFollower};
use upwell_protocol::{BlobId, Duration, Map, Time};

use super::{Context, blobs::Blobs, cursor::Cursor};
use crate::copies::event::{Channel, Event};
use crate::copies::limits::{FETCH_TIMEOUT, OLD_ORDERS_IN_FLIGHT, ORDERS_IN_FLIGHT};

pub struct Orders {
    stream: u64,
    /// Blobs to speak of. What is said of each is decided when its turn comes, so the two queues cannot disagree.
    new: VecDeque<BlobId>,
    old: Vec<BlobId>,
    /// The numbers of the unfinished orders about `old` blobs.
    unfinished_old: Vec<u64>,
    swept: bool,
    /// Those that the follower is not known to have, each with the number of its order once that is given.
    lacking: Map<BlobId, Option<u64>>,
    /// How many orders have been given.
    given: u64,
    unfinished: VecDeque<(u64, Order)>,
    cursor: Cursor,
    /// As the follower last reported it.
    progress: u64,
}

impl Orders {
    pub fn new(stream: u64, blobs: &Blobs) -> Self {
        let mut orders = Self {
            stream,
            new: VecDeque::new(),
            old: Vec::new(),
            unfinished_old: Vec::new(),
            swept: false,
            lacking: Map::default(),
            given: 0,
            unfinished: VecDeque::new(),
            cursor: Cursor::default(),
            progress: 0,
        };
        orders.list(blobs.all());
        orders
    }

    /// Queues blobs that no one is waiting for.
    pub fn list(&mut self, blobs: impl Iterator<Item = BlobId>) {
        for blob in blobs {
            self.lacking.entry(blob).or_default();
            self.old.push(blob);
        }
    }

    pub fn keep(&mut self, blob: BlobId) {
        if self.lacking.entry(blob).or_default().is_none() {
            self.new.push_back(blob);
        }
    }

    pub fn drop(&mut self, blob: BlobId) {
        self.lacking.remove(&blob);
        self.new.push_back(blob);
    }

    pub fn lacks(&self, blob: BlobId) -> bool {
        self.lacking.contains_key(&blob)
    }

    /// Whether the follower may have the blob from an earlier time, and be about to lose it by an earlier order.
    pub fn may_drop(&self, blob: BlobId) -> bool {
        !self.swept || self.unfinished.iter().any(|&(_, order)| order == Order::Drop(blob) || order == Order::Sweep)
    }

    pub fn lacking(&self) -> impl ExactSizeIterator<Item = BlobId> {
        self.lacking.keys().copied()
    }

    /// Whether the oldest unfinished order has taken too long. A follower that is fetching is given longer.
    pub fn is_overdue(&self, max_wait: Duration) -> bool {
        let fetching = self.unfinished.front().is_some_and(|&(number, _)| number <= self.cursor.received);
        self.cursor.timer.waited() >= if fetching { FETCH_TIMEOUT } else { max_wait }
    }

    /// Returns whether more has come of a blob that the follower is fetching.
    pub fn handle_receipt(
        &mut self,
        stream: u64,
        receipt: Receipt,
        fetching: &[u64],
        progress: u64,
        blobs: &mut Blobs,
    ) -> bool {
        if stream != self.stream {
            return false;
        }
        self.cursor.handle_receipt(receipt);
        let oldest = self.unfinished.front().copied();
        self.unfinished.retain(|&(number, order)| {
            let finished = number <= receipt.through && fetching.binary_search(&number).is_err();
            if let Order::Keep(blob) = order
                && finished
                && self.lacking.get(&blob) == Some(&Some(number))
            {
                self.lacking.remove(&blob);
                blobs.check(blob);
            }
            !finished
        });
        if self.unfinished.front().copied() != oldest {
            self.cursor.timer.reset();
        } else if progress > self.progress {
            self.cursor.timer.excuse();
        }
        let earlier = self.progress;
        self.progress = earlier.max(progress);
        progress > earlier
    }

    pub fn hasten(&mut self, now: Time) {
        self.cursor.timer.hasten(now);
    }

    pub fn poll(&mut self, now: Time, context: &Context, channel: Channel, events: &mut Vec<Event>) {
        self.give_orders(context);
        let first = self.cursor.sent;
        if self.cursor.should_ask(now, !self.unfinished.is_empty()) || first < self.given {
            let orders =
                self.unfinished.iter().filter(|(number, _)| *number > first).map(|&(_, order)| order).collect();
            channel.tell_follower(ToFollower::Orders { stream: self.stream, first, orders }, events);
            self.cursor.sent = self.given;
        }
        if matches!(self.unfinished.front(), Some(&(_, Order::Keep(blob))) if !context.holdings.has(blob)) {
            self.cursor.timer.excuse();
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.cursor.timer.deadline()
    }

    fn give_orders(&mut self, &Context { blobs, config, .. }: &Context) {
        while self.unfinished.len() < ORDERS_IN_FLIGHT
            && let Some(blob) = self.new.pop_front()
        {
            self.speak_of(blob, blobs);
        }
        self.unfinished_old.retain(|old| self.unfinished.binary_search_by_key(old, |(number, _)| *number).is_ok());
        while self.unfinished.len() < ORDERS_IN_FLIGHT
            && self.unfinished_old.len() < OLD_ORDERS_IN_FLIGHT
            && let Some(blob) = self.old.pop()
        {
            if blobs.is_waived(blob, config) {
                continue;
            }
            let next = self.given + 1;
            self.speak_of(blob, blobs);
            self.unfinished_old.extend(next..=self.given);
        }
        if !self.swept && blobs.are_swept() && self.new.is_empty() && self.old.is_empty() {
            self.swept = true;
            self.give(Order::Sweep);
        }
    }

    fn speak_of(&mut self, blob: BlobId, blobs: &Blobs) {
        if !blobs.is_needed(blob) {
            self.give(Order::Drop(blob));
        } else if blobs.is_missing(blob) {
            self.lacking.remove(&blob);
            self.give(Order::Spare(blob));
        } else if self.lacking.get(&blob) == Some(&None) {
            self.give(Order::Keep(blob));
            self.lacking.insert(blob, Some(self.given));
        }
    }

    fn give(&mut self, order: Order) {
        self.given += 1;
        self.unfinished.push_back((self.given, order));
    }
}
