//! A real [`Node`] on one thread, which can be kept busy.
//!
//! As in the real runtime, a turn takes all the inputs that are waiting, and writes once to each connection. It lasts
//! as long as its costs add up to, and its outputs take effect at its end. So a busy node answers later,
//! in larger batches.

use std::time::Instant;

use upwell_node::{Config, Input, Node, Output};
use upwell_protocol::session::Reply;
use upwell_protocol::{BlobId, DiskImage, DiskOp, Map, Message, PartialBlob, Peer, SessionId, Time, Value};
use upwell_sim::host_at;

use super::disk::Disk;
use super::io_threads::IoThreads;
use super::network::{self, Cargo, Link, Packet};
use super::sessions::Sessions;
use super::{Context, Event};
use crate::client::{Content, Delivery, Upload};
use crate::costs::micros;
use crate::meter::Count;
use crate::programs::Script;

const NEVER: Time = Time(u64::MAX);

pub struct Runtime {
    node: Node,
    me: Peer,
    pub link: Link,
    pub has_ended: bool,
    disk: Disk,
    blobs: Map<BlobId, Content>,
    partials: Map<PartialBlob, Content>,
    sessions: Sessions,
    io_threads: IoThreads,

    inbox: Vec<Input>,
    /// What reading the inbox will cost.
    owed_us: f64,
    packets_heard: usize,
    core: usize,
    outputs: Vec<Output>,
    busy_until: Time,
    next_turn: Time,
}

impl Runtime {
    pub fn new(config: Config, starts_at: Time) -> Self {
        let (has_ended, disk, blobs, partials, sessions, inbox, owed_us, outputs) = Default::default();
        Runtime {
            me: config.info.peer,
            link: Link::new(config.seed, starts_at),
            node: Node::new(config, DiskImage::default(), starts_at),
            has_ended,
            disk,
            blobs,
            partials,
            sessions,
            io_threads: IoThreads::default(),
            inbox,
            owed_us,
            packets_heard: 0,
            core: 0,
            outputs,
            busy_until: starts_at,
            next_turn: starts_at,
        }
    }

    pub fn node(&self) -> &Node {
        &self.node
    }

    pub fn into_node(self) -> Node {
        self.node
    }

    pub fn next_turn(&self) -> Time {
        self.next_turn
    }

    pub fn admit_driver(&mut self, script: Script, cx: &mut Context) {
        let session = self.sessions.open(Some(script));
        self.input(Input::DriverArrived { session, resume: None }, cx);
    }

    pub fn handle(&mut self, event: Event, cx: &mut Context) {
        let Some((connection, cost_us)) = read_for(&event, cx) else { return self.handle_read(event, cx) };
        self.owed_us += self.io_threads.loop_share_us(cost_us, cx);
        match self.io_threads.perform(self.busy_until.max(cx.agenda.now()), connection, cost_us, cx) {
            Some(done_at) => cx.agenda.add(done_at, Event::Read(event.into())),
            None => self.handle_read(event, cx),
        }
    }

    fn handle_read(&mut self, event: Event, cx: &mut Context) {
        match event {
            Event::Read(event) => self.handle_read(*event, cx),
            Event::Approaching(mut packet) if packet.passes_links(cx.shape) => {
                let (now, costs) = (cx.agenda.now(), &cx.shape.costs);
                cx.meter.note_queue(cx.host.incoming.backlog(now));
                cx.host.incoming.carry(now, &mut packet, costs.link_mbit);
                cx.agenda.add(packet.at, Event::Packet(packet));
            }
            Event::Approaching(packet) | Event::Packet(packet) => self.receive(packet, cx),
            Event::Synced(volume, ticket) => self.input(Input::Synced { volume, ticket }, cx),
            Event::Replay(replay) => self.input(Input::Replayed(replay.run()), cx),
            Event::BlobArrived(blob, content) => self.store(blob, content, cx),
            Event::BlobWritten(blob) if self.blobs.contains_key(&blob) => self.input(Input::BlobPersisted(blob), cx),
            Event::WorkerUp => {
                let session = self.sessions.open(None);
                self.input(Input::WorkerStarted(session, Default::default()), cx);
            }
            Event::FromClient(session, uploads) => self.accept(session, uploads, cx),
            Event::ToClient(to, deliveries) => self.sessions.with(to, |client| client.handle_replies(deliveries, cx)),
            Event::Wake(to, thread) => self.sessions.with(to, |client| client.handle_alarm(thread, cx)),
            Event::BlobReplicated(blob) if self.blobs.contains_key(&blob) => {
                self.input(Input::BlobReplicated(blob), cx)
            }
            Event::BlobReplicated(_) | Event::BlobWritten(_) => {}
        }
    }

