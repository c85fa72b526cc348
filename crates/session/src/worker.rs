//! What only a worker does: take orders, and say how they went.

use upwell_protocol::session::{Finish, Op, Unwind};
use upwell_protocol::{CallerId, TaskId, Time, Value};

use crate::{Answer, Delivery, Order, Output, RecordedInputs, Session, Staged, Urgency};

const TURNS_PIECE_BYTES: usize = 256 << 10;

impl<I: RecordedInputs> Session<I> {
    /// Takes [`crate::Work::next_order`]. A run becomes a step, unless it is not to begin, and then this gives `None`.
    pub fn take_order(&mut self, now: Time) -> Option<Order> {
        let was_bundled = self.work.is_next_bundled();
        let order = self.work.take(now)?;
        match order {
            Order::ShutdownHook => self.lead.end(),
            Order::Run(..) | Order::Restore { .. } | Order::Turns { .. } => self.note_lead(),
            Order::Checkpoint(_) | Order::Wake => {}
        }
        if matches!(order, Order::Restore { .. }) {
            self.announce(None);
        }
        if !order.is_task() {
            self.inputs.become_actor(self.work.is_concurrent());
        }
        if let Order::Run(run, _) = &order {
            if self.work.is_unwanted(run) {
                self.withdraw(run.spec.id);
                return None;
            }
            let is_handed_on = self.work.is_concurrent() && run.spec.callee().is_some();
            if run.is_announced() && !is_handed_on && !was_bundled {
                self.announce(Some(run.spec.id));
            }
        }
        Some(order)
    }

    /// Says that a step begins, or with `None` a restore. If it ends the process, the node also knows that those before
    /// it were over. A concurrent actor's calls are announced by the threads that run them.
    pub fn announce(&mut self, step: Option<TaskId>) {
        self.queue(step, Op::Begin);
        self.write(Urgency::Now);
    }

    /// Those that came ahead of [`Order::Restore`], in order.
    pub fn take_deltas(&mut self) -> Vec<Delivery> {
        std::mem::take(&mut self.work.deltas)
    }

    /// Makes [`Order::Wake`] the next order.
    pub fn wake(&mut self) {
        self.work.push_first(Order::Wake);
    }

    /// Ends a step.
    pub fn finish(&mut self, now: Time, id: TaskId, finish: Finish, blobs: Vec<Staged>) {
        self.decline_if_late(now);
        let ends_chain = self.is_gated() && self.work.acting_for(Some(id)).is_some_and(|step| step.is_task);
        let prints = if ends_chain { self.end_chain() } else { Vec::new() };
        let is_deferrable_call = self.work.acting_for(Some(id)).is_some_and(|step| step.deferrable && !step.is_task);
        let may_wait = is_deferrable_call && finish.checkpoint.is_none() && self.work.queued() > 0;
        self.send(Some(id), false, Op::Finish(finish), blobs);
        prints.into_iter().for_each(|print| self.queue(None, print));
        if self.is_gated() && self.work.acting_for(Some(id)).is_some_and(|step| step.finished) {
            self.pass_replayed();
        }
        let dispatch_batch_ends_at = self.work.dispatch_batch_ends_at();
        if self.end_step(id) {
            // The dispatch batch's last task writes for all, unless it takes too long.
            self.write_by = dispatch_batch_ends_at;
        } else {
            self.write(if may_wait { Urgency::Soon } else { Urgency::Now });
        }
    }

    /// Ends a step that has been taken, and has not begun.
    pub fn withdraw(&mut self, step: TaskId) {
        self.decline();
        self.tell(Some(step), Op::Withdraw);
        self.end_step(step);
    }

    /// Returns whether the next task of a dispatch batch has taken its place.
    fn end_step(&mut self, step: TaskId) -> bool {
        self.inputs.forget(step);
        self.work.finish(step)
    }

    /// Answers [`Order::Checkpoint`]. `has_own_handle` says whether the process has a handle to the actor that it is.
    pub fn checkpoint(&mut self, state: Option<Value>, blobs: Vec<Staged>, took_us: u32, has_own_handle: bool) {
        if self.work.end_checkpoint_order() {
            return;
        }
        if state.is_none() && !has_own_handle {
            self.queue(None, Op::Disown);
        }
        self.send(None, false, Op::Checkpoint { state, took_us }, blobs);
        self.write(Urgency::Now);
    }

    /// The entry goes ahead of the next request, unless it `is_urgent` or many have gathered.
    pub fn note_turn(&mut self, entry: &[u8], is_urgent: bool) {
        self.work.turns.extend_from_slice(entry);
        if is_urgent || self.work.turns.len() >= TURNS_PIECE_BYTES {
            self.queue(None, Op::Flush);
            self.write(Urgency::Soon);
        }
    }

    /// Returns what threads are to act for, if they work for this actor but for none of its steps.
    pub fn begin_background(&mut self, now: Time, driver: CallerId) -> TaskId {
        self.work.begin_background(now, self.caller.background(), driver);
        self.caller.background()
    }

    pub(crate) fn handle_cancel(&mut self, step: TaskId) {
        self.note_lead();
        if self.work.dequeue_call(step) {
            self.tell(Some(step), Op::Withdraw);
        } else if self.work.cancel(step) {
            self.outputs.push_back(Output::Interrupt(step));
        }
    }

    pub(crate) fn handle_unwind(&mut self, step: TaskId, unwind: Unwind) {
        self.note_lead();
        if self.work.unwindings.insert(step, unwind).is_none() && self.work.acting_for(Some(step)).is_some() {
            self.outputs.push_back(Output::Interrupt(step));
        }
    }

    /// The step is being interrupted, though its node has not asked for that in this session.
    pub fn note_cancelled(&mut self, step: TaskId) {
        self.work.cancel(step);
    }

    /// Fails each read that a thread is waiting in for this step.
    pub fn end_reads(&mut self, step: TaskId) {
        for number in self.requests.reads_of(step) {
            self.requests.answer(number, Answer::Stuck("the call is being unwound".into()));
            self.tell(None, Op::Abandon(number));
        }
    }

    /// Gives the node back the rest of the dispatch batch, if there is one.
    pub(crate) fn decline(&mut self) {
        if let Some(current) = self.work.decline() {
            self.queue(Some(current), Op::Decline);
        }
    }

    pub(crate) fn decline_if_late(&mut self, now: Time) {
        if self.work.dispatch_batch_ends_at().is_some_and(|at| at <= now) {
            self.decline();
        }
    }
}
