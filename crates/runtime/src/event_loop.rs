//! One incarnation of a node: the event loop. Each turn reads all that is ready, tells the node, does what it says,
//! and writes once to each connection.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Instant;
use std::{io, mem, thread};

use mio::{Events, Poll};
use tracing::{error, info, warn};
use upwell_link::Spinner;
use upwell_link::boot::{monotonic_ns, this_boot};
use upwell_link::memory;
use upwell_link::shutdown::SIGNAL_SPREAD;
use upwell_node::{Config, Input, Limits, Node, Output};
use upwell_protocol::debug::Inquiry;
use upwell_protocol::jobs::JobQuery;
use upwell_protocol::watch::{Account, Observation, Query, Usage};
use upwell_protocol::wire::NodeFrame;
use upwell_protocol::{
    DiskImage, DiskOp, Duration, Incarnation, NodeInfo, Peer, Status, Time, Traffic, View, Volume, earliest,
};

use crate::appends::Appends;
use crate::blobs::{Blobs, Partials, WriteMode};
use crate::debugging::Debugging;
use crate::disk::clock_note;
use crate::disk::{LogScrubber, SetAsideReview, VolumeWriter, WatermarkFile};
use crate::host::Host;
use crate::log::EventLog;
use crate::mailbox::{Event, Inbox, Mailbox, Meeting, News};
use crate::memory::{Gauge, HeapTrimmer};
use crate::net::SharedClock;
use crate::net::{ContactLookup, InBand, IoThreads, Parcel, PeerAcceptor, Peers, Receivers, Senders, Source, Voucher};
use crate::os::threads::{self, Priority};
use crate::os::{self, clock, clock::Alarm, signals};
use crate::rests::Rests;
use crate::sessions::write_lease::WriteLease;
use crate::sessions::{Acceptor, ForkServer, Sessions, crowding, descriptors};
use crate::steal::StealMeter;
use crate::timekeeper::{self, Timekeeper};
use crate::{Error, tokens};

const EVENTS_PER_TURN: usize = 1_024;
/// How long the loop may stay awake for its next event. That covers a write to a quick disk.
const SPIN_WINDOW: Duration = Duration::from_micros(500);
/// One heartbeat's interval. No more than four lines a second can come of it.
const NOTABLE_STALL: Duration = Duration::from_millis(250);

/// How often a node that has fallen silent looks whether its disk has gone on.
const HUNG_DISK_GAP: Duration = Duration::from_millis(20);

/// What the loop asks of a [`Node`]. Tests put a puppet in its place.
pub trait Core {
    fn handle(&mut self, now: Time, input: Input);
    fn poll(&mut self, now: Time, outputs: &mut Vec<Output>);
    fn deadline(&self) -> Option<Time>;
    fn view(&self) -> Option<&View>;
    fn status(&self) -> Status;
    fn account(&self, now: Time, query: &Query) -> Account;

    fn tell_of_jobs(&self, _: Time, _: &JobQuery) -> Vec<u8> {
        Vec::new()
    }

    fn heard_at(&self) -> Option<Time> {
        None
    }

    fn has_files_to_close(&self) -> bool {
        false
    }

    fn wants_batches(&self) -> bool {
        false
    }
}

impl Core for Node {
    fn wants_batches(&self) -> bool {
        Node::wants_batches(self)
    }

    fn has_files_to_close(&self) -> bool {
        Node::has_files_to_close(self)
    }

    fn handle(&mut self, now: Time, input: Input) {
        Node::handle(self, now, input);
    }

    fn poll(&mut self, now: Time, outputs: &mut Vec<Output>) {
        Node::poll(self, now, outputs);
    }

    fn deadline(&self) -> Option<Time> {
        Node::deadline(self)
    }

    fn view(&self) -> Option<&View> {
        Node::view(self).map(Arc::as_ref)
    }

    fn status(&self) -> Status {
        Node::status(self)
    }

    fn account(&self, now: Time, query: &Query) -> Account {
        Node::account(self, now, query)
    }

    fn tell_of_jobs(&self, now: Time, query: &JobQuery) -> Vec<u8> {
        Node::tell_of_jobs(self, now, query)
    }

    fn heard_at(&self) -> Option<Time> {
        Node::heard_at(self)
    }
}

pub enum Ending {
    Stop,
    Restart { reason: String },
    Disown { reason: String, coordinator: upwell_protocol::Files },
}

