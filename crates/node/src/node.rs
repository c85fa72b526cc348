//! Wires a node's parts together, and routes each input to the part that it concerns.

use std::sync::Arc;

use upwell_coordinator::{self as coordinator, Coordinator};
use upwell_protocol::jobs::{JobNews, JobNote, JobQuery};
use upwell_protocol::session::Notice;
use upwell_protocol::watch::{Account, Query};
use upwell_protocol::{
    BlobId, BlobMessage, Command, Counts, DiskImage, Durability, Duty, Message, MessageBatch, NodeId, Peer,
    PlacementMessage, Relayable, ShardChange, ShardId, Status, Time, View, Volume, earliest,
};
use upwell_scheduler::{Global, SilenceDetector};
use upwell_store::copies::{self, Copies};

use crate::blobs::{BlobEvent, Blobs};
use crate::context::{Commons, Context, Outbox};
use crate::departure::{Departure, Step};
use crate::disks::Disks;
use crate::event_buffer::EventBuffer;
use crate::event_log::{self, SaveMonitor};
use crate::follower_acks::FollowerAcks;
use crate::shard::{Reached, Shard, Ticket};
use crate::shards::Shards;
use crate::usage_reporter::UsageReporter;
use crate::watermarks::Watermarks;
use crate::{Config, Hook, Input, Output, panics, relaying, scheduling};

pub struct Node {
    coordinator: Coordinator,
    global: Global,
    silence: SilenceDetector,
    follower_acks: FollowerAcks,
    saves: SaveMonitor,
    usage_reporter: UsageReporter,
    watermarks: Watermarks,
    commons: Commons,
    shards: Shards,
    stage: Stage,
    /// From when the node is told to drain.
    departure: Option<Departure>,
}

#[derive(PartialEq)]
enum Stage {
    Living,
    /// This incarnation has drained, or the cluster has moved on without it, for this reason.
    Retiring(String),
    /// The runtime has been told to start another incarnation, or to exit.
    Over,
}

impl Node {
    pub fn new(config: Config, disk: DiskImage, now: Time) -> Self {
        let Config { info, found, mut contacts, seed, limits, replays_go_first, workers_run_ahead } = config;
        let me = info.peer;
        // Whatever is there belongs to a cluster, even if the record of which has gone.
        let found = found.filter(|_| disk.log.is_empty() && disk.blobs.is_empty());
        let copies = Copies::with_limits(me, disk.log, &Vec::from_iter(disk.blobs.keys().copied()), now, limits);
        let watermarks = Watermarks::new(me.incarnation, &disk.watermarks, copies.reaches(), &disk.coordinator);
        contacts.extend(watermarks.contacts());
        let coordinator = Coordinator::new(info, found, contacts, disk.coordinator, limits.timeouts, seed, now);
        let mut outbox = Outbox::new(me);
        outbox.push(Output::Watermarks(watermarks.encode()));
        if !watermarks.contacts().is_empty() {
            let others = watermarks.contacts();
            outbox.push(Output::Log(format!("this disk lacks some of what the node had, so it asks {others:?} first")));
        }
        Node {
            coordinator: coordinator.successor_of(watermarks.incarnations()),
            global: Global::default(),
            silence: SilenceDetector::default(),
            follower_acks: FollowerAcks::default(),
            saves: SaveMonitor::default(),
            usage_reporter: UsageReporter::default(),
            commons: Commons {
                memory_pressure: Default::default(),
                room_for_recoveries: None,
                view: None,
                freshness: Default::default(),
                copies: copies.successor_of(watermarks.incarnations()),
                blobs: Blobs::new(me, &disk.blobs),
                disks: Disks::default(),
                outbox,
                event_buffer: EventBuffer::default(),
                replays_go_first,
                workers_run_ahead,
                hook: None,
            },
            watermarks,
            shards: Shards::new(seed),
            stage: Stage::Living,
            departure: None,
        }
    }

