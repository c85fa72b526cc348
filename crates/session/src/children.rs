//! The children that a worker keeps in its [`upwell_scheduler::Nursery`], and runs in the thread that asks for them.

use std::sync::Arc;

use bytes::Bytes;
use upwell_protocol::{ObjectId, Spec, TaskId, Time};
use upwell_scheduler::Newborn;

use crate::{Context, Delivery, Order, RecordedInputs, Session, Step, ThreadToken};

impl<I: RecordedInputs> Session<I> {
    /// The thread's step, if that may keep children just now.
    pub fn parent_for(&self, context: Context) -> Option<Step> {
        let is_free = |step: &Step| step.is_task && (step.implied || !self.saves) && !step.replaying;
        self.work.recorded_step(context.step).filter(|step| step.deterministic && is_free(step))
    }

    /// As [`upwell_scheduler::Nursery::keep`], for a parent that [`Session::parent_for`] has given.
    pub fn keep(&mut self, now: Time, child: Newborn, spec: impl FnOnce() -> Spec) -> Option<Arc<Spec>> {
        self.nursery.keep(now, child, spec)
    }

    pub fn is_waiting_child(&self, id: TaskId) -> bool {
        self.nursery.is_waiting(id)
    }

    /// Takes objects from `wanted` until one is of a child that can run now, and begins that.
    pub fn start_child(
        &mut self,
        now: Time,
        context: Context,
        thread: ThreadToken,
        wanted: &mut impl Iterator<Item = ObjectId>,
    ) -> Option<Order> {
        let reader = self.child_reader(context)?;
        let mut run = wanted.find_map(|object| self.nursery.start(now, reader, object.task))?;
        self.work.begin(now, &run, thread);
        let values = run.values.drain(..).filter_map(|code| Delivery::inline(&code)).collect();
        Some(Order::Run(run, values))
    }

    /// If it can, ends a child with this result, and begins `next` in its place. Returns that one's arguments, which
    /// are all that its order would differ in.
    pub fn go_on(&mut self, now: Time, child: TaskId, result: &[u8], next: TaskId) -> Option<Bytes> {
        let args = Bytes::copy_from_slice(self.nursery.go_on(now, child, result, next)?);
        self.work.succeed(now, child, next);
        self.unreported.tally.kept += 1;
        Some(args)
    }

    /// The step has drawn entropy that is not recorded.
    pub fn note_entropy(&mut self, step: TaskId) {
        let news = self.nursery.handle_entropy(step);
        self.reveal(news);
    }

    /// From now on no child of the step runs in this process.
    pub fn keep_apart(&mut self, step: TaskId) {
        self.nursery.keep_apart(step);
    }

    /// The result of a child that has run here, if this thread may be shown it.
    pub fn kept_value(&self, context: Context, object: ObjectId) -> Option<&[u8]> {
        self.nursery.value(self.child_reader(context)?, object)
    }

    /// The same for each of these.
    pub(crate) fn kept_values(&self, context: Context, objects: &[ObjectId]) -> Vec<Option<Delivery>> {
        let (reader, delivery) = (self.child_reader(context), |bytes| Delivery::plain(Bytes::copy_from_slice(bytes)));
        objects.iter().map(|id| self.nursery.value(reader?, *id).map(delivery)).collect()
    }

    /// On whose behalf this thread reads, if it may be shown kept children at all.
    fn child_reader(&self, Context { step, .. }: Context) -> Option<Option<TaskId>> {
        (!self.nursery.is_empty() && (step.is_some() || self.work.is_all_declared())).then_some(step)
    }
}