/// Dropping it kills the workers, closes every connection and waits for the disk, in the order of its fields.
pub struct EventLoop<C> {
    core: C,
    debugging: Debugging,
    blobs: Blobs,
    sessions: Sessions,
    appends: Appends,
    peers: Peers,
    io_threads: IoThreads,
    senders: Senders,
    receivers: Receivers,
    in_band: InBand,
    contact_lookup: Option<ContactLookup>,
    partials: Arc<Partials>,
    /// The log's and the coordinator's, unless the node is embedded.
    volumes: Option<[VolumeWriter; 2]>,
    _scrubber: Option<LogScrubber>,
    watermarks: Option<WatermarkFile>,
    voucher: Option<Voucher>,
    write_lease: WriteLease,
    timekeeper: Timekeeper,
    poll: Poll,
    alarm: Alarm,
    heap: HeapTrimmer,
    set_aside: Option<SetAsideReview>,
    memory: Gauge,
    event_log: EventLog,
    spinner: Spinner,
    rests: Rests,
    steal: StealMeter,
    mailbox: Mailbox,
    mail: Receiver<Event>,
    inbox: Inbox,
    outputs: Vec<Output>,
    socket: String,
    incarnation: Incarnation,
    store_bytes: u64,
    disk_max_wait: Duration,
    ending: Option<Result<Ending, Error>>,
    stops_once_files_are_closed: bool,
    /// Its signal may have been for the whole machine. If it is still here by then, that was a drain.
    may_shut_down_until: Option<Time>,
}

impl<C: Core> EventLoop<C> {
    pub fn begin(host: &mut Host, new_core: impl FnOnce(Config, DiskImage, Time) -> C) -> Result<Self, Error> {
        let Host { options, listening, folder, has_lived, .. } = host;
        let poll = Poll::new()?;
        let registry = poll.registry();
        let (mailbox, mail) = Mailbox::new(registry, tokens::MAILBOX)?;
        os::watch(registry, host.stop_requests, tokens::SIGNALS)?;
        if let Some(owner) = &host.owner {
            os::watch(registry, owner, tokens::STOP)?;
        }
        // First, so that it warms up while the disk is read.
        let variables = options.worker_variables(listening);
        let mut fork_server = ForkServer::new(options, variables, mailbox.clone());
        fork_server.poll(clock::now());

        let gauge = Gauge::start(folder.as_ref().map(|folder| &*folder.path))?;
        let mut blobs = Blobs::open(folder.as_ref(), options.store_bytes, mailbox.clone())?;
        // Between two lives of one process the disk has had no time to rot, and a fenced node should be back soon.
        if !mem::replace(has_lived, true) {
            blobs.verify_all()?;
        }
        let mut image = DiskImage { blobs: blobs.sizes().collect(), ..DiskImage::default() };
        let (mut volumes, mut _scrubber, mut watermarks) = (None, None, None);
        if let Some(folder) = folder {
            (image.log, image.coordinator) = (folder.load(Volume::Log)?, folder.load(Volume::Coordinator)?);
            let start = |volume| VolumeWriter::start(volume, folder.volume(volume), blobs.janitor(), mailbox.clone());
            volumes = Some([start(Volume::Log)?.with_own_writes(registry), start(Volume::Coordinator)?]);
            _scrubber = Some(LogScrubber::start(folder.volume(Volume::Log), mailbox.clone())?);
            match WatermarkFile::open(options.key.fingerprint(), listening.node) {
                Ok((file, left)) => (watermarks, image.watermarks) = (Some(file), left.into()),
                Err(error) => {
                    warn!("no watermarks can be kept in /dev/shm ({error}), so a kill will count as a power cut")
                }
            }
        }

        let peer = Peer { node: listening.node, incarnation: Incarnation(os::random()?), address: listening.address };
        let (machine, rack, resources) = (options.machine.clone(), options.rack.clone(), options.resources.clone());
        let config = Config {
            info: NodeInfo { peer, machine, rack, resources, labels: options.labels_of(peer) },
            // A later life that founded a cluster would make a second one.
            found: options.found.take(),
            contacts: options.contacts.clone(),
            seed: os::random()?,
            limits: Limits {
                timeouts: options.timeouts,
                blocked_tasks: blocked_tasks(options),
                backlog: backlog(),
                appended_files: descriptors::room_for_appended_files().min(Limits::default().appended_files),
                ..Limits::default()
            },
            replays_go_first: threads::may_raise_priority(),
            workers_run_ahead: workers_run_ahead()?,
        };
        let tcp = host.tcp.as_ref().map(|tcp| tcp.try_clone()).transpose()?;
        let voucher = tcp.as_ref().map(|_| Voucher::start(peer, host.tls.clone(), options.timeouts)).transpose()?;
        let peer_acceptor = PeerAcceptor::open(tcp, host.tls.clone(), peer, mailbox.clone())?;
        let acceptor = Acceptor::start(host.unix.try_clone()?, mailbox.clone())?;
        let partials = Arc::<Partials>::default();
        let io_threads = IoThreads::start(IoThreads::count_for(options), &mailbox)?;
        Ok(EventLoop {
            core: new_core(config, image, clock::now()),
            debugging: Debugging::new(options, mailbox.clone()),
            sessions: Sessions::new(peer.node, acceptor, fork_server, registry, io_threads.queue.clone())?,
            appends: Appends::new(peer.node, folder.as_ref().map(|folder| &*folder.path), mailbox.clone())?,
            peers: Peers::new(
                peer.address,
                peer_acceptor,
                host.root_keys.clone(),
                SharedClock::new(monotonic_ns(), this_boot(), options.dir.as_deref().and_then(clock_note::read)),
                registry,
                tokens::PEERS,
                io_threads.queue.clone(),
            )?,
            io_threads,
            senders: Senders::new(host.tls.clone(), blobs.store.clone(), mailbox.clone()),
            receivers: Receivers::new(blobs.store.clone(), partials.clone(), mailbox.clone()),
            in_band: InBand::start(&blobs.store, partials.clone(), mailbox.clone())?,
            contact_lookup: options.join.clone().map(|it| ContactLookup::start(it, mailbox.clone())).transpose()?,
            partials,
            alarm: Alarm::new(registry, tokens::ALARM)?,
            heap: HeapTrimmer::default(),
            timekeeper: Timekeeper::new(options.dir.clone()),
            set_aside: options.dir.clone().map(SetAsideReview::new),
            memory: gauge,
            event_log: EventLog::default(),
            spinner: Spinner::new(SPIN_WINDOW),
            rests: Rests::new(Instant::now(), options.resources.cpu as f32 / upwell_protocol::UNIT as f32),
            steal: StealMeter::default(),
            blobs,
            volumes,
            _scrubber,
            watermarks,
            voucher,
            write_lease: WriteLease::new(options.timeouts),
            poll,
            mailbox,
            mail,
            inbox: Inbox::default(),
            outputs: Vec::new(),
            socket: listening.socket.clone(),
            incarnation: peer.incarnation,
            store_bytes: options.store_bytes,
            disk_max_wait: options.timeouts.hung_disk(),
            ending: None,
            stops_once_files_are_closed: false,
            may_shut_down_until: None,
        })
    }

