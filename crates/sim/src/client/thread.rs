//! The interpreter: one run of one function, on a driver or a worker.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::session::{Op, PutKind, Run};
use upwell_protocol::{
    ActorOptions, Cancel, Demand, Duration, Flow, Kind, Name, ObjectId, ShardId, Spec, TaskId, Time, UNIT, Yield,
};
use upwell_session::{
    Answer, Confirmation, Get, Got, Made, Operation, Progress, Proposal, Purpose, Question, ReadError, Session, Ticket,
    Urgency, Wait, Want,
};

use super::caller::Caller;
use super::demand::{ACTOR_CPU, demand};
use super::memory::Memory;
use super::output_gate::Act;
use super::reader::Reader;
use super::submission::{Submission, Submitter};
use crate::context::Context;
use crate::oracle::{Cohort, Origin, Promise};
use crate::rng::mix;
use crate::workload::groups::Constraints;
use crate::workload::{Datum, FunctionId, Instruction, Invocation, digest_of};

const PACE_PERCENT: usize = 30;

/// What a thread tells its process when it stops.
pub enum Pause {
    /// Until it [`Thread::can_go_on`], or until this time.
    Blocked(Option<Time>),
    Computing(Duration),
    Crashed,
    Done,
}

/// What it is in the middle of.
#[derive(Clone, Debug)]
enum Awaited {
    Computation,
    /// What this proposal stands for. It filled the slots from `first_slot` on.
    Identity {
        proposal: Proposal,
        proposed: TaskId,
        first_slot: usize,
    },
    Confirmation(Confirmation),
    Get {
        get: Get<Vec<ObjectId>>,
        objects: Vec<ObjectId>,
        opens: bool,
    },
    /// It says nothing, whether it is sealed or has gone.
    Receipt(Get<Vec<ObjectId>>),
    Wait(Wait),
    /// The rest of a list in which a get has met an error. The program catches that, waits, and gets them all.
    Rest(Wait),
    Room(Question),
    /// The node's answer to this line.
    Append(usize, Ticket),
    /// A save that follows this line, which it has not waited for.
    Passing(usize, u64),
    Act(Act),
}

/// Where a thread stands between two instructions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    pub memory: Memory,
    yielded: Vec<Datum>,
    open_batches: u32,
    constraints: Constraints,
    next: usize,
}

#[derive(Clone)]
pub struct Thread {
    pub function: FunctionId,
    pub memory: Memory,
    pub reader: Reader,
    yielded: Vec<Datum>,
    context: upwell_session::Context,
    deterministic: bool,
    runs_ahead: bool,
    /// By the thread's own account, the last request that it must hear is confirmed before it may show its IDs.
    owed: u64,
    /// It is deterministic, and all that it rests on is saved.
    derivable: bool,
    constraints: Constraints,
    next: usize,
    awaited: Option<Awaited>,
    want: Option<Want>,
}

fn judge(verdict: Result<(), String>, cx: &mut Context) -> Progress<Result<(), ReadError>> {
    verdict.unwrap_or_else(|evidence| cx.oracle.flag(Promise::Appends, evidence));
    Progress::Ready(Ok(()))
}

impl Thread {
    pub fn script(function: FunctionId, memory: Memory, runs_ahead: bool) -> Self {
        let (reader, yielded, context, deterministic, owed, derivable, constraints, next, awaited, want) =
            Default::default();
        Thread {
            function,
            memory,
            runs_ahead,
            reader,
            yielded,
            context,
            deterministic,
            owed,
            derivable,
            constraints,
            next,
            awaited,
            want,
        }
    }

    /// It has a cohort if it is part of a program that runs ahead.
    pub fn step(
        function: FunctionId,
        memory: Memory,
        Run { spec, derivable, .. }: &Run,
        shard: ShardId,
        cohort: Option<Cohort>,
    ) -> Self {
        let (context, reader) = (upwell_session::Context::of(spec.id), Reader::of(spec, shard, cohort));
        Thread {
            context,
            reader,
            deterministic: spec.deterministic,
            derivable: *derivable,
            ..Thread::script(function, memory, cohort.is_some())
        }
    }

