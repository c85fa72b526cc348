//! What the threads of one process share: its session, and the wires that this is driven with.

use std::collections::BTreeSet;
use std::mem;

use bytes::Bytes;
use serde::Serialize;
use upwell_protocol::session::{Op, PutKind};
use upwell_protocol::{Blob, Body, CallerId, Digest, Duration, Map, ObjectId, TaskId, Time, Value, codec, earliest};
use upwell_session::{Fault, Hint, Output, Purpose, Role, Session, Staged, Urgency};

use super::output_gate::OutputGate;
use super::pipe::{Delivery, Pipe, Upload};
use super::wiretap::Wiretap;
use crate::context::Context;
use crate::oracle::Promise;
use crate::workload::{BLOB_BYTES, Datum, FunctionId, digest_of};

/// How long a write that has been put off waits. A crash meanwhile loses it.
const WRITE_DELAY: Duration = Duration::from_micros(200);
/// How often a write that may be put off is.
const COALESCE_PERCENT: usize = 30;

#[derive(Clone)]
pub struct Caller {
    pub session: Session,
    /// `None` while a driver is between sessions.
    pub pipe: Option<Pipe>,
    pub wiretap: Wiretap,
    pub gate: OutputGate,
    /// The last that an actor has left for it.
    pub hint: Option<(ObjectId, Hint)>,
    /// Held on the lease until their step ends.
    pub receipts: Vec<ObjectId>,
    /// The steps whose cancellations their threads have yet to hear of.
    pub interrupted: Vec<TaskId>,
    code: Map<usize, ObjectId>,
    /// Blobs that the next request names.
    attachments: Vec<Staged>,
    write_by: Option<Time>,
}

pub fn padded(meaning: &impl Serialize, cx: &Context) -> Bytes {
    let mut bytes = codec::encode(meaning);
    bytes.resize(bytes.len().max(cx.library.padding_bytes), b'.');
    bytes.into()
}

pub fn submission_digest(seed: Digest, args: &[u8]) -> Digest {
    digest_of(&(seed, args))
}

impl Caller {
    pub fn new(id: CallerId, role: Role, saves: bool, pipe: Pipe, cx: &Context) -> Self {
        let (gate, receipts, interrupted, code, attachments, write_by) = Default::default();
        let (session, pipe, wiretap) = (Session::new(id, role, saves), Some(pipe), Wiretap::new(id, cx));
        Caller { session, pipe, wiretap, gate, hint: None, receipts, interrupted, code, attachments, write_by }
    }

    /// The value must be named by a request that is given [`Caller::take_blobs`].
    pub fn pack(&mut self, meaning: &impl Serialize, refs: Vec<ObjectId>, large: bool, cx: &Context) -> Value {
        if !large {
            return Value { body: Body::Inline(padded(meaning, cx)), refs, is_error: false };
        }
        let (id, bytes) = (self.session.next_id().blob(), Bytes::from(codec::encode(meaning)));
        let blob = Blob { id, size_bytes: BLOB_BYTES, digest: digest_of(&bytes), rebuild_us: 0 };
        self.attachments.push(Staged { id, placed_in: None, bytes: Some(bytes) });
        Value { body: Body::Blob(blob), refs, is_error: false }
    }

    pub fn take_blobs(&mut self) -> Vec<Staged> {
        mem::take(&mut self.attachments)
    }

    /// Each process puts a function's code the first time that it submits it.
    pub fn code(&mut self, function: FunctionId, cx: &mut Context) -> ObjectId {
        *self.code.entry(function.0).or_insert_with(|| {
            let (id, datum) = (self.session.next_id(), Datum { number: function.0 as u64, inner: None });
            let (value, digest) = (Value::inline(codec::encode(&datum)), Digest::default());
            cx.oracle.put(id, None, 0, digest, datum);
            let put = Op::Put { id, value, digest, kind: PutKind::Code };
            self.session.propose(Default::default(), Purpose::Code, put, Vec::new());
            id.result(0)
        })
    }

