//! Delivers everything in the order of its time, and checks that what was saved stays saved.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use upwell_protocol::replication::{FollowerAck, Message, SaveCondition};
use upwell_protocol::*;

use super::machine::{Led, Machine, Record};
use super::{Dice, coordinator::Coordinator, disk::Disk};
use crate::copies::{Contents, Copies, Event, Limits};

pub const LIMITS: Limits = Limits {
    timeouts: upwell_protocol::Timeouts::USUAL,
    message_bytes: 400,
    window_bytes: 3_000,
    snapshot_after_bytes: 4_000,
    segment_bytes: 6_000,
    open_work_items: 0,
    blocked_tasks: 0,
    appended_files: 0,
    backlog: 0,
    name_fan_out: 1,
};

const MAX_HEARINGS: usize = 16;

#[derive(Clone)]
enum Arrival {
    Message(Peer, Message),
    View(Arc<View>),
    /// These two are for one incarnation only.
    Synced(Incarnation, u64),
    Fetch(Incarnation, BlobId),
    Proposal(ShardChange),
}

/// The furthest that any primary has reported as saved.
#[derive(Clone, Copy, Default)]
pub struct Promise {
    pub lsn: Lsn,
    digest: u64,
    epoch: Epoch,
}

/// A save that a reader is waiting to hear of.
struct Hearing {
    shard: ShardId,
    primary: Option<Peer>,
    condition: SaveCondition,
    digest: u64,
}

pub struct World {
    pub dice: Dice,
    pub now: Time,
    pub machines: Vec<Machine>,
    pub coordinator: Coordinator,
    pub promises: BTreeMap<ShardId, Promise>,
    /// The furthest that a reader has taken for saved, on the word of witnesses.
    pub witnessed: BTreeMap<ShardId, Promise>,
    /// The furthest that any primary has reported as replicated.
    replicated: BTreeMap<ShardId, Promise>,
    /// Every copy may lose power at once, so only what is saved need be kept.
    pub may_lose_replicated: bool,
    hearings: Vec<Hearing>,
    /// How many blobs go with their records, where they may.
    pub attach_percent: u64,
    pub loss_percent: u64,
    pub jitter_us: u64,
    pub messages: usize,
    pub disk_ops: usize,
    arrivals: BTreeMap<(Time, u64), (usize, Arrival)>,
    published: u64,
    serial: u64,
}

impl World {
    pub fn new(seed: u64, machines: u32, shards: usize, copies: u8, durability: Durability) -> Self {
        let peer = |node: u32| Peer {
            node: NodeId(node),
            incarnation: Incarnation(0),
            address: SocketAddr::from(([127, 0, 0, 1], node as u16)),
        };
        let boot =
            |me| Machine::new(me, Some(Copies::with_limits(me, Files::new(), &[], Time(0), LIMITS)), Disk::default());
        let cluster_config = ClusterConfig { durability, copies, retention_s: 0, boot: None };
        let mut world = Self {
            dice: Dice(seed),
            now: Time(0),
            machines: (0..machines).map(peer).map(boot).collect(),
            coordinator: Coordinator::new(cluster_config, (0..machines).map(peer).collect(), shards),
            promises: (0..shards as u32).map(|shard| (ShardId(shard), Promise::default())).collect(),
            witnessed: BTreeMap::new(),
            replicated: BTreeMap::new(),
            may_lose_replicated: false,
            hearings: Vec::new(),
            attach_percent: 0,
            loss_percent: 0,
            jitter_us: 1,
            messages: 0,
            disk_ops: 0,
            arrivals: BTreeMap::new(),
            published: 0,
            serial: 0,
        };
        world.settle();
        world
    }

    pub fn run_for(&mut self, ms: u64) {
        self.run_for_us(1_000 * ms);
    }