    /// For a savepoint. What runs ahead has none here, since the oracle follows all that it has read.
    pub fn frame(&self) -> Option<Frame> {
        let (memory, yielded, open_batches) = (self.memory.clone(), self.yielded.clone(), self.context.open_batches);
        (!self.runs_ahead).then_some(Frame {
            memory,
            yielded,
            open_batches,
            constraints: self.constraints,
            next: self.next,
        })
    }

    pub fn go_on_from(&mut self, Frame { memory, yielded, open_batches, constraints, next }: Frame) {
        (self.memory, self.yielded, self.context.open_batches) = (memory, yielded, open_batches);
        (self.constraints, self.next) = (constraints, next);
    }

    /// Its process has been restored from an output snapshot, which was logged together with all that it had asked.
    pub fn forget_dues(&mut self) {
        self.owed = 0;
    }

    pub fn describe(&self) -> String {
        let Thread { context, next, function, awaited, .. } = self;
        format!("{:?} at instruction {next} of {function:?} awaits {awaited:?}", context.step)
    }

    pub fn can_go_on(&self, session: &Session) -> bool {
        self.want.is_some_and(|want| session.is_met(want))
    }

    pub fn is_computing(&self) -> bool {
        matches!(self.awaited, Some(Awaited::Computation))
    }

    pub fn is_getting(&self) -> bool {
        matches!(self.awaited, Some(Awaited::Get { .. }))
    }

    pub fn computed(&mut self) {
        self.awaited = None;
    }

    pub fn run(&mut self, caller: &mut Caller, cx: &mut Context) -> Pause {
        let library = cx.library.clone();
        let body = &library[self.function].body;
        // A driver that ends waits for its provisional submissions.
        let ending = (self.runs_ahead && self.context.step.is_none()).then_some(&Instruction::Flush);
        loop {
            caller.carry_out(cx);
            let pause = match self.awaited.take() {
                Some(awaited) => self.poll(awaited, caller, cx),
                None => {
                    self.check_dues(caller, cx);
                    let Some(instruction) = body.get(self.next).or(ending.filter(|_| self.next == body.len())) else {
                        return Pause::Done;
                    };
                    if matches!(instruction, Instruction::Compute(_))
                        && self.append(caller, cx).or_else(|| self.act(caller, cx)).is_some()
                    {
                        continue;
                    }
                    self.next += 1;
                    self.execute(instruction, caller, cx)
                }
            };
            if let Some(pause) = pause {
                return pause;
            }
        }
    }

    /// Now and then, and whatever its earlier attempts did. Most are waited for, and a save follows some of the others.
    fn append(&mut self, Caller { session, pipe, .. }: &mut Caller, cx: &mut Context) -> Option<()> {
        (cx.library.append_percent > 0 && !session.is_gated() && cx.rng.percent(cx.library.append_percent))
            .then_some(())?;
        let (step, _) = session.work().reader(self.context).filter(|(step, _)| !step.finished)?;
        let is_deferred = cx.rng.percent(40);
        let (line, append) =
            cx.logs.ask(pipe.as_ref().map(|it| (it.incarnation, it.session))?, session.caller, step.id, is_deferred);
        let is_unrecorded = cx.rng.percent(20);
        self.awaited = match session.append((!is_unrecorded).then_some(step.id), append) {
            Some(ticket) => Some(Awaited::Append(line, ticket)),
            None => cx.rng.percent(50).then(|| Awaited::Passing(line, session.ask_for_save())),
        };
        Some(())
    }

    /// Now and then a step does something that the outside could see.
    fn act(&mut self, Caller { session, gate, .. }: &mut Caller, cx: &mut Context) -> Option<()> {
        self.context.step?;
        self.awaited = Some(Awaited::Act(gate.begin_act(session, cx)?));
        Some(())
    }

    /// Whether the engine may let it go on from a submission just now, by the simulation's own account.
    fn is_behind_gate(&self, caller: &Caller, cx: &Context) -> bool {
        let is_plain_step = self.context.step.is_some() && !self.deterministic && !self.runs_ahead;
        is_plain_step && caller.gate.cohort(&caller.session, cx).is_some()
    }

