//! What a worker has in hand: it takes the node's orders, and begins and finishes steps.

use std::collections::VecDeque;

use upwell_protocol::hotline::Response;
use upwell_protocol::session::{BUNDLE_LIFE, Finish, Op, Reply, Run};
use upwell_protocol::{CallerId, Failure, Kind, NodeId, TaskId, Time, Value, codec};

use super::caller::Caller;
use super::hotline::End;
use super::memory::{ActorState, Memory};
use super::pipe::Delivery;
use super::thread::Thread;
use super::turns::Turns;
use crate::context::{Context, Life};
use crate::hotline::{Answering, Calling, Heard, Signal};
use crate::oracle::{Applied, Cohort, Product, Promise};
use crate::rng::mix;
use crate::workload::{Arguments, Checkpoints, Datum, digest_of};

pub struct Work {
    pub caller: Caller,
    pub steps: Vec<Step>,
    pub actor: Option<ActorState>,
    /// An actor's orders, while it is busy with an earlier one.
    pub orders: VecDeque<Delivery>,
    pub bundle: Option<Bundle>,
    /// Results that are held back are written by this time.
    pub write_by: Time,
    answering: Option<Answering<End>>,
    /// What hotlines have brought and is yet to be read, by their numbers. It may overtake the node's word of them.
    pub signals: Vec<(u64, Signal)>,
    pub turns: Turns,
    cancelled: Vec<TaskId>,
    /// The driver of its latest job's program, if that runs ahead.
    program_ahead: Option<CallerId>,
}

/// Tasks that wait for their turn.
pub struct Bundle {
    pub current: TaskId,
    /// Never empty.
    pub followers: VecDeque<Run>,
    pub delivery: Delivery,
}

pub struct Step {
    pub run: Run,
    token: u64,
    pub began: Time,
    pub thread: Thread,
    /// The failure among its needed values, if there is one. It then ends with that, without running.
    pub doom: Option<Failure>,
    pub is_runnable: bool,
    /// The step that kept it, and is waiting for it.
    pub parent: Option<TaskId>,
}

impl Work {
    pub fn new(caller: Caller) -> Self {
        let (steps, actor, orders, bundle, write_by, answering, signals, turns, cancelled) = Default::default();
        Work {
            caller,
            steps,
            actor,
            orders,
            bundle,
            write_by,
            answering,
            signals,
            turns,
            cancelled,
            program_ahead: None,
        }
    }

    pub fn hear(&mut self, delivery: Delivery, life: Life, cx: &mut Context) {
        match &delivery.reply {
            Reply::Run(run) if matches!(run.spec.kind, Kind::Task(_)) => self.obey(&delivery, life, cx),
            Reply::Bundle(runs) => {
                if !self.steps.is_empty() || !runs.iter().all(|run| run.unhurried) {
                    cx.oracle.flag(Promise::Contract, format!("{runs:?} should not have been bundled"));
                }
                let mut runs = VecDeque::from(runs.clone());
                let code = runs[0].values[0].clone();
                runs.iter_mut().skip(1).for_each(|run| run.values.insert(0, code.clone()));
                self.write_by = cx.agenda.now() + BUNDLE_LIFE;
                self.begin_next(runs, delivery, life, cx);
            }
            Reply::Brief { code, value, takes, allowance } => {
                self.caller.nursery.handle_brief(*code, value.clone(), *takes, *allowance)
            }
            Reply::Run(_) | Reply::Restore { .. } | Reply::Checkpoint => self.orders.push_back(delivery),
            &Reply::Hotline { number, task, actor } => {
                let Some(mut end) = delivery.hotline else { return };
                self.caller.hang_up_if(|calling| calling.task == task, cx);
                let is_awaited = self.steps.iter().any(|step| step.thread.is_asking(number));
                if is_awaited && self.caller.calling.is_none() && self.caller.last_with_blobs < Some(number) {
                    self.caller.calling = Some(Calling::new(task, actor, end, cx.now()));
                } else {
                    end.send(Signal::HungUp, cx);
                }
            }
            Reply::Turns { pieces, skipped } => {
                self.turns.load(pieces, skipped);
                // A reply that differed would now end the actor, for which the oracle knows no excuse.
                self.caller.send(None, Op::Unsure, cx);
            }
            &Reply::Cancel(id) => self.cancel(id, cx),
            Reply::Listen => self.answering = Some(Answering { end: delivery.hotline, taken: None }),
            Reply::HangUp => {
                let end = self.answering.as_mut().and_then(|answering| answering.end.take());
                if let Some(mut end) = end {
                    end.send(Signal::HungUp, cx);
                }
            }
            reply => {
                self.caller.hear_confirmation(reply, cx);
                for step in &mut self.steps {
                    step.is_runnable |= step.thread.hear(&delivery, &mut self.caller, cx);
                }
            }
        }
    }

