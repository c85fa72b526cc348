//! The state of the whole model, and the records that a node would write next.

use upwell_protocol::session::InputStream;
use upwell_protocol::{CallerId, Digest, Epoch, Lsn, ObjectId, ShardId, TaskId, Value};
use upwell_store::tables::{By, Channel, MoveReason, Record, Slot, StepId, Tables};

use super::program::{self, ACTOR, DRIVER, DRIVER_CALLS, TASK, TASK_CALLS, TASK_STEP};
use super::shard::{Panicked, Shard};
use super::{Budget, Calls, Defect};

/// A shard with this many unsaved records writes no more until one is saved.
const MAX_UNSAVED_RECORDS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Save(usize),
    DriverCalls,
    DriverReads,
    DriverLeaves,
    TaskRuns(usize),
    ActorRuns(usize),
    Deliver {
        from: usize,
        to: usize,
        shard_message: u64,
    },
    Acknowledge {
        by: usize,
        to: usize,
    },
    Settle(usize),

    /// It reads a reply by running ahead, and has yet to go on.
    TaskReads(usize),
    /// The task shows the outside what it has read by running ahead.
    TaskActs(usize),
    /// The shard's workers die with its unsaved records. To keep some of those is the same as to save them first.
    Failover(usize),
    /// The work item's worker, if it has one, is stopped first.
    Move {
        work_item: TaskId,
        from: usize,
        to: usize,
    },
    Checkpoint(usize),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    pub shards: Vec<Shard>,
    pub left: Budget,
    /// How many replies the driver has read. It lives through every failover.
    pub driver_read: u8,
    /// For each shard, how many calls the task's present attempt there has made or recalled.
    pub attempts: Vec<u8>,
    /// For each shard, the last reply that the task has read there and not shown.
    leads: Vec<Option<Lead>>,
    /// The longest state of the actor that has been saved or shown.
    pub history: Vec<u8>,
    /// Something was saved or shown that does not fit that history.
    pub contradicted: bool,
    pub panicked: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Lead {
    state: Vec<u8>,
    /// How many more records must be saved before it may be shown.
    unsaved: usize,
}

/// The outcome of a step, once it is under way.
type Outcome = Result<(), Panicked>;

fn id(shard: usize) -> ShardId {
    ShardId(shard as u32)
}

fn count(tables: &Tables, other: usize, read: fn(&Channel) -> u64) -> u64 {
    tables.shard_outbox().channel(id(other)).map_or(0, read)
}

impl World {
    /// The driver has made the actor and the task, and both are where the model wants them.
    pub fn new(model: &Calls) -> Self {
        let mut world = World {
            shards: (0..model.shards).map(|shard| Shard::new(id(shard))).collect(),
            left: Budget::default(),
            driver_read: 0,
            attempts: vec![0; model.shards],
            leads: vec![None; model.shards],
            history: Vec::new(),
            contradicted: false,
            panicked: false,
        };
        let mut records = vec![program::submit_by_driver(program::actor())];
        records.push(program::finish(StepId { work_item: ACTOR, index: 0 }, None));
        records.push(program::submit_by_driver(program::task()));
        for (work_item, to) in [(ACTOR, model.actor_in), (TASK, model.task_in)].into_iter().filter(|(_, to)| *to != 0) {
            records.push(Record::Move { work_item, to: id(to), reason: MoveReason::Rescue });
        }
        let sound = Calls { defect: None, late_acknowledgements: false, ..*model };
        world.panicked = records.iter().any(|record| world.commit(&sound, 0, record).is_err());
        while let Some(step) = world.routine_steps(&sound).into_iter().find(|step| matches!(step, Step::Deliver { .. }))
        {
            world = world.after(&sound, step);
        }
        World { left: model.budget, ..world }
    }