    pub fn run(mut self) -> Result<Ending, Error> {
        let mut events = Events::with_capacity(EVENTS_PER_TURN);
        let mut woke_at = Instant::now();
        loop {
            self.think(clock::now());
            if let Some(ending) = self.ending.take() {
                return ending;
            }
            if self.stops_once_files_are_closed && !self.core.has_files_to_close() {
                return Ok(Ending::Stop);
            }
            self.write(clock::now());
            self.voucher.iter().for_each(Voucher::end_turn);
            let took = woke_at.elapsed();
            self.spinner.handle_work(took);
            self.io_threads.set_in_use(|| self.spinner.wants_help());
            self.log_stall(took, "a turn of the node's loop took long");
            self.outwait_hung_disk()?;
            threads::set_patient(self.core.wants_batches());
            self.rest(woke_at);
            self.wait(&mut events)?;
            woke_at = Instant::now();
            let now = clock::now();
            self.voucher.iter_mut().for_each(|voucher| voucher.begin_turn(now, self.core.view()));
            self.watermarks.iter_mut().for_each(|file| file.renew(now));
            self.read(now, &events)?;
        }
    }

    /// A node that can save nothing must not keep its shards or its office. So it falls silent, and the others treat it
    /// as they would one that is frozen. If none does, it has lost nothing when the disk goes on.
    fn outwait_hung_disk(&mut self) -> Result<(), Error> {
        if !self.is_disk_hung() {
            return Ok(());
        }
        warn!("the disk has finished no write in {:?}, so the node is silent until it does", self.disk_max_wait);
        while self.is_disk_hung() {
            thread::sleep(HUNG_DISK_GAP);
            writer(&mut self.volumes, Volume::Log).handle_kernel_done(&mut self.inbox)?;
        }
        warn!("the disk goes on");
        Ok(())
    }

