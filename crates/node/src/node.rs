//! Wires a node's parts together, and routes each input to the part that it concerns.

use std::collections::BTreeMap;
use std::sync::Arc;

use upwell_coordinator::{self as coordinator, Coordinator};
use upwell_protocol::session::Reply;
use upwell_protocol::watch::{Account, Query, Subject, What};
use upwell_protocol::{
    BlobId, BlobMessage, CallerId, Command, Counts, DiskImage, Durability, Duty, Epoch, Lsn, Map, Message, Peer,
    PlacementMessage, SessionId, ShardChange, ShardId, Status, Time, View, Volume, earliest,
};
use upwell_scheduler::Global;
use upwell_store::copies::{self, Copies};

use crate::blobs::{BlobEvent, Blobs};
use crate::chronicle::Chronicle;
use crate::context::{Context, Outbox};
use crate::departure::{Departure, Step};
use crate::replay::{Product, Purpose};
use crate::retirement::{Stage, write_down};
use crate::shard::{Shard, Ticket};
use crate::{Config, Input, Legacy, Output, Replay, Replayed, scheduling};

pub struct Node {
    coordinator: Coordinator,
    copies: Copies,
    blobs: Blobs,
    global: Global,
    chronicle: Chronicle,
    /// The shards of which this node is the primary.
    shards: BTreeMap<ShardId, Shard>,
    /// Those that it has been promoted to, and whose logs are being replayed.
    promotions: BTreeMap<ShardId, Promotion>,
    sessions: Map<SessionId, ShardId>,
    /// The last view that the other parts were given.
    view: Option<Arc<View>>,
    outbox: Outbox,
    seed: u64,
    stage: Stage,
    /// From when the node is told to drain.
    departure: Option<Departure>,
}

struct Promotion {
    epoch: Epoch,
    /// How far the log has been saved meanwhile.
    saved: Option<Lsn>,
    since: Time,
}

impl Node {
    pub fn new(Config { info, found, contacts, seed, limits, legacy }: Config, disk: DiskImage, now: Time) -> Self {
        let me = info.peer;
        let mut copies = Copies::with_limits(me, disk.log, &disk.blobs, now, limits);
        copies.inherit(legacy.0);
        Node {
            coordinator: Coordinator::new(info, found, contacts, disk.coordinator, seed, now),
            copies,
            blobs: Blobs::new(&disk.blobs),
            global: Global::default(),
            chronicle: Chronicle::default(),
            shards: BTreeMap::new(),
            promotions: BTreeMap::new(),
            sessions: Map::default(),
            view: None,
            outbox: Outbox { me, outputs: Vec::new(), loopback: Default::default() },
            seed,
            stage: Stage::Living,
            departure: None,
        }
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        let ends_write = matches!(input, Input::Synced { .. } | Input::BlobPersisted(_) | Input::BlobDamaged(_));
        if self.stage != Stage::Living && !ends_write && !matches!(input, Input::Command(Command::Drain)) {
            return;
        }
        let home = self.outbox.me.node.shard();
        match input {
            Input::Message { from, message } => self.handle_message(now, from, message),
            Input::Refused(address) => self.coordinator.handle_refused(now, address),
            Input::Disconnected(address) => {
                self.coordinator.handle_disconnected(now, address);
                self.copies.handle_disconnected(now, address);
            }
            Input::Synced { volume: Volume::Log, ticket } => self.copies.handle_synced(now, ticket),
            Input::Synced { volume: Volume::Coordinator, ticket } => self.coordinator.handle_synced(now, ticket),
            Input::Replayed(replayed) => self.handle_replayed(now, replayed),

            Input::BlobStored(blob) => {
                self.blobs.handle_stored(now, blob, self.durability(), &mut self.outbox);
            }
            Input::BlobPersisted(blob) => self.blobs.handle_persisted(blob),
            Input::BlobDamaged(blob) => {
                self.blobs.handle_damaged(now, blob);
                self.copies.handle_blob_damaged(now, blob);
            }

            Input::Command(Command::Drain) => _ = self.departure.get_or_insert(Departure::new(now)),
            Input::Command(Command::DeclareLost(shard)) => {
                if let Some(config) = self.view.as_ref().and_then(|view| view.shards.get(&shard)) {
                    self.coordinator.propose(now, ShardChange::Abandon { shard, version: config.version });
                }
            }

            Input::WorkerStarted(session) if self.is_leaving() => self.outbox.push(Output::Close(session)),
            Input::WorkerStarted(session) => {
                self.sessions.insert(session, home);
                self.with_shard(now, home, |shard, cx| shard.reception().admit_worker(cx, session));
            }
            Input::DriverArrived { session, resume } => self.admit_driver(now, session, resume),
            Input::Request { session, request } => {
                if let Some(&shard) = self.sessions.get(&session) {
                    self.with_shard(now, shard, |shard, cx| shard.reception().handle_request(cx, session, request));
                }
            }
            Input::Closed { session, for_good } => {
                if let Some(shard) = self.sessions.remove(&session) {
                    self.with_shard(now, shard, |shard, cx| shard.reception().handle_closed(cx, session, for_good));
                }
            }
        }
    }