    fn cancel(&mut self, id: TaskId, cx: &mut Context) {
        if let Some(answering) = self.answering.take_if(|answering| answering.taken == Some(id)) {
            if let Some(mut end) = answering.end {
                end.send(Signal::HungUp, cx);
            }
            self.caller.send(None, Op::HangUp { unfinished: Some(id) }, cx);
        }
        let is_it = |order: &Delivery| matches!(&order.reply, Reply::Run(run) if run.spec.id == id);
        let queued = self.orders.iter().position(is_it).filter(|_| !self.steps.is_empty() && !self.is_concurrent(cx));
        if queued.and_then(|place| self.orders.remove(place)).is_some() {
            self.caller.send(Some(id), Op::Withdraw, cx);
        } else if let Some(step) =
            self.steps.iter_mut().find(|step| step.run.spec.id == id && step.run.spec.code().is_some())
        {
            step.doom = Some(Failure::Cancelled { function: step.run.spec.label.clone() });
            // The oracle must hear whether its last proposal stood.
            step.is_runnable |= !step.thread.awaits_identity();
        } else {
            self.cancelled.push(id);
        }
    }

    pub fn is_concurrent(&self, cx: &Context) -> bool {
        self.actor.as_ref().is_some_and(|actor| cx.library[actor.class].extras.is_concurrent)
    }

    pub fn read_signals(&mut self) {
        for (number, signal) in std::mem::take(&mut self.signals) {
            match signal.deliver(number, &mut self.caller.calling, &mut self.answering) {
                Heard::Call(run) => {
                    self.orders.push_back(Delivery { reply: Reply::Run(run), loans: Vec::new(), hotline: None })
                }
                Heard::Stray(signal) => self.signals.push((number, signal)),
                Heard::Nothing => {}
            }
        }
    }

    /// Tells the node of an actor's hanging up, and each thread of what it awaits from its hotline.
    pub fn settle_hotlines(&mut self, cx: &mut Context) {
        if self.answering.take_if(|answering| answering.is_over()).is_some() {
            self.caller.send(None, Op::HangUp { unfinished: None }, cx);
        }
        for step in &mut self.steps {
            step.is_runnable |= step.thread.hear_hotline(&mut self.caller, cx);
        }
    }

    pub fn begin_next(&mut self, mut followers: VecDeque<Run>, delivery: Delivery, life: Life, cx: &mut Context) {
        let run = followers.pop_front().expect("a bundle is not empty");
        self.begin(&run, None, &delivery, life, cx);
        self.bundle = (!followers.is_empty()).then_some(Bundle { current: run.spec.id, followers, delivery });
    }

    /// Decides whether the finish of this step is written at once.
    pub fn pace(&mut self, run: &Run, cx: &mut Context) {
        if run.unhurried && !self.orders.is_empty() && self.write_by <= cx.agenda.now() {
            self.write_by = cx.agenda.now() + BUNDLE_LIFE;
        }
        let has_next = self.bundle.is_some() || !self.orders.is_empty();
        match &mut self.caller.pipe {
            Some(pipe) if run.unhurried && has_next && cx.agenda.now() < self.write_by => pipe.hold_back(),
            _ => self.hurry(cx),
        }
    }

