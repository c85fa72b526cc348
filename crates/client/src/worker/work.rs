//! A worker's orders, the threads that wait for them, and the steps that are under way.

use std::collections::VecDeque;
use std::{sync::Arc, thread::ThreadId, time::Instant};

use bytes::Bytes;
use upwell_protocol::session::{BUNDLE_LIFE, Branch, Op, Run};
use upwell_protocol::{CallerId, Kind, Map, Spec, TaskId};

use super::bearing::Bearing;
use super::cancellations::Cancellations;
use super::effort::EffortMeter;
use super::vigil::Vigil;
use crate::Delivery;
use crate::author::Program;
use crate::inputs::Inputs;
use crate::threads::context::Context;

#[derive(Debug)]
pub enum Order {
    /// With one delivery for each of the spec's needs.
    Run(Run, Vec<Delivery>),
    Restore {
        spec: Arc<Spec>,
        checkpoint: Delivery,
        gpus: Vec<u32>,
    },
    Checkpoint,
    Turns {
        pieces: Vec<Bytes>,
        skipped: Vec<TaskId>,
    },
    Farewell,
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
    pub implied: bool,
    pub unhurried: bool,
    pub began: Instant,
    /// The one that the node takes its next request to come from.
    branch: Branch,
    /// The thread that took it.
    pub thread: libc::pthread_t,
}

/// Tasks that wait for their turn on this worker.
struct Bundle {
    /// The task that is running, or is about to be.
    current: TaskId,
    /// Never empty.
    followers: VecDeque<(Run, Vec<Delivery>)>,
    ends_at: Instant,
}

#[derive(Default)]
pub struct Work {
    /// The driver of this whole process's program, if that runs ahead. Tasks come and go, so each has its own say.
    pub program_ahead: Option<CallerId>,
    orders: VecDeque<Order>,
    bundle: Option<Bundle>,
    steps: Map<TaskId, Step>,
    actor_step: Option<TaskId>,
    /// For an actor's threads that act for none of its steps.
    pub background: Option<Step>,
    /// The thread that took an actor's first order takes them all, which keeps them in order and one at a time.
    actor_thread: Option<ThreadId>,
    /// The actor's thread hands its calls to others, and comes back for more at once.
    is_concurrent: bool,
    /// The actor is never replayed, so its lease holds all that it makes and reads.
    keeps_no_history: bool,
    pub checkpoint_began: Option<Instant>,
    pub cancellations: Cancellations,
    /// A concurrent actor's account of the turns that the node has yet to hear of.
    pub turns: Vec<u8>,
    pub inputs: Inputs,
    vigil: Vigil,
    pub bearing: Bearing,
    effort: EffortMeter,
    idle_threads: usize,
    /// At least this many threads have been started, and have yet to ask for an order.
    promised_threads: usize,
}

impl Work {
    pub fn push(&mut self, order: Order) {
        self.orders.push_back(order);
    }

    /// `deliveries` has the values of all the runs, in order.
    pub fn push_bundle(&mut self, runs: Vec<Run>, deliveries: Vec<Delivery>) {
        let (code, mut deliveries) = (deliveries.first().cloned(), deliveries.into_iter());
        let complete = |run: Run| {
            let code = code.as_ref().filter(|_| run.values.len() < run.spec.needs.len()).cloned();
            let values = code.into_iter().chain(deliveries.by_ref().take(run.values.len())).collect();
            (run, values)
        };
        self.begin_next(runs.into_iter().map(complete).collect(), Instant::now() + BUNDLE_LIFE);
    }

    fn begin_next(&mut self, mut followers: VecDeque<(Run, Vec<Delivery>)>, ends_at: Instant) {
        let Some((run, values)) = followers.pop_front() else { return };
        self.bundle = (!followers.is_empty()).then_some(Bundle { current: run.spec.id, followers, ends_at });
        self.orders.push_back(Order::Run(run, values));
    }

    pub fn bundle_ends_at(&self) -> Option<Instant> {
        self.bundle.as_ref().map(|bundle| bundle.ends_at)
    }

    /// Drops the tasks that wait for their turn, if there are any, and returns the one that they were to follow.
    pub fn decline(&mut self) -> Option<TaskId> {
        self.bundle.take().map(|bundle| bundle.current)
    }

    pub fn queued(&self) -> usize {
        self.orders.len()
    }

    pub fn serves(&self, thread: ThreadId) -> bool {
        self.actor_thread.is_none_or(|actor_thread| actor_thread == thread)
    }

