//! The threads that take a worker's orders, and how an actor's own thread spends its time.

use std::thread::ThreadId;
use std::time::Instant;

use upwell_protocol::TaskId;
use upwell_session::{Order, ThreadToken, Work};

use super::bearing::Bearing;
use super::effort::EffortMeter;
use super::long_steps::LongSteps;
use super::vigil::Vigil;

#[derive(Default)]
pub struct Pool {
    /// The thread that took an actor's first order takes them all, which keeps them in order and one at a time.
    actor_thread: Option<ThreadId>,
    idle_threads: usize,
    /// At least this many threads have been started, and have yet to ask for an order.
    promised_threads: usize,
    /// Is told of each cancelled step that has been taken.
    pub on_cancel: Option<Box<dyn Fn(TaskId) + Send>>,
    pub checkpoint_began: Option<Instant>,
    pub long_steps: LongSteps,
    /// The keeper is to end, since an image is about to be taken or restored.
    pub is_suspended: bool,
    pub vigil: Vigil,
    pub bearing: Bearing,
    effort: EffortMeter,
}

pub fn this_thread() -> ThreadToken {
    // SAFETY: it has no preconditions.
    ThreadToken(unsafe { libc::pthread_self() })
}

impl Pool {
    pub fn serves(&self, thread: ThreadId) -> bool {
        self.actor_thread.is_none_or(|actor_thread| actor_thread == thread)
    }

    pub fn is_actor_thread(&self, thread: ThreadId) -> bool {
        self.actor_thread == Some(thread)
    }

    pub fn needs_thread(&self, work: &Work) -> bool {
        self.actor_thread.is_none() && work.queued() > self.idle_threads + self.promised_threads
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

    /// The thread is about to take this order.
    pub fn handle_order(&mut self, thread: ThreadId, order: &Order) {
        if !order.is_task() {
            self.actor_thread = Some(thread);
            self.vigil.handle_order(order);
        }
        if matches!(order, Order::Checkpoint) {
            self.checkpoint_began = Some(Instant::now());
        }
    }

    /// How much of a step that has just ended a replay would have to spend again. Call it from the step's thread.
    pub fn work_of_call_us(&mut self, work: &Work, took_us: u32) -> u32 {
        if work.is_concurrent() { took_us } else { self.effort.work_us(took_us) }
    }
}
