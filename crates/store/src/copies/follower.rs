//! A backup or a learner. The two behave alike, and have no timers: the primary asks again if it must.

use std::{collections::BTreeMap, mem::take, net::SocketAddr};

use upwell_protocol::replication::{Chunk, Entry, FollowerAck, Order, Position, Receipt, ToFollower, ToPrimary};
use upwell_protocol::{BlobId, Epoch, Peer, Set, ShardConfig, ShardId};

use super::event::{Channel, Event};
use super::holdings::Holdings;
use super::limits::FOLLOWER_ACKS_OWED;
use super::log::{Log, Progress, Snapshot};

pub struct Follower {
    primary: Peer,
    channel: Channel,
    version: u64,
    /// How far the log is known to be the primary's. What lies beyond may be left from an earlier epoch.
    agreed: Option<u64>,
    told: Progress,
    told_steps: u64,
    is_sync_wanted: bool,
    /// Entries have come since the last receipt.
    grown: bool,
    answer: Answer,
    /// The snapshot that is arriving. The log stays as it is until all of it is here.
    incoming: Option<(Position, Vec<u8>)>,
    orders: Orders,
    /// Who is to be told once the log is durable this far.
    readers: Vec<(Position, SocketAddr)>,
}

/// Whether a stream owes a receipt.
#[derive(Default)]
struct Answer {
    due: bool,
    gap: bool,
}

impl Answer {
    const GAP: Self = Self { due: true, gap: true };

    fn take(&mut self, through: u64) -> Option<Receipt> {
        let Self { due, gap } = take(self);
        due.then_some(Receipt { through, gap })
    }
}

#[derive(Default)]
struct Orders {
    stream: u64,
    received: u64,
    fetching: BTreeMap<BlobId, Vec<u64>>,
    progress: u64,
    /// What the stream has named, until its sweep.
    named: Option<Set<BlobId>>,
    answer: Answer,
}

impl Follower {
    pub fn new(shard: ShardId, primary: Peer, config: &ShardConfig, log: &Log, events: &mut Vec<Event>) -> Self {
        let follower = Self {
            primary,
            channel: Channel { to: primary.address, shard, epoch: config.epoch, enrolment: config.version },
            version: config.version,
            agreed: None,
            told: Progress::NONE,
            told_steps: 0,
            is_sync_wanted: false,
            grown: false,
            answer: Answer::default(),
            incoming: None,
            orders: Orders::default(),
            readers: Vec::new(),
        };
        follower.greet(log, events);
        follower
    }

    pub fn epoch(&self) -> Epoch {
        self.channel.epoch
    }

    /// Another cluster with the same key may have the same shards and epochs, but never the same incarnations.
    pub fn follows(&self, sender: Peer, epoch: Epoch) -> bool {
        sender == self.primary && epoch == self.epoch()
    }

    pub fn configure(&mut self, config: &ShardConfig) {
        self.answer.due |= config.version != self.version;
        self.version = config.version;
    }

    pub fn handle_message(
        &mut self,
        enrolment: u64,
        message: ToFollower,
        log: &mut Log,
        holdings: &mut Holdings,
        events: &mut Vec<Event>,
    ) {
        match message {
            ToFollower::Invite => self.greet(log, events),
            _ if enrolment != self.channel.enrolment => self.greet(log, events),
            ToFollower::Entries { after, entries, sync_now } => {
                self.is_sync_wanted |= sync_now;
                self.take_entries(after, entries, log);
            }
            ToFollower::Chunk(chunk) => self.take_chunk(chunk, log, events),
            ToFollower::Orders { stream, first, orders } => {
                self.take_orders(stream, first, orders, holdings, events);
            }
            ToFollower::Attest { at, reader } => {
                self.readers.extend((self.readers.len() < FOLLOWER_ACKS_OWED).then_some((at, reader)))
            }
        }
    }

    pub fn handle_blob_kept(&mut self, blob: BlobId) {
        self.orders.answer.due |= self.orders.fetching.remove(&blob).is_some();
    }

    pub fn handle_blob_advanced(&mut self, blob: BlobId) {
        let oldest = self.orders.fetching.iter().min_by_key(|(_, orders)| orders.first());
        self.orders.progress += u64::from(oldest.is_some_and(|(oldest, _)| *oldest == blob));
    }

    pub fn take_sync_request(&mut self) -> bool {
        take(&mut self.is_sync_wanted)
    }

