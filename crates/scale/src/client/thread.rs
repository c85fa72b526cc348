//! One run of one program: turns what it wants into operations of its session.

use std::sync::Arc;
use std::task::{self, Poll, Waker};

use upwell_protocol::session::{Op, PutKind, Run};
use upwell_protocol::{Duration, Map, ObjectId, Spec, TaskId, Time};
use upwell_session::{
    self as session, Confirmation, Get, Got, Operation, Progress, Proposal, Purpose, Question, Session, Ticket, Wait,
};

use super::caller::{Caller, digest_of};
use super::port::{Made, Port, Want, Watch};
use super::{Datum, unpack};
use crate::machine::{Context, Event};
use crate::programs::Program;

/// A pause this short only moves the process's clock on. Tasks that are brief enough to be bundled never take longer.
const MOMENT: Duration = Duration::from_micros(200);

#[allow(clippy::large_enum_variant, reason = "a thread has one, and a box would cost each get an allocation")]
enum Awaited {
    Nothing,
    Alarm,
    Watches,
    Identity(Proposal, TaskId),
    Confirmation(Confirmation),
    Get(Get<Vec<ObjectId>>),
    Wait(Wait),
}

pub struct Thread {
    pub number: u32,
    /// `None` for a driver's script.
    pub run: Option<Run>,
    pub began: Time,
    context: session::Context,
    program: Program,
    port: Port,
    awaited: Awaited,
    /// What the session must hear before that can go on.
    want: Option<session::Want>,
    watches: Map<Ticket, Watch>,
    /// What is left of a computation that is waiting for its next time slice.
    to_compute: Duration,
}

impl Thread {
    pub fn new(number: u32, program: impl FnOnce(Port) -> Program, run: Option<Run>, began: Time) -> Self {
        let port = Port::default();
        Thread {
            number,
            began,
            context: run.as_ref().map(|run| session::Context::of(run.spec.id)).unwrap_or_default(),
            run,
            program: program(port.clone()),
            port,
            awaited: Awaited::Nothing,
            watches: Map::default(),
            to_compute: Duration::ZERO,
            want: None,
        }
    }

    pub fn can_run(&self, session: &Session) -> bool {
        self.want.map_or(matches!(self.awaited, Awaited::Nothing), |want| session.is_met(want))
    }

    /// Runs until the program must wait, or returns its result.
    pub fn advance(&mut self, caller: &mut Caller, cx: &mut Context) -> Option<Datum> {
        while self.poll(caller, cx) {
            if !self.to_compute.is_zero() {
                self.awaited = self.compute(caller, cx);
                continue;
            }
            self.port.exchange().now = caller.clock;
            if let Poll::Ready(result) = self.program.as_mut().poll(&mut task::Context::from_waker(Waker::noop())) {
                return Some(result);
            }
            let want = self.port.exchange().want.take().expect("a program stops only at its port");
            self.awaited = self.serve(want, caller, cx);
        }
        None
    }

    /// Returns whether the thread is waiting for nothing any more.
    fn poll(&mut self, caller: &mut Caller, cx: &mut Context) -> bool {
        loop {
            caller.carry_out(cx);
            let (now, session) = (caller.clock, &mut caller.session);
            let progress = match &mut self.awaited {
                Awaited::Nothing => return true,
                Awaited::Alarm | Awaited::Watches => return false,
                Awaited::Identity(proposal, proposed) => proposal.poll(now, session).map(|made| {
                    self.port.exchange().made = Made { id: Some(made.id), is_new: made.id == *proposed };
                    self.context.settle(made)
                }),
                Awaited::Confirmation(confirmation) => confirmation.poll(now, session).map(|_| None),
                Awaited::Get(get) => get.poll(now, session).map(|got| {
                    let Ok(Got::All(values)) = got else { panic!("no scenario has a fault that excuses {got:?}") };
                    self.port.exchange().values =
                        values.into_iter().map(|it| unpack(it, &mut cx.meter.wrong)).collect();
                    None
                }),
                Awaited::Wait(wait) => wait.poll(now, session).map(|ready| {
                    self.port.exchange().was_ready = ready.is_ok_and(|indices| !indices.is_empty());
                    None
                }),
            };
            match progress {
                Progress::Ready(owed) => {
                    (self.awaited, self.want) = (owed.map_or(Awaited::Nothing, Awaited::Confirmation), None)
                }
                Progress::Pending(want, _) => {
                    self.want = Some(want);
                    return false;
                }
            }
        }
    }