    /// Declines the rest of the bundle, and writes all that has been held back.
    pub fn hurry(&mut self, cx: &mut Context) {
        if let Some(bundle) = self.bundle.take() {
            self.caller.send(Some(bundle.current), Op::Decline, cx);
        }
        if let Some(pipe) = &mut self.caller.pipe {
            pipe.flush(cx);
        }
    }

    pub fn obey(&mut self, order: &Delivery, life: Life, cx: &mut Context) {
        match &order.reply {
            Reply::Run(Run { spec, .. })
                if spec.is_void() || (self.cancelled.contains(&spec.id) && !spec.is_concurrent()) =>
            {
                self.caller.send(Some(spec.id), Op::Withdraw, cx);
            }
            Reply::Run(run) => self.begin(run, None, order, life, cx),
            Reply::Restore { spec, checkpoint, .. } => {
                self.program_ahead = spec.program_ahead();
                let bytes = order.payload(checkpoint, &mut cx.oracle);
                self.actor = bytes.ok().and_then(|bytes| Some(codec::decode_first(&bytes).ok()?.0));
                if self.actor.is_none() {
                    cx.oracle.flag(Promise::ActorCalls, format!("{:?} is to be restored from {checkpoint:?}", spec.id));
                }
                self.caller.send(None, Op::Restored, cx);
            }
            _ => {
                let state = if self.steps.is_empty() { self.checkpoint(cx) } else { None };
                let has_handles = self.actor.iter().flat_map(|actor| actor.memory.refs()).any(|id| id.is_actor());
                if state.is_none() && self.steps.is_empty() && !has_handles {
                    self.caller.send(None, Op::Disown, cx);
                }
                self.caller.send(None, Op::Checkpoint { state, took_us: 0 }, cx);
            }
        }
    }

    pub fn begin(&mut self, run: &Run, parent: Option<TaskId>, delivery: &Delivery, life: Life, cx: &mut Context) {
        if parent.is_none() {
            self.caller.nursery.handle_run(run);
        }
        let spec = &run.spec;
        let (Arguments { function, token, follows }, _) =
            codec::decode_first(&spec.args).expect("arguments are intact");
        cx.oracle.started(run, life.host);
        if spec.callee().is_none() {
            self.program_ahead = spec.program_ahead();
        }
        cx.oracle.begun_in(spec, self.caller.id, self.program_ahead);
        let cohort = self.program_ahead.map(|program| Cohort::of(program, self.caller.id));
        if cx.library[function].retires {
            self.caller.send(None, Op::Retire, cx);
        }
        let memory = match (&spec.kind, &self.actor) {
            (Kind::Call(_), Some(actor)) => {
                cx.oracle.applying(spec.id, follows, &actor.applied);
                let mut memory = actor.memory.clone();
                memory.slots.push(memory.kept);
                // What else has finished by now depends on timing, so a call that overlaps others does not look.
                memory.number = if spec.is_concurrent() { 0 } else { memory.number };
                memory.learn(token);
                memory
            }
            // The constructor has failed, and this worker is on its way out.
            (Kind::Call(actor), None) if cx.oracle.is_doomed(*actor) => return,
            (Kind::Task(_) | Kind::Actor(..), None) => Memory::new(token, &spec.refs),
            _ => return cx.oracle.flag(Promise::Contract, format!("{spec:?} was sent to the wrong kind of worker")),
        };
        let mut thread = Thread::step(function, memory, run, NodeId(life.host as u32).shard(), cohort);
        let outcomes = thread.reader.read(&spec.needs, &run.values, delivery, cx);
        outcomes.iter().for_each(|outcome| thread.memory.learn_outcome(outcome));
        let doom = outcomes.into_iter().find_map(Result::err);
        self.steps.push(Step {
            run: run.clone(),
            token,
            began: cx.agenda.now(),
            thread,
            doom,
            is_runnable: true,
            parent,
        });
    }

