//! A worker process: some tasks stacked on each other, or one actor.

use std::collections::VecDeque;

use upwell_protocol::hotline::Response;
use upwell_protocol::session::{BUNDLE_LIFE, Finish, Op, Reply, Run};
use upwell_protocol::{Failure, Kind, SessionId, TaskId, Time, Value, codec};

use super::caller::Caller;
use super::hotline::{Answering, Calling, Signal};
use super::memory::{ActorState, Memory};
use super::pipe::{Delivery, Pipe, Upload};
use super::thread::{Pause, Thread};
use super::turns::Turns;
use crate::cluster::HostEvent;
use crate::context::{Context, Event, Life};
use crate::oracle::{Applied, Product, Promise};
use crate::rng::mix;
use crate::workload::{Arguments, Checkpoints, Datum, digest_of};

pub struct Worker {
    life: Life,
    session: SessionId,
    /// Until the welcome.
    pipe: Option<Pipe>,
    /// From the welcome until the process dies.
    work: Option<Work>,
}

struct Work {
    caller: Caller,
    steps: Vec<Step>,
    actor: Option<ActorState>,
    /// An actor's orders, while it is busy with an earlier one.
    orders: VecDeque<Delivery>,
    bundle: Option<Bundle>,
    /// Results that are held back are written by this time.
    write_by: Time,
    answering: Option<Answering>,
    /// What hotlines have brought and is yet to be read, by their numbers. It may overtake the node's word of them.
    signals: Vec<(u64, Signal)>,
    turns: Turns,
    cancelled: Vec<TaskId>,
}

/// Tasks that wait for their turn.
struct Bundle {
    current: TaskId,
    /// Never empty.
    followers: VecDeque<Run>,
    delivery: Delivery,
}

struct Step {
    run: Run,
    token: u64,
    began: Time,
    thread: Thread,
    /// The failure among its needed values, if there is one. It then ends with that, without running.
    doom: Option<Failure>,
    is_runnable: bool,
    /// The step that kept it, and is waiting for it.
    parent: Option<TaskId>,
}

impl Worker {
    pub fn new(pipe: Pipe) -> Self {
        Worker { life: pipe.life, session: pipe.session, pipe: Some(pipe), work: None }
    }

    pub fn release_code(&mut self, cx: &mut Context) {
        self.work.iter_mut().for_each(|work| work.caller.release_code(cx));
    }

    pub fn describe(&self) -> impl Iterator<Item = String> {
        let steps = self.work.iter().flat_map(|work| &work.steps);
        steps.map(|step| format!("n{} s{} {}", self.life.host, self.session.0, step.thread.describe()))
    }

    pub fn computing(&self) -> impl Iterator<Item = TaskId> {
        let steps = self.work.iter().flat_map(|work| &work.steps);
        steps.filter(|step| step.thread.is_computing()).map(|step| step.run.spec.id)
    }

    pub fn crash(&mut self, cx: &mut Context) {
        self.die(true, cx);
    }

    pub fn die(&mut self, for_good: bool, cx: &mut Context) {
        if let Some(mut pipe) = self.pipe.take().or(self.work.take().and_then(|work| work.caller.pipe)) {
            pipe.send(Upload::End { for_good }, cx);
        }
    }

    pub fn hear_hotline(&mut self, number: u64, signal: Signal, cx: &mut Context) {
        let Some(work) = &mut self.work else { return };
        // A call is over too soon for the nemesis to hit many at the moments that matter.
        if cx.library.crashes_on_hotlines && cx.rng.percent(2) {
            return self.crash(cx);
        }
        work.signals.push((number, signal));
        work.read_signals();
        self.advance(cx);
    }

