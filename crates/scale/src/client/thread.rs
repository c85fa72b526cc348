//! One run of one program: turns what it wants into requests, and replies into what it was waiting for.

use std::sync::Arc;
use std::task::{self, Poll, Waker};

use upwell_protocol::session::{Op, Reply, Run};
use upwell_protocol::{CallerId, Duration, Map, ObjectId, Spec, TaskId, Time};
use upwell_sim::hotline::Outlook;

use super::caller::{Caller, digest_of};
use super::children::{self, Children};
use super::port::{Made, Order, Port, Want, Watch};
use super::{Datum, Delivery, unpack};
use crate::machine::{Context, Event};
use crate::programs::Program;

/// A pause this short only moves the process's clock on. Tasks that are brief enough to be bundled never take longer.
const MOMENT: Duration = Duration::from_micros(200);

#[derive(PartialEq)]
enum Awaited {
    Nothing,
    Alarm,
    Saved(u64),
    Identity(u64),
    Answer(u64),
    Hotline(ObjectId),
    Watches,
}

pub struct Thread {
    pub number: u32,
    /// `None` for a driver's script.
    pub run: Option<Run>,
    pub began: Time,
    driver: CallerId,
    program: Program,
    port: Port,
    awaited: Awaited,
    /// By the number of each one's request.
    watches: Map<u64, Watch>,
    children: Children,
    /// Those of kept children that have yet to run.
    unstarted: Vec<Watch>,
    /// What is left of a computation that is waiting for its next time slice.
    to_compute: Duration,
    is_batching: bool,
}

impl Thread {
    pub fn new(number: u32, program: impl FnOnce(Port) -> Program, run: Option<Run>, caller: &Caller) -> Self {
        let port = Port::default();
        Thread {
            number,
            began: caller.clock,
            driver: run.as_ref().map_or(caller.id, |run| run.spec.driver),
            run,
            program: program(port.clone()),
            port,
            awaited: Awaited::Nothing,
            watches: Map::default(),
            children: Children::default(),
            unstarted: Vec::new(),
            to_compute: Duration::ZERO,
            is_batching: false,
        }
    }

    pub fn step(&self) -> Option<TaskId> {
        self.run.as_ref().map(|run| run.spec.id)
    }

    pub fn can_run(&self) -> bool {
        self.awaited == Awaited::Nothing
    }

