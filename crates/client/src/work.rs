//! A worker's orders, the threads that wait for them, and the steps that are under way.

use std::collections::VecDeque;
use std::thread::ThreadId;

use upwell_protocol::session::Run;
use upwell_protocol::{CallerId, Kind, Map, Spec, TaskId};

use crate::Delivery;

#[derive(Debug)]
pub enum Order {
    /// With one delivery for each of the spec's needs.
    Run(Run, Vec<Delivery>),
    Restore {
        spec: Spec,
        checkpoint: Delivery,
        gpus: Vec<u32>,
    },
    Checkpoint,
}

#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub id: TaskId,
    pub driver: CallerId,
    pub is_task: bool,
    pub deterministic: bool,
    pub replaying: bool,
    pub finished: bool,
    pub implied: bool,
}

#[derive(Default)]
pub struct Work {
    orders: VecDeque<Order>,
    steps: Map<TaskId, Step>,
    actor_step: Option<TaskId>,
    /// The thread that took an actor's first order takes them all, which keeps them in order and one at a time.
    actor_thread: Option<ThreadId>,
    idle_threads: usize,
    /// At least this many threads have been started, and have yet to ask for an order.
    promised_threads: usize,
}

impl Work {
    pub fn push(&mut self, order: Order) {
        self.orders.push_back(order);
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

    pub fn is_idle(&self) -> bool {
        self.steps.is_empty() && self.orders.is_empty()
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
        }
        if let Order::Run(Run { spec, replaying, finished, implied, .. }, _) = &order {
            let (id, driver, deterministic) = (spec.id, spec.driver, spec.deterministic);
            let (replaying, finished, implied) = (*replaying, *finished, *implied);
            self.steps.insert(id, Step { id, driver, is_task, deterministic, replaying, finished, implied });
            self.actor_step = (!is_task).then_some(id);
        }
        Some(order)
    }

    /// The step for which a thread acts, given the one that it took itself.
    pub fn acting_for(&self, own: Option<TaskId>) -> Option<Step> {
        self.steps.get(&own.or(self.actor_step)?).copied()
    }

    pub fn end_replay(&mut self, step: TaskId) {
        self.steps.entry(step).and_modify(|step| step.replaying = false);
    }

    /// One of the step's requests is saved, and with it all that the step rests on.
    pub fn confirm(&mut self, step: TaskId) {
        self.steps.entry(step).and_modify(|step| step.implied |= step.deterministic);
    }

    pub fn finish(&mut self, step: TaskId) {
        self.steps.remove(&step);
    }
}