    pub fn is_actor_thread(&self, thread: ThreadId) -> bool {
        self.actor_thread == Some(thread)
    }

    /// Until when an idle actor should stay awake for its next call.
    pub fn expects_call_by(&self) -> Option<Instant> {
        self.vigil.until()
    }

    pub fn is_idle(&self) -> bool {
        (self.steps.is_empty() || self.is_concurrent) && self.orders.is_empty()
    }

    /// Does nothing to a step that is over. Returns whether it was a call in the queue, and has been taken out.
    pub fn cancel(&mut self, step: TaskId) -> bool {
        let queued = self.orders.iter().position(|order| matches!(order, Order::Run(run, _) if run.spec.id == step));
        if let Some(place) = queued.filter(|_| self.actor_step.is_some()) {
            return self.orders.remove(place).is_some();
        }
        let has_begun = self.steps.contains_key(&step);
        if has_begun || queued.is_some() {
            self.cancellations.add(step, has_begun);
        }
        false
    }

    pub fn thread_of(&self, task: TaskId) -> Option<libc::pthread_t> {
        let step = self.steps.get(&task).filter(|step| step.is_task)?;
        let has_child = self.steps.values().any(|other| other.thread == step.thread && other.began > step.began);
        (!has_child).then_some(step.thread)
    }

    /// Whether a run that has just been taken is not to begin. A concurrent actor may have to replay part of one.
    pub fn is_unwanted(&self, run: &Run) -> bool {
        run.spec.is_void() || (!self.is_concurrent && self.cancellations.contains(run.spec.id))
    }

    pub fn needs_thread(&self) -> bool {
        self.actor_thread.is_none() && self.orders.len() > self.idle_threads + self.promised_threads
    }

    pub fn promise_thread(&mut self) {
        self.promised_threads += 1;
    }

    pub fn break_promise(&mut self) {
        self.promised_threads = self.promised_threads.saturating_sub(1);
    }

    pub fn begin_idling(&mut self) {
        self.idle_threads += 1;
        self.promised_threads = self.promised_threads.saturating_sub(1);
    }

    pub fn end_idling(&mut self) {
        self.idle_threads -= 1;
    }

    pub fn take(&mut self, thread: ThreadId) -> Option<Order> {
        let order = self.serves(thread).then(|| self.orders.pop_front())??;
        let is_task = matches!(&order, Order::Run(run, _) if matches!(run.spec.kind, Kind::Task(_)));
        if !is_task {
            self.actor_thread = Some(thread);
            self.vigil.handle_order(&order);
            self.keeps_no_history |= matches!(&order, Order::Run(run, _) if run.spec.keeps_no_history());
            self.is_concurrent |= match &order {
                Order::Run(Run { spec, .. }, _) | Order::Restore { spec, .. } => {
                    spec.demand().is_some() && spec.is_concurrent()
                }
                _ => false,
            };
            if let Order::Run(Run { spec, .. }, _) | Order::Restore { spec, .. } = &order
                && spec.demand().is_some()
            {
                self.program_ahead = spec.program_ahead();
            }
            self.inputs.become_actor(self.is_concurrent);
        }
        match &order {
            Order::Run(run, _) => self.begin(run, Instant::now()),
            Order::Checkpoint => self.checkpoint_began = Some(Instant::now()),
            _ => {}
        }
        Some(order)
    }

    pub fn begin(&mut self, run: &Run, began: Instant) {
        let &Run { ref spec, replaying, finished, implied, unhurried, .. } = run;
        let (id, driver, deterministic) = (spec.id, spec.driver, spec.deterministic);
        let is_task = matches!(spec.kind, Kind::Task(_));
        // SAFETY: it has no preconditions.
        let thread = unsafe { libc::pthread_self() };
        let (branch, runs_ahead) = (Branch::MAIN, is_task && spec.runs_ahead);
        let step = Step {
            id,
            driver,
            is_task,
            deterministic,
            runs_ahead,
            replaying,
            finished,
            implied,
            unhurried,
            began,
            branch,
            thread,
        };
        self.steps.insert(id, step);
        self.actor_step = (!is_task && !self.is_concurrent).then_some(id);
    }

    /// How much of a step that has just ended a replay would have to spend again. Call it from the step's thread.
    pub fn work_of_call_us(&mut self, took_us: u32) -> u32 {
        if self.is_concurrent { took_us } else { self.effort.work_us(took_us) }
    }

