//! All that the threads of a session share, under one lock. Nothing here blocks, or calls the host.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};
use std::{sync::Arc, thread::ThreadId};

use bytes::Bytes;
use upwell_link::Spinner;
use upwell_protocol::session::{Notice, Op};
use upwell_protocol::wire::ClientFrame;
use upwell_protocol::{BlobId, Map, NodeId, TaskId, Time};
use upwell_scheduler::{News, Nursery};

use crate::hotline::{Answering, Calling};
use crate::ledger::{Ledger, Ticket};
use crate::pacing::{BATCH_HINT, Burst, LoneSaves, Stride};
use crate::readiness::Readiness;
use crate::threads::alarm::{Alarm, Bell};
use crate::threads::context::Context;
use crate::threads::waiters::{Waiters, Want};
use crate::transport::connection::Connection;
use crate::transport::memory::Memory;
use crate::transport::outbox::Outbox;
use crate::values::lease::Lease;
use crate::worker::children;
use crate::worker::tally::Unreported;
use crate::worker::work::{Step, Work};
use crate::{Ending, replies};

/// The submissions of a burst share writes, within these two limits.
const COALESCE_DELAY: Duration = Duration::from_micros(200);
const COALESCE_BYTES: usize = 32 << 10;
/// A sender waits while more than this is unwritten.
const BACKLOG_BYTES: usize = 4 << 20;
/// How long a thread may stay awake for an answer. That covers a save on a quick disk.
const SPIN_WINDOW: Duration = Duration::from_millis(1);
/// How often the keeper looks in on a driver that is busy.
pub const KEEPER_TICK: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Worker,
    /// A driver that ends with its node.
    BoundDriver,
    /// A driver that follows its shard from node to node.
    RoamingDriver,
}

/// A blob that is ready to be named in a request.
pub struct Staged {
    pub id: BlobId,
    /// The shared memory that it has been written to.
    pub placed_in: Option<Arc<Memory>>,
    /// Present if it was not placed, or may have to be sent to another node.
    pub bytes: Option<Bytes>,
}

/// How far a request for room in the node's shared memory has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Allocation {
    Asked,
    Granted { offset: u64 },
    Refused,
}

pub struct State {
    pub role: Role,
    pub node: NodeId,
    /// `None` after the ending, and while a driver looks for its shard.
    pub connection: Option<Connection>,
    /// The last one, while a driver looks for its next. A node takes the hang-up of a local driver for its death.
    forsaken: Option<Connection>,
    pub ending: Option<Ending>,
    pub ledger: Ledger,
    pub work: Work,
    pub readiness: Readiness,
    pub nursery: Nursery,
    origin: Instant,
    pub waiters: Waiters,
    pub notices: VecDeque<Notice>,
    /// The keys of the saved warnings that this driver has had.
    pub warned_of: BTreeSet<String>,
    /// One of those has come, and whoever takes the notices has not yet come back for more.
    pub has_unshown_warning: Arc<AtomicBool>,
    pub allocations: Map<BlobId, Allocation>,
    /// Some thread has used the session since the keeper last looked.
    pub is_busy: bool,
    pub spinner: Spinner,
    pub stride: Stride,
    pub unreported: Unreported,
    pub calling: Option<Calling>,
    pub answering: Option<Answering>,
    /// The last request that had blobs, and so may hold up later ones, until an actor has allowed for that.
    pub last_with_blobs: Option<u64>,
    lone_saves: LoneSaves,
    burst: Burst,
    lease: Arc<Lease>,
    pub alarm: Arc<Alarm>,
}

