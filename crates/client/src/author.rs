//! Makes new things: names them, gets their bytes to the node, and waits as long as the promises require.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;
use std::{io, thread};

use bytes::Bytes;
use upwell_protocol::session::Op;
use upwell_protocol::{Blob, Body, CallerId, Digest, INLINE_LIMIT_BYTES, TaskId, Value};

use crate::hotline::calling;
use crate::ledger::Answer;
use crate::state::{Allocation, Role, Staged};
use crate::threads::context::{Context, Contexts};
use crate::threads::exchange::{Exchange, Locked};
use crate::threads::waiters::Want;
use crate::transport::memory::Memory;
use crate::values::payload::ERROR_TAG;
use crate::worker::work::Step;
use crate::{Error, Host, Outgoing};

/// Hashing more than this takes long enough to let the host's other threads run.
const LONG_HASH_BYTES: usize = 1 << 20;
/// Copying more than this takes long enough to be worth a thread.
const LONG_COPY_BYTES: usize = 2 << 20;

/// On whose behalf something is made, and whether its maker needs to know that it is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The user will see its ID.
    Shown,
    /// It is part of a submission that follows it in the log.
    Argument,
    /// As an argument, but it outlives the current step.
    Code,
}

/// What a submission inherits from whoever makes it.
#[derive(Clone, Copy, Debug)]
pub struct Program {
    pub driver: CallerId,
    pub runs_ahead: bool,
}

pub struct Author {
    pub exchange: Arc<Exchange>,
    pub contexts: Contexts,
    pub caller: CallerId,
    pub role: Role,
    pub saves: bool,
    pub positions: AtomicU64,
}

/// A new thing's ID, and how far it has got.
#[derive(Clone, Copy, Debug)]
pub struct Made {
    pub id: TaskId,
    pub step: Option<TaskId>,
    pub number: u64,
    pub needs_save: bool,
}

impl Author {
    pub fn next_id(&self) -> TaskId {
        TaskId { caller: self.caller, position: self.positions.fetch_add(1, Relaxed) }
    }

    /// The step whose history the calling thread's requests enter.
    pub fn step(&self, state: &Locked) -> Option<Step> {
        state.work.recorded_step(self.contexts.get().step)
    }

    /// Only a step is ever replayed, so a driver's digests would never be compared.
    pub fn digest(&self, host: &impl Host, payload: &Outgoing) -> Digest {
        match self.role {
            Role::Worker if payload.size_bytes() > LONG_HASH_BYTES => host.block(|| payload.digest()),
            Role::Worker => payload.digest(),
            Role::BoundDriver | Role::RoamingDriver => Digest::default(),
        }
    }

    /// Turns a payload into a value. If that is a blob, it is added to `blobs`, which go with the request.
    pub fn stage(
        &self,
        host: &impl Host,
        payload: &Outgoing,
        digest: impl FnOnce() -> Digest,
        blobs: &mut Vec<Staged>,
    ) -> Result<Value, Error> {
        let (size_bytes, refs, is_error) = (payload.size_bytes(), payload.distinct_refs(), payload.tag == ERROR_TAG);
        if size_bytes <= INLINE_LIMIT_BYTES {
            return Ok(Value { body: Body::Inline(payload.to_bytes()), refs, is_error });
        }
        let blob = Blob { id: self.next_id().blob(), size_bytes: size_bytes as u64, digest: digest(), rebuild_us: 0 };
        let memory = self.exchange.open()?.allocate(blob.id, blob.size_bytes);
        let waited = self.exchange.wait(host, Want::Allocation(blob.id), None).map(drop);
        let allocation = self.exchange.lock()?.allocations.remove(&blob.id);
        waited?;
        blobs.push(host.block(|| {
            let (Some(memory), Some(Allocation::Granted { offset })) = (memory, allocation) else {
                return Ok(Staged { id: blob.id, placed_in: None, bytes: Some(payload.to_bytes()) });
            };
            // A node may reuse the room before the blob is saved, so only a copy is sure to be there to send again.
            let must_keep = self.role == Role::RoamingDriver;
            let (bytes, placed_in) =
                (payload.with_pieces(|pieces| place(&memory, offset, pieces, must_keep))?, Some(memory));
            Ok::<_, Error>(Staged { id: blob.id, placed_in, bytes })
        })?);
        Ok(Value { body: Body::Blob(blob), refs, is_error })
    }