    /// Ends a step before its time. The oracle must first hear whether its last proposal stood.
    pub fn stop(&mut self, caller: &mut Caller, cx: &mut Context) -> Pause {
        if let Some(identity) = self.awaited.take_if(|awaited| matches!(awaited, Awaited::Identity { .. }))
            && let Some(pause) = self.poll(identity, caller, cx)
        {
            return pause;
        }
        match self.awaited.take() {
            Some(Awaited::Get { mut get, .. } | Awaited::Receipt(mut get)) => get.abandon(&mut caller.session),
            Some(Awaited::Wait(mut wait) | Awaited::Rest(mut wait)) => wait.abandon(&mut caller.session),
            Some(Awaited::Room(mut question)) => question.abandon(&mut caller.session),
            _ => {}
        }
        self.want = None;
        Pause::Done
    }

    /// Outside a batch, the session must not have let the thread go on from a submission that may yet be lost.
    fn check_dues(&mut self, caller: &Caller, cx: &mut Context) {
        if self.context.open_batches > 0 || self.owed == 0 {
            return;
        }
        let (id, owed) = (caller.session.caller, std::mem::take(&mut self.owed));
        if owed > caller.wiretap.ever_replicated {
            cx.oracle.flag(Promise::NeverDropped, format!("{id:?} went on before its request {owed} was confirmed"));
        }
    }

    fn poll(&mut self, mut awaited: Awaited, caller: &mut Caller, cx: &mut Context) -> Option<Pause> {
        let progress = self.advance(&mut awaited, caller, cx);
        self.want = None;
        match progress {
            Progress::Ready(Ok(())) => {}
            // As a program would that catches the error, and tries again.
            Progress::Ready(Err(ReadError::Stuck(_))) => self.next -= 1,
            Progress::Ready(Err(error)) => cx.oracle.flag(Promise::Contract, format!("{awaited:?} gave {error:?}")),
            Progress::Pending(want, until) => {
                (self.awaited, self.want) = (Some(awaited), Some(want));
                return Some(Pause::Blocked(until));
            }
        }
        None
    }

    fn advance(
        &mut self,
        awaited: &mut Awaited,
        caller: &mut Caller,
        cx: &mut Context,
    ) -> Progress<Result<(), ReadError>> {
        let may_be_unsaved = self.deterministic || self.runs_ahead || self.is_behind_gate(caller, cx);
        let (now, session) = (cx.now(), &mut caller.session);
        match awaited {
            Awaited::Computation => unreachable!("a thread that is computing is not run"),
            Awaited::Identity { proposal, proposed, first_slot } => proposal.poll(now, session).map(|made| {
                self.memory.slots[*first_slot..].iter_mut().flatten().for_each(|object| object.task = made.id);
                if let Some((own, logged)) = cx.oracle.identified(*proposed, made.id, may_be_unsaved) {
                    self.memory
                        .last_calls
                        .values_mut()
                        .filter(|token| **token == own)
                        .for_each(|token| *token = logged);
                }
                self.awaited = self.context.settle(made).map(Awaited::Confirmation);
                Ok(())
            }),
            // What was refused fails when it is read, too.
            Awaited::Confirmation(confirmation) => confirmation.poll(now, session).map(|_| {
                self.derivable |= self.deterministic && confirmation.made.step.is_some();
                Ok(())
            }),
            Awaited::Get { get, objects, opens } => {
                let hint = caller.hint.take_if(|(object, _)| objects[..] == [*object]);
                if let Some(value) = hint.and_then(|(_, hint)| get.take_hint(session, hint)) {
                    let outcome = self.reader.read_hint(&mut self.memory, objects[0], &value, caller, cx);
                    opens.then(|| self.reader.take_up(&mut self.memory, objects[0], &outcome, caller, cx));
                    return Progress::Ready(Ok(()));
                }
                get.poll(now, session).map(|got| got.map(|got| self.end_get(got, objects, *opens, caller, cx)))
            }
            Awaited::Receipt(get) => get.poll(now, session).map(|got| got.map(drop)),
            Awaited::Wait(wait) => wait.poll(now, session).map(|indices| {
                indices.map(|indices| indices.iter().for_each(|index| self.memory.learn(u64::from(*index))))
            }),
            Awaited::Rest(wait) => wait.poll(now, session).map(|indices| indices.map(|_| self.next -= 1)),
            Awaited::Append(line, ticket) => match session.take_answer(*ticket) {
                Some(Answer::Appended(Some(outcome))) => judge(cx.logs.answered(*line, outcome), cx),
                Some(_) => Progress::Ready(Ok(())),
                None => Progress::Pending(Want::Answer(*ticket), None),
            },
            Awaited::Passing(line, number) => match session.is_met(Want::Replicated(*number)) {
                true => judge(cx.logs.passed(*line), cx),
                false => Progress::Pending(Want::Replicated(*number), None),
            },
            Awaited::Act(act) => {
                if let Some(want) = act.poll(session) {
                    return Progress::Pending(want, None);
                }
                caller.gate.end_act(act, session.caller.shard, cx);
                Progress::Ready(Ok(()))
            }
            Awaited::Room(question) => question.poll(now, session).map(|answer| answer.map(drop)),
        }
    }