    pub fn hear(&mut self, delivery: Delivery, cx: &mut Context) {
        if let Some(pipe) = self.pipe.take() {
            let Reply::Welcome { caller, .. } = delivery.reply else {
                return cx.oracle.flag(Promise::Contract, format!("{:?} came before a welcome", delivery.reply));
            };
            cx.oracle.admitted(caller);
            let (steps, actor, orders, bundle, write_by, answering, signals) = Default::default();
            let caller = Caller::new(caller, pipe);
            let (turns, cancelled) = Default::default();
            self.work =
                Some(Work { caller, steps, actor, orders, bundle, write_by, answering, signals, turns, cancelled });
        } else if matches!(delivery.reply, Reply::Farewell) {
            // Or else its hook hangs.
            if cx.rng.percent(70) {
                self.crash(cx);
            }
        } else if let Some(work) = &mut self.work {
            work.hear(delivery, self.life, cx);
            work.read_signals();
            self.advance(cx);
        }
    }

    pub fn computed(&mut self, id: TaskId, cx: &mut Context) {
        if let Some(step) = self.work.iter_mut().flat_map(|work| &mut work.steps).find(|step| step.run.spec.id == id) {
            step.thread.computed();
            step.is_runnable = true;
            self.advance(cx);
        }
    }

    /// Some kept children may have waited too long.
    pub fn wake(&mut self, cx: &mut Context) {
        if let Some(Work { caller, .. }) = &mut self.work {
            let news = caller.nursery.poll(cx.agenda.now());
            caller.tell(news, cx);
        }
    }

    fn advance(&mut self, cx: &mut Context) {
        self.run_steps(cx);
        if let Some(at) = self.work.as_ref().and_then(|work| work.caller.nursery.deadline()) {
            cx.after(at - cx.agenda.now(), Event::Host(self.life, HostEvent::Alarm(self.session)));
        }
    }

    fn run_steps(&mut self, cx: &mut Context) {
        while let Some(work) = &mut self.work {
            work.settle_hotlines(cx);
            let Some(index) = work.steps.iter().position(|step| step.is_runnable) else {
                let is_free = work.steps.is_empty() || work.is_concurrent(cx);
                match work.orders.pop_front_if(|_| is_free) {
                    Some(order) => work.obey(&order, self.life, cx),
                    None => return work.hurry(cx),
                }
                continue;
            };
            let step = &mut work.steps[index];
            step.is_runnable = false;
            match if step.doom.is_some() { Pause::Done } else { step.thread.run(&mut work.caller, cx) } {
                Pause::Blocked => work.hurry(cx),
                Pause::Computing(time) => {
                    cx.after_about(time, Event::Host(self.life, HostEvent::Computed(self.session, step.run.spec.id)));
                    if cx.agenda.now() + time >= work.write_by {
                        work.hurry(cx);
                    }
                    // Its results stay unwritten meanwhile, for a crash to lose.
                    if work.steps.len() == 1 && !work.is_concurrent(cx) {
                        return;
                    }
                }
                Pause::Minding(child) => {
                    let parent = Some(step.run.spec.id);
                    work.hurry(cx);
                    work.begin(&child, parent, &Delivery::bare(), self.life, cx);
                }
                Pause::Crashed => self.crash(cx),
                Pause::Done if work.actor.is_some() && !work.turns.is_due(step.run.spec.id) => {}
                // A crash that a kept child may have caused uses up no retry.
                Pause::Done if step.parent.is_some() && cx.rng.percent(1) => self.crash(cx),
                // Bundles are over too soon for the nemesis to hit many, and a crash in one uses up no retry.
                Pause::Done if work.bundle.is_some() && cx.rng.percent(3) => self.crash(cx),
                Pause::Done => {
                    let step = work.steps.remove(index);
                    work.pace(&step.run, cx);
                    let (id, parent) = (step.run.spec.id, step.parent);
                    cx.oracle.stayed(&step.run.spec, self.life, step.began..cx.agenda.now());
                    work.finish(step, cx);
                    work.caller.release_receipts(id, cx);
                    if work.is_concurrent(cx) {
                        work.steps.iter_mut().for_each(|step| step.is_runnable = true);
                    }
                    if let Some(parent) = work.steps.iter_mut().find(|step| Some(step.run.spec.id) == parent) {
                        parent.thread.computed();
                        parent.is_runnable = true;
                    }
                    if let Some(Bundle { followers, delivery, .. }) = work.bundle.take_if(|it| it.current == id) {
                        work.begin_next(followers, delivery, self.life, cx);
                    }
                }
            }
        }
    }
}