    /// `steps` are those of a disk that has yet to have the whole copy. Once it has, entries are answered only as they
    /// reach a mark, so that each mark costs one receipt.
    pub fn poll(&mut self, progress: Progress, steps: Option<u64>, events: &mut Vec<Event>) {
        self.answer.due |= progress != self.told || steps.is_some_and(|steps| self.grown || steps != self.told_steps);
        if let Some(receipt) = self.answer.take(self.agreed.unwrap_or(0)) {
            let steps = steps.unwrap_or(self.told_steps);
            (self.told, self.told_steps, self.grown) = (progress, steps, false);
            let (Progress { replicated, durable }, version) = (progress, self.version);
            self.channel.tell_primary(ToPrimary::Entries { receipt, replicated, durable, version, steps }, events);
        }
        for (at, to) in self.readers.extract_if(.., |(at, _)| *at <= progress.durable) {
            events.push(Event::Attest { to, follower_ack: FollowerAck { shard: self.channel.shard, at } });
        }
        if let Some(receipt) = self.orders.answer.take(self.orders.received) {
            let mut fetching: Vec<u64> = self.orders.fetching.values().flatten().copied().collect();
            fetching.sort_unstable();
            let Orders { stream, progress, .. } = self.orders;
            self.channel.tell_primary(ToPrimary::Orders { stream, receipt, fetching, progress }, events);
        }
    }

    fn greet(&self, log: &Log, events: &mut Vec<Event>) {
        self.channel.tell_primary(ToPrimary::Hello { base: log.base().at, epoch_ends: log.epoch_ends() }, events);
    }

    fn take_entries(&mut self, after: Position, entries: Vec<Entry>, log: &mut Log) {
        if self.agreed.is_none() && after == Position::ORIGIN {
            // If this log has a snapshot, then it is of a history that the shard has been made to give up.
            log.rebase(Snapshot::EMPTY);
        }
        let Some(mut agreed) = self.agreed.max(log.contains(after).then_some(after.index)) else {
            self.answer = Answer::GAP;
            return;
        };
        if agreed < after.index {
            self.answer = Answer::GAP;
            return;
        }
        let tip = log.tip();
        for entry in entries {
            if entry.at.index > agreed {
                agreed = entry.at.index;
                if !log.contains(entry.at) {
                    log.put(entry);
                }
            }
        }
        self.agreed = Some(agreed);
        self.grown |= log.tip() != tip;
        self.answer.due |= log.tip() == tip;
    }

    fn take_chunk(&mut self, chunk: Chunk, log: &mut Log, events: &mut Vec<Event>) {
        let Chunk { at, total_bytes, offset, bytes } = chunk;
        let mut receipt = Receipt { through: total_bytes, gap: false };
        if self.agreed.is_none() || at.index > log.base().at.index {
            self.incoming.take_if(|(earlier, _)| *earlier < at);
            let (arriving, tables) =
                self.incoming.get_or_insert_with(|| (at, Vec::with_capacity(total_bytes as usize)));
            if *arriving != at {
                return;
            }
            if offset == tables.len() as u64 {
                tables.extend_from_slice(&bytes);
            }
            receipt = Receipt { through: tables.len() as u64, gap: offset > tables.len() as u64 };
            if receipt.through == total_bytes {
                log.rebase(Snapshot { at, tables: take(tables).into() });
                self.incoming = None;
                self.agreed = self.agreed.max(Some(at.index));
            }
        }
        self.channel.tell_primary(ToPrimary::Chunks { at, receipt }, events);
    }

    fn take_orders(
        &mut self,
        stream: u64,
        first: u64,
        orders: Vec<Order>,
        holdings: &mut Holdings,
        events: &mut Vec<Event>,
    ) {
        if stream < self.orders.stream {
            return;
        }
        if stream > self.orders.stream {
            self.orders = Orders { stream, named: Some(Set::default()), ..Orders::default() };
        }
        let state = &mut self.orders;
        let Some(seen) = state.received.checked_sub(first) else {
            state.answer = Answer::GAP;
            return;
        };
        // As with entries, an order that starts a fetch is answered when the fetch ends.
        state.answer.due |= orders.len() <= seen as usize;
        for order in orders.into_iter().skip(seen as usize) {
            state.received += 1;
            if let (Order::Keep(blob) | Order::Spare(blob), Some(named)) = (order, &mut state.named) {
                named.insert(blob);
            }
            match order {
                Order::Keep(blob) if !holdings.has(blob) => {
                    holdings.keep(blob, Some(self.channel.to), events);
                    state.fetching.entry(blob).or_default().push(state.received);
                    continue;
                }
                Order::Keep(_) => {}
                Order::Spare(blob) => drop(state.fetching.remove(&blob)),
                Order::Drop(blob) => {
                    holdings.release(blob, events);
                    state.fetching.remove(&blob);
                }
                Order::Sweep => {
                    if let Some(named) = state.named.take() {
                        holdings.retain(|blob| named.contains(blob), events);
                    }
                }
            }
            state.answer.due = true;
        }
    }
}
