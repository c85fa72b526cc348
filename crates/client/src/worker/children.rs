//! Runs the children that a worker has kept, in the thread that asks for their values.

use upwell_protocol::{Digest, INLINE_LIMIT_BYTES, ObjectId, TaskId};
use upwell_session::Context;

use super::pool::this_thread;
use crate::values::digest::Hash;
use crate::{Error, Incoming, Order, Outgoing, Recipe, Ref, Session};

/// The side of a [`Session`] that deals with its [`upwell_scheduler::Nursery`].
#[derive(Clone, Copy)]
pub struct Children<'a>(pub &'a Session);

/// What a thread was doing before it turned to kept children.
#[derive(Clone, Copy)]
pub struct Interlude(Context);

impl Children<'_> {
    /// Returns the ref of a submission that need not be made.
    pub(crate) fn keep(self, recipe: &Recipe, args: &Outgoing) -> Result<Option<Ref>, Error> {
        let author = &self.0.author;
        let mut state = author.exchange.open()?;
        let Some(step) = state.session.parent_for(author.contexts.get()) else { return Ok(None) };
        let (now, id, args) = (state.now(), state.session.next_id(), args.to_vec());
        let Some(child) = recipe.newborn(id, step.id, &args) else { return Ok(None) };
        let program = state.session.program_of(Some(step));
        let shared = state.session.keep(now, child, || recipe.spec(id, program, &[]));
        Ok(shared.map(|spec| self.0.lease.of_kept(id.result(0), spec)))
    }

    /// `None` if there is certainly no child to run. Otherwise it must be given back to [`Children::leave`].
    pub fn enter(self, objects: &[ObjectId]) -> Result<Option<Interlude>, Error> {
        let state = self.0.author.exchange.open()?;
        Ok(objects
            .iter()
            .any(|id| state.session.is_waiting_child(id.task))
            .then(|| Interlude(self.0.author.contexts.get())))
    }

    /// Takes objects from `wanted` until one is of a child that can run now, and makes that the thread's step.
    pub fn start(self, from: Interlude, wanted: &mut impl Iterator<Item = ObjectId>) -> Result<Option<Order>, Error> {
        let author = &self.0.author;
        let mut state = author.exchange.open()?;
        let now = state.now();
        let order = state.session.start_child(now, from.0, this_thread(), wanted);
        if let Some(Order::Run(run, _)) = &order {
            author.contexts.set(Context::of(run.spec.id));
        }
        Ok(order)
    }

    /// If it can, ends the thread's step with this result, and makes `next` its step. Returns that child's arguments,
    /// which are all that its order would differ in.
    pub fn go_on(self, result: &Outgoing, next: TaskId) -> Result<Option<Incoming>, Error> {
        let (author, context) = (&self.0.author, self.0.author.contexts.get());
        let Some(step) = context.step.filter(|_| result.size_bytes() <= INLINE_LIMIT_BYTES) else { return Ok(None) };
        let mut state = author.exchange.open()?;
        let now = state.now();
        let Some(args) = state.session.go_on(now, step, &result.to_vec(), next) else { return Ok(None) };
        drop(state);
        author.contexts.set(Context::of(next));
        Incoming::parse(args, Vec::new()).map(Some)
    }

    /// Fails if the thread's own step has been cancelled, since nothing could interrupt that while its children ran.
    pub fn leave(self, Interlude(context): Interlude) -> Result<(), Error> {
        let cut_short = self.0.author.contexts.get().step.filter(|step| Some(*step) != context.step);
        self.0.author.contexts.set(context);
        let mut state = self.0.author.exchange.open()?;
        if let Some(child) = cut_short {
            state.speak().withdraw(child);
        }
        let now = state.now();
        state.session.report_if_due(now);
        let is_cancelled = context.step.is_some_and(|step| state.session.work().is_cancelled(step));
        if is_cancelled { Err(Error::Cancelled) } else { Ok(()) }
    }

    /// The thread's step has drawn entropy that is not recorded.
    pub fn note_entropy(self) -> Result<(), Error> {
        let mut state = self.0.author.exchange.open()?;
        if let Some(step) = self.0.author.contexts.get().step {
            state.session.note_entropy(step);
        }
        Ok(())
    }

    /// From now on no child of the thread's step runs in this process.
    pub fn keep_apart(self) -> Result<(), Error> {
        let mut state = self.0.author.exchange.open()?;
        if let Some(step) = self.0.author.contexts.get().step {
            state.session.keep_apart(step);
        }
        Ok(())
    }
}

/// What [`Session::submit`] would have sent as the digest of a child with these arguments.
pub(crate) fn digest_of(seed: Digest, args: &[u8]) -> Digest {
    let args = Incoming::parse(args.to_vec().into(), Vec::new()).expect("it was laid out here");
    let (stream, buffers) = (vec![&args.stream[..]], args.buffers.iter().map(|buffer| &buffer[..]).collect());
    Hash::from(seed).then(Outgoing { tag: args.tag, stream, buffers, refs: Vec::new() }.digest()).into()
}
