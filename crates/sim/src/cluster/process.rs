//! One incarnation of a node: the real [`Node`], and all that the runtime would do for it.

use std::collections::BTreeMap;

use bytes::Bytes;
use upwell_node::{Config, Input, Node, Output};
use upwell_protocol::session::Reply;
use upwell_protocol::watch::{Account, Query, State};
use upwell_protocol::{BlobId, DiskImage, DiskOp, DiskSpace, Duration, Need, Peer, SessionId, Status, TaskId, Time};

use super::blobs::Blobs;
use super::disk::{Disk, written_bytes};
use super::events::{HostEvent, tell_input, tell_output};
use super::network::{Cargo, Packet, address_of, host_at};
use super::writer::Writer;
use crate::client::{Delivery, DriverEvent, Pipe, Upload, Worker};
use crate::context::{Context, DriverId, Event, HostIncarnation};
use crate::oracle::Promise;
use crate::tripwire::PLANTED;
use crate::workload::BLOB_BYTES;

const ROOM_RETRY_GAP: Duration = Duration::from_millis(50);
/// A node that is overdue this often in a row, with no input, would spin a real core.
const MAX_IDLE_POLLS: u32 = 1_000;
/// The runtime takes minutes to come round to a file, but no run is that long.
const LONGEST_SCRUB_MS: usize = 10_000;
/// Long enough for the shard to have changed hands meanwhile.
const LONGEST_REPLAY_MS: usize = 400;

enum Client {
    Worker(Box<Worker>),
    Driver(DriverId),
}

struct Session {
    client: Client,
    last_reply: Time,
}

impl Session {
    fn new(client: Client, last_reply: Time) -> Self {
        Session { client, last_reply }
    }
}

/// Why a process ends by itself.
pub enum Exit {
    Restart,
    Disowned(upwell_protocol::Files),
    Drained,
    DiskFailed,
    DiskFull,
}

pub struct Process {
    pub incarnation: HostIncarnation,
    pub peer: Peer,
    node: Node,
    /// How far the node's clock is ahead of the true one.
    clock_offset: Duration,
    next_poll: Option<Time>,
    idle_polls: u32,
    blobs: Blobs,
    sessions: BTreeMap<SessionId, Session>,
    reported_space: Option<DiskSpace>,
    pub writer: Writer,
    pub watermarks: Bytes,
}

impl Process {
    pub fn appenders(&self) -> impl Iterator<Item = (HostIncarnation, SessionId)> {
        self.sessions.keys().map(|session| (self.incarnation, *session))
    }

    pub fn start(
        incarnation: HostIncarnation,
        config: Config,
        disk: &mut Disk,
        watermarks: Bytes,
        cx: &mut Context,
    ) -> Self {
        // Start-up finds the damage that is there by then. The rest stands for bits that flip just afterwards.
        for blob in disk.rotten.extract_if(.., |_| cx.rng.percent(30)) {
            disk.blobs.remove(&blob);
        }
        let image = DiskImage { watermarks: watermarks.clone(), ..disk.mount() };
        let clock_offset = cx.rng.span_ms(1..=1_000_000_000);
        let mut process = Process {
            incarnation,
            peer: config.info.peer,
            writer: Writer::new(cx.now(), incarnation, &image),
            node: Node::new(config, image, cx.now() + clock_offset).with_hook(cx.tripwire.hook()),
            watermarks,
            clock_offset,
            next_poll: None,
            idle_polls: 0,
            reported_space: None,
            blobs: Blobs::default(),
            sessions: BTreeMap::new(),
        };
        disk.blobs.iter().for_each(|(blob, bytes)| process.blobs.store(*blob, bytes.clone(), incarnation));
        for &blob in &disk.rotten {
            let scrubbed_at = cx.now() + cx.rng.span_ms(1..=LONGEST_SCRUB_MS);
            cx.agenda.add(scrubbed_at, Event::Host(incarnation, HostEvent::RotFound(blob)));
        }
        process.poll_by(cx.now(), cx);
        process
    }

    pub fn status(&self) -> Status {
        self.node.status()
    }

