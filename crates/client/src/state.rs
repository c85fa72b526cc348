//! All that the threads of a session share, under one lock: the protocol's state machine, and the sockets that it is
//! driven with. Nothing here calls the host, or blocks but for a sign of a [`shutdown`].

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use upwell_link::{Spinner, core_map::CoreMap};
use upwell_protocol::session::{Op, Reply, Request};
use upwell_protocol::wire::ClientFrame;
use upwell_protocol::{BlobId, Map, NodeId, Time};
use upwell_session::{self as session, CaptureStage, Fault, Output, Role, Staged, Urgency};

use crate::Ending;
use crate::inputs::Inputs;
use crate::threads::alarm::{Alarm, Bell};
use crate::threads::context;
use crate::threads::waiters::{Waiters, Want};
use crate::transport::burst::Burst;
use crate::transport::connection::{Connection, Heard, Welcome, breach};
use crate::transport::memory::Memory;
use crate::values::lease::Lease;
use crate::worker::affinity::Affinity;
use crate::worker::footprint::Footprint;
use crate::worker::pool::Pool;
use crate::worker::{lead, shutdown};

/// The submissions of a burst share writes, within these two limits.
const COALESCE_DELAY: Duration = Duration::from_micros(200);
/// A node serves a request in one turn, and is silent meanwhile.
const RELEASES_PER_REQUEST: usize = 8192;
const COALESCE_BYTES: usize = 32 << 10;
/// A sender waits while more than this is unwritten.
const BACKLOG_BYTES: usize = 4 << 20;
/// How long a thread may stay awake for an answer. That covers a save on a quick disk.
const SPIN_WINDOW: Duration = Duration::from_millis(1);
/// How often the IO thread looks in on a driver that is busy.
pub const IO_THREAD_TICK: Duration = Duration::from_millis(20);

pub type Machine = session::Session<Inputs>;

/// How far a request for room in the node's shared memory has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Allocation {
    Asked,
    Granted { offset: u64 },
    Refused,
}

pub struct State {
    pub session: Machine,
    pub node: NodeId,
    /// Where a roaming driver's node last said that the cluster can be found.
    pub contacts: Vec<SocketAddr>,
    /// `None` after the ending, and while a driver looks for its shard.
    pub connection: Option<Connection>,
    /// The last one, while a driver looks for its next. A node takes the hang-up of a local driver for its death.
    forsaken: Option<Connection>,
    /// How many there have been before this one.
    reconnections: u64,
    /// Of the nodes on which images of this process were taken. What was on loan there has come along as copies.
    pub former_memories: Vec<Weak<Memory>>,
    pub ending: Option<Ending>,
    pub pool: Pool,
    pub waiters: Waiters,
    /// A saved warning has come, and whoever takes the notices has not yet come back for more.
    pub has_unshown_warning: Arc<AtomicBool>,
    pub allocations: Map<BlobId, Allocation>,
    /// A worker's blobs that have been given room, and are in no request that has been sent.
    pub staged: Vec<BlobId>,
    /// Some thread has used the session since the IO thread last looked.
    pub is_busy: bool,
    /// The IO thread will look again by this time.
    pub io_thread_due: Option<Time>,
    pub spinner: Spinner,
    burst: Burst,
    origin: (Instant, Time),
    /// The time on the state machine's clock when its gate was last looked at.
    gated_at: Time,
    lease: Arc<Lease>,
    alarm: Arc<Alarm>,
}

impl State {
    pub fn new(role: Role, connection: Connection, lease: Arc<Lease>, alarm: Arc<Alarm>, bell: Bell) -> Self {
        let Welcome { caller, node, saves, .. } = connection.welcome;
        let mut state = State {
            session: Machine::new(caller, role, saves),
            node,
            contacts: Vec::new(),
            connection: Some(connection),
            forsaken: None,
            reconnections: 0,
            former_memories: Vec::new(),
            ending: None,
            pool: Pool::default(),
            waiters: Waiters::new(bell),
            has_unshown_warning: Arc::default(),
            allocations: Map::default(),
            staged: Vec::new(),
            is_busy: false,
            io_thread_due: None,
            spinner: Spinner::new(SPIN_WINDOW),
            burst: Burst::new(Instant::now()),
            origin: (Instant::now(), Time(0)),
            gated_at: Time(0),
            lease,
            alarm,
        };
        // More may have come along with the welcome.
        state.read();
        state
    }

