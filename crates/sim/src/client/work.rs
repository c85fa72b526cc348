//! What a worker has in hand: it carries out orders, and works out what each step's results are.

use upwell_protocol::session::{Finish, Op, Run};
use upwell_protocol::{CallerId, Failure, Kind, NodeId, Spec, TaskId, Time, Value, codec};
use upwell_session::{Delivery, Order};

use super::caller::Caller;
use super::captures::{Captures, Midway, Saved, UNLOADABLE_PERCENT, is_unfit};
use super::memory::{ActorState, Memory};
use super::output_snapshots::OutputSnapshots;
use super::thread::{Frame, Thread};
use super::turns::Turns;
use crate::cluster::HostEvent;
use crate::context::{Context, Event, HostIncarnation};
use crate::oracle::{Applied, Cohort, Product, Promise};
use crate::rng::mix;
use crate::workload::{Arguments, Checkpoints, Datum, digest_of};

const WRONG_HINT_PERCENT: usize = 10;

#[derive(Clone)]
pub struct Work {
    pub caller: Caller,
    pub steps: Vec<Step>,
    pub actor: Option<ActorState>,
    pub turns: Turns,
    pub captures: Captures,
    pub output_snapshots: OutputSnapshots,
    /// The step that it has been restored in the middle of, until it is told to go on.
    midway: Option<Midway>,
    /// It waits for its node to end it.
    is_giving_way: bool,
    /// The driver of its latest work item's program, if that runs ahead.
    program_ahead: Option<CallerId>,
}

#[derive(Clone)]
pub struct Step {
    pub run: Run,
    token: u64,
    pub began: Time,
    pub thread: Thread,
    /// The failure among its needed values, if there is one. It then ends with that, without running.
    pub doom: Option<Failure>,
    pub is_runnable: bool,
}

impl Work {
    pub fn new(caller: Caller) -> Self {
        let (steps, actor, turns, captures, output_snapshots, midway, is_giving_way, program_ahead) =
            Default::default();
        Work { caller, steps, actor, turns, captures, output_snapshots, midway, is_giving_way, program_ahead }
    }

    /// Only a task or a constructor is interrupted. A call that has begun runs to its end.
    pub fn heed_cancellations(&mut self) {
        for id in self.caller.interrupted.drain(..) {
            if let Some(step) = self.steps.iter_mut().find(|it| it.run.spec.id == id && it.run.spec.code().is_some()) {
                step.doom = Some(Failure::Cancelled { function: step.run.spec.label.clone() });
                step.is_runnable = true;
            }
        }
    }

    pub fn obey(&mut self, order: Order, incarnation: HostIncarnation, cx: &mut Context) {
        match order {
            _ if self.is_giving_way => {}
            // Now and then its hook hangs.
            Order::Run(run, _) if run.spec.id.is_shutdown_hook() && cx.rng.percent(10) => self.is_giving_way = true,
            Order::Run(run, _) if run.spec.id.is_shutdown_hook() => {
                let finish = Finish {
                    results: Vec::new(),
                    digest: Default::default(),
                    checkpoint: None,
                    took_us: 0,
                    work_us: 0,
                };
                self.caller.session.finish(cx.now(), run.spec.id, finish, Vec::new());
            }
            Order::Run(run, _) if let Some(midway) = self.midway.take_if(|it| it.spec.id == run.spec.id) => {
                self.begin(Run { spec: midway.spec.into(), ..run }, Err(midway.frame), incarnation, cx)
            }
            _ if self.midway.is_some() => self.give_way(Op::Outdated),
            Order::Run(run, values) => {
                if self.caller.session.work().is_concurrent() && run.spec.callee().is_some() {
                    self.caller.session.announce(Some(run.spec.id));
                }
                self.begin(run, Ok(&values), incarnation, cx)
            }
            Order::Restore { spec, checkpoint, has_retained_log, .. } => {
                if self.restore_chain(&spec, &checkpoint, incarnation, cx) {
                    return;
                }
                self.program_ahead = spec.program_ahead();
                let saved = checkpoint.body.as_ref().ok().and_then(|bytes| Some(codec::decode_first(bytes).ok()?.0));
                let Some(Saved { actor, midway, is_capture }) = saved else {
                    return cx
                        .oracle
                        .flag(Promise::ActorCalls, format!("{:?} is to be restored from {checkpoint:?}", spec.id));
                };
                if is_capture && is_unfit(&spec, cx) {
                    return self.give_way(Op::Unfit);
                }
                let is_repeatable = !actor.as_ref().is_some_and(|actor| cx.library[actor.class].is_unseeded());
                if has_retained_log
                    && is_repeatable
                    && cx.library.has_unlike_machines
                    && cx.rng.percent(UNLOADABLE_PERCENT)
                {
                    return self.give_way(Op::Exit { reason: "its checkpoint does not load".into() });
                }
                (self.actor, self.midway) = (actor, midway);
                self.caller.gate.report_restored(&mut self.caller.session, is_capture, cx);
            }
            Order::Checkpoint(_) => {
                let state = if self.steps.is_empty() { self.checkpoint(cx) } else { None };
                if state.is_none() && self.steps.is_empty() && Captures::wants_one(&self.caller, cx) {
                    let saved = Saved { actor: self.actor.clone(), midway: None, is_capture: true };
                    self.captures.begin(&mut self.caller, None, saved);
                }
                let has_handles = self.actor.iter().flat_map(|actor| actor.memory.refs()).any(|id| id.is_actor());
                let blobs = self.caller.take_blobs();
                self.caller.session.checkpoint(state, blobs, 0, has_handles || !self.steps.is_empty());
            }
            Order::Turns { pieces, skipped } => {
                self.turns.load(&pieces, &skipped);
                // A reply that differed would now end the actor, for which the oracle knows no excuse.
                self.caller.session.tell(None, Op::Unsure);
            }
            Order::ShutdownHook => unreachable!("the process sees to that"),
            Order::Wake => unreachable!("it has one thread"),
        }
    }

