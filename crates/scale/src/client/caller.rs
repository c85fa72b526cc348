//! What the threads of one process share: its session, its clock and its sockets.

use upwell_protocol::session::{Op, PutKind};
use upwell_protocol::{
    ActorOptions, Blob, Body, CallerId, Demand, Digest, Duration, INLINE_LIMIT_BYTES, Kind, Map, Name, ObjectId,
    Resources, SessionId, Spec, Time, Value, codec,
};
use upwell_session::{self as session, Output, Program, Purpose, Session, Staged, Urgency};
use xxhash_rust::xxh3::xxh3_128;

use super::{Content, Datum, Order, Upload};
use crate::costs::micros;
use crate::machine::{Context, Event};
use crate::meter::Count;
use crate::programs::{Function, Role};

const MAX_RETRIES: u32 = 3;
/// About what a few small arguments come to when they are pickled.
const ARGUMENT_BYTES: usize = 48;

pub struct Caller {
    /// From the welcome on.
    pub session: Session,
    pub socket: SessionId,
    /// How far the process has got. It runs ahead of the machine's clock while it has no need to wait.
    pub clock: Time,
    core: usize,
    code: Map<&'static str, ObjectId>,
    /// Blobs that the next request names.
    attachments: Vec<Staged>,
    unsent: Vec<Upload>,
}

pub fn digest_of(bytes: &[u8]) -> Digest {
    Digest(xxh3_128(bytes).to_le_bytes())
}

impl Caller {
    pub fn new(socket: SessionId, role: session::Role) -> Self {
        let id = CallerId { shard: Default::default(), epoch: Default::default(), serial: 0 };
        let (clock, core, code, attachments, unsent) = Default::default();
        let session = Session::new(id, role, true);
        Caller { session, socket, clock, core, code, attachments, unsent }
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

    /// Each request costs the process some time, so its clock is right only after this.
    pub fn carry_out(&mut self, cx: &mut Context) {
        while let Some(output) = self.session.poll_output() {
            match output {
                Output::Request(request, blobs) => {
                    self.spend(cx.shape.costs.python_us, cx);
                    cx.meter.add(Count::Submissions, matches!(request.op, Op::Submit { .. }).into());
                    let upload = |blob: Staged| Upload::Blob(blob.id, Content::of(&blob.bytes.unwrap_or_default()));
                    self.unsent.extend(blobs.into_iter().map(upload).chain([Upload::Request(request)]));
                }
                Output::Write(Urgency::Now) => self.write(cx),
                // What may wait is written when the process next stops.
                Output::Write(Urgency::Soon) => {}
                Output::Read
                | Output::Interrupt(_)
                | Output::OfferEviction(_)
                | Output::Carrier { .. }
                | Output::Warned => {}
            }
        }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        self.session.write(Urgency::Now);
        self.carry_out(cx);
    }

    fn write(&mut self, cx: &mut Context) {
        if !self.unsent.is_empty() {
            cx.agenda.add(self.clock, Event::FromClient(self.socket, std::mem::take(&mut self.unsent)));
        }
    }

    pub fn take_blobs(&mut self) -> Vec<Staged> {
        std::mem::take(&mut self.attachments)
    }

    /// The value must be named by a request that is given [`Caller::take_blobs`].
    pub fn pack(&mut self, Datum { word, size_bytes, refs }: Datum, cx: &mut Context) -> Value {
        let mut bytes = word.to_le_bytes().to_vec();
        if size_bytes <= INLINE_LIMIT_BYTES as u64 {
            bytes.resize(bytes.len().max(size_bytes as usize), 0);
            return Value { body: Body::Inline(bytes.into()), refs, is_error: false };
        }
        self.spend(cx.shape.costs.handling_us(size_bytes), cx);
        let blob = Blob { id: self.session.next_id().blob(), size_bytes, digest: digest_of(&bytes), rebuild_us: 0 };
        self.attachments.push(Staged {
            id: blob.id,
            placed_in: None,
            bytes: Some(Content { word, size_bytes }.stand_in()),
        });
        Value { body: Body::Blob(blob), refs, is_error: false }
    }

    /// Each process puts a function's code the first time that it submits it.
    fn code(&mut self, function: &Function, cx: &mut Context) -> ObjectId {
        if let Some(object) = self.code.get(function.label()) {
            return *object;
        }
        let (id, value) =
            (self.session.next_id(), self.pack(Datum { size_bytes: function.code_bytes(), ..Datum::default() }, cx));
        let (put, blobs) = (Op::Put { id, value, digest: Digest::default(), kind: PutKind::Code }, self.take_blobs());
        self.session.propose(Default::default(), Purpose::Code, put, blobs);
        self.code.insert(function.label(), id.result(0));
        id.result(0)
    }

    pub fn spec(&mut self, order: Order, Program { driver, runs_ahead }: Program, cx: &mut Context) -> Spec {
        let Order { function, callee, placement, mut needs, refs } = order;
        if callee.is_none() {
            needs.insert(0, self.code(&function, cx));
        }
        let id = self.session.next_id();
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
        let (label, deterministic) = (function.label().into(), function.is_deterministic(&cx.shape.work));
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
            runs_ahead,
            extra_options: None,
        }
    }

    pub fn lookup(&mut self, name: String, Program { driver, runs_ahead }: Program) -> Spec {
        let (label, args, needs, refs, deterministic) = Default::default();
        Spec {
            id: self.session.next_id(),
            driver,
            kind: Kind::Lookup(name),
            label,
            args,
            needs,
            refs,
            returns: 1,
            deterministic,
            runs_ahead,
            extra_options: None,
        }
    }
}
