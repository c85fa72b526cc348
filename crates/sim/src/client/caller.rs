//! What the threads of one process share: its names, its request numbers and what it has yet to hear is saved.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::Serialize;
use upwell_protocol::session::{Op, Reply, Request};
use upwell_protocol::{Blob, Body, CallerId, Digest, Map, ObjectId, TaskId, Value, codec};
use upwell_scheduler::{News, Nursery};

use super::hotline::End;
use super::pipe::{Pipe, Upload};
use crate::context::Context;
use crate::hotline::{Calling, Signal};
use crate::oracle::Promise;
use crate::workload::{BLOB_BYTES, Datum, FunctionId, digest_of};

pub struct Caller {
    pub id: CallerId,
    /// `None` while a driver is between sessions.
    pub pipe: Option<Pipe>,
    pub nursery: Nursery,
    /// Held on the lease until their step ends.
    pub receipts: Vec<ObjectId>,
    position: u64,
    number: u64,
    code: Map<usize, ObjectId>,
    /// Blobs that the next request names.
    attachments: Vec<Upload>,
    /// Logged requests, each after its blobs.
    unsaved: VecDeque<(Request, Vec<Upload>)>,
    /// The latest logged request that is known to be saved.
    confirmed: u64,
    /// The latest request of any kind that is known to be mirrored.
    pub mirrored_through: u64,
    /// How often its shard had lost its tail when the session began.
    tails_lost: usize,
    pub calling: Option<Calling<End>>,
    /// The last request that had blobs, until an actor has allowed for it.
    pub last_with_blobs: Option<u64>,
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
    pub fn new(id: CallerId, pipe: Pipe, cx: &Context) -> Self {
        let (position, number, code, attachments, unsaved, confirmed) = Default::default();
        let (pipe, mirrored_through, calling, last_with_blobs) = (Some(pipe), 0, None, None);
        Caller {
            id,
            pipe,
            nursery: Nursery::new(submission_digest),
            receipts: Vec::new(),
            position,
            number,
            code,
            attachments,
            unsaved,
            confirmed,
            mirrored_through,
            tails_lost: cx.oracle.power_cuts.tails_lost_by(id.shard),
            calling,
            last_with_blobs,
        }
    }

    pub fn name(&mut self) -> TaskId {
        self.position += 1;
        TaskId { caller: self.id, position: self.position - 1 }
    }

    /// The value must be named by the next request.
    pub fn pack(&mut self, meaning: &impl Serialize, refs: Vec<ObjectId>, large: bool, cx: &Context) -> Value {
        if !large {
            return Value { body: Body::Inline(padded(meaning, cx)), refs, is_error: false };
        }
        let bytes = Bytes::from(codec::encode(meaning));
        let blob = Blob { id: self.name().blob(), size_bytes: BLOB_BYTES, digest: digest_of(&bytes), rebuild_us: 0 };
        self.attachments.push(Upload::Blob(blob.id, bytes));
        Value { body: Body::Blob(blob), refs, is_error: false }
    }

    /// Each process puts a function's code the first time that it submits it.
    pub fn code(&mut self, function: FunctionId, cx: &mut Context) -> ObjectId {
        if let Some(object) = self.code.get(&function.0) {
            return *object;
        }
        let (id, datum) = (self.name(), Datum { number: function.0 as u64, inner: None });
        let value = Value::inline(codec::encode(&datum));
        cx.oracle.put(id, None, 0, Digest::default(), datum);
        self.send(None, Op::Put { id, value, digest: Digest::default(), is_code: true }, cx);
        self.code.insert(function.0, id.result(0));
        id.result(0)
    }

    pub fn release_receipts(&mut self, step: TaskId, cx: &mut Context) {
        let objects: Vec<_> = self.receipts.extract_if(.., |receipt| receipt.task == step).collect();
        if !objects.is_empty() {
            self.send(None, Op::Release(objects), cx);
        }
    }

    pub fn release_code(&mut self, cx: &mut Context) {
        let objects: Vec<_> = self.code.drain().map(|(_, object)| object).collect();
        if !objects.is_empty() {
            self.send(None, Op::Release(objects), cx);
        }
    }

    /// Returns the request's number.
    pub fn send(&mut self, within: Option<TaskId>, op: Op, cx: &mut Context) -> u64 {
        self.request(within, false, op, cx)
    }

    /// The same, and the node will say when it is saved.
    pub fn confirm(&mut self, within: Option<TaskId>, op: Op, cx: &mut Context) -> u64 {
        self.request(within, true, op, cx)
    }

    pub fn request(&mut self, within: Option<TaskId>, confirm: bool, mut op: Op, cx: &mut Context) -> u64 {
        let (news, attachments) = (self.nursery.precede(within, &mut op), std::mem::take(&mut self.attachments));
        self.tell(news, cx);
        self.write(within, confirm, op, attachments, cx)
    }

    pub fn tell(&mut self, news: News, cx: &mut Context) {
        news.into_iter().for_each(|(within, op)| _ = self.write(Some(within), false, op, Vec::new(), cx));
    }

    fn write(
        &mut self,
        within: Option<TaskId>,
        confirm: bool,
        op: Op,
        attachments: Vec<Upload>,
        cx: &mut Context,
    ) -> u64 {
        self.number += 1;
        if !attachments.is_empty() {
            self.last_with_blobs = Some(self.number);
        }
        self.hang_up_if(|calling| !attachments.is_empty() || !calling.outlasts(within, &op), cx);
        let request = Request { number: self.number, within, confirm, op };
        if request.op.is_logged() {
            self.unsaved.push_back((request.clone(), attachments.clone()));
        }
        if let Some(pipe) = &mut self.pipe {
            attachments
                .into_iter()
                .chain([Upload::Request(Box::new(request))])
                .for_each(|upload| pipe.send(upload, cx));
        }
        self.number
    }