    /// A kept child makes way for another like it.
    pub fn succeed(&mut self, child: TaskId, id: TaskId, began: Instant) {
        let step = self.steps.remove(&child).expect("it is running");
        self.steps.insert(id, Step { id, began, ..step });
    }

    /// Then so are the threads that these steps have started.
    pub fn is_all_declared(&self) -> bool {
        self.steps.values().all(|step| step.deterministic)
    }

    /// The step for which a thread acts, given the one that it took itself.
    pub fn acting_for(&self, own: Option<TaskId>) -> Option<Step> {
        let id = own.or(self.actor_step)?;
        self.steps.get(&id).copied().or(self.background.filter(|background| background.id == id))
    }

    /// The program that a step's submissions are part of, or with `None` those of this process, `own`.
    pub fn program_of(&self, step: Option<Step>, own: CallerId) -> Program {
        match (self.program_ahead, step) {
            (Some(driver), _) => Program { driver, runs_ahead: true },
            (None, Some(Step { driver, runs_ahead, .. })) => Program { driver, runs_ahead },
            (None, None) => Program { driver: own, runs_ahead: false },
        }
    }

    /// Until the node says otherwise, an earlier worker may have left it a history.
    pub fn begin_background(&mut self, id: TaskId, driver: CallerId) {
        self.inputs.has_strands = true;
        let (is_task, deterministic, runs_ahead, finished, implied, unhurried) = Default::default();
        let (began, thread, replaying) = (Instant::now(), 0, true);
        self.background = Some(Step {
            id,
            driver,
            is_task,
            deterministic,
            runs_ahead,
            replaying,
            finished,
            implied,
            unhurried,
            began,
            thread,
            branch: Branch::MAIN,
        });
    }

    /// The same, if that step has a history for the thread's requests to enter.
    pub fn recorded_step(&self, own: Option<TaskId>) -> Option<Step> {
        self.acting_for(own).filter(|_| !self.keeps_no_history)
    }

    /// The same, but a thread also speaks for the undeclared step that started it, as a branch of that.
    pub fn speaker(&self, context: Context) -> Option<(Step, Branch)> {
        self.reader(context).or_else(|| {
            let step = self.recorded_step(context.step)?;
            // A thread that an earlier call started still races with the running one.
            let branch = context.branch.filter(|_| context.step.is_none() && !step.deterministic);
            Some((step, branch.map_or(Branch::MAIN, |(_, branch)| branch)))
        })
    }

    /// The step and the branch whose inputs a thread's reads are. Declared code has promised not to depend on any.
    pub fn reader(&self, context: Context) -> Option<(Step, Branch)> {
        let branch = context.branch.filter(|(parent, _)| context.step.is_none_or(|own| own == *parent));
        let (step, branch) = branch.or(context.step.map(|step| (step, Branch::MAIN)))?;
        Some((*self.steps.get(&step).filter(|step| !step.deterministic && !self.keeps_no_history)?, branch))
    }

    /// What must enter the log before this request does, by step.
    pub fn inputs_ahead_of(&mut self, within: Option<TaskId>, op: &Op) -> Vec<(TaskId, Bytes)> {
        let branch = || within.and_then(|step| self.steps.get(&step)).map_or(Branch::MAIN, |step| step.branch);
        self.inputs.take_ahead_of(within, branch, op)
    }

    /// Returns whether the last request of the step came from another.
    pub fn switch_branch(&mut self, step: TaskId, branch: Branch) -> bool {
        self.steps.get_mut(&step).is_some_and(|step| std::mem::replace(&mut step.branch, branch) != branch)
    }

    pub fn end_replay(&mut self, step: TaskId) {
        self.steps.entry(step).and_modify(|step| step.replaying = false);
        self.background.iter_mut().filter(|it| it.id == step).for_each(|it| it.replaying = false);
    }

    /// One of the step's requests is saved, and with it all that the step rests on.
    pub fn confirm(&mut self, step: TaskId) {
        self.steps.entry(step).and_modify(|step| step.implied |= step.deterministic);
    }

    /// Returns whether the next task of a bundle has taken its place.
    pub fn finish(&mut self, step: TaskId) -> bool {
        self.vigil.handle_finish(self.bearing.is_sharing());
        self.steps.remove(&step);
        self.inputs.forget(step);
        self.cancellations.remove(step);
        let Some(bundle) = self.bundle.take_if(|bundle| bundle.current == step) else { return false };
        self.begin_next(bundle.followers, bundle.ends_at);
        true
    }
}