    pub fn count_awake(&self) -> (usize, usize) {
        self.node.count_awake()
    }

    pub fn account(&self, query: &Query, cx: &Context) -> Account {
        self.node.account(cx.now() + self.clock_offset, query)
    }

    pub fn has_work_item(&self, work_item: TaskId, cx: &Context) -> bool {
        let query = Query { about: Some(work_item.result(0)), ..Query::default() };
        self.account(&query, cx).work_items.iter().any(|it| !matches!(it.state, State::Dead(_)))
    }

    pub fn blob_count(&self) -> usize {
        self.blobs.len()
    }

    pub fn workers(&mut self) -> impl Iterator<Item = &mut Worker> {
        self.sessions.values_mut().filter_map(|session| match &mut session.client {
            Client::Worker(worker) => Some(&mut **worker),
            Client::Driver(_) => None,
        })
    }

    pub fn observe_workers(&self) -> impl Iterator<Item = &Worker> {
        self.sessions.values().filter_map(|session| match &session.client {
            Client::Worker(worker) => Some(&**worker),
            Client::Driver(_) => None,
        })
    }

    pub fn jump_clock(&mut self, by: Duration, cx: &mut Context) {
        self.clock_offset += by;
        self.poll_by(cx.now(), cx);
    }

    /// Drivers find out after `silence`. Workers just vanish.
    pub fn end(self, silence: Duration, cx: &mut Context) {
        for (id, session) in self.sessions {
            if let Client::Driver(driver) = session.client {
                let at = (cx.now() + silence).max(session.last_reply);
                cx.agenda.add(at, Event::Driver(driver, DriverEvent::Broken(id)));
            }
        }
    }

    pub fn handle(&mut self, event: HostEvent, disk: &mut Disk, cx: &mut Context) -> Result<(), Exit> {
        match event {
            HostEvent::Packet(packet) => self.receive(packet, cx),
            HostEvent::Poll if self.next_poll.is_some_and(|due| due <= cx.now()) => return self.poll(disk, cx),
            HostEvent::Poll | HostEvent::Thaw | HostEvent::DiskHung(_) => {}
            HostEvent::Synced(..) | HostEvent::BlobReplicated(..) | HostEvent::BlobWritten(..)
                if self.writer.is_failing =>
            {
                return Err(Exit::DiskFailed);
            }
            HostEvent::BlobWritten(blob, ticket)
                if self.blobs.end_persisting(blob, ticket).is_some()
                    && disk.measure(0).is_some_and(|space| space.room_bytes(Need::Upkeep) <= 0) =>
            {
                cx.agenda.add(cx.now() + ROOM_RETRY_GAP, Event::Host(self.incarnation, event));
            }
            HostEvent::Synced(volume, ticket) => {
                disk.sync(volume);
                self.input(Input::Synced { volume, ticket }, cx);
            }
            HostEvent::BlobReplicated(blob, ticket) => {
                if let Some(bytes) = self.blobs.end_persisting(blob, ticket).filter(|_| !disk.blobs.contains_key(&blob))
                {
                    write_blob(disk, blob, bytes, cx)?;
                    disk.cached_blobs.insert(blob);
                    self.input(Input::BlobReplicated(blob), cx);
                }
            }
            HostEvent::BlobWritten(blob, ticket) => {
                if let Some(bytes) = self.blobs.end_persisting(blob, ticket) {
                    if !disk.cached_blobs.remove(&blob) {
                        write_blob(disk, blob, bytes, cx)?;
                    }
                    self.input(Input::BlobPersisted(blob), cx);
                }
            }
            HostEvent::Replay(replay) => self.input(Input::Replayed(replay.run()), cx),
            HostEvent::BlobCopied(blob, bytes) => self.store(blob, bytes, cx),
            HostEvent::Append(job, asked_at) => {
                let outcome = cx.logs.carry_out(self.incarnation.host, &job, cx.now() - asked_at, &mut cx.rng);
                cx.after_about(cx.costs.sync, Event::Host(self.incarnation, HostEvent::Appended(job.target, outcome)));
            }
            HostEvent::Appended(target, outcome) => {
                cx.logs.report(self.incarnation.host, &outcome);
                self.input(Input::Appended(target, outcome), cx)
            }
            HostEvent::Command(command) => self.input(Input::Command(command), cx),
            HostEvent::Terminate => self.input(Input::Terminate, cx),
            HostEvent::MemoryPressure(pressure) => self.input(Input::MemoryPressure(pressure), cx),
            HostEvent::Steal(percent) => self.input(Input::Steal { percent }, cx),
            HostEvent::Measured(space) => self.input(Input::DiskSpace(space), cx),
            HostEvent::RotFound(blob) => self.handle_rot(blob, disk, cx),
            HostEvent::Dialled(driver, resume) => {
                let session = cx.new_session();
                let mut last_reply = cx.now();
                cx.in_order(
                    &mut last_reply,
                    Event::Driver(driver, DriverEvent::Connected(Pipe::new(self.incarnation, session))),
                );
                self.sessions.insert(session, Session::new(Client::Driver(driver), last_reply));
                self.input(Input::DriverArrived { session, resume }, cx);
            }
            HostEvent::WorkerUp(variables) => {
                let session = cx.new_session();
                let client = Client::Worker(Box::new(Worker::new(Pipe::new(self.incarnation, session))));
                self.sessions.insert(session, Session::new(client, cx.now()));
                self.input(Input::WorkerStarted(session, variables), cx);
            }
            HostEvent::FromClient(session, upload) => self.accept(session, upload, cx),
            HostEvent::ToWorker(session, delivery) => {
                if let Some(worker) = self.worker(session) {
                    worker.hear(delivery, cx);
                }
            }
            HostEvent::Hint(object, hint) => self.workers().for_each(|it| it.handle_hint(object, &hint, cx)),
            HostEvent::Alarm(session) => {
                if let Some(worker) = self.worker(session) {
                    worker.wake(cx);
                }
            }
            HostEvent::Computed(session, step) => {
                if let Some(worker) = self.worker(session) {
                    worker.computed(step, cx);
                }
            }
        }
        Ok(())
    }