    pub fn with_hook(mut self, hook: Hook) -> Self {
        self.commons.hook = Some(hook);
        self
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        if self.stage != Stage::Living && !matches!(input, Input::Command(Command::Drain) | Input::Terminate) {
            return;
        }

        match input {
            Input::Message { from, message } => self.handle_message(now, from, message),
            Input::Busy(peer) => self.coordinator.handle_busy(now, peer),
            Input::Refused(address) => self.coordinator.handle_refused(now, address),
            Input::Contacts(contacts) => self.coordinator.handle_contacts(contacts),
            Input::Disconnected(address) => {
                self.coordinator.handle_disconnected(now, address);
                self.commons.copies.handle_disconnected(now, address);
            }
            Input::Synced { volume: Volume::Log, ticket } => self.commons.copies.handle_synced(now, ticket),
            Input::Synced { volume: Volume::Coordinator, ticket } => {
                self.change_watermarks(|watermarks| watermarks.note_coordinator_synced(ticket));
                self.coordinator.handle_synced(now, ticket);
            }
            Input::DiskSpace(space) => {
                let Commons { copies, disks, outbox, .. } = &mut self.commons;
                copies.handle_space(now, space);
                disks.handle_measured(now, outbox.me, space, copies);
            }
            Input::MemoryPressure(pressure) => self.commons.memory_pressure = pressure,
            Input::RoomForRecoveries(spare_bytes) => self.commons.room_for_recoveries = Some(spare_bytes),
            Input::Steal { percent } => {
                self.with_shard(now, self.commons.outbox.me.node.shard(), |shard, _| shard.handle_steal(percent))
            }
            Input::LogDamaged => self.commons.copies.handle_log_damaged(now),
            Input::Replayed(replayed) => self.shards.handle_replayed(now, &mut self.commons, replayed),

            Input::BlobStored(blob, size_bytes) => {
                let Commons { view, blobs, outbox, .. } = &mut self.commons;
                blobs.handle_stored(now, blob, size_bytes, view.as_deref(), outbox);
            }
            Input::PieceArrived(piece) => {
                let Commons { view, blobs, outbox, .. } = &mut self.commons;
                blobs.handle_piece(now, &piece, view.as_deref(), outbox);
                self.commons.copies.handle_blob_advanced(piece.of.blob);
            }
            Input::PieceBroke(partial) => self.commons.blobs.handle_piece_broke(partial, &mut self.commons.outbox),
            Input::PieceSent { ticket, has_arrived } => {
                self.commons.blobs.handle_piece_sent(now, ticket, has_arrived, &mut self.commons.outbox);
            }
            Input::BlobReplicated(blob) => self.commons.blobs.handle_replicated(blob),
            Input::BlobPersisted(blob) => self.commons.blobs.handle_persisted(blob),
            Input::BlobDamaged(blob) => {
                self.commons.blobs.handle_damaged(now, blob);
                self.commons.copies.handle_blob_damaged(now, blob);
                self.shards.handle_blob_damaged(now, &mut self.commons, blob);
            }

            Input::Command(Command::Drain) => _ = self.departure.get_or_insert(Departure::new(now)),
            Input::Terminate => {
                self.departure.get_or_insert(Departure::new(now)).handle_signal(self.commons.view.clone())
            }
            Input::Command(Command::DeclareLost(shard)) => {
                if let Some(config) = self.commons.view.as_ref().and_then(|view| view.shards.get(&shard)) {
                    self.coordinator.propose(now, ShardChange::Abandon { shard, version: config.version });
                }
            }

            Input::Command(Command::Retry(shard)) => {
                let view = self.commons.view.as_ref().filter(|view| view.cluster_config.durability != Durability::None);
                if let Some(version) =
                    view.filter(|view| view.is_quarantined(shard)).map(|it| it.shards[&shard].version)
                {
                    self.coordinator.propose(now, ShardChange::Restart { shard, version, quarantine: None });
                }
            }

            Input::Command(Command::Forget(node)) => self.coordinator.forget(now, node),
            Input::Command(Command::Resume) => self.coordinator.resume(now),
            Input::Command(Command::MarkStopped { job, at_ms }) => {
                let notice = Notice::Job(JobNote { at_ms, news: JobNews::Stopped }.into());
                self.with_shard(now, job.shard, |shard, cx| shard.notify_once_saved(cx, job, notice))
            }
            Input::Command(Command::SetStanding { job, standing, at_ms }) => {
                let notice = Notice::Job(JobNote { at_ms, news: JobNews::Stands(standing) }.into());
                self.with_shard(now, job.shard, |shard, cx| shard.notify_once_saved(cx, job, notice))
            }
            Input::Command(Command::DeleteJob(job)) => {
                let notice = Notice::of_job(JobNews::Deleted);
                self.with_shard(now, job.shard, |shard, cx| shard.notify_once_saved(cx, job, notice))
            }
            Input::Command(Command::Stop(driver)) => {
                self.shards.each(now, &mut self.commons, |shard, cx| shard.stop_program(cx, driver))
            }

            Input::WorkerStarted(session, _) if self.is_leaving() => self.commons.outbox.push(Output::Close(session)),
            Input::WorkerStarted(session, variables) => {
                self.shards.admit_worker(now, &mut self.commons, session, variables)
            }
            Input::NoWorkers(reason) => {
                self.with_shard(now, self.id().shard(), |shard, cx| shard.handle_no_workers(cx, &reason))
            }
            Input::DriverArrived { session, resume } => {
                self.shards.admit_driver(now, &mut self.commons, session, resume)
            }
            Input::Request { session, request } => self.shards.handle_request(now, &mut self.commons, session, request),
            Input::Notice { driver, notice } if self.shards.get(self.id().shard()).is_some() => {
                self.with_shard(now, self.id().shard(), |shard, cx| shard.notify_once_saved(cx, driver, notice))
            }
            Input::Notice { driver, notice } => {
                if let Some(mut cx) = self.commons.lend(now) {
                    cx.notify(driver, notice);
                }
            }
            Input::Appended(target, outcome) => {
                self.with_shard(now, target.shard, |shard, cx| shard.handle_appended(cx, target, outcome))
            }
            Input::KilledForMemory(worker, kill) => self.shards.note_memory_kill(now, &mut self.commons, worker, kill),
            Input::WorkerDied { session, is_own_doing, left_replies_unread, last_result } => {
                self.shards.testify(now, &mut self.commons, session, is_own_doing, left_replies_unread);
                self.shards.handle_closed(now, &mut self.commons, session, true, last_result.map(|it| *it));
            }
            Input::Closed { session, for_good } => {
                self.shards.handle_closed(now, &mut self.commons, session, for_good, None)
            }
        }
    }