    pub fn finish(&mut self, step: Step, cx: &mut Context) {
        let Step { run: Run { spec, finished, .. }, token, began, thread, doom, .. } = step;
        let library = cx.library.clone();
        let function = &library[thread.function];
        let Thread { mut memory, reader, .. } = thread;
        let inner = function.export.and_then(|slot| *memory.slots.get(slot)?);
        if let Some(actor) = self.actor.as_ref().filter(|_| spec.is_concurrent()) {
            memory.learn(actor.memory.number);
            self.turns.take(spec.id).into_iter().for_each(|op| _ = self.caller.send(None, op, cx));
        }
        let number = memory.number;
        let mut returns = spec.returns;

        match (&spec.kind, &doom, &mut self.actor) {
            (Kind::Actor(..), Some(failure), _) => {
                cx.oracle.doom(spec.id.actor());
                self.caller.send(Some(spec.id), Op::Exit { reason: failure.to_string() }, cx);
                return;
            }
            (Kind::Actor(..), None, _) => {
                memory.slots.truncate(spec.refs.len());
                self.actor = Some(ActorState { class: thread.function, memory, applied: Vec::new() });
                returns = 0;
            }
            (Kind::Call(_), _, Some(actor)) => {
                memory.slots.truncate(actor.memory.slots.len());
                actor.memory = memory;
                actor.applied.push(Applied { call: spec.id, token, state: number });
            }
            _ => {}
        }

        let outcome = |index| doom.clone().map_or(Ok(Datum { number: mix(number, u64::from(index)), inner }), Err);
        let outcomes: Vec<_> = (0..returns).map(outcome).collect();
        let sealed_already = if finished { outcomes.len() } else { 0 };
        let results = outcomes[sealed_already..].iter().map(|outcome| match outcome {
            Ok(datum) => self.caller.pack(datum, Vec::from_iter(datum.inner), function.large, cx),
            Err(failure) => Value::from(failure.clone()),
        });
        let (results, digest) = (results.collect(), digest_of(&outcomes));
        let is_undeclared_constructor = matches!(spec.kind, Kind::Actor(..)) && !spec.deterministic;
        let saves = is_undeclared_constructor || function.checkpoints == Checkpoints::WithEveryReply;
        let checkpoint = if saves { self.checkpoint(cx) } else { None };

        let applied = self.actor.as_ref().map(|actor| actor.applied.clone()).unwrap_or_default();
        cx.oracle.finished(spec.id, Product { outcomes, readings: reader.readings, applied });
        let took_us = (cx.agenda.now() - began).as_micros() as u32;
        let finish = Finish { results, digest, checkpoint, took_us, work_us: took_us };
        if let Some(finish) = self.caller.nursery.finish(spec.id, finish) {
            self.send_finish(spec.id, finish, cx);
        }
    }

    fn send_finish(&mut self, step: TaskId, finish: Finish, cx: &mut Context) {
        let Some(answering) = self.answering.as_mut().filter(|answering| answering.taken == Some(step)) else {
            self.caller.send(Some(step), Op::Finish(finish), cx);
            return;
        };
        let mut response = Response::of(&finish);
        if let Some(pipe) = &mut self.caller.pipe {
            pipe.use_tray(cx);
        }
        self.caller.send(Some(step), Op::Finish(finish), cx);
        if self.caller.last_with_blobs.take().is_some() {
            response.results = None;
        }
        answering.taken = None;
        if let Some(end) = &mut answering.end {
            end.send(Signal::Response(response.clone()), cx);
        }
    }

    fn checkpoint(&mut self, cx: &Context) -> Option<Value> {
        let actor = self.actor.as_ref()?;
        let class = &cx.library[actor.class];
        (class.checkpoints != Checkpoints::Never).then(|| self.caller.pack(actor, actor.memory.refs(), class.large, cx))
    }
}
