//! A driver with its script, or a worker with some tasks or one actor.

use std::collections::VecDeque;

use upwell_protocol::session::{Finish, Op, Reply, Run};
use upwell_protocol::{BlobId, Kind, SessionId, TaskId, Value, codec};

use super::caller::{Caller, digest_of};
use super::thread::Thread;
use super::{Content, Datum, Delivery, unpack};
use crate::machine::Context;
use crate::meter::Count;
use crate::programs::{Function, Inputs};

pub struct Process {
    session: SessionId,
    /// A driver's, until it is welcomed.
    script: Option<Function>,
    work: Option<Box<Work>>,
}

struct Work {
    caller: Caller,
    threads: Vec<Thread>,
    threads_started: u32,
    /// An actor's state is the word that its last step returned.
    state: u64,
    /// An actor's orders, while it is busy with an earlier one.
    orders: VecDeque<Delivery>,
    bundle: Option<Bundle>,
}

struct Bundle {
    current: TaskId,
    /// Never empty.
    followers: VecDeque<Run>,
    loans: Vec<(BlobId, Content)>,
}

impl Process {
    pub fn new(session: SessionId, script: Option<Function>) -> Self {
        Process { session, script, work: None }
    }

    pub fn hear(&mut self, deliveries: Vec<Delivery>, cx: &mut Context) {
        let mut deliveries = deliveries.into_iter();
        if self.work.is_none() {
            let Some(Reply::Welcome { caller, .. }) = deliveries.next().map(|first| first.reply) else {
                return cx.meter.wrong.push("a client was not welcomed".into());
            };
            let (threads, threads_started, state, orders, bundle) = Default::default();
            let caller = Caller::new(caller, self.session);
            self.work = Some(Box::new(Work { caller, threads, threads_started, state, orders, bundle }));
        }
        let Some(work) = &mut self.work else { return };
        if work.caller.clock < cx.agenda.now() {
            work.caller.clock = cx.agenda.now();
            work.caller.spend(cx.shape.costs.wake_us);
        }
        if let Some(script) = self.script.take() {
            work.start(script, Inputs::new(cx.shape.work), None);
        }
        deliveries.for_each(|delivery| work.hear(delivery, cx));
        work.advance(cx);
    }

    pub fn wake(&mut self, thread: u32, cx: &mut Context) {
        let Some(work) = &mut self.work else { return };
        work.caller.clock = work.caller.clock.max(cx.agenda.now());
        work.threads.iter_mut().filter(|it| it.number == thread).for_each(Thread::wake);
        work.advance(cx);
    }
}

impl Work {
    fn hear(&mut self, delivery: Delivery, cx: &mut Context) {
        match delivery.reply {
            Reply::Run(run) if matches!(run.spec.kind, Kind::Task(_)) => self.begin(run, &delivery.loans, cx),
            Reply::Bundle(runs) => self.begin_next(runs.into(), delivery.loans, cx),
            Reply::Run(_) | Reply::Restore { .. } | Reply::Checkpoint => self.orders.push_back(delivery),
            // These workers use no hotline, so every step costs its node what one between machines would.
            Reply::Listen => _ = self.caller.send(None, false, Op::HangUp, cx),
            Reply::Hotline { .. } | Reply::HangUp => {}
            _ => self.threads.iter_mut().for_each(|thread| thread.hear(self.caller.clock, &delivery, cx)),
        }
    }

    fn advance(&mut self, cx: &mut Context) {
        loop {
            if let Some(index) = self.threads.iter().position(Thread::can_run) {
                if let Some(result) = self.threads[index].advance(&mut self.caller, cx) {
                    let thread = self.threads.swap_remove(index);
                    self.finish(thread, result, cx);
                }
            } else if let Some(order) = self.orders.pop_front_if(|_| self.threads.is_empty()) {
                self.obey(order, cx);
            } else {
                break;
            }
        }
        if let Some(bundle) = self.bundle.take() {
            self.caller.send(Some(bundle.current), false, Op::Decline, cx);
        }
        self.caller.write(cx);
    }

    fn obey(&mut self, Delivery { reply, loans }: Delivery, cx: &mut Context) {
        match reply {
            Reply::Run(run) => self.begin(run, &loans, cx),
            Reply::Restore { checkpoint, .. } => {
                let checkpoint = unpack(&checkpoint, &loans, &mut cx.meter.wrong);
                self.caller.spend(cx.shape.costs.handling_us(checkpoint.size_bytes));
                self.state = checkpoint.word;
            }
            _ => {
                let checkpoint = self.checkpoint(cx);
                self.caller.send(None, false, Op::Checkpoint(checkpoint), cx);
            }
        }
    }

    fn begin_next(&mut self, mut followers: VecDeque<Run>, loans: Vec<(BlobId, Content)>, cx: &mut Context) {
        let run = followers.pop_front().expect("a bundle is not empty");
        let current = run.spec.id;
        self.begin(run, &loans, cx);
        self.bundle = (!followers.is_empty()).then_some(Bundle { current, followers, loans });
    }

    fn begin(&mut self, run: Run, loans: &[(BlobId, Content)], cx: &mut Context) {
        self.caller.spend(cx.shape.costs.python_us);
        cx.meter.add(Count::TasksRun, matches!(run.spec.kind, Kind::Task(_)).into());
        let (function, _) = codec::decode_first(&run.spec.args).expect("arguments are intact");
        // The code comes first, if it comes at all, and no function needs more than one value besides.
        let last = run.values.iter().map(|value| unpack(value, loans, &mut cx.meter.wrong).word).fold(0, |_, it| it);
        let handle = run.spec.refs.first().copied();
        self.start(function, Inputs { value: last, handle, state: self.state, work: cx.shape.work }, Some(run));
    }

    fn start(&mut self, function: Function, inputs: Inputs, run: Option<Run>) {
        self.threads_started += 1;
        self.threads.push(Thread::new(self.threads_started, function, inputs, run, &self.caller));
    }

    fn finish(&mut self, thread: Thread, result: Datum, cx: &mut Context) {
        let Some(Run { spec, finished, .. }) = thread.run else {
            return cx.meter.endings.push((self.caller.clock, result));
        };
        let (digest, is_constructor) = (digest_of(&result.word.to_le_bytes()), matches!(spec.kind, Kind::Actor(..)));
        self.state = result.word;
        let results = if finished || is_constructor { Vec::new() } else { vec![self.caller.pack(result, cx)] };
        let checkpoint = if is_constructor { self.checkpoint(cx) } else { None };
        let took_us = (self.caller.clock - thread.began).as_micros() as u32;
        self.caller.send(Some(spec.id), false, Op::Finish(Finish { results, digest, checkpoint, took_us }), cx);
        if let Some(Bundle { followers, loans, .. }) = self.bundle.take_if(|bundle| bundle.current == spec.id) {
            self.begin_next(followers, loans, cx);
        }
    }

    fn checkpoint(&mut self, cx: &Context) -> Option<Value> {
        let state = Datum { size_bytes: cx.shape.work.state_bytes, ..self.state.into() };
        (!cx.shape.work.unpicklable).then(|| self.caller.pack(state, cx))
    }
}