impl State {
    pub fn new(role: Role, connection: Connection, lease: Arc<Lease>, alarm: Arc<Alarm>, bell: Bell) -> Self {
        let mut state = State {
            role,
            node: connection.welcome.node,
            connection: Some(connection),
            forsaken: None,
            ending: None,
            ledger: Ledger::new(role == Role::RoamingDriver),
            work: Work::default(),
            readiness: Readiness::default(),
            nursery: Nursery::new(children::digest_of),
            origin: Instant::now(),
            waiters: Waiters::new(bell),
            notices: VecDeque::new(),
            warned_of: BTreeSet::new(),
            has_unshown_warning: Arc::default(),
            allocations: Map::default(),
            is_busy: false,
            spinner: Spinner::new(SPIN_WINDOW),
            stride: Stride::default(),
            unreported: Unreported::default(),
            calling: None,
            answering: None,
            last_with_blobs: None,
            lone_saves: LoneSaves::default(),
            burst: Burst::new(Instant::now()),
            lease,
            alarm,
        };
        // More may have come along with the welcome.
        state.read();
        state
    }

    /// Queues a request that has no blobs and needs no confirmation.
    pub fn queue(&mut self, within: Option<TaskId>, op: Op) {
        self.send(within, false, op, Vec::new());
    }

    /// Has all that was queued before this confirmed.
    pub fn ask_for_save(&mut self) {
        self.send(None, true, Op::Flush, Vec::new());
    }

    /// Queues a request, after the blobs that it names, and returns its number.
    pub fn send(&mut self, within: Option<TaskId>, confirm: bool, mut op: Op, blobs: Vec<Staged>) -> u64 {
        self.send_inputs(within, &op);
        if !self.work.turns.is_empty() {
            // Whatever is sent may show what these have done.
            let turns = Op::Turns(std::mem::take(&mut self.work.turns).into());
            self.queue(None, turns);
        }
        self.begin_write();
        self.precede(within, &mut op);
        self.calling.take_if(|calling| !blobs.is_empty() || !calling.outlasts(within, &op));
        let (mut kept, has_blobs) = (None, !blobs.is_empty());
        for Staged { id, placed_in, bytes } in blobs {
            if let Some(Connection { outbox, memory, .. }) = &mut self.connection {
                if placed_in.zip(memory.as_ref()).is_some_and(|(theirs, ours)| Arc::ptr_eq(&theirs, ours)) {
                    outbox.push(&ClientFrame::Written(id));
                } else {
                    outbox.push_blob(id, bytes.clone().expect("only a driver changes nodes, and it keeps the bytes"));
                }
            }
            kept = bytes.map(|bytes| (id, bytes));
        }
        let number = self.ledger.send(outbox(&mut self.connection), within, confirm, op, kept);
        self.last_with_blobs = has_blobs.then_some(number).or(self.last_with_blobs);
        number
    }

    /// Queues a request that has an answer. The thread is about to wait for that, so its bundle ends here.
    pub fn ask(&mut self, within: Option<TaskId>, mut op: Op) -> Ticket {
        self.decline();
        self.lone_saves.end();
        self.send_inputs(within, &op);
        self.begin_write();
        self.precede(within, &mut op);
        self.calling.take_if(|calling| !calling.outlasts(within, &op));
        self.ledger.ask(outbox(&mut self.connection), within, op)
    }

    /// The step in whose history the thread's next request belongs. The node is told which branch is speaking.
    pub fn speak_for(&mut self, context: Context) -> Option<Step> {
        let (step, branch) = self.work.speaker(context)?;
        if self.work.switch_branch(step.id, branch) {
            self.queue(Some(step.id), Op::Branch(branch));
        }
        Some(step)
    }

    /// Inputs enter the log ahead of all that may depend on them, so they need no save of their own.
    fn send_inputs(&mut self, within: Option<TaskId>, op: &Op) {
        for (step, piece) in self.work.inputs_ahead_of(within, op) {
            self.begin_write();
            let inputs = Op::Inputs { piece, is_provisional: false };
            self.ledger.send(outbox(&mut self.connection), Some(step), false, inputs, None);
        }
    }

    /// Tells the node of the kept children that it must know of before this request.
    fn precede(&mut self, within: Option<TaskId>, op: &mut Op) {
        let news = self.nursery.precede(within, op);
        self.reveal(news);
    }

    pub fn reveal(&mut self, news: News) {
        for (within, op) in news {
            self.ledger.send(outbox(&mut self.connection), Some(within), false, op, None);
        }
    }