    fn handle_rot(&mut self, blob: BlobId, disk: &mut Disk, cx: &mut Context) {
        if disk.rotten.remove(&blob) {
            self.blobs.remove(blob);
            disk.remove_blob(blob);
            self.input(Input::BlobDamaged(blob), cx);
        }
    }

    fn worker(&mut self, session: SessionId) -> Option<&mut Worker> {
        match &mut self.sessions.get_mut(&session)?.client {
            Client::Worker(worker) => Some(worker),
            Client::Driver(_) => None,
        }
    }

    fn receive(&mut self, packet: Packet, cx: &mut Context) {
        match packet.cargo {
            Cargo::Message(from, message) => self.input(Input::Message { from, message }, cx),
            Cargo::Piece { ticket, piece, content } => {
                self.blobs.store_piece(&piece, content, &mut cx.oracle);
                self.send(packet.from, Cargo::Acknowledgement(ticket), cx);
                self.input(Input::PieceArrived(piece), cx);
            }
            Cargo::Acknowledgement(ticket) => self.input(Input::PieceSent { ticket, has_arrived: true }, cx),
            Cargo::Breakage(ticket) => self.input(Input::PieceSent { ticket, has_arrived: false }, cx),
            Cargo::Refusal => self.input(Input::Refused(address_of(packet.from)), cx),
            Cargo::Reset => self.input(Input::Disconnected(address_of(packet.from)), cx),
        }
    }

    fn accept(&mut self, session: SessionId, upload: Upload, cx: &mut Context) {
        if !self.sessions.contains_key(&session) {
            return;
        }
        match upload {
            Upload::Blob(blob, bytes) => self.store(blob, bytes, cx),
            Upload::Request(request) => {
                cx.activity.requests += 1;
                cx.activity.busiest = self.incarnation.host;
                self.input(Input::Request { session, request: *request }, cx);
            }
            Upload::End { for_good } => {
                self.sessions.remove(&session);
                self.input(Input::Closed { session, for_good }, cx);
            }
        }
    }