    /// Call after each batch of inputs, and at the deadline. Fires timers, then appends all that is to be done.
    pub fn poll(&mut self, now: Time, outputs: &mut Vec<Output>) {
        if self.stage == Stage::Living {
            self.poll_parts(now);
        }
        while self.stage == Stage::Living {
            self.each_shard(now, Shard::poll);
            self.poll_departure(now);
            if self.stage != Stage::Living || !self.poll_parts(now) {
                break;
            }
        }
        self.poll_retirement(now);
        for output in &self.outbox.outputs {
            if let Output::Close(session) = output {
                self.sessions.remove(session);
            }
        }
        outputs.append(&mut self.outbox.outputs);
    }

    pub fn deadline(&self) -> Option<Time> {
        if self.stage != Stage::Living {
            return self.copies.deadline().filter(|_| self.stage != Stage::Over);
        }
        // Nothing can be pulled before the node has joined.
        let blobs = self.view.as_ref().and_then(|_| self.blobs.deadline());
        let parts = [
            self.coordinator.deadline(),
            self.copies.deadline(),
            blobs,
            self.departure.as_ref().map(Departure::deadline),
        ];
        earliest(parts.into_iter().chain(self.shards.values().map(Shard::deadline)))
    }

    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    pub fn status(&self) -> Status {
        let mut counts =
            Counts { blobs: self.blobs.count() as u64, overflows_heard: self.global.heard, ..Counts::default() };
        self.shards.values().for_each(|shard| shard.count(&mut counts));
        let node = self.outbox.me.node;
        let ready = self.departure.is_none() && self.shards.get(&node.shard()).is_some_and(Shard::is_saving);
        Status { node, view: self.view.as_deref().cloned(), leader: self.coordinator.leader(), ready, counts }
    }

    pub fn account(&self, now: Time, query: &Query) -> Account {
        let mut account = self.chronicle.account(now, query);
        self.shards.values().for_each(|shard| shard.inspect(now, &self.blobs, query, &mut account));
        account
    }

    /// Does nothing unless this node is the shard's primary.
    fn with_shard(&mut self, now: Time, id: ShardId, act: impl FnOnce(&mut Shard, &mut Context)) {
        if let (Some(shard), Some(view)) = (self.shards.get_mut(&id), &self.view) {
            let (copies, blobs, outbox) = (&mut self.copies, &mut self.blobs, &mut self.outbox);
            shard.act(&mut Context { now, view, copies, blobs, outbox, chronicle: &mut self.chronicle }, act);
        }
    }

