//! What a worker keeps beside its session, and how an actor's own thread spends its time.

use std::time::Instant;

use upwell_protocol::{Spec, TaskId};
use upwell_session::{Order, Work};

use super::affinity::Affinity;
use super::effort::EffortMeter;
use super::footprint::Footprint;
use super::long_steps::LongSteps;
use super::spin_wait::SpinWait;

#[derive(Default)]
pub struct Pool {
    /// Is told of each cancelled step that has been taken.
    pub on_cancel: Option<Box<dyn Fn(TaskId) + Send>>,
    pub checkpoint_began: Option<Instant>,
    /// A process that was restored from an image has none.
    pub footprint: Option<Footprint>,
    pub long_steps: LongSteps,
    /// The IO thread is to end, since an image is about to be taken or restored.
    pub is_suspended: bool,
    pub spin_wait: SpinWait,
    pub affinity: Affinity,
    effort: EffortMeter,
}

impl Pool {
    /// What is left of it in a restored process.
    pub fn restored(&mut self) -> Self {
        let mut pool = Pool { on_cancel: self.on_cancel.take(), ..Pool::default() };
        pool.long_steps.listener = self.long_steps.listener.take();
        pool
    }

    /// The worker is about to take this order.
    pub fn handle_order(&mut self, order: &Order) {
        if !order.is_task() {
            self.spin_wait.handle_order(order);
            order.spec().and_then(Spec::callee).inspect(|actor| self.affinity.become_actor(*actor));
        }
        if matches!(order, Order::Checkpoint(_)) {
            self.checkpoint_began = Some(Instant::now());
        }
    }

    /// How much of a step that has just ended a replay would have to spend again. Call it from the step's thread.
    pub fn work_of_call_us(&mut self, work: &Work, took_us: u32) -> u32 {
        if work.is_concurrent() { took_us } else { self.effort.work_us(took_us) }
    }
}