    fn is_disk_hung(&self) -> bool {
        let pulses = self.volumes.iter().flatten().map(|volume| &volume.pulse).chain(self.blobs.pulses());
        let since = pulses.filter_map(|pulse| pulse.waiting_since()).min();
        since.is_some_and(|since| since + self.disk_max_wait <= clock::now())
    }

    fn has_work_left(&self) -> bool {
        !self.inbox.is_empty() || self.peers.is_busy() || self.sessions.is_busy()
    }

    /// A replay goes ahead of the other workers, and so would wait for nothing else.
    fn rest(&mut self, woke_at: Instant) {
        if let Some(view) = self.core.view() {
            self.rests.handle_view(woke_at, view.version, || view.living_nodes().count());
        }
        let length = self.rests.length(woke_at, || self.sessions.worker_pids(), os::process::time_in_line);
        if !length.is_zero() && !self.has_work_left() && !self.sessions.has_replays() {
            thread::sleep(length.saturating_sub(woke_at.elapsed()));
        }
    }

    fn wait(&mut self, events: &mut Events) -> io::Result<()> {
        let deadline =
            earliest([self.core.deadline(), self.peers.deadline(), self.sessions.deadline(), self.blobs.deadline()]);
        if self.has_work_left() || deadline.is_some_and(|deadline| deadline <= clock::now()) {
            return self.listen(events, Some(Duration::ZERO));
        }
        if let Some(deadline) = deadline {
            self.alarm.ring_by(deadline)?;
        }
        let began = Instant::now();
        let awake_until = self.spinner.until(began);
        loop {
            let is_spinning = awake_until.is_some_and(|until| Instant::now() < until);
            self.listen(events, is_spinning.then_some(Duration::ZERO))?;
            if !is_spinning || !events.is_empty() {
                if let Some(deadline) = deadline.filter(|_| !is_spinning) {
                    self.log_stall(clock::now() - deadline, "the node woke late");
                }
                self.spinner.handle_wait(began.elapsed());
                return Ok(());
            }
            // What the loop is waiting for may need this very core, as the end of a write does.
            thread::yield_now();
        }
    }

    /// Others take a node that is held up for dead, so this is the first thing to look for after a false death.
    fn log_stall(&self, delay: Duration, what: &str) {
        if delay >= NOTABLE_STALL && self.volumes.is_some() {
            warn!(delay_ms = delay.as_millis() as u64, "{what}");
        }
    }

