//! A worker's side of savepoints and of images of its process.
//!
//! An image has this session in it, with its connection to a node that may since have died. So the worker that restores
//! one *hands over* its own connection, and the restored process builds its session anew around that. Refs, pins and
//! all else that points to the session stay as they were.

use std::os::fd::{OwnedFd, RawFd};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use upwell_protocol::session::{Capture, Op, Run};
use upwell_protocol::wire::ClientFrame;
use upwell_protocol::{BlobId, Digest, ObjectId, Set, TaskId, codec};
use upwell_session::{Answer, CaptureStage, Context, Identity, Question, Role};

use crate::state::State;
use crate::threads::alarm::Bell;
use crate::threads::io_thread;
use crate::threads::waiters::Want;
use crate::transport::connection::{Connection, Welcome};
use crate::transport::memory::Memory;
use crate::{Error, Host, Order, Outgoing, Plain, Ref, Session, Worker};

#[derive(Clone, Copy)]
pub struct Capturer<'a>(pub &'a Session);

/// What an image must know of the session. All that it refers to is kept for as long as this is.
pub struct Holdings {
    pub refs: Vec<Ref>,
    /// They are to be left out.
    pub descriptors: Vec<RawFd>,
    /// The parts of the node's memory that are on loan, by address and length. They are to be saved.
    pub pins: Vec<(BlobId, (usize, usize))>,
    memory: Arc<Memory>,
}

impl Holdings {
    pub fn ranges(&self) -> Vec<(usize, usize)> {
        self.pins.iter().map(|(_, range)| *range).collect()
    }
}

impl Drop for Holdings {
    fn drop(&mut self) {
        self.memory.unpin();
    }
}

#[derive(Serialize, Deserialize)]
struct Handover {
    welcome: Welcome,
    identity: Identity,
    /// What the worker has taken for the sake of the restore, and the restored process is to give back.
    held: Vec<ObjectId>,
    lent: Vec<BlobId>,
}

impl Session {
    pub fn refers_to_all(&self, objects: &[ObjectId]) -> bool {
        objects.is_empty() || {
            let held: Set<_> = self.lease.all_refs().iter().map(Ref::id).collect();
            objects.iter().all(|id| held.contains(id))
        }
    }
}

