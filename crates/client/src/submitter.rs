//! Makes new things: gets their bytes to the node, and waits for as long as the state machine says.

use std::sync::Arc;

use bytes::Bytes;
use upwell_link::frame::CHUNK_BYTES;
use upwell_protocol::session::Op;
use upwell_protocol::{Blob, Body, CallerId, Digest, INLINE_LIMIT_BYTES, TaskId, Value};
use upwell_session::{Confirmation, Made, Program, Purpose, Role, Staged};

use crate::Mutex;
use crate::state::Allocation;
use crate::threads::context::{self, Contexts};
use crate::threads::exchange::Exchange;
use crate::threads::waiters::Want;
use crate::values::filling;
use crate::values::payload::ERROR_TAG;
use crate::{Error, Host, Outgoing};

/// A worker makes no copy of a larger blob for which there is no shared memory. It never has to send one again.
const STREAMED_BYTES: usize = 8 << 20;

/// Hashing more than this takes long enough to let the host's other threads run.
const LONG_HASH_BYTES: usize = 1 << 20;

pub struct Submitter {
    pub exchange: Arc<Exchange>,
    pub contexts: Contexts,
    /// A restored process has another.
    pub caller: Mutex<CallerId>,
    pub role: Role,
    pub saves: bool,
}

impl Submitter {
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
        self.stage_within(INLINE_LIMIT_BYTES, host, payload, digest, blobs)
    }

    /// The same, for a payload that may be inline only up to this size.
    pub fn stage_within(
        &self,
        inline_limit_bytes: usize,
        host: &impl Host,
        payload: &Outgoing,
        digest: impl FnOnce() -> Digest,
        blobs: &mut Vec<Staged>,
    ) -> Result<Value, Error> {
        let (size_bytes, refs, is_error) = (payload.size_bytes(), payload.distinct_refs(), payload.tag == ERROR_TAG);
        if size_bytes <= inline_limit_bytes {
            return Ok(Value { body: Body::Inline(payload.to_bytes()), refs, is_error });
        }
        let (digest, mut state) = (digest(), self.exchange.open()?);
        let blob = Blob { id: state.session.next_id().blob(), size_bytes: size_bytes as u64, digest, rebuild_us: 0 };
        let memory = state.allocate(blob.id, blob.size_bytes);
        drop(state);
        let waited = self.exchange.wait(host, Want::Allocation(blob.id), None).map(drop);
        let mut state = self.exchange.lock()?;
        let allocation = state.allocations.remove(&blob.id);
        state.staged.retain(|staged| waited.is_ok() || *staged != blob.id);
        drop(state);
        waited?;
        let is_granted = matches!(allocation, Some(Allocation::Granted { .. }));
        if !is_granted && self.role == Role::Worker && size_bytes > STREAMED_BYTES {
            let rest = self.send_all_but_the_end(host, blob, payload);
            self.exchange.lock()?.staged.retain(|staged| rest.is_ok() || *staged != blob.id);
            blobs.push(Staged { id: blob.id, placed_in: None, bytes: Some(rest?) });
            return Ok(Value { body: Body::Blob(blob), refs, is_error });
        }
        blobs.push(host.block(|| {
            let (Some((memory, connection)), Some(Allocation::Granted { offset })) = (memory, allocation) else {
                return Ok(Staged { id: blob.id, placed_in: None, bytes: Some(payload.to_bytes()) });
            };
            let bytes = payload.with_pieces(|pieces| filling::fill(&memory, offset, pieces, self.role))?;
            Ok::<_, Error>(Staged { id: blob.id, placed_in: Some(connection), bytes })
        })?);
        Ok(Value { body: Body::Blob(blob), refs, is_error })
    }

    /// As fast as the node reads it. Returns the end, which goes with the request, or else the blob would be swept
    /// away.
    fn send_all_but_the_end(&self, host: &impl Host, blob: Blob, payload: &Outgoing) -> Result<Bytes, Error> {
        payload.with_pieces(|pieces| {
            let mut parts = pieces.iter().flat_map(|piece| piece.chunks(CHUNK_BYTES)).map(Bytes::copy_from_slice);
            let end = parts.next_back().unwrap_or_default();
            for part in parts {
                let mut state = self.exchange.wait(host, Want::Written, None)?;
                state.connection.iter_mut().for_each(|connection| connection.outbox.push_part(blob, part.clone()));
                state.flush();
            }
            Ok(end)
        })
    }

    /// Sends a submission or a put, and learns its true ID. The caller takes its refs, and then calls
    /// [`Submitter::settle`], so that they are released if that wait is interrupted.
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
            state.session.confirm_unsaved();
            drop(state);
            state = self.exchange.wait(host, Want::Room, None)?;
        }
        let session = state.speak();
        session.set_exposed(crate::lead::is_exposed());
        let op = op(session.next_id(), session.program_for(context));
        // A confirmation would be taken to cover the requests that it has overtaken.
        let purpose = match purpose {
            Purpose::Shown if session.is_gated() && context::is_checkpointing() => Purpose::Argument,
            purpose => purpose,
        };
        let call = if let Op::Submit { spec, .. } = &op { Some(spec.id).zip(spec.callee()) } else { None };
        let proposal = session.propose(context, purpose, op, blobs);
        if let Some((id, actor)) = call.filter(|_| self.role == Role::Worker) {
            state.pool.affinity.handle_call(id, actor);
        }
        proposal.known().map_or_else(|| self.exchange.drive(host, state, proposal), Ok)
    }

    /// Waits for the save, or leaves that to the end of the batch.
    pub fn settle(&self, host: &impl Host, made: Made) -> Result<(), Error> {
        let mut context = self.contexts.get();
        let confirmation = context.settle(made);
        if made.needs_save && confirmation.is_none() {
            self.contexts.set(context);
        }
        self.confirm(host, confirmation)
    }

    pub fn confirm(&self, host: &impl Host, confirmation: Option<Confirmation>) -> Result<(), Error> {
        let Some(confirmation) = confirmation else { return Ok(()) };
        let id = confirmation.made.id.result(0);
        match self.exchange.drive(host, self.exchange.lock()?, confirmation) {
            Err(Error::Ended(ending)) => Err(Error::OutcomeUnknown { id, ending }),
            outcome => outcome?.map_err(Error::Refused),
        }
    }
}