    fn each_shard(&mut self, now: Time, act: impl Fn(&mut Shard, &mut Context)) {
        let mut next = self.shards.keys().next().copied();
        while let Some(id) = next {
            self.with_shard(now, id, &act);
            next = self.shards.range(id..).nth(1).map(|(id, _)| *id);
        }
    }

    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        match message {
            Message::Coordination(message) => self.coordinator.handle_message(now, from, message),
            Message::Replication(message) => self.copies.handle_message(now, from, message),
            Message::Mail(mail) => self.with_shard(now, mail.to, |shard, cx| shard.handle_mail(cx, mail)),
            Message::Placement(message) => self.handle_placement(now, from, message),
            Message::Blob(message) => {
                if let BlobMessage::Lacking { blob } = message {
                    self.copies.handle_blob_lacking(now, from, blob);
                }
                if let Some(view) = &self.view {
                    self.blobs.handle_message(now, from, message, view, &mut self.outbox);
                }
            }
            Message::Notice { driver, notice } => {
                self.with_shard(now, driver.shard, |shard, cx| shard.reception().handle_notice(cx, driver, notice))
            }
        }
    }

    fn handle_placement(&mut self, now: Time, from: Peer, message: PlacementMessage) {
        let Some(view) = &self.view else { return };
        match message {
            PlacementMessage::Gauged { shard, free_percent } => {
                self.with_shard(now, shard, |shard, cx| shard.handle_gauge(cx, free_percent));
            }
            PlacementMessage::Credit { ticket, grants } => {
                let Ticket { shard, number } = ticket.into();
                self.with_shard(now, shard, |shard, cx| shard.handle_credit(cx, number, grants));
            }
            PlacementMessage::Surveyed { ticket, free, stuck } => {
                let Ticket { shard, number } = ticket.into();
                self.with_shard(now, shard, |shard, _| shard.handle_surveyed(number, free, stuck));
            }
            message => {
                if let Some(answer) = scheduling::answer(&mut self.global, now, view, from.node, message) {
                    self.outbox.send(from.address, Message::Placement(answer));
                }
            }
        }
    }

    fn admit_driver(&mut self, now: Time, session: SessionId, resume: Option<CallerId>) {
        let id = resume.map_or(self.outbox.me.node.shard(), |caller| caller.shard);
        if self.shards.contains_key(&id) {
            self.sessions.insert(session, id);
            return self.with_shard(now, id, |shard, cx| shard.reception().admit_driver(cx, session, resume));
        }
        let primary = self.view.as_ref().and_then(|view| view.primary(id)).filter(|primary| *primary != self.outbox.me);
        self.outbox.push(Output::Reply { session, reply: Reply::Redirect(primary) });
        self.outbox.push(Output::Close(session));
    }

    /// Acts on what the parts have to say. Returns whether any of it may have given a shard more to do.
    fn poll_parts(&mut self, now: Time) -> bool {
        let mut stirred = false;
        while let Some(message) = self.outbox.loopback.pop_front() {
            self.handle_message(now, self.outbox.me, message);
            stirred = true;
        }
        let (mut coordination, mut replication) = (Vec::new(), Vec::new());
        self.coordinator.poll(now, &mut coordination);
        coordination.into_iter().for_each(|event| stirred |= self.handle_coordination(now, event));
        self.copies.poll(now, &mut replication);
        replication.into_iter().for_each(|event| stirred |= self.handle_replication(now, event));
        while let Some(event) = self.view.as_ref().and_then(|view| self.blobs.poll(now, view, &mut self.outbox)) {
            self.handle_blob(now, event);
            stirred = true;
        }
        self.blobs.poll_suspects(now).into_iter().for_each(|blob| self.discard_if_unused(now, blob));
        stirred || !self.outbox.loopback.is_empty()
    }

    fn handle_coordination(&mut self, now: Time, event: coordinator::Event) -> bool {
        match event {
            coordinator::Event::Send { to, message } => self.outbox.send(to, Message::Coordination(message)),
            coordinator::Event::Disk(op) => self.outbox.push(Output::Disk(Volume::Coordinator, op)),
            coordinator::Event::Expelled { reason } => self.restart(now, reason),
            coordinator::Event::ViewChanged => {
                let Some(view) = self.coordinator.view().cloned() else { return false };
                let before = self.view.replace(view.clone());
                self.chronicle.note_view(now, self.outbox.me.node, before.as_deref(), &view);
                self.copies.handle_view(now, &view);
                self.global.handle_view(&view, self.outbox.me.node);
                let has_moved = |shard| before.as_ref().and_then(|before| before.primary(shard)) != view.primary(shard);
                self.blobs.hurry(now, |blob| has_moved(blob.owner()) || view.is_lost(blob.owner()));
                self.each_shard(now, Shard::handle_view);
                return true;
            }
        }
        false
    }

    fn handle_replication(&mut self, now: Time, event: copies::Event) -> bool {
        let stirs = !matches!(event, copies::Event::Send { .. } | copies::Event::Disk(_));
        match event {
            copies::Event::Send { to, message } => self.outbox.send(to, Message::Replication(message)),
            copies::Event::Disk(op) => self.outbox.push(Output::Disk(Volume::Log, op)),
            copies::Event::Propose(change) => self.coordinator.propose(now, change),
            copies::Event::Promoted { shard, epoch, contents } => {
                let view = self.view.as_deref().expect("only a view promotes");
                let (copies, blobs, outbox) = (&mut self.copies, &mut self.blobs, &mut self.outbox);
                let cx = &Context { now, view, copies, blobs, outbox, chronicle: &mut self.chronicle };
                let replay = Replay::new(cx, shard, epoch, contents, Purpose::Promotion);
                self.promotions.insert(shard, Promotion { epoch, saved: None, since: now });
                match self.copies.is_large(shard) {
                    true => self.outbox.push(Output::Replay(replay)),
                    false => self.handle_replayed(now, replay.run()),
                }
            }
            copies::Event::Demoted { shard } if shard.home() == self.outbox.me.node && !self.is_leaving() => {
                self.restart(now, "its shard has been given to another node".into())
            }
            copies::Event::Demoted { shard } => {
                self.promotions.remove(&shard);
                for session in self.shards.remove(&shard).iter().flat_map(Shard::sessions) {
                    self.outbox.push(Output::Close(session));
                }
                self.blobs.suspect_all(now);
            }
            copies::Event::Saved { shard, through } => {
                self.promotions.entry(shard).and_modify(|promotion| promotion.saved = Some(through));
                self.with_shard(now, shard, |shard, _| shard.handle_saved(through))
            }
            copies::Event::BlobCopied(blob) => {
                self.with_shard(now, blob.owner(), |shard, _| shard.handle_blob_copied(blob))
            }
            copies::Event::Keep { blob, from } => {
                self.blobs.keep(now, blob, from, self.durability(), &mut self.outbox);
            }
            copies::Event::Unkeep(blob) => {
                self.blobs.unkeep(blob);
                self.discard_if_unused(now, blob);
            }
        }
        stirs
    }

    /// The node may have lost the shard since it asked, and even have been given it again.
    fn handle_replayed(&mut self, now: Time, Replayed { shard: id, epoch, product }: Replayed) {
        match product {
            Product::Snapshot { at, tables } => {
                self.with_shard(now, id, |shard, cx| shard.handle_snapshot(cx, epoch, at, tables))
            }
            Product::Inheritance(inheritance) => {
                let mut promotion = self.promotions.extract_if(id..=id, |_, awaited| awaited.epoch == epoch);
                let (Some((_, Promotion { saved, since, .. })), Some(view)) = (promotion.next(), &self.view) else {
                    return;
                };
                if epoch > Epoch(1) {
                    let (jobs, took_us) = (inheritance.tables.job_count() as u64, (now - since).as_micros() as u64);
                    self.chronicle.note(now, Subject::Shard(id), What::TakenOver { jobs, took_us });
                }
                let (copies, blobs, outbox) = (&mut self.copies, &mut self.blobs, &mut self.outbox);
                // Serials start anywhere, so that an ID from another cluster is unlikely to mean something here.
                let first = CallerId { shard: id, epoch, serial: (self.seed % (1 << 28)) as u32 };
                let cx = &mut Context { now, view, copies, blobs, outbox, chronicle: &mut self.chronicle };
                self.shards.insert(id, Shard::recover(cx, first, *inheritance, saved));
            }
        }
    }

    fn handle_blob(&mut self, now: Time, event: BlobEvent) {
        match event {
            BlobEvent::Settled(blob) => self.each_shard(now, |shard, _| shard.handle_blob_settled(blob)),
            BlobEvent::Kept(blob) => self.copies.handle_blob_kept(now, blob),
            BlobEvent::Missing(blob) => self.with_shard(now, blob.owner(), |shard, cx| shard.rebuild(cx, blob)),
            BlobEvent::Freed(blob) if !self.shards.values().any(|shard| shard.holds(blob)) => {
                self.blobs.discard(now, blob, &mut self.outbox)
            }
            BlobEvent::Freed(_) => {}
        }
    }

    fn discard_if_unused(&mut self, now: Time, blob: BlobId) {
        if self.shards.values().any(|shard| shard.holds(blob)) {
            // The shard will say when it lets go.
        } else if self.blobs.is_fresh(blob)
            && self.shards.get(&blob.owner()).is_some_and(|shard| shard.may_yet_name(blob))
        {
            self.blobs.suspect(now, blob);
        } else {
            self.blobs.discard(now, blob, &mut self.outbox);
        }
    }

    fn durability(&self) -> Durability {
        self.view.as_ref().map(|view| view.charter.durability).unwrap_or_default()
    }

    fn is_leaving(&self) -> bool {
        self.departure.is_some()
            && self.view.as_ref().is_some_and(|view| view.duty(self.outbox.me.node) == Duty::Leaving)
    }

    fn poll_departure(&mut self, now: Time) {
        let (Some(departure), me) = (&mut self.departure, self.outbox.me.node) else { return };
        let is_drained = self.shards.get(&me.shard()).is_none_or(Shard::is_drained);
        match departure.poll(now, me, self.view.as_deref(), is_drained) {
            Step::Wait => {}
            Step::Ask(duty) => self.coordinator.withdraw(now, duty),
            Step::Exit(outcome) => self.restart(now, outcome.into()),
        }
    }

    fn restart(&mut self, now: Time, reason: String) {
        if self.stage == Stage::Living {
            self.stage = Stage::Retiring(reason);
            self.copies.retire(now);
        }
        self.shards.clear();
        self.promotions.clear();
    }

    fn poll_retirement(&mut self, now: Time) {
        let is_in_memory = self.durability() == Durability::Memory;
        let Stage::Retiring(reason) = &mut self.stage else { return };
        if is_in_memory && !write_down(now, &mut self.copies, &self.blobs, &mut self.outbox) {
            return;
        }
        let reason = std::mem::take(reason);
        self.outbox.push(match self.departure {
            Some(_) => Output::Exit { outcome: reason },
            None => Output::Restart { reason, legacy: Legacy(self.copies.legacy()) },
        });
        self.stage = Stage::Over;
    }
}