    fn store(&mut self, blob: BlobId, bytes: Bytes, cx: &mut Context) {
        self.blobs.store(blob, bytes, self.incarnation);
        self.input(Input::BlobStored(blob, BLOB_BYTES), cx);
    }

    fn input(&mut self, input: Input, cx: &mut Context) {
        tell_input(self.incarnation.host, &input, cx);
        self.node.handle(cx.now() + self.clock_offset, input);
        self.idle_polls = 0;
        let due = cx.now() + cx.rng.around(cx.costs.turn);
        self.poll_by(due, cx);
    }

    fn poll_by(&mut self, due: Time, cx: &mut Context) {
        if self.next_poll.is_none_or(|next| due < next) {
            self.next_poll = Some(due);
            cx.agenda.add(due, Event::Host(self.incarnation, HostEvent::Poll));
        }
    }

    fn poll(&mut self, disk: &mut Disk, cx: &mut Context) -> Result<(), Exit> {
        let clock = cx.now() + self.clock_offset;
        if let Some(space) = disk.measure(self.incarnation.host as u64)
            && self.reported_space.replace(space) != Some(space)
        {
            cx.oracle.note_disk(self.incarnation.host, space);
            self.node.handle(clock, Input::DiskSpace(space));
        }
        let mut outputs = Vec::new();
        super::watcher::look_at(&self.node, clock);
        self.node.poll(clock, &mut outputs);
        self.node.view().inspect(|view| cx.oracle.note_view(view));
        outputs.into_iter().try_for_each(|output| self.perform(output, disk, cx))?;

        self.next_poll = None;
        if let Some(deadline) = self.node.deadline() {
            self.idle_polls = if deadline <= clock { self.idle_polls + 1 } else { 0 };
            if self.idle_polls > MAX_IDLE_POLLS {
                cx.oracle
                    .flag(Promise::Contract, format!("the deadline of n{} stays in the past", self.incarnation.host));
            }
            self.poll_by(cx.now() + (deadline - clock), cx);
        }
        Ok(())
    }