    fn end_get(&mut self, got: Got, objects: &[ObjectId], opens: bool, caller: &mut Caller, cx: &mut Context) {
        match got {
            Got::All(values) => {
                if self.context.step.is_none() {
                    let results = objects.iter().zip(&values).filter(|(_, value)| !value.is_error);
                    results.for_each(|(object, _)| cx.oracle.handed(caller.session.caller, object.task));
                }
                let outcomes = self.reader.read(&mut self.memory, objects, &values, caller, cx);
                if opens {
                    self.reader.take_up(&mut self.memory, objects[0], &outcomes[0], caller, cx);
                }
            }
            Got::Error(failed, _) => {
                self.memory.learn(objects.iter().take_while(|object| **object != failed).count() as u64);
                let wait = Wait::new(cx.now(), &mut caller.session, self.context, objects, objects.len(), None, false);
                self.awaited = Some(Awaited::Rest(wait));
            }
            Got::TimedOut => cx.oracle.flag(Promise::Contract, format!("a get of {objects:?} timed out by itself")),
        }
    }

    fn execute(&mut self, instruction: &Instruction, caller: &mut Caller, cx: &mut Context) -> Option<Pause> {
        let (memory, within) = (&mut self.memory, caller.session.within(self.context));
        match instruction {
            Instruction::Compute(time) => {
                self.awaited = Some(Awaited::Computation);
                return Some(Pause::Computing(*time));
            }
            Instruction::Unseeded => memory.learn(cx.rng.word()),
            Instruction::Crash => return Some(Pause::Crashed),

            Instruction::Put { large, export } => {
                let inner = export.and_then(|slot| memory.slots[slot]);
                self.put(inner, *large, PutKind::Value, caller, cx);
            }
            Instruction::PutArguments => self.put(None, true, PutKind::Arguments, caller, cx),
            Instruction::Task(invocation, placement) => {
                let kind = Kind::Task(demand(self.constraints, memory, UNIT, *placement, invocation.function, cx));
                self.invoke(Some(kind), invocation, cx.library[invocation.function].returns(), caller, cx);
            }
            Instruction::Actor(invocation, placement, name) => {
                let name = name.clone().map(|key| Name { key, handle: Bytes::new() });
                let (returns, options) = (
                    u32::from(name.is_some()),
                    ActorOptions { detached: name.is_some(), name, ..ActorOptions::default() },
                );
                let kind = Kind::Actor(
                    demand(self.constraints, memory, ACTOR_CPU, *placement, invocation.function, cx),
                    Box::new(options),
                );
                self.invoke(Some(kind), invocation, returns, caller, cx);
            }
            Instruction::Call(actor, invocation) => {
                let kind = memory.slots[*actor].map(|handle| Kind::Call(handle.task.actor()));
                self.invoke(kind, invocation, 1, caller, cx);
            }
            Instruction::Kill { actor, restart } => match memory.slots[*actor] {
                Some(handle) => self.order(Kind::Kill { actor: handle.task.actor(), restart: *restart }, caller, cx),
                None => memory.slots.push(None),
            },
            Instruction::Group(spec) => {
                let options = ActorOptions { group: Some(spec.clone()), ..ActorOptions::default() };
                self.order(Kind::Actor(Demand::default(), Box::new(options)), caller, cx);
            }
            Instruction::Ask(constraints) => self.constraints = *constraints,
            Instruction::Lookup(name) => self.order(Kind::Lookup(name.clone()), caller, cx),

            Instruction::Yield { large, export } => {
                let inner = export.and_then(|slot| memory.slots[slot]);
                self.yield_item(inner, *large, caller, cx);
            }
            Instruction::Next(slot) if memory.slots[*slot].is_none() => memory.slots.extend([None, None]),
            &Instruction::Cancel { slot, force, recursive } => {
                let cancel = Cancel { task: memory.slots[slot]?.task, force, recursive, serial: 0 };
                cx.oracle.cancelled(cancel);
                self.awaited = self.context.settle(caller.session.cancel(cancel)).map(Awaited::Confirmation);
            }

            Instruction::Get(slots) => {
                let objects = memory.objects(slots);
                self.begin_get(objects, false);
            }
            Instruction::Open(slot) | Instruction::Next(slot) => match memory.slots[*slot] {
                Some(object) => self.begin_get(vec![object], true),
                None => memory.slots.push(None),
            },
            Instruction::Wait { slots, count, timeout } => {
                let objects = memory.objects(slots);
                if *count > 0 && !objects.is_empty() {
                    let (session, count) = (&mut caller.session, *count as usize);
                    let wait = Wait::new(cx.now(), session, self.context, &objects, count, *timeout, false);
                    self.awaited = Some(Awaited::Wait(wait));
                }
            }
            Instruction::Pace if cx.rng.percent(PACE_PERCENT) => self.await_room(u64::MAX, caller, cx),
            Instruction::Pace => {}
            Instruction::AwaitRoom(below) => self.await_room(*below, caller, cx),
            Instruction::Glance(slot) => {
                let get = Op::Get(vec![memory.slots[*slot]?]);
                Question::new(cx.now(), &mut caller.session, within, get).abandon(&mut caller.session);
            }

            Instruction::Recall(object) => {
                memory.slots.push(Some(*object));
                caller.session.tell(within, Op::Hold(vec![*object]));
            }
            Instruction::Pin(slot) => {
                let object = memory.slots[*slot]?;
                self.awaited = caller.session.pin(self.context, object).map(Awaited::Confirmation);
            }
            Instruction::Flush => {
                let (id, number) = (caller.session.next_id(), caller.session.send(within, true, Op::Flush, Vec::new()));
                let flush = Made { id, step: within, number, needs_save: true };
                self.awaited = Some(Awaited::Confirmation(Confirmation::saved(flush)));
            }
            Instruction::Release(slot) => {
                let object = memory.slots[*slot].take().filter(|object| !memory.slots.contains(&Some(*object)))?;
                caller.release(vec![object]);
            }
            Instruction::Keep(slot) => memory.kept = memory.slots[*slot],
            Instruction::BeginBatch => self.context.begin_batch(),
            Instruction::EndBatch => self.awaited = self.context.end_batch().map(Awaited::Confirmation),
        }
        None
    }

