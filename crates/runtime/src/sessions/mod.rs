//! The node's side of its drivers' and workers' connections.

mod acceptor;
mod consoles;
mod contacts;
mod core_claims;
pub mod crowding;
mod deaths;
pub mod descriptors;
mod exit_records;
mod favours;
mod fork_server;
mod holdings;
mod memory_kills;
mod memory_monitor;
mod outbox;
mod session;
pub mod write_lease;

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::{io, mem, sync::Arc};

pub use acceptor::Acceptor;
use consoles::Consoles;
use core_claims::CoreClaims;
use deaths::{Death, Deaths};
use exit_records::OpenExitRecord;
use favours::Favours;
pub use fork_server::{ForkServer, WORKER_ENVIRONMENT};
use holdings::{Fault, Holdings};
use memory_kills::KillCounter;
use mio::{Registry, Token, event::Event};
use outbox::{Outbox, Progress};
use rustix::net::Shutdown;
use session::{Engagement, Role, Session, slice_for};
use tracing::warn;
use upwell_link::{leftovers::Spared, unix};
use upwell_node::{Favour, Input};
use upwell_protocol::session::{Notice, Op, Reply};
use upwell_protocol::watch::Remark;
use upwell_protocol::wire::{ClientFrame, Hello, NodeFrame};
use upwell_protocol::{BlobId, Duration, Map, NodeId, SessionId, Set, Time, Value, View, earliest};

use crate::blobs::{Blobs, Buffer};
use crate::mailbox::{Inbox, News};
use crate::net::{Connection, IoQueue, Line, Returned, Switchboard};
use crate::os::{self, process::Process};
use crate::tokens;

/// Output from workers is only counted for a driver that is this far behind. Everything else is an answer, and so
/// bounded.
const NOTICE_BACKLOG_LIMIT_BYTES: usize = 16 << 20;
const NOTICE_BACKLOG_LIMIT_ITEMS: usize = 64 << 10;
/// How long replies wait for a damaged blob to be fetched again. It may be gone, or its rebuild may need the very core
/// that the waiting worker holds. So the session then ends, at no cost in retries, and the node decides afresh.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Sessions {
    _acceptor: Acceptor,
    lines: Switchboard<Session>,
    /// Those with chunks still to send, or to be shut once all is sent.
    draining: Set<SessionId>,
    /// When each one that waits for a damaged blob is given up.
    stranded: Map<SessionId, Time>,
    /// An array may outlive its session, and must not change under its reader. So what a process has not given back
    /// is kept until the process ends.
    departed: Map<SessionId, (Process, Holdings)>,
    deaths: Deaths,
    kills: KillCounter,
    favours: Favours,
    core_claims: CoreClaims,
    contacts: contacts::Contacts,
    pub fork_server: ForkServer,
    pub consoles: Consoles,
    worker_cpu_us: u64,
}