    /// Call after each batch of inputs, and at the deadline. Fires timers, then appends all that is to be done.
    pub fn poll(&mut self, now: Time, outputs: &mut Vec<Output>) {
        if self.stage == Stage::Living {
            self.poll_parts(now);
        }
        while self.stage == Stage::Living {
            self.shards.poll(now, &mut self.commons);
            self.poll_departure(now);
            if self.stage != Stage::Living || !self.poll_parts(now) {
                break;
            }
        }
        if self.stage == Stage::Living {
            self.commons.blobs.poll_transfers(now, &mut self.commons.outbox);
        }
        self.poll_event_log(now);
        self.poll_retirement();
        for output in &self.commons.outbox.outputs {
            match output {
                Output::Close(session) => self.shards.forget(*session),
                Output::Reply { session, reply } if reply.may_be_news() => self.shards.note_told(*session),
                _ => {}
            }
        }
        outputs.append(&mut self.commons.outbox.outputs);
    }

    pub fn deadline(&self) -> Option<Time> {
        if self.stage != Stage::Living {
            return (self.stage != Stage::Over).then_some(Time::default());
        }
        // Nothing can be pulled or probed before the node has joined.
        let Commons { view, blobs, outbox, .. } = &self.commons;
        let parts = [
            self.coordinator.deadline(),
            self.commons.copies.deadline(),
            view.as_ref()
                .and_then(|_| earliest([blobs.deadline(), outbox.bypasses.deadline(), self.commons.disks.deadline()])),
            self.departure.as_ref().map(Departure::deadline),
            self.shards.deadline(),
            self.usage_reporter.deadline(),
        ];
        earliest(parts)
    }

