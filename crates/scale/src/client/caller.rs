//! What the threads of one process share: its names, its request numbers, its clock, its kept children and its socket.

use upwell_protocol::session::{Op, Request};
use upwell_protocol::{
    ActorOptions, Blob, Body, CallerId, Demand, Digest, Duration, INLINE_LIMIT_BYTES, Kind, Map, Name, ObjectId,
    Resources, SessionId, Spec, TaskId, Time, Value, codec,
};
use upwell_scheduler::Nursery;
use upwell_sim::hotline::{Calling, Signal};
use xxhash_rust::xxh3::xxh3_128;

use super::{Content, Datum, End, Order, Upload};
use crate::costs::micros;
use crate::machine::{Context, Event};
use crate::meter::Count;
use crate::programs::{Function, Role};

const MAX_RETRIES: u32 = 3;
/// About what a few small arguments come to when they are pickled.
const ARGUMENT_BYTES: usize = 48;

pub struct Caller {
    /// From the welcome on.
    pub id: CallerId,
    pub session: SessionId,
    /// How far the process has got. It runs ahead of the machine's clock while it has no need to wait.
    pub clock: Time,
    pub calling: Option<Calling<End>>,
    pub nursery: Nursery,
    /// The last request that is known to be saved.
    pub saved: u64,
    /// The last request that had a blob, until an actor has allowed for it.
    pub last_with_blob: Option<u64>,
    core: usize,
    position: u64,
    number: u64,
    code: Map<&'static str, ObjectId>,
    unsent: Vec<Upload>,
}

pub fn digest_of(bytes: &[u8]) -> Digest {
    Digest(xxh3_128(bytes).to_le_bytes())
}

impl Caller {
    pub fn new(session: SessionId) -> Self {
        let id = CallerId { shard: Default::default(), epoch: Default::default(), serial: 0 };
        let (clock, calling, saved, last_with_blob, core, position, number, code, unsent) = Default::default();
        let nursery = Nursery::new(|_, args| digest_of(args));
        Caller { id, session, clock, calling, nursery, saved, last_with_blob, core, position, number, code, unsent }
    }

    pub fn wake(&mut self, cx: &mut Context) {
        if self.clock < cx.agenda.now() {
            self.clock = cx.agenda.now();
            self.spend(cx.shape.costs.wake_us, cx);
        }
    }

    pub fn spend(&mut self, us: f64, cx: &mut Context) {
        self.clock = self.book_core(micros(us), cx);
    }

    /// When work that begins now will end, the wait for a core included.
    pub fn book_core(&mut self, length: Duration, cx: &mut Context) -> Time {
        cx.meter.add(Count::CoreUs, length.as_micros() as u64);
        cx.host.cores.run(&mut self.core, self.clock, length)
    }

    pub fn name(&mut self) -> TaskId {
        self.position += 1;
        TaskId { caller: self.id, position: self.position - 1 }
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
        self.spend(cx.shape.costs.python_us, cx);
        let has_blob = self.last_with_blob == Some(self.number + 1);
        for (step, news) in self.nursery.precede(within, &mut op) {
            self.queue(Some(step), false, news, cx);
        }
        if has_blob {
            self.last_with_blob = Some(self.number + 1);
        }
        self.queue(within, confirm, op, cx)
    }

    fn queue(&mut self, within: Option<TaskId>, confirm: bool, op: Op, cx: &mut Context) -> u64 {
        cx.meter.add(Count::Submissions, matches!(op, Op::Submit { .. } | Op::Direct { .. }).into());
        self.number += 1;
        let has_blob = self.last_with_blob == Some(self.number);
        if let Some(calling) = self.calling.take_if(|calling| has_blob || !calling.outlasts(within, &op)) {
            calling.end.send(self.clock, Signal::HungUp, cx);
        }
        self.unsent.push(Upload::Request(Request { number: self.number, within, confirm, op }));
        self.number
    }