    fn await_room(&mut self, below: u64, Caller { session, .. }: &mut Caller, cx: &Context) {
        let within = session.within(self.context);
        self.awaited = Some(Awaited::Room(Question::new(cx.now(), session, within, Op::AwaitRoom { below })));
    }

    fn begin_get(&mut self, objects: Vec<ObjectId>, opens: bool) {
        self.awaited = Some(Awaited::Get { get: Get::new(self.context, objects.clone(), None), objects, opens });
    }

    fn token(&self) -> u64 {
        mix(self.memory.number, self.next as u64)
    }

    fn submitter(&self, caller: &Caller) -> Submitter {
        let program = caller.session.program_for(self.context);
        Submitter { program, step: self.context.step, instruction: self.next - 1, token: self.token() }
    }

    fn put(&mut self, inner: Option<ObjectId>, large: bool, kind: PutKind, caller: &mut Caller, cx: &mut Context) {
        let (id, datum) = (caller.session.next_id(), Datum { number: self.token(), inner });
        let (value, digest) = (caller.pack(&datum, Vec::from_iter(inner), large, cx), digest_of(&datum));
        cx.oracle.put(id, self.context.step, self.next - 1, digest, datum);
        self.propose(Op::Put { id, value, digest, kind }, id, vec![id.result(0)], caller, cx);
    }

