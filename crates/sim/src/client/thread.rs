//! The interpreter: one run of one function, on a driver or a worker.

use std::sync::Arc;

use bytes::Bytes;
use upwell_protocol::session::{Op, Reply, Run};
use upwell_protocol::{
    ActorOptions, CallerId, Cancel, Demand, Digest, Flow, Kind, Name, ObjectId, ShardId, Spec, StreamPart, TaskId,
    UNIT, Value, Yield,
};
use upwell_scheduler::Newborn;

use super::caller::Caller;
use super::demand::{ACTOR_CPU, demand};
use super::memory::Memory;
use super::pause::{Awaited, Pause, UNASKED};
use super::pipe::Delivery;
use super::reader::{Reader, answers};
use super::submission::{Submission, Submitter};
use crate::context::Context;
use crate::hotline::Outlook;
use crate::oracle::{Cohort, Origin, Promise};
use crate::rng::mix;
use crate::workload::groups::Wish;
use crate::workload::{Datum, FunctionId, Instruction, Invocation, digest_of};

const PACE_PERCENT: usize = 30;

pub struct Thread {
    pub function: FunctionId,
    /// `None` for a driver's script.
    pub step: Option<TaskId>,
    pub memory: Memory,
    pub reader: Reader,
    yielded: Vec<Datum>,
    /// Stands for its refs to kept children.
    kept: Vec<Arc<Spec>>,
    driver: CallerId,
    runs_ahead: bool,
    declared: bool,
    implied: bool,
    replaying: bool,
    batch_depth: u32,
    wish: Wish,
    next: usize,
    awaited: Option<Awaited>,
}

impl Thread {
    pub fn script(function: FunctionId, memory: Memory, driver: CallerId, runs_ahead: bool) -> Self {
        Thread {
            function,
            step: None,
            memory,
            reader: Reader::default(),
            yielded: Vec::new(),
            kept: Vec::new(),
            driver,
            runs_ahead,
            declared: false,
            implied: false,
            replaying: false,
            batch_depth: 0,
            wish: Wish::default(),
            next: 0,
            awaited: None,
        }
    }

    /// It has a cohort if it is part of a program that runs ahead.
    pub fn step(function: FunctionId, memory: Memory, run: &Run, shard: ShardId, cohort: Option<Cohort>) -> Self {
        let Run { spec, implied, replaying, .. } = run;
        let (step, declared) = (Some(spec.id), spec.deterministic);
        let script = Thread::script(function, memory, cohort.map_or(spec.driver, |it| it.program), cohort.is_some());
        let reader = Reader::of(spec, shard, cohort);
        Thread { step, declared, reader, implied: *implied, replaying: *replaying, ..script }
    }

    pub fn describe(&self) -> String {
        format!("{:?} at instruction {} of {:?} awaits {:?}", self.step, self.next, self.function, self.awaited)
    }

    pub fn run(&mut self, caller: &mut Caller, cx: &mut Context) -> Pause {
        let library = cx.library.clone();
        while self.awaited.is_none() {
            let body = &library[self.function].body;
            // A driver that ends waits for its provisional submissions.
            let ending = (self.runs_ahead && self.step.is_none()).then_some(&Instruction::Flush);
            let Some(instruction) = body.get(self.next).or(ending.filter(|_| self.next == body.len())) else {
                return Pause::Done;
            };
            self.next += 1;
            if let Some(pause) = self.execute(instruction, caller, cx) {
                return pause;
            }
        }
        Pause::Blocked
    }