    /// On the nursery's clock.
    pub fn time(&self, at: Instant) -> Time {
        Time(0) + (at - self.origin)
    }

    /// Gives the node back the rest of the bundle, if there is one.
    fn decline(&mut self) {
        if let Some(current) = self.work.decline() {
            self.queue(Some(current), Op::Decline);
        }
    }

    /// Ends a step that has been taken, and has not begun.
    pub fn withdraw(&mut self, step: TaskId) {
        self.decline();
        self.queue(Some(step), Op::Withdraw);
        self.work.finish(step);
        self.write();
    }

    pub fn decline_if_late(&mut self, now: Instant) {
        if self.work.bundle_ends_at().is_some_and(|at| at <= now) {
            self.decline();
        }
    }

    /// Asks for room in the node's shared memory, if this process has it.
    pub fn allocate(&mut self, blob: BlobId, size_bytes: u64) -> Option<Arc<Memory>> {
        self.queue_chores();
        let connection = self.connection.as_mut()?;
        let memory = connection.memory.clone()?;
        connection.outbox.push(&ClientFrame::Allocate { blob, size_bytes });
        self.allocations.insert(blob, Allocation::Asked);
        Some(memory)
    }

    /// Sees to it that a confirmation of this request will come.
    pub fn ask_confirmation(&mut self, number: u64) {
        if !self.ledger.will_be_confirmed(number) {
            self.ask_for_save();
        }
    }

    /// A submission or a put has waited for a save of its own.
    pub fn note_lone_save(&mut self, since: Instant) {
        if self.role != Role::Worker && self.lone_saves.add(since, Instant::now()) {
            self.notices.push_back(Notice::Warning(BATCH_HINT.into()));
            self.wake_satisfied();
        }
    }

    /// Chores ride at the front of a write, where the confirmation of any request in it covers them too.
    fn begin_write(&mut self) {
        self.note_use();
        if self.connection.as_ref().is_some_and(|connection| connection.outbox.is_empty()) {
            self.queue_chores();
        }
    }

    /// Queues the releases and the returned loans that destructors have left.
    pub fn queue_chores(&mut self) {
        if let Some(Connection { outbox, memory: Some(memory), .. }) = &mut self.connection {
            memory.returns().into_iter().for_each(|blob| outbox.push(&ClientFrame::Return(blob)));
        }
        let releases = self.lease.releases();
        if !releases.is_empty() {
            let mut op = Op::Release(releases);
            self.precede(None, &mut op);
            self.ledger.send(outbox(&mut self.connection), None, false, op, None);
        }
    }

    pub fn note_use(&mut self) {
        if !self.is_busy && self.role != Role::Worker {
            self.is_busy = true;
            self.alarm.ring_within(KEEPER_TICK);
        }
    }

    /// Writes now, unless this is the middle of a burst.
    pub fn write_soon(&mut self) {
        let now = Instant::now();
        if !self.burst.add(now) || self.unwritten_bytes() >= COALESCE_BYTES {
            self.write();
            self.burst.handle_written(Instant::now());
        } else {
            self.alarm.ring_within(COALESCE_DELAY);
        }
    }

    /// Writes what the socket will take, and leaves the rest to the keeper.
    pub fn write(&mut self) {
        self.try_write();
        if self.connection.as_ref().is_some_and(Connection::has_unwritten) {
            self.alarm.ring_within(COALESCE_DELAY);
        }
    }

    pub fn try_write(&mut self) {
        let Some(connection) = self.connection.as_mut().filter(|it| it.has_unwritten()) else { return };
        if let Err(error) = connection.write() {
            return self.disconnect(&error.to_string());
        }
        let senders = self.waiters.iter().filter(|waiter| matches!(waiter.want, Want::Room | Want::Written));
        senders.filter(|it| self.is_met(it.want, it.thread.id())).for_each(|waiter| self.waiters.wake(waiter));
    }

    /// Reads what the socket has, and wakes the threads that it is for.
    pub fn read(&mut self) {
        let Some(connection) = &mut self.connection else { return };
        let outcome = connection.read();
        match replies::hear_all(self).and(outcome) {
            Ok(()) => self.wake_satisfied(),
            Err(error) => self.disconnect(&error.to_string()),
        }
    }