    /// Whether tasks have left files open in an idle worker, which closes them after [`Input::Terminate`].
    pub fn has_files_to_close(&self) -> bool {
        self.shards
            .get(self.id().shard())
            .is_some_and(|it| it.has_files_to_close() || !it.max_wait_for_files().is_zero())
    }

    /// Whether its turns should wait for a core rather than take one from a worker, so that each serves more requests.
    pub fn wants_batches(&self) -> bool {
        self.shards.get(self.id().shard()).is_some_and(Shard::wants_batches)
    }

    pub fn view(&self) -> Option<&Arc<View>> {
        self.commons.view.as_ref()
    }

    /// When a neighbour last said that it hears this node. None if there is no other that could declare it dead.
    pub fn heard_at(&self) -> Option<Time> {
        self.coordinator.heard_at()
    }

    /// How many shards, and how many copies, its next turn looks at.
    pub fn count_awake(&self) -> (usize, usize) {
        (self.shards.awake().count(), self.commons.copies.count_awake())
    }

    pub fn status(&self) -> Status {
        let mut counts = Counts {
            blobs: self.commons.blobs.count() as u64,
            overflows_heard: self.global.heard,
            ..Counts::default()
        };
        self.shards.iter().for_each(|shard| shard.count(&mut counts));
        let node = self.id();
        let ready = self.departure.is_none() && self.shards.get(node.shard()).is_some_and(Shard::is_saving);
        Status {
            node,
            view: self.commons.view.as_deref().cloned(),
            leader: self.coordinator.leader(),
            ready,
            awaited: self.coordinator.awaited(),
            disk: self.commons.disks.of(node),
            counts,
        }
    }

    pub fn account(&self, now: Time, query: &Query) -> Account {
        let mut account = self.commons.event_buffer.account(now, query);
        account.transfers = self.commons.blobs.report(now);
        self.shards.inspect(now, &self.commons, query, &mut account);
        account
    }

    /// The answer, encoded.
    pub fn tell_of_jobs(&self, now: Time, query: &JobQuery) -> Vec<u8> {
        crate::shard::job_queries::answer(now, self.shards.iter(), query)
    }

    fn id(&self) -> NodeId {
        self.commons.outbox.me.node
    }

    fn change_watermarks(&mut self, change: impl FnOnce(&mut Watermarks)) {
        change(&mut self.watermarks);
        self.commons.outbox.push(Output::Watermarks(self.watermarks.encode()));
    }

    fn with_shard(&mut self, now: Time, id: ShardId, act: impl FnOnce(&mut Shard, &mut Context)) {
        self.shards.with(now, &mut self.commons, id, act);
    }

    fn deliver(&mut self, now: Time, message_batch: MessageBatch) {
        self.with_shard(now, message_batch.to, |shard, cx| shard.handle_message_batch(cx, message_batch));
    }