    fn accept(&mut self, session: SessionId, uploads: Vec<Upload>, cx: &mut Context) {
        self.owed_us += cx.shape.costs.request_us - cx.shape.costs.input_us;
        for upload in uploads {
            match upload {
                Upload::Blob(blob, content) => self.store(blob, content, cx),
                Upload::Request(request) => self.input(Input::Request { session, request }, cx),
            }
        }
    }

    fn receive(&mut self, Packet { from, cargo, .. }: Packet, cx: &mut Context) {
        let (now, costs) = (cx.agenda.now(), &cx.shape.costs);
        self.link.hear_from(now, from);
        match cargo {
            Cargo::Piece { ticket, piece, content } => {
                cx.meter.add(Count::BlobBytesReceived, piece.length_bytes());
                self.link.acknowledge(now, self.me, from, ticket);
                self.partials.insert(piece.of, content);
                self.input(Input::PieceArrived(piece), cx);
            }
            Cargo::Receipt(ticket) => self.input(Input::PieceSent { ticket, has_arrived: true }, cx),
            Cargo::Messages(messages) => {
                self.packets_heard += 1;
                cx.meter.add(Count::Packets, 1);
                for (message, size_bytes) in messages {
                    self.owed_us += network::count(&message, size_bytes, costs, cx.meter);
                    if matches!(message, Message::MessageBatch(_)) {
                        self.owed_us += costs.applying_us(size_bytes);
                    }
                    self.input(Input::Message { from, message }, cx);
                }
            }
        }
    }

    fn store(&mut self, blob: BlobId, content: Content, cx: &mut Context) {
        self.blobs.insert(blob, content);
        self.input(Input::BlobStored(blob, content.size_bytes), cx);
    }

    fn input(&mut self, input: Input, cx: &mut Context) {
        self.owed_us += cx.shape.costs.input_us;
        self.inbox.push(input);
        self.next_turn = self.busy_until.max(cx.agenda.now());
    }

    pub fn take_turn(&mut self, cx: &mut Context) {
        let (now, costs) = (cx.agenda.now(), &cx.shape.costs);
        let waited = now.max(self.busy_until) - self.busy_until;
        let has_slept = !waited.is_zero() && !self.io_threads.are_in_use();
        let mut cost_us = std::mem::take(&mut self.owed_us) + if has_slept { costs.wake_us } else { 0.0 };
        let host_us = self.think(now);

        let mut outputs = std::mem::take(&mut self.outputs);
        let mut lasting = Vec::new();
        for output in outputs.drain(..) {
            cost_us += match output {
                Output::Send { to, message } => self.link.queue(to, message, cx.shape.share_memory, costs, cx.meter),
                Output::Reply { session, reply } => {
                    self.queue_reply(session, reply, cx);
                    0.0
                }
                Output::CompleteBlob(partial) => {
                    lasting.retain(|output| !matches!(output, Output::RemoveBlob(blob) if *blob == partial.blob));
                    self.blobs.extend(self.partials.remove(&partial).map(|content| (partial.blob, content)));
                    0.0
                }
                output => {
                    let cost_us = match &output {
                        Output::Disk(_, DiskOp::Append { bytes, .. } | DiskOp::Write { bytes, .. }) => {
                            costs.handling_us(bytes.len() as u64)
                        }
                        _ => costs.syscall_us,
                    };
                    lasting.push(output);
                    cost_us
                }
            };
        }
        self.outputs = outputs;
        cost_us += self.link.unsent_packets() as f64 * self.io_threads.loop_share_us(costs.packet_us, cx);
        cost_us += self.sessions.unsent_writes() as f64 * self.io_threads.loop_share_us(costs.syscall_us, cx);

        let cost_us = if costs.charge_host_time { cost_us.max(host_us) } else { cost_us };
        self.busy_until = now + micros(cost_us.max(1.0));
        cx.meter.add(Count::Turns, 1);
        cx.meter.tally[Count::NodeCpuUs] += cost_us;
        cx.meter.tally[Count::HostCpuUs] += host_us;

        let packets = self.link.unsent_packets() + std::mem::take(&mut self.packets_heard);
        self.sessions.flush(self.busy_until, &mut self.io_threads, cx);
        self.link.flush(self.busy_until, self.me, &mut self.io_threads, cx);
        let taken = micros(cost_us + costs.tunnel_us * packets as f64);
        cx.meter.add(Count::CoreUs, taken.as_micros() as u64);
        cx.host.cores.run(&mut self.core, now, taken);
        lasting.into_iter().for_each(|output| self.perform(self.busy_until, output, cx));
        self.io_threads.handle_turn(waited, self.busy_until - now, cx);
        self.next_turn = self.node.deadline().unwrap_or(NEVER).max(self.busy_until);
    }