    fn execute(&mut self, instruction: &Instruction, caller: &mut Caller, cx: &mut Context) -> Option<Pause> {
        let memory = &mut self.memory;
        match instruction {
            Instruction::Compute(time) => {
                self.awaited = Some(Awaited::Computation);
                return Some(Pause::Computing(*time));
            }
            Instruction::Unseeded => memory.learn(cx.rng.word()),
            Instruction::Crash => return Some(Pause::Crashed),

            Instruction::Put { large, export } => {
                let inner = export.and_then(|slot| memory.slots[slot]);
                self.put(inner, *large, caller, cx);
            }
            Instruction::Task(invocation, placement) => {
                let kind = Kind::Task(demand(self.wish, memory, UNIT, *placement, invocation.function, cx));
                self.invoke(Some(kind), invocation, cx.library[invocation.function].returns(), caller, cx);
            }
            Instruction::Actor(invocation, placement, name) => {
                let name = name.clone().map(|key| Name { key, handle: Bytes::new() });
                let (returns, options) = (
                    u32::from(name.is_some()),
                    ActorOptions { detached: name.is_some(), name, ..ActorOptions::default() },
                );
                let kind = Kind::Actor(
                    demand(self.wish, memory, ACTOR_CPU, *placement, invocation.function, cx),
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
            Instruction::Ask(wish) => self.wish = *wish,
            Instruction::Lookup(name) => self.order(Kind::Lookup(name.clone()), caller, cx),

            Instruction::Yield { large, export } => {
                let inner = export.and_then(|slot| memory.slots[slot]);
                self.yield_item(inner, *large, caller, cx);
            }
            Instruction::Next(slot) if memory.slots[*slot].is_none() => memory.slots.extend([None, None]),
            &Instruction::Cancel { slot, force, recursive } => {
                let cancel = Cancel { task: memory.slots[slot]?.task, force, recursive };
                cx.oracle.cancelled(cancel);
                caller.send(None, Op::Cancel(cancel), cx);
            }

            Instruction::Get(slots) => {
                let objects = memory.objects(slots);
                return self.get(objects, caller, cx);
            }
            Instruction::Open(slot) | Instruction::Next(slot) => match memory.slots[*slot] {
                Some(object) => {
                    self.reader.getting = vec![(object, None)];
                    self.ask(Op::Get(vec![object]), true, caller, cx);
                }
                None => memory.slots.push(None),
            },
            Instruction::Wait { slots, count, timeout } => {
                let objects = memory.objects(slots);
                let count = (*count).min(objects.len() as u32);
                if count > 0 {
                    self.ask(Op::Wait { objects, count, timeout: *timeout, until_error: false }, false, caller, cx);
                }
            }
            Instruction::Pace if cx.rng.percent(PACE_PERCENT) => {
                self.ask(Op::AwaitRoom { below: u64::MAX }, false, caller, cx)
            }
            Instruction::Pace => {}
            Instruction::AwaitRoom(below) => self.ask(Op::AwaitRoom { below: *below }, false, caller, cx),
            Instruction::Glance(slot) => {
                let number = caller.send(self.step, Op::Get(vec![memory.slots[*slot]?]), cx);
                caller.send(self.step, Op::Abandon(number), cx);
            }

            Instruction::Recall(object) => {
                memory.slots.push(Some(*object));
                caller.send(self.step, Op::Hold(vec![*object]), cx);
            }
            Instruction::Pin(slot) => {
                let object = memory.slots[*slot]?;
                self.awaited = Some(Awaited::Saved(caller.confirm(self.step, Op::Pin(object), cx)));
            }
            Instruction::Flush => self.awaited = Some(Awaited::Saved(caller.confirm(self.step, Op::Flush, cx))),
            Instruction::Release(slot) => {
                let object = memory.slots[*slot].take().filter(|object| !memory.slots.contains(&Some(*object)))?;
                caller.send(None, Op::Release(vec![object]), cx);
            }
            Instruction::Keep(slot) => memory.kept = memory.slots[*slot],
            Instruction::BeginBatch => self.batch_depth += 1,
            Instruction::EndBatch => {
                self.batch_depth -= 1;
                if self.must_confirm() {
                    self.awaited = Some(Awaited::Mirrored(caller.confirm(self.step, Op::Flush, cx)));
                }
            }
        }
        None
    }

    fn get(&mut self, objects: Vec<ObjectId>, caller: &mut Caller, cx: &mut Context) -> Option<Pause> {
        if let Some(child) = objects.iter().find_map(|id| caller.nursery.start(cx.agenda.now(), self.step, id.task)) {
            (self.next, self.awaited) = (self.next - 1, Some(Awaited::Computation));
            return Some(Pause::Minding(child.into()));
        }
        self.reader.getting = objects
            .iter()
            .map(|id| (*id, caller.nursery.value(self.step, *id).map(|it| Value::inline(it.to_vec()))))
            .collect();
        let lacking: Vec<_> =
            self.reader.getting.iter().filter(|(_, kept)| kept.is_none()).map(|(id, _)| *id).collect();
        if lacking.is_empty() {
            self.reader.end_get(&mut self.memory, &[], &Delivery::bare(), cx);
        } else {
            self.ask(Op::Get(lacking), false, caller, cx);
        }
        None
    }

    fn token(&self) -> u64 {
        mix(self.memory.number, self.next as u64)
    }

    fn submitter(&self) -> Submitter {
        Submitter {
            driver: self.driver,
            runs_ahead: self.runs_ahead,
            step: self.step,
            instruction: self.next - 1,
            token: self.token(),
        }
    }

    fn must_confirm(&self) -> bool {
        !self.implied && !self.runs_ahead && self.batch_depth == 0
    }

    fn put(&mut self, inner: Option<ObjectId>, large: bool, caller: &mut Caller, cx: &mut Context) {
        let (id, datum) = (caller.name(), Datum { number: self.token(), inner });
        let (value, digest) = (caller.pack(&datum, Vec::from_iter(inner), large, cx), digest_of(&datum));
        cx.oracle.put(id, self.step, self.next - 1, digest, datum);
        self.propose(Op::Put { id, value, digest, is_code: false }, id, vec![id.result(0)], caller, cx);
    }

    fn yield_item(&mut self, inner: Option<ObjectId>, large: bool, caller: &mut Caller, cx: &mut Context) {
        let (step, index) = (self.step.expect("a driver does not yield"), self.yielded.len() as u32);
        let datum = Datum { number: self.token(), inner };
        let item = Some(caller.pack(&datum, Vec::from_iter(inner), large, cx));
        self.yielded.push(datum);
        cx.oracle.yielded(step, &self.yielded);
        caller.send(self.step, Op::Yield(Yield { index, item, digest: digest_of(&self.yielded) }), cx);
        if cx.library[self.function].extras.stream == Some(Flow::Paced) {
            caller.send(None, Op::Hold(vec![step.receipt(index)]), cx);
            caller.receipts.push(step.receipt(index));
            self.ask(Op::Get(vec![step.receipt(index)]), false, caller, cx);
        }
    }

    fn invoke(&mut self, kind: Option<Kind>, call: &Invocation, returns: u32, caller: &mut Caller, cx: &mut Context) {
        let is_stream = cx.library[call.function].extras.stream.is_some();
        let creates = returns as usize + usize::from(matches!(kind, Some(Kind::Actor(..))) || is_stream);
        let submission =
            kind.and_then(|kind| self.submitter().invoke(kind, call, returns, &mut self.memory, caller, cx));
        let Some(Submission { spec, origin, seed }) = submission else {
            return self.memory.slots.extend(std::iter::repeat_n(None, creates));
        };
        match self.keep(&spec, seed, caller, cx) {
            Some(shared) => {
                self.memory.slots.extend(spec.results().map(Some));
                self.kept.push(shared);
                cx.oracle.submitted(spec, origin);
            }
            None => self.submit(spec, origin, caller, cx),
        }
    }

    fn keep(&self, spec: &Spec, seed: Digest, caller: &mut Caller, cx: &Context) -> Option<Arc<Spec>> {
        let parent = self.step.filter(|_| self.implied && !self.replaying)?;
        let child = Newborn { id: spec.id, parent, seed, code: spec.code()?, kind: &spec.kind, args: &spec.args };
        caller.nursery.keep(cx.agenda.now(), child, || Spec { args: Bytes::new(), ..spec.clone() })
    }

    fn order(&mut self, kind: Kind, caller: &mut Caller, cx: &mut Context) {
        let (spec, origin) = self.submitter().order(kind, caller.name());
        self.submit(spec, origin, caller, cx);
    }

    fn submit(&mut self, spec: Spec, origin: Origin, caller: &mut Caller, cx: &mut Context) {
        let handle = matches!(spec.kind, Kind::Actor(..)).then(|| spec.id.actor().object());
        let creates = handle.into_iter().chain(spec.results()).chain(spec.stream().map(|_| spec.id.link(0))).collect();
        let (id, digest) = (spec.id, origin.digest);
        cx.oracle.submitted(spec.clone(), origin);
        self.propose(Op::Submit { spec: spec.into(), digest, child: None }, id, creates, caller, cx);
    }

    fn propose(&mut self, op: Op, proposed: TaskId, creates: Vec<ObjectId>, caller: &mut Caller, cx: &mut Context) {
        let (first_slot, confirm) = (self.memory.slots.len(), self.must_confirm());
        self.memory.slots.extend(creates.into_iter().map(Some));
        if !confirm && !self.replaying {
            return caller.propose(self.step, op, cx);
        }
        let number = caller.request(self.step, confirm, op, cx);
        if self.replaying {
            self.awaited = Some(Awaited::Identity { number, proposed, first_slot });
        } else {
            self.awaited = Some(Awaited::Mirrored(number));
        }
    }

    fn ask(&mut self, question: Op, opens: bool, caller: &mut Caller, cx: &mut Context) {
        self.awaited = Some(Awaited::Answer { number: UNASKED, question, opens });
        self.hear_hotline(caller, cx);
    }

    /// Answers the thread's question from its hotline, or else puts it to the node. Returns whether it is answered.
    pub fn hear_hotline(&mut self, caller: &mut Caller, cx: &mut Context) -> bool {
        let Some(Awaited::Answer { number: UNASKED, question, .. }) = &self.awaited else { return false };
        let outlook = match (question, &mut caller.calling) {
            (Op::Get(objects), Some(calling)) => calling.read(self.step, objects, caller.mirrored_through),
            _ => Outlook::AskNode,
        };
        match outlook {
            Outlook::Show(values) => {
                let reply = Reply::Values { number: UNASKED, values };
                return self.hear(&Delivery { reply, loans: Vec::new(), hotline: None }, caller, cx);
            }
            Outlook::AskNode => self.ask_again(caller, cx),
            Outlook::Wait => {}
        }
        false
    }

    pub fn awaits_identity(&self) -> bool {
        matches!(self.awaited, Some(Awaited::Identity { .. }))
    }

    pub fn is_asking(&self, asked: u64) -> bool {
        matches!(self.awaited, Some(Awaited::Answer { number, .. }) if number == asked)
    }

    pub fn ask_again(&mut self, caller: &mut Caller, cx: &mut Context) {
        if let Some(Awaited::Answer { number, question, .. }) = &mut self.awaited {
            *number = caller.send(self.step, question.clone(), cx);
        }
    }

    pub fn is_computing(&self) -> bool {
        matches!(self.awaited, Some(Awaited::Computation))
    }

    pub fn computed(&mut self) {
        self.awaited = None;
    }

    /// Whether this is what the thread was waiting for.
    pub fn hear(&mut self, delivery: &Delivery, caller: &mut Caller, cx: &mut Context) -> bool {
        match (self.awaited.take(), &delivery.reply) {
            (Some(Awaited::Mirrored(awaited)), Reply::Mirrored(number) | Reply::Saved(number))
            | (Some(Awaited::Saved(awaited)), Reply::Saved(number))
                if awaited <= *number =>
            {
                self.implied = self.declared
            }
            (
                Some(Awaited::Identity { number: awaited, proposed, first_slot }),
                Reply::Identity { number, id, replaying },
            ) if awaited == *number => {
                self.replaying = *replaying;
                self.memory.slots[first_slot..].iter_mut().flatten().for_each(|object| object.task = *id);
                if *id != proposed {
                    caller.withdraw(awaited);
                }
                cx.oracle.identified(proposed, *id, self.declared || self.runs_ahead);
            }
            // A receipt says nothing, whether it is sealed or has gone.
            (
                Some(Awaited::Answer { number: awaited, question: Op::Get(objects), .. }),
                Reply::Values { number, .. },
            ) if awaited == *number && matches!(cx.oracle.stream_part(objects[0]), Some(StreamPart::Receipt(_))) => {}
            (Some(Awaited::Answer { number: awaited, question: Op::Get(_), .. }), reply)
                if let Some(wait) = self.reader.heed_errors(awaited, reply) =>
            {
                self.ask(wait, false, caller, cx);
                return false;
            }
            (
                Some(Awaited::Answer { number: awaited, question: Op::Get(objects), opens }),
                Reply::Values { number, values },
            ) if awaited == *number => {
                let outcomes = self.reader.end_get(&mut self.memory, values, delivery, cx);
                if opens {
                    self.reader.take_up(&mut self.memory, objects[0], &outcomes[0], caller, cx);
                }
            }
            (Some(Awaited::Answer { number: awaited, question, .. }), Reply::Ready { number, indices })
                if awaited == *number =>
            {
                if !answers(indices, &question, self.step.is_some()) {
                    cx.oracle.flag(Promise::Contract, format!("{indices:?} is no answer to {question:?}"));
                }
                indices.iter().for_each(|index| self.memory.learn(u64::from(*index)));
                if let Some(next) = self.reader.resume_get(question) {
                    self.ask(next, false, caller, cx);
                    return false;
                }
            }
            (awaited, _) => {
                self.awaited = awaited;
                return false;
            }
        }
        true
    }
}