    fn handle_message(&mut self, now: Time, from: Peer, message: Message) {
        match message {
            Message::Coordination(message) => self.coordinator.handle_message(now, from, message),
            Message::Replication(message) => self.commons.copies.handle_message(now, from, message),
            Message::MessageBatch(message_batch) => self.deliver(now, message_batch),
            Message::AdvanceMessageBatch(advance) => self
                .follower_acks
                .handle_message_batch(*advance)
                .into_iter()
                .for_each(|message_batch| self.deliver(now, message_batch)),
            Message::FollowerAck(follower_ack) => self
                .follower_acks
                .handle_follower_ack(from, follower_ack)
                .into_iter()
                .for_each(|it| self.deliver(now, it)),
            Message::Forwarded(it) => self.with_shard(now, it.to, |shard, cx| shard.handle_forwarded(cx, *it)),
            Message::Placement(message) => self.handle_placement(now, from, message),
            Message::Blob(message) => {
                if let BlobMessage::Lacking { blob } = message {
                    self.commons.copies.handle_blob_lacking(now, from, blob);
                }
                if let Some(cx) = self.commons.lend(now) {
                    let lender_of = |blob| self.shards.iter().find_map(|shard| shard.lender_of(blob));
                    cx.blobs.handle_message(now, from, message, lender_of, cx.view, cx.outbox);
                }
            }
            Message::Notice { driver, notice } => {
                self.with_shard(now, driver.shard, |shard, cx| shard.session_router().handle_notice(cx, driver, notice))
            }
            Message::Dependency(probe) => {
                self.with_shard(now, probe.destination(), |shard, cx| shard.session_router().handle_probe(cx, *probe))
            }
            Message::RootKeys(_) | Message::Clock(_) | Message::Piece { .. } | Message::PieceReceipt { .. } => {}
            Message::DiskSpace(space) => self.commons.disks.handle_report(from, space),
            Message::RewritingLog => self.commons.disks.handle_rewriting(now, from.node),
            Message::Probe => self.commons.outbox.send(from.address, Message::Echo),
            Message::Echo => self.commons.outbox.bypasses.handle_direct_echo(from),
            Message::Relayed(relayed) if relayed.to == self.commons.outbox.me => {
                if let Some((from, message)) = relaying::handle(now, &mut self.commons, &mut self.shards, from, relayed)
                {
                    self.handle_message(now, from, message);
                }
            }
            Message::Relayed(relayed) => relaying::pass_on(&mut self.commons.outbox, relayed, None),
            Message::RelayedOnward { relayed, relays_left } => {
                relaying::pass_on(&mut self.commons.outbox, relayed, Some(relays_left))
            }
        }
    }

    fn handle_placement(&mut self, now: Time, from: Peer, message: PlacementMessage) {
        let Some(view) = &self.commons.view else { return };
        match message {
            PlacementMessage::Late { shard, driver, function } => {
                self.with_shard(now, shard, |shard, _| shard.handle_late(now, driver, function));
            }
            PlacementMessage::Full(shard) => self.with_shard(now, shard, |shard, _| shard.handle_full(from.node)),
            PlacementMessage::Gauged { shard, free_percent } => {
                self.with_shard(now, shard, |shard, cx| shard.handle_gauge(cx, free_percent));
            }
            PlacementMessage::Prospects { shard, prospects } => {
                self.with_shard(now, shard, |shard, _| shard.handle_prospects(prospects));
            }
            PlacementMessage::ReportAll => self.with_shard(now, self.id().shard(), |shard, _| shard.report_all()),
            PlacementMessage::SaveUp { group, max_wait } => {
                self.with_shard(now, self.id().shard(), |shard, _| shard.expect_group(now, group, max_wait));
            }
            PlacementMessage::Vacancies { shape, grants } => {
                self.with_shard(now, self.id().shard(), |shard, cx| shard.handle_vacancies(cx, &shape, grants));
            }
            PlacementMessage::Credit { ticket, grants } => {
                let Ticket { shard, number } = ticket.into();
                self.with_shard(now, shard, |shard, cx| shard.handle_credit(cx, number, grants));
            }
            PlacementMessage::Surveyed { ticket, free, stuck, displaced } => {
                let Ticket { shard, number } = ticket.into();
                self.with_shard(now, shard, |shard, _| shard.handle_surveyed(number, free, stuck, displaced));
            }
            message => {
                match panics::catch(|| scheduling::answer(&mut self.global, now, view, from.node, message)) {
                    Ok(Some(answer)) => self.commons.outbox.route(from, Relayable::Placement(answer)),
                    Ok(None) => {}
                    // The question will be put to every scheduler in turn. All that this one knew will be reported
                    // again.
                    Err(message) => {
                        self.global = Global::default();
                        self.global.handle_view(view, self.commons.outbox.me.node);
                        self.commons.outbox.push(Output::Panicked(format!("the global scheduler panicked: {message}")));
                    }
                }
                for info in std::iter::from_fn(|| self.global.poll_late_reporter()).filter_map(|node| view.living(node))
                {
                    self.commons.outbox.route(info.peer, Relayable::Placement(PlacementMessage::ReportAll));
                }
                // A probe that reaches such a node by way of a third makes it look for a way back.
                let silent = self.silence.poll(now, self.id(), view, &self.global);
                for info in silent.into_iter().filter_map(|node| view.living(node)) {
                    self.commons.outbox.bypasses.doubt(info.peer);
                }
            }
        }
    }