    fn listen(&mut self, events: &mut Events, timeout: Option<Duration>) -> io::Result<()> {
        match self.poll.poll(events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    fn read(&mut self, now: Time, events: &Events) -> Result<(), Error> {
        if self.may_shut_down_until.take_if(|until| *until <= now).is_some() {
            self.blobs.store.arena.core_map().set_shutting_down(false);
        }
        for event in events {
            match tokens::kind(event.token()) {
                tokens::PEERS => self.peers.notice(event),
                tokens::SESSIONS => self.sessions.notice(event),
                tokens::EXITS => self.sessions.exited(event.token()),
                tokens::PIPES => self.sessions.consoles.read(event.token(), event.is_read_closed(), &mut self.inbox),
                tokens::FORK_SERVER => self.sessions.read_reports(now, &self.blobs, &mut self.inbox),
                tokens::LOG_WRITTEN => writer(&mut self.volumes, Volume::Log).handle_kernel_done(&mut self.inbox)?,
                tokens::ALARM => self.alarm.rang(),
                tokens::SIGNALS if signals::stop_request_count() == 1 => {
                    self.blobs.store.arena.core_map().set_shutting_down(true);
                    self.may_shut_down_until = Some(now + SIGNAL_SPREAD * 2);
                    self.inbox.push(Input::Terminate)
                }
                tokens::SIGNALS if signals::stop_request_count() == 2 && self.core.has_files_to_close() => {
                    self.stops_once_files_are_closed = true;
                    self.inbox.push(Input::Terminate)
                }
                tokens::SIGNALS | tokens::STOP => self.ending = Some(Ok(Ending::Stop)),
                // The mailbox is looked at in every turn.
                _ => {}
            }
        }
        while let Ok(event) = self.mail.try_recv() {
            match event {
                Event::News(news) => self.inbox.push(news),
                Event::Failed(error) => return Err(error),
                Event::Written { volume, ticket } => {
                    writer(&mut self.volumes, volume).handle_thread_done(ticket, &mut self.inbox)
                }
                Event::Local(socket) => self.sessions.admit(socket, &self.blobs),
                Event::Send { to, message } => {
                    self.in_band.note_sent(now, to, &message);
                    self.peers.send(now, to, &message, &mut self.inbox);
                }
                Event::Met(meeting) => self.meet(now, meeting),
                Event::Returned(it) if tokens::kind(it.token) == tokens::PEERS => self.peers.take_back(it),
                Event::Returned(it) => self.sessions.take_back(it),
                Event::Room { session, blob, buffer } => self.sessions.grant(session, blob, buffer, &self.blobs),
                Event::Loaded { session, buffer } => self.sessions.loaded(session, buffer),
                Event::ForkServerEnded(how) => self.sessions.fork_server.ended(now, &how),
            }
        }
        self.memory
            .poll(now, &self.blobs)
            .into_iter()
            .for_each(|pressure| self.inbox.push(Input::MemoryPressure(pressure)));
        self.memory.poll_room(now).into_iter().for_each(|room| self.inbox.push(Input::RoomForRecoveries(room)));
        self.steal.poll(now).into_iter().for_each(|percent| self.inbox.push(Input::Steal { percent }));
        self.peers.receive(now, &mut self.inbox);
        self.sessions.receive(now, &self.blobs, &mut self.inbox);
        Ok(())
    }

    fn meet(&mut self, now: Time, meeting: Meeting) {
        let inbox = &mut self.inbox;
        match meeting {
            Meeting::Peer { connection, peer, dialed } => self.peers.met(now, connection, peer, dialed, inbox),
            Meeting::Missed { address, error } => self.peers.missed(now, address, &error, inbox),
            Meeting::Client { connection, hello } => self.sessions.add_remote(now, connection, hello, inbox),
            Meeting::Blobs(connection) => self.receivers.add(connection),
        }
    }

    fn think(&mut self, now: Time) {
        let mut unheard = false;
        while let Some(news) = self.inbox.pop().filter(|_| self.ending.is_none()) {
            // A removal that the node has already decided on must not strike the bytes that it is about to hear of.
            if mem::replace(&mut unheard, true) && matches!(news, News::Stored(..)) {
                self.obey(now);
            }
            self.tell(now, news);
        }
        self.obey(now);
    }

    fn tell(&mut self, now: Time, news: News) {
        match news {
            News::Input(input) => {
                if let Some(input) = self.in_band.sift(input, &mut self.inbox) {
                    self.core.handle(now, input);
                }
            }
            News::Stored(blob, content) => {
                let size_bytes = content.size_bytes;
                self.blobs.insert(blob, content);
                self.core.handle(now, Input::BlobStored(blob, size_bytes));
            }
            News::Replicated(blob, content) => {
                if self.blobs.is_writing(blob, &content) {
                    self.core.handle(now, Input::BlobReplicated(blob));
                }
            }
            News::Persisted(blob, content, file) => {
                if self.blobs.persisted(blob, &content, file) {
                    self.core.handle(now, Input::BlobPersisted(blob));
                }
            }
            News::Damaged(content) => {
                for blob in self.blobs.remove_damaged(&content) {
                    self.core.handle(now, Input::BlobDamaged(blob));
                }
            }
            News::Rotten(blob) => self.blobs.rewrite(blob, &mut self.inbox),
            News::Missing(blob) => {
                if !self.blobs.contains(blob) {
                    warn!("the blob {blob:?} is wanted, but is not here");
                    self.core.handle(now, Input::BlobDamaged(blob));
                }
            }
            News::StatusWanted { session, view_after } => {
                let mut status = Box::new(self.status());
                status.view.take_if(|view| view.version <= view_after);
                if let Some(founder) = status.view.as_mut().and_then(|view| view.cluster_config.boot.as_mut()) {
                    *founder = timekeeper::by_wall_clock(&self.peers.clock, *founder);
                }
                let frame = NodeFrame::Status { status, socket: self.socket.clone() };
                self.sessions.send(session, frame, &self.blobs);
                self.sessions.close(session);
            }
            News::Inquired { session, ref inquiry } if let Inquiry::Jobs(query) = &**inquiry => {
                self.sessions.send(
                    session,
                    NodeFrame::Finding(Ok(self.core.tell_of_jobs(now, query).into())),
                    &self.blobs,
                );
                self.sessions.close(session);
            }
            News::Inquired { session, inquiry } => {
                self.debugging.inquire(session, *inquiry, |pid| self.sessions.consoles.has_worker(pid))
            }
            News::Found { session, finding } => {
                self.sessions.send(session, NodeFrame::Finding(finding), &self.blobs);
                self.sessions.close(session);
            }
            News::Watched { session, query } => {
                let (worker_cpu_us, blob_bytes) = (self.sessions.worker_cpu_us(), self.blobs.size_bytes());
                let mut account = self.core.account(now, &query);
                account
                    .work_items
                    .iter_mut()
                    .for_each(|work_item| work_item.pid = work_item.worker.and_then(|it| self.sessions.pid_of(it)));
                let memory::Usage { used_bytes: memory_used_bytes, all_bytes: memory_bytes } =
                    memory::usage().unwrap_or_default();
                let observation = Observation {
                    status: Status { view: self.core.view().map(|view| view.of_slow_nodes()), ..self.status() },
                    incarnation: self.incarnation,
                    usage: Usage {
                        worker_cpu_us,
                        store_bytes: self.store_bytes,
                        blob_bytes,
                        memory_used_bytes,
                        memory_bytes,
                    },
                    account,
                };
                self.sessions.send(session, NodeFrame::Observation(observation.into()), &self.blobs);
                self.sessions.close(session);
            }
        }
    }

    fn status(&self) -> Status {
        let mut status = self.core.status();
        status.counts.traffic = Traffic { blobs_sent: self.senders.blobs_sent(), ..self.peers.traffic() };
        status
    }

    fn obey(&mut self, now: Time) {
        let mut outputs = mem::take(&mut self.outputs);
        self.core.poll(now, &mut outputs);
        for output in outputs.drain(..) {
            if self.ending.is_none() {
                self.carry_out(now, output);
            }
        }
        self.outputs = outputs;
    }

    fn carry_out(&mut self, now: Time, output: Output) {
        let inbox = &mut self.inbox;
        match output {
            Output::Send { to, message } => self.peers.send(now, to, &message, inbox),
            Output::Disk(volume, op) if self.volumes.is_some() => {
                self.ending = writer(&mut self.volumes, volume).push(op).err().map(Err)
            }
            Output::Disk(volume, DiskOp::Sync { ticket }) => inbox.push(Input::Synced { volume, ticket }),
            Output::Disk(..) => {}
            Output::Watermarks(bytes) => self.watermarks.iter_mut().for_each(|file| file.write(bytes.clone())),
            Output::Replay(replay) => {
                let mailbox = self.mailbox.clone();
                let priority = if replay.is_awaited() { Priority::Urgent } else { Priority::Normal };
                let work = move || mailbox.tell(News::Input(Input::Replayed(replay.run())));
                if let Err(error) = threads::spawn("replay", priority, work) {
                    self.mailbox.post(Event::Failed(error.into()));
                }
            }
            Output::SendPiece { to, ticket, from, piece } => {
                let bytes = match from {
                    Some(partial) => self.partials.get(partial).map(Source::Partial),
                    None => self.blobs.expect(piece.of.blob, inbox).map(Source::Whole),
                };
                match bytes {
                    Some(source) => self.senders.send(to, Parcel { ticket, piece: *piece, source }),
                    None => inbox.push(Input::PieceSent { ticket, has_arrived: false }),
                }
            }
            Output::DraftBlob(partial, purpose) => {
                self.partials.get(partial).iter().for_each(|it| self.blobs.draft(partial.blob, purpose.into(), it))
            }
            Output::CompleteBlob(partial) => {
                self.blobs.complete(partial.blob, &self.partials.remove(partial).expect("its pieces have arrived"))
            }
            Output::DropPartial(partial) => drop(self.partials.remove(partial)),
            Output::PersistBlob { blob, purpose } => self.blobs.persist(blob, purpose.into(), inbox),
            Output::ReplicateBlob(blob) => self.blobs.persist(blob, WriteMode::Replicated, inbox),
            Output::CopyBlob { from, to } => {
                if let Some(content) = self.blobs.expect(from, inbox) {
                    inbox.push(News::Stored(to, content));
                }
            }
            Output::RemoveBlob(blob) => self.blobs.remove(blob),
            Output::StartWorker(variables) => self.sessions.fork_server.fork(now, variables),
            Output::Reply { session, mut reply } => {
                if let upwell_protocol::session::Reply::Welcome { boot: Some(founder), .. } = &mut reply {
                    *founder = self.peers.clock.tell(monotonic_ns(), *founder);
                }
                self.sessions.reply(now, session, reply, &self.blobs, inbox);
            }
            Output::Close(session) => {
                self.sessions.close(session);
                inbox.forget(session);
            }
            Output::Append(job) => self.appends.add(job, self.core.view(), self.write_lease.until_us()),
            Output::EndRun(target) => self.appends.end_run(target),
            Output::Favour(session, favour) => self.sessions.favour(now, session, favour),
            Output::SpareSetApart(session) => self.sessions.spare_set_apart(session),
            Output::Dismiss(session) => self.sessions.dismiss(session),
            Output::Keep(recording) => self.debugging.keep(recording, &self.blobs),
            Output::Event(event) if self.volumes.is_some() => self.event_log.write(now, *event),
            // An embedded node has no cluster to tell of, and its script hears of its own work items.
            Output::Event(_) => {}
            Output::Log(line) => warn!("{line}"),
            Output::Panicked(line) => error!("{line}"),
            Output::Exit { outcome } => {
                // An embedded node shares its script's terminal, and has nothing to tell.
                if self.volumes.is_some() {
                    info!("the node exits: {outcome}");
                }
                self.ending = Some(Ok(Ending::Stop));
            }
            Output::Disown { reason, coordinator } => self.ending = Some(Ok(Ending::Disown { reason, coordinator })),
            Output::Restart { reason } => {
                self.sessions.end_stores();
                self.ending = Some(Ok(Ending::Restart { reason }));
            }
        }
    }

    /// Replies go first: they are the cheapest to write, and each ends a wait, while a packet has a disk ahead of it.
    fn write(&mut self, now: Time) {
        if let Some(view) = self.core.view() {
            self.sessions.share_contacts(view, &self.blobs);
            self.appends.handle_view(view);
            view.cluster_config.boot.inspect(|founder| self.peers.clock.begin_if_own(*founder));
            self.contact_lookup = None;
        }
        self.contact_lookup.iter_mut().for_each(|lookup| lookup.poll(now));
        self.timekeeper.poll(now, &mut self.peers.clock, &self.blobs);
        self.sessions.flush(now, &self.blobs, &mut self.inbox);
        self.peers.flush(now, &mut self.inbox);
        self.in_band.poll(now, &mut self.inbox);
        self.volumes.iter_mut().flatten().for_each(VolumeWriter::flush);
        self.write_lease.renew(now, self.core.heard_at(), self.blobs.store.arena.last_words());
        self.event_log.poll(now);
        self.blobs.scrub(now);
        self.blobs.trim(now);
        self.blobs.measure(now, &mut self.inbox);
        self.heap.poll(now, || self.blobs.janitor());
        self.set_aside.iter_mut().for_each(|review| review.poll(now, || self.blobs.janitor()));
    }
}

fn writer(volumes: &mut Option<[VolumeWriter; 2]>, volume: Volume) -> &mut VolumeWriter {
    let [log, coordinator] = volumes.as_mut().expect("the node has a disk");
    if volume == Volume::Log { log } else { coordinator }
}

/// To have them wait gains nothing but for a comparison, or in tracing a bug: see journal/workers-run-ahead.md.
fn workers_run_ahead() -> io::Result<bool> {
    match std::env::var("UPWELL_WORKERS_WAIT").unwrap_or_default().as_str() {
        "" | "0" => Ok(true),
        "1" => Ok(false),
        other => Err(io::Error::other(format!("UPWELL_WORKERS_WAIT must be 0 or 1, not {other:?}"))),
    }
}

/// The usual number is for every 32 cores.
fn blocked_tasks(options: &crate::Options) -> usize {
    let cores = (options.resources.cpu / upwell_protocol::UNIT).max(1) as usize;
    crowding::chosen_bound().unwrap_or(Limits::default().blocked_tasks * cores.div_ceil(32))
}

/// A shorter backlog is unlikely to be what has taken the memory.
fn backlog() -> u64 {
    const WORK_ITEM_BYTES: u64 = 4 << 10;
    memory::limit_bytes().map_or(u64::MAX, |all_bytes| all_bytes / WORK_ITEM_BYTES)
}