    /// Returns how long the node's code took on this computer, in microseconds.
    fn think(&mut self, now: Time) -> f64 {
        let began = Instant::now();
        for input in self.inbox.drain(..) {
            // A removal that the node has already decided on must not strike the bytes that it is about to hear of.
            if let Input::BlobStored(blob, _) = input {
                self.node.poll(now, &mut self.outputs);
                self.outputs.retain(|output| !matches!(output, Output::RemoveBlob(removed) if *removed == blob));
            }
            self.node.handle(now, input);
        }
        self.node.poll(now, &mut self.outputs);
        began.elapsed().as_nanos() as f64 / 1e3
    }

    fn queue_reply(&mut self, session: SessionId, reply: Reply, cx: &mut Context) {
        let blobs = reply.values().filter_map(Value::blob);
        let pins = blobs.filter_map(|blob| Some((blob.id, self.content(blob.id, cx)?))).collect();
        self.sessions.queue(session, Delivery { reply, pins });
    }

    fn content(&self, blob: BlobId, cx: &mut Context) -> Option<Content> {
        let content = self.blobs.get(&blob).copied();
        cx.meter.wrong.extend(content.is_none().then(|| format!("the node used {blob:?}, which it does not have")));
        content
    }

    fn perform(&mut self, now: Time, output: Output, cx: &mut Context) {
        let costs = &cx.shape.costs;
        match output {
            Output::Disk(volume, op) => {
                if let Some((ticket, done_at)) = self.disk.perform(now, volume, op, costs, cx.meter) {
                    cx.agenda.add(done_at, Event::Synced(volume, ticket));
                }
            }
            Output::SendPiece { to, ticket, from, mut piece } => {
                let partial = from.and_then(|partial| self.partials.get(&partial).copied());
                let Some(content) = partial.or_else(|| self.content(piece.of.blob, cx)) else { return };
                piece.fit(content.size_bytes);
                cx.meter.add(Count::BlobsSent, piece.is_last().into());
                cx.meter.add(Count::BlobBytesSent, piece.length_bytes());
                self.link.send(now, self.me, host_at(to), Cargo::Piece { ticket, piece, content }, cx);
            }
            Output::DraftBlob(..) => {}
            Output::DropPartial(partial) => _ = self.partials.remove(&partial),
            Output::PersistBlob { blob, .. } | Output::ReplicateBlob(blob) => {
                let Some(content) = self.content(blob, cx) else { return };
                if matches!(output, Output::ReplicateBlob(_)) {
                    cx.agenda.add(now + costs.write(content.size_bytes), Event::BlobReplicated(blob));
                }
                cx.agenda.add(self.disk.persist(now, content, costs, cx.meter), Event::BlobWritten(blob));
            }
            Output::CopyBlob { from, to } => {
                let Some(content) = self.content(from, cx) else { return };
                cx.agenda.add(now, Event::BlobArrived(to, content));
            }
            Output::RemoveBlob(blob) => _ = self.blobs.remove(&blob),
            Output::StartWorker(_) => self.sessions.fork(now, cx),
            Output::Append(_)
            | Output::EndRun(_)
            | Output::Favour(..)
            | Output::SpareSetApart(_)
            | Output::Keep(_)
            | Output::Watermarks(_) => {}
            Output::Close(session) | Output::Dismiss(session) => self.sessions.close(session),
            Output::Event(_) | Output::Log(_) => {}
            Output::Panicked(line) => panic!("{line}"),
            Output::Restart { .. } | Output::Disown { .. } => self.has_ended = true,
            Output::Replay(replay) => {
                let done_at = now + micros(costs.applying_us(replay.size_bytes() as u64));
                cx.agenda.add(done_at, Event::Replay(replay.into()));
            }
            Output::Send { .. } | Output::Reply { .. } | Output::CompleteBlob(_) | Output::Exit { .. } => {
                unreachable!("writes are queued during the turn, and no node is told to drain")
            }
        }
    }
}

/// The connection that must be read to learn of this, and what that costs.
fn read_for(event: &Event, cx: &Context) -> Option<(u64, f64)> {
    match event {
        Event::Approaching(packet) if packet.passes_links(cx.shape) => None,
        Event::Approaching(packet) | Event::Packet(packet) if matches!(packet.cargo, Cargo::Messages(_)) => {
            Some((packet.sender() as u64, cx.shape.costs.packet_us))
        }
        Event::FromClient(session, _) => Some((session.0, cx.shape.costs.syscall_us)),
        _ => None,
    }
}
