//! A driver with its script, or a worker with some tasks or one actor.

use std::collections::VecDeque;

use upwell_protocol::hotline::Response;
use upwell_protocol::session::{Finish, Op, Reply, Run};
use upwell_protocol::{BlobId, Kind, SessionId, TaskId, Value, codec};
use upwell_sim::hotline::{Answering, Calling, Heard, Signal};

use super::caller::{Caller, digest_of};
use super::thread::Thread;
use super::{Content, Datum, Delivery, End, Port, unpack};
use crate::machine::Context;
use crate::meter::Count;
use crate::programs::{Function, Inputs, Program, Script};

pub struct Process {
    caller: Caller,
    /// A driver's, until it is welcomed.
    script: Option<Script>,
    threads: Vec<Thread>,
    threads_started: u32,
    /// An actor's state is the word and the refs that its last step returned, at the size that its constructor did.
    state: Datum,
    /// An actor's orders, while it is busy with an earlier one.
    orders: VecDeque<Delivery>,
    bundle: Option<Bundle>,
    /// Of the hotlines that the node's next replies speak of.
    pub offered: VecDeque<End>,
    answering: Option<Answering<End>>,
}

struct Bundle {
    current: TaskId,
    /// Never empty.
    followers: VecDeque<Run>,
    loans: Vec<(BlobId, Content)>,
}

impl Process {
    pub fn new(session: SessionId, script: Option<Script>) -> Self {
        let (threads, threads_started, state, orders, bundle, offered, answering) = Default::default();
        let caller = Caller::new(session);
        Process { caller, script, threads, threads_started, state, orders, bundle, offered, answering }
    }

    pub fn handle_replies(&mut self, deliveries: Vec<Delivery>, cx: &mut Context) {
        self.caller.wake(cx);
        deliveries.into_iter().for_each(|delivery| self.hear(delivery, cx));
        self.advance(cx);
    }

    pub fn handle_alarm(&mut self, thread: u32, cx: &mut Context) {
        self.caller.clock = self.caller.clock.max(cx.agenda.now());
        self.threads.iter_mut().filter(|it| it.number == thread).for_each(Thread::wake);
        self.advance(cx);
    }

    pub fn handle_signal(&mut self, hotline: u64, signal: Signal, cx: &mut Context) {
        self.caller.wake(cx);
        if let Heard::Call(run) = signal.deliver(hotline, &mut self.caller.calling, &mut self.answering) {
            self.orders.push_back(Delivery { reply: Reply::Run(run), loans: Vec::new() });
        }
        self.advance(cx);
    }

    fn hear(&mut self, delivery: Delivery, cx: &mut Context) {
        match delivery.reply {
            Reply::Welcome { caller, .. } => {
                self.caller.id = caller;
                if let Some(script) = self.script.take() {
                    self.start(script, None);
                }
            }
            Reply::Run(run) if matches!(run.spec.kind, Kind::Task(_)) => self.begin(run, &delivery.loans, cx),
            Reply::Bundle(runs) => self.begin_next(runs.into(), delivery.loans, cx),
            Reply::Run(_) | Reply::Restore { .. } | Reply::Checkpoint => self.orders.push_back(delivery),
            Reply::Hotline { number, task, actor } => {
                let (end, caller) = (self.offered.pop_front().expect("a hotline is made first"), &mut self.caller);
                let is_awaited = self.threads.iter().any(|thread| thread.is_asking(number));
                if is_awaited && caller.calling.is_none() && caller.last_with_blob < Some(number) {
                    caller.calling = Some(Calling::new(task, actor, end, caller.clock));
                } else {
                    end.send(caller.clock, Signal::HungUp, cx);
                }
            }
            Reply::Brief { code, value, takes, allowance } => {
                self.caller.nursery.handle_brief(code, value, takes, allowance);
            }
            Reply::Listen => self.answering = Some(Answering { end: self.offered.pop_front(), taken: None }),
            Reply::HangUp => {
                let end = self.answering.as_mut().and_then(|answering| answering.end.take());
                if let Some(end) = end {
                    end.send(self.caller.clock, Signal::HungUp, cx);
                }
            }
            ref reply => {
                if let Reply::Saved(number) | Reply::Mirrored(number) = reply {
                    self.caller.saved = self.caller.saved.max(*number);
                }
                self.threads.iter_mut().for_each(|thread| thread.hear(self.caller.clock, &delivery, cx));
            }
        }
    }