    /// As [`Caller::request`], but the node is not woken for it.
    pub fn leave(&mut self, within: Option<TaskId>, confirm: bool, op: Op, cx: &mut Context) -> u64 {
        self.write(cx);
        let number = self.request(within, confirm, op, cx);
        cx.agenda.add(self.clock, Event::InTray(self.session, std::mem::take(&mut self.unsent)));
        number
    }

    pub fn write(&mut self, cx: &mut Context) {
        if !self.unsent.is_empty() {
            cx.agenda.add(self.clock, Event::FromClient(self.session, std::mem::take(&mut self.unsent)));
        }
    }

    /// The value must be named by the next request.
    pub fn pack(&mut self, Datum { word, size_bytes, refs }: Datum, cx: &mut Context) -> Value {
        let mut bytes = word.to_le_bytes().to_vec();
        if size_bytes <= INLINE_LIMIT_BYTES as u64 {
            bytes.resize(bytes.len().max(size_bytes as usize), 0);
            return Value { body: Body::Inline(bytes.into()), refs, is_error: false };
        }
        self.spend(cx.shape.costs.handling_us(size_bytes), cx);
        let blob = Blob { id: self.name().blob(), size_bytes, digest: digest_of(&bytes), rebuild_us: 0 };
        self.last_with_blob = Some(self.number + 1);
        self.unsent.push(Upload::Blob(blob.id, Content { word, size_bytes }));
        Value { body: Body::Blob(blob), refs, is_error: false }
    }

    /// Each process puts a function's code the first time that it submits it.
    fn code(&mut self, function: &Function, cx: &mut Context) -> ObjectId {
        if let Some(object) = self.code.get(function.label()) {
            return *object;
        }
        let (id, value) = (self.name(), self.pack(Datum { size_bytes: function.code_bytes(), ..Datum::default() }, cx));
        self.send(None, Op::Put { id, value, digest: Digest::default(), is_code: true }, cx);
        self.code.insert(function.label(), id.result(0));
        id.result(0)
    }

    pub fn spec(&mut self, order: Order, driver: CallerId, cx: &mut Context) -> Spec {
        let Order { function, callee, placement, mut needs, refs } = order;
        if callee.is_none() {
            needs.insert(0, self.code(&function, cx));
        }
        let id = self.name();
        let demand = |cores| Demand {
            resources: Resources::cpus(cores),
            placement,
            max_retries: MAX_RETRIES,
            ..Demand::default()
        };
        let (kind, returns) = match (callee, function.role()) {
            (Some(actor), _) => (Kind::Call(actor), 1),
            (None, Role::Task { cores }) => (Kind::Task(demand(cores)), 1),
            (None, Role::Actor { name, cores }) => {
                // A named actor starts only once its claim is settled.
                needs.extend(name.map(|_| id.result(0)));
                let name = name.map(|key| Name { key: key.into(), handle: Default::default() });
                let (returns, options) = (u32::from(name.is_some()), ActorOptions { name, ..ActorOptions::default() });
                // As in the main job, actors that would leave tasks no core reserve none.
                let cores = if cx.shape.work.actors < cx.shape.cores { cores } else { 0 };
                (Kind::Actor(demand(cores), Box::new(options)), returns)
            }
        };
        let mut args = codec::encode(&function);
        args.resize(args.len().max(ARGUMENT_BYTES), 0);
        let (label, deterministic) = (function.label().into(), function.is_declared(&cx.shape.work));
        Spec {
            id,
            driver,
            kind,
            label,
            args: args.into(),
            needs,
            refs,
            returns,
            deterministic,
            runs_ahead: false,
            extras: None,
        }
    }

    pub fn lookup(&mut self, name: String, driver: CallerId) -> Spec {
        let (label, args, needs, refs, deterministic) = Default::default();
        Spec {
            id: self.name(),
            driver,
            kind: Kind::Lookup(name),
            label,
            args,
            needs,
            refs,
            returns: 1,
            deterministic,
            runs_ahead: false,
            extras: None,
        }
    }
}