    pub fn is_met(&self, want: Want, thread: ThreadId) -> bool {
        match want {
            Want::Answer(ticket) => self.ledger.is_answered(ticket),
            Want::Arrival => self.ledger.has_arrivals(),
            Want::Mirrored(number) => self.ledger.is_mirrored(number),
            Want::Saved(number) => self.ledger.is_saved(number),
            Want::Allocation(blob) => self.allocations.get(&blob) != Some(&Allocation::Asked),
            Want::Room => self.has_room(),
            Want::Written => !self.connection.as_ref().is_some_and(Connection::has_unwritten),
            Want::Order => self.work.queued() > 0 && self.work.serves(thread),
            Want::Notice => !self.notices.is_empty(),
            Want::Nothing => false,
        }
    }

    /// Counts a submission. If it must first ask for room, returns how many unfinished ones would be too many.
    pub fn pace_submission(&mut self, args_bytes: usize) -> Option<u64> {
        if self.stride.should_listen() && self.role == Role::Worker && !self.waiters.has_leader() {
            self.read();
        }
        self.stride.add(args_bytes)
    }

    pub fn has_room(&self) -> bool {
        self.ledger.has_room() && self.unwritten_bytes() < BACKLOG_BYTES
    }

    fn unwritten_bytes(&self) -> usize {
        self.connection.as_ref().map_or(0, |connection| connection.outbox.size_bytes())
    }

    /// Idle threads leave the socket to busy ones, whose answers then need no hand-off. No task comes to a worker
    /// while one of its steps is running, and a step that blocks reads for itself.
    pub fn may_lead(&self, want: Want, thread: ThreadId) -> bool {
        match want {
            Want::Order => self.work.is_idle() && self.work.serves(thread),
            Want::Notice => false,
            _ => true,
        }
    }

    /// Finds the socket a reader, if it has none and anyone is waiting.
    pub fn hand_over(&self) {
        if !self.waiters.has_leader()
            && let Some(heir) = self.waiters.iter().find(|waiter| self.may_lead(waiter.want, waiter.thread.id()))
        {
            self.waiters.wake(heir);
        }
    }

    pub fn wake_satisfied(&self) {
        // A leader that wants an order is awake already, and takes the first.
        let mut orders = usize::from(self.waiters.leader_wants(Want::Order))..self.work.queued();
        for waiter in self.waiters.iter().filter(|waiter| self.is_met(waiter.want, waiter.thread.id())) {
            if waiter.want != Want::Order || orders.next().is_some() {
                self.waiters.wake(waiter);
            }
        }
    }

    pub fn disconnect(&mut self, reason: &str) {
        if self.role != Role::RoamingDriver {
            return self.end(Ending::NodeGone(reason.to_owned()));
        }
        self.forsaken = self.connection.take().or(self.forsaken.take());
        self.allocations.clear();
        self.wake_everyone();
    }

    pub fn reconnect(&mut self, mut connection: Connection) {
        if self.ending.is_some() {
            return;
        }
        if let Err(ending) = self.ledger.resume(connection.welcome.applied, &mut connection.outbox) {
            return self.end(ending);
        }
        self.node = connection.welcome.node;
        (self.connection, self.forsaken) = (Some(connection), None);
        self.read();
        self.wake_everyone();
    }

    pub fn warn(&mut self, text: String) {
        self.notices.push_back(Notice::Warning(text));
        self.wake_satisfied();
    }

    pub fn end(&mut self, ending: Ending) {
        self.ending.get_or_insert(ending);
        (self.connection, self.forsaken) = (None, None);
        self.wake_everyone();
    }

    fn wake_everyone(&self) {
        self.waiters.iter().for_each(|waiter| self.waiters.wake(waiter));
        self.alarm.ring_within(Duration::ZERO);
    }
}

fn outbox(connection: &mut Option<Connection>) -> Option<&mut Outbox> {
    connection.as_mut().map(|connection| &mut connection.outbox)
}