    fn advance(&mut self, cx: &mut Context) {
        loop {
            self.threads.iter_mut().for_each(|thread| thread.look_at_hotline(&mut self.caller, cx));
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
        if self.answering.take_if(|answering| answering.is_over()).is_some() {
            self.caller.send(None, Op::HangUp { unfinished: None }, cx);
        }
        if let Some(bundle) = self.bundle.take() {
            self.caller.send(Some(bundle.current), Op::Decline, cx);
        }
        self.caller.write(cx);
    }

    fn obey(&mut self, Delivery { reply, loans }: Delivery, cx: &mut Context) {
        match reply {
            Reply::Run(run) => self.begin(run, &loans, cx),
            Reply::Restore { checkpoint, .. } => {
                let checkpoint = unpack(&checkpoint, &loans, &mut cx.meter.wrong);
                self.caller.spend(cx.shape.costs.handling_us(checkpoint.size_bytes), cx);
                self.state = checkpoint;
                self.caller.send(None, Op::Restored, cx);
            }
            _ => {
                let (began, state) = (self.caller.clock, self.checkpoint(cx));
                let took_us = (self.caller.clock - began).as_micros() as u32;
                self.caller.send(None, Op::Checkpoint { state, took_us }, cx);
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
        self.caller.spend(cx.shape.costs.python_us, cx);
        self.caller.nursery.handle_run(&run);
        cx.meter.add(Count::TasksRun, matches!(run.spec.kind, Kind::Task(_)).into());
        cx.meter.add(Count::CallsReplayed, run.finished.into());
        let (function, _) = codec::decode_first(&run.spec.args).expect("arguments are intact");
        // The code comes first, if it comes at all, and no function looks at more than the last value besides.
        let value = run.values.iter().map(|value| unpack(value, loans, &mut cx.meter.wrong)).reduce(|_, it| it);
        let (value, refs, state) = (value.unwrap_or_default(), run.spec.refs.clone(), self.state.clone());
        let inputs = Inputs { value, refs, state, machine: cx.machine, work: cx.shape.work };
        self.start(|port| Function::start(function, port, inputs), Some(run));
    }

    fn start(&mut self, program: impl FnOnce(Port) -> Program, run: Option<Run>) {
        self.threads_started += 1;
        self.threads.push(Thread::new(self.threads_started, program, run, &self.caller));
    }

    fn finish(&mut self, thread: Thread, result: Datum, cx: &mut Context) {
        let Some(Run { spec, finished, .. }) = thread.run else {
            return cx.meter.endings.push((self.caller.clock, result));
        };
        let (digest, is_constructor) = (digest_of(&result.word.to_le_bytes()), matches!(spec.kind, Kind::Actor(..)));
        let size_bytes = if is_constructor { result.size_bytes } else { self.state.size_bytes };
        self.state = Datum { size_bytes, ..result.clone() };
        let results = if finished || is_constructor { Vec::new() } else { vec![self.caller.pack(result, cx)] };
        let checkpoint = if is_constructor && !spec.deterministic { self.checkpoint(cx) } else { None };
        let took_us = (self.caller.clock - thread.began).as_micros() as u32;
        self.report(spec.id, Finish { results, digest, checkpoint, took_us, work_us: took_us }, cx);
        if let Some(Bundle { followers, loans, .. }) = self.bundle.take_if(|bundle| bundle.current == spec.id) {
            self.begin_next(followers, loans, cx);
        }
    }

    fn report(&mut self, step: TaskId, finish: Finish, cx: &mut Context) {
        let Some(answering) = self.answering.as_mut().filter(|answering| answering.taken == Some(step)) else {
            self.caller.send(Some(step), Op::Finish(finish), cx);
            return;
        };
        let mut response = Response::of(&finish);
        if self.caller.last_with_blob.take().is_some() {
            response.results = None;
        }
        self.caller.leave(Some(step), false, Op::Finish(finish), cx);
        answering.taken = None;
        if let Some(end) = answering.end {
            end.send(self.caller.clock, Signal::Response(response), cx);
        }
    }

    fn checkpoint(&mut self, cx: &mut Context) -> Option<Value> {
        (!cx.shape.work.unpicklable).then(|| self.caller.pack(self.state.clone(), cx))
    }
}