    /// Sends a submission or a put, and learns its true ID. The caller takes its refs, and then calls
    /// [`Author::settle`], so that they are released if that wait is interrupted.
    pub fn make(
        &self,
        host: &impl Host,
        purpose: Purpose,
        blobs: Vec<Staged>,
        op: impl FnOnce(TaskId, Program) -> Op,
    ) -> Result<Made, Error> {
        let context = self.contexts.get();
        let mut state = self.exchange.open()?;
        if !state.has_room() {
            if let Some(number) = state.ledger.last_unsaved() {
                state.ask_confirmation(number);
            }
            drop(state);
            state = self.exchange.wait(host, Want::Room, None)?;
        }
        let step = if purpose == Purpose::Code { None } else { state.speak_for(context) };
        let program = state.work.program_of(step.or(state.work.acting_for(context.step)), self.caller);
        let is_excused = program.runs_ahead || step.is_some_and(|step| step.implied);
        let needs_save = self.saves && purpose == Purpose::Shown && !is_excused;
        let replaying = step.filter(|step| step.replaying);
        let confirm = needs_save && replaying.is_none() && context.open_batches == 0;

        let id = self.next_id();
        let within = step.map(|step| step.id);
        let op = op(id, program);
        let unhindered = within.filter(|_| !needs_save && replaying.is_none());
        if let Some(number) = unhindered.and_then(|task| calling::call(&mut state, task, &op)) {
            return Ok(Made { id, step: within, number, needs_save });
        }
        let number = state.send(within, confirm, op, blobs);
        let made = Made { id, step: within, number, needs_save };
        let Some(step) = replaying else {
            // A thread that is about to wait writes then, once it has let go of the host's lock.
            if !confirm {
                state.write_soon();
            }
            return Ok(made);
        };
        let ticket = state.ledger.expect_identity(number, step.id);
        drop(state);
        match self.exchange.answer(host, ticket, None)? {
            Some(Answer::Identity(Some(id))) => Ok(Made { id, needs_save: false, ..made }),
            _ => Ok(made),
        }
    }

    /// Waits for the save, or leaves that to the end of the batch.
    pub fn settle(&self, host: &impl Host, made: &Made) -> Result<(), Error> {
        if !made.needs_save {
            return Ok(());
        }
        let context = self.contexts.get();
        if context.open_batches > 0 {
            self.contexts.set(Context { owed: Some(*made), ..context });
            return Ok(());
        }
        let since = Instant::now();
        self.await_acceptance(host, made)?;
        self.exchange.lock().map(|mut state| state.note_lone_save(since))
    }

    /// Waits for as much as the cluster's durability asks of a submission.
    pub fn await_save(&self, host: &impl Host, made: &Made) -> Result<(), Error> {
        self.await_mark(host, made, Want::Mirrored)
    }

    pub fn await_mark(
        &self,
        host: &impl Host,
        &Made { id, step, number, .. }: &Made,
        mark: fn(u64) -> Want,
    ) -> Result<(), Error> {
        self.exchange.lock()?.ask_confirmation(number);
        let mut state = self.exchange.wait(host, mark(number), None).map_err(|error| match error {
            Error::Ended(ending) => Error::OutcomeUnknown { id: id.result(0), ending },
            error => error,
        })?;
        if let Some(step) = step {
            state.work.confirm(step);
        }
        Ok(())
    }

    /// Waits for the save, and fails if what was made was refused.
    pub fn await_acceptance(&self, host: &impl Host, made: &Made) -> Result<(), Error> {
        self.await_save(host, made)?;
        self.check_acceptance(made.id)
    }

    /// For what is known to be saved.
    pub fn check_acceptance(&self, id: TaskId) -> Result<(), Error> {
        self.exchange.lock()?.ledger.refusal_of(id).map_or(Ok(()), |failure| Err(Error::Refused(failure)))
    }
}

/// Writes a blob to the shared memory. Returns a copy of its own if it `must_keep` one.
fn place(memory: &Memory, offset: u64, pieces: &[&[u8]], must_keep: bool) -> io::Result<Option<Bytes>> {
    let copy = || Bytes::from(pieces.concat());
    let is_long = must_keep && pieces.iter().map(|piece| piece.len()).sum::<usize>() > LONG_COPY_BYTES;
    thread::scope(|scope| {
        let helper = is_long.then(|| thread::Builder::new().spawn_scoped(scope, copy).ok()).flatten();
        memory.write(offset, pieces)?;
        Ok(must_keep.then(|| helper.and_then(|helper| helper.join().ok()).unwrap_or_else(copy)))
    })
}