    pub fn run_for_us(&mut self, us: u64) {
        let end = self.now + Duration::from_micros(us);
        loop {
            self.publish();
            (0..self.machines.len()).for_each(|at| self.poll(at));
            let timers = self.machines.iter().map(|m| Some(m.copies.as_ref()?.deadline()?.max(m.paused_until)));
            let next = earliest(timers.chain([self.arrivals.keys().next().map(|&(time, _)| time)]));
            let Some(next) = next.filter(|&next| next <= end) else { break };
            self.now = self.now.max(next);
            while let Some(entry) = self.arrivals.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let (at, arrival) = entry.remove();
                self.deliver(at, arrival);
            }
        }
        self.now = end;
    }

    #[track_caller]
    pub fn run_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let reached = (0..6_000).any(|_| {
            self.run_for(5);
            done(self)
        });
        assert!(reached, "no progress: {:#?}", self.coordinator.view().shards);
    }

    /// Waits until every shard has all its copies and has saved all its records, and nothing is left to happen.
    #[track_caller]
    pub fn settle(&mut self) {
        self.run_until(|world| {
            let saved = |led: &Led| led.saved == Some(led.tables.lsn) && led.copying.is_empty();
            let idle =
                |m: &Machine| m.led.values().all(saved) && m.copies.as_ref().and_then(Copies::deadline).is_none();
            world.coordinator.is_at_full_strength() && world.arrivals.is_empty() && world.machines.iter().all(idle)
        });
    }

    pub fn primary(&self, shard: ShardId) -> usize {
        self.coordinator.config(shard).primary.unwrap().node.0 as usize
    }

    /// Each machine that believes itself to lead a shard appends to it, and flushes.
    pub fn write(&mut self) {
        for (at, shard) in self.leaders() {
            for _ in 0..=self.dice.below(4) {
                let filler = Record::Filler(self.dice.below(u64::MAX), vec![7; self.dice.index(150)]);
                self.machines[at].append(self.now, shard, &filler);
            }
            self.machines[at].copies.as_mut().unwrap().flush(self.now, shard);
        }
    }

    /// Each calls witnesses to what it has flushed. No follower ack is lost, so the reader often knows more than it
    /// does.
    pub fn call_witnesses(&mut self) {
        for (at, shard) in self.leaders() {
            let Machine { me, copies, led, .. } = &mut self.machines[at];
            if let Some(condition) = copies.as_mut().unwrap().call_witnesses(self.now, shard, me.address) {
                let digest = led[&shard].digests[&condition.at.lsn];
                self.hearings.push(Hearing { shard, primary: Some(*me), condition, digest });
            }
        }
        self.hearings.drain(..self.hearings.len().saturating_sub(MAX_HEARINGS));
    }

    /// Strikes those who have now spoken from each hearing. One with nobody left has made a promise.
    fn hear(&mut self, at: usize, follower_ack: Option<FollowerAck>) {
        let Machine { me, copies: Some(copies), .. } = &self.machines[at] else { return };
        for Hearing { shard, primary, condition, .. } in &mut self.hearings {
            primary.take_if(|primary| primary == me && copies.is_durable_here(*shard, condition.at));
            if follower_ack == Some(FollowerAck { shard: *shard, at: condition.at }) {
                condition.witnesses.retain(|witness| witness != me);
            }
        }
        for hearing in self.hearings.extract_if(.., |it| it.primary.is_none() && it.condition.witnesses.is_empty()) {
            let (Hearing { shard, digest, .. }, at) = (&hearing, hearing.condition.at);
            let furthest = self.witnessed.entry(*shard).or_default();
            if (at.epoch, at.lsn) > (furthest.epoch, furthest.lsn) {
                *furthest = Promise { lsn: at.lsn, digest: *digest, epoch: at.epoch };
            }
        }
    }

    /// Each makes a blob, and frees one if it has more than `most`.
    pub fn write_blobs(&mut self, most: usize) {
        for (at, shard) in self.leaders() {
            self.serial += 1;
            let machine = &mut self.machines[at];
            let led = machine.led.get_mut(&shard).unwrap();
            let blob = TaskId { caller: CallerId { shard, epoch: led.epoch, serial: 0 }, position: self.serial }.blob();
            led.copying.insert(blob);
            if let Some(&old) = led.tables.blobs.first().filter(|_| led.tables.blobs.len() > most) {
                let lsn = machine.append(self.now, shard, &Record::Free(old));
                machine.led.get_mut(&shard).unwrap().freed.push((lsn, old));
            }
            let copies = machine.copies.as_mut().unwrap();
            copies.keep_blob(self.now, blob);
            if self.dice.percent(self.attach_percent) && copies.attach_blob(self.now, blob) {
                machine.led.get_mut(&shard).unwrap().copying.remove(&blob);
                machine.append(self.now, shard, &Record::Name(blob));
            }
            machine.copies.as_mut().unwrap().flush(self.now, shard);
        }
    }

    /// The machine finds all its blobs damaged.
    pub fn rot(&mut self, at: usize) {
        let machine = &mut self.machines[at];
        for blob in std::mem::take(&mut machine.disk.blobs) {
            machine.copies.as_mut().unwrap().handle_blob_damaged(self.now, blob);
        }
    }

    pub fn lose_power(&mut self, at: usize) {
        let machine = &mut self.machines[at];
        machine.disk.lose_power(&mut self.dice);
        *machine = Machine::new(machine.me, None, std::mem::take(&mut machine.disk));
    }

    pub fn restart(&mut self, at: usize) {
        self.lose_power(at);
        let Machine { me, disk, copies, .. } = &mut self.machines[at];
        me.incarnation.0 += 1;
        let blobs: Vec<_> = disk.blobs.iter().copied().collect();
        *copies = Some(Copies::with_limits(*me, disk.image(), &blobs, self.now, LIMITS));
        self.coordinator.join(*me);
        self.machines[at].view_version = self.coordinator.version;
        self.coordinator.version += 1;
    }

    fn leaders(&self) -> Vec<(usize, ShardId)> {
        let awake = self.machines.iter().enumerate().filter(|(_, machine)| machine.paused_until <= self.now);
        awake.flat_map(|(at, machine)| machine.led.keys().map(move |&shard| (at, shard))).collect()
    }

    fn publish(&mut self) {
        if std::mem::replace(&mut self.published, self.coordinator.version) != self.published {
            let view = self.coordinator.view();
            for at in 0..self.machines.len() {
                let delay = self.dice.below(20 * self.jitter_us);
                self.schedule(delay, at, Arrival::View(view.clone()));
            }
        }
    }

    fn schedule(&mut self, delay_us: u64, at: usize, arrival: Arrival) {
        self.serial += 1;
        self.arrivals.insert((Time(self.now.0 + delay_us), self.serial), (at, arrival));
    }

    fn transmit(&mut self, from: usize, to: usize, arrival: Arrival) {
        for _ in 0..=u8::from(self.dice.percent(self.loss_percent)) {
            if !self.machines[from].cut_off && !self.machines[to].cut_off && !self.dice.percent(self.loss_percent) {
                let straggler = self.dice.percent(self.loss_percent / 5);
                let delay = 100 + self.dice.below(if straggler { 2_000_000 } else { self.jitter_us });
                self.schedule(delay, to, arrival.clone());
            }
        }
    }

    fn deliver(&mut self, at: usize, arrival: Arrival) {
        let (now, machine) = (self.now, &self.machines[at]);
        let postponed = match &arrival {
            Arrival::Proposal(change) => return self.coordinator.handle(change.clone()),
            Arrival::Synced(incarnation, _) | Arrival::Fetch(incarnation, _)
                if *incarnation != machine.me.incarnation =>
            {
                return;
            }
            _ if machine.copies.is_none() => return,
            _ if machine.paused_until > now => true,
            Arrival::Message(..) => false,
            Arrival::View(_) => machine.cut_off,
            Arrival::Synced(..) => machine.disk_hung,
            Arrival::Fetch(_, blob) => !self.fetch(at, *blob),
        };
        if postponed {
            return self.schedule(20_000, at, arrival);
        }
        let machine = &mut self.machines[at];
        let copies = machine.copies.as_mut().unwrap();
        match arrival {
            Arrival::Message(from, message) => copies.handle_message(now, from, message),
            Arrival::View(view) if view.version > machine.view_version => {
                machine.view_version = view.version;
                copies.handle_view(now, &view);
            }
            Arrival::Synced(_, ticket) => {
                machine.disk.sync(ticket);
                copies.handle_synced(now, ticket);
            }
            Arrival::Fetch(_, blob) if machine.fetching.remove(&blob).is_some() => {
                machine.disk.blobs.insert(blob);
                copies.handle_blob_kept(now, blob);
            }
            _ => {}
        }
    }

    /// Whether the bytes come. A source that lacks them says so.
    fn fetch(&mut self, at: usize, blob: BlobId) -> bool {
        let Some(from) = self.machines[at].fetching.get(&blob).copied().flatten() else { return true };
        let source = &self.machines[usize::from(from.port())];
        if source.copies.is_none() || source.cut_off {
            return false;
        }
        if source.disk.blobs.contains(&blob) {
            return !source.slow_to_send;
        }
        let source = source.me;
        self.machines[at].copies.as_mut().unwrap().handle_blob_lacking(self.now, source, blob);
        false
    }

    fn poll(&mut self, at: usize) {
        let mut events = Vec::new();
        let machine = &mut self.machines[at];
        if let Some(copies) = machine.copies.as_mut().filter(|_| machine.paused_until <= self.now) {
            copies.poll(self.now, &mut events);
        }
        events.into_iter().for_each(|event| self.carry_out(at, event));
        self.hear(at, None);
        if self.machines[at].must_restart {
            self.restart(at);
        }
    }

    fn carry_out(&mut self, at: usize, event: Event) {
        let (now, machine) = (self.now, &mut self.machines[at]);
        let (me, delay) = (machine.me, 200 + self.dice.below(self.jitter_us));
        match event {
            Event::Send { to, message } => {
                self.messages += 1;
                assert!(codec::encode(&message).len() < 10 * LIMITS.message_bytes, "no record makes a message long");
                self.transmit(at, to.port().into(), Arrival::Message(me, message));
            }
            Event::Attest { follower_ack, .. } => self.hear(at, Some(follower_ack)),
            Event::Log(_) | Event::Reaches(..) => {}
            Event::Propose(change) => self.transmit(at, at, Arrival::Proposal(change)),
            Event::Disk(op) => {
                self.disk_ops += 1;
                machine.disk.unsynced.push_back(op.clone());
                if let DiskOp::Sync { ticket } = op {
                    self.schedule(delay + self.machines[at].sync_us, at, Arrival::Synced(me.incarnation, ticket));
                }
            }
            Event::Promoted { shard, epoch, contents: Contents { snapshot, batches, end } } => {
                let end = end.lsn;
                let led = Led::new(epoch, snapshot, &batches);
                assert_eq!(led.tables.lsn, end);
                let promise = self.promises[&shard];
                if epoch > promise.epoch {
                    assert_eq!(led.digests.get(&promise.lsn), Some(&promise.digest), "saved records were lost");
                }
                let in_snapshot = |it: &Promise| led.digests.keys().next().is_some_and(|base| it.lsn < *base);
                if let Some(it) = self.witnessed.get(&shard).filter(|it| epoch > it.epoch && !in_snapshot(it)) {
                    assert_eq!(led.digests.get(&it.lsn), Some(&it.digest), "witnessed records were lost");
                }
                if let Some(it) = self.replicated.get(&shard).filter(|it| epoch > it.epoch && !self.may_lose_replicated)
                {
                    assert_eq!(led.digests.get(&it.lsn), Some(&it.digest), "mirrored records were lost");
                }
                if Some(me) == self.coordinator.config(shard).primary {
                    assert!(led.tables.blobs.is_subset(&machine.disk.blobs), "a blob was lost");
                }
                machine.copies.as_mut().unwrap().adopt_blobs(now, shard, led.tables.blobs.iter().copied().collect());
                assert!(machine.led.insert(shard, led).is_none());
            }
            Event::Demoted { shard } => assert!(machine.led.remove(&shard).is_some()),
            Event::Lags { .. } | Event::SlowNodeSaved { .. } => {}
            Event::LostAttachment(_) => machine.must_restart = true,
            Event::Saved { shard, through, replicated } => {
                assert!(replicated >= through);
                self.handle_replicated(at, shard, replicated);
                self.handle_saved(at, shard, through)
            }
            Event::BlobCopied(blob) => {
                assert!(machine.disk.blobs.contains(&blob));
                if machine.led.get_mut(&blob.owner()).unwrap().copying.remove(&blob) {
                    machine.append(now, blob.owner(), &Record::Name(blob));
                    machine.copies.as_mut().unwrap().flush(now, blob.owner());
                }
            }
            Event::Keep { blob, from } => {
                if machine.fetching.insert(blob, from).is_none() {
                    self.schedule(delay, at, Arrival::Fetch(me.incarnation, blob));
                }
            }
            Event::Unkeep(blob) => assert!(machine.fetching.remove(&blob).is_some() | machine.disk.blobs.remove(&blob)),
        }
    }

    fn handle_replicated(&mut self, at: usize, shard: ShardId, through: Lsn) {
        let led = self.machines[at].led.get_mut(&shard).unwrap();
        assert!(std::mem::replace(&mut led.replicated, through) <= through);
        if self.may_lose_replicated {
            return;
        }
        let reported = Promise { lsn: through, digest: led.digests[&through], epoch: led.epoch };
        let promise = self.replicated.entry(shard).or_insert(reported);
        if led.epoch >= promise.epoch {
            assert_eq!(led.digests.get(&promise.lsn), Some(&promise.digest), "mirrored records were changed");
            assert!(through >= promise.lsn);
            *promise = reported;
        } else {
            assert!(through <= promise.lsn, "a deposed primary mirrored what its successor lacks");
        }
    }

    fn handle_saved(&mut self, at: usize, shard: ShardId, through: Lsn) {
        let machine = &mut self.machines[at];
        let (led, promise) = (machine.led.get_mut(&shard).unwrap(), self.promises.get_mut(&shard).unwrap());
        assert!(led.saved.replace(through) <= Some(through));
        if led.epoch >= promise.epoch {
            assert_eq!(led.digests.get(&promise.lsn), Some(&promise.digest), "saved records were changed");
            assert!(through >= promise.lsn);
            *promise = Promise { lsn: through, digest: led.digests[&through], epoch: led.epoch };
        } else {
            assert!(through <= promise.lsn, "a deposed primary saved what its successor lacks");
        }
        for (_, blob) in led.freed.extract_if(.., |(lsn, _)| *lsn <= through) {
            machine.copies.as_mut().unwrap().drop_blob(self.now, blob);
        }
    }
}