impl Work {
    fn hear(&mut self, delivery: Delivery, life: Life, cx: &mut Context) {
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
            Reply::Brief { code, value, takes } => self.caller.nursery.handle_brief(*code, value.clone(), *takes),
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
                self.caller.send(None, false, Op::Unsure, cx);
            }
            &Reply::Cancel(id) => self.cancel(id, cx),
            Reply::Listen => self.answering = Some(Answering { end: delivery.hotline, taken: None }),
            Reply::HangUp => {
                let end = self.answering.as_mut().and_then(|answering| answering.end.take());
                end.into_iter().for_each(|mut end| end.send(Signal::HungUp, cx));
            }
            reply => {
                if let Reply::Saved(number) = reply {
                    self.caller.saved(*number, cx);
                }
                for step in &mut self.steps {
                    step.is_runnable |= step.thread.hear(&delivery, &mut self.caller, cx);
                }
            }
        }
    }

    fn cancel(&mut self, id: TaskId, cx: &mut Context) {
        let is_it = |order: &Delivery| matches!(&order.reply, Reply::Run(run) if run.spec.id == id);
        let queued = self.orders.iter().position(is_it).filter(|_| !self.steps.is_empty() && !self.is_concurrent(cx));
        if queued.and_then(|place| self.orders.remove(place)).is_some() {
            self.caller.send(Some(id), false, Op::Withdraw, cx);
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

    fn is_concurrent(&self, cx: &Context) -> bool {
        self.actor.as_ref().is_some_and(|actor| cx.library[actor.class].extras.is_concurrent)
    }

    fn read_signals(&mut self) {
        for (number, signal) in std::mem::take(&mut self.signals) {
            let calling = self.caller.calling.as_mut().filter(|calling| calling.end.number == number);
            let answering =
                self.answering.as_mut().filter(|it| it.end.as_ref().is_some_and(|end| end.number == number));
            match (signal, calling, answering) {
                (Signal::Response(response), Some(calling), _) => calling.response = Some(response),
                (_, Some(_), _) => self.caller.calling = None,
                (Signal::Call(spec), _, Some(answering)) => {
                    answering.taken = Some(spec.id);
                    let (values, replaying, finished, implied, gpus, unhurried) = Default::default();
                    let reply = Reply::Run(Run { spec, values, replaying, finished, implied, gpus, unhurried });
                    self.orders.push_back(Delivery { reply, loans: Vec::new(), hotline: None });
                }
                (_, _, Some(answering)) => answering.end = None,
                (signal, None, None) => self.signals.push((number, signal)),
            }
        }
    }

    /// Tells the node of an actor's hanging up, and each thread of what it awaits from its hotline.
    fn settle_hotlines(&mut self, cx: &mut Context) {
        if self.answering.take_if(|answering| answering.end.is_none() && answering.taken.is_none()).is_some() {
            self.caller.send(None, false, Op::HangUp, cx);
        }
        for step in &mut self.steps {
            step.is_runnable |= step.thread.hear_hotline(&mut self.caller, cx);
        }
    }

    fn begin_next(&mut self, mut followers: VecDeque<Run>, delivery: Delivery, life: Life, cx: &mut Context) {
        let run = followers.pop_front().expect("a bundle is not empty");
        self.begin(&run, None, &delivery, life, cx);
        self.bundle = (!followers.is_empty()).then_some(Bundle { current: run.spec.id, followers, delivery });
    }

    /// Decides whether the finish of this step is written at once.
    fn pace(&mut self, run: &Run, cx: &mut Context) {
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
    fn hurry(&mut self, cx: &mut Context) {
        if let Some(bundle) = self.bundle.take() {
            self.caller.send(Some(bundle.current), false, Op::Decline, cx);
        }
        self.caller.pipe.iter_mut().for_each(|pipe| pipe.flush(cx));
    }

    fn obey(&mut self, order: &Delivery, life: Life, cx: &mut Context) {
        match &order.reply {
            Reply::Run(Run { spec, .. })
                if spec.is_void() || (self.cancelled.contains(&spec.id) && !spec.is_concurrent()) =>
            {
                self.caller.send(Some(spec.id), false, Op::Withdraw, cx);
            }
            Reply::Run(run) => self.begin(run, None, order, life, cx),
            Reply::Restore { spec, checkpoint, .. } => {
                let bytes = order.payload(checkpoint, &mut cx.oracle);
                self.actor = bytes.ok().and_then(|bytes| Some(codec::decode_first(&bytes).ok()?.0));
                if self.actor.is_none() {
                    cx.oracle.flag(Promise::ActorCalls, format!("{:?} is to be restored from {checkpoint:?}", spec.id));
                }
            }
            _ => {
                let state = if self.steps.is_empty() { self.checkpoint(cx) } else { None };
                self.caller.send(None, false, Op::Checkpoint { state, took_us: 0 }, cx);
            }
        }
    }

    fn begin(&mut self, run: &Run, parent: Option<TaskId>, delivery: &Delivery, life: Life, cx: &mut Context) {
        if parent.is_none() {
            self.caller.nursery.handle_run(run);
        }
        let spec = &run.spec;
        let (Arguments { function, token, follows }, _) =
            codec::decode_first(&spec.args).expect("arguments are intact");
        cx.oracle.started(run, life.host);
        if cx.library[function].retires {
            self.caller.send(None, false, Op::Retire, cx);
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
        let mut thread = Thread::step(function, memory, run);
        let outcomes = thread.read(&spec.needs, &run.values, delivery, cx);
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

    fn finish(&mut self, step: Step, cx: &mut Context) {
        let Step { run: Run { spec, finished, .. }, token, began, thread, doom, .. } = step;
        let library = cx.library.clone();
        let function = &library[thread.function];
        let Thread { mut memory, readings, .. } = thread;
        let inner = function.export.and_then(|slot| *memory.slots.get(slot)?);
        if let Some(actor) = self.actor.as_ref().filter(|_| spec.is_concurrent()) {
            memory.learn(actor.memory.number);
            self.turns.take(spec.id).into_iter().for_each(|op| _ = self.caller.send(None, false, op, cx));
        }
        let number = memory.number;
        let mut returns = spec.returns;

        match (&spec.kind, &doom, &mut self.actor) {
            (Kind::Actor(..), Some(failure), _) => {
                cx.oracle.doom(spec.id.actor());
                self.caller.send(Some(spec.id), false, Op::Exit { reason: failure.to_string() }, cx);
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
        let saves = matches!(spec.kind, Kind::Actor(..)) || function.checkpoints == Checkpoints::WithEveryReply;
        let checkpoint = if saves { self.checkpoint(cx) } else { None };

        let applied = self.actor.as_ref().map(|actor| actor.applied.clone()).unwrap_or_default();
        cx.oracle.finished(spec.id, Product { outcomes, readings, applied });
        let took_us = (cx.agenda.now() - began).as_micros() as u32;
        let finish = Finish { results, digest, checkpoint, took_us };
        if let Some(finish) = self.caller.nursery.finish(spec.id, finish) {
            self.send_finish(spec.id, finish, cx);
        }
    }

    fn send_finish(&mut self, step: TaskId, finish: Finish, cx: &mut Context) {
        let Some(answering) = self.answering.as_mut().filter(|answering| answering.taken == Some(step)) else {
            self.caller.send(Some(step), false, Op::Finish(finish), cx);
            return;
        };
        let mut response = Response::of(&finish);
        self.caller.pipe.iter_mut().for_each(|pipe| pipe.use_tray(cx));
        self.caller.send(Some(step), false, Op::Finish(finish), cx);
        if self.caller.last_with_blobs.take().is_some() {
            response.results = None;
        }
        answering.taken = None;
        answering.end.iter_mut().for_each(|end| end.send(Signal::Response(response.clone()), cx));
    }

    fn checkpoint(&mut self, cx: &Context) -> Option<Value> {
        let actor = self.actor.as_ref()?;
        let class = &cx.library[actor.class];
        (class.checkpoints != Checkpoints::Never).then(|| self.caller.pack(actor, actor.memory.refs(), class.large, cx))
    }
}