    fn serve(&mut self, want: Want, caller: &mut Caller, cx: &mut Context) -> Awaited {
        match want {
            Want::Submit(order) => {
                return self.submit(caller.spec(order, caller.session.program_for(self.context), cx), caller);
            }
            Want::Lookup(name) => {
                return self.submit(caller.lookup(name, caller.session.program_for(self.context)), caller);
            }
            Want::Put(datum) => {
                let (id, digest) = (caller.session.next_id(), digest_of(&datum.word.to_le_bytes()));
                let value = caller.pack(datum, cx);
                return self.propose(id, Op::Put { id, value, digest, kind: PutKind::Value }, caller);
            }
            Want::Get(objects) => return Awaited::Get(Get::new(self.context, objects, None)),
            Want::Wait(object, timeout) => {
                return Awaited::Wait(Wait::new(
                    caller.clock,
                    &mut caller.session,
                    self.context,
                    &[object],
                    1,
                    timeout,
                    false,
                ));
            }
            Want::Watch(watch) => self.watch(watch, caller, cx),
            Want::Join if self.watches.is_empty() => {}
            Want::Join => return Awaited::Watches,
            Want::Tell(op) => caller.session.queue(self.context.step, op),
            Want::BeginBatch => self.context.begin_batch(),
            Want::EndBatch => return self.context.end_batch().map_or(Awaited::Nothing, Awaited::Confirmation),
            Want::SleepUntil(time) if time <= caller.clock + MOMENT => caller.clock = caller.clock.max(time),
            Want::SleepUntil(time) => {
                cx.agenda.add(time, Event::Wake(caller.socket, self.number));
                return Awaited::Alarm;
            }
            Want::Compute(length) => self.to_compute = length,
            Want::Note(note) => cx.meter.note(caller.clock, note),
        }
        Awaited::Nothing
    }

    fn watch(&mut self, watch: Watch, caller: &mut Caller, cx: &mut Context) {
        let get = Question::new(caller.clock, &mut caller.session, None, Op::Get(vec![watch.object]));
        self.watches.insert(get.detach(&mut caller.session), watch);
        caller.carry_out(cx);
    }

    /// Does nothing unless the watch is this thread's.
    pub fn end_watch(&mut self, now: Time, ticket: Ticket, found: u64, cx: &mut Context) {
        let Some(watch) = self.watches.remove(&ticket) else { return };
        watch.end(now, found, cx.meter);
        if matches!(self.awaited, Awaited::Watches) && self.watches.is_empty() {
            self.wake();
        }
    }

    fn compute(&mut self, caller: &mut Caller, cx: &mut Context) -> Awaited {
        let slice = cx.host.cores.slice(caller.clock, self.to_compute);
        self.to_compute -= slice;
        let ends_at = caller.book_core(slice, cx);
        if slice <= MOMENT {
            caller.clock = ends_at;
            return Awaited::Nothing;
        }
        cx.agenda.add(ends_at, Event::Wake(caller.socket, self.number));
        Awaited::Alarm
    }

    fn submit(&mut self, spec: Spec, caller: &mut Caller) -> Awaited {
        let (id, digest) = (spec.id, digest_of(&spec.args));
        self.propose(id, Op::Submit { spec: Arc::new(spec), digest, site: None }, caller)
    }

    fn propose(&mut self, id: TaskId, op: Op, caller: &mut Caller) -> Awaited {
        let blobs = caller.take_blobs();
        Awaited::Identity(caller.session.propose(self.context, Purpose::Shown, op, blobs), id)
    }

    pub fn wake(&mut self) {
        self.awaited = Awaited::Nothing;
    }
}