    /// The steps that are sure to be taken in the end.
    pub fn routine_steps(&self, model: &Calls) -> Vec<Step> {
        let reply = program::driver_call_id(self.driver_read).result(0);
        let may_read = self.driver_made() > Some(self.driver_read) && self.may_read(model, 0, reply);
        let mut steps = Vec::from_iter(may_read.then_some(Step::DriverReads));
        for (at, shard) in self.shards.iter().enumerate() {
            steps.extend((shard.unsaved() > 0).then_some(Step::Save(at)));
            if !self.has_room(at) {
                continue;
            }
            let tables = &shard.live;
            if let Some(made) = self.driver_made().filter(|_| at == 0) {
                steps.extend((made < model.driver_calls).then_some(Step::DriverCalls));
                steps.extend((self.driver_read == model.driver_calls).then_some(Step::DriverLeaves));
            }
            let is_at_hand = |id| model.task_runs_ahead && tables.objects().value(id).is_some();
            let may_go_on = |id| is_at_hand(id) || self.may_read(model, at, id);
            if tables.work_item(TASK).is_some() && self.awaited(model, at).is_none_or(may_go_on) {
                steps.push(Step::TaskRuns(at));
            }
            if tables
                .work_item(ACTOR)
                .is_some_and(|work_item| work_item.step(program::restore(work_item).0.index).is_some())
            {
                steps.push(Step::ActorRuns(at));
            }
            (0..model.shards).for_each(|from| self.message_batch_steps(model, from, at, &mut steps));
        }
        let owing = (0..model.shards).filter(|at| self.has_room(*at) && self.shards[*at].live.objects().owes());
        let settling = if model.early_settling { model.shards } else { usize::from(steps.is_empty()) };
        steps.extend(owing.take(settling).map(Step::Settle));
        steps
    }

    /// As in the node's `Messenger`: any saved shard message may come, any number of times, and only the next one is
    /// taken.
    fn message_batch_steps(&self, model: &Calls, from: usize, to: usize, steps: &mut Vec<Step>) {
        let (sender, receiver) = (self.outgoing(model, from), &self.shards[to].live);
        let received = count(receiver, from, |channel| channel.received);
        for shard_message in count(sender, to, |channel| channel.acknowledged)..count(sender, to, Channel::written) {
            if shard_message == received || (shard_message < received && model.has(Defect::TakesShardMessagesTwice)) {
                steps.push(Step::Deliver { from, to, shard_message });
            }
        }
        if self.acknowledgement(model, from, to).is_some() {
            steps.push(Step::Acknowledge { by: from, to });
        }
    }

    pub fn budgeted_steps(&self, model: &Calls, steps: &mut Vec<Step>) {
        for (at, shard) in self.shards.iter().enumerate() {
            let may_act = |lead: &Lead| lead.unsaved == 0 || model.has(Defect::HasNoOutputGate);
            steps.extend(self.leads[at].as_ref().is_some_and(may_act).then_some(Step::TaskActs(at)));
            let reply = self.awaited(model, at).and_then(|reply| shard.live.objects().value(reply));
            steps.extend((model.task_runs_ahead && reply.is_some()).then_some(Step::TaskReads(at)));
            let has_something_to_lose = shard.unsaved() > 0 || self.attempts[at] > 0;
            steps.extend((self.left.failovers > 0 && has_something_to_lose).then_some(Step::Failover(at)));
            for (work_item, moves) in [(ACTOR, self.left.actor_moves), (TASK, self.left.task_moves)] {
                if moves > 0 && self.has_room(at) && shard.live.work_item(work_item).is_some() {
                    steps.extend((0..model.shards).filter(|to| *to != at).map(|to| Step::Move {
                        work_item,
                        from: at,
                        to,
                    }));
                }
            }
            let has_run =
                shard.live.work_item(ACTOR).is_some_and(|work_item| !program::restore(work_item).1.is_empty());
            steps.extend((self.left.checkpoints > 0 && self.has_room(at) && has_run).then_some(Step::Checkpoint(at)));
        }
    }

    pub fn after(&self, model: &Calls, step: Step) -> World {
        let mut next = self.clone();
        next.panicked |= next.take(model, step).and_then(|()| next.hurry(model)).is_err();
        next
    }