    /// Sends a submission of a step that need not wait for it, by the step's hotline if that can carry it.
    pub fn propose(&mut self, within: Option<TaskId>, op: Op, cx: &mut Context) {
        let (confirm, spec, digest) = match (&self.calling, op) {
            (Some(calling), Op::Submit { spec, digest, .. }) if calling.can_carry(within, &spec, cx.now()) => {
                (calling.leash.must_confirm_next(), spec, digest)
            }
            (_, op) => {
                self.send(within, op, cx);
                return;
            }
        };
        if let Some(pipe) = &mut self.pipe {
            pipe.use_tray(cx);
        }
        let number = self.request(within, confirm, Op::Direct { spec: spec.clone(), digest }, cx);
        let calling = self.calling.as_mut().expect("a hotline outlasts its own calls");
        let call = calling.call(spec, cx.now());
        calling.end.send(call, cx);
        if calling.leash.note_call(number).is_some_and(|overdue| overdue > self.mirrored_through) {
            self.confirm(None, Op::Flush, cx);
        }
    }

    pub fn hang_up_if(&mut self, is_over: impl FnOnce(&Calling<End>) -> bool, cx: &mut Context) {
        if let Some(mut calling) = self.calling.take_if(|calling| is_over(calling)) {
            calling.end.send(Signal::HungUp, cx);
        }
    }

    pub fn hear_confirmation(&mut self, reply: &Reply, cx: &mut Context) {
        match *reply {
            Reply::Mirrored(number) => self.mirrored(number, cx),
            Reply::Saved(number) => self.saved(number, cx),
            _ => {}
        }
    }

    fn mirrored(&mut self, number: u64, cx: &mut Context) {
        let before = self.mirrored_through;
        self.mirrored_through = before.max(number);
        let news = before + 1..=self.mirrored_for_sure(cx);
        for (request, _) in self.unsaved.iter().filter(|(request, _)| news.contains(&request.number)) {
            if let Op::Submit { spec, .. } = &request.op {
                cx.oracle.mirrored(spec.id);
            }
        }
    }

    /// Nothing, if the shard has lost its tail since the session began.
    pub fn mirrored_for_sure(&self, cx: &Context) -> u64 {
        if self.tails_lost == cx.oracle.power_cuts.tails_lost_by(self.id.shard) { self.mirrored_through } else { 0 }
    }

    fn saved(&mut self, number: u64, cx: &mut Context) {
        self.mirrored_through = self.mirrored_through.max(number);
        if number > self.number {
            cx.oracle.flag(Promise::Contract, format!("{:?} was told that unsent request {number} is saved", self.id));
        }
        while let Some((request, _)) = self.unsaved.pop_front_if(|(request, _)| request.number <= number) {
            self.confirmed = request.number;
            match request.op {
                Op::Submit { spec, .. } => cx.oracle.saved(spec.id),
                Op::Pin(object) => cx.oracle.notebook.write(object, true, cx.agenda.now()),
                _ => {}
            }
        }
    }

    /// The request was answered from a history, so it made nothing.
    pub fn withdraw(&mut self, number: u64) {
        self.unsaved.retain(|(request, _)| request.number != number);
    }

    /// Whether nothing that may have made or held this object is in doubt, but for requests up to `trusted`.
    pub fn is_sure_of(&self, object: ObjectId, trusted: u64) -> bool {
        !self.unsaved.iter().filter(|(request, _)| request.number > trusted).any(|(request, _)| match &request.op {
            Op::Submit { spec, .. } => spec.id == object.task,
            Op::Put { id, .. } => *id == object.task,
            Op::Hold(objects) => objects.contains(&object),
            _ => false,
        })
    }

    /// The tasks whose cancellations may not have been saved.
    pub fn doubtful_cancels(&self) -> impl Iterator<Item = TaskId> {
        self.unsaved
            .iter()
            .filter_map(|(request, _)| if let Op::Cancel(it) = &request.op { Some(it.task) } else { None })
    }

    pub fn resume(&mut self, mut pipe: Pipe, applied: u64, cx: &mut Context) {
        if applied < self.confirmed {
            let (id, confirmed) = (self.id, self.confirmed);
            cx.oracle.flag(Promise::NeverDropped, format!("{id:?} had {confirmed} saved, but only {applied} are left"));
        }
        if let Some((request, _)) = self.unsaved.iter().find(|(request, _)| request.number > applied)
            && request.number <= self.mirrored_for_sure(cx)
        {
            let (id, number) = (self.id, request.number);
            cx.oracle.flag(Promise::NeverDropped, format!("{id:?} had {number} mirrored, but only {applied} are left"));
        }
        self.mirrored_through = self.mirrored_through.min(applied);
        self.tails_lost = cx.oracle.power_cuts.tails_lost_by(self.id.shard);
        for (request, attachments) in self.unsaved.iter().filter(|(request, _)| request.number > applied) {
            let uploads = attachments.iter().cloned().chain([Upload::Request(Box::new(request.clone()))]);
            uploads.for_each(|upload| pipe.send(upload, cx));
        }
        self.pipe = Some(pipe);
        self.confirm(None, Op::Flush, cx);
    }
}