    pub(super) fn give_way(&mut self, reason: Op) {
        self.is_giving_way = true;
        self.caller.session.tell(None, reason);
    }

    /// The step is about to compute. The node turns down a savepoint of one that may have none.
    pub fn consider_savepoint(&mut self, index: usize, cx: &mut Context) {
        let Step { run: Run { spec, .. }, thread, .. } = &self.steps[index];
        if Captures::wants_one(&self.caller, cx)
            && let Some(frame) = thread.frame()
        {
            let midway = Some(Midway { spec: Spec::clone(spec), frame });
            let saved = Saved { actor: self.actor.clone(), midway, is_capture: true };
            self.captures.begin(&mut self.caller, Some(spec.id), saved);
        }
    }

    /// It begins with the values that it needs, or else from a savepoint.
    fn begin(&mut self, run: Run, start: Result<&[Delivery], Frame>, incarnation: HostIncarnation, cx: &mut Context) {
        self.consider_output_snapshots(&run, cx);
        let spec = &run.spec;
        let (Arguments { function, token, follows }, _) =
            codec::decode_first(&spec.args).expect("arguments are intact");
        cx.oracle.started(&run, incarnation.host);
        if spec.callee().is_none() {
            self.program_ahead = spec.program_ahead();
        }
        cx.oracle.begun_in(spec, self.caller.session.caller, self.program_ahead);
        let cohort = self.program_ahead.map(|program| Cohort::of(program, self.caller.session.caller));
        if cohort.is_some() && spec.callee().is_some() || self.caller.gate.cohort(&self.caller.session, cx).is_none() {
            cx.oracle.begun_ungated(spec.id);
        }
        if cx.library[function].retires {
            self.caller.session.tell(None, Op::Retire);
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
        let mut thread = Thread::step(function, memory, &run, NodeId(incarnation.host as u32).shard(), cohort);
        let outcomes = match start {
            Ok(values) => thread.reader.read(&mut thread.memory, &spec.needs, values, &mut self.caller, cx),
            Err(frame) => {
                thread.go_on_from(frame);
                Vec::new()
            }
        };
        let doom = outcomes.into_iter().find_map(Result::err);
        self.steps.push(Step { run, token, began: cx.agenda.now(), thread, doom, is_runnable: true });
    }

    pub fn finish(&mut self, step: Step, cx: &mut Context) {
        let Step { run: Run { spec, finished, .. }, token, began, thread, doom, .. } = step;
        let library = cx.library.clone();
        let function = &library[thread.function];
        let Thread { mut memory, reader, .. } = thread;
        let inner = function.export.and_then(|slot| *memory.slots.get(slot)?);
        if let Some(actor) = self.actor.as_ref().filter(|_| spec.is_concurrent()) {
            memory.learn(actor.memory.number);
            self.turns.take(spec.id).into_iter().for_each(|turn| self.caller.session.note_turn(&turn, false));
        }
        let number = memory.number;
        let mut returns = spec.returns;

        match (&spec.kind, &doom, &mut self.actor) {
            (Kind::Actor(..), Some(failure), _) => {
                cx.oracle.doom(spec.id.actor());
                self.caller.session.tell(Some(spec.id), Op::Exit { reason: failure.to_string() });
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
        let is_nondeterministic_constructor = matches!(spec.kind, Kind::Actor(..)) && !spec.deterministic;
        let saves = is_nondeterministic_constructor || function.checkpoints == Checkpoints::WithEveryReply;
        let checkpoint = if saves { self.checkpoint(cx) } else { None };

        let applied = self.actor.as_ref().map(|actor| actor.applied.clone()).unwrap_or_default();
        cx.oracle.finished(spec.id, Product { outcomes, readings: reader.readings, applied });
        let took_us = (cx.agenda.now() - began).as_micros() as u32;
        let finish = Finish { results, digest, checkpoint, took_us, work_us: took_us };
        if spec.callee().is_some() && cx.library.workers_run_ahead {
            self.post_hint(spec.id, &finish, cx);
        }
        let blobs = self.caller.take_blobs();
        self.caller.session.finish(cx.now(), spec.id, finish, blobs);
    }

    /// It may come before the node has heard the same, or after. A few are wrong, as if the actor had then been lost.
    fn post_hint(&self, call: TaskId, finish: &Finish, cx: &mut Context) {
        let Some((mut hint, pipe)) = self.caller.session.hint_of(call, finish).zip(self.caller.pipe.as_ref()) else {
            return;
        };
        if cx.rng.percent(WRONG_HINT_PERCENT) {
            hint.bytes = codec::encode(&Datum { number: cx.rng.word(), inner: None }).into();
        }
        let event = Event::Host(pipe.incarnation, HostEvent::Hint(call.result(0), hint));
        cx.after_about(cx.costs.session_latency / 2, event);
    }

    fn checkpoint(&mut self, cx: &Context) -> Option<Value> {
        let actor = self.actor.as_ref()?;
        let class = &cx.library[actor.class];
        let saved = Saved { actor: Some(actor.clone()), midway: None, is_capture: false };
        (class.checkpoints != Checkpoints::Never)
            .then(|| self.caller.pack(&saved, actor.memory.refs(), class.large, cx))
    }
}