    /// On the state machine's clock.
    pub fn now(&self) -> Time {
        self.origin.1 + self.origin.0.elapsed()
    }

    pub fn instant(&self, at: Time) -> Option<Instant> {
        self.origin.0.checked_add(at.max(self.origin.1) - self.origin.1)
    }

    /// The state machine, for one who is about to make requests. Chores ride at the front of a write, where the
    /// confirmation of any request in it covers them too.
    pub fn speak(&mut self) -> &mut Machine {
        self.note_use();
        if !self.session.has_output() && self.connection.as_ref().is_some_and(|it| it.outbox.is_empty()) {
            self.queue_chores();
        }
        &mut self.session
    }

    /// A read may be answered from what is at hand. So its chores follow it, once it is known to need a write.
    pub fn add_chores_to_question(&mut self) {
        self.note_use();
        if self.session.has_output() && self.connection.as_ref().is_some_and(|it| it.outbox.is_empty()) {
            self.queue_chores();
        }
    }

    /// Queues the releases and the returned pins that destructors have left.
    pub fn queue_chores(&mut self) {
        if let Some(Connection { outbox, memory: Some(memory), .. }) = &mut self.connection {
            memory.returns().into_iter().for_each(|blob| outbox.push(&ClientFrame::Return(blob)));
        }
        let releases = self.lease.releases();
        // A step counts on a value that it has read to hold the refs inside, and that may be one of these.
        if !releases.is_empty() && self.session.role == Role::Worker {
            self.inherit_holds();
        }
        releases.chunks(RELEASES_PER_REQUEST).for_each(|part| self.session.release(part.to_vec()));
        if self.session.capture_stage() != CaptureStage::UnderWay {
            self.session.let_go(self.lease.take_abandoned());
        }
    }

    /// Call before anything that ends a step's holds, since the process may have kept any of its refs.
    pub fn inherit_holds(&mut self) {
        let objects = self.lease.inherit();
        if !objects.is_empty() {
            self.session.queue(None, Op::Hold(objects));
        }
    }

    pub fn memory(&self) -> Option<Arc<Memory>> {
        self.connection.as_ref()?.memory.clone()
    }

    pub fn core_map(&self) -> Option<&CoreMap> {
        self.connection.as_ref()?.memory.as_ref()?.core_map()
    }

    /// Lets a worker's thread move to the core that suits what it is about to wait for.
    pub fn place(&mut self, choose: impl FnOnce(&mut Affinity, &CoreMap) -> Option<Duration>) {
        let memory = self.connection.as_ref().and_then(|it| it.memory.as_deref());
        if let Some(map) = memory.and_then(Memory::core_map).filter(|_| !self.pool.is_suspended) {
            choose(&mut self.pool.affinity, map).inspect(|delay| self.alarm.ring_within(*delay));
        }
    }

    /// Asks for room in the node's shared memory, if this process has it. Also returns the connection's number.
    pub fn allocate(&mut self, blob: BlobId, size_bytes: u64) -> Option<(Arc<Memory>, u64)> {
        self.queue_chores();
        self.carry_out();
        let connection = self.connection.as_mut()?;
        let memory = connection.memory.clone()?;
        connection.outbox.push(&ClientFrame::Allocate { blob, size_bytes });
        self.allocations.insert(blob, Allocation::Asked);
        self.staged.extend((self.session.role == Role::Worker).then_some(blob));
        Some((memory, self.reconnections))
    }

    /// Whether some thread is in the middle of making a blob, which no other session could name.
    pub fn is_staging(&self) -> bool {
        self.staged.iter().any(|blob| !self.session.is_holding(*blob))
    }

    /// In a process that has been restored from an output snapshot. Its threads may be asleep on the connection that it
    /// had.
    pub fn go_on_with(&mut self, connection: Connection) -> io::Result<()> {
        self.waiters.bell.renew()?;
        self.former_memories.extend(self.memory().as_ref().map(Arc::downgrade));
        (self.node, self.connection) = (connection.welcome.node, Some(connection));
        // This may be another machine, with another clock.
        (self.origin, self.burst) = ((Instant::now(), self.gated_at), Burst::new(Instant::now()));
        (self.pool, self.io_thread_due) = (self.pool.restored(), None);
        self.staged.clear();
        self.wake_everyone();
        Ok(())
    }