    fn take(&mut self, model: &Calls, step: Step) -> Outcome {
        match step {
            Step::Save(at) => self.save(at),
            Step::DriverCalls => {
                let made = self.driver_made().expect("the driver is here");
                let call = program::call(program::driver_call_id(made), DRIVER_CALLS + made);
                self.shards[0].commit(&program::submit_by_driver(call))
            }
            Step::DriverReads => {
                let reply = program::driver_call_id(self.driver_read).result(0);
                let state = self.read(0, reply, DRIVER_CALLS + self.driver_read);
                self.witness(&state);
                self.driver_read += 1;
                Ok(())
            }
            Step::DriverLeaves => {
                let replies = (0..model.driver_calls).map(|number| program::driver_call_id(number).result(0));
                let objects = replies.chain([ACTOR.actor().object()]).collect();
                let by = By::Lease { caller: DRIVER, number: u64::MAX, driver: true, work_item: None };
                self.shards[0].commit(&Record::Release { by, objects })
            }
            Step::TaskRuns(at) => self.run_task(model, at),
            Step::ActorRuns(at) => {
                let work_item = self.shards[at].live.work_item(ACTOR).expect("the actor is here");
                let (step, mut state) = program::restore(work_item);
                state.extend(&work_item.step(step.index).expect("it has a call").spec.args);
                self.shards[at].commit(&program::finish(step, Some(Value::inline(state))))
            }
            Step::Deliver { from, to, shard_message } => {
                let channel =
                    self.outgoing(model, from).shard_outbox().channel(id(to)).expect("the letter was written");
                let envelope = channel.outbox[(shard_message - channel.acknowledged) as usize].clone();
                self.shards[to].commit(&Record::ShardMessage { from: id(from), envelope })
            }
            Step::Acknowledge { by, to } => {
                let record = self.acknowledgement(model, by, to).expect("one is due");
                self.shards[to].commit(&record)
            }
            Step::Settle(at) => self.shards[at].commit(&Record::Settle),
            Step::TaskReads(at) => {
                self.read_for_task(model, at, self.awaited(model, at).expect("it has one"));
                Ok(())
            }
            Step::TaskActs(at) => {
                let lead = self.leads[at].take().expect("it has one");
                self.witness(&lead.state);
                Ok(())
            }
            Step::Failover(at) => {
                self.leads[at] = None;
                (self.left.failovers, self.attempts[at]) = (self.left.failovers - 1, 0);
                self.shards[at].cut_tail();
                Ok(())
            }
            Step::Move { work_item, from, to } => {
                if work_item == TASK {
                    (self.left.task_moves, self.attempts[from]) = (self.left.task_moves - 1, 0);
                } else {
                    self.left.actor_moves -= 1;
                }
                self.shards[from].commit(&Record::Move { work_item, to: id(to), reason: MoveReason::Rescue })
            }
            Step::Checkpoint(at) => {
                self.left.checkpoints -= 1;
                let (step, state) = program::restore(self.shards[at].live.work_item(ACTOR).expect("the actor is here"));
                self.shards[at].commit(&Record::Checkpoint {
                    is_image: false,
                    step,
                    background: Default::default(),
                    state: Value::inline(state),
                })
            }
        }
    }

    /// Takes at once the steps whose timing can make no difference.
    fn hurry(&mut self, model: &Calls) -> Outcome {
        for at in 0..model.shards {
            while self.left.failovers == 0 && self.shards[at].unsaved() > 0 {
                self.save(at)?;
            }
        }
        for (by, to) in (0..model.shards).flat_map(|by| (0..model.shards).map(move |to| (by, to))) {
            if let Some(record) = self.acknowledgement(model, by, to).filter(|_| !model.late_acknowledgements) {
                self.shards[to].commit_ahead(record)?;
            }
        }
        Ok(())
    }

    fn commit(&mut self, model: &Calls, at: usize, record: &Record) -> Outcome {
        self.shards[at].commit(record).and_then(|()| self.hurry(model))
    }

    fn save(&mut self, at: usize) -> Outcome {
        self.leads[at].iter_mut().for_each(|lead| lead.unsaved = lead.unsaved.saturating_sub(1));
        if let Record::Finish { finish, .. } = self.shards[at].save()? {
            finish.results.iter().filter_map(program::names).for_each(|state| self.witness(state));
        }
        Ok(())
    }