    pub fn release(&mut self, objects: Vec<ObjectId>) {
        if !objects.is_empty() {
            self.session.release(objects);
            self.session.write(Urgency::Soon);
        }
    }

    /// All that its lease holds, in a fixed order.
    pub fn held(&self) -> impl Iterator<Item = ObjectId> {
        self.code.values().chain(&self.receipts).copied().collect::<BTreeSet<_>>().into_iter()
    }

    /// For a process that has been restored in the other's place.
    pub fn take_wires(&mut self, other: &mut Caller) {
        (self.pipe, self.wiretap, self.write_by) = (other.pipe.take(), other.wiretap.clone(), None);
    }

    pub fn release_receipts(&mut self, step: TaskId) {
        let objects = self.receipts.extract_if(.., |receipt| receipt.task == step).collect();
        self.release(objects);
    }

    pub fn release_code(&mut self, cx: &mut Context) {
        self.session.release(self.code.drain().map(|(_, object)| object).collect());
        self.flush(cx);
    }

    pub fn hear(&mut self, delivery: Delivery, cx: &mut Context) -> Result<(), Fault> {
        self.wiretap.note_reply(&delivery.reply, cx);
        self.gate.hear(&delivery.reply, cx);
        let values = delivery.reply.values().map(|value| delivery.unpack(value, &mut cx.oracle)).collect();
        self.session.handle_reply(cx.now(), delivery.reply, values).inspect_err(|it| self.judge(it, cx))?;
        self.carry_out(cx);
        Ok(())
    }

    pub fn resume(&mut self, pipe: Pipe, applied: u64, cx: &mut Context) -> Result<(), Fault> {
        self.wiretap.note_return(applied, cx);
        self.pipe = Some(pipe);
        self.session.handle_reconnected(cx.now(), applied).inspect_err(|fault| self.judge(fault, cx))
    }

    /// A process that gives up is excused the rest of its work, so it may do so only when its node says so.
    fn judge(&self, fault: &Fault, cx: &mut Context) {
        if !matches!(fault, Fault::Terminated(_)) {
            cx.oracle.flag(Promise::Contract, format!("{:?} gave up by itself: {fault:?}", self.session.caller));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.session.deadline(), self.write_by])
    }

    pub fn handle_timeout(&mut self, cx: &mut Context) {
        self.session.handle_timeout(cx.now());
        if self.write_by.is_some_and(|at| at <= cx.now()) {
            self.flush(cx);
        }
    }

    /// As a thread does before it sleeps.
    pub fn flush(&mut self, cx: &mut Context) {
        self.session.write(Urgency::Now);
        self.carry_out(cx);
    }

    pub fn carry_out(&mut self, cx: &mut Context) {
        while let Some(output) = self.session.poll_output() {
            match output {
                Output::Request(request, blobs) => {
                    self.wiretap.note_request(&request, self.session.role);
                    let blobs = blobs.into_iter().map(|it| Upload::Blob(it.id, it.bytes.expect("none is placed")));
                    if let Some(pipe) = &mut self.pipe {
                        pipe.queue(blobs.chain([Upload::Request(request.into())]));
                    }
                }
                Output::Write(urgency) => self.write(urgency, cx),
                Output::Interrupt(step) => self.interrupted.push(step),
                Output::OfferEviction(read) => self.session.tell(None, Op::AcceptEviction(read)),
                // A simulated process and its node hear all that arrives, at once.
                Output::Read | Output::Carrier { .. } | Output::Warned => {}
            }
        }
    }

    fn write(&mut self, urgency: Urgency, cx: &mut Context) {
        let Some(pipe) = self.pipe.as_mut().filter(|pipe| pipe.has_unwritten()) else {
            self.write_by = None;
            return;
        };
        let is_put_off = match urgency {
            Urgency::Now => false,
            Urgency::Soon => cx.rng.percent(COALESCE_PERCENT),
        };
        if is_put_off {
            self.write_by.get_or_insert(cx.now() + WRITE_DELAY);
            return;
        }
        pipe.flush(cx);
        self.write_by = None;
    }
}