    /// Acts on what the parts have to say. Returns whether any of it may have given a shard more to do.
    fn poll_parts(&mut self, now: Time) -> bool {
        let mut stirred = false;
        while let Some(message) = self.commons.outbox.loopback.pop_front() {
            self.handle_message(now, self.commons.outbox.me, message);
            stirred = true;
        }
        if let Some(view) = &self.commons.view {
            self.shards.poll_restarts(now, view).into_iter().for_each(|change| self.coordinator.propose(now, change));
        }
        let (mut coordination, mut replication) = (Vec::new(), Vec::new());
        if self.commons.freshness.is_wanted.take() {
            self.coordinator.check_view(now);
        }
        self.coordinator.poll(now, &mut coordination);
        coordination.into_iter().for_each(|event| stirred |= self.handle_coordination(now, event));
        self.commons.freshness.latest_at = self.coordinator.view_latest_at();
        self.commons.copies.poll(now, &mut replication);
        replication.into_iter().for_each(|event| stirred |= self.handle_replication(now, event));
        while let Some(event) = self.commons.lend(now).and_then(|cx| cx.blobs.poll(now, cx.view, cx.outbox)) {
            self.handle_blob(now, event);
            stirred = true;
        }
        self.commons.blobs.suspects.poll(now).into_iter().for_each(|blob| self.discard_if_unused(now, blob));
        relaying::probe(now, &mut self.commons);
        if let Commons { view: Some(view), disks, copies, blobs, outbox, .. } = &mut self.commons {
            disks.poll(now, view, copies, outbox).into_iter().for_each(|room| self.coordinator.report_room(now, room));
            if let Some(space) = disks.of(outbox.me.node)
                && let Some(usage) =
                    self.usage_reporter.poll(now, view, self.coordinator.leader(), space, copies, &blobs.copy_sizes)
            {
                self.coordinator.report_usage(now, usage);
            }
        }
        stirred || !self.commons.outbox.loopback.is_empty()
    }

    fn handle_coordination(&mut self, now: Time, event: coordinator::Event) -> bool {
        match event {
            coordinator::Event::Send { to, message } => self.commons.outbox.send(to, Message::Coordination(message)),
            coordinator::Event::Disk(op) => {
                self.change_watermarks(|watermarks| watermarks.note_coordinator_op(&op));
                self.commons.outbox.push(Output::Disk(Volume::Coordinator, op));
            }
            coordinator::Event::Log(event) => self.commons.event_buffer.unlogged.push(event),
            coordinator::Event::Expelled { reason } => self.restart(reason),
            coordinator::Event::Disowned { reason, files } => {
                self.shards.clear();
                self.commons.outbox.push(Output::Disown { reason, coordinator: files });
                self.stage = Stage::Over;
            }
            coordinator::Event::ViewChanged => return self.handle_view(now),
        }
        false
    }

    /// Returns whether there is a view.
    fn handle_view(&mut self, now: Time) -> bool {
        let Some(view) = self.coordinator.view().cloned() else { return false };
        let (me, cluster) = (self.id(), self.coordinator.cluster());
        self.change_watermarks(|watermarks| watermarks.note_view(me, cluster, &view));
        let commons = &mut self.commons;
        let before = commons.view.replace(view.clone());
        event_log::describe_view(commons.outbox.me, before.as_deref(), &view, &mut commons.event_buffer.unlogged);
        commons.event_buffer.note_view(now, me, before.as_deref(), &view);
        // A drain may be granted after the node has stopped asking.
        if view.duty(me) > Duty::Working {
            self.departure.get_or_insert(Departure::new(now));
        }
        commons.copies.handle_view(now, &view);
        commons.outbox.bypasses.handle_view(&view);
        self.global.handle_view(&view, me);
        let has_moved = |shard| before.as_ref().and_then(|before| before.primary(shard)) != view.primary(shard);
        commons.blobs.handle_view(now, &view, |blob| has_moved(blob.owner()) || view.is_lost(blob.owner()));
        self.shards.each(now, commons, Shard::handle_view);
        true
    }