    pub fn note_use(&mut self) {
        if !self.is_busy && self.session.role != Role::Worker {
            self.is_busy = true;
            self.alarm.ring_within(IO_THREAD_TICK);
        }
    }

    /// Does all that the state machine asks for. No thread lets go of the lock before this.
    pub fn carry_out(&mut self) {
        if self.session.role == Role::Worker && shutdown::take_sign() {
            self.core_map().into_iter().for_each(shutdown::wait_out);
        }
        let is_gated = self.session.is_gated();
        self.session.bypass_gate(is_gated && context::is_checkpointing());
        while let Some(output) = self.session.poll_output() {
            match output {
                Output::Request(request, blobs) => self.push(request, blobs),
                Output::Write(urgency) => self.write(urgency),
                Output::Read if self.waiters.has_leader() => {}
                Output::Read => self.read(),
                Output::Interrupt(step) => self.pool.on_cancel.iter().for_each(|listener| listener(step)),
                Output::OfferEviction(read) => {
                    if self.pool.footprint.as_ref().is_some_and(Footprint::is_unchanged) {
                        self.session.tell(None, Op::AcceptEviction(read));
                    }
                }
                Output::Carrier { value, actors } => self.lease.note_unread(value, &actors),
                Output::Warned => self.has_unshown_warning.store(true, Relaxed),
            }
        }
        if is_gated {
            self.gated_at = self.now();
            self.session.bypass_gate(false);
            self.wake_satisfied();
        }
        if let Some(at) = self.session.deadline().filter(|at| self.io_thread_due.is_none_or(|due| *at < due)) {
            self.io_thread_due = Some(at);
            self.alarm.ring_within(at - self.now());
        }
    }

    fn push(&mut self, request: Request, blobs: Vec<Staged>) {
        let Some(Connection { outbox, .. }) = &mut self.connection else { return };
        for Staged { id, placed_in, bytes } in blobs {
            self.staged.retain(|staged| *staged != id);
            if placed_in == Some(self.reconnections) {
                outbox.push(&ClientFrame::Written(id));
            } else {
                outbox.push_blob(id, bytes.expect("only a driver changes nodes, and it keeps the bytes"));
            }
        }
        outbox.push(&ClientFrame::Request(request));
    }

    /// Writes what the socket will take, and leaves the rest to the IO thread.
    fn write(&mut self, urgency: Urgency) {
        match urgency {
            Urgency::Soon if self.burst.add(Instant::now()) && self.unwritten_bytes() < COALESCE_BYTES => {}
            Urgency::Soon => {
                self.try_write();
                self.burst.handle_written(Instant::now());
            }
            Urgency::Now => self.try_write(),
        }
        if self.connection.as_ref().is_some_and(Connection::has_unwritten) {
            self.alarm.ring_within(COALESCE_DELAY);
        }
    }

    /// Writes all that has been said.
    pub fn flush(&mut self) {
        self.session.write(Urgency::Now);
        self.carry_out();
    }

    pub fn try_write(&mut self) {
        let Some(connection) = self.connection.as_mut().filter(|it| it.has_unwritten()) else { return };
        if let Err(error) = connection.write() {
            return self.disconnect(&error.to_string());
        }
        let senders = self.waiters.iter().filter(|waiter| matches!(waiter.want, Want::Room | Want::Written));
        senders.filter(|it| self.is_met(it.want)).for_each(|waiter| self.waiters.wake(waiter));
    }

    /// Reads what the socket has, and wakes the threads that it is for.
    pub fn read(&mut self) {
        let Some(connection) = &mut self.connection else { return };
        let outcome = connection.read();
        match self.hear_all().and(outcome) {
            Ok(()) => self.wake_satisfied(),
            Err(error) => self.disconnect(&error.to_string()),
        }
    }