impl Capturer<'_> {
    /// `listener` is called by the IO thread.
    pub fn on_long_step(self, listener: impl Fn() + Send + Sync + 'static) -> Result<(), Error> {
        self.0.submitter.exchange.open()?.pool.long_steps.listener = Some(Arc::new(listener));
        Ok(())
    }

    pub fn put_off_reminders(self, delay: std::time::Duration) -> Result<(), Error> {
        let mut state = self.0.submitter.exchange.open()?;
        let until = state.now() + delay;
        state.pool.long_steps.put_off(until);
        Ok(())
    }

    pub fn saves(self) -> bool {
        self.0.submitter.saves
    }

    /// Of all the large values that it has read or put, and has no refs to any more.
    pub fn dropped_bytes(self) -> u64 {
        self.0.lease.dropped_bytes()
    }

    /// How many things the session has named.
    pub fn made(self) -> Result<u64, Error> {
        Ok(self.0.submitter.exchange.open()?.session.made())
    }

    /// Where the inputs of the thread's step stand. `None` while it has yet to get past all that it did before.
    pub fn cursor(self) -> Result<Option<Vec<u8>>, Error> {
        let step = self.0.submitter.contexts.get().step.ok_or(Error::NoStep)?;
        Ok(self.0.submitter.exchange.open()?.session.inputs.place_of(step))
    }

    /// The state has just been captured: in the middle of the thread's step, or else between an actor's calls.
    /// A step that `is_unrepeatable` would differ from its inputs if it were run again, so they are not logged yet.
    pub fn begin(self, is_in_step: bool, is_unrepeatable: bool) -> Result<(), Error> {
        let step = self.0.submitter.contexts.get().step.filter(|_| is_in_step);
        let mut state = self.0.submitter.exchange.open()?;
        state.inherit_holds();
        state.session.inputs.is_capture_unrepeatable = is_unrepeatable;
        state.speak().begin_capture(step);
        Ok(())
    }

    /// A ref for [`Capturer::end`] to make an object of.
    pub fn name_base(self) -> Result<Ref, Error> {
        let id = self.0.submitter.exchange.open()?.session.next_id();
        Ok(self.0.lease.take(id.result(0)).0)
    }

    /// The base that processes of this kind share, which may be the one that is proposed. `None` while it is being
    /// made.
    pub fn find_reference(self, host: &impl Host, kind: Digest, proposed: &Ref) -> Result<Option<Ref>, Error> {
        let exchange = &self.0.submitter.exchange;
        let (mut state, op) = (exchange.open()?, Op::FindReference { kind, proposed: proposed.id().task });
        let question = Question::new(state.now(), &mut state.session, None, op);
        match exchange.drive(host, state, question)?? {
            Some(Answer::Identity(Some(id))) => self.0.hold(id.result(0)).map(Some),
            _ => Ok(None),
        }
    }

    pub fn end(
        self,
        host: &impl Host,
        state: Option<&Outgoing>,
        base: Option<(TaskId, &Outgoing)>,
    ) -> Result<(), Error> {
        let (submitter, mut blobs) = (&self.0.submitter, Vec::new());
        let mut stage = |payload| submitter.stage(host, payload, Digest::default, &mut blobs);
        let base = base.map(|(id, payload)| stage(payload).map(|value| (id, value))).transpose()?;
        let (captured, mut state) = (state.map(stage).transpose()?, submitter.exchange.open()?);
        let is_unrepeatable = state.session.inputs.is_capture_unrepeatable;
        let capture = captured.map(|state| Capture { state, base, is_unrepeatable });
        state.speak().end_capture(capture, blobs);
        Ok(())
    }

    /// Reads what the node has said, since a step that only computes never does.
    pub fn stage(self) -> Result<CaptureStage, Error> {
        let mut state = self.0.submitter.exchange.open()?;
        if state.session.capture_stage() == CaptureStage::UnderWay && !state.waiters.has_leader() {
            state.read();
        }
        Ok(state.session.capture_stage())
    }

    pub fn report_unfit(self, fit: Option<upwell_protocol::NodeId>) -> Result<(), Error> {
        let op = fit.map_or(Op::Unfit, Op::UnfitBut);
        self.0.submitter.exchange.open()?.speak().tell(self.0.submitter.contexts.get().step, op);
        Ok(())
    }

    /// Says that a savepoint has been loaded, and waits for the order to go on with its step. Any other gives `None`.
    pub fn await_resumed(self, host: &impl Host, step: TaskId, cursor: &[u8]) -> Result<Option<Run>, Error> {
        let submitter = &self.0.submitter;
        let Context { open_batches, input_stream, .. } = submitter.contexts.get();
        let mut state = submitter.exchange.open()?;
        state.session.inputs.resume_at(step, cursor).map_err(|_| Error::BadPayload)?;
        state.speak().report_restored();
        drop(state);
        let Order::Run(run, _) = Worker(self.0).next_order(host)? else { return Ok(None) };
        submitter.contexts.set(Context { open_batches, input_stream, ..submitter.contexts.get() });
        Ok((run.spec.id == step).then_some(run))
    }

    /// Ends the session's own thread, until [`Capturer::carry_on`] or [`Capturer::take_over`].
    fn stop_io_thread(self) -> Result<(), Error> {
        let exchange = &self.0.submitter.exchange;
        exchange.open()?.pool.is_suspended = true;
        super::affinity::unpin();
        exchange.alarm.ring_within(Default::default());
        let io_thread = self.0.io_thread.lock().take();
        io_thread.into_iter().for_each(|io_thread| _ = io_thread.join());
        Ok(())
    }

    pub fn carry_on(self) -> Result<(), Error> {
        let exchange = &self.0.submitter.exchange;
        exchange.lock()?.pool.is_suspended = false;
        *self.0.io_thread.lock() = Some(io_thread::spawn(exchange.clone(), None)?);
        Ok(())
    }

    /// Before an image is taken. No other thread may be using the session.
    pub fn suspend(self) -> Result<Holdings, Error> {
        self.stop_io_thread()?;
        Ok(self.holdings(&mut *self.0.submitter.exchange.open()?))
    }

    pub(super) fn holdings(self, state: &mut State) -> Holdings {
        let mut descriptors = vec![self.0.submitter.exchange.alarm.descriptor(), state.waiters.bell.descriptor()];
        state.former_memories.retain(|memory| memory.strong_count() > 0);
        descriptors.extend(state.former_memories.iter().filter_map(|it| it.upgrade()).flat_map(|it| it.descriptors()));
        let (connection, memory) = local(state);
        descriptors.extend(connection.descriptors());
        Holdings { refs: self.0.lease.all_refs(), descriptors, pins: memory.pin(), memory }
    }

    /// Before an image is restored, by a worker that has no step. Returns what [`Capturer::take_over`] is to be given.
    pub fn hand_over(self) -> Result<(Vec<u8>, [RawFd; 2]), Error> {
        self.stop_io_thread()?;
        self.0.submitter.exchange.open()?.flush();
        let state = self.0.submitter.exchange.wait(&Plain, Want::Written, None)?;
        let (connection, memory) = local(&state);
        let (welcome, identity) = (connection.welcome, state.session.identity());
        let handover = Handover { welcome, identity, held: self.0.lease.held(), lent: memory.owed() };
        Ok((codec::encode(&handover), memory.descriptors()))
    }

    /// Returns the connection that has been handed over, and what its lease holds that this process has no use for.
    pub(super) fn adopt(
        self,
        handover: &[u8],
        [socket, memory]: [OwnedFd; 2],
    ) -> Result<(Connection, Identity, Vec<ObjectId>), Error> {
        let Handover { welcome, identity, mut held, lent } = codec::decode(handover).map_err(|_| Error::BadPayload)?;
        let Session { submitter, lease, .. } = self.0;
        let alarm = &submitter.exchange.alarm;
        alarm.renew()?;
        crate::Clock::follow(welcome.boot);
        let mut connection = Connection::adopt(welcome, socket, memory, alarm)?;
        lent.into_iter().for_each(|blob| connection.outbox.push(&ClientFrame::Return(blob)));
        *submitter.caller.lock() = identity.caller;
        // The lease that held these has ended, and only the image has kept them since.
        lease.releases();
        let own: Set<_> = lease.held().into_iter().collect();
        held.retain(|id| !own.contains(id));
        Ok((connection, identity, held))
    }

    /// In the restored process.
    pub fn take_over(self, handover: &[u8], descriptors: [OwnedFd; 2]) -> Result<(), Error> {
        let (connection, identity, unwanted) = self.adopt(handover, descriptors)?;
        let Session { submitter, lease, .. } = self.0;
        let alarm = &submitter.exchange.alarm;
        let mut state = submitter.exchange.lock()?;
        let fresh = State::new(Role::Worker, connection, lease.clone(), alarm.clone(), Bell::new()?);
        let mut earlier = std::mem::replace(&mut *state, fresh);
        state.session.take_over(identity, &earlier.session);
        state.former_memories = [&earlier.former_memories[..], &[Arc::downgrade(&local(&earlier).1)]].concat();
        state.pool = earlier.pool.restored();
        state.waiters.inherit(&mut earlier.waiters);
        state.session.queue(None, Op::Hold(lease.held()));
        state.session.release(unwanted);
        state.flush();
        drop((state, earlier));
        self.carry_on()
    }
}

fn local(state: &State) -> (&Connection, Arc<Memory>) {
    let connection = state.connection.as_ref().expect("a worker's session ends with its connection");
    (connection, connection.memory.clone().expect("a worker is on its node's machine"))
}