fn unix_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Sessions {
    pub fn new(
        node: NodeId,
        acceptor: Acceptor,
        fork_server: ForkServer,
        registry: &Registry,
        io_queue: Arc<IoQueue>,
    ) -> io::Result<Self> {
        let lines = Switchboard::new(registry, tokens::SESSIONS)?.with_io_queue(io_queue);
        let (draining, stranded, departed, deaths, favours, contacts) = Default::default();
        Ok(Sessions {
            _acceptor: acceptor,
            lines,
            draining,
            stranded,
            departed,
            deaths,
            kills: KillCounter::start()?,
            favours,
            core_claims: CoreClaims::new(),
            contacts,
            fork_server,
            consoles: Consoles::new(node, registry)?,
            worker_cpu_us: 0,
        })
    }

    /// One that cannot be admitted is hung up on.
    pub fn admit(&mut self, socket: UnixStream, blobs: &Blobs) {
        if let (Ok(()), Ok(pid)) = (socket.set_nonblocking(true), unix::admit(&socket, blobs.store.arena.as_fd())) {
            _ = self.add_local(Connection::plain(socket), pid);
        }
    }

    fn add_local(&mut self, connection: Connection, pid: u32) -> io::Result<()> {
        let number = self.lines.add(connection, Session { local: true, pid, ..Session::default() })?;
        let exit = Token(tokens::EXITS.0 + number as usize);
        let process = Process::open(pid).ok().filter(|process| os::watch(&self.lines.registry, process, exit).is_ok());
        self.lines.get(number).expect("it was just added").state.process = process;
        Ok(())
    }

    pub fn add_remote(&mut self, now: Time, connection: Connection, hello: Hello, inbox: &mut Inbox) {
        if let Ok(number) = self.lines.add(connection, Session::default()) {
            let session = &mut self.lines.get(number).expect("it was just added").state;
            session.greet(now, SessionId(number), hello, &mut self.fork_server, inbox);
        }
    }

    pub fn notice(&mut self, event: &Event) {
        self.lines.notice(event);
    }

    pub fn take_back(&mut self, returned: Returned) {
        self.lines.take_back(returned);
    }

    /// The socket alone would not tell, if the process has left a child that inherited it.
    pub fn exited(&mut self, token: Token) {
        let number = (token.0 - tokens::EXITS.0) as u64;
        self.departed.remove(&SessionId(number));
        if let Some(line) = self.lines.get(number) {
            line.state.process = None;
            line.connection.shut_down(Shutdown::Both);
        }
    }

    pub fn read_reports(&mut self, now: Time, blobs: &Blobs, inbox: &mut Inbox) {
        for end in self.consoles.read_reports(inbox) {
            let workers =
                self.lines.iter().filter_map(|(number, it)| Some((SessionId(number), it.state.worker_pid()?)));
            let (kill, death) = (self.kills.judge(&end, workers), self.deaths.take(end.pid));
            let open =
                || self.lines.iter().find(|(_, it)| it.state.pid == end.pid).map(|(number, _)| SessionId(number));
            let Some(session) = death.as_ref().map(|death| death.session).or_else(open) else { continue };
            kill.into_iter().for_each(|kill| inbox.push(Input::KilledForMemory(session, kill)));
            match death {
                Some(death) => self.deaths.judge(now, death, Some(end.status), blobs, inbox),
                None => self.lines.get(session.0).into_iter().for_each(|it| it.state.status = Some(end.status)),
            }
        }
    }

    pub fn receive(&mut self, now: Time, blobs: &Blobs, inbox: &mut Inbox) {
        for id in self.lines.take_unread().into_iter().map(SessionId) {
            let read = self.lines.read(id.0).map_err(Fault::from);
            if let Err(fault) = self.deliver(now, id, blobs, inbox).and(read) {
                self.end(now, id, &fault, blobs, inbox);
            }
        }
    }

    fn deliver(&mut self, now: Time, id: SessionId, blobs: &Blobs, inbox: &mut Inbox) -> Result<(), Fault> {
        while let Some(Line { connection, state: session, .. }) = self.lines.get(id.0) {
            if session.role == Role::Unknown {
                let Some(hello) = connection.next_frame()? else { break };
                session.greet(now, id, hello, &mut self.fork_server, inbox);
                if session.role == Role::Unknown {
                    self.remove(id);
                }
                continue;
            }
            let Some(frame) = connection.next_frame()? else { break };
            match frame {
                ClientFrame::Return(blob) => session.holdings.take_back(blob),
                _ if !matches!(session.role, Role::Driver | Role::Worker) => {}
                ClientFrame::Request(mut request) => {
                    session.is_returning = false;
                    match &mut request.op {
                        Op::Notify { notice: Notice::Job(note), .. } => note.at_ms = unix_ms(),
                        Op::Notify {
                            notice: Notice::Measured(measures) | Notice::MeasuredOnce(_, measures), ..
                        } => measures.at_ms = unix_ms(),
                        Op::Remark(remark) if matches!(**remark, Remark::OfJob) => self.consoles.note_job(session.pid),
                        Op::Finish(finish) => self.core_claims.handle_end(id, Some(finish)),
                        Op::Dying => session.has_last_words = true,
                        Op::Withdraw => self.core_claims.handle_end(id, None),
                        _ => {}
                    }
                    if let (Op::ExitRecord(exit_record), Role::Worker) = (&request.op, session.role) {
                        session.exit_record =
                            OpenExitRecord::new((**exit_record).clone(), session.pid, session.exit_record.take());
                        self.consoles.note_exit_record(session.pid);
                    }
                    // The program that it is meant for may be long gone, and only an operator can help.
                    if let Op::Warn { warning, .. } = &request.op
                        && warning.key.starts_with("unfit:")
                    {
                        warn!("{}", warning.text);
                    }
                    if let (Op::Finish(_), Some(pid)) = (&request.op, session.worker_pid()) {
                        session.note_finish();
                        self.consoles.finish_lines(pid, inbox);
                    }
                    inbox.push(Input::Request { session: id, request });
                }
                ClientFrame::Allocate { blob, .. } if !session.local => self.grant(id, blob, None, blobs),
                // A driver would make a copy to send, which takes as much.
                ClientFrame::Allocate { blob, size_bytes }
                    if session.role == Role::Worker && !blobs.store.can_afford(size_bytes) =>
                {
                    self.grant(id, blob, None, blobs)
                }
                ClientFrame::Allocate { blob, size_bytes } => match blobs.store.arena.allocate(size_bytes) {
                    Some(room) => self.grant(id, blob, Some(room), blobs),
                    None => blobs.make_room(id, blob, size_bytes),
                },
                ClientFrame::Written(blob) => {
                    inbox.push(News::Stored(blob, blobs.store.in_memory(session.holdings.written(blob)?)));
                }
                ClientFrame::Chunk(chunk) => {
                    if let Some(buffer) = session.holdings.add_chunk(&chunk, &blobs.store)? {
                        inbox.push(News::Stored(chunk.blob, blobs.store.in_memory(buffer)));
                    }
                }
                ClientFrame::FollowContacts => self.contacts.follow(id),
                ClientFrame::Goodbye => {
                    session.outbox = Outbox::default();
                    self.close(id);
                    inbox.push(Input::Closed { session: id, for_good: true });
                }
            }
        }
        Ok(())
    }

    pub fn grant(&mut self, id: SessionId, blob: BlobId, room: Option<Buffer>, blobs: &Blobs) {
        let Some(line) = self.lines.get(id.0).filter(|line| line.state.role != Role::Leaving) else { return };
        let offset = room.as_ref().and_then(Buffer::offset);
        if let Some(room) = room {
            line.state.holdings.reserve(blob, room);
        }
        self.send(id, NodeFrame::Allocated { blob, offset }, blobs);
    }

    pub fn reply(&mut self, now: Time, id: SessionId, mut reply: Reply, blobs: &Blobs, inbox: &mut Inbox) {
        let sessions = self.lines.iter().len();
        let Some(line) = self.lines.get(id.0).filter(|line| line.state.role != Role::Leaving) else { return };
        if matches!(reply, Reply::OfferEviction(_)) && !crowding::lacks_room_for(line.state.pid, sessions) {
            return;
        }
        match &reply {
            Reply::Notice(notice) if notice.is_output() && is_far_behind(line) => {
                line.state.dropped_lines += notice.lines();
                self.draining.insert(id);
                return;
            }
            // The script may end on this reply.
            _ => line.state.own_up_to_dropped_lines(),
        }
        line.state.note_order(&reply);
        if let Some((process, slice)) = line.state.process.as_ref().zip(slice_for(line.state.role, &reply)) {
            process.set_slice(slice);
        }
        if let Some(worker) = line.state.process.as_ref().filter(|_| line.state.role == Role::Worker) {
            self.favours.handle_reply(now, id, &reply, worker);
            self.core_claims.handle_reply(id, &reply);
            self.consoles.handle_reply(worker.pid(), &reply);
        }
        if let (Reply::Cancel(_) | Reply::Unwind(..), Some(process)) = (&reply, &line.state.process) {
            process.send_cancel_signal();
        }
        for blob in reply.values().filter_map(Value::blob) {
            line.state.outbox.push_blob(blob.id, blobs.expect(blob.id, inbox));
        }
        line.state.outbox.push_payloads(&mut reply);
        self.send(id, NodeFrame::Reply(reply), blobs);
    }

    pub fn send(&mut self, id: SessionId, frame: NodeFrame, blobs: &Blobs) {
        if let Some(line) = self.lines.get(id.0) {
            line.state.outbox.push_frame(frame);
            self.pump(id, blobs);
        }
    }

    pub fn share_contacts(&mut self, view: &View, blobs: &Blobs) {
        for (id, frame) in self.contacts.poll(view, |id| self.lines.get(id.0).is_some()) {
            self.send(id, frame, blobs);
        }
    }

    pub fn favour(&mut self, now: Time, id: SessionId, favour: Favour) {
        if let Some(worker) = self.lines.get(id.0).and_then(|line| line.state.process.as_ref()) {
            self.favours.grant(now, id, worker, favour);
        }
    }

    pub fn spare_set_apart(&mut self, id: SessionId) {
        self.lines.get(id.0).iter().flat_map(|line| &line.state.process).for_each(|it| it.release(Spared::SetApart));
    }

    /// Kills a worker. Its session ends once all that it wrote has been read.
    pub fn dismiss(&mut self, id: SessionId) {
        if let Some(line) = self.lines.get(id.0) {
            line.state.is_dismissed = true;
            line.state.worker_pid().into_iter().for_each(|pid| self.consoles.dismiss(pid));
            line.state.kill_subprocesses();
            line.state.kill_if_worker();
        }
    }

    pub fn loaded(&mut self, id: SessionId, buffer: Option<Arc<Buffer>>) {
        if let Some(line) = self.lines.get(id.0) {
            line.state.outbox.loaded(buffer);
            self.draining.insert(id);
        }
    }

    fn pump(&mut self, id: SessionId, blobs: &Blobs) -> Progress {
        let Some(Line { connection, state: session, .. }) = self.lines.writer(id.0) else { return Progress::Empty };
        if session.dropped_lines > 0 && session.outbox.len() == 0 && !connection.wants_write() {
            session.own_up_to_dropped_lines();
        } else if session.dropped_lines > 0 {
            self.draining.insert(id);
        }
        let lender = session.local.then_some(&mut session.holdings);
        let progress = session.outbox.pump(id, connection, lender, blobs);
        match progress {
            Progress::WaitingForDisk => {}
            Progress::Empty if session.role != Role::Leaving => {}
            Progress::Empty if !connection.wants_write() => connection.shut_down(Shutdown::Write),
            Progress::Empty | Progress::WaitingForSocket | Progress::WaitingForRepair => drop(self.draining.insert(id)),
        }
        progress
    }

    /// Ends the session without telling the node.
    pub fn close(&mut self, id: SessionId) {
        match self.lines.get(id.0) {
            Some(line) if line.state.role == Role::Worker => {
                self.dismiss(id);
                self.remove(id);
            }
            Some(line) => {
                line.state.role = Role::Leaving;
                self.draining.insert(id);
            }
            None => self.deaths.forget(id),
        }
    }

    fn end(&mut self, now: Time, id: SessionId, fault: &Fault, blobs: &Blobs, inbox: &mut Inbox) {
        let Some(line) = self.lines.get(id.0) else { return };
        let Session { role, local, is_dismissed, is_returning, pid, status, engagement, has_last_words, .. } =
            line.state;
        // A socket that is closed with something in it is reset.
        let is_plain_end =
            matches!(fault, Fault::Link(upwell_link::Error::Io(it)) if it.kind() == io::ErrorKind::UnexpectedEof);
        let left_replies_unread = !is_plain_end || line.connection.wants_write();
        let death =
            Death { session: id, has_last_words, left_replies_unread, exit_record: line.state.exit_record.take() };
        self.remove(id);
        let hung_up = matches!(fault, Fault::Link(upwell_link::Error::Io(_)));
        if !hung_up {
            warn!("a client's session is ended: {fault}");
        }
        match role {
            Role::Driver => inbox.push(Input::Closed { session: id, for_good: local && hung_up && !is_returning }),
            Role::Worker if is_dismissed => inbox.push(Input::Closed { session: id, for_good: false }),
            Role::Worker if status.is_none() && engagement != Engagement::Idle => {
                self.deaths.await_status(now, pid, death)
            }
            Role::Worker => self.deaths.judge(now, death, status, blobs, inbox),
            _ => {}
        }
    }

    fn remove(&mut self, id: SessionId) {
        let Some((_, session)) = self.lines.remove(id.0) else { return };
        session.kill_if_worker();
        if let Some(process) = session.process.filter(|_| session.holdings.is_mapped()) {
            self.departed.insert(id, (process, session.holdings));
        }
    }

    pub fn flush(&mut self, now: Time, blobs: &Blobs, inbox: &mut Inbox) {
        self.lines.flush();
        let stranded = mem::take(&mut self.stranded);
        for id in mem::take(&mut self.draining) {
            if self.pump(id, blobs) == Progress::WaitingForRepair {
                match stranded.get(&id).copied().unwrap_or(now + REPAIR_TIMEOUT) {
                    until if until <= now => self.give_up(now, id, blobs, inbox),
                    until => drop(self.stranded.insert(id, until)),
                }
            }
        }
        for (id, niceness) in self.favours.poll(now) {
            if let Some(worker) = self.lines.get(id.0).and_then(|line| line.state.process.as_ref()) {
                // Its code may have made it nicer meanwhile.
                worker.set_niceness(worker.niceness().map_or(niceness, |present| present.max(niceness)));
            }
        }
        let process_of = |id: SessionId| self.lines.state(id.0)?.process.as_ref();
        self.core_claims.poll(now, blobs.store.arena.core_map(), process_of);
        self.deaths.poll(now, blobs, inbox);
        self.kills.poll(now);
        self.fork_server.poll(now);
        self.fork_server.obstacle.take().into_iter().for_each(|reason| inbox.push(Input::NoWorkers(reason)));
        if let Some(reports) = self.fork_server.new_reports.take() {
            self.consoles.listen_to(reports);
        }
    }

    fn give_up(&mut self, now: Time, id: SessionId, blobs: &Blobs, inbox: &mut Inbox) {
        match self.lines.get(id.0).filter(|line| line.state.role == Role::Worker) {
            Some(line) => {
                warn!("a worker is ended: {}", Fault::BlobLost);
                line.state.outbox = Outbox::default();
                self.dismiss(id);
            }
            None => self.end(now, id, &Fault::BlobLost, blobs, inbox),
        }
    }

    pub fn pid_of(&mut self, worker: SessionId) -> Option<u32> {
        self.lines.get(worker.0)?.state.worker_pid()
    }

    /// The processor time that workers have been seen to use in this life.
    pub fn worker_cpu_us(&mut self) -> u64 {
        let workers = self.lines.iter().filter(|(_, line)| line.state.role == Role::Worker);
        let readings: Vec<_> =
            workers.filter_map(|(id, line)| Some((id, line.state.process.as_ref()?.cpu_us()?))).collect();
        for (id, cpu_us) in readings {
            let counted = &mut self.lines.get(id).expect("it was just read").state.cpu_us;
            self.worker_cpu_us += cpu_us.saturating_sub(std::mem::replace(counted, cpu_us));
        }
        self.worker_cpu_us
    }

    pub fn worker_pids(&self) -> Vec<u32> {
        let workers = self.lines.iter().filter(|(_, line)| line.state.role == Role::Worker);
        workers.filter_map(|(_, line)| Some(line.state.process.as_ref()?.pid())).collect()
    }

    pub fn has_replays(&self) -> bool {
        self.favours.has_replays()
    }

    pub fn is_busy(&self) -> bool {
        self.lines.is_busy()
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([
            self.fork_server.deadline(),
            self.deaths.deadline(),
            self.favours.deadline(),
            self.core_claims.deadline(),
            self.stranded.values().min().copied(),
        ])
    }

    pub fn end_stores(&self) {
        self.lines.iter().for_each(|(_, line)| line.state.end_stores());
    }
}

fn is_far_behind(line: &Line<Session>) -> bool {
    line.connection.backlog_bytes() > NOTICE_BACKLOG_LIMIT_BYTES || line.state.outbox.len() > NOTICE_BACKLOG_LIMIT_ITEMS
}

impl Drop for Sessions {
    fn drop(&mut self) {
        self.lines.iter().for_each(|(_, line)| line.state.kill_if_worker());
    }
}