    fn yield_item(&mut self, inner: Option<ObjectId>, large: bool, caller: &mut Caller, cx: &mut Context) {
        let (step, index) = (self.context.step.expect("a driver does not yield"), self.yielded.len() as u32);
        let datum = Datum { number: self.token(), inner };
        let item = Some(caller.pack(&datum, Vec::from_iter(inner), large, cx));
        self.yielded.push(datum);
        cx.oracle.yielded(step, &self.yielded);
        let yielded = Yield { index, item, digest: digest_of(&self.yielded), fingerprint: Default::default() };
        let (op, blobs) = (Op::Yield(yielded), caller.take_blobs());
        caller.session.send(Some(step), false, op, blobs);
        caller.session.write(Urgency::Soon);
        if cx.library[self.function].extra_options.stream == Some(Flow::Paced) {
            caller.session.queue(None, Op::Hold(vec![step.receipt(index)]));
            caller.receipts.push(step.receipt(index));
            self.awaited = Some(Awaited::Receipt(Get::new(self.context, vec![step.receipt(index)], None)));
        }
    }

    fn invoke(&mut self, kind: Option<Kind>, call: &Invocation, returns: u32, caller: &mut Caller, cx: &mut Context) {
        let is_stream = cx.library[call.function].extra_options.stream.is_some();
        let creates = returns as usize + usize::from(matches!(kind, Some(Kind::Actor(..))) || is_stream);
        let submission =
            kind.and_then(|kind| self.submitter(caller).invoke(kind, call, returns, &mut self.memory, caller, cx));
        let Some(Submission { spec, origin }) = submission else {
            return self.memory.slots.extend(std::iter::repeat_n(None, creates));
        };
        self.submit(spec, origin, caller, cx);
    }

    fn order(&mut self, kind: Kind, caller: &mut Caller, cx: &mut Context) {
        let (spec, origin) = self.submitter(caller).order(kind, caller.session.next_id());
        self.submit(spec, origin, caller, cx);
    }

    fn submit(&mut self, spec: Spec, origin: Origin, caller: &mut Caller, cx: &mut Context) {
        let handle = matches!(spec.kind, Kind::Actor(..)).then(|| spec.id.actor().object());
        let creates = handle.into_iter().chain(spec.results()).chain(spec.stream().map(|_| spec.id.link(0))).collect();
        let (id, digest, site) = (spec.id, origin.digest, origin.site(&spec));
        cx.oracle.submitted(spec.clone(), origin);
        self.propose(Op::Submit { spec: spec.into(), digest, site }, id, creates, caller, cx);
    }

    fn propose(&mut self, op: Op, proposed: TaskId, creates: Vec<ObjectId>, caller: &mut Caller, cx: &mut Context) {
        let (first_slot, blobs, session) = (self.memory.slots.len(), caller.take_blobs(), &mut caller.session);
        self.memory.slots.extend(creates.into_iter().map(Some));
        let proposal = session.propose(self.context, Purpose::Shown, op, blobs);
        let Some(made) = proposal.known() else {
            self.awaited = Some(Awaited::Identity { proposal, proposed, first_slot });
            return;
        };
        if !made.needs_save && self.is_behind_gate(caller, cx) {
            cx.oracle.went_on_from(proposed);
            caller.gate.note_submission(proposed);
        } else if caller.session.saves && !self.derivable && !self.runs_ahead {
            self.owed = made.number;
        }
        self.awaited = self.context.settle(made).map(Awaited::Confirmation);
    }
}