    /// As in the node's `Attempt`: a call that the history has already is not made again.
    fn run_task(&mut self, model: &Calls, at: usize) -> Outcome {
        let (position, tables) = (self.attempts[at], self.shards[at].live.clone());
        if let Some(reply) = self.awaited(model, at) {
            if tables.objects().is_unasked(reply) {
                return self.shards[at].commit(&Record::Want(vec![reply]));
            }
            self.read_for_task(model, at, reply);
        }
        if position == model.task_calls {
            self.attempts[at] = 0;
            return self.shards[at].commit(&program::finish(TASK_STEP, None));
        }
        self.attempts[at] += 1;
        let history = &tables.step(TASK_STEP).expect("the task is here").history;
        if usize::from(position) < history.len() && !model.has(Defect::IgnoresHistory) {
            return Ok(());
        }
        // A worker's ID differs with each failover, so a call that was lost never shares an ID with its replacement.
        let caller = CallerId { shard: id(at), epoch: Epoch(self.left.failovers.into()), serial: 1 };
        let spec = program::call(TaskId { caller, position: position.into() }, TASK_CALLS + position);
        let slot = Some(Slot { input_stream: InputStream::MAIN, question: Digest([position; 16]), site: None });
        self.shards[at].commit(&Record::Submit { by: By::Step { step: TASK_STEP, slot }, spec: spec.into() })
    }

    fn read_for_task(&mut self, model: &Calls, at: usize, reply: ObjectId) {
        let state = self.read(at, reply, TASK_CALLS + self.attempts[at] - 1);
        match model.task_runs_ahead {
            true => self.leads[at] = Some(Lead { state, unsaved: self.shards[at].unsaved() }),
            false => self.witness(&state),
        }
    }

    /// The reply that the task must read before it goes on.
    fn awaited(&self, model: &Calls, at: usize) -> Option<ObjectId> {
        let last = self.attempts[at].checked_sub(1).filter(|_| model.task_waits)?;
        let event = &self.shards[at].live.step(TASK_STEP)?.history[usize::from(last)];
        Some(program::made(event)?.result(0))
    }

    /// As in the node's `Ledger`: a value is shown once the log is saved as far as the tables say.
    fn may_read(&self, model: &Calls, at: usize, reply: ObjectId) -> bool {
        let objects = self.shards[at].live.objects();
        match objects.value(reply) {
            Some((_, marks)) => marks.copied == Lsn(0) || model.has(Defect::ShowsUnsavedReplies),
            None => objects.is_unasked(reply) || !objects.contains(reply),
        }
    }

    fn read(&mut self, at: usize, reply: ObjectId, call: u8) -> Vec<u8> {
        let tables = self.shards[at].live.clone();
        let state = tables.objects().value(reply).and_then(|(value, _)| program::names(value)).unwrap_or_default();
        self.contradicted |= state.last() != Some(&call);
        state.to_vec()
    }

    fn witness(&mut self, state: &[u8]) {
        if state.starts_with(&self.history) {
            self.history = state.to_vec();
        }
        self.contradicted |= !self.history.starts_with(state);
    }

    /// How many of the driver's calls are in the log, which is where it goes on from. `None` once it has let go.
    fn driver_made(&self) -> Option<u8> {
        u8::try_from(self.shards[0].live.leases().get(DRIVER)?.applied - TASK.position).ok()
    }

    fn outgoing(&self, model: &Calls, from: usize) -> &Tables {
        if model.has(Defect::SendsUnsavedShardMessages) { &self.shards[from].live } else { &self.shards[from].saved }
    }

    fn acknowledgement(&self, model: &Calls, by: usize, to: usize) -> Option<Record> {
        let Shard { live, saved, .. } = &self.shards[by];
        let receiver = if model.has(Defect::AcknowledgesUnsavedShardMessages) { live } else { saved };
        let count = count(receiver, to, |channel| channel.received);
        let channel = self.shards[to].live.shard_outbox().channel(id(by))?;
        let is_news = (channel.acknowledged + 1..=channel.written()).contains(&count);
        is_news.then_some(Record::Acknowledged { by: id(by), count })
    }

    fn has_room(&self, at: usize) -> bool {
        self.shards[at].unsaved() < MAX_UNSAVED_RECORDS
    }
}