    fn handle_replication(&mut self, now: Time, event: copies::Event) -> bool {
        let stirs = !matches!(
            event,
            copies::Event::Send { .. }
                | copies::Event::Attest { .. }
                | copies::Event::Disk(_)
                | copies::Event::Log(_)
                | copies::Event::Reaches(..)
        );
        match event {
            copies::Event::Send { to, message } => self.commons.outbox.send(to, Message::Replication(message)),
            copies::Event::Attest { to, follower_ack } => {
                self.commons.outbox.send(to, Message::FollowerAck(follower_ack))
            }
            copies::Event::Disk(op) => self.commons.outbox.push(Output::Disk(Volume::Log, op)),
            copies::Event::Reaches(shard, reach) => self.change_watermarks(|it| it.note_copy(shard, reach)),
            copies::Event::Log(event) => self.commons.event_buffer.unlogged.push(*event),
            copies::Event::Propose(change)
                if self.commons.lend(now).is_some_and(|cx| self.shards.delays(&cx, &change)) => {}
            copies::Event::Propose(change) => self.coordinator.propose(now, change),
            copies::Event::Lags { how, .. } if self.commons.blobs.may_explain(now, how) => {}
            copies::Event::Lags { copy, how } => self.coordinator.report_lag(now, copy, how),
            copies::Event::SlowNodeSaved { took } => self.coordinator.note_save(took),
            copies::Event::Promoted { shard, epoch, contents } => {
                self.shards.promote(now, &mut self.commons, shard, epoch, contents)
            }
            copies::Event::Demoted { shard } if self.is_deposed(shard) => {
                self.restart("its shard has been given to another node".into())
            }
            copies::Event::Demoted { shard } => self.shards.demote(now, &mut self.commons, shard),
            copies::Event::LostAttachment(blob) => self.restart(format!("{blob:?} was damaged before it was copied")),
            copies::Event::Saved { shard, through, replicated } => {
                self.shards.handle_saved(now, &mut self.commons, shard, Reached { replicated, saved: through })
            }
            copies::Event::BlobCopied(blob) => {
                self.commons.blobs.handle_copied(now, blob);
                self.with_shard(now, blob.owner(), |shard, _| shard.handle_blob_copied(blob))
            }
            copies::Event::Keep { blob, from } => {
                self.commons.blobs.keep(now, blob, from, self.commons.durability(), &mut self.commons.outbox);
            }
            copies::Event::Unkeep(blob) => {
                self.commons.blobs.unkeep(blob);
                self.discard_if_unused(now, blob);
            }
        }
        stirs
    }

    fn handle_blob(&mut self, now: Time, event: BlobEvent) {
        match event {
            BlobEvent::Settled(blob) => {
                self.shards.each_awake(now, &mut self.commons, |shard, _| shard.handle_blob_settled(blob))
            }
            BlobEvent::Replicated(blob) => {
                self.commons.copies.handle_blob_replicated(now, blob);
                self.with_shard(now, blob.owner(), |shard, _| shard.handle_blob_settled(blob))
            }
            BlobEvent::Kept(blob) => {
                self.commons.copies.handle_blob_kept(now, blob);
                self.with_shard(now, blob.owner(), |shard, _| shard.handle_blob_settled(blob))
            }
            BlobEvent::Missing(blob) => self.with_shard(now, blob.owner(), |shard, cx| shard.rebuild(cx, blob)),
            BlobEvent::Freed(blob) if !self.is_needed(blob) => {
                self.commons.blobs.discard(now, blob, &mut self.commons.outbox)
            }
            BlobEvent::Freed(_) => {}
        }
    }