    fn hear_all(&mut self) -> Result<(), upwell_link::Error> {
        let now = self.now();
        while let Some(heard) = self.connection.as_mut().map_or(Ok(None), Connection::hear)? {
            match heard {
                Heard::Reply(reply, deliveries) => {
                    match reply {
                        Reply::Unsaved => self.session.set_exposed(lead::is_exposed()),
                        Reply::Appending => crate::Recorder::note_deferred_append(),
                        _ => {}
                    }
                    if let Err(fault) = self.session.handle_reply(now, reply, deliveries) {
                        self.handle_fault(fault);
                    }
                }
                Heard::Contacts(contacts) => self.contacts = contacts,
                Heard::Allocated(blob, offset) => {
                    let answer = offset.map_or(Allocation::Refused, |offset| Allocation::Granted { offset });
                    self.allocations.entry(blob).and_modify(|allocation| *allocation = answer);
                }
            }
        }
        Ok(())
    }

    fn handle_fault(&mut self, fault: Fault) {
        match fault {
            Fault::Terminated(reason) => self.end(Ending::Terminated(reason)),
            Fault::Displaced => self.disconnect(&breach("no longer serves this session").to_string()),
            Fault::LeaseExpired => self.end(Ending::LeaseExpired),
        }
    }

    pub fn is_met(&self, want: Want) -> bool {
        match want {
            Want::Heard(want) => self.session.is_met(want),
            Want::Allocation(blob) => self.allocations.get(&blob) != Some(&Allocation::Asked),
            Want::Room => self.has_room(),
            Want::Written => !self.connection.as_ref().is_some_and(Connection::has_unwritten),
            Want::Order => self.session.is_met(session::Want::Order),
            Want::Notice => self.session.is_met(session::Want::Notice),
            Want::Nothing => false,
        }
    }

    pub fn has_room(&self) -> bool {
        self.session.is_met(session::Want::Room) && self.unwritten_bytes() < BACKLOG_BYTES
    }

    fn unwritten_bytes(&self) -> usize {
        self.connection.as_ref().map_or(0, |connection| connection.outbox.size_bytes())
    }

    /// An idle thread leaves the socket to busy ones, whose answers then need no hand-off.
    pub fn may_lead(&self, want: Want) -> bool {
        match want {
            Want::Order => self.session.work().is_idle(),
            Want::Heard(session::Want::OutputSnapshot | session::Want::OutputSnapshotOrLapse) => false,
            Want::Notice | Want::Heard(session::Want::Release | session::Want::Passed(_)) => false,
            _ => true,
        }
    }

    /// Finds the socket a reader, if it has none and anyone is waiting.
    pub fn hand_over(&self) {
        if !self.waiters.has_leader()
            && let Some(successor) = self.waiters.iter().find(|waiter| self.may_lead(waiter.want))
        {
            self.waiters.wake(successor);
        }
    }

    pub fn wake_satisfied(&self) {
        self.waiters.iter().filter(|waiter| self.is_met(waiter.want)).for_each(|waiter| self.waiters.wake(waiter));
    }

    pub fn disconnect(&mut self, reason: &str) {
        if self.session.role != Role::RoamingDriver {
            return self.end(Ending::NodeGone(reason.to_owned()));
        }
        self.memory().inspect(|memory| memory.lend_to_all_children());
        self.forsaken = self.connection.take().or(self.forsaken.take());
        self.allocations.clear();
        self.wake_everyone();
    }

    pub fn reconnect(&mut self, connection: Connection) {
        if self.ending.is_some() {
            return;
        }
        if let Err(fault) = self.session.handle_reconnected(self.now(), connection.welcome.applied) {
            return self.handle_fault(fault);
        }
        self.node = connection.welcome.node;
        (self.connection, self.forsaken, self.reconnections) = (Some(connection), None, self.reconnections + 1);
        self.carry_out();
        self.read();
        self.wake_everyone();
    }

    pub fn warn(&mut self, text: String) {
        self.session.warn(text);
        self.wake_satisfied();
    }

    pub fn end(&mut self, ending: Ending) {
        self.ending.get_or_insert(ending);
        self.memory().inspect(|memory| memory.lend_to_all_children());
        (self.connection, self.forsaken) = (None, None);
        self.wake_everyone();
    }

    fn wake_everyone(&self) {
        self.waiters.iter().for_each(|waiter| self.waiters.wake(waiter));
        self.alarm.ring_within(Duration::ZERO);
    }
}
