//! A worker's orders, and the steps that are under way.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use upwell_protocol::session::{
    Backlog, DISPATCH_BATCH_LIFETIME, InputStream, Op, Run, UNHURRIED_BATCH_LIFETIME, Unwind,
};
use upwell_protocol::{CallerId, Kind, Map, OnDivergence, Spec, TaskId, Time};

use crate::{Context, Delivery};

#[derive(Clone, Debug)]
pub enum Order {
    /// With one delivery for each of the spec's needs.
    Run(Run, Vec<Delivery>),
    Restore {
        spec: Arc<Spec>,
        checkpoint: Delivery,
        gpus: Vec<u32>,
        has_retained_log: bool,
    },
    Checkpoint(Backlog),
    Turns {
        pieces: Vec<Bytes>,
        skipped: Vec<TaskId>,
    },
    ShutdownHook,
    /// From another of the worker's own threads.
    Wake,
}

impl Order {
    /// Any other order is for an actor.
    pub fn is_task(&self) -> bool {
        matches!(self, Order::Run(run, _) if matches!(run.spec.kind, Kind::Task(_)))
    }

    pub fn spec(&self) -> Option<&Spec> {
        match self {
            Order::Run(Run { spec, .. }, _) | Order::Restore { spec, .. } => Some(spec),
            Order::Checkpoint(_) | Order::Turns { .. } | Order::ShutdownHook | Order::Wake => None,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub id: TaskId,
    pub driver: CallerId,
    pub is_task: bool,
    pub deterministic: bool,
    /// It is a task of a program that runs ahead.
    pub runs_ahead: bool,
    pub replaying: bool,
    pub finished: bool,
    pub derivable: bool,
    pub deferrable: bool,
    pub began: Time,
    /// The calls and the items that its own thread has made.
    pub outputs: u64,
    /// The one that the node takes its next request to come from.
    input_stream: InputStream,
}

impl Step {
    pub fn took_us(&self, now: Time) -> u32 {
        (now - self.began).as_micros().try_into().unwrap_or(u32::MAX)
    }
}

/// Tasks that wait for their turn on this worker.
#[derive(Clone)]
struct DispatchBatch {
    /// The task that is running, or is about to be.
    current: TaskId,
    /// Never empty.
    followers: VecDeque<(Run, Vec<Delivery>)>,
    ends_at: Time,
}

#[derive(Clone, Default)]
pub struct Work {
    /// The driver of this whole process's program, if that runs ahead. Tasks come and go, so each has its own say.
    pub(crate) program_ahead: Option<CallerId>,
    orders: VecDeque<Order>,
    dispatch_batch: Option<DispatchBatch>,
    pub(crate) is_next_unhurried: bool,
    /// The next order follows another in its dispatch batch, or is all of it.
    is_next_bundled: bool,
    steps: Map<TaskId, Step>,
    actor_step: Option<TaskId>,
    /// For an actor's threads that act for none of its steps.
    background: Option<Step>,
    has_background_history: bool,
    /// The actor's thread hands its calls to others, and comes back for more at once.
    pub(crate) is_concurrent: bool,
    /// The actor has been sent the turns of an earlier run.
    has_past_turns: bool,
    /// The actor is never replayed, so its lease holds all that it makes and reads.
    keeps_no_history: bool,
    /// The user has asked for the work item to go on even if a replay of it differs.
    pub(crate) may_diverge: bool,
    /// It has reserved some, which it lends out while it waits.
    pub(crate) has_cpu: bool,
    cancelled: BTreeSet<TaskId>,
    pub(crate) unwindings: Map<TaskId, Unwind>,
    /// A concurrent actor's account of the turns that the node has yet to hear of.
    pub(crate) turns: Vec<u8>,
    pub(crate) deltas: Vec<Delivery>,
    /// An order to take a checkpoint is being carried out. It is void if the process has been restored since.
    is_checkpoint_order_void: Option<bool>,
}

impl Work {
    pub(crate) fn push(&mut self, order: Order) {
        self.orders.push_back(order);
    }

    pub(crate) fn push_first(&mut self, order: Order) {
        self.orders.push_front(order);
    }

    /// `deliveries` has the values of all the runs, in order.
    pub(crate) fn push_dispatch_batch(&mut self, now: Time, runs: Vec<Run>, deliveries: Vec<Delivery>) {
        self.is_next_bundled = runs.len() == 1;
        let (code, mut deliveries) = (deliveries.first().cloned(), deliveries.into_iter());
        let complete = |run: Run| {
            let code = code.as_ref().filter(|_| run.values.len() < run.spec.needs.len()).cloned();
            let values = code.into_iter().chain(deliveries.by_ref().take(run.values.len())).collect();
            (run, values)
        };
        let lifetime = if std::mem::take(&mut self.is_next_unhurried) {
            UNHURRIED_BATCH_LIFETIME
        } else {
            DISPATCH_BATCH_LIFETIME
        };
        self.begin_next(runs.into_iter().map(complete).collect(), now + lifetime);
    }

    fn begin_next(&mut self, mut followers: VecDeque<(Run, Vec<Delivery>)>, ends_at: Time) {
        let Some((run, values)) = followers.pop_front() else { return };
        self.dispatch_batch =
            (!followers.is_empty()).then_some(DispatchBatch { current: run.spec.id, followers, ends_at });
        self.orders.push_back(Order::Run(run, values));
    }

    pub fn dispatch_batch_ends_at(&self) -> Option<Time> {
        self.dispatch_batch.as_ref().map(|dispatch_batch| dispatch_batch.ends_at)
    }

    /// Drops the tasks that wait for their turn, if there are any, and returns the one that they were to follow.
    pub(crate) fn decline(&mut self) -> Option<TaskId> {
        self.dispatch_batch.take().map(|dispatch_batch| dispatch_batch.current)
    }

    pub(crate) fn is_next_bundled(&self) -> bool {
        self.is_next_bundled
    }

    pub fn queued(&self) -> usize {
        self.orders.len()
    }

    pub fn next_order(&self) -> Option<&Order> {
        self.orders.front()
    }

    pub fn is_concurrent(&self) -> bool {
        self.is_concurrent
    }

    pub fn is_cancelled(&self, step: TaskId) -> bool {
        self.cancelled.contains(&step)
    }

    pub fn unwinding(&self, step: TaskId) -> Option<&Unwind> {
        self.unwindings.get(&step)
    }

    pub(crate) fn count_output(&mut self, step: Option<TaskId>, op: &Op) {
        let is_call = matches!(op, Op::Submit { spec, .. } if spec.callee().is_some() || spec.demand().is_some());
        if (is_call || matches!(op, Op::Yield(_)))
            && let Some(step) = step.and_then(|step| self.steps.get_mut(&step))
        {
            step.outputs += u64::from(step.input_stream == InputStream::MAIN);
        }
    }

    pub fn background(&self) -> Option<Step> {
        self.background
    }

    /// Whether it has no step at all, running or queued.
    pub fn is_at_rest(&self) -> bool {
        self.steps.is_empty() && self.orders.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        (self.steps.is_empty() || self.is_concurrent) && self.orders.is_empty()
    }

    fn place_of(&self, step: TaskId) -> Option<usize> {
        self.orders.iter().position(|order| matches!(order, Order::Run(run, _) if run.spec.id == step))
    }

    /// Returns whether this was a call in the queue, and has been taken out.
    pub(crate) fn dequeue_call(&mut self, step: TaskId) -> bool {
        // The first call behind those that had finished may have taken turns too.
        let is_replaying = |running| self.has_past_turns && self.steps.get(&running).is_none_or(|it| it.finished);
        let may_go = self.actor_step.is_some_and(|running| !is_replaying(running));
        self.place_of(step).filter(|_| may_go).and_then(|place| self.orders.remove(place)).is_some()
    }

    /// Does nothing to a step that is over. Returns whether one that has begun is to be interrupted, as a task is each
    /// time.
    pub(crate) fn cancel(&mut self, step: TaskId) -> bool {
        let has_begun = self.steps.contains_key(&step);
        let is_new = (has_begun || self.place_of(step).is_some()) && self.cancelled.insert(step);
        has_begun && (is_new || self.steps[&step].is_task)
    }

    /// Whether a run that has just been taken is not to begin. An actor with turns may have to replay part of one.
    pub(crate) fn is_unwanted(&self, run: &Run) -> bool {
        run.spec.is_void() || (!self.is_concurrent && !self.has_past_turns && self.is_cancelled(run.spec.id))
    }

    pub(crate) fn take(&mut self, now: Time) -> Option<Order> {
        let order = self.orders.pop_front()?;
        self.is_next_bundled = false;
        self.has_past_turns |= matches!(order, Order::Turns { .. });
        self.is_checkpoint_order_void = matches!(order, Order::Checkpoint(_)).then_some(false);
        if let Some(demand) = order.spec().and_then(Spec::demand) {
            self.may_diverge = demand.on_divergence == Some(OnDivergence::GoOn);
            self.has_cpu = demand.resources.cpu > 0;
        }
        if !order.is_task() {
            self.keeps_no_history |= matches!(&order, Order::Run(run, _) if run.spec.keeps_no_history());
            if let Some(actor) = order.spec().filter(|spec| spec.demand().is_some()) {
                (self.is_concurrent, self.program_ahead) = (actor.is_concurrent(), actor.program_ahead());
            }
        }
        if let Order::Run(run, _) = &order {
            self.begin(now, run);
        }
        Some(order)
    }

    fn begin(&mut self, began: Time, run: &Run) {
        let &Run { ref spec, replaying, finished, derivable, deferrable, .. } = run;
        let (id, driver, deterministic) = (spec.id, spec.driver, spec.deterministic);
        let is_task = matches!(spec.kind, Kind::Task(_));
        let (input_stream, runs_ahead) = (InputStream::MAIN, is_task && spec.runs_ahead);
        let step = Step {
            id,
            driver,
            is_task,
            deterministic,
            runs_ahead,
            replaying,
            finished,
            derivable,
            deferrable,
            began,
            outputs: 0,
            input_stream,
        };
        self.steps.insert(id, step);
        self.actor_step = (!is_task && !self.is_concurrent).then_some(id);
    }

    pub(crate) fn is_answer_void(&self) -> bool {
        self.is_checkpoint_order_void == Some(true)
    }

    /// Returns whether it was void.
    pub(crate) fn end_checkpoint_order(&mut self) -> bool {
        self.is_checkpoint_order_void.take() == Some(true)
    }

    /// The steps that are under way, in a fixed order.
    pub fn begun(&self) -> Vec<TaskId> {
        self.steps.keys().copied().collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub(crate) fn has_deterministic_steps(&self) -> bool {
        self.steps.values().any(|step| step.deterministic)
    }

    /// Whether it is replaying any call that has been answered, or is about to.
    pub fn has_finished_steps(&self) -> bool {
        self.steps.values().any(|step| step.finished)
            || matches!(self.next_order(), Some(Order::Run(run, _)) if run.finished)
    }

    /// Drops the orders that the new node will give again.
    pub(crate) fn go_on_from_output_snapshot(&mut self) {
        self.steps.values_mut().chain(&mut self.background).for_each(|step| step.replaying = false);
        self.is_checkpoint_order_void = self.is_checkpoint_order_void.map(|_| true);
        self.cancelled.retain(|step| self.steps.contains_key(step));
        self.orders.retain(|order| matches!(order, Order::Wake | Order::Turns { .. }));
    }

    /// When the oldest step began that could have a savepoint.
    pub fn oldest_nondeterministic(&self) -> Option<Time> {
        let steps = self.steps.values().filter(|_| !self.is_concurrent && !self.keeps_no_history);
        steps.filter(|step| !step.deterministic).map(|step| step.began).min()
    }

    /// The step for which a thread acts, given the one that it took itself.
    pub fn acting_for(&self, own: Option<TaskId>) -> Option<Step> {
        let id = own.or(self.actor_step)?;
        self.steps.get(&id).copied().or(self.background.filter(|background| background.id == id))
    }

    /// Until the node says otherwise, an earlier worker may have left it a history.
    pub(crate) fn begin_background(&mut self, began: Time, id: TaskId, driver: CallerId) {
        let (is_task, deterministic, runs_ahead, finished, derivable, deferrable) = Default::default();
        let replaying = true;
        self.background = Some(Step {
            id,
            driver,
            is_task,
            deterministic,
            runs_ahead,
            replaying,
            finished,
            derivable,
            deferrable,
            began,
            outputs: 0,
            input_stream: InputStream::MAIN,
        });
    }

    /// The same, if that step has a history for the thread's requests to enter.
    pub fn recorded_step(&self, own: Option<TaskId>) -> Option<Step> {
        self.acting_for(own).filter(|_| !self.keeps_no_history)
    }

    /// The same, but a thread also speaks for the step that started it, as an input stream of that.
    pub(crate) fn speaker(&self, context: Context) -> Option<(Step, InputStream)> {
        self.member(context).or_else(|| {
            let step = self.recorded_step(context.step)?;
            // A thread that an earlier call started still races with the running one.
            let input_stream = context.input_stream.filter(|_| context.step.is_none());
            Some((step, input_stream.map_or(InputStream::MAIN, |(_, input_stream)| input_stream)))
        })
    }

    /// The step and the input stream whose inputs a thread's reads are. Deterministic code has promised not to depend
    /// on any.
    pub fn reader(&self, context: Context) -> Option<(Step, InputStream)> {
        self.member(context).filter(|(step, _)| !step.deterministic)
    }

    /// The running step of which the thread is an input stream, if that has a history.
    pub fn member(&self, context: Context) -> Option<(Step, InputStream)> {
        let input_stream = context.input_stream.filter(|(parent, _)| context.step.is_none_or(|own| own == *parent));
        let (step, input_stream) = input_stream.or(context.step.map(|step| (step, InputStream::MAIN)))?;
        Some((*self.steps.get(&step).filter(|_| !self.keeps_no_history)?, input_stream))
    }

    /// The one that the node takes the step's next request to come from.
    pub(crate) fn input_stream_of(&self, step: Option<TaskId>) -> InputStream {
        step.and_then(|step| self.steps.get(&step)).map_or(InputStream::MAIN, |step| step.input_stream)
    }

    /// Returns whether the last request of the step came from another.
    pub(crate) fn switch_input_stream(&mut self, step: TaskId, input_stream: InputStream) -> bool {
        self.steps
            .get_mut(&step)
            .is_some_and(|step| std::mem::replace(&mut step.input_stream, input_stream) != input_stream)
    }

    pub(crate) fn note_behind(&mut self, step: TaskId) {
        self.has_background_history |= self.background.is_some_and(|it| it.id == step);
    }

    /// Whether the node has said that the background has more to repeat.
    pub fn is_background_behind(&self) -> bool {
        self.has_background_history && self.background.is_some_and(|it| it.replaying)
    }

    pub(crate) fn end_replay(&mut self, step: TaskId) {
        self.steps.entry(step).and_modify(|step| step.replaying = false);
        self.background.iter_mut().filter(|it| it.id == step).for_each(|it| it.replaying = false);
    }

    /// One of the step's requests is saved, and with it all that the step rests on.
    pub(crate) fn confirm(&mut self, step: TaskId) {
        self.steps.entry(step).and_modify(|step| step.derivable |= step.deterministic);
    }

    /// Returns whether the next task of a dispatch batch has taken its place.
    pub(crate) fn finish(&mut self, step: TaskId) -> bool {
        self.steps.remove(&step);
        self.cancelled.remove(&step);
        self.unwindings.retain(|id, _| *id != step);
        let Some(dispatch_batch) = self.dispatch_batch.take_if(|dispatch_batch| dispatch_batch.current == step) else {
            return false;
        };
        self.begin_next(dispatch_batch.followers, dispatch_batch.ends_at);
        self.is_next_bundled = true;
        true
    }
}