    /// Runs until the program must wait, or returns its result.
    pub fn advance(&mut self, caller: &mut Caller, cx: &mut Context) -> Option<Datum> {
        while self.can_run() {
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

    fn serve(&mut self, want: Want, caller: &mut Caller, cx: &mut Context) -> Awaited {
        let step = self.step();
        let is_catching_up = matches!(want, Want::SleepUntil(time) if time <= caller.clock);
        if !is_catching_up && !matches!(want, Want::Submit(_) | Want::Watch(_)) {
            for watch in std::mem::take(&mut self.unstarted) {
                self.watch(watch, caller, cx);
            }
        }
        match want {
            Want::Submit(order) => return self.order(order, caller, cx),
            Want::Lookup(name) => return self.submit(caller.lookup(name, self.driver), caller, cx),
            Want::Put(datum) => {
                let (id, digest) = (caller.name(), digest_of(&datum.word.to_le_bytes()));
                let value = caller.pack(datum, cx);
                return self.propose(id, Op::Put { id, value, digest, is_code: false }, caller, cx);
            }
            Want::Get(objects) if objects.len() == 1 => return self.get(objects[0], caller, cx),
            Want::Get(objects) => return Awaited::Answer(caller.send(step, Op::Get(objects), cx)),
            Want::Wait(object, timeout) => {
                let wait = Op::Wait { objects: vec![object], count: 1, timeout, until_error: false };
                return Awaited::Answer(caller.send(step, wait, cx));
            }
            Want::Watch(watch) if caller.nursery.is_waiting(watch.object.task) => self.unstarted.push(watch),
            Want::Watch(watch) => self.watch(watch, caller, cx),
            Want::Join if self.watches.is_empty() => {}
            Want::Join => return Awaited::Watches,
            Want::Tell(op) => _ = caller.send(step, op, cx),
            Want::BeginBatch => self.is_batching = true,
            Want::EndBatch => {
                self.is_batching = false;
                if self.must_confirm() {
                    return Awaited::Saved(caller.confirm(step, Op::Flush, cx));
                }
            }
            Want::SleepUntil(time) if time <= caller.clock + MOMENT => caller.clock = caller.clock.max(time),
            Want::SleepUntil(time) => {
                cx.agenda.add(time, Event::Wake(caller.session, self.number));
                return Awaited::Alarm;
            }
            Want::Compute(length) => self.to_compute = length,
            Want::Note(note) => cx.meter.note(caller.clock, note),
        }
        Awaited::Nothing
    }

    fn watch(&mut self, watch: Watch, caller: &mut Caller, cx: &mut Context) {
        match children::run(watch.object, caller, cx) {
            Some(found) => watch.end(caller.clock, found, cx.meter),
            None => _ = self.watches.insert(caller.send(None, Op::Get(vec![watch.object]), cx), watch),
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
        cx.agenda.add(ends_at, Event::Wake(caller.session, self.number));
        Awaited::Alarm
    }

    fn must_confirm(&self) -> bool {
        !self.is_batching && !self.run.as_ref().is_some_and(|run| run.implied)
    }

    fn order(&mut self, order: Order, caller: &mut Caller, cx: &mut Context) -> Awaited {
        let work = &cx.shape.work;
        let parent = self.run.as_ref().filter(|_| !work.keep_none && order.function.computation(work).is_some());
        let spec = caller.spec(order, self.driver, cx);
        if !parent.is_some_and(|parent| self.children.keep(parent, &spec, caller, cx)) {
            return self.submit(spec, caller, cx);
        }
        self.port.exchange().made = Made { id: Some(spec.id), is_new: true };
        Awaited::Nothing
    }

    fn submit(&mut self, spec: Spec, caller: &mut Caller, cx: &mut Context) -> Awaited {
        let (id, digest, step, spec) = (spec.id, digest_of(&spec.args), self.step(), Arc::new(spec));
        let calling =
            caller.calling.as_ref().filter(|it| !self.must_confirm() && it.can_carry(step, &spec, caller.clock));
        let Some(confirm) = calling.map(|calling| calling.leash.must_confirm_next()) else {
            return self.propose(id, Op::Submit { spec, digest, child: None }, caller, cx);
        };
        let direct = Op::Direct { spec: spec.clone(), digest };
        let number = caller.leave(step, confirm, direct, cx);
        let calling = caller.calling.as_mut().expect("a hotline outlasts its own calls");
        let call = calling.call(spec, caller.clock);
        calling.end.send(caller.clock, call, cx);
        if calling.leash.note_call(number).is_some_and(|overdue| overdue > caller.saved) {
            caller.confirm(None, Op::Flush, cx);
            caller.write(cx);
        }
        self.port.exchange().made = Made { id: Some(id), is_new: true };
        Awaited::Nothing
    }

    fn get(&mut self, object: ObjectId, caller: &mut Caller, cx: &mut Context) -> Awaited {
        match caller.calling.as_mut().map_or(Outlook::AskNode, |it| it.read(self.step(), &[object], caller.saved)) {
            Outlook::Wait => Awaited::Hotline(object),
            Outlook::AskNode => Awaited::Answer(caller.send(self.step(), Op::Get(vec![object]), cx)),
            Outlook::Show(values) => {
                self.port.exchange().values = vec![unpack(&values[0], &[], &mut cx.meter.wrong)];
                Awaited::Nothing
            }
        }
    }

    pub fn look_at_hotline(&mut self, caller: &mut Caller, cx: &mut Context) {
        if let Awaited::Hotline(object) = self.awaited {
            self.awaited = self.get(object, caller, cx);
        }
    }

    pub fn is_asking(&self, number: u64) -> bool {
        self.awaited == Awaited::Answer(number)
    }

    fn propose(&mut self, id: TaskId, op: Op, caller: &mut Caller, cx: &mut Context) -> Awaited {
        let is_replaying = self.run.as_ref().is_some_and(|run| run.replaying);
        let confirm = !is_replaying && self.must_confirm();
        let number = caller.request(self.step(), confirm, op, cx);
        self.port.exchange().made = Made { id: Some(id), is_new: true };
        match (is_replaying, confirm) {
            (true, _) => Awaited::Identity(number),
            (false, true) => Awaited::Saved(number),
            (false, false) => Awaited::Nothing,
        }
    }

    pub fn wake(&mut self) {
        self.awaited = Awaited::Nothing;
    }

    pub fn hear(&mut self, now: Time, Delivery { reply, loans }: &Delivery, cx: &mut Context) {
        match (&self.awaited, reply) {
            (Awaited::Saved(awaited), Reply::Saved(number) | Reply::Mirrored(number)) if awaited <= number => {
                if let Some(run) = &mut self.run {
                    run.implied = run.spec.deterministic;
                }
            }
            (Awaited::Identity(awaited), Reply::Identity { number, id, replaying }) if awaited == number => {
                if let Some(run) = &mut self.run {
                    run.replaying = *replaying;
                }
                let made = &mut self.port.exchange().made;
                *made = Made { id: Some(*id), is_new: made.id == Some(*id) };
            }
            (Awaited::Answer(awaited), Reply::Values { number, values }) if awaited == number => {
                let values = values.iter().map(|value| unpack(value, loans, &mut cx.meter.wrong));
                self.port.exchange().values = values.collect();
            }
            (Awaited::Answer(awaited), Reply::Ready { number, indices }) if awaited == number => {
                self.port.exchange().was_ready = !indices.is_empty();
            }
            (_, Reply::Values { number, values }) => {
                let Some(watch) = self.watches.remove(number) else { return };
                watch.end(now, unpack(&values[0], loans, &mut cx.meter.wrong).word, cx.meter);
                if self.awaited != Awaited::Watches || !self.watches.is_empty() {
                    return;
                }
            }
            _ => return,
        }
        self.wake();
    }
}
