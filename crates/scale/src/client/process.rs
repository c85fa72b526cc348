//! A driver with its script, or a worker with a task or an actor.

use upwell_protocol::session::{Finish, Op, Reply, Run};
use upwell_protocol::{Kind, SessionId, Time, Value, codec};
use upwell_session::{self as session, Answer, Order, Role};

use super::caller::{Caller, digest_of};
use super::thread::Thread;
use super::{Datum, Delivery, Port, unpack};
use crate::machine::{Context, Event};
use crate::meter::Count;
use crate::programs::{Function, Inputs, Program, Script};

/// Threads are numbered from one, so an alarm with this number is the session's own.
const NO_THREAD: u32 = 0;

pub struct Process {
    caller: Caller,
    /// A driver's, until it is welcomed.
    script: Option<Script>,
    threads: Vec<Thread>,
    threads_started: u32,
    /// An actor's state is the word and the refs that its last step returned, at the size that its constructor did.
    state: Datum,
    alarm: Option<Time>,
}

impl Process {
    pub fn new(socket: SessionId, script: Option<Script>) -> Self {
        let (threads, threads_started, state, alarm) = Default::default();
        let caller = Caller::new(socket, if script.is_some() { Role::BoundDriver } else { Role::Worker });
        Process { caller, script, threads, threads_started, state, alarm }
    }

    pub fn handle_replies(&mut self, deliveries: Vec<Delivery>, cx: &mut Context) {
        self.caller.wake(cx);
        deliveries.into_iter().for_each(|delivery| self.hear(delivery, cx));
        self.advance(cx);
    }

    pub fn handle_alarm(&mut self, thread: u32, cx: &mut Context) {
        self.caller.clock = self.caller.clock.max(cx.agenda.now());
        if thread == NO_THREAD {
            self.alarm = None;
            self.caller.session.handle_timeout(self.caller.clock);
        }
        self.threads.iter_mut().filter(|it| it.number == thread).for_each(Thread::wake);
        self.advance(cx);
    }

    fn hear(&mut self, delivery: Delivery, cx: &mut Context) {
        let Caller { session, clock, .. } = &mut self.caller;
        if let Reply::Welcome { caller, saves, .. } = delivery.reply {
            (session.caller, session.saves) = (caller, saves);
            return self.script.take().into_iter().for_each(|script| self.start(script, None));
        }
        let values = delivery.values();
        if let Err(fault) = session.handle_reply(*clock, delivery.reply, values) {
            cx.meter.wrong.push(format!("a session ended: {fault:?}"));
        }
        for (ticket, answer) in session.take_arrivals() {
            let Answer::Values(mut values) = answer else { unreachable!("a watch gets one value") };
            let word = unpack(values.remove(0), &mut cx.meter.wrong).word;
            self.threads.iter_mut().for_each(|thread| thread.end_watch(*clock, ticket, word, cx));
        }
    }

    fn advance(&mut self, cx: &mut Context) {
        loop {
            self.caller.carry_out(cx);
            let Caller { session, clock, .. } = &mut self.caller;
            if let Some(index) = self.threads.iter().position(|thread| thread.can_run(session)) {
                if let Some(result) = self.threads[index].advance(&mut self.caller, cx) {
                    let thread = self.threads.swap_remove(index);
                    self.finish(thread, result, cx);
                }
            } else if !self.threads.is_empty() || session.work().next_order().is_none() {
                break;
            } else if let Some(order) = session.take_order(*clock) {
                self.obey(order, cx);
            }
        }
        self.caller.flush(cx);
        if let Some(at) = self.caller.session.deadline().filter(|at| self.alarm.is_none_or(|alarm| *at < alarm)) {
            self.alarm = Some(at);
            cx.agenda.add(at.max(self.caller.clock), Event::Wake(self.caller.socket, NO_THREAD));
        }
    }

    fn obey(&mut self, order: Order, cx: &mut Context) {
        match order {
            Order::Run(run, values) => self.begin(run, values, cx),
            Order::Restore { checkpoint, .. } => {
                self.state = unpack(checkpoint, &mut cx.meter.wrong);
                self.caller.spend(cx.shape.costs.handling_us(self.state.size_bytes), cx);
                self.caller.session.tell(None, Op::Restored);
            }
            Order::Checkpoint(_) => {
                let (began, state) = (self.caller.clock, self.checkpoint(cx));
                let (took_us, blobs) = ((self.caller.clock - began).as_micros() as u32, self.caller.take_blobs());
                self.caller.session.checkpoint(state, blobs, took_us, true);
            }
            Order::Turns { .. } | Order::ShutdownHook | Order::Wake => {}
        }
    }

    fn begin(&mut self, run: Run, values: Vec<session::Delivery>, cx: &mut Context) {
        self.caller.carry_out(cx);
        self.caller.spend(cx.shape.costs.python_us, cx);
        cx.meter.add(Count::TasksRun, matches!(run.spec.kind, Kind::Task(_)).into());
        cx.meter.add(Count::CallsReplayed, run.finished.into());
        let (function, _) = codec::decode_first(&run.spec.args).expect("arguments are intact");
        // The code comes first, if it comes at all, and no function looks at more than the last value besides.
        let value = values.into_iter().map(|value| unpack(value, &mut cx.meter.wrong)).reduce(|_, it| it);
        let (value, refs, state) = (value.unwrap_or_default(), run.spec.refs.clone(), self.state.clone());
        let inputs = Inputs { value, refs, state, machine: cx.machine, work: cx.shape.work };
        self.start(|port| Function::start(function, port, inputs), Some(run));
    }

    fn start(&mut self, program: impl FnOnce(Port) -> Program, run: Option<Run>) {
        self.threads_started += 1;
        self.threads.push(Thread::new(self.threads_started, program, run, self.caller.clock));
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
        let (finish, blobs) =
            (Finish { results, digest, checkpoint, took_us, work_us: took_us }, self.caller.take_blobs());
        self.caller.session.finish(self.caller.clock, spec.id, finish, blobs);
    }

    fn checkpoint(&mut self, cx: &mut Context) -> Option<Value> {
        (!cx.shape.work.unpicklable).then(|| self.caller.pack(self.state.clone(), cx))
    }
}