    fn perform(&mut self, output: Output, disk: &mut Disk, cx: &mut Context) -> Result<(), Exit> {
        tell_output(self.incarnation.host, &output, cx);
        match output {
            Output::Send { to, message } => self.send(host_at(to), Cargo::Message(self.peer, message), cx),
            Output::Disk(volume, op)
                if let Some(room_bytes) = disk.room_bytes(cx.now()).filter(|room| *room < written_bytes(&op)) =>
            {
                if let DiskOp::Append { file, bytes } | DiskOp::Write { file, bytes } = op {
                    self.writer.write(volume, DiskOp::Append { file, bytes: bytes.slice(..room_bytes) }, disk, cx);
                }
                return Err(Exit::DiskFull);
            }
            Output::Disk(volume, op) => self.writer.write(volume, op, disk, cx),
            Output::Watermarks(bytes) => self.watermarks = bytes,
            Output::Replay(replay) => {
                let done_at = cx.now() + cx.rng.span_ms(1..=LONGEST_REPLAY_MS);
                cx.agenda.add(done_at, Event::Host(self.incarnation, HostEvent::Replay(replay.into())));
            }
            Output::SendPiece { ticket, from: None, piece, .. } if disk.rotten.contains(&piece.of.blob) => {
                cx.after_about(cx.costs.sync, Event::Host(self.incarnation, HostEvent::RotFound(piece.of.blob)));
                let breakage =
                    Packet { from: self.incarnation.host, to: self.incarnation.host, cargo: Cargo::Breakage(ticket) };
                cx.after_about(cx.costs.sync, Event::Packet(breakage));
            }
            Output::SendPiece { to, ticket, from, mut piece } => {
                piece.fit(BLOB_BYTES);
                if let Some(content) = self.blobs.read_piece(from, &piece, &mut cx.oracle) {
                    self.send(host_at(to), Cargo::Piece { ticket, piece, content }, cx);
                }
            }
            Output::CompleteBlob(partial) => self.blobs.complete(partial, &mut cx.oracle),
            Output::DraftBlob(..) => {}
            Output::DropPartial(partial) => self.blobs.drop_partial(partial),
            Output::PersistBlob { blob, .. } | Output::ReplicateBlob(blob) => {
                self.blobs.read(blob, "persist", &mut cx.oracle);
                let at = self.writer.log_busy_until().max(cx.now()) + cx.rng.around(2 * cx.costs.sync);
                let at = at + cx.sync_delay(self.incarnation.host);
                let ticket = self.blobs.begin_persisting(blob);
                if matches!(output, Output::ReplicateBlob(_)) {
                    cx.after_about(
                        cx.costs.turn,
                        Event::Host(self.incarnation, HostEvent::BlobReplicated(blob, ticket)),
                    );
                }
                cx.agenda.add(at, Event::Host(self.incarnation, HostEvent::BlobWritten(blob, ticket)));
            }
            Output::CopyBlob { from, to } => {
                if let Some(bytes) = self.blobs.read(from, "copy", &mut cx.oracle) {
                    cx.after_about(cx.costs.turn, Event::Host(self.incarnation, HostEvent::BlobCopied(to, bytes)));
                }
            }
            Output::RemoveBlob(blob) => {
                self.blobs.remove(blob);
                disk.remove_blob(blob);
            }
            Output::StartWorker(variables) => {
                cx.after_about(cx.costs.worker_start, Event::Host(self.incarnation, HostEvent::WorkerUp(variables)))
            }
            Output::Reply { reply: Reply::Terminated(reason), .. } if !reason.contains(PLANTED) => {
                cx.oracle.flag(Promise::Contract, reason)
            }
            Output::Reply { session, reply } => self.reply(session, reply, cx),
            Output::Panicked(line) if !line.contains(PLANTED) => cx.oracle.flag(Promise::NoPanic, line),
            Output::Event(_) | Output::Log(_) | Output::Panicked(_) => {}
            Output::Close(id) => {
                if let Some(Session { client: Client::Driver(driver), mut last_reply, .. }) = self.sessions.remove(&id)
                {
                    cx.in_order(&mut last_reply, Event::Driver(driver, DriverEvent::Broken(id)));
                }
            }
            Output::Append(job) => {
                cx.after_about(cx.costs.sync, Event::Host(self.incarnation, HostEvent::Append(job, cx.now())))
            }
            Output::EndRun(target) => cx.logs.end_run(self.incarnation.host, target),
            Output::Favour(..) | Output::SpareSetApart(_) | Output::Keep(_) => {}
            Output::Dismiss(id) => {
                if let Some(worker) = self.worker(id) {
                    worker.die(false, cx);
                }
            }
            Output::Exit { .. } => return Err(Exit::Drained),
            Output::Disown { coordinator, .. } => return Err(Exit::Disowned(coordinator)),
            Output::Restart { .. } => return Err(Exit::Restart),
        }
        Ok(())
    }

    fn send(&mut self, to: usize, cargo: Cargo, cx: &mut Context) {
        if to == self.incarnation.host {
            cx.oracle.flag(Promise::Contract, format!("n{to} sent itself {cargo:?}"));
        }
        cx.transmit(Packet { from: self.incarnation.host, to, cargo });
    }

    fn reply(&mut self, id: SessionId, reply: Reply, cx: &mut Context) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let blobs = reply.values().filter_map(|value| value.blob());
        let pins = blobs.filter_map(|blob| Some((blob.id, self.blobs.read(blob.id, "lend", &mut cx.oracle)?)));
        let delivery = Delivery { pins: pins.collect(), reply };
        let event = match session.client {
            Client::Worker(_) => Event::Host(self.incarnation, HostEvent::ToWorker(id, delivery)),
            Client::Driver(driver) => Event::Driver(driver, DriverEvent::Heard(id, Box::new(delivery))),
        };
        cx.in_order(&mut session.last_reply, event);
    }
}

fn write_blob(disk: &mut Disk, blob: BlobId, bytes: Bytes, cx: &Context) -> Result<(), Exit> {
    if disk.room_bytes(cx.now()).is_some_and(|room_bytes| room_bytes < bytes.len()) {
        return Err(Exit::DiskFull);
    }
    disk.blobs.insert(blob, bytes);
    Ok(())
}
