//! Runs the children that a worker has kept, in the thread that asks for their values.

use std::sync::Arc;

use upwell_protocol::{Digest, ObjectId, Spec, TaskId};

use crate::context::Context;
use crate::exchange::Locked;
use crate::{Delivery, Error, Order, Outgoing, Recipe, Ref, Session, work::Step};

/// The side of a [`Session`] that deals with its [`upwell_scheduler::Nursery`].
#[derive(Clone, Copy)]
pub struct Children<'a>(pub &'a Session);

/// What a thread was doing before it turned to kept children.
#[derive(Clone, Copy)]
pub struct Interlude(Context);

impl Children<'_> {
    /// Returns the refs of a submission that need not be made.
    pub(crate) fn keep(self, recipe: &Recipe, args: &Outgoing, digest: Digest) -> Result<Option<Vec<Ref>>, Error> {
        let author = &self.0.author;
        let mut state = author.exchange.open()?;
        let is_free = |step: &Step| (step.implied || !author.saves) && !step.replaying;
        let Some(step) = author.step(&state).filter(|step| step.is_task && step.deterministic && is_free(step)) else {
            return Ok(None);
        };
        let spec = Arc::new(Spec { args: args.to_bytes(), ..recipe.spec(author.next_id(), step.driver, &[]) });
        let is_kept = state.keep(step.id, &spec, recipe.digest(digest, &[]));
        Ok(is_kept.then(|| spec.results().map(|id| self.0.lease.of_kept(id, spec.clone())).collect()))
    }

    /// On whose behalf this thread reads, if it may be shown kept children at all.
    fn reader(self, step: Option<TaskId>, state: &Locked) -> Option<Option<TaskId>> {
        (!state.nursery.is_empty() && (step.is_some() || state.work.is_all_declared())).then_some(step)
    }

    /// The children to try before reading these objects: their own tasks, or any that can run while an actor works on
    /// them. `None` if there are certainly none. Otherwise the interlude must be given back to [`Children::leave`].
    pub fn enter(self, objects: &[ObjectId]) -> Result<Option<(Interlude, Vec<ObjectId>)>, Error> {
        let (mut state, context) = (self.0.author.exchange.open()?, self.0.author.contexts.get());
        if objects.iter().any(|id| state.nursery.is_waiting(id.task)) {
            return Ok(Some((Interlude(context), objects.to_vec())));
        }
        let idle = state.calling.as_mut().and_then(|calling| calling.expected_wait(context.step, objects));
        let pastime = context.step.zip(idle).into_iter().flat_map(|(task, idle)| state.nursery.pastime(task, idle));
        let children: Vec<_> = pastime.map(|child| child.result(0)).collect();
        Ok((!children.is_empty() && !crate::knob("NO_PASTIME")).then_some((Interlude(context), children)))
    }

    /// Takes objects from `wanted` until one is of a child that can run now, and makes that the thread's step.
    pub fn start(self, from: Interlude, wanted: &mut impl Iterator<Item = ObjectId>) -> Result<Option<Order>, Error> {
        let author = &self.0.author;
        let mut state = author.exchange.open()?;
        let Some(reader) = self.reader(from.0.step, &state) else { return Ok(None) };
        let Some(mut run) = state.start_child(reader, wanted) else { return Ok(None) };
        author.contexts.set(Context { step: Some(run.spec.id), ..Context::default() });
        let values = run.values.drain(..).filter_map(|code| Delivery::inline(&code)).collect();
        Ok(Some(Order::Run(run, values)))
    }

    pub fn leave(self, interlude: Interlude) {
        self.0.author.contexts.set(interlude.0);
    }

    /// For each object, its value if that is kept here.
    pub(crate) fn values(self, objects: &[ObjectId]) -> Result<Vec<Option<Delivery>>, Error> {
        let state = self.0.author.exchange.open()?;
        let reader = self.reader(self.0.author.contexts.get().step, &state);
        Ok(objects.iter().map(|id| state.nursery.value(reader?, *id).and_then(Delivery::inline)).collect())
    }

    /// From now on no child of the thread's step runs in this process.
    pub fn keep_apart(self) -> Result<(), Error> {
        let mut state = self.0.author.exchange.open()?;
        self.0.author.contexts.get().step.into_iter().for_each(|step| state.nursery.keep_apart(step));
        Ok(())
    }
}