    /// Whether a shard or a copy here needs the blob, and so will say when it lets go. A copy may have begun to in this
    /// very turn, so that the blobs have yet to hear of it.
    fn is_needed(&self, blob: BlobId) -> bool {
        self.shards.hold(blob) || self.commons.copies.is_keeping(blob)
    }

    fn discard_if_unused(&mut self, now: Time, blob: BlobId) {
        if self.is_needed(blob) {
            return;
        }
        let may_yet_be_named = self.shards.get(blob.owner()).is_some_and(|shard| shard.may_yet_name(blob));
        if may_yet_be_named && self.commons.blobs.is_fresh(blob) {
            self.commons.blobs.suspects.add(now, blob);
        } else {
            self.commons.blobs.discard(now, blob, &mut self.commons.outbox);
        }
    }

    /// Whether this node's own shard has been taken from it, and not merely restarted or given up after a panic.
    fn is_deposed(&self, shard: ShardId) -> bool {
        let config = self.commons.view.as_ref().and_then(|view| view.shards.get(&shard));
        let is_after_panic = config.is_some_and(|it| it.primary == Some(self.commons.outbox.me) || it.lost);
        shard.home() == self.id() && !self.is_leaving() && !is_after_panic
    }

    fn is_leaving(&self) -> bool {
        self.departure.is_some() && self.commons.view.as_ref().is_some_and(|view| view.duty(self.id()) == Duty::Leaving)
    }

    fn poll_departure(&mut self, now: Time) {
        let me = self.id();
        if self.departure.is_some() && self.shards.get(me.shard()).is_some_and(Shard::has_files_to_close) {
            self.with_shard(now, me.shard(), |shard, _| shard.close_files());
        }
        let Some(departure) = &mut self.departure else { return };
        let allowance = self.commons.lend(now).map(|cx| self.shards.allowance(&cx)).unwrap_or_default();
        let is_drained =
            self.shards.get(me.shard()).is_none_or(Shard::is_drained) && departure.has_lasted(now, allowance);
        if departure.doubts_voters(now) {
            self.coordinator.check_view(now);
        }
        let is_embedded =
            self.commons.view.as_ref().is_some_and(|view| view.cluster_config.durability == Durability::None);
        let max_wait = if is_embedded { Shard::max_wait_for_hooks } else { Shard::max_wait_for_files };
        if self.shards.get(me.shard()).is_some_and(|it| departure.lingers(now, max_wait(it))) {
            return;
        }
        match departure.poll(now, me, self.commons.view.as_deref(), self.coordinator.view_latest_at(), is_drained) {
            Step::Wait => {}
            Step::Stay => self.departure = None,
            Step::AskToDrain => self.coordinator.ask_to_drain(now),
            Step::Ask(duty) => self.coordinator.withdraw(now, duty),
            Step::Exit(outcome) => {
                departure.finish();
                self.restart(outcome.into());
            }
        }
    }

    fn restart(&mut self, reason: String) {
        if self.stage == Stage::Living {
            self.stage = Stage::Retiring(reason);
        }
        self.shards.clear();
    }

    fn poll_event_log(&mut self, now: Time) {
        let Commons { view, event_buffer, outbox, .. } = &mut self.commons;
        if let Some(view) = view.as_ref().filter(|_| self.stage == Stage::Living) {
            let saves = self.shards.awake().filter_map(Shard::pending_save);
            self.saves.poll(now, outbox.me.node, view, saves, &mut event_buffer.unlogged);
        }
        outbox.outputs.extend(event_buffer.unlogged.drain(..).map(|event| Output::Event(Box::new(event))));
    }

    fn poll_retirement(&mut self) {
        let Stage::Retiring(reason) = &mut self.stage else { return };
        let reason = std::mem::take(reason);
        let exits = self.departure.as_ref().is_some_and(|it| it.ends_node(self.id(), self.commons.view.as_deref()));
        self.commons.outbox.push(if exits { Output::Exit { outcome: reason } } else { Output::Restart { reason } });
        self.stage = Stage::Over;
    }
}
